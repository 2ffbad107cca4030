package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/frontend"
)

func TestUnusableTablesAreNamed(t *testing.T) {
	f := newFleet(t, productsSchema+`;
		CREATE VIEW a_view AS SELECT * FROM products;
		CREATE UNLOGGED TABLE unlogged (id int PRIMARY KEY);
		CREATE TABLE secured (id int PRIMARY KEY); ALTER TABLE secured ENABLE ROW LEVEL SECURITY;
		CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child () INHERITS (parent);
		CREATE TABLE whole (id int PRIMARY KEY) PARTITION BY HASH (id); CREATE TABLE part PARTITION OF whole FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
		CREATE TABLE partial (id int); CREATE UNIQUE INDEX ON partial (id) WHERE id > 0;
		CREATE TABLE pair (id int, other int, PRIMARY KEY (id, other));
		CREATE DOMAIN names AS regclass[]; CREATE TABLE naming (id int PRIMARY KEY, value names);
		CREATE TABLE fractional (id numeric PRIMARY KEY);
		CREATE TABLE computed (source int, id int GENERATED ALWAYS AS (source) STORED UNIQUE)`, "wal_level = replica")
	for table, expected := range map[string]string{
		"products": "wal_level is replica", "missing": "does not exist", "a_view": "views are unsupported", "unlogged": "not a logged table",
		"secured": "row security", "parent": "inheritance children", "part": "is a partition", "deferred": "no unique index", "partial": "no unique index",
		"pair": "no unique index", "fractional": "has type numeric", "computed": "generated", "products; SELECT 1": `"products; SELECT 1"`,
		"naming": "regclass",
	} {
		f.config.Tables = []config.PostgresTable{{Keys: "k:*", Table: table, KeyColumn: "id", Columns: allColumns}}
		if err := CheckReady(t.Context(), f.config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("CheckReady of %s = %v, expected %q", table, err, expected)
		}
	}
}

// PostgreSQL rejects the updates of a published table without a replica identity, or whose identity has a column that a publication lacks.
func TestSetUpNeverMakesATableRejectUpdates(t *testing.T) {
	t.Parallel()
	t.Run("default version", func(t *testing.T) {
		f := newFleet(t, "CREATE TABLE stored (doubled int GENERATED ALWAYS AS (id * 2) STORED, id int PRIMARY KEY)")
		f.config.Tables = []config.PostgresTable{{Keys: "k:<id>", Table: "stored", Columns: allColumns}}
		f.setUpDatabase()
		f.execute("UPDATE stored SET id = 1")
	})
	f := &testFleet{T: t, server: postgrestest.StartAtLeastForTest(t, 18)}
	for _, test := range []struct{ table, schema, expectedError string }{
		{"stored", "(doubled int GENERATED ALWAYS AS (id * 2) STORED, id int PRIMARY KEY)", ""},
		{"listed", "(id int PRIMARY KEY, value int); CREATE PUBLICATION narrow FOR TABLE listed (id)", ""},
		{"virtual", "(id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (id * 2))", ""},
		{"shared", "(LIKE stored INCLUDING ALL); CREATE PUBLICATION other FOR TABLE shared", ""},
		{"indexed", "(serial int PRIMARY KEY, id int NOT NULL UNIQUE)", ""},
		{"nullable", "(id int UNIQUE)", "unique index of NOT NULL columns"},
		{"replicated", "(LIKE indexed INCLUDING ALL); ALTER PUBLICATION narrow ADD TABLE replicated (serial)", "publication narrow depends on it"},
		{"computed", "(id int UNIQUE, doubled int GENERATED ALWAYS AS (id * 2) STORED, PRIMARY KEY (id, doubled))", "has a generated column"},
		{"split", "(id int NOT NULL UNIQUE) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF split DEFAULT", "add a primary key"},
	} {
		f.execute("CREATE TABLE " + test.table + " " + test.schema)
		f.config = &config.Postgres{URL: f.server.GetURL(), Tables: []config.PostgresTable{{Keys: "k:<id>", Table: test.table, Columns: allColumns}}}
		problems, err := FindProblems(t.Context(), f.config)
		f.requireNoError(err)
		if err := ApplyStatements(t.Context(), f.config, "", problems); (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("set-up of %s = %v, expected %q", test.table, err, test.expectedError)
		}
		f.execute(fmt.Sprintf("UPDATE %[1]s SET id = 1; ALTER TABLE %[1]s ADD later_%[1]s int GENERATED ALWAYS AS (id); UPDATE %[1]s SET id = 1", test.table))
	}
}

func TestSetUpNamesUnsafeServerSettings(t *testing.T) {
	t.Parallel()
	for expected, test := range map[string]struct{ setting, statement string }{
		"ALTER SYSTEM SET max_slot_wal_keep_size": {"max_slot_wal_keep_size = -1", ""},
		"also suits the other slots":              {"max_slot_wal_keep_size = -1", "SELECT pg_create_physical_replication_slot('standby')"},
		"ALTER SYSTEM SET max_wal_senders":        {"max_wal_senders = 0", ""},
		"GRANT rds_replication TO reader":         {"", "CREATE ROLE rds_replication"},
		"GRANT EXECUTE ON FUNCTION pg_catalog.pg_logical_emit_message": {"", `DO $$BEGIN EXECUTE (
			SELECT 'REVOKE ALL ON FUNCTION ' || string_agg(oid::regprocedure::text, ',') || ' FROM PUBLIC' FROM pg_proc WHERE proname = 'pg_logical_emit_message'); END$$`},
	} {
		t.Run(expected, func(t *testing.T) {
			f := newFleet(t, "CREATE ROLE reader LOGIN;"+productsSchema, test.setting)
			f.execute(test.statement)
			f.config.URL, f.config.Tables = f.server.GetURLFor("reader"), []config.PostgresTable{priceTable}
			if problems, err := FindProblems(t.Context(), f.config); !strings.Contains(fmt.Sprint(problems), expected) {
				t.Fatalf("problems are %v (%v), expected %q", problems, err, expected)
			}
		})
	}
}

