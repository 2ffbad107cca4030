package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/cdc"
)

// expectRowsAtOrigin compares the keys family:1 to family:keyCount with the result of query, in which $1 stands for the key.
func (f *testFleet) expectRowsAtOrigin(family string, keyCount int, query string) (presentCount int) {
	f.Helper()
	var keys [][]byte
	for id := 1; id <= keyCount; id++ {
		keys = append(keys, fmt.Appendf(nil, "%s:%d", family, id))
	}
	expected := strings.Split(f.execute(fmt.Sprintf("SELECT string_agg(coalesce((%s)::text, '%s'), '|' ORDER BY requested) FROM generate_series(1, %d) requested",
		strings.ReplaceAll(query, "$1", "requested"), absent, keyCount)), "|")
	// Under the race detector, Pebble records a stack trace for each read, so a large change can outlast raisedTimeout.
	f.waitUntil("the origin has applied every change", func() bool {
		_, err := f.backend.AwaitProgress()
		if !errors.Is(err, cdc.ErrBehind) {
			f.requireNoError(err)
		}
		return err == nil
	})
	for index, result := range f.backend.ReadRows(keys, skipReservation) {
		f.requireNoError(result.Err)
		value := absent
		if result.Row.Kind != keyspace.KindAbsent {
			value = string(result.Row.Value)
			presentCount++
		}
		if value != expected[index] {
			f.Errorf("%s is %.100q, expected %.100q of %s", keys[index], value, expected[index], query)
		}
	}
	return presentCount
}

// The server evaluates the filter's own text. The first half of the rows comes from queries, and the second from the stream alone.
func TestFilterHasOneMeaningInQueriesAndInTheStream(t *testing.T) {
	const rowCount = 120
	filters := []string{
		"deleted_at IS NULL", "NOT deleted_at is not null AND Flag", "flag IS NOT TRUE", "NOT (flag IS FALSE OR count = 1)", "NOT flag", "flag <> true OR flag IS NULL",
		"count > 0", "count <= -1 OR count >= 1.5", "NOT count IN (0, 1)", "count NOT IN (1) AND count < 99999999999999999999",
		"amount = 1", "amount > 0.10", "NOT amount >= 0", "amount != 0.1",
		"label = 'a'", "label <> 'a '", `label IN ('it''s', '\', '', '''); DROP TABLE items; --')`, "label = 'é'", `"Padded" = 'a  '`, `"Padded" <> ''`,
		"mood = 'ok'", "mood NOT IN ('sad')", "token = '{A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}'", "code = 'a'",
	}
	insert := `INSERT INTO items SELECT id, id, CASE WHEN id % 2 = 0 THEN now() END, (ARRAY[true, false])[id % 3 + 1], (ARRAY[-1, 0, 1, 2])[id % 5 + 1],
		('{1.00, 0.1, 0.11, -3, NaN, Infinity, -Infinity}'::numeric[])[id % 8 + 1], (ARRAY['a', 'A', 'a ', 'it''s', '\', '', 'é', U&'e\0301'])[id % 9 + 1],
		(ARRAY['a', ' a', ''])[id % 4 + 1], ('{ok,sad}'::mood[])[id % 3 + 1], (ARRAY['a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', gen_random_uuid()])[id % 3 + 1], (ARRAY['a', 'a '])[id % 3 + 1]
		FROM generate_series`
	var tables []config.PostgresTable
	for index, filter := range filters {
		tables = append(tables, config.PostgresTable{Keys: fmt.Sprintf("f%d:<id>", index), Table: "items", ValueColumn: "value", Where: filter})
	}
	f := startFleet(t, `CREATE TYPE mood AS ENUM ('ok', 'sad'); CREATE DOMAIN code AS varchar(3); CREATE TABLE items (id int PRIMARY KEY, value int,
		deleted_at timestamptz, flag bool, count smallint, amount numeric, label text, "Padded" char(3), mood mood, token uuid, code code);`+insert+"(1, 60) id", tables...)
	f.awaitFamily("f0")
	for _, change := range []string{"", insert + "(61, 120) id", "UPDATE items SET id = -id; UPDATE items SET id = 121 + id", "UPDATE items SET flag = NOT flag, count = -count, label = upper(label)"} {
		f.execute(change)
		for index, filter := range filters {
			if count := f.expectRowsAtOrigin(fmt.Sprint("f", index), rowCount, "SELECT value FROM items WHERE id = $1 AND ("+filter+")"); change == "" && (count == 0 || count == rowCount/2) {
				t.Errorf("%s selects %d rows, expected some but not all", filter, count)
			}
		}
	}
	f.expectGapCount(0)
}

