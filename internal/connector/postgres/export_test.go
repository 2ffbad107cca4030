package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin/host"
)

func (f *testFleet) export(directory string, options host.ExportOptions) error {
	options.OutputDirectory, options.PartitionCount, options.Preload = directory, testPartitionCount, 1
	_, err := f.backend.Export(f.Context(), options)
	return err
}

func (f *testFleet) restartNodeFrom(exportDirectory string) {
	f.stopNode()
	f.requireNoError(snapshot.Link(f.disk, exportDirectory, "/cache"))
	f.startNode()
}

// expectTableIsLocal checks that the node answers items 1 to 120 as the table does, from memory.
func (f *testFleet) expectTableIsLocal() {
	f.Helper()
	conn := f.connect()
	for item := 1; item <= 120; item++ {
		f.expectValue(fmt.Sprintf("price:{%d}", item), f.executeOn(conn, fmt.Sprintf("SELECT coalesce((SELECT price::text FROM products WHERE id = %d), '%s')", item, absent)))
	}
	if count := testutil.ToFloat64(f.backend.Metrics.QueriedKeys); count != 0 {
		f.Fatalf("%v keys were queried, expected none", count)
	}
}

func TestExportIsConsistentDuringWritesAndKeepsItsRate(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	startedAt, result := time.Now(), make(chan error, 1)
	f.write("price:{3}", absent, frontend.StatusOK)
	go func() { result <- f.export("/export", host.ExportOptions{RowsPerSecond: 60}) }()
	for item := 1; item <= 15 && len(result) == 0; item++ {
		f.execute(fmt.Sprintf("UPDATE products SET price = 0 WHERE id IN (%d, %d); UPDATE products SET id = id + 100 WHERE id = %d", item+20, item+80, item))
		time.Sleep(100 * time.Millisecond)
	}
	f.requireNoError(<-result)
	if elapsed := time.Since(startedAt); elapsed < 85*time.Second/60 {
		t.Errorf("the export took %v, expected at least that of 85 rows at 60 a second", elapsed)
	}
	f.restartNodeFrom("/export")
	f.expectTableIsLocal()
}

func TestExportFromBeforeAGapIsDiscarded(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{2}", "2.00")
	f.requireNoError(f.export("/before", host.ExportOptions{}))
	f.execute("ALTER TABLE products ALTER id TYPE bigint USING id * 2")
	f.expectValue("price:{1}", absent)
	f.requireNoError(f.export("/after", host.ExportOptions{}))
	for _, directory := range []string{"/before", "/after"} {
		f.restartNodeFrom(directory)
		f.expectValue("price:{1}", absent)
		f.expectValue("price:{2}", "1.00")
		f.expectValue("price:{200}", "100.00")
	}
}

func TestExportScansATruncatedTableAgain(t *testing.T) {
	f := startFleet(t, productsSchema+";"+partitionedSchema, priceTable, itemTable)
	f.execute("INSERT INTO items VALUES (2, 'removed')")
	f.expectValue("item:2", "removed")
	locker := f.connect()
	f.executeOn(locker, "BEGIN; LOCK products")
	result := make(chan error, 1)
	go func() { result <- f.export("/export", host.ExportOptions{}) }()
	for index := range 3 {
		time.Sleep(300 * time.Millisecond)
		f.execute(fmt.Sprintf("TRUNCATE items; INSERT INTO items VALUES (%d, 'new')", 3+index))
	}
	f.executeOn(locker, "COMMIT")
	f.requireNoError(<-result)
	f.restartNodeFrom("/export")
	earlierCount := testutil.ToFloat64(f.backend.Metrics.QueriedKeys)
	f.expectValue("price:{7}", "7.00")
	f.expectValue("item:5", "new")
	if count := testutil.ToFloat64(f.backend.Metrics.QueriedKeys) - earlierCount; count != 0 {
		t.Errorf("%v keys were queried, expected none", count)
	}
	for _, key := range []string{"item:2", "item:3", "item:4"} {
		f.expectValue(key, absent)
	}
}

// A page that waited for the lock would run with the permits of an earlier budget or process.
func TestExportHoldsNoPermitsWhileItsTableIsLocked(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	locker := f.connect()
	f.executeOn(locker, "BEGIN; LOCK products")
	result := make(chan error, 1)
	go func() { result <- f.export("/export", host.ExportOptions{}) }()
	f.waitUntil("the export has taken permits", func() bool { return f.backend.Permits.GetUsedCount() > 1 })
	f.backend.SetBudget(1)
	f.waitUntil("the permits in use are within the budget", func() bool { return f.backend.Permits.GetUsedCount() <= 1 })
	f.backend.SetBudget(10_000)
	f.executeOn(locker, "COMMIT")
	f.requireNoError(<-result)
}

