package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/status"
)

func (f *testFleet) expectTooLarge(key string) {
	f.Helper()
	f.waitUntil(key+" is refused for its size", func() bool {
		result := f.submit(frontend.Request{Key: []byte(key), IsStrict: true})
		if result.Status == frontend.StatusOK {
			f.Fatalf("%s is %.100q, expected a refusal", key, formatValue(result))
		}
		return strings.Contains(result.Reason, "exceeds the limit")
	})
}

func TestLargeColumnAffectsOnlyItsOwnKey(t *testing.T) {
	t.Parallel()
	large := fmt.Sprintf("repeat('x', %d)", mapping.MaxRowBytes+1)
	for name, test := range map[string]struct{ schema, prefix string }{
		"default identity": {},
		"full identity":    {schema: "ALTER TABLE pages REPLICA IDENTITY FULL"},
		"streamed":         {prefix: "INSERT INTO pages SELECT NULL, generate_series(100, 40000); SAVEPOINT large;"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, `CREATE TABLE pages (body text, id int PRIMARY KEY, price int); INSERT INTO pages VALUES ('first', 1, 1), ('second', 2, 2);`+test.schema,
				config.PostgresTable{Keys: "price:<id>", Table: "pages", ValueColumn: "price"}, config.PostgresTable{Keys: "body:<id>", Table: "pages", ValueColumn: "body"})
			f.expectValue("body:1", "first")
			f.expectValue("body:2", "second")
			f.execute("BEGIN;" + test.prefix + "UPDATE pages SET price = 7, body = " + large + " WHERE id = 1; SELECT pg_logical_emit_message(true, " + large + ", 'other'); COMMIT")
			f.expectValue("price:1", "7")
			if row, err := f.backend.ReadRow([]byte("price:1")); err != nil || string(row.Value) != "7" {
				t.Errorf("the stored row is %+v with the error %v, expected the decoded value", row, err)
			}
			f.expectTooLarge("body:1")
			f.execute("UPDATE pages SET id = 3 WHERE id = 1")
			f.expectValue("body:1", absent)
			f.expectTooLarge("body:3")
			f.execute("UPDATE pages SET body = 'third' WHERE id = 3")
			f.expectValue("body:3", "third")
			f.expectCached("body:2")
			f.expectGapCount(0)
		})
	}
}

func TestLargeRowWithALongKeyCausesNoGap(t *testing.T) {
	t.Parallel()
	large, longKey := fmt.Sprintf("repeat('x', %d)", mapping.MaxRowBytes-1000), "repeat('k', 5000)"
	for _, identity := range []string{"DEFAULT", "FULL"} {
		t.Run(identity, func(t *testing.T) {
			f := startFleet(t, "CREATE TABLE pages (body text, id text PRIMARY KEY, price int); INSERT INTO pages VALUES ('', 'short', 1); ALTER TABLE pages REPLICA IDENTITY "+identity,
				config.PostgresTable{Keys: "price:<id>", Table: "pages", ValueColumn: "price"}, config.PostgresTable{Keys: "body:<id>", Table: "pages", ValueColumn: "body"})
			f.expectValue("price:short", "1")
			f.execute("INSERT INTO pages VALUES (" + large + ", " + longKey + ", 3); UPDATE pages SET price = 4 WHERE price = 3; UPDATE pages SET price = 2 WHERE id = 'short'")
			f.expectValue("price:short", "2")
			f.expectValue("price:named", absent)
			f.expectValue("body:named", absent)
			f.execute("UPDATE pages SET id = 'named' WHERE price = 4")
			f.expectValue("price:named", "4")
			f.expectTooLarge("body:named")
			f.execute("UPDATE pages SET id = " + longKey + ", body = " + large + " WHERE price = 4")
			f.expectValue("price:named", absent)
			f.execute("DELETE FROM pages WHERE price = 4; UPDATE pages SET price = 5")
			f.expectValue("price:short", "5")
			f.expectGapCount(0)
		})
	}
}

