package postgres

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// lockRecorderSchema has a function for a CHECK constraint, which records the most relations that a transaction has locked.
const lockRecorderSchema = `CREATE SEQUENCE peak_lock_count;
	CREATE FUNCTION record_lock_count() RETURNS boolean LANGUAGE sql AS $$SELECT setval('peak_lock_count', greatest((SELECT last_value FROM peak_lock_count),
		(SELECT count(DISTINCT relation) FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384 AND relation <> 'peak_lock_count'::regclass))) > 0$$;`

func buildHashPartitionedTable(name string, partitionCount int) string {
	return fmt.Sprintf(`CREATE TABLE %[1]s (id int PRIMARY KEY, value int) PARTITION BY HASH (id);
		DO $$BEGIN FOR n IN 0..%[2]d - 1 LOOP EXECUTE format('CREATE TABLE %[1]s_%%s PARTITION OF %[1]s FOR VALUES WITH (modulus %[2]d, remainder %%1$s)', n); END LOOP; END$$;
		INSERT INTO %[1]s SELECT generate_series(0, 99);`, name, partitionCount)
}

func TestBatchesKeepToTheirShareOfTheLockTable(t *testing.T) {
	const tableCount, maxLockCount = 6, 125
	schema := lockRecorderSchema + buildHashPartitionedTable("sellers", 70) +
		"CREATE TABLE offers (id int PRIMARY KEY, value int CHECK (record_lock_count()), seller_id int DEFAULT 1 REFERENCES sellers);"
	tables := []config.PostgresTable{{Keys: "offer:<id>", Table: "offers", ValueColumn: "value", Writes: config.WritesAll}}
	var writes []origin.Write
	for index := range tableCount {
		name := fmt.Sprint("items", index)
		schema += buildHashPartitionedTable(name, 16) + "ALTER TABLE " + name + " ADD CHECK (record_lock_count()) NOT VALID;"
		tables = append(tables, config.PostgresTable{Keys: name + ":<id>", Table: name, ValueColumn: "value", Writes: config.WritesUpdate})
		writes = append(writes, buildSets(name+":%d", 0, minBatchWrites)...)
	}
	f := newFleet(t, schema, smallLockTable...).start(tables...)
	for _, table := range tables {
		f.expectValue(table.GetFamily()+":100", absent)
	}
	// The check of a foreign key runs after its statement, so only a later one sees its locks.
	for name, writes := range map[string][]origin.Write{"many tables": writes, "a foreign key": slices.Repeat(buildSets("offer:%d", 0, minBatchWrites), 2)} {
		f.execute("SELECT setval('peak_lock_count', 1)")
		f.expectStatuses(f.applyInGroups(writes, len(writes)), nil)
		if lockCount, _ := strconv.Atoi(f.execute("SELECT last_value FROM peak_lock_count")); lockCount < 2 || lockCount > maxLockCount {
			t.Errorf("a transaction with %s locked %d relations, expected 2 to %d", name, lockCount, maxLockCount)
		}
	}
	if f.getBatchedCount() == 0 {
		t.Error("0 writes were batched, expected those of the tables that fit the share")
	}
}

func TestBatchesOfASeriesShareItsLockLimit(t *testing.T) {
	const lockCount = 40
	family := &mapping.Family{Table: &mapping.Table{ID: 1}}
	writes := make([]*pendingWrite, 4*minBatchWrites)
	for index := range writes {
		writes[index] = &pendingWrite{Write: new(cdc.Write), family: family, rowID: fmt.Sprint(index), isBatchable: true, batchLockCount: lockCount}
	}
	for maxLockCount, expected := range map[int]int{lockCount - 1: 0, lockCount: 1, 4*lockCount - 1: 3, 4 * lockCount: 4} {
		if count := len(buildSeries(writes, 4, minBatchWrites, maxLockCount).batches); count != expected {
			t.Errorf("a series with maxLockCount = %d has %d batches, expected %d", maxLockCount, count, expected)
		}
	}
}
