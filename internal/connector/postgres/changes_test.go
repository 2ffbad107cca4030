package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/testsize"
)

func TestVersionsRiseThroughEveryKindOfChange(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable, catalogTable)
	if first, missing := f.expectValue("price:{42}", "42.00"), f.expectValue("price:{200}", absent); first.Version != 1 || missing.Version != 0 {
		t.Fatalf("versions are %d and %d, expected 1 and 0", first.Version, missing.Version)
	}
	f.expectValue("catalog:{42}", `{"id":42,"price":42.00,"name":"item 42"}`)
	for _, step := range []struct{ statement, price, movedPrice string }{
		{"UPDATE products SET price = 1 WHERE id = 42", "1.00", absent},
		{"BEGIN; UPDATE products SET price = 2; ROLLBACK", "1.00", absent},
		{"BEGIN; UPDATE products SET price = 3 WHERE id = 42; SAVEPOINT s; DELETE FROM products; ROLLBACK TO s; COMMIT", "3.00", absent},
		{"UPDATE products SET price = NULL WHERE id = 42", absent, absent},
		{"UPDATE products SET price = 4 WHERE id = 42", "4.00", absent},
		{"DELETE FROM products WHERE id = 42", absent, absent},
		{"INSERT INTO products VALUES (42, 5)", "5.00", absent},
		{"UPDATE products SET id = 200 WHERE id = 42", absent, "5.00"},
		{"UPDATE products SET id = 42 WHERE id = 200; INSERT INTO products VALUES (200, 6)", "5.00", "6.00"},
		{"SELECT pg_logical_emit_message(true, 'lodestar', 'marker 9'), pg_logical_emit_message(false, 'other', '')", "5.00", "6.00"},
	} {
		f.execute(step.statement)
		f.expectValue("price:{42}", step.price)
		f.expectValue("price:{200}", step.movedPrice)
	}
	f.expectGapCount(0)
	f.execute("TRUNCATE products; INSERT INTO products VALUES (200, 7)")
	f.expectValue("price:{42}", absent)
	f.expectValue("price:{200}", "7.00")
	f.execute("INSERT INTO products VALUES (42, 8)")
	f.expectValue("price:{42}", "8.00")
}

func TestOnlyTheLastStateOfATransactionIsPublished(t *testing.T) {
	f := startFleet(t, productsSchema+"; ALTER TABLE products REPLICA IDENTITY FULL", priceTable)
	before := f.expectValue("price:{1}", "1.00")
	f.execute("UPDATE products SET name = 'renamed'")
	if after := f.expectValue("price:{1}", "1.00"); after.Version != before.Version {
		t.Fatalf("version is %d after a change of another column, expected %d", after.Version, before.Version)
	}
	f.execute("UPDATE products SET price = 0; UPDATE products SET price = -1 WHERE id = 100; UPDATE products SET price = id + 1")
	f.expectValue("price:{100}", "101.00")
	if result := f.write("price:{1}", "9", frontend.StatusOK); result.Version != 102 {
		t.Fatalf("version is %d, expected 102 after 100 records", result.Version)
	}
}

func TestTransactionsApplyInCommitOrder(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	first := f.connect()
	f.executeOn(first, "BEGIN; UPDATE products SET price = 10 WHERE id = 1")
	f.execute("UPDATE products SET price = 20 WHERE id = 2")
	f.expectValue("price:{1}", "1.00")
	f.expectValue("price:{2}", "20.00")
	f.executeOn(first, "UPDATE products SET price = 30 WHERE id = 2; COMMIT")
	f.expectValue("price:{1}", "10.00")
	f.expectValue("price:{2}", "30.00")
}

