package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/status"
)

// openRowReader connects as a session's reader does.
func (f *testFleet) openRowReader() *catalogReader {
	conn, err := connectToPrimary(f.Context(), f.config, "test", rowSettings)
	f.requireNoError(err)
	f.Cleanup(func() { closeConnection(conn) })
	catalog, err := newCatalogReader(f.Context(), conn, "{public}", f.config.GetSlot())
	f.requireNoError(err)
	return catalog
}

func (f *testFleet) awaitFamily(name string) *mapping.Family {
	f.waitUntil("the families are readable", func() bool { return f.backend.GetFamilies().CheckReadable() == nil })
	return f.getMapping(name)
}

// countRowsRead returns the server's count of the rows that run reads on the connection of catalog, in the planner too.
// It counts index entries, which an index-only scan reads without any row, unless the table has dead rows.
func (f *testFleet) countRowsRead(catalog *catalogReader, hasDeadRows bool, run func()) int {
	query := fmt.Sprintf(`SELECT sum(CASE WHEN relkind = 'i' AND %t THEN pg_stat_get_xact_tuples_fetched(oid) ELSE pg_stat_get_xact_tuples_returned(oid) END)
		FROM pg_class WHERE oid >= 16384 AND relnamespace = 'public'::regnamespace`, hasDeadRows)
	before, err := strconv.Atoi(f.executeOn(catalog.conn, "BEGIN; SAVEPOINT counted; "+query))
	f.requireNoError(err)
	run()
	after, err := strconv.Atoi(f.executeOn(catalog.conn, "ROLLBACK TO counted; "+query))
	f.requireNoError(err)
	f.executeOn(catalog.conn, "COMMIT")
	return after - before
}

func TestReadsOfEveryTableShapeStayWithinTheirPermits(t *testing.T) {
	var schema string
	var tables []config.PostgresTable
	for _, shape := range postgrestest.AllTableShapes {
		schema += shape.BuildSchema(600)
		tables = append(tables, config.PostgresTable{Keys: shape.GetKeyTemplate(), Table: shape.Name, ValueColumn: "quantity", Where: shape.Where})
	}
	f := newFleet(t, schema, "autovacuum = off", "enable_indexscan = off", "enable_partition_pruning = off", "random_page_cost = 1000",
		"parallel_setup_cost = 0", "parallel_tuple_cost = 0", "min_parallel_table_scan_size = 0", "min_parallel_index_scan_size = 0").start(tables...)
	catalog := f.openRowReader()
	for _, shape := range postgrestest.AllTableShapes {
		family := f.awaitFamily(shape.Name)
		// rowSettings replaces the server's cost, as a partial index needs. No other plan may depend on that, because a tablespace can override it.
		f.executeOn(catalog.conn, "SET random_page_cost = 1000")
		if family.SharesKeys() {
			f.executeOn(catalog.conn, "RESET random_page_cost")
		}
		var expected map[string]string
		f.requireNoError(json.Unmarshal([]byte(f.execute(shape.BuildContentQuery())), &expected))
		found, keys, excludedCount := map[string]string{}, [][]string{}, 0
		expectReadsAtMost := func(kind string, permitCount int, query mapping.Statement) (rowCount int) {
			readCount := f.countRowsRead(catalog, shape.HasDeadRows(), func() {
				f.requireNoError(catalog.queryRows(t.Context(), family, query, func(texts [][]byte) {
					state := family.BuildWrite(texts)
					key, err := family.ParseKey(state.Key)
					f.requireNoError(err)
					if keys = append(keys, key); family.IsExcluded(texts) {
						excludedCount++
					} else {
						found[string(state.Key)] = string(state.Value)
					}
					rowCount++
				}))
			})
			if readCount > permitCount || readCount < rowCount {
				t.Errorf("a %s of %s read %d rows, expected from %d to %d", kind, shape.Name, readCount, rowCount, permitCount)
			}
			return rowCount
		}
		for lastKey, rowCount := []string(nil), 1; ; lastKey, rowCount = keys[len(keys)-1], rowCount+13 {
			overhead, err := catalog.countPageOverhead(t.Context(), family, lastKey)
			f.requireNoError(err)
			if expected, isKnown := map[string]int{"plain": 0, "ranged": 0, "hashed": 63, "ranged_hashed": 7}[shape.Name]; isKnown && overhead != expected {
				t.Errorf("the overhead of %s is %d, expected %d", shape.Name, overhead, expected)
			}
			if expectReadsAtMost("page", rowCount+overhead, family.BuildPage(lastKey, rowCount)) < rowCount {
				break
			}
		}
		if len(keys)-excludedCount != len(expected) || !maps.Equal(found, expected) {
			t.Fatalf("the pages of %s have %d rows of %d keys, expected the table's %d", shape.Name, len(keys), len(found), len(expected))
		}
		scanned := slices.Clone(keys)
		for _, batch := range [][][]string{scanned[:1], scanned[3:4], scanned[:5], scanned} {
			if rowCount := expectReadsAtMost("lookup", len(batch), family.BuildLookup(batch)); rowCount != len(batch) {
				t.Errorf("a lookup of %s has %d rows, expected %d", shape.Name, rowCount, len(batch))
			}
		}
		for _, query := range []mapping.Statement{family.BuildPrunedLookup(scanned[:5], 0), family.BuildUnlockedLookup(scanned[:5], 0)} {
			if rowCount := expectReadsAtMost("pruned lookup", 5, query); rowCount != 5 {
				t.Errorf("a pruned lookup of %s has %d rows, expected 5", shape.Name, rowCount)
			}
		}
		for column := range scanned[0] {
			missing := slices.Clone(scanned[0])
			missing[column] = "1000000"
			expectReadsAtMost("lookup of an absent key", 0, family.BuildLookup([][]string{missing}))
		}
	}
}

