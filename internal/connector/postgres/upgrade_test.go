package postgres

import (
	"errors"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

// stopOriginWithoutLineage leaves the store of a release that had none.
func (f *testFleet) stopOriginWithoutLineage() {
	f.stopOrigin()
	f.requireNoError(rowstore.AccessStore(f.disk, "/origin", 0, func(store *rowstore.Store) error { return store.SaveLineage(wire.Append(nil, &lineage{})) }))
}

func TestUpgradeDiscardsEveryFamilyOnce(t *testing.T) {
	const schema = `CREATE TYPE label AS ENUM ('b'); CREATE TABLE labelled (id int PRIMARY KEY, value label);
		CREATE TABLE plain (id int PRIMARY KEY, value text); CREATE TABLE truncated (LIKE plain INCLUDING ALL);
		CREATE TABLE defaulted (id int PRIMARY KEY); ALTER TABLE defaulted ADD value text DEFAULT 'a';
		CREATE TYPE kept AS ENUM ('a'); CREATE TABLE unaltered (id int PRIMARY KEY, value kept)`
	var tables []config.PostgresTable
	for _, name := range []string{"labelled", "plain", "truncated", "defaulted", "unaltered"} {
		table := priceTable
		table.Keys, table.Table, table.ValueColumn = name+":{*}", name, "value"
		tables = append(tables, table)
	}
	f := startFleet(t, schema, tables...)
	f.expectValue("truncated:{1}", absent)
	f.execute("TRUNCATE truncated; ALTER TYPE label RENAME VALUE 'b' TO 'a'")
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
			if (versions[name] > previous) != isUpgrade {
				t.Errorf("the version of %s went from %d to %d, expected a gap: %v", name, previous, versions[name], isUpgrade)
			}
		}
		f.stopOrigin()
	}
}

func TestUpgradedOriginDoesNotReturnToAFormerPrimary(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	successor := f.failOverAndUpdatePrice()
	f.stopOriginWithoutLineage()
	f.requireNoError(errors.Join(successor.Stop("fast"), f.server.Resume()))
	f.startOrigin()
	f.waitUntil("the origin refuses the former primary", func() bool {
		f.expectValueOrRefusal("price:{1}", "7.00")
		return errors.Is(f.backend.CheckAvailable(), errSuperseded)
	})
	f.requireNoError(errors.Join(f.server.Stop("immediate"), successor.Resume()))
	f.withdrawStandby(formatSocketPath(getSocketDirectory(f.server))) // The record that it was the primary is lost.
	f.expectValue("price:{1}", "7.00")
}

// The stored value stands for one that an earlier release got under a login trigger or from a standby_url, removed since.
func TestUpgradeRemovesAWrongValueWhoseCauseWasRemoved(t *testing.T) {
	t.Parallel()
	for name, stopOrigin := range map[string]func(*testFleet){"format 2": (*testFleet).stopOriginWithFormatVersion2, "format 3": (*testFleet).stopOriginWithoutLineage} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			f.stopOrigin()
			f.storeWrongValue("price:{1}")
			f.startOrigin()
			f.expectValue("price:{1}", "wrong")
			stopOrigin(f)
			f.startOrigin()
			var entry origin.Row
			f.waitUntil("the origin serves the key", func() bool {
				var err error
				entry, err = f.readAtOrigin("price:{1}")
				return err == nil
			})
			if string(entry.Value) != "1.00" {
				t.Fatalf("price:{1} = %q, expected 1.00", entry.Value)
			}
			f.expectValue("price:{1}", "1.00")
			f.expectGapCount(1)
		})
	}
}

func (f *testFleet) storeWrongValue(key string) {
	f.requireNoError(rowstore.AccessStore(f.disk, "/origin", 0, func(store *rowstore.Store) error {
		_, err := store.Commit([]origin.Write{{Key: []byte(key), Value: []byte("wrong")}}, rowstore.CommitOptions{})
		return err
	}))
}

func TestUpgradeDiscardsAnAlteredCompositeTypeAfterAGapOfAllFamilies(t *testing.T) {
	f := startFleet(t, "CREATE TYPE amount AS (units int); CREATE TABLE products (id int PRIMARY KEY, price amount); INSERT INTO products VALUES (1, '(5)')", priceTable)
	f.expectValue("price:{1}", "(5)")
	f.execute("ALTER TYPE amount ADD ATTRIBUTE cents int")
	f.expectValue("price:{1}", "(5,)")
	f.stopOriginWithoutLineage()
	f.startOrigin()
	f.expectValue("price:{1}", "(5,)")
	f.expectGapCount(1)
}

func TestUpgradeRemovesAWrongValueWithoutWaitingForWriters(t *testing.T) {
	otherTable := priceTable
	otherTable.Keys, otherTable.Table = "other:{*}", "others"
	f := startFleet(t, productsSchema+"; CREATE TABLE others (LIKE products INCLUDING ALL)", priceTable, otherTable)
	f.expectValue("price:{1}", "1.00")
	f.execute("TRUNCATE products")
	f.expectValue("price:{1}", absent)
	f.stopOrigin()
	f.storeWrongValue("price:{1}")
	f.startOrigin()
	f.expectValue("price:{1}", "wrong")

	writer := f.connect()
	f.executeOn(writer, "BEGIN; INSERT INTO products VALUES (2, 2)")
	f.stopOriginWithoutLineage()
	f.execute("INSERT INTO products VALUES (3, 3)")
	f.startOrigin()
	f.expectValue("other:{1}", absent)
	f.requireNoError(f.backend.GetFamilies().CheckReadable())
	f.expectValue("price:{1}", absent)
	f.expectValue("price:{2}", absent)
	f.expectValue("price:{3}", "3.00")
	f.write("price:{4}", "4", frontend.StatusOK)
	f.executeOn(writer, "COMMIT")
	f.expectValue("price:{2}", "2.00")
}
