package postgres

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// planNode is a node of EXPLAIN (ANALYZE, FORMAT JSON).
type planNode struct {
	Relation     string  `json:"Relation Name"`
	LoopCount    float64 `json:"Actual Loops"`
	RowCount     float64 `json:"Actual Rows"`
	FilterCount  float64 `json:"Rows Removed by Filter"`
	RecheckCount float64 `json:"Rows Removed by Index Recheck"`
	Plans        []planNode
}

func (n *planNode) countReadRows() (count float64) {
	if n.Relation != "" && n.Relation != "pg_index" && n.Relation != "pg_inherits" {
		count = n.LoopCount * (n.RowCount + n.FilterCount + n.RecheckCount)
	}
	for _, child := range n.Plans {
		count += child.countReadRows()
	}
	return count
}

func (f *testFleet) runStatement(conn *pgconn.PgConn, prefix string, statement mapping.Statement) [][][]byte {
	f.Helper()
	result := conn.ExecParams(f.Context(), prefix+statement.Text, statement.Arguments, statement.Types, nil, nil).Read()
	f.requireNoError(result.Err)
	return result.Rows
}

func (f *testFleet) expectReadRowsAtMost(conn *pgconn.PgConn, statement mapping.Statement, maxRowCount float64) {
	f.Helper()
	var plans []struct{ Plan planNode }
	f.requireNoError(json.Unmarshal(f.runStatement(conn, "EXPLAIN (ANALYZE, FORMAT JSON) ", statement)[0][0], &plans))
	if count := plans[0].Plan.countReadRows(); count > maxRowCount {
		f.Errorf("%s read %v rows, expected at most %v", statement.Text, count, maxRowCount)
	}
}

func TestStatementsUseTheKeyIndex(t *testing.T) {
	const rowCount, pageRowCount = 3000, 100
	var schema strings.Builder
	var tables []config.PostgresTable
	for index, test := range []struct{ columns, indexed string }{
		{"id", "id"}, {"id", "id DESC"}, {"id", "id NULLS FIRST"}, {"name", `name COLLATE "POSIX"`}, {"name", "name text_pattern_ops"}, {"name", "name bpchar_ops"},
		{"zone id", "zone, id"}, {"id zone", "zone, id DESC"}, {"zone name", "zone, name text_pattern_ops"}, {"zone name id", `zone DESC, name COLLATE "POSIX", id`},
		{"zone id", "id, zone"},
	} {
		name, partitioning := fmt.Sprint("t", index), ""
		if test.indexed == "id, zone" {
			partitioning = " PARTITION BY HASH (id)"
			for remainder := range 3 {
				partitioning += fmt.Sprintf("; CREATE TABLE p%d PARTITION OF %s FOR VALUES WITH (modulus 3, remainder %[1]d)", remainder, name)
			}
			test.indexed = "ALTER TABLE %[1]s ADD PRIMARY KEY (id, zone)"
		} else {
			test.indexed = "ALTER TABLE %[1]s REPLICA IDENTITY FULL; CREATE UNIQUE INDEX ON %[1]s (" + test.indexed + ")"
		}
		fmt.Fprintf(&schema, "CREATE TABLE %[1]s (id int, name varchar(9), zone zone, price int)%[2]s;"+test.indexed+
			"; INSERT INTO %[1]s SELECT id, id, (enum_range(NULL::zone))[1 + id %% 2], id FROM generate_series(1, %[3]d) id; CREATE INDEX ON %[1]s USING brin (id);", name, partitioning, rowCount)
		keys := name + ":<" + strings.ReplaceAll(test.columns, " ", ">:<") + ">"
		tables = append(tables, config.PostgresTable{Keys: keys, Table: name, ValueColumn: "price", Writes: config.WritesUpdate})
	}
	f := startFleet(t, "CREATE TYPE zone AS ENUM ('even', 'odd');"+schema.String()+"ANALYZE", tables...)
	conn, err := connectToPrimary(t.Context(), f.config, "test", readSettings)
	f.requireNoError(err)
	defer closeConnection(conn)
	catalog, err := newCatalogReader(t.Context(), conn, "{public}", f.config.GetSlot())
	f.requireNoError(err)
	for _, table := range tables {
		key := strings.NewReplacer("<id>", "7", "<name>", "7", "<zone>", "odd").Replace(table.Keys)
		f.expectValue(key, "7")
		family := f.getMapping(table.GetFamily())
		var keys [][]string
		prices := map[string]bool{}
		for lastKey := []string(nil); len(keys) < rowCount; lastKey = keys[len(keys)-1] {
			page, expectedCount := family.BuildPage(lastKey, pageRowCount), len(keys)+pageRowCount
			f.requireNoError(catalog.queryRows(t.Context(), family, page, func(texts [][]byte) {
				keyTexts, err := family.ParseKey(family.BuildKey(texts))
				f.requireNoError(err)
				keys, prices[string(texts[len(texts)-1])] = append(keys, keyTexts), true
			}))
			if len(prices) != expectedCount {
				t.Fatalf("the pages of %s have %d distinct rows, expected %d", table.Keys, len(prices), expectedCount)
			}
			if len(keys) == 2*pageRowCount {
				f.expectReadRowsAtMost(conn, page, pageRowCount+5)
			}
		}
		f.expectReadRowsAtMost(conn, family.BuildLookup(keys[:cdc.MaxQueryKeys]), cdc.MaxQueryKeys)
		row, err := family.ParseWrite(&origin.Write{Key: []byte(key), Value: []byte("8")})
		f.requireNoError(err)
		change := family.BuildWriteStatements(row).Change
		change.Arguments = row.Arguments
		f.expectReadRowsAtMost(conn, change, 1)
	}
}

