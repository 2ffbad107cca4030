package postgres

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/verify/knownissue"
)

// Under sslmode=prefer, pgconn joins the errors of the attempts with and without TLS.
func TestReadOnlyServerIsNoRejectedLogin(t *testing.T) {
	err := errors.Join(errReadOnly, &pgconn.PgError{Code: "28000", Message: "no pg_hba.conf entry, no encryption"})
	var symptom error
	if isLoginRejected(err) {
		symptom = fmt.Errorf("isLoginRejected = true, expected false for: %w", err)
	}
	knownissue.ExpectFailure(t, symptom)
}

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
	before, after := describeAroundMigration(t, `CREATE TABLE stock (id bigserial PRIMARY KEY, quantity int NOT NULL DEFAULT 0) PARTITION BY RANGE (id);
		CREATE TABLE stock_1 PARTITION OF stock FOR VALUES FROM (0) TO (100)`,
		"CREATE TABLE stock_2 PARTITION OF stock FOR VALUES FROM (100) TO (200)",
		config.PostgresTable{Keys: "stock:<id>", Table: "stock", ValueColumn: "quantity"})
	var symptom error
	if !after.Definition.IsPublishedLike(&before.Definition) {
		symptom = errors.New("IsPublishedLike = false after an empty partition was created, expected true")
	}
	knownissue.ExpectFailure(t, symptom)
}

// The origin describes a table again only when its stamp changes, but an export's new connection always does.
func TestConstraintOnTheKeysIndexChangesTheStampOrKeepsTheDefinition(t *testing.T) {
	before, after := describeAroundMigration(t, "CREATE TABLE products (id int PRIMARY KEY, sku text NOT NULL, price int); CREATE UNIQUE INDEX products_sku_key ON products (sku)",
		"ALTER TABLE products ADD CONSTRAINT products_sku_key UNIQUE USING INDEX products_sku_key",
		config.PostgresTable{Keys: "price:<sku>", Table: "products", ValueColumn: "price"})
	var symptom error
	if after.Table.Stamp == before.Table.Stamp && !after.Definition.Continues(&before.Definition) {
		symptom = errors.New("the definition has changed under the same stamp, expected a new stamp or the same definition")
	}
	knownissue.ExpectFailure(t, symptom)
}
