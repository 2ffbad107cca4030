package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/verify/knownissue"
)

// checkNoGapAfter returns an error if statement causes a gap.
func (f *testFleet) checkNoGapAfter(statement string) error {
	f.execute(statement)
	f.waitUntil("a marker is applied", func() bool {
		_, err := f.backend.AwaitProgress()
		return err == nil
	})
	if count := testutil.ToFloat64(f.backend.metrics.gaps); count != 0 {
		return fmt.Errorf("gap count is %v after %s, expected 0", count, statement)
	}
	return nil
}

func TestNewEnumLabelIsNoGap(t *testing.T) {
	f := startFleet(t, "CREATE TYPE currency AS ENUM ('USD'); CREATE TABLE items (id int PRIMARY KEY, value currency)", itemTable)
	f.expectValue("item:1", absent)
	knownissue.ExpectFailure(t, f.checkNoGapAfter("ALTER TYPE currency ADD VALUE 'EUR'"))
}

func TestNewPartitionWithoutTheKeysIdentityIsNoGap(t *testing.T) {
	f := startFleet(t, `CREATE TABLE stock (id int, site int, sku text NOT NULL, quantity int, PRIMARY KEY (id, site), UNIQUE (sku, site)) PARTITION BY LIST (site);
		CREATE TABLE stock_1 PARTITION OF stock FOR VALUES IN (1)`, config.PostgresTable{Keys: "stock:<sku>:<site>", Table: "stock", ValueColumn: "quantity"})
	f.expectValue("stock:a:1", absent)
	knownissue.ExpectFailure(t, f.checkNoGapAfter("CREATE TABLE stock_2 PARTITION OF stock FOR VALUES IN (2)"))
}

func TestLockedPartitionCostsTheWriterOneTimeout(t *testing.T) {
	writable := itemTable
	writable.Writes = config.WritesAll
	f := startFleet(t, partitionedSchema, writable)
	f.expectValue("item:1", "first")
	f.executeOn(f.connect(), "BEGIN; LOCK TABLE low IN SHARE MODE")
	timeoutCount := 0
	for id := range 9 {
		outcome := f.backend.ApplyWrites([]origin.Write{{Key: fmt.Appendf(nil, "item:%d", id), Value: []byte("x")}})()[0]
		timeoutCount += strings.Count(outcome.Reason, "PostgreSQL rejected the write")
	}
	var symptom error
	if timeoutCount == 9 {
		symptom = fmt.Errorf("%d writes each held the only write connection for %v, expected most to be refused unsent", timeoutCount, lockTimeout)
	}
	knownissue.ExpectFailure(t, symptom)
}
