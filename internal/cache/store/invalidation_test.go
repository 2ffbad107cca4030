package store

import (
	"testing"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/prefetch"
)

// beginRead probes for key. The result finishes the read, and reports whether it must be repeated.
func beginRead(s *testStore, key []byte) (hasConflict func() bool) {
	lookups, state := []Lookup{makeLookup(s, key)}, probeGroup{make([]probe, 1), make([]prefetch.Range, 1)}
	s.prefetchGroup(lookups, &state)
	return func() bool {
		buffer := make([]byte, 0, 1000)
		return s.readEntry(&lookups[0], &state.probes[0], state.ranges[0], &buffer, false) == readConflict
	}
}

// Most of these changes are too brief for the stress tests to interrupt.
func TestEveryChangeInvalidatesAReadInProgress(t *testing.T) {
	resident, missing := makeKey(0), makeKey(-1)
	getLeaf := func(s *testStore) *leaf { return s.findLeaf(&s.partitions[0], s.hashKey(resident)) }
	splitLeaf := func(s *testStore) { s.splitLeaf(s.partitions[0].live, getLeaf(s)) }
	dropPartition := func(s *testStore) { s.Drop(0) }
	for name, test := range map[string]struct {
		key             []byte
		prepare, change func(*testStore)
	}{
		"overwrite": {key: resident, change: func(s *testStore) { putEntry(s, makeEntry(resident, 2, 10), PutUpdate) }},
		"resize":    {key: resident, change: func(s *testStore) { putEntry(s, makeEntry(resident, 2, 500), PutUpdate) }},
		"insertion": {key: missing, change: func(s *testStore) { putEntry(s, makeEntry(missing, 1, 10), PutDemanded) }},
		"removal":   {key: resident, change: func(s *testStore) { putEntry(s, makeEntry(resident, 2, keyspace.MaxValueBytes+1), PutUpdate) }},
		"split":     {key: resident, change: splitLeaf},
		"drop":      {key: resident, change: dropPartition},
		"new table": {key: resident, prepare: dropPartition, change: func(s *testStore) { s.createTable(0) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t, MinMemoryLimit, 1)
			if putRange(s, 0, 10, 10, PutDemanded); test.prepare != nil {
				test.prepare(s)
			}
			if beginRead(s, test.key)() {
				t.Fatal("a read has a conflict without a change")
			}
			hasConflict := beginRead(s, test.key)
			if test.change(s); !hasConflict() {
				t.Fatal("the read completed, expected a conflict")
			}
		})
	}
}

// A merge writes to a leaf that readers use before it advances the epoch.
func TestMergeLocksTheTagOfEachMovedEntry(t *testing.T) {
	s := newTestStore(t, MinMemoryLimit, 1)
	putRange(s, 0, 10, 10, PutDemanded)
	root, hash := &s.partitions[0], s.hashKey(makeKey(0))
	s.splitLeaf(root.live, s.findLeaf(root, hash))
	source, lock := s.findLeaf(root, hash), &s.locks[getTag(hash)]
	sequence := lock.sequence.Load()
	s.mergeLeaves(root.live, s.getLeaf(root.live.getLeafID(source.firstPosition^position(source.getSpan()))), source)
	if lock.sequence.Load() == sequence {
		t.Fatalf("sequence = %d after the merge, expected a higher one", sequence)
	}
}