func TestExportFromALaggingStandby(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.write("price:{1}", "9", frontend.StatusOK)
	standby, err := f.server.StartStandby()
	f.requireNoError(err)
	defer func() { f.requireNoError(standby.Close()) }()
	options := host.ExportOptions{Server: host.ServerStandby}

	f.connector.config.StandbyURL = postgrestest.StartForTest(t).GetURL()
	if err := f.export("/export", options); err == nil || !strings.Contains(err.Error(), "expected the primary's") {
		t.Fatalf("export from another system returned %v, expected a mismatch", err)
	}
	f.connector.config.StandbyURL = standby.GetURL()
	f.awaitMarkers()
	end := f.execute("SELECT pg_current_wal_flush_lsn()")
	f.waitUntil("the standby's last commit is a marker", func() bool { return f.executeAt(standby, "SELECT pg_last_wal_replay_lsn() >= '"+end+"'") == "t" })
	conn, err := connect(t.Context(), f.config, standby.GetURL(), "test", nil)
	f.requireNoError(err)
	f.executeOn(conn, "SELECT pg_wal_replay_pause()")
	f.execute("UPDATE products SET price = 0 WHERE id < 50; DELETE FROM products WHERE id > 90; INSERT INTO products VALUES (110, 1)")
	f.expectValue("price:{1}", "0.00")
	f.requireNoError(f.export("/export", options))
	f.restartNodeFrom("/export")
	f.expectTableIsLocal()
	f.expectValue("price:{1}", "0.00") // The scanned row has this value too, at a lower version.

	f.execute("TRUNCATE products")
	f.expectValue("price:{1}", absent)
	if err := f.export("/later", options); !errors.Is(err, host.ErrUnavailable) || !strings.Contains(err.Error(), "replayed past") {
		t.Fatalf("export from a standby that is behind a gap returned %v, expected a refusal", err)
	}
}

func TestExportFromAStandbyOfAnotherHistoryHasThePrimaryRows(t *testing.T) {
	t.Parallel()
	for name, lostStatement := range map[string]string{
		"changed rows":      "UPDATE products SET price = 5 WHERE id % 30 = 0",
		"missing row":       "DELETE FROM products WHERE id = 50",
		"missing last rows": "DELETE FROM products WHERE id > 90",
		"additional row":    "INSERT INTO products VALUES (110, 1)",
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			f.stopOrigin()
			f.createBackup()
			f.execute(lostStatement)
			standby := f.startStandby()
			f.executeAt(standby, "SELECT pg_wal_replay_pause()")
			f.restoreBackup()
			f.config.StandbyURL = standby.GetURL()
			f.startOrigin()
			f.waitUntil("the origin is available", func() bool { return f.backend.CheckAvailable() == nil })
			f.requireNoError(f.export("/export", host.ExportOptions{Server: host.ServerStandby, RowsPerSecond: 200}))
			f.restartNodeFrom("/export")
			f.expectTableIsLocal()
		})
	}
}

// The origin has served the lost rows, so the restore is a gap. The standby has replayed markers of this process.
func TestExportFromAStandbyAfterARestoreUnderARunningOrigin(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.createBackup()
	standby := f.startStandby()
	f.execute("UPDATE products SET price = 5")
	f.waitUntil("the standby has the update", func() bool { return f.executeAt(standby, "SELECT max(price) FROM products") == "5.00" })
	f.executeAt(standby, "SELECT pg_wal_replay_pause()")
	f.expectValue("price:{1}", "5.00")
	f.restoreBackup()
	f.confirmHistory(f.server)
	f.expectValue("price:{1}", "1.00")
	f.execute("CREATE TABLE overtaking AS SELECT generate_series(1, 1000000)")
	f.connector.config.StandbyURL = standby.GetURL()
	f.requireNoError(f.export("/export", host.ExportOptions{Server: host.ServerStandby}))
	f.stopNode()
	f.restartOriginAt(f.server) // This resets the count of queried keys.
	f.restartNodeFrom("/export")
	f.expectTableIsLocal()
}

// A digest that differed for equal rows would send each page to the primary.
func TestDigestsMatchEqualRowsOfAnyType(t *testing.T) {
	f := startFleet(t, `CREATE TYPE pair AS (first int, second text);
		CREATE TABLE products (id int PRIMARY KEY, found bool, "quoted name" char(4), data bytea, tags text[], parts pair, address inet, note text, updated_at timestamptz);
		INSERT INTO products VALUES (1, true, 'é', '\x00ff', '{a,NULL}', '(,)', '10.0.0.1', '', now()); INSERT INTO products VALUES (2)`, catalogTable)
	f.expectValue("catalog:{3}", absent)
	conn, err := connectToPrimary(t.Context(), f.config, exportApplicationName, querySettings)
	f.requireNoError(err)
	defer closeConnection(conn)
	catalog, err := newCatalogReader(t.Context(), conn, "{public}", f.config.GetSlot())
	f.requireNoError(err)
	pages, rowCount := newPageReader(f.getMapping("catalog"), catalog, catalog), 0
	for range 2 {
		_, err := pages.readPage(t.Context(), 10, func([][]byte) { rowCount++ })
		f.requireNoError(err)
	}
	if rowCount != 2 {
		t.Fatalf("%d rows matched their digests, expected 2", rowCount)
	}
}

// The scan reads changes that the crash then erases, because no marker has flushed them.
func TestExportOfUnflushedChangesFailsAfterACrash(t *testing.T) {
	f := newFleet(t, productsSchema, "wal_writer_delay = 10s").start(priceTable)
	f.expectValue("price:{1}", "1.00")
	f.pauseBackend("backend_type = 'walwriter'")
	f.pauseBackend("state = 'idle' AND query LIKE '%''marker%'")
	f.execute("SET synchronous_commit = off; UPDATE products SET price = 5 WHERE id = 2")
	result := make(chan error, 1)
	go func() { result <- f.export("/export", host.ExportOptions{}) }()
	time.Sleep(500 * time.Millisecond)
	f.requireNoError(f.server.Stop("immediate"))
	f.requireNoError(f.server.Resume())
	if err := <-result; err == nil {
		f.restartNodeFrom("/export")
	}
	f.expectValue("price:{2}", f.execute("SELECT price FROM products WHERE id = 2"))
}
