package postgres

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/verify/knownissue"
)

// These tests run what an application does to its own database.

const offersSchema = `
	CREATE TABLE offers (id serial PRIMARY KEY, product int NOT NULL, seller int NOT NULL, price int, CONSTRAINT offer_key UNIQUE (product, seller));
	INSERT INTO offers (product, seller, price) VALUES (1, 1, 10)`

var offerTable = config.PostgresTable{Keys: "offer:<product>:<seller>", Table: "offers", ValueColumn: "price"}

// applyAllStatements is postgres-setup --apply. It returns the descriptions of the problems.
func (f *testFleet) applyAllStatements() string {
	f.Helper()
	problems, err := FindProblems(f.Context(), f.config)
	f.requireNoError(err)
	f.requireNoError(ApplyStatements(f.Context(), f.config, f.server.GetURL(), problems))
	if remaining, err := FindProblems(f.Context(), f.config); err != nil || len(remaining.OmitNotes()) > 0 {
		f.Fatalf("the set-up left the problems %v with the error %v, expected none", remaining, err)
	}
	return fmt.Sprint(problems)
}

func (f *testFleet) onEachDDL(body string) {
	f.execute("CREATE FUNCTION check_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN " + body + "; END$$; CREATE EVENT TRIGGER check_ddl ON ddl_command_start EXECUTE FUNCTION check_ddl()")
}

// A transaction that uses the tables in the other order would deadlock with such a set-up.
func TestSetUpHoldsNoTableLockWhenItRequestsAnother(t *testing.T) {
	f := newFleet(t, offersSchema+"; CREATE TABLE bids (LIKE offers INCLUDING ALL)")
	f.config.Tables = []config.PostgresTable{offerTable, {Keys: "bid:<product>:<seller>", Table: "bids", ValueColumn: "price"}}
	f.onEachDDL("ASSERT NOT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384), 'the set-up holds a lock'")
	f.applyAllStatements()
}

func TestSetUpRepeatsAStatementWithLongerLockTimeouts(t *testing.T) {
	f := newFleet(t, productsSchema+"; CREATE SEQUENCE attempts")
	f.config.Tables = []config.PostgresTable{priceTable}
	f.onEachDDL(`IF tg_tag = 'ALTER PUBLICATION' AND nextval('public.attempts') > 0 AND current_setting('lock_timeout') <> '200ms' THEN RAISE lock_not_available; END IF`)
	f.applyAllStatements()
	f.expectQueryResult("SELECT last_value >= 3 FROM attempts", "t")
}

func TestMigrationOfAKeysConstraintRejectsNoUpdate(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"new":                   "SELECT 1",
		"set up by 5d96ac2b":    "ALTER TABLE offers REPLICA IDENTITY USING INDEX offer_key",
		"without a primary key": "ALTER TABLE offers DROP CONSTRAINT offers_pkey",
		"primary key":           "ALTER TABLE offers DROP CONSTRAINT offers_pkey, DROP CONSTRAINT offer_key, ADD CONSTRAINT offer_key PRIMARY KEY (product, seller), REPLICA IDENTITY NOTHING",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, offersSchema+";"+statement)
			f.config.Tables = []config.PostgresTable{offerTable}
			f.applyAllStatements()
			f.start(offerTable).expectValue("offer:1:1", "10")
			definition := f.execute("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'offer_key'")
			f.execute("ALTER TABLE offers DROP CONSTRAINT offer_key; ALTER TABLE offers ADD CONSTRAINT offer_key " + definition)
			f.execute("UPDATE offers SET seller = 2")
			f.expectValue("offer:1:1", absent)
			f.expectValue("offer:1:2", "10")
		})
	}
}

func TestSetUpOfShardsReplacesTheApplicationsIdentityIndex(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{"plain": "SELECT 1", "generated column": "ALTER TABLE offers ADD doubled int GENERATED ALWAYS AS (price * 2) STORED"} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, offersSchema+";"+statement+`; ALTER TABLE offers REPLICA IDENTITY USING INDEX offer_key;
				CREATE PUBLICATION lodestar_s0 FOR TABLE offers WITH (publish_via_partition_root); CREATE PUBLICATION lodestar_s1 FOR TABLE offers WITH (publish_via_partition_root)`)
			f.config.Tables = []config.PostgresTable{offerTable}
			for _, shard := range (&config.Fleet{Shards: make([]config.Shard, 2), Origin: config.Origin{Postgres: f.config}}).ListShards() {
				f.config = shard.Origin.Postgres
				f.applyAllStatements()
				f.execute("UPDATE offers SET price = 11")
			}
			f.execute("ALTER TABLE offers DROP CONSTRAINT offer_key; ALTER TABLE offers ADD CONSTRAINT offer_key UNIQUE (product, seller); UPDATE offers SET price = 12")
		})
	}
}

