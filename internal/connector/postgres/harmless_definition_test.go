package postgres

import (
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/host"
)

// describeAroundMigration returns the family of table before and after migration, each as a new connection describes it. No origin runs.
func describeAroundMigration(t *testing.T, schema, migration string, table config.PostgresTable) (before, after *mapping.Family) {
	f := newFleet(t, schema)
	f.config.Tables = []config.PostgresTable{table}
	f.setUpDatabase()
	describeFamily := func() *mapping.Family {
		reader, err := newCatalogReader(t.Context(), f.connect(), "{public}", f.config.GetSlot())
		f.requireNoError(err)
		seen, _, err := reader.observeTables(t.Context(), newMappingSet([]config.PostgresTable{table}), nil)
		f.requireNoError(err)
		family, problems := mapping.NewFamily(&table, seen.tables[table.Table], mapping.Setup{SkipsCreatedPartitions: true})
		if family == nil {
			t.Fatal(problems)
		}
		return family
	}
	before = describeFamily()
	f.execute(migration)
	return before, describeFamily()
}

func TestNewPartitionWithOnlyDefaultedColumnsIsNoGap(t *testing.T) {
	t.Parallel()
	const (
		attach = "; ALTER TABLE stock ATTACH PARTITION stock_2 FOR VALUES FROM (100) TO (200)"
		insert = "; INSERT INTO stock_2 VALUES (100, 1)"
		grant  = "; GRANT SELECT (ctid, id, quantity) ON stock_2 TO PUBLIC"
	)
	for name, test := range map[string]struct {
		migration string
		isEmpty   bool
	}{
		"partition of":            {"CREATE TABLE stock_2 PARTITION OF stock FOR VALUES FROM (100) TO (200)", true},
		"with its own default":    {"CREATE TABLE stock_2 PARTITION OF stock (quantity DEFAULT 1) FOR VALUES FROM (100) TO (200)", true},
		"filled without defaults": {"CREATE TABLE stock_2 (id bigint NOT NULL, quantity int NOT NULL)" + insert + attach, false},
		"filled with defaults":    {"CREATE TABLE stock_2 (LIKE stock INCLUDING ALL)" + insert + attach, false},
		"grant before attach":     {"CREATE TABLE stock_2 (LIKE stock)" + insert + grant + attach, false},
		"grant after attach":      {"CREATE TABLE stock_2 (LIKE stock)" + insert + attach + grant, false},
		"default after attach":    {"CREATE TABLE stock_2 (LIKE stock)" + insert + attach + "; ALTER TABLE stock_2 ALTER quantity SET DEFAULT 1", false},
	} {
		t.Run(name, func(t *testing.T) {
			before, after := describeAroundMigration(t, `CREATE TABLE stock (id bigserial PRIMARY KEY, quantity int NOT NULL DEFAULT 0) PARTITION BY RANGE (id);
				CREATE TABLE stock_1 PARTITION OF stock FOR VALUES FROM (0) TO (100)`,
				test.migration, config.PostgresTable{Keys: "stock:<id>", Table: "stock", ValueColumn: "quantity"})
			if isPublishedLike := after.Definition.IsPublishedLike(&before.Definition); isPublishedLike != test.isEmpty {
				t.Errorf("IsPublishedLike = %t, expected %t", isPublishedLike, test.isEmpty)
			}
		})
	}
}

const (
	uniqueIndexSchema = `CREATE TABLE products (id int PRIMARY KEY, sku text NOT NULL, price int); CREATE UNIQUE INDEX products_sku_key ON products (sku);
		INSERT INTO products VALUES (1, 'a', 5)`
	addConstraintStatement = "ALTER TABLE products ADD CONSTRAINT products_sku_key UNIQUE USING INDEX products_sku_key"
)

var uniqueIndexTable = config.PostgresTable{Keys: "price:<sku>", Table: "products", ValueColumn: "price"}

// The origin describes a table again only when its stamp changes, but an export's new connection always does.
func TestConstraintOnTheKeysIndexChangesTheStampAndKeepsTheDefinition(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		migration   string
		isContinued bool
	}{
		"same index":    {addConstraintStatement, true},
		"another index": {"DROP INDEX products_sku_key; CREATE UNIQUE INDEX products_sku_key ON products (sku); " + addConstraintStatement, false},
	} {
		t.Run(name, func(t *testing.T) {
			before, after := describeAroundMigration(t, uniqueIndexSchema, test.migration, uniqueIndexTable)
			if after.Table.Stamp == before.Table.Stamp || after.Definition.Continues(&before.Definition) != test.isContinued {
				t.Errorf("the stamp is %s and was %s, expected a new one and Continues = %t", after.Table.Stamp, before.Table.Stamp, test.isContinued)
			}
		})
	}
}

func TestConstraintOnTheKeysIndexFailsNoExport(t *testing.T) {
	f := startFleet(t, uniqueIndexSchema, uniqueIndexTable)
	f.expectValue("price:a", "5")
	for _, statement := range []string{addConstraintStatement, "REINDEX INDEX CONCURRENTLY products_sku_key", "GRANT SELECT ON products TO public"} {
		f.execute(statement)
		f.awaitMarkers()
	}
	f.requireNoError(f.export("/export", host.ExportOptions{}))
	f.expectGapCount(0)
}
