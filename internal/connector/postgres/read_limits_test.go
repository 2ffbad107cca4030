package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/status"
)

// SQL shows the xmin of a frozen row unchanged, so its age is negative for half of each cycle of transaction IDs.
func TestKeyIndexStaysUsableAfterTransactionIDWraparound(t *testing.T) {
	f := newFleet(t, "CREATE TABLE products (id bigint, price numeric); INSERT INTO products VALUES (1, 1)", "autovacuum = off")
	holder := f.connect()
	f.executeOn(holder, "BEGIN; SELECT pg_current_xact_id()")
	f.execute("UPDATE products SET price = 2")
	f.execute("ALTER TABLE products ADD PRIMARY KEY (id); UPDATE pg_database SET datallowconn = true")
	f.executeOn(holder, "ROLLBACK")
	for _, nextID := range []string{"0x50000000", "0xA0000000"} {
		f.requireNoError(f.server.Run(f.server.GetProgramPath("vacuumdb"), "--all", "--freeze", "--maintenance-db", f.server.GetURL()))
		f.requireNoError(f.server.Stop("fast"))
		f.requireNoError(f.server.Run(f.server.GetProgramPath("pg_resetwal"), "-x", nextID, f.server.GetDataDirectory()))
		f.requireNoError(f.server.Resume())
	}
	if f.executeOn(f.connect(), "SELECT indcheckxmin AND age(xmin) < 0 FROM pg_index WHERE indrelid = 'products'::regclass") != "t" {
		t.Fatal("the index lacks indcheckxmin or a negative age, expected both")
	}
	f.start(priceTable).expectValue("price:{1}", "2")
}

// The server plans a query with an earlier snapshot than it runs it with.
func TestQueryReadsNoRowIfItsIndexBecomesUsableDuringPlanning(t *testing.T) {
	f := newFleet(t, `CREATE TABLE products (id bigint, price numeric) PARTITION BY LIST (id);
		CREATE TABLE other_products PARTITION OF products DEFAULT; INSERT INTO products SELECT generate_series(1, 100), 1; ALTER TABLE products ADD PRIMARY KEY (id)`).start(priceTable)
	former, holder, catalog := f.awaitFamily("price"), f.connect(), f.openRowReader()
	f.executeOn(holder, "BEGIN; SELECT pg_current_xact_id()")
	f.execute("UPDATE products SET price = 2 WHERE id = 1")
	f.execute("ALTER TABLE products DROP CONSTRAINT products_pkey, ADD PRIMARY KEY (id)")
	seen, _, err := catalog.observeTables(t.Context(), newMappingSet(f.config.Tables), nil)
	f.requireNoError(err)
	family, _ := mapping.NewFamily(former.Settings, seen.tables["products"], mapping.Setup{})
	f.executeOn(catalog.conn, "SET lock_timeout = 0")
	f.executeOn(holder, "LOCK other_products")
	readCount := f.countRowsRead(catalog, true, func() {
		queried := make(chan error, 1)
		go func() {
			queried <- catalog.queryRows(t.Context(), family, family.BuildLookup([][]string{{"1"}}), func([][]byte) {})
		}()
		f.waitUntil("the query has ended or waits for the partition", func() bool {
			return len(queried) > 0 || f.execute(fmt.Sprintf("SELECT pg_blocking_pids(%d)", catalog.conn.PID())) != "{}"
		})
		f.executeOn(holder, "ROLLBACK")
		err = <-queried
	})
	if readCount > 0 || !errors.Is(err, cdc.ErrSchemaChanged) {
		t.Errorf("the lookup read %d rows with the error %v, expected none and a refusal", readCount, err)
	}
}