// PostgreSQL has no identity for a second key that outlasts every migration.
func TestSetUpNamesTheMigrationsThatDropItsIdentityIndex(t *testing.T) {
	const repair = "ALTER TABLE public.offers REPLICA IDENTITY DEFAULT"
	f := newFleet(t, offersSchema+"; ALTER TABLE offers ADD doubled int GENERATED ALWAYS AS (price * 2) STORED")
	f.config.Tables = []config.PostgresTable{offerTable}
	if output := f.applyAllStatements(); !strings.Contains(output, `one of its columns ("product", "seller", "id")`) || !strings.Contains(output, repair) {
		t.Errorf("the set-up printed %s, expected the index's columns and %s", output, repair)
	}
	f.execute("ALTER TABLE offers DROP id, ADD new_id bigserial PRIMARY KEY; " + repair)
	f.execute("UPDATE offers SET price = 12")
	f.applyAllStatements()
	f.start(offerTable).expectValue("offer:1:1", "12")
}

func TestStoredColumnThatIsAddedUnderAFullIdentityRejectsNoUpdate(t *testing.T) {
	const omission = "ALTER PUBLICATION lodestar SET (publish_generated_columns = none)"
	f := newFleetAtLeast(t, 18, variantsSchema)
	f.config.Tables = []config.PostgresTable{variantsList}
	f.applyAllStatements()
	f.execute("ALTER TABLE variant ADD doubled int GENERATED ALWAYS AS (price * 2) STORED; UPDATE variant SET price = 2")

	// An earlier set-up has left this publication.
	f.execute(omission)
	f.applyAllStatements()
	f.execute("UPDATE variant SET price = 3")
	f.execute(omission + "; ALTER TABLE variant DROP doubled")
	if output := f.applyAllStatements(); !strings.Contains(output, "a migration that adds a stored generated column") {
		t.Errorf("the set-up printed %s, expected a note on stored generated columns", output)
	}
	f.expectQueryResult("SELECT pubgencols FROM pg_publication", "n")
}

func TestListsOfOneParentColumnShareAnIndex(t *testing.T) {
	f := newFleet(t, "CREATE TABLE offers (id int PRIMARY KEY, product int NOT NULL, seller int NOT NULL)")
	f.config.Tables = []config.PostgresTable{{Keys: "offers:<product>", Table: "offers", List: "offer:<id>"}, {Keys: "sellers:<product>", Table: "offers", List: "seller:<seller>"}}
	f.applyAllStatements()
	f.expectQueryResult("SELECT count(*) FROM pg_index WHERE indrelid = 'offers'::regclass AND NOT indisunique", "1")
}

func TestSetUpUndoesItsChangesOnceATableIsUnmapped(t *testing.T) {
	const partitioned = `; CREATE TABLE bids (LIKE offers, PRIMARY KEY (id, product), UNIQUE (product, seller)) PARTITION BY LIST (product); CREATE TABLE other_bids PARTITION OF bids DEFAULT;
		CREATE TABLE shared (LIKE offers INCLUDING ALL)`
	const stateQuery = `SELECT concat_ws(' ', (SELECT string_agg(tablename, ',' ORDER BY tablename) FROM pg_publication_tables WHERE pubname = 'lodestar'),
		(SELECT string_agg(relname, ',' ORDER BY relname) FROM pg_class WHERE relreplident = 'i'), (SELECT count(*) FROM pg_class WHERE relname LIKE 'lodestar%'))`
	f := newFleetAtLeast(t, 18, productsSchema+";"+offersSchema+partitioned).start(priceTable, offerTable,
		config.PostgresTable{Keys: "bid:<product>:<seller>", Table: "bids", ValueColumn: "price"}, config.PostgresTable{Keys: "shared:<product>:<seller>", Table: "shared", ValueColumn: "price"})
	f.execute("CREATE PUBLICATION other FOR TABLE shared")
	f.expectValue("price:{1}", "1.00")
	f.config.Tables = []config.PostgresTable{priceTable}
	if output := f.applyAllStatements(); !strings.Contains(output, "the running origin maps it") {
		t.Errorf("the set-up printed %s, expected it to name the running origin", output)
	}
	f.expectQueryResult(stateQuery, "bids,offers,products,shared offers,other_bids,shared 3")
	f.expectValue("offer:1:1", "10")

	f.requireNoError(f.origin.Reload(t.Context(), f.config))
	f.awaitMarkers()
	f.applyAllStatements()
	f.expectQueryResult(stateQuery, "products shared 1")
	f.execute("ALTER TABLE offers DROP CONSTRAINT offer_key, DROP CONSTRAINT offers_pkey, ALTER seller DROP NOT NULL; UPDATE offers SET price = 11")
	f.expectCached("price:{1}")
}

