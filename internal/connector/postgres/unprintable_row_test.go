package postgres

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
)

var unprintableBytes = flag.Int("unprintable-bytes", 0, "use a bytea of this size, such as 540000000, instead of a type whose output function fails")

// createUnprintableType creates a type whose output function fails, and whose binary form is that of sendFunction.
func createUnprintableType(sendFunction string) string {
	return `CREATE TYPE unprintable;
		CREATE FUNCTION unprintable_in(cstring) RETURNS unprintable LANGUAGE internal IMMUTABLE STRICT AS 'int4in';
		CREATE FUNCTION unprintable_out(unprintable) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'any_out';
		CREATE FUNCTION unprintable_send(unprintable) RETURNS bytea LANGUAGE internal IMMUTABLE STRICT AS '` + sendFunction + `';
		CREATE TYPE unprintable (INPUT = unprintable_in, OUTPUT = unprintable_out, SEND = unprintable_send, LIKE = int4);`
}

func TestUnprintableRowDiscardsNothing(t *testing.T) {
	t.Parallel()
	const streamedPrefix = "UPDATE products SET name = repeat('x', 100000);"
	for name, test := range map[string]struct{ prefix, end, price, item string }{
		"committed":            {"", "COMMIT", "7.00", "second"},
		"streamed":             {streamedPrefix, "COMMIT", "7.00", "second"},
		"streamed and aborted": {streamedPrefix, "ROLLBACK", "1.00", "first"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, createUnprintableType("int4send")+productsSchema+";"+partitionedSchema+`; INSERT INTO items VALUES (2, 'kept');
				ALTER TABLE products ADD image unprintable, ADD blob bytea, ALTER blob SET STORAGE EXTERNAL, ALTER name SET STORAGE EXTERNAL`, priceTable, itemTable)
			for key, value := range map[string]string{"price:{1}": "1.00", "price:{2}": "2.00", "item:1": "first", "item:2": "kept", "item:3": absent} {
				f.expectValue(key, value)
			}
			assignment := "image = '1'"
			if *unprintableBytes > 0 {
				assignment = fmt.Sprintf("blob = convert_to(repeat('x', %d), 'UTF8')", *unprintableBytes)
			}
			open := f.connect()
			f.executeOn(open, "BEGIN; UPDATE products SET price = 7, "+assignment+" WHERE id = 1;"+test.prefix+"UPDATE items SET value = 'second' WHERE id = 1")
			f.execute("INSERT INTO items VALUES (3, 'concurrent')")
			f.expectValue("item:3", "concurrent")
			f.executeOn(open, test.end)
			f.expectValue("item:1", test.item)
			f.waitForStatus(`family "price" of public.products: transaction`)
			f.expectValue("price:{1}", test.price)
			f.expectCached("item:2")
			f.waitUntil("records carry numeric values again", func() bool {
				f.write("price:{2}", "5", frontend.StatusOK)
				row, err := f.backend.ReadRow([]byte("price:{2}"))
				return err == nil && string(row.Value) == "5.00"
			})
			f.expectGapCount(0)
		})
	}
}

func TestBinaryKeysEqualTheirText(t *testing.T) {
	const key = `k:-2|-70000|-5000000000|a b|é|c|0a000000-0000-4000-8000-0000000000ff|1999-12-31|0001-02-03 04:05:06.00007|2024-02-29 10:00:00+00|glad|7`
	f := startFleet(t, createUnprintableType("int4send")+`CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN quantity AS int;
		CREATE TABLE items (a smallint, b int, c bigint, d text, e varchar(9), f char(3), g uuid, h date, i timestamp, j timestamptz, k mood, l quantity,
			value numeric, image unprintable, PRIMARY KEY (a, b, c, d, e, f, g, h, i, j, k, l));
		INSERT INTO items VALUES ('`+strings.ReplaceAll(key[2:], "|", "', '")+"', 1)",
		config.PostgresTable{Keys: "k:<a>|<b>|<c>|<d>|<e>|<f>|<g>|<h>|<i>|<j>|<k>|<l>", Table: "items", ValueColumn: "value"})
	f.expectValue(key, "1")
	f.execute("UPDATE items SET value = 2, image = '1'")
	f.expectValue(key, "2")
	f.execute("UPDATE items SET l = 78")
	f.expectValue(key, absent)
	f.expectValue(key+"8", "2")
	f.expectGapCount(0)
	f.execute("UPDATE items SET j = 'infinity'")
	f.expectValue(key+"8", absent)
}

func TestRowWithNeitherFormatIsAGap(t *testing.T) {
	f := startFleet(t, createUnprintableType("any_out")+productsSchema+"; ALTER TABLE products ADD image unprintable", priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("UPDATE products SET image = '1', price = 7 WHERE id = 1")
	f.expectValue("price:{1}", "7.00")
}
