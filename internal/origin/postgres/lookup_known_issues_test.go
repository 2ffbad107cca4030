package postgres

import (
	"encoding/json"
	"fmt"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/knownissue"
)

// ANALYZE reads all of these rows, so the statistics are the same in each run.
func TestLookupAvoidsAnIndexOnTheFirstAndLastKeyColumns(t *testing.T) {
	f := startFleet(t, `CREATE TABLE stock (site int, sku text, size int, quantity int, PRIMARY KEY (site, sku, size));
		INSERT INTO stock SELECT id, repeat(md5(id::text), 5), id, 1 FROM generate_series(2, 20000) id
			UNION ALL SELECT 1, id::text, 1, 1 FROM generate_series(1, 100) id;
		CREATE INDEX ON stock (site, size); ANALYZE stock`, config.PostgresTable{Keys: "stock:<site>:<sku>:<size>", Table: "stock", ValueColumn: "quantity"})
	f.expectValue("stock:1:100:1", "1")
	conn, err := connectToPrimary(t.Context(), f.config, "test", readSettings)
	f.requireNoError(err)
	defer closeConnection(conn)
	var plans []struct{ Plan planNode }
	lookup := f.backend.getViews()["stock"].BuildLookup([][]string{{"1", "100", "1"}})
	f.requireNoError(json.Unmarshal(f.runStatement(conn, "EXPLAIN (ANALYZE, FORMAT JSON) ", lookup)[0][0], &plans))
	var symptom error
	if rowCount := plans[0].Plan.countReadRows(); rowCount > 1 {
		symptom = fmt.Errorf("the lookup read %v rows, expected 1", rowCount)
	}
	if f.server.Version < 17 {
		knownissue.ExpectFailure(t, symptom)
	} else {
		f.requireNoError(symptom)
	}
}