func TestLookupAvoidsAnIndexOnAPartOfTheKey(t *testing.T) {
	const rows = `INSERT INTO %[1]s SELECT id, id, 1 FROM generate_series(2, 60000) id UNION SELECT 1, id, 1 FROM generate_series(1, 300) id
		UNION SELECT id, 1, 1 FROM generate_series(1, 300) id; CREATE INDEX ON %[1]s (user_id); CREATE INDEX ON %[1]s (product_id); ANALYZE %[1]s;`
	f := startFleet(t, `CREATE TABLE carts (user_id bigint, product_id bigint, quantity int, PRIMARY KEY (user_id, product_id));
		CREATE TABLE lists (LIKE carts INCLUDING ALL) PARTITION BY HASH (product_id);
		CREATE TABLE even PARTITION OF lists FOR VALUES WITH (modulus 2, remainder 0); CREATE TABLE odd PARTITION OF lists FOR VALUES WITH (modulus 2, remainder 1);`+
		fmt.Sprintf(rows, "carts")+fmt.Sprintf(rows, "lists"),
		config.PostgresTable{Keys: "cart:<user_id>:<product_id>", Table: "carts", ValueColumn: "quantity"},
		config.PostgresTable{Keys: "list:<product_id>:<user_id>", Table: "lists", ValueColumn: "quantity"})
	conn, err := connectToPrimary(t.Context(), f.config, "test", readSettings)
	f.requireNoError(err)
	defer closeConnection(conn)
	for _, name := range []string{"cart", "list"} {
		f.expectValue(name+":1:300", "1")
		f.expectReadRowsAtMost(conn, f.getMapping(name).BuildLookup([][]string{{"1", "300"}, {"300", "1"}, {"1", "301"}, {"301", "1"}}), 4)
	}
	query := f.getMapping("list").BuildLookup([][]string{{"1", "1"}, {"1", "2"}})
	if plan := f.runStatement(conn, "EXPLAIN (ANALYZE, FORMAT JSON) ", query)[0][0]; !strings.Contains(string(plan), `"Actual Loops": 0`) {
		t.Errorf("plan is %s, expected it to skip a partition", plan)
	}
}

func TestRenamedCollationOfTheKeyIndexIsFollowed(t *testing.T) {
	f := startFleet(t, `CREATE COLLATION binary_order FROM "POSIX"; CREATE TABLE users (name text NOT NULL, age int);
		CREATE UNIQUE INDEX ON users (name COLLATE binary_order); INSERT INTO users VALUES ('a', 1), ('b', 2)`,
		config.PostgresTable{Keys: "age:<name>", Table: "users", ValueColumn: "age"})
	f.expectValue("age:a", "1")
	f.execute("ALTER COLLATION binary_order RENAME TO byte_order")
	f.expectValue("age:b", "2")
	f.expectGapCount(0)
}

