package postgres

import (
	"errors"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/rowstore"
)

// stopOriginWithoutLineage leaves the store of a release that had none.
func (f *testFleet) stopOriginWithoutLineage() {
	f.stopOrigin()
	f.requireNoError(rowstore.AccessStore(f.disk, "/origin", 0, func(store *rowstore.Store) error { return store.SaveLineage(wire.Append(nil, &lineage{})) }))
}

func TestUpgradeDiscardsOnlyFamiliesThatMayBeWrong(t *testing.T) {
	const schema = `CREATE TYPE label AS ENUM ('a'); CREATE TABLE labelled (id int PRIMARY KEY, value label);
		CREATE TABLE plain (id int PRIMARY KEY, value text); CREATE TABLE truncated (LIKE plain INCLUDING ALL);
		CREATE TABLE defaulted (id int PRIMARY KEY); ALTER TABLE defaulted ADD value text DEFAULT 'a'`
	var tables []config.PostgresTable
	for _, name := range []string{"labelled", "plain", "truncated", "defaulted"} {
		table := priceTable
		table.Keys, table.Table, table.ValueColumn = name+":{*}", name, "value"
		tables = append(tables, table)
	}
	f := startFleet(t, schema, tables...)
	f.expectValue("truncated:{1}", absent)
	f.execute("TRUNCATE truncated")
	versions := map[string]keyspace.Version{}
	for _, table := range tables {
		f.execute("INSERT INTO " + table.Table + " VALUES (1, 'a')")
		versions[table.Table] = f.expectValue(table.Table+":{1}", "a").Version
	}
	f.stopOriginWithoutLineage()
	for _, isUpgrade := range []bool{true, false} {
		f.startOrigin()
		for name, previous := range versions {
			versions[name] = f.expectValue(name+":{1}", "a").Version
			if expectsGap := isUpgrade && name != "plain"; (versions[name] > previous) != expectsGap {
				t.Errorf("the version of %s went from %d to %d, expected a gap: %v", name, previous, versions[name], expectsGap)
			}
		}
		f.stopOrigin()
	}
}

func TestUpgradedOriginDoesNotReturnToAFormerPrimary(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	successor := f.startListedStandby()
	f.requireNoError(f.server.Stop("immediate"))
	f.executeAt(successor, "SELECT pg_promote()")
	f.executeAt(successor, "UPDATE products SET price = 7 WHERE id = 1")
	f.expectValue("price:{1}", "7.00")
	f.stopOriginWithoutLineage()
	f.requireNoError(errors.Join(successor.Stop("fast"), f.server.Resume()))
	f.startOrigin()
	f.waitUntil("the origin refuses the former primary", func() bool {
		f.expectValueOrRefusal("price:{1}", "7.00")
		return errors.Is(f.backend.CheckAvailable(), errSuperseded)
	})
	f.requireNoError(errors.Join(f.server.Stop("immediate"), successor.Resume()))
	f.expectValue("price:{1}", "7.00")
}
