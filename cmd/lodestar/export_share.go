package main

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/simulated"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/loadgen"
)

type exportShareCommand struct {
	config.FileFlags `embed:""`
	LogStart         keyspace.Offset `required:"" placeholder:"OFFSET" help:"The offset that init printed for the node's shard."`
	PreloadedItems   uint64          `required:"" help:"Number of items to export, from item 0."`
	DataDir          string          `required:"" help:"Data directory of the node, which must have no snapshot."`
	Name             string          `required:"" help:"Name of the node."`
	Region           string          `required:"" help:"Region of the node."`
	RegionNodes      []string        `required:"" help:"Names of all nodes of the shard that will join the region before its first assignment."`
	PriorReads       float64         `help:"Give the entries the read frequencies of a region that has served this many key reads of verify-load."`
	Seed             uint64          `default:"1" help:"The --seed of verify-load."`
}

func (c *exportShareCommand) Run(ctx context.Context) error {
	fleet, err := c.LoadFleet()
	if err != nil {
		return err
	}
	base := simulated.NewBase(fleet.Origin.Simulated.BaseData)
	shard := c.LogStart.LogID.GetShard()
	switch {
	case shard.GetCount() != fleet.GetShardCount():
		return fmt.Errorf("--log-start is an offset of %v, expected one of the config file's %d", shard, fleet.GetShardCount())
	case c.LogStart.Index != 0:
		return fmt.Errorf("--log-start has index %d, expected 0: an origin that has had writes needs lodestar export", c.LogStart.Index)
	case !(c.PriorReads >= 0):
		return fmt.Errorf("--prior-reads is %v, expected at least 0", c.PriorReads)
	case c.PreloadedItems == 0 || c.PreloadedItems > base.Items:
		return fmt.Errorf("--preloaded-items is %d, expected 1 to %d", c.PreloadedItems, base.Items)
	}
	partitions, err := placement.ListFirstPartitions(c.Region, c.RegionNodes, c.Name, fleet.GetPartitionCount(), shard)
	if err != nil || len(partitions) == 0 {
		return err
	}
	return simulated.ExportBase(ctx, vfs.Default, base, c.LogStart.LogID, host.ExportOptions{
		OutputDirectory: snapshot.GetDirectory(vfs.Default, c.DataDir), PartitionCount: fleet.GetPartitionCount(),
		Preload: float64(c.PreloadedItems) / float64(base.Items), Only: partitions, GetFrequency: c.newFrequencyModel(fleet.Origin.Simulated.BaseData), Shard: shard,
	})
}

// newFrequencyModel returns nil without prior reads.
func (c *exportShareCommand) newFrequencyModel(data config.BaseData) func(key []byte) wire.Frequency {
	if c.PriorReads == 0 {
		return nil
	}
	base := simulated.NewBase(data)
	getShare, itemReadCount := loadgen.NewZipfShares(c.PreloadedItems, c.Seed), c.PriorReads/float64(base.CountKeys()/base.Items)
	return func(key []byte) wire.Frequency {
		_, item, _ := base.ParseKey(key) // the export has only base keys
		return store.DrawFrequency(itemReadCount * getShare(item))
	}
}
