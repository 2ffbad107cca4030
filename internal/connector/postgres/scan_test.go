package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin/scanner"
	"example.com/lodestar/internal/status"
)

// scanUntil renews the scan, as lodestar warm does, until isDone accepts the origin's and the node's progress.
func (f *testFleet) scanUntil(request *status.WarmRequest, isDone func(status.OriginScan, status.NodeScan) bool) (atOrigin status.OriginScan) {
	f.Helper()
	f.waitUntil("the scan has come far enough", func() bool {
		var atNode status.NodeScan
		var err error
		f.origin.env.Do(func() { atOrigin, err = f.origin.GetScanner().RenewScan(*request) })
		f.requireNoError(err)
		request.ScanID = atOrigin.ScanID
		f.nodeLoop.Do(func() { atNode, err = f.node.GetScanClient().RenewScan(*request) })
		f.requireNoError(err)
		return isDone(atOrigin, atNode)
	})
	return atOrigin
}

func isScanComplete(_ status.OriginScan, atNode status.NodeScan) bool {
	return atNode.State == status.NodeScanComplete
}

// hasReceivedRows holds, with one row in a page, once the origin has dropped the first page.
func hasReceivedRows(_ status.OriginScan, atNode status.NodeScan) bool { return atNode.RowCount > 2 }

func (f *testFleet) expectNoQueriedKey() {
	if f.Helper(); testutil.ToFloat64(f.backend.Metrics.QueriedKeys) != 0 {
		f.Fatalf("%v keys were queried, expected none", testutil.ToFloat64(f.backend.Metrics.QueriedKeys))
	}
}

func TestScanWarmsEveryFamilyDuringWrites(t *testing.T) {
	const schema = productsSchema + `;
		CREATE TABLE stock (warehouse text, id bigint, amount int, PRIMARY KEY (warehouse, id));
		INSERT INTO stock SELECT warehouse, id, id FROM unnest(ARRAY['north', 'South']) warehouse, generate_series(1, 70) id`
	f := startFleet(t, schema, priceTable, config.PostgresTable{Keys: "stock:{<id>}:<warehouse>", Table: "stock", ValueColumn: "amount"})
	written := f.write("price:{7}", "0.07", frontend.StatusOK)
	f.stopNode()
	f.requireNoError(f.disk.RemoveAll("/cache"))
	f.startNode()

	request := &status.WarmRequest{RowsPerSecond: 20}
	f.scanUntil(request, hasReceivedRows)
	f.execute("UPDATE products SET price = NULL WHERE id = 1; UPDATE products SET price = 0 WHERE id > 80; DELETE FROM products WHERE id = 50")
	request.RowsPerSecond = 0
	f.scanUntil(request, isScanComplete)

	conn := f.connect()
	for item := 1; item <= 100; item++ {
		f.expectValue(fmt.Sprintf("price:{%d}", item), f.executeOn(conn, fmt.Sprintf("SELECT coalesce((SELECT price::text FROM products WHERE id = %d), '%s')", item, absent)))
		for _, warehouse := range []string{"north", "South"} {
			f.expectValue(fmt.Sprintf("stock:{%d}:%s", min(item, 70), warehouse), fmt.Sprint(min(item, 70)))
		}
	}
	f.expectNoQueriedKey()
	if version := f.expectValue("price:{7}", "0.07").Version; version != written.Version {
		t.Errorf("the scanned version is %d, expected the written %d", version, written.Version)
	}
}

func TestScanResumesAfterARestartOfTheOrigin(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	request := &status.WarmRequest{RowsPerSecond: 5}
	f.scanUntil(request, hasReceivedRows)
	f.stopOrigin()
	f.startOrigin()
	request.RowsPerSecond = 0
	if progress := f.scanUntil(request, isScanComplete); progress.RowCount != 100 || progress.RestartCount != 0 {
		t.Errorf("the scan ended with %+v, expected 100 rows and no restart", progress)
	}
	for item := 1; item <= 100; item++ {
		f.expectValue(fmt.Sprintf("price:{%d}", item), fmt.Sprintf("%d.00", item))
	}
	f.expectNoQueriedKey()
}

func TestScanRestartsOnlyAfterAGapInItsFamily(t *testing.T) {
	t.Parallel()
	const schema = productsSchema + "; CREATE TABLE banners (id bigint PRIMARY KEY, text text)"
	for statement, expected := range map[string]struct{ restartCount, idFactor int }{
		"TRUNCATE banners": {0, 1},
		"ALTER TABLE products ALTER id TYPE bigint USING id * 2": {1, 2},
	} {
		t.Run(statement, func(t *testing.T) {
			f := startFleet(t, schema, priceTable, config.PostgresTable{Keys: "banner:*", Table: "banners", KeyColumn: "id", ValueColumn: "text"})
			request := &status.WarmRequest{Family: "price", RowsPerSecond: 1}
			f.scanUntil(request, hasReceivedRows)
			f.execute(statement)
			f.waitUntil("the gap is committed", func() bool { return f.getCommittedIndex() > 0 })
			request.RowsPerSecond = 1000
			if progress := f.scanUntil(request, isScanComplete); progress.RestartCount != expected.restartCount {
				t.Errorf("restart count is %d, expected %d", progress.RestartCount, expected.restartCount)
			}
			for item := 1; item <= 100; item++ {
				f.expectValue(fmt.Sprintf("price:{%d}", item*expected.idFactor), fmt.Sprintf("%d.00", item))
			}
			f.expectNoQueriedKey()
		})
	}
}

