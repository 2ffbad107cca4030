package postgres

import (
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
)

// Only old minor releases print the former text, so this checks the recovery that they need.
func TestAlteredTypeNeedsANewStream(t *testing.T) {
	f := newFleet(t, `CREATE TYPE tier AS ENUM ('old'); CREATE TYPE offer AS (tiers tier[], note text); CREATE TABLE items (id int PRIMARY KEY, value offer)`)
	f.config.Tables = []config.PostgresTable{itemTable}
	f.setUpDatabase()
	catalog, err := newCatalogReader(t.Context(), f.connect(), "{public}", f.config.GetSlot())
	f.requireNoError(err)
	var family tableTracker
	for _, step := range []struct {
		statement     string
		phase         phase
		expectedScope gapScope
	}{
		{"SELECT 1", phaseUnknown, scopePublication}, {"ALTER TYPE tier RENAME VALUE 'old' TO 'new'", phaseReadable, scopePublication},
		{"ALTER TYPE offer DROP ATTRIBUTE note", phaseReadable, scopePublication},
		// A readable family takes this gap from the stream instead.
		{"TRUNCATE items", phaseAwaitingWriters, scopeTable},
	} {
		family.phase = step.phase
		f.execute(step.statement)
		seen, _, err := catalog.observeTables(t.Context(), newMappingSet(f.config.Tables), nil)
		f.requireNoError(err)
		if found := family.checkTable(&itemTable, seen.tables["items"], f.config.GetSlot()); found == nil || found.scope != step.expectedScope {
			t.Errorf("the gap after %s is %+v, expected scope %d", step.statement, found, step.expectedScope)
		}
		family.definition = family.family.Definition
	}
}

func TestReloadUsesTheCurrentSearchPath(t *testing.T) {
	f := newFleet(t, productsSchema+"; ALTER DATABASE postgres SET search_path = inventory, public")
	f.delayOriginSyncs(10 * pollInterval) // The new session takes requests only after it has saved the state.
	f.start(priceTable).expectValue("price:{1}", "1.00")
	f.execute("CREATE SCHEMA inventory; CREATE TABLE inventory.products (id int PRIMARY KEY, price int); INSERT INTO inventory.products VALUES (1, 150)")
	f.setUpDatabase()
	f.requireNoError(f.origin.Reload(t.Context(), f.config))
	f.expectValue("price:{1}", "150")
}

func TestDefaultThatJSONBRejectsIsNoGap(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable, catalogTable)
	f.expectValue("price:{1}", "1.00")
	f.execute(`CREATE TYPE size AS ENUM ('small'); CREATE FUNCTION reject_size(size) RETURNS json LANGUAGE plpgsql AS $$BEGIN RAISE 'no JSON'; END$$;
		CREATE CAST (size AS json) WITH FUNCTION reject_size(size);
		ALTER TABLE products ADD options json DEFAULT '"\u0000"', ADD sizes size[] DEFAULT '{small}'`)
	f.requireNoError(CheckReady(t.Context(), f.config))
	f.expectValue("catalog:{1}", `{"id":1,"price":1.00,"name":"item 1","options":"\u0000","sizes":"{small}"}`)
	f.expectCached("price:{1}")
}

func TestLoginTriggerDoesNotChangeValues(t *testing.T) {
	f := newFleetAtLeast(t, 17, `CREATE TABLE files (at timestamptz PRIMARY KEY, content bytea); INSERT INTO files VALUES ('2024-02-29 10:00+00', 'old');
		CREATE FUNCTION set_formats() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN SET timezone = 'Asia/Tokyo'; SET datestyle = German; SET bytea_output = escape; END$$;
		CREATE EVENT TRIGGER set_formats ON login EXECUTE FUNCTION set_formats()`).start(config.PostgresTable{Keys: "file:<at>", Table: "files", ValueColumn: "content"})
	f.expectValue("file:2024-02-29 10:00:00+00", "old")
	f.execute("UPDATE files SET content = 'new'")
	f.expectValue("file:2024-02-29 10:00:00+00", "new")
}

func TestIntervalIsReadInItsColumnsUnit(t *testing.T) {
	f := startFleet(t, "CREATE TABLE products (id int PRIMARY KEY, price interval day)", priceTable)
	f.write("price:{1}", "30", frontend.StatusOK)
	f.expectValue("price:{1}", "30 days")
}

func TestDropSlotReportsASlotOfAnotherDatabase(t *testing.T) {
	f := newFleet(t, "CREATE DATABASE other")
	f.execute("SELECT pg_create_logical_replication_slot('lodestar', 'pgoutput')")
	if err := DropSlot(t.Context(), &config.Postgres{URL: f.config.URL + "&dbname=other"}); !strings.Contains(fmt.Sprint(err), `database "postgres"`) {
		t.Fatalf("error is %v, expected it to name the slot's database", err)
	}
}

func TestDefaultThatJSONBAcceptsKeepsItsStoredDefinition(t *testing.T) {
	f := startFleet(t, productsSchema+`; ALTER TABLE products ADD options json DEFAULT '{"icon": "\ud83d\ude00", "size": 1e3}', ADD lists json[] DEFAULT '{[]}',
		ADD lone json DEFAULT '"\\ud83d\ude00"', ADD huge json[] DEFAULT '{1e999999}',
		ADD separated json DEFAULT '"\\\ud800\\\udc00"', ADD partial json DEFAULT '"\\ud8\\\udc00"'`, catalogTable)
	f.expectValue("catalog:{200}", absent)
	for _, field := range f.getMapping("catalog").Fields[3:5] {
		f.expectQueryResult("SELECT to_jsonb(a) @> $$"+field.Definition+"$$ FROM pg_attribute a WHERE attrelid = 'products'::regclass AND attname = '"+field.Name+"'", "t")
	}
}

// pgoutput describes the partition once, with the commit that stays invisible.
func TestLaterCommitIsCheckedAgainstTheDescriptionInAnInvisibleOne(t *testing.T) {
	f := startFleet(t, `CREATE TABLE stock (id int, site int, sku text NOT NULL, quantity int, PRIMARY KEY (id, site), UNIQUE (sku, site)) PARTITION BY LIST (site);
		CREATE TABLE stock_1 PARTITION OF stock FOR VALUES IN (1)`, config.PostgresTable{Keys: "stock:<sku>:<site>", Table: "stock", ValueColumn: "quantity"})
	f.expectValue("stock:a:1", absent)
	f.execute("CREATE TABLE stock_2 PARTITION OF stock FOR VALUES IN (2)")
	makeVisible := f.commitInvisibly("INSERT INTO stock VALUES (1, 2, 'other', 5)")
	f.execute("INSERT INTO stock VALUES (2, 2, 'old', 6)")
	f.execute("UPDATE stock SET sku = 'new' WHERE id = 2")
	f.awaitMarkers()
	if row, err := f.readAtOrigin("stock:old:2"); !strings.Contains(fmt.Sprint(err), "identity of public.stock_2") {
		t.Fatalf("the former key is %q with the error %v, expected a refusal that names the partition", row.Value, err)
	}
	makeVisible()
	f.setUpDatabase()
	f.expectValue("stock:old:2", absent)
	f.expectValue("stock:new:2", "6")
}
