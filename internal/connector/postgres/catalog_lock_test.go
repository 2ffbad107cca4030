package postgres

import (
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

const (
	labelledItemsSchema = productsSchema + `; CREATE TYPE mood AS ENUM ('sad', 'glad');
		CREATE TABLE items (id int PRIMARY KEY, value mood); INSERT INTO items SELECT generate_series(1, 4), 'sad'`
	swapLabelsStatement = `ALTER TYPE mood RENAME VALUE 'sad' TO 'other'; ALTER TYPE mood RENAME VALUE 'glad' TO 'sad';
		ALTER TYPE mood RENAME VALUE 'other' TO 'glad'`
	omitUpdatesStatement = "ALTER PUBLICATION lodestar SET (publish = 'insert')"
)

// expectSuspended checks that the origin neither proves nor reads the family of key.
func (f *testFleet) expectSuspended(key string) {
	f.Helper()
	var progress origin.Progress
	f.waitUntil("a marker is applied", func() bool {
		var err error
		progress, err = f.backend.AwaitProgress()
		return err == nil
	})
	if !slices.Contains(progress.LaggingFamilies, string(keyspace.GetFamily([]byte(key)))) {
		f.Fatalf("LaggingFamilies is %q, expected the family of %s", progress.LaggingFamilies, key)
	}
	if row, err := f.attemptReadAtOrigin(key); err == nil {
		f.Fatalf("%s is %q at the origin, expected a refusal", key, row.Value)
	}
}

func TestOlderTransactionDoesNotProlongALockOfACatalogRow(t *testing.T) {
	t.Parallel()
	for _, rows := range []string{"pg_class WHERE oid = 'prices'::regclass", "pg_attribute WHERE attrelid = 'prices'::regclass", "pg_constraint", "pg_enum", "pg_publication"} {
		t.Run(strings.Fields(rows)[0], func(t *testing.T) {
			f := startFleet(t, "ALTER DATABASE postgres SET default_transaction_isolation = serializable;"+currencySchema, currencyTable)
			f.expectValue("price:USD", "1")
			f.executeOn(f.connect(), "BEGIN; DELETE FROM items")
			f.execute("SELECT 1 FROM " + rows + " FOR UPDATE")
			f.write("price:USD", "2", frontend.StatusOK)
			f.execute("BEGIN; SAVEPOINT nested; SELECT 1 FROM " + rows + " FOR SHARE; COMMIT")
			f.write("price:USD", "3", frontend.StatusOK)
			f.expectValue("price:USD", "3")
			f.expectGapCount(0)
		})
	}
}

func TestUnfinishedCatalogChangeSuspendsItsFamilyWithoutAGap(t *testing.T) {
	t.Parallel()
	// The server streams these rows, and so decodes them under the uncommitted DDL.
	const streamedInsert = "; INSERT INTO items SELECT generate_series(100, 60000), 'glad'"
	for name, test := range map[string]struct{ statement, end string }{
		"lock":        {"SELECT 1 FROM pg_enum FOR UPDATE", "COMMIT"},
		"labels":      {swapLabelsStatement + streamedInsert, "ROLLBACK"},
		"publication": {omitUpdatesStatement + streamedInsert, "ROLLBACK"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, labelledItemsSchema, itemTable)
			for _, key := range []string{"item:1", "item:2", "item:3", "item:4"} {
				f.expectValue(key, "sad")
			}
			f.executeOn(f.connect(), "BEGIN; DELETE FROM products")
			conn := f.connect()
			f.executeOn(conn, "BEGIN; "+test.statement)
			f.execute("UPDATE items SET value = 'glad' WHERE id = 1; DELETE FROM items WHERE id = 2")
			f.expectSuspended("item:1")
			f.waitForStatus(errBeingAltered.Error())
			f.executeOn(conn, test.end)
			f.execute("UPDATE items SET value = 'glad' WHERE id = 3")
			f.expectValue("item:1", "glad")
			f.expectValue("item:2", absent)
			f.expectValue("item:3", "glad")
			f.expectCached("item:4")
			f.expectGapCount(0)
		})
	}
}

