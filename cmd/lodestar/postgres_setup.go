package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres"
	"example.com/lodestar/internal/keyspace"
)

type postgresSetupCommand struct {
	Config         string              `env:"LODESTAR_CONFIG" default:"lodestar.toml" placeholder:"FILE" help:"File with an [origin.postgres] table. The default is lodestar.toml."`
	Dir            string              `placeholder:"DIR" help:"Use DIR/lodestar.toml instead, such as the file that lodestar up writes."`
	Apply          bool                `xor:"action" help:"Run the SQL instead of only printing it."`
	DropSlot       bool                `xor:"action" help:"Only drop the stopped origin's replication slots, as pg_upgrade requires. Its next start empties the cache."`
	AdminURL       string              `name:"admin-url" env:"LODESTAR_POSTGRES_ADMIN_URL" placeholder:"URL" help:"Run the SQL on this connection, such as the tables' owner's, instead of the config file's."`
	Shards         keyspace.ShardCount `default:"1" help:"The --shards of lodestar up, for a file without [[shards]]."`
	OriginReplicas int                 `default:"1" help:"The --origin-replicas of lodestar up, for a file that lists none."`
	Shard          *int                `placeholder:"INDEX" help:"Set up only this shard. The default is all."`
}

func (c *postgresSetupCommand) Run(ctx context.Context) error {
	shards, err := c.selectShards()
	if err != nil {
		return err
	}
	var problems []error
	for _, shard := range shards {
		prefix := ""
		if !shard.GetShard().IsWhole() {
			prefix = fmt.Sprintf("shard %d: ", shard.GetShard().GetIndex())
			fmt.Printf("-- %s%q\n", prefix, shard.Origin.Postgres.URL)
		}
		if err := c.setUpDatabase(ctx, shard.Origin.Postgres, max(len(shard.Origin.Replicas), c.OriginReplicas, 1)); err != nil {
			problems = append(problems, fmt.Errorf("%s%w", prefix, err))
		}
	}
	return errors.Join(problems...)
}

func (c *postgresSetupCommand) selectShards() ([]*config.Fleet, error) {
	path := c.Config
	if c.Dir != "" {
		path = filepath.Join(c.Dir, config.FileName)
	}
	fleet, err := config.LoadPostgres(path)
	switch {
	case err != nil:
		return nil, err
	case len(fleet.Shards) == 0:
		fleet.Shards = make([]config.Shard, c.Shards)
	case c.Shards > 1 && c.Shards != fleet.GetShardCount():
		return nil, fmt.Errorf("--shards is %d, expected the %d that the file lists", c.Shards, fleet.GetShardCount())
	}
	if c.Shard != nil {
		shard, err := fleet.SelectShard(*c.Shard)
		return []*config.Fleet{shard}, err
	}
	shards := fleet.ListShards()
	if c.AdminURL != "" && shards[0].Origin.Postgres.CountShards() < len(shards) {
		return nil, errors.New("--admin-url names one database, and the shards have several: add --shard")
	}
	return shards, nil
}

func (c *postgresSetupCommand) setUpDatabase(ctx context.Context, database *config.Postgres, replicaCount int) error {
	if c.DropSlot {
		err := postgres.DropSlot(ctx, database)
		if err == nil {
			fmt.Printf("-- The slot %s no longer exists.\n", database.GetSlot())
		}
		return err
	}
	if err := c.solveProblems(ctx, database); err != nil {
		return err
	}
	if err := postgres.CheckReady(ctx, database); err != nil {
		return err
	}
	if err := postgres.CheckCapacity(ctx, database, replicaCount); err != nil {
		return err
	}
	if replicaCount > 1 {
		fmt.Printf("-- The origin's replicas use the slots %s.\n", strings.Join(postgres.ListReplicaSlots(database, replicaCount), ", "))
	}
	notes, err := postgres.ClassifyStandbys(ctx, database)
	for _, note := range notes {
		fmt.Printf("-- %s\n", note)
	}
	if err != nil {
		return fmt.Errorf("%w\nif the platform stops a former primary before its successor takes writes, set failover = %q instead", err, config.FailoverFenced)
	}
	fmt.Println("-- The database is ready.")
	return nil
}

// solveProblems prints the problems as a script for psql, and runs it if it may.
func (c *postgresSetupCommand) solveProblems(ctx context.Context, database *config.Postgres) error {
	problems, err := postgres.FindProblems(ctx, database)
	for _, problem := range problems {
		printSQLComment(problem.Description)
		if problem.Cost != "" {
			printSQLComment("Cost: " + problem.Cost + ".")
		}
		if problem.Statement != "" {
			fmt.Printf("%s;\n", problem.Statement)
		}
	}
	switch {
	case len(problems.OmitNotes()) == 0:
		return err
	case !problems.HasStatements():
		return errors.New("the database is not ready: first solve each problem above that has no statement")
	case problems.HasManual():
		return errors.New("the database is not ready: read the costs above, and run the statements yourself; --apply leaves that change of a replica identity to you")
	case !c.Apply:
		return errors.New("the database is not ready: run the statements above, or repeat with --apply")
	default:
		return postgres.ApplyStatements(ctx, database, c.AdminURL, problems)
	}
}

func printSQLComment(text string) {
	fmt.Printf("-- %s\n", strings.NewReplacer("\n", " ", "\r", " ").Replace(text))
}