// ATTACH PARTITION accepts an index whose directions differ from those of its parent.
func TestPartitionNeedsAnIndexInTheOrderOfTheKey(t *testing.T) {
	f := startFleet(t, `CREATE TABLE stock (site int, sku int, size int, quantity int) PARTITION BY LIST (site);
		CREATE UNIQUE INDEX ON stock (site, sku DESC, size); CREATE INDEX ON stock (site, size);
		CREATE TABLE stock_1 (LIKE stock, PRIMARY KEY (site, sku, size));
		INSERT INTO stock_1 VALUES (1, 0, 0, 0); ANALYZE stock_1; INSERT INTO stock_1 SELECT 1, sku, 1, sku FROM generate_series(1, 100) sku`,
		config.PostgresTable{Keys: "stock:<site>:<sku>:<size>", Table: "stock", ValueColumn: "quantity"})
	f.awaitFamily("stock")
	f.execute("ALTER TABLE stock ATTACH PARTITION stock_1 FOR VALUES IN (1)")
	f.execute("CREATE UNIQUE INDEX ON stock_1 (sku DESC, site, size)")
	f.waitUntil("the family's failure names the partition", func() bool {
		return strings.Contains(fmt.Sprint(f.backend.GetFamilies().CheckReadable()), "public.stock_1 has no unique index in the order of")
	})
	// The server can scan an index backwards.
	f.execute("CREATE UNIQUE INDEX ON stock_1 (site DESC, sku, size DESC)")
	f.expectValue("stock:1:100:1", "100")
	f.expectReadRowsAtMost(f.openRowReader().conn, f.awaitFamily("stock").BuildLookup([][]string{{"1", "1", "1"}, {"1", "100", "1"}}), 2)
	if progress := f.scanUntil(new(status.WarmRequest), isScanComplete); progress.RowCount != 101 {
		t.Errorf("the scan read %d rows, expected 101", progress.RowCount)
	}
}

// The origin's description of the table is then older than the partition's indexes.
func TestLookupReadsNoRowOfAPartitionThatHasJustLostTheOrderOfTheKey(t *testing.T) {
	t.Parallel()
	const attach = "ALTER TABLE stock_west ATTACH PARTITION stock_1 FOR VALUES IN (1);"
	for name, test := range map[string]struct{ schema, statement string }{
		"attached partition": {statement: attach},
		"dropped index":      {attach + "CREATE UNIQUE INDEX ordered ON stock_1 (site, sku DESC, size)", "DROP INDEX ordered"},
		"partition that is attached again": {
			"ALTER TABLE stock_1 DROP CONSTRAINT stock_1_pkey, REPLICA IDENTITY FULL; CREATE UNIQUE INDEX ordered ON stock_1 (site, sku DESC, size);" + attach,
			"ALTER TABLE stock_west DETACH PARTITION stock_1; DROP INDEX ordered; ALTER TABLE stock_1 ADD PRIMARY KEY (site, sku, size);" + attach,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, `CREATE TABLE stock (site int, sku int, size int, quantity int) PARTITION BY LIST (site);
				CREATE TABLE stock_west PARTITION OF stock DEFAULT PARTITION BY LIST (site);
				CREATE UNIQUE INDEX ON stock (site, sku DESC, size); CREATE INDEX ON stock (site, size);
				CREATE TABLE stock_1 (LIKE stock, PRIMARY KEY (site, sku, size));
				INSERT INTO stock_1 VALUES (1, 0, 0, 0); ANALYZE stock_1; INSERT INTO stock_1 SELECT 1, sku, 1, sku FROM generate_series(1, 100) sku;`+test.schema,
				config.PostgresTable{Keys: "stock:<site>:<sku>:<size>", Table: "stock", ValueColumn: "quantity"})
			family, catalog := f.awaitFamily("stock"), f.openRowReader()
			f.execute(test.statement)
			for _, keys := range [][][]string{{{"1", "100", "1"}}, {{"1", "100", "1"}, {"1", "99", "1"}}} {
				var err error
				readCount := f.countRowsRead(catalog, false, func() { err = catalog.queryRows(t.Context(), family, family.BuildLookup(keys), func([][]byte) {}) })
				if readCount > 0 || !errors.Is(err, cdc.ErrSchemaChanged) {
					t.Errorf("the lookup of %d keys read %d rows with the error %v, expected none and a refusal", len(keys), readCount, err)
				}
			}
		})
	}
}