func TestRowEntersAndLeavesAFilterWithUnchangedTOASTValues(t *testing.T) {
	t.Parallel()
	for _, identity := range []string{"DEFAULT", "FULL"} {
		t.Run(identity, func(t *testing.T) {
			f := startFleet(t, `CREATE TABLE pages (id int PRIMARY KEY, body text, note text, is_hidden bool, count int); ALTER TABLE pages REPLICA IDENTITY `+identity+`;
				ALTER TABLE pages ALTER body SET STORAGE EXTERNAL, ALTER note SET STORAGE EXTERNAL; INSERT INTO pages VALUES (1, repeat('x', 9000), repeat('y', 3000), false, 1)`,
				config.PostgresTable{Keys: "body:<id>", Table: "pages", ValueColumn: "body", Where: "NOT is_hidden"},
				config.PostgresTable{Keys: "noted:<id>", Table: "pages", ValueColumn: "count", Where: "note IS NOT NULL"},
				config.PostgresTable{Keys: "equal:<id>", Table: "pages", ValueColumn: "count", Where: "note = '" + strings.Repeat("y", 3000) + "'"})
			body := strings.Repeat("x", 9000)
			for _, step := range []struct{ change, body, noted, equal string }{
				{"count = 1", body, "1", "1"}, {"is_hidden = true", absent, "1", "1"}, {"count = 2", absent, "2", "2"}, {"is_hidden = false", body, "2", "2"},
				{"note = repeat('z', 3000)", body, "2", absent}, {"count = 3", body, "3", absent}, {"note = NULL", body, absent, absent},
			} {
				f.execute("UPDATE pages SET " + step.change)
				f.expectValue("body:1", step.body)
				f.expectValue("noted:1", step.noted)
				f.expectValue("equal:1", step.equal)
			}
			f.expectGapCount(0)
		})
	}
}

func TestPartialIndexServesOnlyTheRowInsideIt(t *testing.T) {
	t.Parallel()
	const columns = "CREATE TABLE levels (id int, sku int NOT NULL, value int, deleted_at timestamptz, PRIMARY KEY (id, sku))"
	for name, schema := range map[string]string{
		"index identity": columns,
		"full identity":  columns + "; ALTER TABLE levels REPLICA IDENTITY FULL",
		"partitions": columns + ` PARTITION BY RANGE (sku); CREATE TABLE low PARTITION OF levels FOR VALUES FROM (0) TO (2);
			CREATE TABLE rest (deleted_at timestamptz, value int, sku int NOT NULL, id int NOT NULL); ALTER TABLE levels ATTACH PARTITION rest DEFAULT; ALTER TABLE levels REPLICA IDENTITY FULL`,
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, schema+"; CREATE UNIQUE INDEX ON levels (sku) WHERE deleted_at IS NULL; INSERT INTO levels VALUES (1, 1, 10, now()), (2, 1, 20, NULL), (3, 2, 30, now())",
				config.PostgresTable{Keys: "level:<sku>", Table: "levels", ValueColumn: "value", Where: "deleted_at IS NULL"})
			for _, step := range []struct{ change, first, second string }{
				{"", "20", absent},
				{"UPDATE levels SET value = 11 WHERE id = 1", "20", absent},
				{"INSERT INTO levels VALUES (4, 1, 40, now())", "20", absent},
				{"DELETE FROM levels WHERE id = 4", "20", absent},
				{"UPDATE levels SET sku = 2 WHERE id = 1", "20", absent},
				{"UPDATE levels SET sku = 1, value = 12 WHERE id = 1", "20", absent},
				{"UPDATE levels SET deleted_at = now() WHERE id = 2; UPDATE levels SET deleted_at = NULL WHERE id = 1; UPDATE levels SET value = 21 WHERE id = 2", "12", absent},
				{"UPDATE levels SET deleted_at = NULL, sku = 2 WHERE id = 2", "12", "21"},
				{"UPDATE levels SET deleted_at = now(), sku = 2 WHERE id = 1", absent, "21"},
				{"DELETE FROM levels WHERE id = 2", absent, absent},
			} {
				f.execute(step.change)
				f.expectValue("level:1", step.first)
				f.expectValue("level:2", step.second)
			}
			f.expectGapCount(0)
			if count := testutil.ToFloat64(f.backend.Metrics.QueriedKeys); name == "full identity" && count > 2 {
				t.Errorf("the count of queried keys is %v, expected only the first 2 misses", count)
			}
		})
	}
}