// Under a unique index on the list's columns, the first update would wait for the foreign key's lock, and the migrations would fail.
func TestIdentityOfAListAddsNoConflict(t *testing.T) {
	f := newFleet(t, variantsSchema+"; CREATE TABLE events (variant_id int REFERENCES variant)")
	f.config.Tables = []config.PostgresTable{variantTable, variantsList}
	f.applyAllStatements()
	f.expectQueryResult("SELECT count(*) FROM pg_index WHERE indrelid = 'variant'::regclass AND indisunique", "1")
	referencing := f.connect()
	f.executeOn(referencing, "BEGIN; INSERT INTO events VALUES (9)")
	f.execute("SET lock_timeout = '30s'; UPDATE variant SET product_id = 2 WHERE id = 9")
	f.executeOn(referencing, "COMMIT")
	f.execute("ALTER TABLE variant ALTER product_id DROP NOT NULL; ALTER TABLE variant DROP product_id; UPDATE variant SET price = 2")
}

func TestApplyLeavesAnIndexThatAddsConflictsToTheOperator(t *testing.T) {
	f := newFleetAtLeast(t, 18, variantsSchema+"; ALTER TABLE variant ADD doubled int GENERATED ALWAYS AS (price * 2) VIRTUAL")
	f.config.Tables = []config.PostgresTable{variantsList}
	problems, err := FindProblems(t.Context(), f.config)
	f.requireNoError(err)
	if err := ApplyStatements(t.Context(), f.config, "", problems); !strings.Contains(fmt.Sprint(err), "no statement was run") || !strings.Contains(fmt.Sprint(problems), "ON CONFLICT") {
		t.Fatalf("the set-up has the problems %v and the error %v, expected it to name the conflicts and to run no statement", problems, err)
	}
	f.runPrintedStatements("UPDATE variant SET price = 2")
	f.requireNoError(CheckReady(t.Context(), f.config))
}

func TestSecondFleetAcceptsTheFullIdentityOfAListWithAGeneratedColumn(t *testing.T) {
	f := newFleet(t, variantsSchema+"; ALTER TABLE variant ADD doubled int GENERATED ALWAYS AS (price * 2) STORED")
	f.config.Tables = []config.PostgresTable{variantsList}
	for _, f.config.Slot = range []string{"first", "second"} {
		f.applyAllStatements()
		f.execute("UPDATE variant SET price = 2")
	}
}

