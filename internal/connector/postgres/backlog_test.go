package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/verify/testsize"
)

const (
	pageCount                       = 200
	smallPageBytes, smallSpillBytes = 500, 32 << 10
)

// An update of all pages exceeds spillBytes.
var pageBytes, spillBytes = selectBacklogSizes()

func selectBacklogSizes() (pageBytes, spillBytes int) {
	if testsize.IsRaceEnabled {
		return smallPageBytes, smallSpillBytes // Decoding the full size would outlast cdc.EvidenceTimeout.
	}
	return 100_000, cdc.MaxTransactionBytes
}

var bodyTable = config.PostgresTable{Keys: "body:<id>", Table: "pages", ValueColumn: "body", Writes: config.WritesAll}

// startFleetWithPausedBacklog caches price:{1} and body:1. An update of all pages is a large transaction.
func startFleetWithPausedBacklog(t *testing.T) *testFleet {
	schema := fmt.Sprintf("CREATE TABLE pages (id int PRIMARY KEY, body text, title text); INSERT INTO pages SELECT generate_series(1, %d), 'old';", pageCount)
	f := startFleet(t, schema+productsSchema, priceTable, bodyTable)
	f.expectValue("price:{1}", "1.00")
	f.expectValue("body:1", "old")
	f.setBacklogWindow(0)
	f.setSpillBytes(spillBytes)
	return f
}

func (f *testFleet) setBacklogWindow(byteCount int) {
	f.backend.ChangeLimits(func(l *cdc.Limits) { l.BacklogWindowBytes = byteCount })
}

// rewritePages commits a large transaction that ends with lastStatement, and returns the new body.
func (f *testFleet) rewritePages(letter, lastStatement string) string {
	f.execute(fmt.Sprintf("UPDATE pages SET body = repeat('%s', %d); %s", letter, pageBytes, lastStatement))
	return strings.Repeat(letter, pageBytes)
}

// waitUntilStreamIsCurrent precedes a write, which is unknown if the earlier transactions take cdc.EvidenceTimeout to decode. The backlog stays.
func (f *testFleet) waitUntilStreamIsCurrent() {
	f.Helper()
	f.expectCached("price:{1}")
}

func (f *testFleet) completeBacklog() {
	f.setBacklogWindow(cdc.DefaultLimits.BacklogWindowBytes)
	f.waitUntil("no family lags", func() bool {
		progress, err := f.backend.AwaitProgress()
		return err == nil && len(progress.LaggingFamilies) == 0
	})
}

func TestLargeTransactionDelaysNoOtherFamily(t *testing.T) {
	f := startFleetWithPausedBacklog(t)
	body := f.rewritePages("x", "")
	f.execute("UPDATE products SET price = 7 WHERE id = 1")
	time.Sleep(2 * time.Second)
	f.expectRefusal("body:1")
	f.waitForStatus(`family "body" of public.pages: a large transaction`)
	f.expectValue("price:{1}", "7.00")
	f.expectValue("price:{2}", "2.00")
	f.write("price:{3}", "8", frontend.StatusOK)
	f.completeBacklog()
	f.expectValue("body:1", body)
	f.expectGapCount(0)
}

func TestFillOfALaggingFamilyIsCurrent(t *testing.T) {
	f := startFleetWithPausedBacklog(t)
	f.execute("UPDATE pages SET body = 'stored' WHERE id = 2")
	f.rewritePages("x", "")
	body := f.rewritePages("y", "")
	for _, key := range []string{"body:2", "body:3"} {
		row, err := f.readAtOrigin(key)
		for errors.Is(err, cdc.ErrBehind) {
			row, err = f.readAtOrigin(key)
		}
		if err != nil || string(row.Value) != body {
			t.Fatalf("%s is %.20q (%v), expected %.20q", key, row.Value, err, body)
		}
		f.lastResults[key] = frontend.Result{Exists: true, Value: row.Value, Version: row.Version}
	}
	f.completeBacklog()
	f.expectCached("body:2")
	f.expectCached("body:3")
}

func TestFillDoesNotRepeatAChangeOfTheBacklog(t *testing.T) {
	f := startFleetWithPausedBacklog(t)
	body := f.rewritePages("x", "")
	f.setBacklogWindow(1)
	var key string
	var applied origin.Row
	f.waitUntil("a part of the backlog is applied", func() bool {
		for id := 1; id <= pageCount && string(applied.Value) != body; id++ {
			key = fmt.Sprint("body:", id)
			applied, _ = f.backend.ReadRow([]byte(key))
		}
		return string(applied.Value) == body
	})
	f.setBacklogWindow(0)
	row, err := f.readAtOrigin(key)
	for errors.Is(err, cdc.ErrBehind) {
		row, err = f.readAtOrigin(key)
	}
	if err != nil || row.Version != applied.Version {
		t.Fatalf("%s has version %d (%v), expected %d", key, row.Version, err, applied.Version)
	}
}

