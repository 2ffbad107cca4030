package postgres

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
)

func TestKeysOfSeveralColumns(t *testing.T) {
	f := startFleet(t, `
		CREATE DOMAIN product_id AS bigint CHECK (VALUE > 0); CREATE DOMAIN currency AS char(4); CREATE TYPE channel AS ENUM ('web', 'shop');
		CREATE TABLE prices (currency currency, product_id product_id, channel channel, price int, PRIMARY KEY (currency, channel, product_id));
		INSERT INTO prices VALUES ('EUR', 1, 'web', 10), ('USD', 1, 'web', 11), ('EUR', 2, 'shop', 12);
		CREATE TABLE counts (warehouse text, at timestamptz, count int, PRIMARY KEY (warehouse, at)) PARTITION BY RANGE (at);
		CREATE TABLE recent PARTITION OF counts FOR VALUES FROM ('2024-01-01') TO ('2025-01-01');
		INSERT INTO counts VALUES ('east', '2024-02-29 12:00+02', 5), ('a:b', '2024-02-29', 6)`,
		config.PostgresTable{Keys: "price:{<product_id>}:<currency>:<channel>", Table: "prices", ValueColumn: "price", Writes: config.WritesAll},
		config.PostgresTable{Keys: "count:<warehouse>:<at>", Table: "counts", ValueColumn: "count"})
	for key, expected := range map[string]string{
		"price:{1}:EUR:web": "10", "price:{1}:USD:web": "11", "price:{1}:EUR:shop": absent, "price:{-1}:EUR:web": absent,
		"price:{1}:EUR:post": absent, "price:{1}:EUROS:web": absent, "count:east:2024-02-29 10:00:00+00": "5",
	} {
		f.expectValue(key, expected)
	}
	f.expectInvalidKey("price:{1}:EUR :web", `"price:{1}:EUR:web"`)
	f.expectInvalidKey("price:{1}", "<currency>")
	f.expectInvalidKey("count:east:2024-02-29T12:00:00+02:00", "count:east:2024-02-29 10:00:00+00")
	f.execute("UPDATE prices SET currency = 'GBP' WHERE currency = 'USD'; UPDATE counts SET count = 7")
	f.expectValue("price:{1}:USD:web", absent)
	f.expectValue("price:{1}:GBP:web", "11")
	f.expectValue("count:east:2024-02-29 10:00:00+00", "7")
	f.write("price:{3}:JPY:shop", "13", frontend.StatusOK)
	f.write("price:{1}:GBP:web", absent, frontend.StatusOK)
	f.requireNoError(f.export("/export", host.ExportOptions{RowsPerSecond: 20}))
	f.restartNodeFrom("/export")
	for key, expected := range map[string]string{"price:{1}:EUR:web": "10", "price:{2}:EUR:shop": "12", "price:{3}:JPY:shop": "13", "price:{1}:GBP:web": absent} {
		f.expectValue(key, expected)
	}
}

func TestJSONArraysAndTimes(t *testing.T) {
	f := startFleet(t, `
		CREATE TABLE events (id int PRIMARY KEY, tags text[], grid int[], shifted int[], at timestamptz, times timestamp[], hidden text);
		INSERT INTO events VALUES (1, ARRAY['a', 'NULL', NULL, E'"\\,}', ''], '{{1,2},{3,4}}', '[0:0]={1}', '2024-02-29 12:00:00.5+02', '{2024-02-29,infinity}', 'secret')`,
		config.PostgresTable{
			Keys: "event:<id>", Table: "events", Columns: []string{"at", "tags", "grid", "shifted", "times"},
			ArrayFormat: config.FormatJSON, TimeFormat: config.FormatRFC3339, Writes: config.WritesAll,
		})
	const value = `{"at":"2024-02-29T10:00:00.5Z","tags":["a","NULL",null,"\"\\,}",""],"grid":[[1,2],[3,4]],"shifted":"[0:0]={1}","times":["2024-02-29T00:00:00Z","infinity"]}`
	f.expectValue("event:1", value)
	f.write("event:2", value, frontend.StatusOK)
	f.expectValue("event:2", value)
	f.write("event:1", `{"hidden": "x"}`, frontend.StatusInvalid)
}

func TestChangeOfOtherColumnsKeepsAKnownVersion(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.write("price:{1}", "5", frontend.StatusOK)
	f.execute("UPDATE products SET name = 'renamed' WHERE id = 1")
	f.expectValue("price:{1}", "5.00")
	f.expectRecordCount(1)
}

// The second update commits between the query and its marker, so the query's row is not that of the store's version.
func TestUndecodedValueIsNotServedAtALaterVersion(t *testing.T) {
	f := startFleet(t, `
		CREATE TABLE pages (id int PRIMARY KEY, views int, body text); ALTER TABLE pages ALTER body SET STORAGE EXTERNAL;
		INSERT INTO pages VALUES (1, 0, repeat('x', 3000))`, config.PostgresTable{Keys: "page:<id>", Table: "pages", Columns: []string{"views", "body"}})
	f.expectValue("page:2", absent)
	f.execute("UPDATE pages SET views = 1")
	f.expectValue("page:2", absent)
	resume := f.pauseBackend("state = 'idle' AND query LIKE '%''marker%'")
	rows := make(chan origin.Row)
	go func() {
		row, _ := f.readAtOrigin("page:1")
		rows <- row
	}()
	time.Sleep(300 * time.Millisecond)
	f.execute("UPDATE pages SET views = 2")
	resume()
	row := <-rows
	latest := f.expectValue("page:1", `{"views":2,"body":"`+strings.Repeat("x", 3000)+`"}`)
	if bytes.HasPrefix(row.Value, []byte(`{"views":1`)) && row.Version != latest.Version-1 {
		t.Fatalf("value is %.20s at version %d, expected version %d", row.Value, row.Version, latest.Version-1)
	}
}
