package postgres

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/verify/knownissue"
)

// The proxy limits the stream to about 3 MB/s, as the WAL sender's CPU does for a larger update.
func TestBulkUpdateAboveTheStreamRateDelaysNoOtherFamily(t *testing.T) {
	f := newFleet(t, productsSchema+"; CREATE TABLE pages (id int PRIMARY KEY, body text)")
	proxy := f.startProxy()
	f.start(priceTable, bodyTable).expectValue("price:{1}", "1.00")
	proxy.delay.Store(int64(20 * time.Millisecond))
	f.execute("INSERT INTO pages SELECT generate_series(1, 200), repeat('x', 100000)")
	_, symptom := f.readAtOrigin("price:{1}")
	knownissue.ExpectIntermittentFailure(t, symptom)
}

func TestStoreDropsTheRowsOfDeletedKeys(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("INSERT INTO products VALUES (201, 1); DELETE FROM products")
	f.expectValue("price:{201}", absent)
	row, err := f.backend.ReadRow([]byte("price:{201}"))
	f.requireNoError(err)
	var symptom error
	if row.Kind != 0 {
		symptom = fmt.Errorf("the store has a row at index %d, expected none for an empty table", row.Index)
	}
	knownissue.ExpectFailure(t, symptom)
}

func TestExportAfterAGapHasAnExistenceFilter(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("TRUNCATE products")
	f.expectValue("price:{1}", absent)
	f.requireNoError(f.export("/export", host.ExportOptions{}))
	f.restartNodeFrom("/export")
	initialCount := testutil.ToFloat64(f.backend.metrics.queriedKeys)
	f.expectValue("price:{200}", absent)
	var symptom error
	if count := testutil.ToFloat64(f.backend.metrics.queriedKeys) - initialCount; count > 0 {
		symptom = fmt.Errorf("%v absent keys were queried, expected none", count)
	}
	knownissue.ExpectFailure(t, symptom)
}
