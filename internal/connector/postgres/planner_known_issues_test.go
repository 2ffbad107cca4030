package postgres

import (
	"fmt"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/knownissue"
)

// The lookup must prove site = 1, which also proves site > 0. The planner estimates that from the first row of the index on site.
func TestLookupByAPartialIndexReadsNoRowToPlanAnother(t *testing.T) {
	f := newFleet(t, `CREATE TABLE items (id int PRIMARY KEY, site int NOT NULL, sku int NOT NULL, price int); INSERT INTO items SELECT id, id, id, 1 FROM generate_series(1, 1000) id;
		CREATE UNIQUE INDEX ON items (sku) WHERE site = 1; CREATE INDEX ON items (site); CREATE INDEX ON items (price) WHERE site > 0; ANALYZE items`, "autovacuum = off")
	family := f.start(config.PostgresTable{Keys: "item:<sku>", Table: "items", ValueColumn: "price", Where: "site = 1"}).awaitFamily("item")
	catalog := f.openRowReader()
	readCount := f.countRowsRead(catalog, false, func() {
		f.requireNoError(catalog.queryRows(t.Context(), family, family.BuildLookup([][]string{{"1"}}), func([][]byte) {}))
	})
	var symptom error
	if readCount != 1 {
		symptom = fmt.Errorf("a lookup of one key read %d rows, expected 1", readCount)
	}
	knownissue.ExpectFailure(t, symptom)
}
