package postgres

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
)

func TestDiscardedFamilyRefillsThroughAFailover(t *testing.T) {
	const cachedCount, rowCount = 60, 1000
	f := newFleet(t, productsSchema+fmt.Sprintf("; INSERT INTO products SELECT id, id FROM generate_series(101, %d) id", rowCount))
	f.rewarms = true
	first, second := f.startReplicas()
	for id := 1; id <= cachedCount; id++ {
		f.expectValue(fmt.Sprintf("price:{%d}", id), fmt.Sprint(id, ".00"))
	}
	// The lock keeps the first replica from reading any row after the gap.
	holder := f.connect()
	f.executeOn(holder, "BEGIN; ALTER TABLE products ALTER price TYPE numeric(10, 2) USING price + 100; COMMIT AND CHAIN; LOCK products")
	f.waitUntil("the gap", func() bool { return testutil.ToFloat64(f.backend.Metrics.Gaps) > 0 })
	first.stop()
	f.waitUntilActive(second)
	f.executeOn(holder, "COMMIT")

	// The hit path starts no fill.
	reader := f.node.NewLocalReader()
	for id := 1; id <= cachedCount; id++ {
		key, results := fmt.Appendf(nil, "price:{%d}", id), make([]frontend.Result, 1)
		f.waitUntil(fmt.Sprintf("%s is a hit with its new value", key), func() bool {
			reader.ReadLocal(clock.Now(), [][]byte{key}, results)
			return results[0].Status == frontend.StatusOK && string(results[0].Value) == fmt.Sprint(id+100, ".00")
		})
	}
	if count := testutil.ToFloat64(f.backend.Metrics.QueriedKeys); count >= rowCount {
		t.Fatalf("the origin queried %v keys, expected the %d that were cached and their failed attempts, of %d rows", count, cachedCount, rowCount)
	}
}
