package postgres

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/host"
)

// Of two shards, the first has the slot of price:{2}, and the second that of price:{1}.
func TestRowsOfAnotherDatabaseAreReported(t *testing.T) {
	f := newFleet(t, "CREATE TABLE products (id int PRIMARY KEY, price int)")
	fleet := config.Fleet{Shards: []config.Shard{{}, {Postgres: &config.ShardDatabase{URL: f.config.URL + "&dbname=other"}}}}
	fleet.Origin.Postgres = f.config
	f.config = fleet.ListShards()[0].Origin.Postgres
	f.start(priceTable).expectValue("price:{2}", absent)
	f.execute("INSERT INTO products VALUES (1, 1), (2, 2)")
	f.expectValue("price:{2}", "2")
	decodedCount := testutil.ToFloat64(f.connector.metrics.misplacedRows)
	f.requireNoError(f.export("/export", host.ExportOptions{}))
	if count := testutil.ToFloat64(f.connector.metrics.misplacedRows); decodedCount != 1 || count != 2 {
		t.Fatalf("the count is %v after the insert and %v after a scan, expected 1 and 2", decodedCount, count)
	}
}
