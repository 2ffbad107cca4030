package scenario

import (
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/sqltables"
)

func TestPostgresTablesOfEachShardAreSetUpAndRemoved(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartForTest(t)
	tables, err := sqltables.Create(t.Context(), server.GetURL(), t.TempDir(), dataset.Dataset{}, 2)
	if err != nil {
		t.Fatal(err)
	}
	fleet := config.Fleet{Origin: config.Origin{Postgres: tables.Config}, Shards: make([]config.Shard, 2)}
	for index, shard := range fleet.ListShards() {
		if problems, err := postgres.FindProblems(t.Context(), shard.Origin.Postgres); err != nil || len(problems.OmitAdvisory()) > 0 {
			t.Errorf("shard %d has the problems %v and error %v, expected none", index, problems, err)
		}
	}
	if err := tables.Close(); err != nil {
		t.Fatal(err)
	}
	if err := tables.Execute(t.Context(), "DO 'BEGIN ASSERT NOT EXISTS (SELECT FROM pg_publication); END'"); err != nil {
		t.Errorf("a publication remains, expected none: %v", err)
	}
}
