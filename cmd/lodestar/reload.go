package main

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/admin/operate"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres"
)

type reloadCommand struct {
	fleetFlags `embed:""`
	Timeout    time.Duration `default:"1m" help:"Stop waiting for every family to be readable after this long."`
}

func (c *reloadCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, c.Timeout, c.reloadMappings)
}

func (c *reloadCommand) reloadMappings(ctx context.Context, operator *operate.Operator) error {
	replies, err := operator.ReloadMappings(ctx)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(replies)) {
		fmt.Printf("%s has read %s, and serves these families: %s.\n", name, replies[name].ConfigPath, strings.Join(replies[name].Families, ", "))
	}
	return nil
}

// reloadMappings runs in the origin's process.
func reloadMappings(origin *postgres.Origin, files *config.FileFlags, shardIndex int) (*operate.Mappings, error) {
	path, err := filepath.Abs(files.Config)
	if err != nil {
		return nil, err
	}
	shard, err := config.ShardFlag{Shard: &shardIndex}.LoadShard(*files)
	if err != nil {
		return nil, err
	}
	if shard.Origin.Postgres == nil {
		return nil, fmt.Errorf("%s has no [origin.postgres] table; nothing was reloaded", path)
	}
	mappings := &operate.Mappings{ConfigPath: path}
	for _, table := range shard.Origin.Postgres.Tables {
		mappings.Families = append(mappings.Families, table.GetFamily())
	}
	ctx, cancel := context.WithTimeout(context.Background(), operate.ReloadTimeout)
	defer cancel()
	return mappings, origin.Reload(ctx, shard.Origin.Postgres)
}
