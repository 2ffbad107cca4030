package postgres

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/keyspace"
)

// buildInsert returns a statement that inserts count products from the ID first, at price 1.
func buildInsert(first, count int) string {
	return fmt.Sprintf("INSERT INTO products SELECT generate_series(%d, %d), 1", first, first+count-1)
}

// streamedRowCount rows exceed logical_decoding_work_mem several times, and spilledRowCount rows cdc.MaxTransactionBytes too.
const (
	streamedRowCount = 60_000
	spilledRowCount  = 150_000
)

func (f *testFleet) waitUntilDecoded(rowCount int) {
	f.Helper()
	f.waitUntil(fmt.Sprint(rowCount, " rows are decoded"), func() bool { return testutil.ToFloat64(f.connector.metrics.decodedRows) >= float64(rowCount) })
}

// waitWhileOriginAdvances returns once isDone holds. It fails only if the origin decodes no row and commits no record within the timeout of waitUntil.
func (f *testFleet) waitWhileOriginAdvances(isDone func() bool) {
	f.Helper()
	getProgress := func() float64 {
		return testutil.ToFloat64(f.connector.metrics.decodedRows) + float64(f.getCommittedIndex())
	}
	for previous := getProgress(); !isDone(); previous = getProgress() {
		f.waitUntil("the origin decodes a row or commits a record", func() bool { return getProgress() != previous || isDone() })
	}
}

func (f *testFleet) expectRecordCount(expected int) {
	if f.Helper(); f.getCommittedIndex() != keyspace.Index(expected) {
		f.Fatalf("record count is %d, expected %d", f.getCommittedIndex(), expected)
	}
}

func TestStreamsApplyOnlyAtTheirCommits(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	committed, aborted := f.connect(), f.connect()
	f.executeOn(committed, "BEGIN; UPDATE products SET price = 10 WHERE id = 1; "+buildInsert(1000, streamedRowCount))
	f.executeOn(aborted, "BEGIN; UPDATE products SET price = 20 WHERE id = 2; "+buildInsert(1_000_000, spilledRowCount))
	f.execute("UPDATE products SET price = 30 WHERE id = 3")
	f.waitUntilDecoded(spilledRowCount)
	f.expectValue("price:{3}", "30.00")
	f.expectValue("price:{1}", "1.00")
	f.expectValue("price:{1000}", absent)
	f.executeOn(aborted, "ROLLBACK")
	f.executeOn(committed, "UPDATE products SET price = 40 WHERE id IN (3, 1000); COMMIT")
	for key, expected := range map[string]string{"price:{1}": "10.00", "price:{2}": "2.00", "price:{3}": "40.00", "price:{1000}": "40.00", "price:{1000000}": absent} {
		f.expectValue(key, expected)
	}
	f.expectRecordCount(streamedRowCount + 3)
	if names, err := f.disk.List("/origin/scratch"); err != nil || len(names) != 0 {
		t.Errorf("scratch directory has %v, %v, expected to exist and be empty", names, err)
	}
}

// After a reconnect, PostgreSQL streams the first subtransaction from its spill files, and then omits its Stream Abort.
func TestRolledBackSubtransactionsOfAStreamAreOmitted(t *testing.T) {
	t.Parallel()
	for name, rowCount := range map[string]int{"in memory": streamedRowCount / 2, "spilled": spilledRowCount / 2} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			conn := f.connect()
			f.executeOn(conn, `BEGIN; SAVEPOINT kept; UPDATE products SET price = 10 WHERE id = 1; RELEASE kept;
				SAVEPOINT undone; UPDATE products SET price = 20 WHERE id <= 2; `+buildInsert(1000, rowCount))
			f.execute("UPDATE products SET price = 30 WHERE id = 3")
			f.expectValue("price:{3}", "30.00")
			f.stopOrigin()
			f.startOrigin()
			f.executeOn(conn, "SAVEPOINT nested; "+buildInsert(1_000_000, rowCount)+"; RELEASE nested")
			f.waitUntilDecoded(rowCount)
			f.executeOn(conn, "ROLLBACK TO undone; UPDATE products SET price = 40 WHERE id = 4; COMMIT")
			for key, expected := range map[string]string{"price:{1}": "10.00", "price:{2}": "2.00", "price:{4}": "40.00", "price:{1000}": absent, "price:{1000000}": absent} {
				f.expectValue(key, expected)
			}
			f.expectRecordCount(3)
			f.expectGapCount(0)
		})
	}
}

func TestStreamWithSchemaChanges(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	conn := f.connect()
	f.executeOn(conn, "BEGIN; ALTER TABLE products RENAME price TO cost; "+buildInsert(1000, streamedRowCount))
	f.waitUntilDecoded(1)
	f.executeOn(conn, "ROLLBACK; UPDATE products SET price = 10 WHERE id = 1")
	f.expectValue("price:{1}", "10.00")
	f.execute("ALTER TABLE products ADD colour text; " + buildInsert(1000, streamedRowCount))
	f.execute("UPDATE products SET price = 20 WHERE id = 1")
	f.expectValue("price:{1}", "20.00")
	f.expectValue("price:{1000}", "1.00")
	f.expectGapCount(0)
	f.execute("TRUNCATE products; " + buildInsert(100_000, streamedRowCount))
	f.expectValue("price:{1}", absent)
	f.expectValue("price:{100000}", "1.00")
	f.expectGapCount(1)
}
