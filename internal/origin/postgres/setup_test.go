package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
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
		CREATE TABLE padded (id char(4) PRIMARY KEY);
		CREATE TABLE computed (source int, id int GENERATED ALWAYS AS (source) STORED UNIQUE)`, "wal_level = replica")
	for table, expected := range map[string]string{
		"products": "wal_level is replica", "missing": "does not exist", "a_view": "not a logged table", "unlogged": "not a logged table",
		"secured": "row security", "parent": "inheritance children", "part": "is a partition", "deferred": "no unique index", "partial": "no unique index",
		"pair": "no unique index", "padded": "has type character(4)", "computed": `no column "id" that is not generated`, "products; SELECT 1": `"products; SELECT 1"`,
		"naming": "regclass",
	} {
		f.config.Tables = []config.PostgresTable{{Keys: "k:*", Table: table, KeyColumn: "id"}}
		if err := CheckReady(t.Context(), f.config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("CheckReady of %s = %v, expected %q", table, err, expected)
		}
	}
}

// PostgreSQL rejects the updates of a table whose replica identity has a column that one of its publications lacks.
func TestSetUpNeverMakesATableRejectUpdates(t *testing.T) {
	f := newFleet(t, "SELECT 1")
	for _, test := range []struct {
		minVersion                   int
		table, schema, expectedError string
	}{
		{14, "stored", "CREATE TABLE stored (doubled int GENERATED ALWAYS AS (id * 2) STORED, id int PRIMARY KEY)", ""},
		{15, "listed", "CREATE TABLE listed (id int PRIMARY KEY, value int); CREATE PUBLICATION narrow FOR TABLE listed (id)", "publication narrow lacks columns"},
		{18, "virtual", "CREATE TABLE virtual (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (id * 2))", "virtual generated column"},
		{18, "shared", "CREATE TABLE shared (LIKE stored INCLUDING ALL); CREATE PUBLICATION other FOR TABLE shared", "publication other lacks columns"},
		{18, "later", "CREATE TABLE later (LIKE stored INCLUDING ALL); ALTER PUBLICATION lodestar SET (publish_generated_columns = none)", ""},
	} {
		if f.execute(fmt.Sprint("SELECT current_setting('server_version_num')::int / 10000 >= ", test.minVersion)) != "t" {
			continue
		}
		f.execute(test.schema)
		f.config.Tables = []config.PostgresTable{{Keys: "k:*", Table: test.table, KeyColumn: "id"}}
		problems, err := FindProblems(t.Context(), f.config)
		f.requireNoError(err)
		if err := ApplyStatements(t.Context(), f.config, "", problems); (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("set-up of %s = %v, expected %q", test.table, err, test.expectedError)
		}
		f.execute("UPDATE " + test.table + " SET id = 1")
	}
}

func TestGeneratedColumnsAreNotInTheValue(t *testing.T) {
	f := startFleet(t, "CREATE TABLE items (doubled int GENERATED ALWAYS AS (id * 2) STORED, id int PRIMARY KEY, value int)", config.PostgresTable{Keys: "item:*", Table: "items", KeyColumn: "id"})
	f.write("item:1", `{"value": 1}`, frontend.StatusOK)
	f.expectValue("item:1", `{"id":1,"value":1}`)
	f.execute("ALTER TABLE items ADD tripled int GENERATED ALWAYS AS (id * 3) STORED")
	f.expectValue("item:1", `{"id":1,"value":1}`)
	f.execute("UPDATE items SET value = 2")
	f.expectValue("item:1", `{"id":1,"value":2}`)
	f.expectGapCount(1) // The new column rewrites the table.
}

// The real standby confirms the markers, so nothing else would end the session.
func TestOriginDisconnectsOnceItWouldCountAsAStandby(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	standby, err := f.server.StartStandby()
	f.requireNoError(err)
	t.Cleanup(func() { f.requireNoError(standby.Close()) })
	f.execute("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'")
	f.execute("SELECT pg_reload_conf()")
	f.waitUntil("the origin names the cause", func() bool {
		return strings.Contains(fmt.Sprint(f.backend.CheckAvailable()), "expected names without *")
	})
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
	f.config.URL, f.config.Tables = f.server.GetURLFor("reader"), []config.PostgresTable{{Keys: "k:*", Table: "Shop.items", KeyColumn: "id"}}
	if err := CheckReady(t.Context(), f.config); err == nil || !strings.Contains(err.Error(), "may not use schema shop") {
		t.Fatalf("CheckReady = %v, expected it to name the schema", err)
	}
	f.setUpDatabase()
	f.setUpDatabase()
	f.requireNoError(CheckReady(t.Context(), f.config))
}

func TestSettingsAreCheckedWithoutShowingAPassword(t *testing.T) {
	for expected, change := range map[string]func(*config.Postgres){
		"":                           func(*config.Postgres) {},
		"url has a password":         func(c *config.Postgres) { c.URL = "postgres://user:secret@host/shop" },
		"standby_url has a password": func(c *config.Postgres) { c.StandbyURL = "postgres://host/shop?password=secret" },
		"url is not a URL":           func(c *config.Postgres) { c.URL = "host=db password=secret" },
		`slot is "a'b"`:              func(c *config.Postgres) { c.Slot = "a'b" },
		"tables is empty":            func(c *config.Postgres) { c.Tables = nil },
		`tables[0].keys is "*:1"`:    func(c *config.Postgres) { c.Tables[0].Keys = "*:1" },
		"each family once":           func(c *config.Postgres) { c.Tables = append(c.Tables, priceTable) },
	} {
		settings, problems := &config.Postgres{URL: "postgres://user@host/shop", Tables: []config.PostgresTable{priceTable}}, ""
		change(settings)
		settings.CheckSettings(func(setting, problem string) { problems += fmt.Sprintln(setting, problem) })
		if !strings.Contains(problems, expected) || (expected == "") != (problems == "") || strings.Contains(problems, "secret") {
			t.Errorf("problems are %q, expected %q", problems, expected)
		}
	}
}
