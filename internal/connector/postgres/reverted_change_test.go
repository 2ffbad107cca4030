package postgres

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// Each transaction restores the names and types in the catalogs, so no marker sees its schema.
func TestRevertedSchemaChangesAreGaps(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TYPE mood AS ENUM ('sad', 'glad');
		CREATE TABLE moods (earlier mood DEFAULT 'sad', id int PRIMARY KEY, value mood, later mood DEFAULT 'sad');
		ALTER TABLE moods REPLICA IDENTITY FULL;
		INSERT INTO moods (id, value) VALUES (1, 'sad')`
	swapWith := func(column string) string {
		return fmt.Sprintf(`ALTER TABLE moods RENAME value TO kept; ALTER TABLE moods RENAME %[1]s TO value; UPDATE moods SET kept = 'glad';
			ALTER TABLE moods RENAME value TO %[1]s; ALTER TABLE moods RENAME kept TO value`, column)
	}
	for name, statements := range map[string]string{
		"unique index": `ALTER TABLE moods DROP CONSTRAINT moods_pkey; INSERT INTO moods (id, value) VALUES (1, 'glad');
			DELETE FROM moods WHERE value = 'sad'; ALTER TABLE moods ADD PRIMARY KEY (id)`,
		"enum label":     "ALTER TYPE mood RENAME VALUE 'glad' TO 'other'; UPDATE moods SET value = 'other'; ALTER TYPE mood RENAME VALUE 'other' TO 'glad'",
		"earlier column": swapWith("earlier"),
		"later column":   swapWith("later"),
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, schema, config.PostgresTable{Keys: "mood:*", Table: "moods", KeyColumn: "id", ValueColumn: "value"})
			f.expectValue("mood:1", "sad")
			f.execute(statements)
			f.expectOnlyAGap("mood:1", "sad", "glad")
		})
	}
}

const migration = "UPDATE products SET price = 5 WHERE id = 1; ALTER TABLE products ALTER price TYPE numeric(10, 2) USING price * 100"

func TestValueThatAMigrationRewritesIsNeverPublished(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute(migration)
	f.expectOnlyAGap("price:{1}", "1.00", "500.00")
}

func TestMigrationBetweenMarkersIsNeverPublished(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	resume := f.pauseBackend("state = 'idle' AND query LIKE '%''marker%'")
	f.execute(migration)
	f.waitUntil("the origin has a record", func() bool { return f.getCommittedIndex() > 0 })
	resume()
	f.expectOnlyAGap("price:{1}", "1.00", "500.00")
}

// Markers commit after the migration here, but their snapshots do not include it.
func TestInvisibleSchemaChangeIsOneGap(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]struct{ statement, expected string }{
		"migration":  {migration, "500.00"},
		"truncation": {"TRUNCATE products", absent},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			makeVisible := f.commitInvisibly(change.statement)
			time.Sleep(time.Second)
			makeVisible()
			f.expectOnlyAGap("price:{1}", "1.00", change.expected)
		})
	}
}

// The catalogs are the same before and after each transaction.
func TestRevertedPartitionChangesAreGaps(t *testing.T) {
	t.Parallel()
	const schema = `
		CREATE TABLE items (id int UNIQUE, value text, serial int) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF items (PRIMARY KEY (serial)) FOR VALUES FROM (0) TO (10);
		ALTER TABLE items REPLICA IDENTITY FULL; ALTER TABLE low REPLICA IDENTITY FULL;
		INSERT INTO items VALUES (1, 'first', 1);
		CREATE TABLE notes (id int PRIMARY KEY, value text); INSERT INTO notes VALUES (1, 'first');
		CREATE TABLE unmapped (LIKE notes) PARTITION BY RANGE (id);
		CREATE PUBLICATION lodestar FOR TABLE unmapped WITH (publish_via_partition_root = true)`
	for name, change := range map[string]struct{ statements, key, initial, final string }{
		"temporary partition": {`CREATE TABLE high PARTITION OF items FOR VALUES FROM (10) TO (20);
			INSERT INTO items VALUES (11, 'dropped', 2); DROP TABLE high`, "item:11", absent, absent},
		"identity of a partition": {`ALTER TABLE low REPLICA IDENTITY DEFAULT; DELETE FROM items;
			ALTER TABLE low REPLICA IDENTITY FULL`, "item:1", "first", absent},
		"temporary parent": {`ALTER TABLE unmapped ATTACH PARTITION notes DEFAULT; UPDATE notes SET value = 'second';
			ALTER TABLE unmapped DETACH PARTITION notes`, "note:1", "first", "second"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, schema,
				config.PostgresTable{Keys: "item:*", Table: "items", KeyColumn: "id", ValueColumn: "value"}, config.PostgresTable{Keys: "note:*", Table: "notes", KeyColumn: "id", ValueColumn: "value"})
			f.expectValue(change.key, change.initial)
			f.execute(change.statements)
			f.expectValue(change.key, change.final)
			f.expectOnlyAGap(change.key, change.initial, change.final)
		})
	}
}

// The queries run in the renaming transaction, as if it had committed and been reverted before the next marker.
func TestQueryRejectsRenamedTablesAndColumns(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	s := f.connector.session.Load()
	for statements, expected := range map[string]error{
		"SELECT 1": nil,
		"ALTER TABLE products RENAME price TO kept; ALTER TABLE products RENAME name TO price": cdc.ErrSchemaChanged,
		"ALTER TABLE products RENAME TO kept; CREATE TABLE products (LIKE kept)":               cdc.ErrSchemaChanged,
	} {
		conn := f.connect()
		f.executeOn(conn, "BEGIN; "+statements)
		catalog, err := newCatalogReader(t.Context(), conn, s.searchPath, f.config.GetSlot())
		f.requireNoError(err)
		query := cdc.KeyQuery{Family: f.backend.GetFamilies()["price"], Keys: [][]string{{"1"}}}
		if _, err := (&reader{session: s, catalog: catalog}).ReadKeys(query, func(origin.Write) {}); !errors.Is(err, expected) {
			t.Errorf("query after %s = %v, expected %v", statements, err, expected)
		}
		closeConnection(conn)
	}
}

func TestChangedMonetaryLocaleIsAGap(t *testing.T) {
	f := startFleet(t, "CREATE TABLE fees (id int PRIMARY KEY, value money); INSERT INTO fees VALUES (1, 1)",
		config.PostgresTable{Keys: "fee:*", Table: "fees", KeyColumn: "id", ValueColumn: "value"})
	f.expectValue("fee:1", "$1.00")
	f.execute("ALTER SYSTEM SET lc_monetary = 'POSIX'") // Every system has it. Others print other symbols and scales.
	f.execute("SELECT pg_reload_conf()")
	f.waitUntil("the gap is committed", func() bool { return f.getCommittedIndex() > 0 })
	f.expectOnlyAGap("fee:1", "$1.00", "$1.00")
}

// Only new connections get the setting, and another family's recovery opens a new stream.
func TestNewStreamWithAnotherMonetaryLocaleIsAGap(t *testing.T) {
	f := startFleet(t, partitionedSchema+"; CREATE TABLE fees (id int PRIMARY KEY, value money); INSERT INTO fees VALUES (1, 1)",
		itemTable, config.PostgresTable{Keys: "fee:*", Table: "fees", KeyColumn: "id", ValueColumn: "value"})
	before := f.expectValue("fee:1", "$1.00")
	f.execute("ALTER DATABASE postgres SET lc_monetary = 'POSIX'")
	f.execute("CREATE TABLE high (LIKE items)")
	f.execute("DROP TABLE low; ALTER TABLE items ATTACH PARTITION high DEFAULT")
	f.expectValue("item:1", absent)
	if after := f.expectValue("fee:1", "$1.00"); after.Version == before.Version {
		t.Fatalf("version is still %d, expected that of a new generation", after.Version)
	}
}

// The partition stays in the catalogs, but queries of its table omit it.
func TestPartitionWhoseDetachIsPending(t *testing.T) {
	f := startFleet(t, partitionedSchema+"; ALTER TABLE low ADD CHECK (id >= 0 AND id < 10)", itemTable)
	f.execute("UPDATE items SET value = 'second'")
	f.expectValue("item:1", "second")
	reader := f.connect()
	f.executeOn(reader, "BEGIN; TABLE items")
	detacher := f.connect()
	f.executeOn(detacher, "SET lock_timeout = '500ms'")
	if err := detacher.Exec(t.Context(), "ALTER TABLE items DETACH PARTITION low CONCURRENTLY").Close(); !hasCode(err, codeLockNotAvailable) {
		t.Fatalf("DETACH returned %v, expected a lock timeout", err)
	}
	f.executeOn(reader, "COMMIT")
	f.expectValue("item:1", absent)
	f.execute("UPDATE low SET value = 'detached'")
	f.expectValue("item:1", absent)
}

// The parent's row filter omits the change, and with it the description of the table.
func TestTemporaryParentWithARowFilterIsAGap(t *testing.T) {
	f := newFleet(t, productsSchema+"; CREATE TABLE parent (LIKE products INCLUDING ALL) PARTITION BY RANGE (id)").start(priceTable)
	f.execute("ALTER PUBLICATION lodestar ADD TABLE parent WHERE (id > 1)")
	f.expectValue("price:{1}", "1.00")
	f.execute("ALTER TABLE parent ATTACH PARTITION products DEFAULT; UPDATE products SET price = 7 WHERE id = 1; ALTER TABLE parent DETACH PARTITION products")
	f.expectValue("price:{1}", "7.00")
}

func TestDroppingAnEarlierUnmappedColumnIsNoGap(t *testing.T) {
	f := startFleet(t, "CREATE TABLE items (unmapped int, id int PRIMARY KEY, value text, note text); INSERT INTO items VALUES (0, 1, 'first')",
		config.PostgresTable{Keys: "item:*", Table: "items", KeyColumn: "id", ValueColumn: "value"})
	f.expectValue("item:1", "first")
	f.execute("UPDATE items SET value = 'second'")
	f.execute("ALTER TABLE items DROP unmapped")
	f.execute("UPDATE items SET value = 'third'")
	f.expectValue("item:1", "third")
	f.expectGapCount(0)
}
