package postgres

import (
	"errors"
	"fmt"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/verify/knownissue"
)

// The test observes the cause, because the delay depends on the machine. A WAL sender spills only what precedes its start position.
func TestRestartReadsNoOpenTransactionAgain(t *testing.T) {
	f := startFleet(t, productsSchema+"; CREATE TABLE staging (body text)", priceTable)
	f.expectValue("price:{1}", "1.00")
	endLSN := f.executeOn(f.connect(), "BEGIN; INSERT INTO staging SELECT repeat('x', 1000) FROM generate_series(1, 10000); SELECT pg_current_wal_insert_lsn()")
	f.waitUntil("the slot has confirmed the rows", func() bool {
		return f.execute("SELECT confirmed_flush_lsn > '"+endLSN+"' FROM pg_replication_slots") == "t"
	})
	const spillQuery = "SELECT spill_bytes FROM pg_stat_replication_slots"
	before := f.execute(spillQuery)
	f.stopOrigin()
	f.startOrigin()
	f.expectValue("price:{2}", "2.00")
	var symptom error
	if after := f.execute(spillQuery); after != before {
		symptom = fmt.Errorf("the slot's spill_bytes rose from %s to %s, expected no change", before, after)
	}
	knownissue.ExpectFailure(t, symptom)
}

// startFleetWithLockedType returns once a change of the family "seller" needs a type that a transaction has locked, and the lock holder's process ID.
func startFleetWithLockedType(t *testing.T) (*testFleet, uint32) {
	f := startFleet(t, productsSchema+`; CREATE TYPE address AS (city text); CREATE TABLE sellers (id int PRIMARY KEY, name text, home address);
		INSERT INTO sellers VALUES (1, 'first', ROW('city'))`, priceTable, config.PostgresTable{Keys: "seller:<id>", Table: "sellers", ValueColumn: "name"})
	f.expectValue("price:{1}", "1.00")
	f.expectValue("seller:1", "first")
	migration, application := f.connect(), f.connect()
	f.executeOn(application, "SELECT * FROM sellers") // Its backend then has the type's descriptor.
	f.executeOn(migration, "BEGIN; ALTER TYPE address ADD ATTRIBUTE street text")
	f.executeOn(application, "UPDATE sellers SET name = 'second'")
	return f, migration.PID()
}

func TestOpenAlterTypeDelaysNoOtherFamily(t *testing.T) {
	f, _ := startFleetWithLockedType(t)
	_, symptom := f.attemptReadAtOrigin("price:{1}")
	if symptom != nil && !errors.Is(symptom, cdc.ErrBehind) && !errors.Is(symptom, cdc.ErrDisconnected) {
		t.Fatal(symptom)
	}
	knownissue.ExpectFailure(t, symptom)
}

func TestStatusNamesTheProcessThatBlocksTheStream(t *testing.T) {
	f, processID := startFleetWithLockedType(t)
	f.waitForStatus(fmt.Sprintf("waits for a lock of the processes {%d}", processID))
}

// The type stands for a jsonb value with over 1 GiB of text, which neither format can send either.
func TestRowWithNeitherFormatDiscardsNoOtherFamily(t *testing.T) {
	f := startFleet(t, createUnprintableType("any_out")+productsSchema+";"+partitionedSchema+"; ALTER TABLE products ADD image unprintable", priceTable, itemTable)
	f.expectValue("price:{1}", "1.00")
	before := f.expectValue("item:1", "first")
	f.execute("UPDATE products SET image = '1', price = 7 WHERE id = 1")
	f.expectValue("price:{1}", "7.00")
	var symptom error
	if after := f.expectValue("item:1", "first"); after.Version != before.Version {
		symptom = fmt.Errorf("item:1 has version %d, expected still %d", after.Version, before.Version)
	}
	knownissue.ExpectFailure(t, symptom)
}

func TestNestedPredicateOfAPartialIndexServesMisses(t *testing.T) {
	var schema string
	var tables []config.PostgresTable
	for index, predicate := range []string{"status IN ('a', 'b') OR is_pinned", "status = 'a' AND day IS NULL OR is_pinned AND day IS NULL"} {
		name := fmt.Sprint("t", index)
		schema += fmt.Sprintf(`CREATE TABLE %[1]s (id int PRIMARY KEY, sku int NOT NULL, status text, is_pinned bool, day date); ALTER TABLE %[1]s REPLICA IDENTITY FULL;
			CREATE UNIQUE INDEX ON %[1]s (sku) WHERE %[2]s; INSERT INTO %[1]s VALUES (1, 1, 'a', false);`, name, predicate)
		tables = append(tables, config.PostgresTable{Keys: name + ":<sku>", Table: name, ValueColumn: "id", Where: predicate})
	}
	f := startFleet(t, schema, tables...)
	catalog := f.openRowReader()
	for _, table := range tables {
		family := f.awaitFamily(table.Table)
		symptom := catalog.queryRows(t.Context(), family, family.BuildLookup([][]string{{"1"}}), func([][]byte) {})
		if symptom != nil && !errors.Is(symptom, cdc.ErrSchemaChanged) {
			t.Fatal(symptom)
		}
		knownissue.ExpectFailure(t, symptom)
	}
}
