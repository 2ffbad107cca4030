package main

import (
	"errors"
	"fmt"
	"io"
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
	if err := snapshot.CheckExport(vfs.Default, c.Export); err != nil {
		return err
	}
	missingPartitions, err := c.checkShard()
	if err != nil {
		return err
	}
	unlock, err := lockDataDirectory(c.DataDir)
	if err != nil {
		return err
	}
	defer unlock()
	if err := c.checkSnapshotIsCovered(missingPartitions); err != nil {
		return err
	}
	return snapshot.Link(vfs.Default, c.Export, c.DataDir)
}

// checkSnapshotIsCovered keeps a partly copied export from replacing a fuller snapshot.
func (c *installExportCommand) checkSnapshotIsCovered(missingPartitions []keyspace.Partition) error {
	directory := snapshot.GetDirectory(vfs.Default, c.DataDir)
	isHeld, err := snapshot.ListPartitions(vfs.Default, directory)
	lost := slices.DeleteFunc(missingPartitions, func(partition keyspace.Partition) bool { return !isHeld[partition] })
	if len(lost) > 0 {
		return fmt.Errorf("the export lacks %d of the partitions in the node's snapshot, such as %d: finish copying it or, to discard them, remove %s", len(lost), lost[0], directory)
	}
	return err
}

// checkShard keeps a damaged export, or that of another shard, from replacing a snapshot. It returns the partitions of the export's shards that have no file.
func (c *installExportCommand) checkShard() (missingPartitions []keyspace.Partition, _ error) {
	partitions, err := snapshot.ListPartitions(vfs.Default, c.Export)
	if err != nil || len(partitions) == 0 {
		return nil, err // snapshot.Link reports an empty export.
	}
	var shard keyspace.Shard
	var indexes []int
	var end keyspace.Partition
	for _, partition := range slices.Sorted(maps.Keys(partitions)) {
		header, err := verifyPartitionFile(c.Export, partition)
		if err != nil {
			return nil, err
		}
		if partition < end {
			continue
		}
		shard = header.Offset.LogID.GetShard()
		indexes, end = append(indexes, shard.GetIndex()), shard.GetPartitions(header.PartitionCount).End
		all := shard.GetPartitions(header.PartitionCount).List()
		missingPartitions = append(missingPartitions, slices.DeleteFunc(all, func(id keyspace.Partition) bool { return partitions[id] })...)
	}
	if len(indexes) == int(shard.GetCount()) || c.Shard != nil && slices.Contains(indexes, *c.Shard) {
		return missingPartitions, nil
	}
	return nil, fmt.Errorf("the export holds only the shards %v of %d, expected --shard to name one of them", indexes, shard.GetCount())
}

// verifyPartitionFile reads a file of an export through its trailer.
func verifyPartitionFile(directory string, partition keyspace.Partition) (*snapshot.Header, error) {
	reader, err := snapshot.Open(vfs.Default, directory, partition)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for block := []byte(nil); err == nil; {
		block, err = reader.ReadBlock(block)
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return &reader.Header, nil
}
