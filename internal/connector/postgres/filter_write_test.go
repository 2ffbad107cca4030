package postgres

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
)

func TestWritesSeeOnlyTheRowsOfTheFilter(t *testing.T) {
	t.Parallel()
	// A trigger for each statement makes a write choose between an update and an insert first.
	const trigger = `CREATE FUNCTION ignore() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; CREATE TRIGGER ignore AFTER INSERT ON items EXECUTE FUNCTION ignore()`
	for name, test := range map[string]struct{ schema, excludedReason string }{
		"one statement": {"", "a row that does not match where has the key"}, "probe": {trigger, "duplicate key"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, `CREATE TABLE items (id serial PRIMARY KEY, sku int NOT NULL DEFAULT 0, price int, deleted_at timestamptz);
				CREATE UNIQUE INDEX ON items (sku) WHERE deleted_at IS NULL; INSERT INTO items (sku, price, deleted_at) VALUES (7, 10, now()), (8, 20, NULL);`+test.schema,
				config.PostgresTable{Keys: "id:<id>", Table: "items", Columns: []string{"price"}, Where: "deleted_at IS NULL AND price > 0", Writes: config.WritesAll},
				config.PostgresTable{Keys: "sku:<sku>", Table: "items", Columns: []string{"price"}, Where: "deleted_at IS NULL", Writes: config.WritesAll},
				config.PostgresTable{Keys: "price:<id>", Table: "items", ValueColumn: "price", Where: "deleted_at IS NULL", Writes: config.WritesUpdate})
			for _, step := range []struct{ key, value, reason, rows string }{
				{"price:1", "11", "no row with this key that matches where", "7=10 8=20"},
				{"id:1", `{"price":11}`, test.excludedReason, "7=10 8=20"},
				{"id:1", absent, "", "7=10 8=20"},
				{"sku:7", absent, "", "7=10 8=20"},
				{"id:2", `{"price":0}`, "would not match where", "7=10 8=20"},
				{"id:9", `{"price":null}`, "would not match where", "7=10 8=20"},
				{"price:2", "21", "", "7=10 8=21"},
				{"sku:7", `{"price":30}`, "", "7=10 8=21 7=30"},
				{"sku:7", `{"price":31}`, "", "7=10 8=21 7=31"},
				{"sku:7", absent, "", "7=10 8=21"},
			} {
				if step.reason == "" {
					f.write(step.key, step.value, frontend.StatusOK)
					f.expectValue(step.key, step.value)
				} else if result := f.write(step.key, step.value, frontend.StatusInvalid); !strings.Contains(result.Reason, step.reason) {
					t.Errorf("the reason for %s is %q, expected %q", step.key, result.Reason, step.reason)
				}
				if rows := f.execute("SELECT string_agg(sku || '=' || price, ' ' ORDER BY id) FROM items"); rows != step.rows {
					t.Fatalf("the rows after the write of %s to %s are %s, expected %s", step.value, step.key, rows, step.rows)
				}
			}
		})
	}
}

func TestWriteOutsideTheFilterFailsAloneInABatch(t *testing.T) {
	f := startFleet(t, `CREATE TABLE items (id serial PRIMARY KEY, sku int NOT NULL, price int, deleted_at timestamptz); CREATE UNIQUE INDEX ON items (sku) WHERE deleted_at IS NULL;
		INSERT INTO items (sku, price, deleted_at) SELECT sku, 1, CASE WHEN sku % 4 = 0 THEN now() END FROM generate_series(1, 40) sku`,
		config.PostgresTable{Keys: "price:<sku>", Table: "items", ValueColumn: "price", Where: "deleted_at IS NULL AND price > 0", Writes: config.WritesAll})
	f.awaitFamily("price")
	// The first round rejects no write. In the second, one update and one insert are outside the filter.
	for round, rejectedKeys := range [][]string{nil, {"price:3", "price:45"}} {
		var writes []origin.Write
		for sku := 1; sku <= 42+round*8; sku++ {
			write := origin.Write{Key: fmt.Appendf(nil, "price:%d", sku), Value: fmt.Append(nil, 2+round)}
			if slices.Contains(rejectedKeys, string(write.Key)) {
				write.Value = []byte("0")
			}
			writes = append(writes, write)
		}
		for index, outcome := range f.backend.ApplyWrites(writes)() {
			expected := wire.WriteSequenced
			if slices.Contains(rejectedKeys, string(writes[index].Key)) {
				expected = wire.WriteInvalid
			}
			if outcome.Status != expected {
				t.Fatalf("the write of %s has status %d (%s), expected %d", writes[index].Key, outcome.Status, outcome.Reason, expected)
			}
		}
	}
	const expected = "1:10 2:1 3:48" // The deleted rows, the rejected update, and the others.
	if counts := f.execute("SELECT string_agg(price || ':' || count, ' ' ORDER BY price) FROM (SELECT price, count(*) FROM items GROUP BY 1) prices"); counts != expected {
		t.Errorf("the counts of each price are %s, expected %s", counts, expected)
	}
	f.expectRowsAtOrigin("price", 50, "SELECT price FROM items WHERE sku = $1 AND deleted_at IS NULL")
	if testutil.ToFloat64(f.connector.metrics.batchedWrites) == 0 {
		t.Error("no write was in a batch")
	}
}