func TestGeneratedColumnsAreNotInTheValue(t *testing.T) {
	f := startFleet(t, "CREATE TABLE items (doubled int GENERATED ALWAYS AS (id * 2) STORED, id int PRIMARY KEY, value int)", config.PostgresTable{Keys: "item:*", Table: "items", KeyColumn: "id", Columns: allColumns, Writes: config.WritesAll})
	f.write("item:1", `{"value": 1}`, frontend.StatusOK)
	f.expectValue("item:1", `{"id":1,"value":1}`)
	f.execute("ALTER TABLE items ADD tripled int GENERATED ALWAYS AS (id * 3) STORED")
	f.expectValue("item:1", `{"id":1,"value":1}`)
	f.execute("UPDATE items SET value = 2")
	f.expectValue("item:1", `{"id":1,"value":2}`)
	f.expectGapCount(1) // The new column rewrites the table.
}

func TestRoleWithOnlyTheSetUpPrivileges(t *testing.T) {
	f := newFleet(t, productsSchema+"; CREATE ROLE reader LOGIN PASSWORD 'a secret'")
	f.requireNoError(os.WriteFile(filepath.Join(f.server.GetDataDirectory(), "pg_hba.conf"), []byte("local all reader scram-sha-256\nlocal all all trust\n"), 0o600))
	f.execute("SELECT pg_reload_conf()")
	f.config.URL = f.server.GetURLFor("reader")
	f.waitUntil("the role needs its password", func() bool {
		return strings.Contains(fmt.Sprint(CheckReady(t.Context(), f.config)), "password authentication failed")
	})
	f.config.PasswordFile = filepath.Join(t.TempDir(), "password")
	f.requireNoError(os.WriteFile(f.config.PasswordFile, []byte("\ufeffa secret\r\n"), 0o600))
	f.start(priceTable)
	f.requireNoError(CheckReady(t.Context(), f.config))
	f.expectValue("price:{1}", "1.00")
	if result := f.write("price:{1}", "2", frontend.StatusInvalid); !strings.Contains(result.Reason, "permission denied") {
		t.Fatalf("reason is %q, expected permission denied", result.Reason)
	}
	f.stopOrigin()
	f.execute("UPDATE products SET price = 3")
	f.startOrigin()
	f.expectValue("price:{1}", "3.00")
	f.expectGapCount(0)
}

func TestSetUpGrantsTheUseOfASchema(t *testing.T) {
	f := newFleet(t, "CREATE ROLE reader LOGIN; CREATE SCHEMA shop; CREATE TABLE shop.items (id int PRIMARY KEY)")
	f.config.URL, f.config.Tables = f.server.GetURLFor("reader"), []config.PostgresTable{{Keys: "k:*", Table: "Shop.items", KeyColumn: "id", Columns: allColumns}}
	if err := CheckReady(t.Context(), f.config); err == nil || !strings.Contains(err.Error(), "may not use schema shop") {
		t.Fatalf("CheckReady = %v, expected it to name the schema", err)
	}
	f.setUpDatabase()
	f.requireNoError(CheckReady(t.Context(), f.config))
}

func TestSettingsAreCheckedWithoutShowingAPassword(t *testing.T) {
	for expected, change := range map[string]func(*config.Postgres){
		"":                             func(*config.Postgres) {},
		"url has a password":           func(c *config.Postgres) { c.URL = "postgres://user:secret@host/shop" },
		"standby_url has a password":   func(c *config.Postgres) { c.StandbyURL = "postgres://host/shop?password=secret" },
		"url is not a URL":             func(c *config.Postgres) { c.URL = "host=db password=secret" },
		`slot is "a'b"`:                func(c *config.Postgres) { c.Slot = "a'b" },
		"standby_url is not a URL":     func(c *config.Postgres) { c.StandbyURL = "postgres://user:a/secret@host/shop" },
		"tables is empty":              func(c *config.Postgres) { c.Tables = nil },
		`tables[0].keys is "*:1"`:      func(c *config.Postgres) { c.Tables[0].Keys = "*:1" },
		`add the line columns = ["*"]`: func(c *config.Postgres) { c.Tables[0].ValueColumn = "" },
		`writes is "yes"`:              func(c *config.Postgres) { c.Tables[0].Writes = "yes" },
		"each family once":             func(c *config.Postgres) { c.Tables = append(c.Tables, priceTable) },
	} {
		settings, problems := &config.Postgres{URL: "postgres://user@host/shop", Tables: []config.PostgresTable{priceTable}}, ""
		change(settings)
		settings.CheckSettings(func(setting, problem string) { problems += fmt.Sprintln(setting, problem) })
		if !strings.Contains(problems, expected) || (expected == "") != (problems == "") || strings.Contains(problems, "secret") {
			t.Errorf("problems are %q, expected %q", problems, expected)
		}
	}
}

func TestUnsupportedServerVersionIsNamed(t *testing.T) {
	const expected = "major version is 14, expected at least 15"
	if err := checkServerVersion(postgrestest.OldestVersion - 1); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}