func TestSuspendedFamilyDelaysNoOther(t *testing.T) {
	f := startFleet(t, labelledItemsSchema, itemTable, priceTable)
	f.expectValue("item:1", "sad")
	f.executeOn(f.connect(), "BEGIN; SELECT 1 FROM pg_enum FOR UPDATE")
	f.expectSuspended("item:1")
	f.write("price:{1}", "7", frontend.StatusOK)
	f.expectValue("price:{2}", "2.00")
	f.waitUntil("a scan has its evidence", func() bool {
		_, err := f.backend.AwaitEvidence()
		return err == nil
	})
}

func TestInvisibleDDLIsNotTakenForALock(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"subtransaction": "SAVEPOINT nested; " + omitUpdatesStatement,
		"multixact":      "SELECT 1 FROM pg_publication FOR SHARE; SAVEPOINT nested; " + omitUpdatesStatement,
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, labelledItemsSchema, itemTable)
			f.expectValue("item:1", "sad")
			makeVisible := f.commitInvisibly("BEGIN; " + statement + "; COMMIT")
			f.execute("UPDATE items SET value = 'glad'")
			f.expectSuspended("item:1")
			makeVisible()
			f.setUpDatabase()
			f.expectValue("item:1", "glad")
		})
	}
}

func TestValueDecodedUnderInvisibleDDLIsNotPublished(t *testing.T) {
	f := startFleet(t, labelledItemsSchema, itemTable)
	f.expectValue("item:5", absent)
	makeVisible := f.commitInvisibly(swapLabelsStatement)
	f.execute("INSERT INTO items VALUES (5, 'glad')")
	f.awaitMarkers()
	f.stopOrigin()
	f.execute("INSERT INTO items VALUES (6, 'glad')")
	f.startOrigin()
	for _, key := range []string{"item:5", "item:6"} {
		f.expectSuspended(key)
		if row, err := f.backend.ReadRow([]byte(key)); err != nil || row.Kind != keyspace.KindInvalidated {
			t.Fatalf("ReadRow(%s) = %q of kind %d, %v, expected an invalidation", key, row.Value, row.Kind, err)
		}
	}
	makeVisible()
	f.expectValue("item:5", "sad")
}

func TestFirstObservationFindsAnAlteredType(t *testing.T) {
	f := newFleet(t, labelledItemsSchema)
	f.executeOn(f.connect(), "BEGIN; "+swapLabelsStatement)
	catalog, err := newCatalogReader(t.Context(), f.connect(), "{public}", f.config.GetSlot())
	f.requireNoError(err)
	seen, err := catalog.observeTablesAndTypes(t.Context(), newMappingSet([]config.PostgresTable{itemTable}))
	f.requireNoError(err)
	if !seen.tables["items"].IsBeingAltered {
		t.Fatal("IsBeingAltered is false, expected true")
	}
}

// The snapshot of a write precedes the DDL for whose lock it waits.
func TestWriteCheckFindsDDLThatItsSnapshotHides(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string]string{
		"transaction":    "",
		"subtransaction": "SAVEPOINT nested; ",
		"multixact":      "SELECT 1 FROM pg_class WHERE oid = 'products'::regclass FOR SHARE; SAVEPOINT nested; ",
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			family := f.getMapping("price")
			write, err := family.ParseWrite(&origin.Write{Key: []byte("price:{1}"), Value: []byte("7")})
			f.requireNoError(err)
			check := family.BuildWriteStatements(write).Check
			migration, writer := f.connect(), f.connect()
			// A later commit moves the migration from beyond the snapshot's xmax into its xip_list.
			for _, laterStatement := range []string{"SELECT", "SELECT pg_current_xact_id()"} {
				f.executeOn(migration, "BEGIN; "+prefix+"ALTER TABLE products ENABLE ROW LEVEL SECURITY")
				f.requireNoError(writer.Exec(t.Context(), laterStatement).Close())
				f.executeOn(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
				f.executeOn(migration, "COMMIT")
				err := writer.ExecParams(t.Context(), check.Text, write.Arguments[:1], check.Types, nil, nil).Read().Err
				if failure := getStatementError(err); failure == nil || mapping.FindRollback(failure.Code, failure.Message) != mapping.RollbackChangedDefinition {
					t.Fatalf("the check after %q returned %v, expected %q", laterStatement, err, mapping.RollbackChangedDefinition)
				}
				f.executeOn(writer, "ROLLBACK; ALTER TABLE products DISABLE ROW LEVEL SECURITY")
			}
		})
	}
}