func TestScanReportsALockedTableAndContinues(t *testing.T) {
	const schema = `CREATE TABLE images (id bigint PRIMARY KEY, content text);
		INSERT INTO images SELECT id, repeat('x', CASE id WHEN 3 THEN 2000000 ELSE 500000 END) FROM generate_series(1, 40) id`
	f := startFleet(t, schema, config.PostgresTable{Keys: "image:*", Table: "images", KeyColumn: "id", ValueColumn: "content"})
	f.waitUntil("the family is readable", func() bool { return f.backend.GetFamilies().CheckReadable() == nil })
	holder := f.connect()
	f.executeOn(holder, "BEGIN; LOCK images")
	request := new(status.WarmRequest)
	f.scanUntil(request, func(atOrigin status.OriginScan, _ status.NodeScan) bool {
		return strings.Contains(atOrigin.Failure, "end the transaction that locks the table")
	})
	f.executeOn(holder, "ROLLBACK")
	f.scanUntil(request, isScanComplete)
	// The first page exceeds its size limit, and the next one continues after its last kept row.
	for item := 4; item <= 40; item++ {
		f.expectValue(fmt.Sprint("image:", item), strings.Repeat("x", 500_000))
	}
	f.expectNoQueriedKey()
}

// startPageWithoutMarkers returns once a page has been queried after statements, while no marker can be committed.
func (f *testFleet) startPageWithoutMarkers(statements string) (result chan error, resumeMarkers func()) {
	f.expectValue("price:{1}", "1.00")
	resumeMarkers = f.pauseBackend("state = 'idle' AND query LIKE '%''marker%'")
	f.execute(statements)
	result = make(chan error, 1)
	go func() {
		_, err := f.backend.ScanPage(scanner.PageQuery{MaxRowCount: 10}, new(scanner.Page))
		result <- err
	}()
	time.Sleep(500 * time.Millisecond)
	return result, resumeMarkers
}

func TestPageOfUnflushedChangesFailsAfterACrash(t *testing.T) {
	f := newFleet(t, productsSchema, "wal_writer_delay = 10s").start(priceTable)
	result, _ := f.startPageWithoutMarkers("SET synchronous_commit = off; UPDATE products SET price = 5 WHERE id = 2")
	f.requireNoError(f.server.Stop("immediate"))
	f.requireNoError(f.server.Resume())
	if err := <-result; err == nil {
		t.Fatal("the page succeeded, expected an error: no marker followed its query")
	}
}

func TestScanWithinTheBudgetTakesTheDatabasesPermits(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.waitUntil("a page is read", func() bool {
		_, err := f.backend.ScanPage(scanner.PageQuery{MaxRowCount: 10}, new(scanner.Page))
		return err == nil
	})
	f.backend.Permits.TakePermits(10)
	f.backend.SetBudget(10)
	if _, err := f.backend.ScanPage(scanner.PageQuery{MaxRowCount: 10}, new(scanner.Page)); err == nil {
		t.Fatal("a page was read while all permits were in use, expected a timeout")
	}
}

func TestPageFromBeforeAGapFails(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	result, resumeMarkers := f.startPageWithoutMarkers("")
	f.execute("TRUNCATE products")
	resumeMarkers()
	if err := <-result; err == nil {
		t.Fatal("the page succeeded, expected an error: its generation ended before its marker")
	}
}

func TestScanWarmsARowWhoseChangeLackedItsToastValue(t *testing.T) {
	const schema = `CREATE TABLE pages (id int PRIMARY KEY, views int, body text);
		ALTER TABLE pages ALTER body SET STORAGE EXTERNAL;
		INSERT INTO pages VALUES (1, 0, repeat('x', 10000))`
	f := startFleet(t, schema, config.PostgresTable{Keys: "page:*", Table: "pages", KeyColumn: "id", Columns: allColumns})
	f.waitUntil("the family is readable", func() bool { return f.backend.GetFamilies().CheckReadable() == nil })
	f.execute("UPDATE pages SET views = 1")
	f.waitUntil("the invalidation is committed", func() bool { return f.getCommittedIndex() > 0 })
	f.scanUntil(&status.WarmRequest{RowsPerSecond: 1000}, isScanComplete)
	f.expectValue("page:1", `{"id":1,"views":1,"body":"`+strings.Repeat("x", 10_000)+`"}`)
	f.expectNoQueriedKey()
}
