package postgres

import (
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
)

// A decoded NULL of this table's value is a plain invalidation.
const addedValueSchema = `CREATE TABLE items (id int PRIMARY KEY, title text) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF items DEFAULT;
	INSERT INTO items VALUES (1), (2); ALTER TABLE items ADD value text DEFAULT 'added'`

var writableItemTable = config.PostgresTable{Keys: "item:<id>", Table: "items", ValueColumn: "value", Writes: config.WritesAll}

func TestDeleteOfAKeyThatAnInvalidationLeftAbsent(t *testing.T) {
	f := startFleet(t, addedValueSchema, writableItemTable)
	f.expectValue("item:1", "added")
	deletion := origin.Write{Key: []byte("item:1"), IsDelete: true}
	for index, outcome := range f.backend.ApplyWrites([]origin.Write{deletion, deletion})() {
		if outcome.Status != wire.WriteSequenced || outcome.Existed != (index == 0) {
			t.Fatalf("outcome %d is %+v, expected an acknowledgement, with Existed only for the first", index, outcome)
		}
	}
	f.execute("UPDATE items SET value = NULL")
	f.expectValue("item:2", absent)
	f.write("item:2", absent, frontend.StatusOK)
	f.expectValue("item:2", absent)
}

// buildWaitForLockRequest returns a statement that waits, for at most 5 s, until a request in pg_locks that meets condition is waiting.
func buildWaitForLockRequest(condition string) string {
	return `DO $$DECLARE deadline timestamptz = clock_timestamp() + '5 s'; BEGIN
		WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND ` + condition + `) AND clock_timestamp() < deadline LOOP PERFORM pg_sleep(0.001); END LOOP;
		END$$; `
}

// applyAround runs statements while write waits for a lock, and returns its outcome.
func (f *testFleet) applyAround(write origin.Write, lockStatements, statements string) origin.Outcome {
	holder := f.connect()
	f.executeOn(holder, "BEGIN; "+lockStatements)
	result := holder.Exec(f.Context(), buildWaitForLockRequest("true")+statements)
	outcome := f.backend.ApplyWrites([]origin.Write{write})()[0]
	f.requireNoError(result.Close())
	return outcome
}

func TestDeleteIsNoTombstoneOfAnInvalidationThatItsSnapshotMissed(t *testing.T) {
	f := startFleet(t, `CREATE TABLE items (id int PRIMARY KEY, value text); ALTER TABLE items ALTER value SET STORAGE EXTERNAL;
		INSERT INTO items VALUES (2, repeat('x', 10000));
		CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET LOCAL lock_timeout = 0; PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
		CREATE TRIGGER wait_for_lock AFTER DELETE ON items EXECUTE FUNCTION wait_for_lock()`, writableItemTable)
	f.expectValue("item:1", absent)
	// The update leaves the TOAST value unchanged, so it is a plain invalidation.
	f.applyAround(origin.Write{Key: []byte("item:1"), IsDelete: true}, "SELECT pg_advisory_xact_lock(1)", "UPDATE items SET id = 1; COMMIT")
	f.expectValue("item:1", f.execute("SELECT value FROM items"))
}

func TestSetOfARowThatIsBeingReplacedIsRefused(t *testing.T) {
	updatable := priceTable
	updatable.Writes = config.WritesUpdate
	f := startFleet(t, productsSchema, updatable)
	f.write("price:{1}", "2", frontend.StatusOK)
	outcome := f.applyAround(origin.Write{Key: []byte("price:{1}"), Value: []byte("3")}, "DELETE FROM products WHERE id = 1; INSERT INTO products VALUES (1, 5)", "COMMIT")
	if outcome.Status != wire.WriteRefused {
		t.Fatalf("outcome is %+v, expected a refusal", outcome)
	}
	f.expectValue("price:{1}", "5.00")
}