func TestLaterChangesOvertakeTheBacklog(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"in one stream": false, "across a restart": true} {
		t.Run(name, func(t *testing.T) {
			f := startFleetWithPausedBacklog(t)
			f.execute("UPDATE pages SET body = 'repeated' WHERE id = 2; DELETE FROM pages WHERE id = 7")
			first := f.rewritePages("x", "INSERT INTO pages VALUES (0, 'inserted'); DELETE FROM pages WHERE id = 5")
			f.execute(fmt.Sprintf("UPDATE pages SET body = repeat('y', %d) WHERE id > 1", pageBytes))
			f.execute("UPDATE pages SET body = 'repeated' WHERE id = 2; DELETE FROM pages WHERE id = 3")
			f.waitUntilStreamIsCurrent()
			f.write("body:4", "written", frontend.StatusOK)
			f.write("body:5", absent, frontend.StatusOK)
			if isRestarted {
				f.stopOrigin()
				f.startOrigin()
			}
			f.completeBacklog()
			for id, expected := range []string{"inserted", first, "repeated", absent, "written", absent, strings.Repeat("y", pageBytes), absent} {
				f.expectValue(fmt.Sprint("body:", id), expected)
			}
			f.expectGapCount(0)
		})
	}
}

func TestSkippedDeleteOfARowInTheBacklogIsNoTombstone(t *testing.T) {
	f := startFleetWithPausedBacklog(t)
	f.execute("DELETE FROM pages WHERE id = 2")
	f.rewritePages("x", "INSERT INTO pages VALUES (2, 'inserted')")
	f.execute(`CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER skip BEFORE UPDATE ON pages FOR EACH ROW EXECUTE FUNCTION skip_row()`)
	f.waitUntilStreamIsCurrent()
	f.write("body:2", absent, frontend.StatusUnknown)
	f.completeBacklog()
	f.expectValue("body:2", "inserted")
}

func TestWriteThatATriggerMakesLargeIsAcknowledged(t *testing.T) {
	f := startFleetWithPausedBacklog(t)
	f.setSpillBytes(smallSpillBytes) // The write is unknown unless its transaction is decoded within cdc.EvidenceTimeout.
	f.execute(fmt.Sprintf(`CREATE FUNCTION rewrite_pages() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE pages SET body = repeat('x', %d); RETURN NULL; END$$;
		CREATE TRIGGER rewrite AFTER UPDATE ON products FOR EACH ROW EXECUTE FUNCTION rewrite_pages()`, smallPageBytes))
	written := f.write("price:{1}", "7", frontend.StatusOK)
	f.waitForStatus("a large transaction")
	f.completeBacklog()
	if read := f.expectValue("price:{1}", "7.00"); read.Version != written.Version {
		t.Fatalf("version is %d, expected the acknowledged %d", read.Version, written.Version)
	}
}

func TestBacklogDoesNotOutliveAGap(t *testing.T) {
	f := startFleetWithPausedBacklog(t)
	f.rewritePages("x", "")
	f.waitForStatus("a large transaction")
	f.execute("TRUNCATE pages")
	for range 5 {
		f.expectCached("price:{1}") // Each takes a marker, of which a recovery needs three.
	}
	f.completeBacklog()
	f.expectValue("body:1", absent)
}

func TestEvidenceForAScanWaitsForTheBacklog(t *testing.T) {
	f := startFleetWithPausedBacklog(t)
	f.rewritePages("x", "")
	f.waitForStatus("a large transaction")
	defer time.AfterFunc(time.Second, func() { f.setBacklogWindow(cdc.DefaultLimits.BacklogWindowBytes) }).Stop()
	f.waitUntil("there is evidence", func() bool {
		_, err := f.backend.AwaitEvidence()
		return err == nil
	})
	if count := f.getCommittedIndex(); count != pageCount {
		t.Fatalf("record count is %d, expected %d", count, pageCount)
	}
}

// The first stream leaves two transactions in the backlog, and the next finds more than that can hold before its first marker.
func TestCatchUpAppliesMoreLargeTransactionsThanTheBacklogHolds(t *testing.T) {
	const transactionCount = 40
	f := startFleetWithPausedBacklog(t)
	f.setSpillBytes(1)
	conn := f.connect()
	rewritePages := func(number int) {
		f.executeOn(conn, fmt.Sprintf("UPDATE pages SET body = '%d' WHERE id >= %[1]d OR id = 1", number))
	}
	rewritePages(2)
	rewritePages(3)
	f.waitUntilStreamIsCurrent()
	f.stopOrigin()
	f.executeOn(conn, "ALTER DATABASE postgres SET default_transaction_read_only = on") // No session starts before the limit is lowered again.
	for number := 4; number <= transactionCount; number++ {
		rewritePages(number)
	}
	f.startOrigin()
	f.setSpillBytes(1)
	f.executeOn(conn, "ALTER DATABASE postgres RESET default_transaction_read_only")
	f.completeBacklog()
	f.expectValue("body:1", fmt.Sprint(transactionCount))
	for id := 2; id <= transactionCount+1; id++ {
		f.expectValue(fmt.Sprint("body:", id), fmt.Sprint(min(id, transactionCount)))
	}
	f.expectGapCount(0)
}