func TestLargeRowWithAPaddedKeyCausesNoGap(t *testing.T) {
	t.Parallel()
	large := fmt.Sprintf("repeat('x', %d)", mapping.MaxRowBytes-1000)
	for _, identity := range []string{"DEFAULT", "FULL"} {
		t.Run(identity, func(t *testing.T) {
			f := startFleet(t, "CREATE TABLE pages (body text, id char(20000) PRIMARY KEY, price int); INSERT INTO pages VALUES ('', 'short', 1); ALTER TABLE pages REPLICA IDENTITY "+identity,
				config.PostgresTable{Keys: "price:<id>", Table: "pages", ValueColumn: "price"}, config.PostgresTable{Keys: "row:<id>", Table: "pages", Columns: []string{"id", "price"}})
			f.expectValue("price:short", "1")
			f.expectValue("price:other", absent)
			f.execute("INSERT INTO pages VALUES (" + large + ", 'other', 3); UPDATE pages SET price = 2 WHERE id = 'short'")
			f.expectValue("price:short", "2")
			f.expectValue("price:other", "3")
			f.expectValue("row:other", fmt.Sprintf(`{"id":"%-20000s","price":3}`, "other"))
			// This key starts like a padded one.
			f.execute("INSERT INTO pages VALUES (" + large + ", rpad('short', 19999) || 'x', 4)")
			f.expectValue("price:short", "2")
			f.execute("UPDATE pages SET id = 'renamed', body = " + large + " WHERE id = 'other'")
			f.expectValue("price:other", absent)
			f.expectValue("price:renamed", "3")
			f.execute("DELETE FROM pages WHERE price > 2")
			f.expectValue("price:renamed", absent)
			f.expectValue("price:short", "2")
			f.expectGapCount(0)
		})
	}
}

func TestQueriesPassALargeValueOfEachType(t *testing.T) {
	var schema string
	var tables []config.PostgresTable
	for name, test := range map[string]struct{ columnType, valueFormat string }{
		"text": {"text", "%s"}, "padded": {"bpchar", "%s"}, "bytes": {"bytea", "%s::bytea"}, "json": {"json", "to_json(%s)"}, "jsonb": {"jsonb", "to_jsonb(%s)"},
		"domain": {"body", "%s"}, "list": {"text[]", "ARRAY[%s]"}, "compressed": {"text[]", "ARRAY[%s]"},
	} {
		schema += fmt.Sprintf("CREATE TABLE large_%s (id int PRIMARY KEY, value %s);", name, test.columnType)
		if name != "compressed" { // The server cannot tell the size of that one, and sends it.
			schema += "ALTER TABLE large_" + name + " ALTER value SET STORAGE EXTERNAL;"
		}
		schema += fmt.Sprintf("INSERT INTO large_%s SELECT id, %s FROM generate_series(1, 3) id;", name,
			fmt.Sprintf(test.valueFormat, fmt.Sprintf("(CASE id WHEN 2 THEN repeat('x', %d) ELSE repeat('y', %d) || ' ' END)", mapping.MaxRowBytes+1, keyspace.MaxValueBytes-5)))
		tables = append(tables, config.PostgresTable{Keys: name + ":<id>", Table: "large_" + name, ValueColumn: "value"})
	}
	f := startFleet(t, "CREATE DOMAIN body AS varchar;"+schema, tables...)
	f.awaitFamily("text")
	f.connector.config.StandbyURL = f.startStandby().GetURL()
	f.waitUntil("the standby exports", func() bool {
		err := f.export("/export", host.ExportOptions{Server: host.ServerStandby})
		if !errors.Is(err, host.ErrUnavailable) {
			f.requireNoError(err)
		}
		return err == nil
	})
	f.expectNoQueriedKey()
	f.restartNodeFrom("/export")
	for _, table := range tables {
		column := "value"
		if table.Table == "large_bytes" {
			column = "encode(value, 'escape')"
		}
		expected := f.execute("SELECT " + column + " FROM " + table.Table + " WHERE id = 3")
		if result := f.expectValue(table.GetFamily()+":3", expected); result.Source == frontend.SourceOrigin {
			t.Errorf("the row of %s after the large one is from the origin, expected it in the export", table.Table)
		}
	}
	if progress := f.scanUntil(new(status.WarmRequest), isScanComplete); int(progress.RowCount) != 3*len(tables) {
		t.Errorf("the scan read %d rows, expected %d", progress.RowCount, 3*len(tables))
	}
	for _, table := range tables {
		f.expectTooLarge(table.GetFamily() + ":2")
	}
}

// BenchmarkMessageLimiter measures what the limiter adds to the receipt of a small change.
