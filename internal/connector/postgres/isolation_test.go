package postgres

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
)

// expectCached checks that key has not left the node's memory, or changed its version, since its last read.
func (f *testFleet) expectCached(key string) {
	f.Helper()
	last, queriedCount := f.lastResults[key], testutil.ToFloat64(f.backend.Metrics.QueriedKeys)
	if result := f.expectValue(key, formatValue(last)); result.Version != last.Version || testutil.ToFloat64(f.backend.Metrics.QueriedKeys) != queriedCount {
		f.Fatalf("%s has version %d from source %d, expected its cached entry at version %d", key, result.Version, result.Source, last.Version)
	}
}

func (f *testFleet) waitForStatus(expected string) {
	f.Helper()
	f.waitUntil("the origin's status has "+expected, func() bool { return strings.Contains(fmt.Sprint(f.backend.CheckAvailable()), expected) })
}

func TestGapsStayWithTheirFamily(t *testing.T) {
	f := startFleet(t, productsSchema+";"+partitionedSchema+"; CREATE TABLE unmapped (id int)", priceTable, itemTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("UPDATE items SET value = 'second'")
	f.expectValue("item:1", "second")
	f.expectValue("item:11", absent)
	f.execute("CREATE TABLE high (LIKE items); INSERT INTO high VALUES (11, 'attached')")
	f.execute("ALTER TABLE items ATTACH PARTITION high DEFAULT")
	f.expectValue("item:11", "attached")
	f.execute("UPDATE items SET value = 'updated'")
	f.expectValue("item:11", "updated")

	open := f.connect()
	f.executeOn(open, "BEGIN; INSERT INTO unmapped VALUES (1)")
	f.execute("TRUNCATE low; ALTER TABLE items ALTER value TYPE text USING upper(value)")
	f.expectValue("item:1", absent)
	f.expectValue("item:11", "UPDATED")
	f.executeOn(open, "COMMIT")

	f.execute("ANALYZE products")
	f.waitUntil("the keys are counted", func() bool { return f.backend.CountKeys() > 0 })
	f.execute("ALTER TABLE items RENAME value TO renamed")
	f.waitForStatus(`family "item": public.items has no column "value"`)
	if keyCount := f.backend.CountKeys(); keyCount != 0 {
		t.Errorf("the key count is %d without one family, expected 0 for unknown", keyCount)
	}
	f.expectCached("price:{1}")
	f.expectRefusal("item:11")
	f.write("price:{2}", "7", frontend.StatusOK)
	f.execute("ALTER TABLE items RENAME renamed TO value")
	f.expectValue("item:11", "UPDATED")
	f.expectCached("price:{1}")
	f.requireNoError(f.export("/export", host.ExportOptions{}))
	f.restartNodeFrom("/export")
	f.expectValue("item:1", absent)
}

func TestLockedTableDelaysNoOtherFamily(t *testing.T) {
	writable := itemTable
	writable.Writes = config.WritesUpdate
	f := startFleet(t, productsSchema+";"+partitionedSchema, priceTable, writable)
	f.expectValue("item:2", absent)
	f.executeOn(f.connect(), "BEGIN; LOCK TABLE items")
	results := f.backend.ReadRows([][]byte{[]byte("item:1"), []byte("price:{1}")}, skipReservation)
	if !strings.Contains(fmt.Sprint(results[0].Err), "locks the table") || string(results[1].Row.Value) != "1.00" {
		t.Fatalf("results are %+v, expected an error that names the lock, and the price", results)
	}
	writes := append(slices.Repeat([]origin.Write{{Key: []byte("item:1"), Value: []byte("x")}}, 3), origin.Write{Key: []byte("price:{1}"), Value: []byte("2")})
	if outcomes := f.backend.ApplyWrites(writes)(); !strings.Contains(outcomes[2].Reason, "locks the table") || outcomes[3].Status != wire.WriteSequenced {
		t.Fatalf("outcomes are %+v, expected refusals that name the lock, and the price's version", outcomes)
	}
}

func TestNewPartitionsAndColumnsAreNoGaps(t *testing.T) {
	f := startFleet(t, partitionedSchema+"; ALTER TABLE items REPLICA IDENTITY FULL; ALTER TABLE low REPLICA IDENTITY FULL",
		config.PostgresTable{Keys: "item:<id>", Table: "items", Columns: []string{"value"}})
	f.expectValue("item:1", `{"value":"first"}`)
	f.expectValue("item:11", absent)
	f.execute("CREATE TABLE high PARTITION OF items FOR VALUES FROM (10) TO (20); ALTER TABLE items ADD password_hash text DEFAULT 'secret'")
	f.execute("INSERT INTO items VALUES (11, 'new')")
	f.expectValue("item:11", `{"value":"new"}`)
	f.execute("UPDATE items SET value = NULL WHERE id = 11; ALTER TABLE low REPLICA IDENTITY DEFAULT")
	f.expectValue("item:11", `{"value":null}`)
	f.expectCached("item:1")
	f.expectGapCount(0)
	f.execute("DROP TABLE high")
	f.expectValue("item:11", absent)
	f.execute("CREATE TABLE high PARTITION OF items DEFAULT; INSERT INTO items VALUES (11, 'truncated'); TRUNCATE high")
	f.expectValue("item:11", absent)
}

// Decoding follows the invisible DDL, which excludes no writer.
func TestInvisibleDDLThatALaterCommitOvertakes(t *testing.T) {
	t.Parallel()
	for statement, final := range map[string]string{"ALTER PUBLICATION lodestar SET (publish = 'insert')": "", "ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'": "happy"} {
		t.Run(statement, func(t *testing.T) {
			f := startFleet(t, "CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE items (id int PRIMARY KEY, value mood); INSERT INTO items VALUES (1, 'sad')", itemTable)
			f.expectValue("item:1", "sad")
			makeVisible := f.commitInvisibly(statement)
			f.execute("UPDATE items SET value = 'glad'")
			time.Sleep(2 * time.Second)
			f.expectValueOrRefusal("item:1", "glad")
			makeVisible()
			f.setUpDatabase()
			f.expectValue("item:1", cmp.Or(final, "glad"))
		})
	}
}

func TestReloadChangesOnlyTheFamiliesThatDiffer(t *testing.T) {
	f := startFleet(t, productsSchema+";"+partitionedSchema, priceTable, catalogTable)
	f.expectValue("catalog:{1}", `{"id":1,"price":1.00,"name":"item 1"}`)
	f.requireNoError(f.export("/export", host.ExportOptions{}))
	f.restartNodeFrom("/export")
	f.expectValue("price:{1}", "1.00")
	f.expectInvalidKey("item:1", "lodestar reload")
	f.expectInvalidKey("price:{01}", "price:{1}")
	narrowed := catalogTable
	narrowed.Columns = []string{"name"}
	f.config.Tables = []config.PostgresTable{itemTable, narrowed, priceTable}
	if err := f.origin.Reload(t.Context(), f.config); !strings.Contains(fmt.Sprint(err), "public.items is not in publication") {
		t.Fatalf("reload before the set-up returned %v, expected it to name the table", err)
	}
	f.setUpDatabase()
	f.requireNoError(f.origin.Reload(t.Context(), f.config))
	f.expectValue("item:1", "first")
	f.expectValue("catalog:{1}", `{"name":"item 1"}`)
	f.execute("UPDATE items SET value = 'second'")
	f.expectValue("item:1", "second")
	f.config.Tables = f.config.Tables[1:]
	f.requireNoError(f.origin.Reload(t.Context(), f.config))
	f.expectCached("price:{1}")
	f.expectInvalidKey("item:1", "lodestar reload")
}

func TestNewTableWaitsUntilAStreamWouldRereadLittleWAL(t *testing.T) {
	f := startFleet(t, productsSchema+";"+partitionedSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("CREATE DATABASE other")
	holder, err := pgconn.Connect(t.Context(), f.server.GetURL()+"&dbname=other")
	f.requireNoError(err)
	defer closeConnection(holder)
	f.executeOn(holder, "BEGIN; CREATE TABLE keeps_the_slot_back ()")
	for range maxRereadBytes>>24 + 2 {
		f.execute("UPDATE items SET value = value; SELECT pg_switch_wal()")
	}
	f.config.Tables = append(f.config.Tables, itemTable)
	f.setUpDatabase()
	f.requireNoError(f.origin.Reload(t.Context(), f.config))
	f.waitForStatus("until a new replication stream")
	for range 5 {
		f.expectCached("price:{1}")
	}
	f.expectRefusal("item:1")
	f.executeOn(holder, "COMMIT")
	f.waitUntil("the new family is followed", func() bool {
		f.execute("CHECKPOINT")
		return f.backend.CheckAvailable() == nil
	})
	f.expectValue("item:1", "first")
}

func TestMigrationsBesideAnOpenTransactionKeepOtherFamilies(t *testing.T) {
	f := startFleet(t, productsSchema+"; CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)",
		priceTable, config.PostgresTable{Keys: "item:<id>", Table: "items", Columns: allColumns})
	f.expectValue("price:{1}", "1.00")
	f.expectValue("item:1", `{"id":1}`)
	f.executeOn(f.connect(), "BEGIN; UPDATE products SET price = 5 WHERE id = 2")
	for _, step := range [][2]string{{"VACUUM FULL items", `{"id":1}`}, {"ALTER TABLE items ADD size int", `{"id":1,"size":null}`}, {"TRUNCATE items", absent}} {
		f.execute(step[0])
		f.expectValue("item:1", step[1])
		f.expectCached("price:{1}")
	}
}
