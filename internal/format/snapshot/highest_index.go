package snapshot

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
)

// FindHighestIndex returns the highest index of shard in the snapshots in directory, or 0. It skips those that it cannot read, as a node does.
func FindHighestIndex(fs vfs.FS, directory string, shard keyspace.Shard) (highest keyspace.Index) {
	partitions, _ := ListPartitions(fs, directory)
	for partition := range partitions {
		if reader, err := Open(fs, directory, partition); err == nil {
			if offset := reader.Header.Offset; offset.LogID.CheckShard(shard) == nil {
				highest = max(highest, reader.Changes.FindThrough(offset.Index))
			}
			_ = reader.Close()
		}
	}
	return highest
}