// ANALYZE reads all of these rows, so the statistics are the same in each run.
func TestLookupAvoidsAnIndexOnTheFirstAndLastKeyColumns(t *testing.T) {
	f := startFleet(t, `CREATE TABLE stock (site int, sku text, size int, quantity int, PRIMARY KEY (site, sku, size));
		INSERT INTO stock SELECT id, repeat(md5(id::text), 5), id, 1 FROM generate_series(2, 20000) id
			UNION ALL SELECT 1, id::text, 1, 1 FROM generate_series(1, 100) id;
		CREATE INDEX ON stock (site, size); ANALYZE stock`, config.PostgresTable{Keys: "stock:<site>:<sku>:<size>", Table: "stock", ValueColumn: "quantity"})
	f.expectValue("stock:1:100:1", "1")
	conn, keys := f.openRowReader().conn, [][]string{{"1", "100", "1"}, {"1", "99", "1"}}
	f.expectReadRowsAtMost(conn, f.awaitFamily("stock").BuildLookup(keys[:1]), 1)
	f.expectReadRowsAtMost(conn, f.awaitFamily("stock").BuildLookup(keys), 2)
}

func (f *testFleet) expectNoReadWithoutTheIndex(family *mapping.Family) {
	f.Helper()
	catalog := f.openRowReader()
	for _, query := range []mapping.Statement{family.BuildLookup([][]string{{"1"}}), family.BuildPage(nil, 1)} {
		var err error
		readCount := f.countRowsRead(catalog, true, func() { err = catalog.queryRows(f.Context(), family, query, func([][]byte) {}) })
		if readCount > 0 || !errors.Is(err, cdc.ErrSchemaChanged) {
			f.Errorf("%s read %d rows with the error %v, expected none and a refusal", query.Text, readCount, err)
		}
	}
}

func TestQueryReadsNoRowAfterTheKeyLosesItsIndex(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{
		"ALTER TABLE products DROP CONSTRAINT products_pkey",
		"ALTER TABLE products RENAME id TO former_id; ALTER TABLE products ADD id bigint",
		"ALTER TABLE products RENAME TO former; CREATE TABLE products AS TABLE former",
	} {
		t.Run(statement, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			family := f.awaitFamily("price")
			f.execute(statement)
			f.expectNoReadWithoutTheIndex(family)
		})
	}
}

// An index that is built over a chain of updated rows is unusable until the older transactions have ended.
func TestQueryReadsNoRowWhileThePlannerIgnoresTheIndex(t *testing.T) {
	t.Parallel()
	const partitioning = " PARTITION BY LIST (id); CREATE TABLE other_products PARTITION OF products DEFAULT"
	for name, suffix := range map[string]string{"table": "", "partition": partitioning} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, "CREATE TABLE products (id bigint PRIMARY KEY, price numeric)"+suffix+"; INSERT INTO products SELECT generate_series(1, 100), 1", priceTable)
			former, holder := f.awaitFamily("price"), f.connect()
			f.executeOn(holder, "BEGIN; SELECT pg_current_xact_id()")
			f.execute("UPDATE products SET price = 2 WHERE id = 1")
			f.execute("ALTER TABLE products DROP CONSTRAINT products_pkey, ADD PRIMARY KEY (id)")
			seen, _, err := f.openRowReader().observeTables(t.Context(), newMappingSet(f.config.Tables), nil)
			f.requireNoError(err)
			family, _ := mapping.NewFamily(former.Settings, seen.tables["products"], mapping.Setup{})
			f.expectNoReadWithoutTheIndex(family)
			f.executeOn(holder, "ROLLBACK")
			f.expectValue("price:{1}", "2")
		})
	}
}

