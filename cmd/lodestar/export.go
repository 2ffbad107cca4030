package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/simulated"
)

type exportCommand struct {
	config.OperatorFlags `embed:""`
	DataDir              string               `placeholder:"DIR" help:"Data directory of a stopped origin. Without it, the running origin writes the export on its own machine."`
	Output               string               `required:"" type:"path" help:"Directory for the export; it must be absent, or hold only other shards' exports."`
	Shard                *int                 `placeholder:"INDEX" help:"Export only this shard. The default is all, one after another."`
	Preload              float64              `default:"1" help:"Export this fraction of the base items, or of each table, in key order."`
	Only                 []keyspace.Partition `help:"Export only these partitions, such as one cache node's. The default is all."`
	RowsPerSecond        *int                 `placeholder:"N" help:"A running origin reads at most this many rows a second, within its budget. The default is 20000 for PostgreSQL."`
	Standby              bool                 `help:"Make a PostgreSQL origin read the rows from origin.postgres.standby_url, and only their digests from the primary."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	fleet, err := c.LoadFleet()
	if err != nil {
		return err
	}
	options := host.ExportOptions{OutputDirectory: c.Output, PartitionCount: fleet.GetPartitionCount(), Preload: c.Preload, Only: c.Only}
	switch {
	case c.RowsPerSecond != nil && *c.RowsPerSecond < 1:
		return fmt.Errorf("--rows-per-second is %d, expected at least 1", *c.RowsPerSecond)
	case fleet.Origin.Postgres == nil && c.Standby:
		return errors.New("--standby needs a PostgreSQL origin")
	case fleet.Origin.Postgres != nil && c.DataDir != "":
		return errors.New("a PostgreSQL origin exports only while it runs: omit --data-dir")
	case c.Standby:
		options.Server = host.ServerStandby
	}
	if c.RowsPerSecond != nil {
		options.RowsPerSecond = *c.RowsPerSecond
	}
	shards, err := c.selectShards(fleet)
	if err != nil {
		return err
	}
	for _, shard := range shards {
		options.Shard = shard.GetShard()
		originName, err := c.exportShard(ctx, shard, options)
		if err != nil {
			return err
		}
		fmt.Printf("The export is in %s, on the machine of %s.\n", c.Output, originName)
	}
	return nil
}

// selectShards returns every shard, unless a flag applies to one only.
func (c *exportCommand) selectShards(fleet *config.Fleet) ([]*config.Fleet, error) {
	if c.Shard == nil && c.DataDir == "" && len(c.Only) == 0 {
		return fleet.ListShards(), nil
	}
	shard, err := config.ShardFlag{Shard: c.Shard}.LoadShard(c.FileFlags)
	return []*config.Fleet{shard}, err
}

func (c *exportCommand) exportShard(ctx context.Context, shard *config.Fleet, options host.ExportOptions) (originName string, _ error) {
	if c.DataDir != "" {
		reporter := progress.NewReporter(os.Stderr)
		options.OnProgress = func(doneCount, partitionCount int) {
			reporter.ReportCount("Exporting", int64(doneCount), int64(partitionCount), "partitions")
		}
		return "this command", simulated.Export(ctx, vfs.Default, c.DataDir, options)
	}
	loaded, err := shard.LoadOperator(c.TokenFile)
	if err != nil {
		return "", err
	}
	return newOperator(loaded).ExportOrigin(ctx, options)
}
