package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/client"
)

// channelID is the sales channel whose prices the shop shows.
const channelID = 1

var errNotFound = errors.New("not found")

// These types are the JSON values of the families in lodestar.toml. Amounts stay decimal text.
type (
	product struct {
		ID          int64
		Slug, Name  string
		CategoryID  int `json:"category_id"`
		Description struct{ Text string }
	}
	variant struct {
		ID        int64
		ProductID int64 `json:"product_id"`
		Name      string
	}
	price struct {
		Currency string
		Amount   json.Number `json:"price_amount"`
	}
	stock struct {
		Allocated int `json:"quantity_allocated"`
		Available int
	}
	offer struct {
		SellerID int64 `json:"seller_id"`
		Price    json.Number
	}
	seller struct{ Name string }
)

func (p price) String() string { return p.Amount.String() + " " + p.Currency }

func getPriceKey(variantID int64) string  { return fmt.Sprintf("price:{%d}:%d", variantID, channelID) }
func getStocksKey(variantID int64) string { return fmt.Sprintf("stocks:{%d}", variantID) }

// readRow returns nil if key is absent.
func readRow[Row any](ctx context.Context, fleet *client.Client, key string, options ...client.ReadOption) (*Row, error) {
	result, err := fleet.Get(ctx, key, options...)
	if err != nil || !result.Exists {
		return nil, err
	}
	row := new(Row)
	return row, json.Unmarshal(result.Value, row)
}

// readList returns the rows of the list at key. It fails if any child does, so a page is never incomplete.
func readList[Row any](ctx context.Context, fleet *client.Client, key string) ([]Row, error) {
	list, err := fleet.GetList(ctx, key)
	if err != nil {
		return nil, err
	}
	var rows []Row
	for _, child := range list.Children {
		if child.Err != nil {
			return nil, child.Err
		}
		if !child.Exists { // It was deleted after the list was read.
			continue
		}
		var row Row
		if err := json.Unmarshal(child.Value, &row); err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// readProduct takes any text as slug, because a key's last column may contain anything.
func readProduct(ctx context.Context, fleet *client.Client, slug string, options ...client.ReadOption) (*product, error) {
	row, err := readRow[product](ctx, fleet, "slug:"+slug, options...)
	if _, isTooLong := errors.AsType[*client.LimitError](err); isTooLong || (err == nil && row == nil) {
		return nil, errNotFound
	}
	return row, err
}

type productPage struct {
	*product
	Variants []variantView
	Offers   []offerView
}

type variantView struct {
	variant
	Price  *price // It is nil if the channel does not sell the variant.
	stocks []stock
}

type offerView struct {
	offer
	Seller *seller
}

// CountAvailable returns the units for sale in all warehouses.
func (v variantView) CountAvailable() (unitCount int) {
	for _, warehouse := range v.stocks {
		unitCount += warehouse.Available
	}
	return unitCount
}

// readProductPage reads independent keys concurrently, and the client batches them.
func readProductPage(ctx context.Context, fleet *client.Client, slug string) (page productPage, err error) {
	if page.product, err = readProduct(ctx, fleet, slug); err != nil {
		return page, err
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.Go(func() (err error) {
		page.Variants, err = readList[variantView](ctx, fleet, fmt.Sprintf("variants:{%d}", page.ID))
		for index := range page.Variants {
			view := &page.Variants[index]
			reads.Go(func() (err error) {
				view.Price, err = readRow[price](ctx, fleet, getPriceKey(view.ID))
				return err
			})
			reads.Go(func() (err error) {
				view.stocks, err = readList[stock](ctx, fleet, getStocksKey(view.ID))
				return err
			})
		}
		return err
	})
	reads.Go(func() (err error) {
		page.Offers, err = readList[offerView](ctx, fleet, fmt.Sprintf("offers:{%d}", page.ID))
		for index := range page.Offers {
			view := &page.Offers[index]
			reads.Go(func() (err error) {
				view.Seller, err = readRow[seller](ctx, fleet, fmt.Sprintf("seller:{%d}", view.SellerID))
				return err
			})
		}
		return err
	})
	err = reads.Wait()
	return page, err
}