func TestPageReadsNoRowOfAPartitionThatIsNewerThanItsOverhead(t *testing.T) {
	f := startFleet(t, `CREATE TABLE products (id bigint PRIMARY KEY, price numeric) PARTITION BY HASH (id);
		CREATE TABLE even PARTITION OF products FOR VALUES WITH (modulus 2, remainder 0)`, priceTable)
	family, catalog := f.awaitFamily("price"), f.openRowReader()
	_, err := catalog.countPageOverhead(t.Context(), family, nil)
	f.requireNoError(err)
	f.execute("CREATE TABLE odd PARTITION OF products FOR VALUES WITH (modulus 2, remainder 1)")
	f.execute("INSERT INTO products SELECT generate_series(1, 20), 1")
	readPage := func() { err = catalog.queryRows(t.Context(), family, family.BuildPage(nil, 1), func([][]byte) {}) }
	if readCount := f.countRowsRead(catalog, false, readPage); readCount > 0 || !errors.Is(err, cdc.ErrSchemaChanged) {
		t.Errorf("the page read %d rows with the error %v, expected none and a refusal", readCount, err)
	}
	overhead, err := catalog.countPageOverhead(t.Context(), family, nil)
	f.requireNoError(err)
	if readCount := f.countRowsRead(catalog, false, readPage); err != nil || readCount != 1+overhead {
		t.Errorf("the next page read %d rows with the error %v, expected %d", readCount, err, 1+overhead)
	}
}

func findShape(name string) postgrestest.TableShape {
	return postgrestest.TableShapes[slices.IndexFunc(postgrestest.TableShapes, func(s postgrestest.TableShape) bool { return s.Name == name })]
}

// A scan then gets 5% of the permits, a few at a time.
func TestPageGathersItsOverheadWhileMissesAreQueued(t *testing.T) {
	shape := findShape("hashed")
	f := newFleet(t, productsSchema+";"+shape.BuildSchema(100))
	f.budget = 1000
	f.start(priceTable, config.PostgresTable{Keys: shape.GetKeyTemplate(), Table: shape.Name, ValueColumn: "quantity"}).awaitFamily(shape.Name)
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	var lastItem atomic.Int64
	for range 100 {
		load.Go(func() {
			for clock.Sleep(ctx, 10*time.Millisecond) == nil {
				f.submit(frontend.Request{Key: fmt.Appendf(nil, "price:{%d}", lastItem.Add(1))})
			}
		})
	}
	if progress := f.scanUntil(&status.WarmRequest{Family: shape.Name}, isScanComplete); progress.RowCount != 100 {
		t.Errorf("the scan read %d rows, expected 100", progress.RowCount)
	}
}

func TestScanCoversPartitionsThatChangeDuringIt(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{
		"CREATE TABLE items_3 PARTITION OF items FOR VALUES IN (3); INSERT INTO items SELECT generate_series(1, 20), 3, 7",
		"CREATE TABLE items_3 (LIKE items INCLUDING ALL); INSERT INTO items_3 SELECT generate_series(1, 20), 3, 7; ALTER TABLE items ATTACH PARTITION items_3 FOR VALUES IN (3)",
		"ALTER TABLE items DETACH PARTITION items_1",
	} {
		t.Run(statement, func(t *testing.T) {
			f := startFleet(t, `CREATE TABLE items (id int, site int, quantity int, PRIMARY KEY (id, site)) PARTITION BY LIST (site);
				CREATE TABLE items_1 PARTITION OF items FOR VALUES IN (1); CREATE TABLE items_2 PARTITION OF items FOR VALUES IN (2);
				INSERT INTO items SELECT id, site, 7 FROM generate_series(1, 20) id, generate_series(1, 2) site`,
				config.PostgresTable{Keys: "item:<id>:<site>", Table: "items", ValueColumn: "quantity"})
			request := &status.WarmRequest{RowsPerSecond: 2}
			f.scanUntil(request, hasReceivedRows)
			f.execute(statement)
			f.waitUntil("the origin has the change", func() bool { return f.getCommittedIndex() > 0 })
			request.RowsPerSecond = 1000
			f.scanUntil(request, isScanComplete)
			for key := range strings.SplitSeq(f.execute("SELECT string_agg(concat_ws(':', 'item', id, site), ' ') FROM items"), " ") {
				f.expectValue(key, "7")
			}
			f.expectNoQueriedKey()
		})
	}
}

func TestScanNamesTheBudgetThatItsPartitionsNeed(t *testing.T) {
	shape := findShape("hashed")
	f := newFleet(t, productsSchema+";"+shape.BuildSchema(5))
	f.budget = 127
	f.start(priceTable, config.PostgresTable{Keys: shape.GetKeyTemplate(), Table: shape.Name, ValueColumn: "quantity"}).awaitFamily(shape.Name)
	const expected = "the budget is 127, expected at least 128"
	if err := f.export("/export", host.ExportOptions{}); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the export's error is %v, expected %q", err, expected)
	}
	request := new(status.WarmRequest)
	f.scanUntil(request, func(atOrigin status.OriginScan, _ status.NodeScan) bool {
		return atOrigin.RowCount == 100 && strings.Contains(atOrigin.Failure, expected)
	})
	saved := make(chan error, 1)
	f.origin.env.Do(func() { f.origin.SetBudget(128, func(err error) { saved <- err }) })
	f.requireNoError(<-saved)
	if progress := f.scanUntil(request, isScanComplete); progress.RowCount != 105 {
		t.Errorf("the scan read %d rows, expected 105", progress.RowCount)
	}
}