// The config can be that of a second fleet which kept the default slot.
func TestSetUpRemovesNoTableOfAStoppedOwner(t *testing.T) {
	const countQuery = "SELECT count(*) FROM pg_publication_tables WHERE tablename = 'products'"
	f := startFleet(t, productsSchema+";"+offersSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOrigin()
	f.waitUntil("the origin's backends have ended", func() bool {
		return f.execute("SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory') OR EXISTS (SELECT FROM pg_replication_slots WHERE active)") == "f"
	})
	f.config.Tables = []config.PostgresTable{offerTable}
	f.applyAllStatements()
	f.expectQueryResult(countQuery, "1")
	f.requireNoError(DropSlot(t.Context(), f.config))
	f.execute("DROP PUBLICATION IF EXISTS lodestar; CREATE PUBLICATION lodestar FOR TABLE products")
	f.applyAllStatements()
	f.expectQueryResult(countQuery, "0")
}

// A subscriber finds a row by its identity's index, or else by its primary key. The publisher must send those columns.
func TestSetUpKeepsTheKeyOfASubscriber(t *testing.T) {
	const keyQuery = `SELECT indexrelid::regclass FROM pg_index WHERE indrelid = 'offers'::regclass ORDER BY indisreplident DESC, indisprimary DESC LIMIT 1`
	f := newFleet(t, offersSchema+"; CREATE UNIQUE INDEX other_key ON offers (id, seller)")
	f.execute("CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION feed WITH (connect = false, slot_name = NONE)")
	f.execute("INSERT INTO pg_subscription_rel SELECT oid, 'offers'::regclass, 'r' FROM pg_subscription")
	f.config.Tables = []config.PostgresTable{offerTable}
	for _, test := range []struct {
		identity, expectedKey string
		isManual              bool
	}{{"DEFAULT", "offers_pkey", false}, {"USING INDEX offer_key", "offer_key", false}, {"USING INDEX other_key", "other_key", true}} {
		f.execute("ALTER TABLE offers REPLICA IDENTITY " + test.identity)
		problems, err := FindProblems(t.Context(), f.config)
		f.requireNoError(err)
		if err := ApplyStatements(t.Context(), f.config, "", problems); (err != nil) != test.isManual || test.isManual && !strings.Contains(fmt.Sprint(problems), "subscription") {
			t.Errorf("under the identity %s, the problems are %v and the error is %v, expected a manual statement to be %t", test.identity, problems, err, test.isManual)
		}
		f.expectQueryResult(keyQuery, test.expectedKey)
	}
}

func TestReplacementOfThePrimaryKeysColumnRejectsNoUpdate(t *testing.T) {
	f := newFleet(t, offersSchema+"; CREATE TABLE bids (LIKE offers, PRIMARY KEY (id), CONSTRAINT bid_key UNIQUE (product, seller)); ALTER TABLE bids REPLICA IDENTITY USING INDEX bid_key")
	f.config.Tables = []config.PostgresTable{offerTable, {Keys: "bid:<product>:<seller>", Table: "bids", ValueColumn: "price"}}
	f.applyAllStatements()
	f.execute("ALTER TABLE bids DROP CONSTRAINT bid_key; UPDATE bids SET price = 11")
	for _, table := range []string{"offers", "bids"} {
		f.execute("ALTER TABLE " + table + " DROP id, ADD new_id bigserial PRIMARY KEY")
		symptom := f.connect().Exec(t.Context(), "UPDATE "+table+" SET price = 12").Close()
		if f.server.Version < 18 || !hasCode(symptom, "55000") {
			f.requireNoError(symptom)
		}
		if f.server.Version >= 18 {
			knownissue.ExpectFailure(t, symptom)
		}
	}
}

// No deadlock check runs, so the ANALYZE ends only if the set-up cancels the build.
func TestIndexBuildYieldsToATransactionThatWaitsForIt(t *testing.T) {
	f := newFleetAtLeast(t, 18, offersSchema)
	f.config.Tables = []config.PostgresTable{offerTable}
	problems, err := FindProblems(t.Context(), f.config)
	f.requireNoError(err)
	f.execute("ALTER DATABASE " + f.execute("SELECT current_database()") + " SET deadlock_timeout = '1h'")
	importer := f.connect()
	f.executeOn(importer, "BEGIN; SET LOCAL lock_timeout = '60s'; INSERT INTO offers (product, seller) VALUES (2, 2)")
	result := make(chan error, 1)
	go func() { result <- ApplyStatements(t.Context(), f.config, "", problems) }()
	f.waitUntil("the build waits for the import", func() bool {
		return f.execute("SELECT count(*) FROM pg_locks WHERE locktype = 'virtualxid' AND NOT granted") == "1"
	})
	f.executeOn(importer, "ANALYZE offers; COMMIT")
	if err := <-result; !errors.Is(err, errBlockedSession) {
		t.Fatalf("the set-up's error is %v, expected %v", err, errBlockedSession)
	}
	f.applyAllStatements()
	f.expectQueryResult("SELECT count(*) FROM pg_index WHERE NOT indisvalid", "0")
}
