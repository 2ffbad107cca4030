package pgmodel

import (
	"regexp"
	"strings"
)

// shopDDL takes the number of products. Each row starts with its product's id as its number.
const shopDDL = `
CREATE TYPE currency AS ENUM ('USD', 'EUR', 'GBP', 'JPY');
CREATE DOMAIN product_id AS bigint CHECK (VALUE > 0);
CREATE TABLE products (product_id product_id PRIMARY KEY, revision integer, tags text[], listed_at timestamptz);
CREATE TABLE prices (product_id product_id, currency currency, amount numeric(12, 2), PRIMARY KEY (product_id, currency));
CREATE TABLE stock (product_id product_id, warehouse char(4), quantity integer, PRIMARY KEY (product_id, warehouse)) PARTITION BY LIST (warehouse);
CREATE TABLE stock_ams PARTITION OF stock FOR VALUES IN ('AMS');
CREATE TABLE stock_nyc PARTITION OF stock FOR VALUES IN ('NYC');
INSERT INTO products SELECT id, id, '{new,sale}', '2024-02-29 10:00Z' FROM generate_series(1, %d) id;
INSERT INTO prices SELECT product_id, currency, product_id FROM products, unnest(enum_range(NULL::currency)) currency;
INSERT INTO stock SELECT product_id, warehouse, product_id FROM products, unnest('{AMS,NYC}'::text[]) warehouse;
ANALYZE products, prices, stock;
CREATE ROLE lodestar LOGIN`

// shopFamily is a family of the shop. Each of its rows has one number, which sellers replace.
type shopFamily struct {
	name    string
	mapping map[string]any
	// qualifiers are the values of the second key column. A family without one has an empty qualifier.
	qualifiers []string
	// updateFormat is the statement that sets a row's number. It takes the number, the product's id and the qualifier.
	updateFormat string
	// valueFormat takes the number. A price's cents follow it.
	valueFormat string
}

var (
	productFamily = &shopFamily{
		name: "product", qualifiers: []string{""},
		mapping: map[string]any{
			"keys": "product:{<product_id>}", "table": "products", "columns": []string{"revision", "tags", "listed_at"}, "array_format": "json", "time_format": "rfc3339",
		},
		updateFormat: "UPDATE products SET revision = %[1]s WHERE product_id = %[2]d",
		valueFormat:  `{"revision":%s,"tags":["new","sale"],"listed_at":"2024-02-29T10:00:00Z"}`,
	}
	priceFamily = &shopFamily{
		name: "price", qualifiers: []string{"USD", "EUR", "GBP", "JPY"}, valueFormat: "%s",
		mapping:      map[string]any{"keys": "price:{<product_id>}:<currency>", "table": "prices", "value_column": "amount"},
		updateFormat: "UPDATE prices SET amount = %s + mod(amount, 1) WHERE product_id = %d AND currency = '%s'",
	}
	stockFamily = &shopFamily{
		name: "stock", qualifiers: []string{"AMS", "NYC"}, valueFormat: "%s",
		mapping:      map[string]any{"keys": "stock:{<product_id>}:<warehouse>", "table": "stock", "value_column": "quantity"},
		updateFormat: "UPDATE stock SET quantity = %s WHERE product_id = %d AND warehouse = '%s'",
	}
	// ratingFamily gets its table and its mapping during the trial.
	ratingFamily = &shopFamily{
		name: "rating", qualifiers: []string{""}, valueFormat: "%s",
		mapping:      map[string]any{"keys": "rating:{<product_id>}", "table": "ratings", "value_column": "score"},
		updateFormat: "UPDATE ratings SET score = %[1]s WHERE product_id = %[2]d",
	}
	shopFamilies = []*shopFamily{productFamily, priceFamily, stockFamily, ratingFamily}
)

// getKeyFormat returns a format that takes a product's id.
func (f *shopFamily) getKeyFormat(qualifier string) string {
	return strings.TrimSuffix(f.name+":{%d}:"+qualifier, ":")
}

var shopKeyPattern = regexp.MustCompile(`^(\w+):\{(\d+)\}`)

func parseShopKey(key string) (_ *shopFamily, productID string) {
	match := shopKeyPattern.FindStringSubmatch(key)
	for _, f := range shopFamilies {
		if f.name == match[1] {
			return f, match[2]
		}
	}
	panic("no family has the key " + key)
}
