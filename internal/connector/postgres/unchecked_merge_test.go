package postgres

import (
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
)

const mergedStockSchema = `CREATE TABLE stock (id int, site int, quantity int, PRIMARY KEY (id, site), UNIQUE (id))`

var mergedStockTable = config.PostgresTable{Keys: "stock:<id>", Table: "stock", ValueColumn: "quantity"}

// A current release rejects the MERGE. One such as 16.4 runs it, and its stream omits the delete.
func TestMergeWithoutAReplicaIdentityLeavesNoDeletedRow(t *testing.T) {
	f := startFleet(t, mergedStockSchema+"; INSERT INTO stock VALUES (1, 1, 5)", mergedStockTable)
	f.expectValue("stock:1", "5")
	expected := absent
	err := f.connect().Exec(t.Context(), `ALTER TABLE stock REPLICA IDENTITY NOTHING;
		MERGE INTO stock USING (SELECT) source ON id = 1 WHEN MATCHED THEN DELETE; ALTER TABLE stock REPLICA IDENTITY DEFAULT`).Close()
	if hasCode(err, "55000") {
		expected, err = "5", nil
	}
	f.requireNoError(err)
	f.expectValue("stock:1", expected)
}

func TestRestoredReplicaIdentityIsAGapOnlyWhereMergeIsUnchecked(t *testing.T) {
	f := newFleet(t, mergedStockSchema+"; CREATE TABLE parts (id int PRIMARY KEY, quantity int) PARTITION BY LIST (id); CREATE TABLE parts_1 PARTITION OF parts FOR VALUES IN (1)")
	partTable := config.PostgresTable{Keys: "part:<id>", Table: "parts", ValueColumn: "quantity"}
	f.config.Tables = []config.PostgresTable{mergedStockTable, partTable}
	f.setUpDatabase()
	catalog := f.openRowReader()
	observe := func(settings *config.PostgresTable) mapping.Table {
		seen, err := catalog.observeTablesAndTypes(t.Context(), newMappingSet(f.config.Tables))
		f.requireNoError(err)
		return *seen.tables[settings.Table]
	}
	restore := func(table string) string {
		return "ALTER TABLE " + table + " REPLICA IDENTITY NOTHING; ALTER TABLE " + table + " REPLICA IDENTITY DEFAULT"
	}
	for _, step := range []struct {
		settings   *config.PostgresTable
		statements []string
		isOldGap   bool
	}{
		{&mergedStockTable, []string{restore("stock")}, true}, {&mergedStockTable, []string{"ALTER TABLE stock DROP CONSTRAINT stock_pkey, ADD PRIMARY KEY (id, site)"}, true},
		{&partTable, []string{restore("parts_1")}, true}, {&partTable, []string{"CREATE TABLE parts_2 PARTITION OF parts FOR VALUES IN (2)", restore("parts_2")}, true},
		{&partTable, []string{"CREATE TABLE parts_3 PARTITION OF parts FOR VALUES IN (3)"}, false}, {&mergedStockTable, []string{"CREATE INDEX ON stock (quantity)", "VACUUM ANALYZE stock"}, false},
	} {
		before := observe(step.settings)
		for _, statement := range step.statements {
			f.execute(statement)
		}
		after := observe(step.settings)
		for version, isOld := range map[int]bool{150014: true, 150015: false, 160010: true, 160011: false, 170006: true, 170007: false, 180000: false} {
			before.ServerVersion, after.ServerVersion = version, version
			tracker := tableTracker{phase: phaseReadable}
			tracker.checkTable(step.settings, &before, f.config.GetSlot())
			tracker.definition = tracker.family.Definition
			if found := tracker.checkTable(step.settings, &after, f.config.GetSlot()); (found != nil) != (isOld && step.isOldGap) {
				t.Errorf("on version %d, the gap after %q is %+v, expected one to be %t", version, step.statements, found, isOld && step.isOldGap)
			}
		}
	}
}