// The first write delays the second until the migration has its first lock.
func TestWriteDoesNotDeadlockWithAMigrationThatUpgradesItsLock(t *testing.T) {
	f := startFleet(t, productsSchema+";"+addedValueSchema, priceTable, writableItemTable)
	f.write("price:{1}", "2", frontend.StatusOK)
	migration := f.connect()
	f.executeOn(migration, "BEGIN; DELETE FROM items")
	result := migration.Exec(t.Context(), buildWaitForLockRequest("true")+"LOCK products IN SHARE MODE; "+
		buildWaitForLockRequest("locktype = 'relation'")+"ALTER TABLE products ADD note text; COMMIT")
	f.backend.ApplyWrites([]origin.Write{{Key: []byte("item:1"), Value: []byte("x")}, {Key: []byte("price:{1}"), Value: []byte("3")}})()
	f.requireNoError(result.Close())
}

func TestTimeoutOfAWritesTableLockRefusesOnlyThatWrite(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]string{"plain": "", "probed": "; CREATE RULE announce AS ON UPDATE TO products DO NOTIFY changes"} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema+";"+addedValueSchema+rule+`;
				CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET LOCAL lock_timeout = 0; PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
				CREATE TRIGGER wait_for_lock AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION wait_for_lock()`, priceTable, writableItemTable)
			f.write("price:{1}", "2", frontend.StatusOK)
			holder := f.connect()
			f.executeOn(holder, "BEGIN; SELECT pg_advisory_lock(1)")
			result := holder.Exec(t.Context(), buildWaitForLockRequest("true")+"LOCK products IN SHARE MODE; SELECT pg_advisory_unlock(1)")
			outcomes := f.backend.ApplyWrites([]origin.Write{
				{Key: []byte("item:1"), Value: []byte("x")}, {Key: []byte("price:{1}"), Value: []byte("3")}, {Key: []byte("item:2"), Value: []byte("y")},
			})()
			if f.requireNoError(result.Close()); outcomes[1].Status != wire.WriteRefused {
				t.Fatalf("outcome is %+v, expected a refusal", outcomes[1])
			}
			f.expectValue("item:2", "y")
		})
	}
}

// The first write delays the second until the migration has its first lock.
func TestWriteDoesNotDeadlockWithAMigrationOfItsPartition(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]origin.Write{
		"update": {Key: []byte("item:1"), Value: []byte("x")},
		"insert": {Key: []byte("item:2"), Value: []byte("x")},
		"delete": {Key: []byte("item:1"), IsDelete: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema+";"+twoPartitionsSchema+"; DELETE FROM items WHERE id = 2", priceTable, writableItemTable)
			f.write("price:{1}", "2", frontend.StatusOK)
			migration := f.connect()
			f.executeOn(migration, "BEGIN; DELETE FROM products")
			result := migration.Exec(t.Context(), buildWaitForLockRequest("true")+"LOCK low IN SHARE MODE; "+
				buildWaitForLockRequest("locktype = 'relation'")+"ALTER TABLE low ADD CHECK (id >= 0); COMMIT")
			f.backend.ApplyWrites([]origin.Write{{Key: []byte("price:{1}"), Value: []byte("3")}, write})()
			f.requireNoError(result.Close())
		})
	}
}

func TestWritesToAPartitionedTableWithARuleWhileAPartitionIsLocked(t *testing.T) {
	f := startFleet(t, twoPartitionsSchema+"; CREATE RULE announce AS ON UPDATE TO items DO NOTIFY changes", writableItemTable)
	f.write("item:1", absent, frontend.StatusOK)
	f.executeOn(f.connect(), "BEGIN; LOCK high IN SHARE MODE")
	if outcome := f.backend.ApplyWrites([]origin.Write{{Key: []byte("item:1000"), Value: []byte("x")}})()[0]; outcome.Status != wire.WriteRefused {
		t.Fatalf("outcome is %+v, expected a refusal", outcome)
	}
	for _, value := range []string{"inserted", "updated"} {
		f.write("item:1", value, frontend.StatusOK)
		f.expectValue("item:1", value)
	}
}
