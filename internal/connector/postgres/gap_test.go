package postgres

import (
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
)

func (f *testFleet) dropSlot() {
	f.waitUntil("the slot is inactive", func() bool { return f.execute("SELECT active FROM pg_replication_slots") == "f" })
	f.execute("SELECT pg_drop_replication_slot('lodestar')")
}

func TestRestartsLoseNothing(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	unchanged := f.expectValue("price:{2}", "2.00")
	faults := []func(update func()){
		func(update func()) {
			f.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'lodestar lodestar'")
			update()
		},
		func(update func()) { f.stopOrigin(); update(); f.startOrigin() },
		func(update func()) {
			update()
			f.requireNoError(f.server.Stop("fast"))
			f.requireNoError(f.server.Resume())
		},
		func(update func()) {
			update()
			f.requireNoError(f.server.Stop("immediate"))
			time.Sleep(2 * time.Second)
			f.expectRefusal("price:{1}")
			f.requireNoError(f.server.Resume())
		},
	}
	price := "1.00"
	for index, inject := range faults {
		f.expectValue("price:{1}", price)
		inject(func() { price = f.execute("UPDATE products SET price = price + 1 WHERE id = 1 RETURNING price") })
		// A change that was applied twice would have a higher version.
		if result := f.expectValue("price:{1}", price); int(result.Version) != index+2 {
			t.Fatalf("version is %d after fault %d, expected %d", result.Version, index, index+2)
		}
		f.expectGapCount(0)
	}
	if result := f.expectValue("price:{2}", "2.00"); result.Version != unchanged.Version || result.Source != frontend.SourceLocal {
		t.Fatalf("an unchanged key has version %d from source %d, expected its cached entry", result.Version, result.Source)
	}
}

// Each fault changes the price of item 1 to 7.00 without a change that the origin can decode.
func TestHiddenChangesAreGaps(t *testing.T) {
	t.Parallel()
	const update = "UPDATE products SET price = 7 WHERE id = 1"
	whileStopped := func(inject func(*testFleet)) func(*testFleet) {
		return func(f *testFleet) {
			f.stopOrigin()
			inject(f)
			f.startOrigin()
		}
	}
	executing := func(statements string) func(*testFleet) { return func(f *testFleet) { f.execute(statements) } }
	for name, inject := range map[string]func(*testFleet){
		"dropped slot": whileStopped(func(f *testFleet) { f.execute(update); f.dropSlot() }),
		"recreated slot": whileStopped(func(f *testFleet) {
			f.execute(update)
			f.dropSlot()
			f.execute("SELECT pg_create_logical_replication_slot('lodestar', 'pgoutput')")
		}),
		"invalidated slot": whileStopped(func(f *testFleet) {
			f.execute(update)
			f.execute("ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'")
			f.execute("SELECT pg_reload_conf()")
			f.waitUntil("the slot is lost", func() bool {
				return f.execute("SELECT pg_switch_wal(); CHECKPOINT; SELECT wal_status FROM pg_replication_slots") == "lost"
			})
		}),
		"changed mapping": whileStopped(func(f *testFleet) {
			f.execute("ALTER TABLE products ADD offer numeric(10, 2) DEFAULT 7")
			f.config.Tables = []config.PostgresTable{{Keys: "price:{*}", Table: "products", KeyColumn: "id", ValueColumn: "offer"}}
		}),
		"recreated publication": whileStopped(func(f *testFleet) {
			f.execute("DROP PUBLICATION lodestar")
			f.execute(update)
			f.setUpDatabase()
		}),
		"rewritten column":   executing("ALTER TABLE products ALTER price TYPE numeric(10, 2) USING 7"),
		"replaced column":    executing("ALTER TABLE products DROP price; ALTER TABLE products ADD price numeric(10, 2) DEFAULT 7"),
		"unpublished table":  executing("ALTER PUBLICATION lodestar DROP TABLE products; " + update + "; ALTER PUBLICATION lodestar ADD TABLE products"),
		"unpublished action": executing("ALTER PUBLICATION lodestar SET (publish = 'insert'); " + update + "; ALTER PUBLICATION lodestar SET (publish = 'insert, update, delete, truncate')"),
		"reduced identity": executing(`CREATE UNIQUE INDEX names ON products (name); ALTER TABLE products REPLICA IDENTITY USING INDEX names;
			DELETE FROM products WHERE id = 1; UPDATE products SET id = 1 WHERE id = 7; ALTER TABLE products REPLICA IDENTITY DEFAULT`),
		"swapped table": executing(`
			CREATE TABLE next (LIKE products INCLUDING ALL); INSERT INTO next VALUES (1, 7); ALTER TABLE next REPLICA IDENTITY FULL;
			ALTER TABLE products RENAME TO previous; ALTER TABLE next RENAME TO products; ALTER PUBLICATION lodestar ADD TABLE products`),
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.write("price:{1}", "5", frontend.StatusOK)
			f.expectValue("price:{1}", "5.00")
			inject(f)
			f.expectValue("price:{1}", "7.00")
			f.expectGapCount(1)
			f.execute("DELETE FROM products")
			f.expectValue("price:{1}", absent)
		})
	}
}

