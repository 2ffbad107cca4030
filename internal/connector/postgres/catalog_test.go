package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

const partitionedSchema = `
	CREATE TABLE items (id int PRIMARY KEY, value text) PARTITION BY RANGE (id);
	CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (10);
	INSERT INTO items VALUES (1, 'first')`

var itemTable = config.PostgresTable{Keys: "item:*", Table: "items", KeyColumn: "id", ValueColumn: "value"}

func TestUnloggedPartitionIsRefused(t *testing.T) {
	f := startFleet(t, partitionedSchema, itemTable)
	f.expectValue("item:1", "first")
	f.execute("ALTER TABLE low SET UNLOGGED")
	time.Sleep(time.Second)
	f.submit(frontend.Request{Key: []byte("item:1"), IsStrict: true})
	f.execute("UPDATE items SET value = 'second'")
	time.Sleep(2 * time.Second)
	f.expectRefusal("item:1")
	f.execute("ALTER TABLE low SET LOGGED")
	f.expectValue("item:1", "second")
}

// No marker runs while the partition is attached.
func TestRowsOfABrieflyAttachedPartitionAreNotServed(t *testing.T) {
	f := startFleet(t, partitionedSchema+"; CREATE TABLE high (LIKE items); INSERT INTO high VALUES (11, 'attached')", itemTable)
	f.expectValue("item:1", "first")
	resume := f.pauseBackend("state = 'idle' AND query LIKE '%''marker%'")
	f.execute("ALTER TABLE items ATTACH PARTITION high DEFAULT")
	isServed := make(chan bool)
	go func() {
		row, err := f.readAtOrigin("item:11")
		isServed <- err == nil && row.Kind == keyspace.KindValue
	}()
	time.Sleep(300 * time.Millisecond)
	f.execute("ALTER TABLE items DETACH PARTITION high")
	resume()
	if <-isServed {
		t.Fatal("the origin returned the partition's row, expected an absent key or an error")
	}
	f.expectValue("item:11", absent)
}

func TestSwappedNamesAfterADroppedColumn(t *testing.T) {
	t.Parallel()
	const drop = "ALTER TABLE products DROP unused;"
	updateAs := func(column string) string {
		swap := fmt.Sprintf("ALTER TABLE products RENAME price TO kept; ALTER TABLE products RENAME %[1]s TO price; ALTER TABLE products RENAME kept TO %[1]s;", column)
		return swap + "UPDATE products SET " + column + " = 150, price = 70;" + swap
	}
	// The name price is at the index that the column has before the drop, or after it.
	for name, statements := range map[string]string{"drop first": drop + updateAs("cost"), "drop last": updateAs("unused") + drop} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, "CREATE TABLE products (id int PRIMARY KEY, unused int, price int, cost int); INSERT INTO products VALUES (1, 0, 100, 60)", priceTable)
			f.expectValue("price:{1}", "100")
			f.execute(statements)
			f.expectOnlyAGap("price:{1}", "100", "150")
		})
	}
}

// PostgreSQL 15.5 and 16.1 send NULL for the default in the old row.
func TestAddedDefaultThatBecomesNull(t *testing.T) {
	f := startFleet(t, productsSchema+"; ALTER TABLE products REPLICA IDENTITY FULL, ADD stock int DEFAULT 5",
		config.PostgresTable{Keys: "stock:*", Table: "products", KeyColumn: "id", ValueColumn: "stock"})
	f.expectValue("stock:1", "5")
	f.execute("UPDATE products SET stock = NULL")
	f.expectValue("stock:1", absent)
}

func TestFunctionsOnTheSearchPathAreNotCalled(t *testing.T) {
	var schema strings.Builder
	for _, signature := range []string{"concat_ws(text, text, text, bool)", "concat_ws(text, text, text, pg_snapshot, text)", "num_nonnulls(numeric)"} {
		fmt.Fprintf(&schema, "CREATE FUNCTION %s RETURNS text LANGUAGE plpgsql AS $$BEGIN PERFORM nextval('public.calls'); RETURN ''; END$$;", signature)
	}
	f := startFleet(t, schema.String()+productsSchema+`;
		CREATE SEQUENCE calls; CREATE TABLE audit (id int);
		CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (1); RETURN NULL; END';
		CREATE TRIGGER record AFTER UPDATE ON products FOR EACH ROW EXECUTE FUNCTION record()`, priceTable)
	f.write("price:{1}", "2", frontend.StatusOK)
	f.write("price:{1}", absent, frontend.StatusOK)
	if result := f.execute("SELECT ROW(is_called, (SELECT count(*) FROM audit)) FROM calls"); result != "(f,2)" {
		t.Fatalf("(is_called, audit rows) is %s, expected no call, and that the trigger found its table twice", result)
	}
}

func TestDroppedColumnBesideUpdatesIsNoGap(t *testing.T) {
	f := startFleet(t, "CREATE TABLE items (unmapped int, id int PRIMARY KEY, value text, views int); INSERT INTO items VALUES (0, 1, 'first', 0)", itemTable)
	f.expectValue("item:1", "first")
	resume := f.pauseBackend("state = 'idle' AND query LIKE '%''marker%'")
	for _, statement := range []string{"UPDATE items SET views = 1", "ALTER TABLE items DROP unmapped", "UPDATE items SET views = 2, value = 'second'"} {
		f.execute(statement)
	}
	resume()
	f.expectValue("item:1", "second")
	f.expectGapCount(0)
}

// The old tuple has the changed identity column, and NULL for the value.
func TestNullInAnOldTupleIsUnreliable(t *testing.T) {
	f := startFleet(t, "CREATE TABLE items (id int UNIQUE, shelf int, value text, PRIMARY KEY (id, shelf)); INSERT INTO items VALUES (1, 1, 'first')", itemTable)
	f.expectValue("item:1", "first")
	f.execute("UPDATE items SET shelf = 2, value = NULL")
	f.expectValue("item:1", absent)
}