func TestOnlyACollationOfTheIndexNeedsItsSchema(t *testing.T) {
	f := newFleet(t, `CREATE ROLE lodestar LOGIN; CREATE SCHEMA private; CREATE SCHEMA "Common";
		CREATE COLLATION private.sku_order FROM "POSIX"; CREATE COLLATION "Common".sku_order FROM "POSIX";
		CREATE TABLE items (id text COLLATE private.sku_order PRIMARY KEY, name text COLLATE private.sku_order NOT NULL, value text);
		CREATE UNIQUE INDEX ON items (name COLLATE "Common".sku_order, id DESC); INSERT INTO items VALUES ('a', 'b', 'first'); GRANT ALL ON items TO lodestar`)
	f.config.URL = f.server.GetURLFor("lodestar")
	f.start(config.PostgresTable{Keys: "item:<id>", Table: "items", ValueColumn: "value", Writes: config.WritesAll},
		config.PostgresTable{Keys: "named:<name>:<id>", Table: "items", ValueColumn: "value"})
	f.expectValue("item:a", "first")
	f.expectValue("named:b:a", "first")
	f.write("item:a", "second", frontend.StatusOK)
	f.expectQueryResult("SELECT has_schema_privilege('lodestar', 'private', 'USAGE')", "f")
}

func TestKeyOfFixedLengthNeedsNoSort(t *testing.T) {
	var schema string
	var tables []config.PostgresTable
	for index, test := range []struct{ columnType, indexed, keys string }{
		{"char(4)", "code", "<code>"}, {"char(4)", `code COLLATE "POSIX" DESC`, "<code>"}, {"char(4)", "code bpchar_pattern_ops", "<code>"}, {"sku", "code", "<code>"},
		{"char(4)", "site, code", "<site>:<code>"}, {"char(4)", "site, code, size", "<site>:<code>:<size>"}, {"timestamp(0)", "site, code, size", "<site>:<size>:<code>"},
	} {
		name, code := fmt.Sprint("t", index), "id"
		if test.columnType == "timestamp(0)" {
			code = "to_timestamp(id)"
		}
		schema += fmt.Sprintf(`CREATE TABLE %[1]s (site int NOT NULL, code %[2]s NOT NULL, size int NOT NULL, price int); CREATE UNIQUE INDEX ON %[1]s (%[3]s);
			INSERT INTO %[1]s SELECT 1, %[4]s, 1, 7 FROM generate_series(1000, 1999) id;`, name, test.columnType, test.indexed, code)
		tables = append(tables, config.PostgresTable{Keys: name + ":" + test.keys, Table: name, ValueColumn: "price"})
	}
	f := startFleet(t, "CREATE DOMAIN sku AS char(4);"+schema+"ANALYZE", tables...)
	conn, err := connectToPrimary(t.Context(), f.config, "test", readSettings)
	f.requireNoError(err)
	defer closeConnection(conn)
	f.waitUntil("the origin is available", func() bool { return f.backend.CheckAvailable() == nil })
	for _, table := range tables {
		family := f.getMapping(table.GetFamily())
		page := family.BuildPage(nil, 10)
		f.expectReadRowsAtMost(conn, page, 10)
		key := family.BuildKey(f.runStatement(conn, "", page)[0])
		f.expectValue(string(key), "7")
		keyTexts, err := family.ParseKey(key)
		f.requireNoError(err)
		f.expectReadRowsAtMost(conn, family.BuildPage(keyTexts, 10), 15)
		if plan := f.runStatement(conn, "EXPLAIN (FORMAT JSON) ", family.BuildLookup([][]string{keyTexts}))[0][0]; strings.Contains(string(plan), "Sort") {
			t.Errorf("the lookup of %s sorts, expected the order of the key's index", key)
		}
	}
}

// The transaction stands for a query of the catalogs during which the rename commits.
func TestStampOfACollationIsFromTheSnapshot(t *testing.T) {
	f := newFleet(t, `CREATE COLLATION binary_order FROM "POSIX"; CREATE TABLE users (name text NOT NULL); CREATE UNIQUE INDEX ON users (name COLLATE binary_order)`)
	catalog, mappings := f.openRowReader(), newMappingSet([]config.PostgresTable{{Table: "users"}})
	observeCollation := func() string {
		seen, err := catalog.observeTablesAndTypes(t.Context(), mappings)
		f.requireNoError(err)
		return seen.tables["users"].Members[0].Indexes[0].Orderings["name"].Collation
	}
	for _, rename := range []struct{ statement, expected string }{
		{"ALTER COLLATION binary_order RENAME TO byte_order", "public.byte_order"},
		{"CREATE SCHEMA first; ALTER COLLATION byte_order SET SCHEMA first", "first.byte_order"},
		{"ALTER SCHEMA first RENAME TO second", "second.byte_order"},
	} {
		f.executeOn(catalog.conn, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		f.execute(rename.statement)
		observeCollation()
		f.executeOn(catalog.conn, "COMMIT")
		if collation := observeCollation(); collation != rename.expected {
			t.Errorf("the collation is %s, expected %s", collation, rename.expected)
		}
	}
}