// A table has at most 1,600 columns, and a query at most 1,664.
func TestFamilyMapsTheMostColumnsOfATable(t *testing.T) {
	columns, expected := "id int, site int", `{"id":1,"site":2`
	for index := range 1598 {
		columns += fmt.Sprintf(", c%d text", index)
		expected += fmt.Sprintf(`,"c%d":null`, index)
	}
	f := startFleet(t, "CREATE TABLE wide ("+columns+", PRIMARY KEY (id, site)); INSERT INTO wide VALUES (1, 2), (1, 3)",
		config.PostgresTable{Keys: "wide:<id>:<site>", Table: "wide", Columns: []string{"*"}})
	f.expectValue("wide:1:2", expected+"}")
	f.requireNoError(f.export("/export", host.ExportOptions{}))
	pages := standbyPages{primaryPages: &primaryPages{family: f.awaitFamily("wide"), primary: f.openRowReader()}}
	if err := pages.readDigests(t.Context(), 5); err != nil || len(pages.expected) != 2 {
		t.Errorf("the page has %d digests and the error %v, expected 2", len(pages.expected), err)
	}
}

// To send such values would delay the other keys of the query.
func TestQueryLeavesEachValueOverTheLimitInTheServer(t *testing.T) {
	t.Parallel()
	for _, columnType := range []string{"text", "bytea"} {
		t.Run(columnType, func(t *testing.T) {
			f := startFleet(t, fmt.Sprintf(`CREATE TABLE pages (id int PRIMARY KEY, body %[1]s);
			INSERT INTO pages SELECT id, repeat('x', %[2]d + id)::%[1]s FROM generate_series(0, 1) id`, columnType, keyspace.MaxValueBytes),
				config.PostgresTable{Keys: "body:<id>", Table: "pages", ValueColumn: "body"})
			family := f.awaitFamily("body")
			f.requireNoError(f.openRowReader().queryRows(t.Context(), family, family.BuildPage(nil, 2), func(texts [][]byte) {
				if isSkipped := string(texts[1]) == mapping.SkippedText; isSkipped != (string(texts[0]) == "1") {
					t.Errorf("the server sent %d bytes of %s for row %s, expected it to skip only row 1", len(texts[1]), columnType, texts[0])
				}
			}))
			f.expectValue("body:0", strings.Repeat("x", keyspace.MaxValueBytes))
			f.expectTooLarge("body:1")
		})
	}
}

// To estimate a predicate at an end of the histogram, the planner reads the table's first or last row.
func TestLookupReadsNoRowToPlanAPartialIndex(t *testing.T) {
	const partitions = "; CREATE TABLE @_0 PARTITION OF @ FOR VALUES WITH (modulus 2, remainder 0); CREATE TABLE @_1 PARTITION OF @ FOR VALUES WITH (modulus 2, remainder 1)"
	var schema string
	var tables []config.PostgresTable
	for index, shape := range []struct{ key, partitioning string }{
		{"id", ""}, {"id, site", ""}, {"id", "PARTITION BY HASH (id)" + partitions}, {"id, site", "PARTITION BY HASH (id)" + partitions}, {"id, site", "PARTITION BY HASH (id, site)" + partitions},
	} {
		name := fmt.Sprint("items_", index)
		schema += strings.ReplaceAll("CREATE TABLE @ (id int, site int, sku text, PRIMARY KEY ("+shape.key+")) "+shape.partitioning+
			"; INSERT INTO @ SELECT id, 1, id FROM generate_series(1, 1000) id; CREATE INDEX ON @ (sku) WHERE id > 1000; CREATE INDEX ON @ (id) WHERE id > 1001; ANALYZE @;"+
			"INSERT INTO @ SELECT id, 1, id FROM generate_series(1001, 1010) id;", "@", name)
		tables = append(tables, config.PostgresTable{Keys: name + ":<" + strings.ReplaceAll(shape.key, ", ", ">:<") + ">", Table: name, ValueColumn: "sku"})
	}
	f := newFleet(t, schema, "autovacuum = off").start(tables...)
	catalog := f.openRowReader()
	for _, table := range tables {
		family := f.awaitFamily(table.Table)
		var keys [][]string
		for _, id := range []string{"1005", "1006", "1007"} {
			keys = append(keys, []string{id, "1"}[:len(family.GetKeyFields())])
			for _, query := range []mapping.Statement{family.BuildLookup(keys), family.BuildPrunedLookup(keys, 0)} {
				readCount := f.countRowsRead(catalog, false, func() { f.requireNoError(catalog.queryRows(t.Context(), family, query, func([][]byte) {})) })
				if readCount != len(keys) {
					t.Errorf("a lookup of %d keys of %s read %d rows, expected one for each", len(keys), table.Keys, readCount)
				}
			}
		}
	}
}
