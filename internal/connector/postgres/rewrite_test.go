package postgres

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestRewriteThatChangesNoRowKeepsTheEntries(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable, catalogTable)
	f.expectValue("price:{1}", "1.00")
	f.expectValue("price:{200}", absent)
	f.execute("VACUUM FULL products")
	f.expectCached("price:{1}")
	f.expectValue("price:{2}", "2.00")

	f.execute("UPDATE products SET price = 20 WHERE id = 2; CLUSTER products USING products_pkey; DELETE FROM products WHERE id = 3")
	f.expectCached("price:{1}")
	f.expectValue("price:{2}", "20.00")
	f.expectValue("price:{3}", absent)
	f.expectGapCount(0)

	f.stopOrigin()
	f.execute("VACUUM FULL products")
	f.startOrigin()
	f.expectCached("price:{1}")
	f.expectCached("price:{200}")
	f.expectGapCount(0)
}

// The origin is stopped, so it sees the catalogs only after the last statement.
func TestRewriteDoesNotHideAChange(t *testing.T) {
	const cluster = "CLUSTER products USING products_pkey"
	const schema = productsSchema + `;
		CREATE TABLE items (id int PRIMARY KEY, value text) PARTITION BY RANGE (id);
		CREATE TABLE first_items PARTITION OF items DEFAULT; INSERT INTO items VALUES (1, 'first');
		CREATE FUNCTION change_price() RETURNS int LANGUAGE plpgsql AS 'BEGIN UPDATE products SET price = 99 WHERE id = 1; RETURN 0; END'`
	f := startFleet(t, schema, priceTable, itemTable)
	f.expectValue("price:{1}", "1.00")
	f.expectValue("item:1", "first")
	for _, step := range []struct{ statements, table, key, expected string }{
		{"ALTER TABLE products ALTER price TYPE numeric(10, 2) USING price + 1; " + cluster, "products", "price:{1}", "2.00"},
		// The stream sends the update of change_price, which the new file lacks.
		{"ALTER TABLE products ADD rank int DEFAULT change_price(); ALTER TABLE products DROP rank", "products", "price:{1}", "2.00"},
		{cluster + "; TRUNCATE products; " + cluster, "products", "price:{1}", absent},
		{"ALTER TABLE first_items SET UNLOGGED; UPDATE items SET value = 'second'; ALTER TABLE first_items SET LOGGED", "items", "item:1", "second"},
		{"TRUNCATE first_items", "items", "item:1", absent},
	} {
		f.stopOrigin()
		f.execute(step.statements)
		f.execute("VACUUM FULL " + step.table)
		f.startOrigin()
		f.expectValue(step.key, step.expected)
		if testutil.ToFloat64(f.backend.Metrics.Gaps) == 0 {
			t.Fatalf("gap count is 0 after %q, expected a gap", step.statements)
		}
		f.expectValue("price:{1}", formatValue(f.lastResults["price:{1}"]))
	}
}

// Only the stream shows a TRUNCATE, so the saved cursor must list one that later commits have overtaken.
func TestOvertakenTruncateIsAGapAfterARestart(t *testing.T) {
	f := startFleet(t, productsSchema+";"+partitionedSchema, priceTable, itemTable)
	f.expectValue("price:{1}", "1.00")
	f.expectValue("item:2", absent)
	finishCommit := f.commitInvisibly("TRUNCATE products")
	f.execute("INSERT INTO items VALUES (2, 'second')")
	f.expectValue("item:2", "second")
	f.expectGapCount(0)
	f.stopOrigin()
	finishCommit()
	f.startOrigin()
	f.expectValue("price:{1}", absent)
	f.expectGapCount(1)
}
