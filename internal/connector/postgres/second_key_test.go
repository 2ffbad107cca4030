package postgres

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin/host"
)

func TestSecondKeyFollowsRenamesAndSwaps(t *testing.T) {
	t.Parallel()
	for name, definition := range map[string]string{
		"required": "slug text NOT NULL UNIQUE)", "nullable": "slug text UNIQUE)", "partial": "slug text); CREATE UNIQUE INDEX ON items (slug) WHERE slug IS NOT NULL",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, "CREATE TABLE items (id int PRIMARY KEY, body text, "+definition+
				"; ALTER TABLE items ALTER body SET STORAGE EXTERNAL; INSERT INTO items VALUES (1, repeat('1', 9000), 'a'), (2, '2', 'b')")
			f.config.Tables = []config.PostgresTable{{Keys: "id:<id>", Table: "items", ValueColumn: "slug"}, {Keys: "slug:<slug>", Table: "items", ValueColumn: "body"}}
			f.runPrintedStatements("")
			f.start(f.config.Tables...)
			first := strings.Repeat("1", 9000)
			steps := []struct{ change, a, b, slug string }{
				{"", first, "2", "a"},
				{"UPDATE items SET slug = 'c' WHERE id = 1; UPDATE items SET slug = 'a' WHERE id = 2; UPDATE items SET slug = 'b' WHERE id = 1", "2", first, "b"},
				{"UPDATE items SET id = 3 - id + 10; UPDATE items SET id = id - 10", "2", first, "a"},
				{"BEGIN; SAVEPOINT s; UPDATE items SET slug = 'c' WHERE id = 1; ROLLBACK TO s; UPDATE items SET slug = 'd' WHERE id = 2; COMMIT", "2", absent, "a"},
				{"UPDATE items SET slug = NULL", absent, absent, absent},
				{"UPDATE items SET slug = 'a' WHERE id = 2; DELETE FROM items WHERE id = 1", first, absent, absent},
			}
			for _, step := range steps {
				if name == "required" && strings.Contains(step.change, "NULL") {
					break
				}
				f.execute(step.change)
				f.expectValue("slug:a", step.a)
				f.expectValue("slug:b", step.b)
				f.expectValue("slug:c", absent)
				f.expectValue("id:1", step.slug)
			}
			f.expectGapCount(0)
		})
	}
}

func TestStoredGeneratedColumnsAreServed(t *testing.T) {
	t.Parallel()
	for name, isPublished := range map[string]bool{"queried": false, "published": true} {
		t.Run(name, func(t *testing.T) {
			f := newFleetAtLeast(t, map[bool]int{false: minServerVersion, true: 18}[isPublished], `CREATE TABLE stock (id int PRIMARY KEY,
				available int GENERATED ALWAYS AS (quantity - allocated) STORED, quantity int, allocated int); INSERT INTO stock (id, quantity, allocated) VALUES (1, 5, 1)`)
			f.config.Tables = []config.PostgresTable{
				{Keys: "available:<id>", Table: "stock", ValueColumn: "available"},
				{Keys: "sellable:<id>", Table: "stock", ValueColumn: "quantity", Where: "available > 0"},
				{Keys: "stock:<id>", Table: "stock", Columns: []string{"quantity", "available"}, Writes: config.WritesUpdate},
			}
			if isPublished {
				f.runPrintedStatements("UPDATE stock SET id = id")
			}
			f.start(f.config.Tables...)
			expectValues := func(available, sellable, stock string) {
				f.expectValue("available:1", available)
				f.expectValue("sellable:1", sellable)
				f.expectValue("stock:1", stock)
			}
			expectValues("4", "5", `{"quantity":5,"available":4}`)
			f.execute("UPDATE stock SET allocated = 5")
			expectValues("0", absent, `{"quantity":5,"available":0}`)
			f.write("stock:1", `{"quantity": 7}`, frontend.StatusOK)
			expectValues("2", "7", `{"quantity":7,"available":2}`)
			if result := f.write("stock:1", `{"quantity": 7, "available": 3}`, frontend.StatusInvalid); !strings.Contains(result.Reason, "generated column") {
				t.Errorf("the reason is %q, expected it to name the generated column", result.Reason)
			}
			if count := testutil.ToFloat64(f.backend.Metrics.QueriedKeys); isPublished && count > 3 {
				t.Errorf("the count of queried keys is %v, expected only the first 3 misses", count)
			}
			f.requireNoError(f.export("/export", host.ExportOptions{RowsPerSecond: 1000}))
			f.restartNodeFrom("/export")
			expectValues("2", "7", `{"quantity":7,"available":2}`)
			f.execute("UPDATE stock SET allocated = NULL")
			expectValues(absent, absent, `{"quantity":7,"available":null}`)
			f.execute("DELETE FROM stock")
			expectValues(absent, absent, absent)
			f.expectGapCount(0)
		})
	}
}

func TestGeneratedKeyIsServed(t *testing.T) {
	f := newFleetAtLeast(t, 18, "CREATE TABLE items (id int PRIMARY KEY, name text, slug text GENERATED ALWAYS AS (lower(name)) STORED UNIQUE); INSERT INTO items VALUES (1, 'A')")
	f.config.Tables = []config.PostgresTable{{Keys: "slug:<slug>", Table: "items", ValueColumn: "id"}}
	f.runPrintedStatements("UPDATE items SET id = id")
	f.start(f.config.Tables...).expectValue("slug:a", "1")
	f.execute("UPDATE items SET name = 'B'")
	f.expectValue("slug:a", absent)
	f.expectValue("slug:b", "1")
}

func TestSetUpLetsAnInsertBySecondKeyUseTheSerialPrimaryKey(t *testing.T) {
	f := newFleet(t, `CREATE ROLE app LOGIN; CREATE TABLE products (id bigserial PRIMARY KEY, slug text NOT NULL UNIQUE, name text)`)
	f.config.URL = f.server.GetURLFor("app")
	f.start(config.PostgresTable{Keys: "slug:<slug>", Table: "products", ValueColumn: "name", Writes: config.WritesAll})
	problems, err := FindProblems(t.Context(), f.config) // start omits the advisory grants.
	f.requireNoError(err)
	f.requireNoError(ApplyStatements(t.Context(), f.config, f.server.GetURL(), problems))
	f.write("slug:kettle", "Kettle", frontend.StatusOK)
	f.expectValue("slug:kettle", "Kettle")
}
