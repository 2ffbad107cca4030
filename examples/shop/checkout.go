package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/client"
)

// retryTimeout bounds the retries of one checkout. As a context's deadline, it could interrupt a write and make its outcome unknown.
const retryTimeout = 3 * time.Second

var (
	errSoldOut      = errors.New("sold out")
	errPriceChanged = errors.New("price changed")
)

// checkOut allocates one unit of a variant, if its price is still displayedPrice.
// After a *client.UnknownWriteError the unit may be allocated. After any other error it is not.
func checkOut(ctx context.Context, fleet *client.Client, slug string, variantID int64, displayedPrice string) error {
	currentProduct, err := readProduct(ctx, fleet, slug, client.Strict())
	if err != nil {
		return err
	}
	currentVariant, err := readRow[variant](ctx, fleet, fmt.Sprintf("variant:{%d}", variantID), client.Strict())
	if err != nil {
		return err
	}
	if currentVariant == nil || currentVariant.ProductID != currentProduct.ID {
		return errNotFound
	}
	currentPrice, err := readRow[price](ctx, fleet, getPriceKey(variantID), client.Strict())
	if err != nil {
		return err
	}
	if currentPrice == nil || currentPrice.String() != displayedPrice {
		return errPriceChanged
	}
	// A failed condition wrote nothing, so the retry is safe. One after an unknown outcome could allocate a second unit.
	for deadline := time.Now().Add(retryTimeout); ; {
		if err := allocateUnit(ctx, fleet, variantID); !errors.Is(err, client.ErrConditionFailed) || time.Now().After(deadline) {
			return err
		}
	}
}

// allocateUnit takes a unit from the first warehouse that has one, unless that stock row changes between the read and the write.
func allocateUnit(ctx context.Context, fleet *client.Client, variantID int64) error {
	stocks, err := fleet.GetList(ctx, getStocksKey(variantID), client.Strict())
	if err != nil {
		return err
	}
	for index, child := range stocks.Children {
		if child.Err != nil {
			return child.Err
		}
		if !child.Exists {
			continue
		}
		var row stock
		if err := json.Unmarshal(child.Value, &row); err != nil {
			return err
		}
		if row.Available > 0 {
			// The update names only the column to set. The condition compares the whole value that was read.
			update := fmt.Appendf(nil, `{"quantity_allocated":%d}`, row.Allocated+1)
			_, err := fleet.SetIf(ctx, stocks.Keys[index], update, client.IfEqual(child.Value))
			return err
		}
	}
	return errSoldOut
}
