package storage

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// applyPart appends and applies the entry of one record of the commit of records 1 to 3.
func applyPart(t *testing.T, s *Log, record keyspace.Index) {
	t.Helper()
	command := &Command{Kind: CommandRecords, First: record, Count: 1, Payload: appendTestRecord(nil, record), OriginEpoch: 1, Commit: wire.CommitRange{First: 1, Last: 3}}
	if record == 3 {
		command.PartHeads = []keyspace.Index{1, 2}
	}
	entry := &raftpb.Entry{Term: new(uint64(2)), Index: new(s.GetLastIndex() + 1), Data: wire.Append(nil, command)}
	requireNoError(t, s.Save(&raftpb.Message{Term: entry.Term, Commit: entry.Index, Entries: []*raftpb.Entry{entry}}))
	s.ApplyNextEntry()
}

func openStorageInEpoch(t *testing.T) *Log {
	s, _, err := openTestStorage(t, createDisk(t, 0, 3))
	requireNoError(t, err)
	s.Applied.Origin.Epoch = 1
	return s
}

// A change of leader has cut the commit short, and the origin sends it again.
func TestPartsOfACommitCountOnlyWithItsLastEntry(t *testing.T) {
	s := openStorageInEpoch(t)
	for _, record := range []keyspace.Index{1, 2, 1, 2} {
		if applyPart(t, s, record); s.Applied.Head != 0 {
			t.Fatalf("head is %d before the end of the commit, expected 0", s.Applied.Head)
		}
	}
	applyPart(t, s, 3)
	var heads []keyspace.Index
	for _, info := range s.entries {
		heads = append(heads, info.Head)
	}
	if expected := []keyspace.Index{0, 0, 1, 2, 3}; !slices.Equal(heads, expected) || s.checkpointVersion != commitFormatVersion {
		t.Fatalf("heads are %v in format %d, expected %v in format %d", heads, s.checkpointVersion, expected, commitFormatVersion)
	}
}

func TestTrimWithinAnUnfinishedCommitMovesTheTrimPoint(t *testing.T) {
	s := openStorageInEpoch(t)
	applyPart(t, s, 1)
	s.trimThrough(s.Applied.Index)
	applyPart(t, s, 2)
	if applyPart(t, s, 3); s.Base.Head != 1 || s.Applied.Head != 3 {
		t.Fatalf("trim point is %d and head is %d, expected 1 and 3", s.Base.Head, s.Applied.Head)
	}
}
