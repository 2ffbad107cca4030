package postgres

import (
	"fmt"
	"slices"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// BenchmarkReads measures the queries of misses and of a page, with their checks of the catalogs.
func BenchmarkReads(b *testing.B) {
	requireNoError := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	conn, err := connect(b.Context(), new(config.Postgres), postgrestest.StartForTest(b).GetURL(), "benchmark", readSettings)
	requireNoError(err)
	defer closeConnection(conn)
	catalog, err := newCatalogReader(b.Context(), conn, "{public}", "lodestar")
	requireNoError(err)
	requireNoError(conn.Exec(b.Context(), "SET search_path = public; SET statement_timeout = 0").Close())
	for _, shape := range postgrestest.AllTableShapes {
		if !slices.Contains([]string{"plain", "unanalyzed", "hashed", "ranged", "hashed_mixed", "filtered", "soft_deleted"}, shape.Name) {
			continue
		}
		settings := config.PostgresTable{Keys: shape.GetKeyTemplate(), Table: shape.Name, ValueColumn: "quantity", Where: shape.Where}
		publication := "DROP PUBLICATION IF EXISTS lodestar; CREATE PUBLICATION lodestar FOR TABLE " + shape.Name + " WITH (publish_via_partition_root = true)"
		requireNoError(conn.Exec(b.Context(), shape.BuildSchema(100_000)+publication).Close())
		seen, err := catalog.observeTablesAndTypes(b.Context(), newMappingSet([]config.PostgresTable{settings}))
		requireNoError(err)
		family, problems := mapping.NewFamily(&settings, seen.tables[shape.Name], mapping.Setup{})
		requireNoError(problems.BuildError())
		var keys [][]string
		requireNoError(catalog.queryRows(b.Context(), family, family.BuildPage(nil, 64), func(texts [][]byte) {
			key, err := family.ParseKey(family.BuildKey(texts))
			requireNoError(err)
			keys = append(keys, key)
		}))
		for _, keyCount := range []int{1, len(keys)} {
			b.Run(fmt.Sprintf("%s/keys=%d", shape.Name, keyCount), func(b *testing.B) {
				for b.Loop() {
					_, err := catalog.queryRowsInSnapshot(b.Context(), family, family.BuildLookup(keys[:keyCount]), func([][]byte) {})
					requireNoError(err)
				}
			})
		}
		b.Run(fmt.Sprintf("%s/pruned=%d", shape.Name, len(keys)), func(b *testing.B) {
			for b.Loop() {
				_, err := catalog.queryRowsInSnapshot(b.Context(), family, family.BuildPrunedLookup(keys, 0), func([][]byte) {})
				requireNoError(err)
			}
		})
		b.Run(shape.Name+"/page=4000", func(b *testing.B) {
			for b.Loop() {
				_, err := catalog.countPageOverhead(b.Context(), family, keys[0])
				requireNoError(err)
				requireNoError(catalog.queryRows(b.Context(), family, family.BuildPage(keys[0], 4000), func([][]byte) {}))
			}
		})
	}
}
