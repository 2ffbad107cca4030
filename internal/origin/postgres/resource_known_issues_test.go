package postgres

import (
	"testing"
	"time"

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