func TestIncompatibleSchemaStopsReadsUntilItIsRepaired(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("ALTER TABLE products RENAME price TO cost; UPDATE products SET cost = 7")
	time.Sleep(2 * time.Second)
	f.expectRefusal("price:{1}")
	f.waitUntil("the origin names the cause", func() bool {
		err := f.backend.CheckAvailable()
		return err != nil && strings.Contains(err.Error(), `has no column "price"`)
	})
	f.execute("ALTER TABLE products RENAME cost TO price")
	f.expectValue("price:{1}", "7.00")
}

func TestHarmlessSchemaChangesAreNoGaps(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	for _, statement := range []string{
		"ALTER TABLE products ADD colour text DEFAULT 'red'", "ALTER TABLE products DROP name", "CREATE INDEX ON products (price)",
		"REINDEX TABLE CONCURRENTLY products", "VACUUM FREEZE ANALYZE", "GRANT SELECT ON products TO PUBLIC", "ALTER TABLE products ALTER price SET NOT NULL",
		"CREATE TABLE other (id int PRIMARY KEY); ALTER PUBLICATION lodestar ADD TABLE other; INSERT INTO other VALUES (1); TRUNCATE other",
	} {
		f.execute(statement)
		f.expectValue("price:{1}", f.execute("UPDATE products SET price = price + 1 WHERE id = 1 RETURNING price"))
	}
	f.expectGapCount(0)
}

func TestOpenTransactionDoesNotDelayRecoveryFromTruncation(t *testing.T) {
	f := startFleet(t, productsSchema+"; CREATE TABLE unmapped (id int)", priceTable)
	f.expectValue("price:{1}", "1.00")
	f.executeOn(f.connect(), "BEGIN; INSERT INTO unmapped VALUES (1)")
	f.execute("TRUNCATE products")
	f.expectValue("price:{1}", absent)
}

// The open transaction's change is not decoded, because it precedes the table's return to the publication.
func TestNewGenerationWaitsForTransactionsThatSawTheOldSchema(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("ALTER PUBLICATION lodestar DROP TABLE products")
	open := f.connect()
	f.executeOn(open, "BEGIN; UPDATE products SET price = 7 WHERE id = 1")
	f.execute("ALTER PUBLICATION lodestar ADD TABLE products")
	time.Sleep(2 * time.Second)
	f.expectRefusal("price:{1}")
	f.executeOn(open, "COMMIT")
	f.expectValue("price:{1}", "7.00")
	f.execute("UPDATE products SET price = 8 WHERE id = 1")
	f.expectValue("price:{1}", "8.00")
}

func TestPartitionsAndEnumLabels(t *testing.T) {
	f := startFleet(t, `
		CREATE TYPE mood AS ENUM ('sad');
		CREATE TABLE moods (id int PRIMARY KEY, value mood[]) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF moods FOR VALUES FROM (0) TO (10);
		CREATE TABLE high (value mood[], id int NOT NULL); ALTER TABLE moods ATTACH PARTITION high FOR VALUES FROM (10) TO (20);
		INSERT INTO moods VALUES (1, '{sad}'), (2, '{sad}')`, config.PostgresTable{Keys: "mood:*", Table: "moods", KeyColumn: "id", ValueColumn: "value"})
	f.expectValue("mood:1", "{sad}")
	f.execute("UPDATE moods SET id = 11 WHERE id = 1")
	f.expectValue("mood:1", absent)
	f.expectValue("mood:11", "{sad}")
	f.expectGapCount(0)
	f.execute("ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'")
	f.expectValue("mood:11", "{glad}")
	f.expectValue("mood:2", "{glad}")
	f.execute("TRUNCATE low")
	f.expectValue("mood:2", absent)
	f.expectValue("mood:11", "{glad}")
	f.execute("ALTER TABLE moods DETACH PARTITION high")
	f.expectValue("mood:11", absent)
}

// Admission resends its waiting reads as soon as the new process listens, which is before that has a session.
func TestFirstReadAfterACleanRestartIsAnswered(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOrigin()
	f.startOrigin()
	if count := f.backend.Permits.GetUsedCount(); count > 1 {
		t.Errorf("%d permits are in use, expected at most that of the one earlier read", count)
	}
	if row, err := f.readAtOrigin("price:{2}"); string(row.Value) != "2.00" {
		t.Errorf("value is %q (%v), expected 2.00", row.Value, err)
	}
}

// A server that shuts down ends its ordinary backends, and then waits for the stream.
func TestShutdownIsNoticedWhileNoMarkerIsDecoded(t *testing.T) {
	f := newFleet(t, productsSchema)
	s := &session{ctx: t.Context(), markerCatalog: &catalogReader{conn: f.connect()}}
	f.requireNoError(s.CheckMarkerConnection())
	f.requireNoError(f.server.Stop("fast"))
	if s.CheckMarkerConnection() == nil {
		t.Fatal("CheckMarkerConnection = nil, expected an error that ends the session")
	}
}
