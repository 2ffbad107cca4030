package main

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
)

type installExportCommand struct {
	Export  string `required:"" type:"existingdir" help:"Directory that lodestar export wrote."`
	DataDir string `required:"" help:"Data directory of a stopped cache node. The export replaces its snapshot."`
	Shard   *int   `env:"LODESTAR_SHARD" placeholder:"INDEX" help:"Shard of the node. It is required unless the export holds every shard."`
}

func (c *installExportCommand) Run() error {
	if err := c.checkShard(); err != nil {
		return err
	}
	unlock, err := lockDataDirectory(c.DataDir)
	if err != nil {
		return err
	}
	defer unlock()
	return snapshot.Link(vfs.Default, c.Export, c.DataDir)
}

// checkShard keeps the export of another shard from replacing a snapshot.
func (c *installExportCommand) checkShard() error {
	partitions, err := snapshot.ListPartitions(vfs.Default, c.Export)
	if err != nil || len(partitions) == 0 {
		return err // snapshot.Link reports an empty export.
	}
	var shard keyspace.Shard
	var indexes []int
	var end keyspace.Partition
	for _, partition := range slices.Sorted(maps.Keys(partitions)) {
		if partition < end {
			continue
		}
		reader, err := snapshot.Open(vfs.Default, c.Export, partition)
		if err != nil {
			return err
		}
		_ = reader.Close() // It has only read.
		shard = reader.Header.Offset.LogID.GetShard()
		indexes, end = append(indexes, shard.GetIndex()), shard.GetPartitions(reader.Header.PartitionCount).End
	}
	if len(indexes) == int(shard.GetCount()) || c.Shard != nil && slices.Contains(indexes, *c.Shard) {
		return nil
	}
	return fmt.Errorf("the export holds only the shards %v of %d, expected --shard to name one of them", indexes, shard.GetCount())
}