func TestPredicatesOfPartialIndexesAreRecognized(t *testing.T) {
	predicates := []string{
		"flag", "NOT flag", "flag IS TRUE", "flag IS NOT FALSE", "flag = false", "count = -1", "count IN (1, 3000000000)", "count <> 1 AND (flag OR name IS NULL)",
		"name = 'it''s é'", `name IN ('a', '\')`, "name NOT IN ('a', 'b')", "padded = 'a'", "mood = 'ok'", "mood IN ('ok', 'sad')", "NOT (mood = 'sad' OR count = 1)",
		"NOT (flag AND name IN ('a', 'b')) OR count IS NULL AND (mood = 'ok' OR padded = 'b')",
	}
	schema := "CREATE TYPE mood AS ENUM ('ok', 'sad', 'other');"
	var tables []config.PostgresTable
	for index, predicate := range predicates {
		name := fmt.Sprint("t", index)
		schema += strings.ReplaceAll(`CREATE TABLE @ (id int PRIMARY KEY, sku int NOT NULL, flag bool, count bigint, name varchar(9), padded char(2), mood mood, UNIQUE (id, sku));
			CREATE UNIQUE INDEX ON @ (sku) WHERE `+predicate+`; CREATE INDEX ON @ (sku); INSERT INTO @ SELECT id, id % 30, (ARRAY[true, false])[id % 7 % 3 + 1], (ARRAY[-1, 1, 2])[id % 4 + 1],
				(ARRAY['a', 'it''s é', 'b'])[id % 11 % 4 + 1], (ARRAY['a', 'b'])[id % 7], ('{ok,sad,other}'::mood[])[id % 13 % 4 + 1] FROM generate_series(1, 200) id ON CONFLICT DO NOTHING;`, "@", name)
		tables = append(tables, config.PostgresTable{Keys: name + ":<sku>", Table: name, ValueColumn: "id", Where: "id > 9 AND (" + predicate + ")"})
	}
	f := startFleet(t, schema, tables...)
	for index, table := range tables {
		f.awaitFamily(table.Table)
		if f.expectRowsAtOrigin(table.Table, 30, "SELECT id FROM "+table.Table+" WHERE sku = $1 AND "+table.Where) == 0 {
			t.Errorf("%s selects no row, expected some", predicates[index])
		}
	}
}

// The planner would not use these indexes for the filter, so each miss would be refused.
func TestPredicatesWithAnotherEqualityAreRefused(t *testing.T) {
	f := newFleet(t, "CREATE DOMAIN code AS varchar; CREATE TABLE items (id int PRIMARY KEY, sku int NOT NULL, name text, short varchar, code code, count int, flag bool)")
	for _, test := range []struct {
		predicate, filter string
		isSupported       bool
	}{
		{"name::bpchar <> 'a'", "name <> 'a'", false}, {"short <> 'a'::bpchar", "short <> 'a'", false}, {"count::oid <> 1", "count <> 1", false},
		{"flag IN (true, false)", "flag", false}, {"short::text <> 'a'", "short <> 'a'", true}, {"code <> 'a'", "code <> 'a'", true},
	} {
		f.execute("DROP INDEX IF EXISTS partial; CREATE UNIQUE INDEX partial ON items (sku) WHERE " + test.predicate)
		f.config.Tables = []config.PostgresTable{{Keys: "k:<sku>", Table: "items", ValueColumn: "id", Where: test.filter}}
		if err := CheckReady(t.Context(), f.config); strings.Contains(fmt.Sprint(err), "the predicate of partial is unsupported") == test.isSupported {
			t.Errorf("CheckReady with %s = %v, expected isSupported = %t", test.predicate, err, test.isSupported)
		}
	}
}

func TestUnusableFiltersAreNamed(t *testing.T) {
	const firstVersionWithICU = 17 // in the builds that CI installs
	f := newFleetAtLeast(t, firstVersionWithICU, `CREATE TYPE mood AS ENUM ('ok'); CREATE TYPE pair AS (first int, second int); CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE TABLE items (id int PRIMARY KEY, sku int NOT NULL, name text, folded text COLLATE folded, mood mood, pair pair, weight float8, deleted_at timestamptz);
		CREATE UNIQUE INDEX live ON items (sku) WHERE deleted_at IS NULL AND name = 'a'; CREATE UNIQUE INDEX lowered ON items (sku) WHERE lower(name) = 'a'`)
	for filter, expected := range map[string]string{
		"missing IS NULL": `no column "missing"`, "name > 'a'": "only numbers have an order", "name = 1": "expected a string", "name": "expected a string", "sku = '1'": "expected a number",
		"folded = 'a'": "nondeterministic", "mood = 'sad'": `"sad", expected one of that type`, "pair IS NULL": "composite", "weight = 1": "double precision",
		"deleted_at < '2020-01-01'": "expected IS NULL", "deleted_at < now()": "cannot depend on the time",
		"deleted_at IS NULL": `where = "(\"deleted_at\" IS NULL AND \"name\" = 'a')"`, "name = 'a' OR deleted_at IS NULL": "the predicate of lowered is unsupported",
	} {
		f.config.Tables = []config.PostgresTable{{Keys: "k:<sku>", Table: "items", ValueColumn: "id", Where: filter}}
		if err := CheckReady(t.Context(), f.config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("CheckReady of %s = %v, expected %q", filter, err, expected)
		}
	}
}

// The stream describes the changes with the root's replica identity, and is decoded before the origin knows of the partition.
func TestRowLeavesTheFilterInTheFirstPartitionOfATable(t *testing.T) {
	f := startFleet(t, "CREATE TABLE items (id int PRIMARY KEY, value text, is_live bool) PARTITION BY RANGE (id); ALTER TABLE items REPLICA IDENTITY FULL",
		config.PostgresTable{Keys: "item:<id>", Table: "items", ValueColumn: "value", Where: "is_live"})
	f.expectValue("item:1", absent)
	f.execute("BEGIN; CREATE TABLE rest PARTITION OF items DEFAULT; COMMIT; INSERT INTO items VALUES (1, 'hidden', true); UPDATE items SET is_live = false")
	f.expectValue("item:1", absent)
	f.expectGapCount(0)
}
