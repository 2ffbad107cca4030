package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
)

func TestRowsWithoutValuesKeepTheirVersions(t *testing.T) {
	const rowCount, valueBytes = 20, 500
	f := newFleet(t, productsSchema)
	f.replicaCount = 2
	f.start(config.PostgresTable{Keys: "name:*", Table: "products", KeyColumn: "id", ValueColumn: "name"})
	stopFirst := f.stopOrigin
	f.expectValue("name:1", "item 1")
	second := f.waitUntilEligible(f.startReplica(1))
	backends := []*cdc.Backend{f.backend, second.GetBackend()}
	for _, backend := range backends {
		backend.ChangeLimits(func(l *cdc.Limits) { l.MaxValueBytes = 0 })
	}
	f.execute(fmt.Sprintf("UPDATE products SET name = repeat('x', %d) || id WHERE id <= %d", valueBytes, rowCount))
	// expectValue fails if a version falls.
	expectSameVersions := func() {
		t.Helper()
		for id := 1; id <= rowCount; id++ {
			key := fmt.Sprint("name:", id)
			last, isKnown := f.lastResults[key]
			if result := f.expectValue(key, fmt.Sprint(strings.Repeat("x", valueBytes), id)); isKnown && result.Version != last.Version {
				t.Fatalf("%s has version %d, expected %d", key, result.Version, last.Version)
			}
		}
	}
	clear(f.lastResults)
	expectSameVersions()
	for _, backend := range backends {
		f.waitUntil("the replica has every row, and no value", func() bool {
			storedCount, storedBytes := 0, 0
			f.requireNoError(backend.ScanRowsAfter(nil, func(_, _ []byte, row origin.Row) error {
				storedCount, storedBytes = storedCount+1, storedBytes+len(row.Value)
				return nil
			}))
			return storedCount == rowCount && storedBytes < rowCount*valueBytes/10
		})
	}

	f.execute(fmt.Sprint("UPDATE products SET price = 0 WHERE id <= ", rowCount)) // The digest shows that name has not changed.
	expectSameVersions()
	stopFirst()
	f.waitUntilActive(second)
	f.restartNodeEmpty()
	expectSameVersions()

	queriedCount := testutil.ToFloat64(f.backend.Metrics.QueriedKeys)
	f.requireNoError(f.export("/export", host.ExportOptions{}))
	f.restartNodeFrom("/export")
	expectSameVersions()
	if count := testutil.ToFloat64(f.backend.Metrics.QueriedKeys); count != queriedCount {
		t.Fatalf("%v keys were queried, expected the export to take each value from its scan", count-queriedCount)
	}
}

// The read finds the value in the store, so it sends no query. The store reaches its limit while the read waits for its marker.
func TestValueThatIsDroppedDuringAReadIsNotAbsent(t *testing.T) {
	f := startFleet(t, productsSchema, config.PostgresTable{Keys: "name:*", Table: "products", KeyColumn: "id", ValueColumn: "name"})
	f.expectValue("name:1", "item 1")
	key, value := []byte("name:1"), strings.Repeat("x", 100)
	waitForRow := func(description string, condition func(*origin.Row) bool) {
		f.waitUntil(description, func() bool {
			row, err := f.backend.ReadRow(key)
			return err == nil && condition(&row)
		})
	}
	resumeLog := f.pauseLoop(f.logLoop)
	f.execute("UPDATE products SET name = '" + value + "' WHERE id = 1")
	waitForRow("the outbox has the value", func(row *origin.Row) bool { return string(row.Value) == value })
	resumeStream := f.pauseBackend("backend_type = 'walsender'")
	results := make(chan origin.ReadResult, 1)
	go func() { results <- f.backend.ReadRows([][]byte{key}, skipReservation)[0] }()
	f.execute("SELECT pg_sleep(0.1)") // Nothing shows that the read has started. If it has not, it sends a query.
	f.backend.ChangeLimits(func(l *cdc.Limits) { l.MaxValueBytes = 0 })
	resumeLog()
	waitForRow("the row has a digest", rowstore.HasDigest)
	resumeStream()
	if result := <-results; result.Err == nil && string(result.Row.Value) != value {
		t.Fatalf("row is %+v, expected %q or an error", result.Row, value)
	}
}
