package postgres

import (
	"errors"
	"fmt"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

func TestReadThroughAnotherIndexThanThePartialOneEndsAtItsFirstRow(t *testing.T) {
	f := startFleet(t, `CREATE TABLE levels (id int PRIMARY KEY, sku int NOT NULL, deleted_at timestamptz); CREATE UNIQUE INDEX all_rows ON levels (sku, id) INCLUDE (deleted_at);
		CREATE UNIQUE INDEX ON levels (sku) WHERE deleted_at IS NULL; INSERT INTO levels SELECT id, id % 2, CASE WHEN id < 99 THEN now() END FROM generate_series(1, 100) id`,
		config.PostgresTable{Keys: "level:<sku>", Table: "levels", ValueColumn: "id", Where: "deleted_at IS NULL"})
	f.execute("VACUUM ANALYZE levels")
	family, catalog := f.awaitFamily("level"), f.openRowReader()
	// Only all_rows has every column, and so needs no page of the table.
	f.executeOn(catalog.conn, "SET random_page_cost = 1e9; SET cpu_operator_cost = 0")
	for _, query := range []mapping.Statement{family.BuildLookup([][]string{{"1"}}), family.BuildPage(nil, 1)} {
		var err error
		readCount := f.countRowsRead(catalog, false, func() { err = catalog.queryRows(t.Context(), family, query, func([][]byte) {}) })
		if !errors.Is(err, cdc.ErrSchemaChanged) || readCount > 1 {
			t.Errorf("the query read %d rows and returned %v, expected at most 1 row and a refusal", readCount, err)
		}
	}
}

// From version 17, the planner drops such a test from a query, and then cannot prove the index's predicate.
func TestPredicateOnANotNullColumnKeepsItsIndex(t *testing.T) {
	const rowCount = 1000
	var schema string
	var tables []config.PostgresTable
	for index, predicate := range []string{"sku IS NOT NULL", "day IS NOT NULL", "NOT day IS NULL AND price <> 0", "day IS NOT NULL OR price = 1"} {
		name := fmt.Sprint("t", index)
		schema += fmt.Sprintf(`CREATE TABLE %[1]s (id int PRIMARY KEY, sku int NOT NULL, day date NOT NULL, price int); ALTER TABLE %[1]s REPLICA IDENTITY FULL;
			CREATE UNIQUE INDEX ON %[1]s (sku) WHERE %[2]s; INSERT INTO %[1]s SELECT id, id, now(), id FROM generate_series(1, %[3]d) id;`, name, predicate, rowCount)
		tables = append(tables, config.PostgresTable{Keys: name + ":<sku>", Table: name, ValueColumn: "price", Where: predicate, Writes: config.WritesUpdate})
	}
	f := startFleet(t, schema+"ANALYZE", tables...)
	catalog := f.openRowReader()
	for _, table := range tables {
		family, key := f.awaitFamily(table.Table), table.Table+":7"
		f.expectValue(key, "7")
		f.expectReadRowsAtMost(catalog.conn, family.BuildLookup([][]string{{"7"}}), 1)
		f.expectReadRowsAtMost(catalog.conn, family.BuildPage([]string{"7"}, 5), 5)
		row, err := family.ParseWrite(&origin.Write{Key: []byte(key), Value: []byte("8")})
		f.requireNoError(err)
		change := family.BuildWriteStatements(row).Change
		change.Arguments = row.Arguments
		f.expectReadRowsAtMost(catalog.conn, change, 2) // The plan counts the row again in RETURNING.
		f.expectValue(key, "8")
	}
}

func TestChangedFilterServesNoValueOfTheFormerOne(t *testing.T) {
	table := config.PostgresTable{Keys: "price:<id>", Table: "products", ValueColumn: "price", Where: "id = 1"}
	f := startFleet(t, productsSchema, table)
	expectPrices := func(first, second string) {
		f.expectValue("price:1", first)
		f.expectValue("price:2", second)
	}
	reloadFilter := func(filter string) {
		table.Where = filter
		f.config.Tables = []config.PostgresTable{table}
		f.requireNoError(f.origin.Reload(t.Context(), f.config))
	}
	expectPrices("1.00", absent)
	reloadFilter("NOT (ID <> 1)")
	f.expectCached("price:1")
	reloadFilter("id = 2")
	expectPrices(absent, "2.00")
	f.stopOrigin()
	table.Where = ""
	f.config.Tables = []config.PostgresTable{table}
	f.startOrigin()
	expectPrices("1.00", "2.00")
}

func TestKeyCountOmitsRowsWithoutAKey(t *testing.T) {
	f := startFleet(t, `CREATE TABLE items (id int PRIMARY KEY, sku int UNIQUE, slot int, parent int, is_live bool); ALTER TABLE items REPLICA IDENTITY FULL;
		CREATE UNIQUE INDEX ON items (slot) WHERE is_live; CREATE INDEX ON items (parent);
		INSERT INTO items SELECT id, CASE WHEN id <= 250 THEN id END, id % 20, id % 4, id <= 20 FROM generate_series(1, 1000) id; ANALYZE items`,
		config.PostgresTable{Keys: "id:<id>", Table: "items", ValueColumn: "sku"}, config.PostgresTable{Keys: "sku:<sku>", Table: "items", ValueColumn: "id"},
		config.PostgresTable{Keys: "slot:<slot>", Table: "items", ValueColumn: "id", Where: "is_live"}, config.PostgresTable{Keys: "children:<parent>", Table: "items", List: "id:<id>"})
	f.awaitFamily("id")
	f.waitUntil("the keys are counted", func() bool { return f.backend.CountKeys() > 0 })
	if count := f.backend.CountKeys(); count != 1000+250+20+4 {
		t.Errorf("the key count is %d, expected 1,000 IDs, 250 SKUs, 20 slots and 4 lists", count)
	}
}
