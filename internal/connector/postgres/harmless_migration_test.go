package postgres

import (
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
)

const currencySchema = `CREATE TYPE currency AS ENUM ('USD'); CREATE TYPE offer AS (note text, currencies currency[]);
	CREATE TABLE prices (currency currency PRIMARY KEY, price int); INSERT INTO prices VALUES ('USD', 1);
	CREATE TABLE items (id int PRIMARY KEY, value offer); INSERT INTO items VALUES (1, '(,{USD})')`

var currencyTable = config.PostgresTable{Keys: "price:<currency>", Table: "prices", ValueColumn: "price", Writes: config.WritesAll}

// awaitMarkers returns once the origin has observed earlier DDL, listed its tables' writers, and applied those that had ended.
func (f *testFleet) awaitMarkers() {
	for range 3 {
		f.waitUntil("a marker is applied", func() bool {
			_, err := f.backend.AwaitProgress()
			return err == nil
		})
	}
}

func TestNewEnumLabelIsNoGap(t *testing.T) {
	f := startFleet(t, currencySchema, currencyTable, itemTable)
	first := f.expectValue("price:USD", "1")
	f.expectValue("item:1", "(,{USD})")
	f.expectValue("price:EUR", absent)
	f.execute("BEGIN; ALTER TYPE currency ADD VALUE 'EUR' BEFORE 'USD'; COMMIT; INSERT INTO prices VALUES ('EUR', 2); UPDATE items SET value = '(GBP,{EUR})'")
	f.expectValue("price:EUR", "2")
	f.expectValue("item:1", "(GBP,{EUR})")
	f.execute("ALTER TYPE currency ADD VALUE 'GBP'; ALTER TYPE currency ADD VALUE 'CHF'")
	f.awaitMarkers()
	f.write("price:GBP", "3", frontend.StatusOK)
	f.expectGapCount(0)
	f.stopOrigin()
	f.execute("BEGIN; ALTER TYPE currency ADD VALUE 'JPY'; COMMIT; INSERT INTO prices VALUES ('JPY', 4)")
	f.startOrigin()
	f.expectValue("price:JPY", "4")
	f.expectGapCount(0)
	if last := f.expectValue("price:USD", "1"); last.Version != first.Version {
		t.Errorf("version is %d, expected the earlier %d", last.Version, first.Version)
	}
}

// The origin never observes the names with which the rows were written.
func TestNewLabelThatWasRenamedIsAGap(t *testing.T) {
	t.Parallel()
	const rename = "ALTER TYPE currency RENAME VALUE 'EUR' TO 'GBP'"
	const reuse = rename + "; ALTER TYPE currency ADD VALUE 'EUR'"
	for name, test := range map[string]struct {
		migration           string
		isOpen, isRestarted bool
	}{
		"renamed": {migration: rename}, "reused": {migration: reuse},
		"open writer": {migration: reuse, isOpen: true}, "open writer and restart": {migration: reuse, isOpen: true, isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, currencySchema, currencyTable, itemTable)
			f.expectValue("price:GBP", absent)
			f.expectValue("item:1", "(,{USD})")
			f.stopOrigin()
			f.execute("ALTER TYPE currency ADD VALUE 'EUR'")
			writer := f.connect()
			f.executeOn(writer, "BEGIN; INSERT INTO prices VALUES ('EUR', 2); UPDATE items SET value = '(,{EUR})'")
			if !test.isOpen {
				f.executeOn(writer, "COMMIT")
			}
			f.execute(test.migration)
			f.startOrigin()
			f.awaitMarkers()
			if test.isRestarted {
				f.stopOrigin()
				f.startOrigin()
			}
			f.executeOn(writer, "COMMIT")
			f.expectValue("price:GBP", "2")
			f.expectValue("price:EUR", absent)
			f.expectValue("item:1", "(,{GBP})")
		})
	}
}

func TestNewPartitionWithoutTheKeysIdentityIsNoGap(t *testing.T) {
	f := startFleet(t, `CREATE TABLE stock (id int, site int, sku text NOT NULL, quantity int, PRIMARY KEY (id, site), UNIQUE (sku, site)) PARTITION BY LIST (site);
		CREATE TABLE stock_1 PARTITION OF stock FOR VALUES IN (1)`, config.PostgresTable{Keys: "stock:<sku>:<site>", Table: "stock", ValueColumn: "quantity"})
	f.expectValue("stock:a:1", absent)
	f.execute("CREATE TABLE stock_2 PARTITION OF stock FOR VALUES IN (2)")
	f.expectValue("stock:a:2", absent)
	f.setUpDatabase()
	f.execute("INSERT INTO stock VALUES (1, 2, 'a', 5)")
	f.expectValue("stock:a:2", "5")
	f.execute("CREATE TABLE stock_3 PARTITION OF stock FOR VALUES IN (3)")
	f.expectValue("stock:a:3", absent)
	f.expectGapCount(0)

	// Without the set-up, the stream would not show that the update removes a key.
	f.execute("INSERT INTO stock VALUES (1, 3, 'a', 6)")
	f.waitUntil("the family is refused with its repair", func() bool {
		return strings.Contains(fmt.Sprint(f.backend.CheckAvailable()), "identity of public.stock_3")
	})
	f.execute("UPDATE stock SET sku = 'b'")
	f.setUpDatabase()
	f.expectValue("stock:a:3", absent)
	f.expectValue("stock:b:3", "6")
}

func TestFormerLockOfACatalogRowIsNoAlteration(t *testing.T) {
	f := startFleet(t, "ALTER DATABASE postgres SET default_transaction_isolation = serializable;"+currencySchema, currencyTable)
	f.expectValue("price:USD", "1")
	for _, lock := range []string{"pg_class WHERE oid = 'prices'::regclass", "pg_enum"} {
		f.execute("SELECT oid FROM " + lock + " FOR UPDATE")
		f.write("price:USD", "2", frontend.StatusOK)
	}
}