func TestPreparedTransactionsApplyAtTheirCommit(t *testing.T) {
	f := newFleet(t, productsSchema, "max_prepared_transactions = 2").start(priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("BEGIN; UPDATE products SET price = 10 WHERE id = 1; PREPARE TRANSACTION 'committed'")
	f.execute("BEGIN; UPDATE products SET price = 20 WHERE id = 2; PREPARE TRANSACTION 'aborted'")
	f.execute("UPDATE products SET price = 30 WHERE id = 3; CHECKPOINT")
	f.expectValue("price:{3}", "30.00")
	f.expectValue("price:{1}", "1.00")
	f.stopOrigin()
	f.execute("COMMIT PREPARED 'committed'")
	f.execute("ROLLBACK PREPARED 'aborted'")
	f.startOrigin()
	f.expectValue("price:{1}", "10.00")
	f.expectValue("price:{2}", "2.00")
	f.expectGapCount(0)
}

func TestUnchangedToastColumnKeepsItsValue(t *testing.T) {
	f := startFleet(t, `
		CREATE TABLE pages (id int PRIMARY KEY, views int, body text);
		ALTER TABLE pages ALTER body SET STORAGE EXTERNAL;
		INSERT INTO pages VALUES (1, 0, repeat('x', 100000))`,
		config.PostgresTable{Keys: "page:*", Table: "pages", KeyColumn: "id", Columns: allColumns}, config.PostgresTable{Keys: "body:*", Table: "pages", KeyColumn: "id", ValueColumn: "body"})
	body := strings.Repeat("x", 100_000)
	f.expectValue("body:1", body)
	f.execute("UPDATE pages SET views = 1, id = 2")
	f.expectValue("page:2", `{"id":2,"views":1,"body":"`+body+`"}`)
	f.expectValue("body:2", body)
	f.expectValue("body:1", absent)
	f.expectGapCount(0)
}

func TestOversizedValueIsRefusedWithItsCause(t *testing.T) {
	f := startFleet(t, "CREATE TABLE pages (id int PRIMARY KEY, body text); INSERT INTO pages VALUES (1, repeat('x', 1048577)), (2, '')",
		config.PostgresTable{Keys: "body:*", Table: "pages", KeyColumn: "id", ValueColumn: "body"})
	f.expectValue("body:2", "")
	f.execute("UPDATE pages SET body = repeat('x', 1048577) WHERE id = 2")
	f.expectValue("body:3", absent)
	for _, key := range []string{"body:1", "body:2"} {
		f.waitUntil("the refusal names the limit", func() bool {
			return strings.Contains(f.expectRefusal(key).Reason, "exceeds the limit of 1048576 bytes")
		})
	}
	f.execute("UPDATE pages SET body = 'short'")
	f.expectValue("body:2", "short")
}

func TestDecodedAndQueriedValuesAreEqual(t *testing.T) {
	const row = `'2024-02-29 12:00+02', '1 day 2 hours', 0.1::float8 + 0.2, 'NaN', true, '{"a": [1]}', '\x00ff', '{1,2}', 'sad', E'"\\\n é', NULL`
	f := startFleet(t, `
		ALTER DATABASE postgres SET TimeZone = 'Asia/Tokyo'; ALTER DATABASE postgres SET DateStyle = 'German';
		ALTER DATABASE postgres SET bytea_output = 'escape'; ALTER DATABASE postgres SET extra_float_digits = -3;
		CREATE TYPE mood AS ENUM ('sad');
		CREATE TABLE t (at timestamptz, span interval, f float8, n numeric, b bool, j jsonb, raw bytea, list int[], m mood, s text, z int,
			id uuid UNIQUE, doubled int GENERATED ALWAYS AS (z * 2) STORED);
		ALTER TABLE t REPLICA IDENTITY FULL;
		DO $$BEGIN IF current_setting('server_version_num')::int < 180000 THEN
			CREATE PUBLICATION lodestar FOR TABLE t;
		ELSE
			CREATE PUBLICATION lodestar FOR TABLE t WITH (publish_generated_columns = stored);
		END IF; END$$;
		INSERT INTO t VALUES (`+row+`, '00000000-0000-0000-0000-00000000000a')`,
		config.PostgresTable{Keys: "row:*", Table: "t", KeyColumn: "id", Columns: allColumns, Writes: config.WritesAll}, config.PostgresTable{Keys: "raw:*", Table: "t", KeyColumn: "id", ValueColumn: "raw"})
	const prefix = "00000000-0000-0000-0000-00000000000"
	getExpected := func(id string) string {
		return `{"id":"` + id + `","at":"2024-02-29 10:00:00+00","span":"1 day 02:00:00","f":0.30000000000000004,"n":"NaN","b":true,` +
			`"j":{"a": [1]},"raw":"\\x00ff","list":"{1,2}","m":"sad","s":"\"\\\n é","z":null}`
	}
	f.execute("INSERT INTO t VALUES (" + row + ", '" + prefix + "b'), (" + row + ", NULL)")
	f.write("row:"+prefix+"c", getExpected(prefix+"c"), frontend.StatusOK)
	for _, id := range []string{prefix + "a", prefix + "b", prefix + "c"} {
		f.expectValue("row:"+id, getExpected(id))
		f.expectValue("raw:"+id, "\x00\xff")
	}
	f.expectInvalidKey("raw:"+prefix+"A", "raw:"+prefix+"a")
}

func TestEachRowHasOneKey(t *testing.T) {
	f := startFleet(t, productsSchema+`;
		CREATE SCHEMA "Odd ""schema";
		CREATE TABLE "Odd ""schema"."t; DROP TABLE products" ("the ""key" varchar(24) PRIMARY KEY, "value'" text);
		INSERT INTO "Odd ""schema"."t; DROP TABLE products" VALUES ('NULL', 'a'), (E'"},\\'' OR true --', 'b'), ('', 'c')`,
		priceTable, config.PostgresTable{Keys: "odd:*", Table: `"Odd ""schema"."t; DROP TABLE products"`, KeyColumn: `the "key`, ValueColumn: "value'", Writes: config.WritesAll})
	for key, expected := range map[string]string{"odd:NULL": "a", `odd:"},\' OR true --`: "b", "odd:": "c"} {
		f.expectValue(key, expected)
		f.write(key, "'); --", frontend.StatusOK)
		f.expectValue(key, "'); --")
	}
	queriedCount := testutil.ToFloat64(f.backend.Metrics.QueriedKeys)
	for key, expected := range map[string]string{
		"price:{042}": "price:{42}", "price:{+42}": "price:{42}", "price:{ 42}": "price:{42}", "price:{-0}": "price:{0}",
		"price:42": "price:{*}", "unmapped:1": `["odd" "price"]`, "plain": `["odd" "price"]`,
	} {
		f.expectInvalidKey(key, expected)
		f.write(key, "1", frontend.StatusInvalid)
	}
	for _, key := range []string{
		"price:{9223372036854775808}", "price:{}",
		"odd:\xff", "odd:a\x00", "odd:NULL" + strings.Repeat(" ", 21),
	} {
		f.expectValue(key, absent)
		f.write(key, "1", frontend.StatusInvalid)
	}
	if count := testutil.ToFloat64(f.backend.Metrics.QueriedKeys); count != queriedCount {
		t.Errorf("%v keys that no row can have were queried, expected none", count-queriedCount)
	}
	f.expectValue("price:{42}", "42.00")
}

func TestMillionRowTransaction(t *testing.T) {
	rowCount := 1_000_000
	if testing.Short() || testsize.IsRaceEnabled {
		rowCount = 150_000 // It still spills.
	}
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute(fmt.Sprintf(`
		UPDATE products SET price = 0;
		INSERT INTO products SELECT id, 1 FROM generate_series(101, %d) id;
		UPDATE products SET price = 2 WHERE id <= 200`, rowCount))
	f.waitWhileOriginAdvances(func() bool { return int(f.getCommittedIndex()) >= rowCount })
	f.expectValue("price:{1}", "2.00")
	f.expectValue("price:{200}", "2.00")
	f.expectValue(fmt.Sprintf("price:{%d}", rowCount), "1.00")
	if result := f.write("price:{1}", "3", frontend.StatusOK); int(result.Version) != rowCount+2 {
		t.Errorf("version is %d, expected %d after a record for each row", result.Version, rowCount+2)
	}
	if names, err := f.disk.List("/origin/scratch"); err != nil || len(names) != 0 {
		t.Errorf("scratch directory has %v, %v, expected to exist and be empty", names, err)
	}
}

func TestReadsAreRefusedWhileDecodingIsBehind(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("UPDATE products SET price = 20 WHERE id = 2")
	f.expectValue("price:{2}", "20.00")
	resume := f.pauseBackend("backend_type = 'walsender'")
	f.execute("UPDATE products SET price = 99")
	time.Sleep(2 * time.Second)
	f.expectRefusal("price:{1}")
	if rows, err := f.attemptReadAtOrigin("price:{2}"); err == nil {
		t.Fatalf("ReadRows = %+v, expected an error", rows)
	}
	resume()
	f.expectValue("price:{1}", "99.00")
	f.expectValue("price:{2}", "99.00")
	f.expectGapCount(0)
}

func TestCommitThatIsVisibleBeforeItIsFlushed(t *testing.T) {
	f := newFleet(t, productsSchema, "wal_writer_delay = 10s", "synchronous_commit = off").start(priceTable)
	for price := range 5 {
		f.execute(fmt.Sprintf("UPDATE products SET price = %d", price))
		f.expectValue("price:{7}", fmt.Sprint(price, ".00"))
	}
}

func TestIdleTablesKeepNoWAL(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.stopNode() // No head query asks for a marker.
	end := f.execute("CREATE TABLE unmapped AS SELECT generate_series(1, 300000); SELECT pg_current_wal_insert_lsn()")
	f.waitUntil("the slot has passed the unmapped changes", func() bool {
		return f.execute("CHECKPOINT; SELECT restart_lsn > '"+end+"' FROM pg_replication_slots") == "t"
	})
	f.waitUntil("the metric shows a small lag", func() bool {
		lag := testutil.ToFloat64(f.connector.metrics.slotLagBytes)
		return lag > 0 && lag < 1<<20
	})
}
