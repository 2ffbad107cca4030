package postgres

import (
	"errors"
	"strings"
	"testing"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/status"
)

// churnStatements leave 3,000 tombstones, which is more than a page of the pruner and than the table's rows.
const churnStatements = "INSERT INTO products SELECT generate_series(1001, 4000), 1; DELETE FROM products WHERE id > 1000"

func (f *testFleet) runPrunePasses(minTombstoneCount uint64, passCount int) {
	f.awaitMarkers()
	f.backend.ChangeLimits(func(l *cdc.Limits) { l.MinTombstoneCount = minTombstoneCount })
	p := f.backend.NewPruner()
	for range passCount {
		f.requireNoError(p.RunPass(f.Context()))
	}
}

func (f *testFleet) expectStoredRowCount(expected int) {
	f.Helper()
	rowCount := 0
	f.requireNoError(f.backend.ScanRowsAfter(nil, func(_, _ []byte, _ origin.Row) error {
		rowCount++
		return nil
	}))
	if rowCount != expected {
		f.Fatalf("the store has %d rows, expected %d", rowCount, expected)
	}
}

func (f *testFleet) restartNodeEmpty() {
	f.stopNode()
	f.requireNoError(f.disk.RemoveAll("/cache"))
	f.startNode()
}

// expectValue fails if a version falls.
func TestStoreDropsTheRowsOfDeletedKeys(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute(churnStatements + "; UPDATE products SET price = 7 WHERE id = 2; UPDATE products SET price = NULL WHERE id = 3")
	for _, key := range []string{"price:{3}", "price:{1001}", "price:{1002}", "price:{1003}"} {
		f.expectValue(key, absent)
	}
	f.expectValue("price:{2}", "7.00")
	f.runPrunePasses(cdc.DefaultLimits.MinTombstoneCount, 2)
	f.expectStoredRowCount(3002)
	f.runPrunePasses(1000, 2)
	f.expectStoredRowCount(1)

	renewed, err := f.readAtOrigin("price:{1001}")
	if f.requireNoError(err); f.expectValue("price:{1001}", absent).Version != renewed.Version {
		t.Fatalf("the node has version %d, expected the origin's %d", f.lastResults["price:{1001}"].Version, renewed.Version)
	}
	f.stopOrigin()
	f.startOrigin()
	f.restartNodeEmpty()
	f.expectValue("price:{1002}", absent)
	f.scanUntil(&status.WarmRequest{}, isScanComplete)
	f.expectValue("price:{3}", absent)
	f.requireNoError(f.export("/export", host.ExportOptions{}))
	f.restartNodeFrom("/export")
	f.expectValue("price:{1003}", absent)
	f.expectCached("price:{1}")
	f.expectCached("price:{2}")
	f.expectGapCount(0)
}

func TestStoreDropsTheRowsOfEndedGenerations(t *testing.T) {
	f := startFleet(t, productsSchema+";"+partitionedSchema, priceTable, itemTable)
	f.expectValue("price:{1}", "1.00")
	f.expectValue("item:1", "first")
	f.execute("UPDATE products SET price = 7; UPDATE items SET value = 'second'")
	f.expectValue("price:{1}", "7.00")
	f.execute("TRUNCATE products")
	f.expectValue("price:{1}", absent)
	f.runPrunePasses(cdc.DefaultLimits.MinTombstoneCount, 1)
	f.expectStoredRowCount(1)
	f.expectValue("item:1", "second")
}

func TestPruningKeepsATombstoneThatOvertookTheBacklog(t *testing.T) {
	f := startFleetWithPausedBacklog(t)
	f.rewritePages("x", "")
	f.expectValue("price:{1}", "1.00")
	f.setSpillBytes(cdc.MaxTransactionBytes) // The next transaction must overtake.
	f.execute("INSERT INTO pages SELECT generate_series(1001, 2000); DELETE FROM pages WHERE id = 1 OR id > 1000")
	f.runPrunePasses(0, 2)
	if !f.backend.GetFamilies()["body"].IsPruned() {
		t.Fatal("the family has no horizon, expected one")
	}
	f.completeBacklog()
	f.expectValue("body:1", absent)
}

func TestFillDoesNotServeARowWhoseTombstoneWasPruned(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	isQueried, isPruned, results := make(chan struct{}), make(chan struct{}), make(chan origin.ReadResult, 1)
	go func() {
		results <- f.backend.ReadRows([][]byte{[]byte("price:{2}")}, func([]byte) error {
			close(isQueried)
			select {
			case <-isPruned:
			case <-t.Context().Done():
			}
			return nil
		})[0]
	}()
	<-isQueried
	f.execute(churnStatements + " OR id = 2")
	f.runPrunePasses(0, 2)
	close(isPruned)
	if result := <-results; !errors.Is(result.Err, cdc.ErrRowChanged) {
		t.Fatalf("the read of the deleted row returned %+v, expected ErrRowChanged", result)
	}
}

func TestExportNeedsAStandbyPastThePrunedDeletes(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	standby, err := f.server.StartStandby()
	f.requireNoError(err)
	defer func() { f.requireNoError(standby.Close()) }()
	f.connector.config.StandbyURL = standby.GetURL()
	conn, err := connect(t.Context(), f.config, standby.GetURL(), "test", nil)
	f.requireNoError(err)
	defer closeConnection(conn)
	f.executeOn(conn, "SELECT pg_wal_replay_pause()")
	f.execute(churnStatements + " OR id = 2")
	f.runPrunePasses(0, 2)
	if err := f.export("/export", host.ExportOptions{Server: host.ServerStandby}); err == nil || !strings.Contains(err.Error(), "replayed past") {
		t.Fatalf("export from a standby that has a pruned row returned %v, expected a refusal", err)
	}
}
