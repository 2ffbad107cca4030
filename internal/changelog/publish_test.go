package changelog

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// FuzzSplitPublish checks that an accepted Publish becomes commands that hold exactly its records.
func FuzzSplitPublish(f *testing.F) {
	f.Add(uint64(7), uint32(3), buildPublish(7, 3).Records)
	f.Add(uint64(1), uint32(700), buildPublish(1, 700).Records)
	f.Fuzz(func(t *testing.T, first uint64, count uint32, records []byte) {
		commands, err := splitPublish(&wire.Publish{First: keyspace.Offset{Index: keyspace.Index(first)}, Count: count, Records: records})
		if err != nil {
			return
		}
		var joined []byte
		next := keyspace.Index(first)
		for _, part := range commands {
			entry, err := storage.DecodeEntry(&raftpb.Entry{Data: wire.Append(nil, &part)}, 3)
			requireNoError(t, err)
			requireNoError(t, entry.BuildDirectory())
			if entry.First != next || entry.Count > 1 && len(entry.Payload) > maxEntryBytes {
				t.Fatalf("command starts at %d with %d bytes, expected %d and at most %d", entry.First, len(entry.Payload), next, maxEntryBytes)
			}
			joined, next = append(joined, entry.Payload...), next+keyspace.Index(entry.Count)
		}
		if !bytes.Equal(joined, records) {
			t.Fatalf("commands hold %d bytes, expected %d", len(joined), len(records))
		}
	})
}
