package main

import (
	"context"
	"fmt"
	"time"

	"example.com/lodestar/internal/admin/operate"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/postgres"
)

type reloadCommand struct {
	fleetFlags `embed:""`
	Timeout    time.Duration `default:"1m" help:"Stop waiting for every family to be readable after this long."`
}

func (c *reloadCommand) Run(ctx context.Context) error {
	operator, err := c.connect()
	if err != nil {
		return err
	}
	ctx, cancel := limitWait(ctx, c.Timeout)
	defer cancel()
	if err := operator.ReloadMappings(ctx); err != nil {
		return err
	}
	fmt.Println("Every origin serves the mappings of its config file.")
	return nil
}

// reloadMappings runs in the origin's process.
func reloadMappings(origin *postgres.Origin, files *config.FileFlags, shardIndex int) error {
	shard, err := config.ShardFlag{Shard: &shardIndex}.LoadShard(*files)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), operate.ReloadTimeout)
	defer cancel()
	return origin.Reload(ctx, shard.Origin.Postgres)
}
