package postgres

import (
	"errors"
	"fmt"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// BenchmarkObservation measures what each marker, per table, and each query of rows spends on the catalogs.
func BenchmarkObservation(b *testing.B) {
	requireNoError := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	conn, err := connect(b.Context(), new(config.Postgres), postgrestest.StartForTest(b).GetURL(), "benchmark", querySettings)
	requireNoError(err)
	defer closeConnection(conn)
	catalog, err := newCatalogReader(b.Context(), conn, "{public}", "lodestar")
	requireNoError(err)
	for _, partitionCount := range []int{1, 100, 1000} {
		name := fmt.Sprint("public.items_", partitionCount)
		schema := "CREATE TABLE " + name + " (id int PRIMARY KEY, value text) PARTITION BY LIST (id);"
		for index := range partitionCount {
			schema += fmt.Sprintf("CREATE TABLE %[1]s_%[2]d PARTITION OF %[1]s FOR VALUES IN (%[2]d);", name, index)
		}
		requireNoError(conn.Exec(b.Context(), schema).Close())
		mappings := newMappingSet([]config.PostgresTable{{Table: name}})
		observeTable := func() error {
			_, _, err := catalog.observeTables(b.Context(), mappings, nil)
			return err
		}
		requireNoError(errors.Join(observeTable(), observeTable())) // The first two describe the table.
		b.Run(fmt.Sprint("partitions=", partitionCount), func(b *testing.B) {
			for b.Loop() {
				if err := observeTable(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
