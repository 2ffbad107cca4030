package rowstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

var preferredKey = []byte("n")

var _ origin.ReplicaStore = (*Store)(nil)

// StartReplicating implements origin.ReplicaStore.
func (s *Store) StartReplicating() { s.isReplicated.Store(true) }

// GetWriteCounts implements origin.ReplicaStore.
func (s *Store) GetWriteCounts() (startedCount, endedCount uint64) {
	endedCount = s.endedWriteCount.Load()
	return s.startedWriteCount.Load(), endedCount
}

// SavePreferredReplica implements origin.ReplicaStore.
func (s *Store) SavePreferredReplica(name string) error {
	return s.pebble.Set(preferredKey, []byte(name), pebble.Sync)
}

// LoadReplicaState implements origin.ReplicaStore.
func (s *Store) LoadReplicaState() (origin.ReplicaState, error) {
	preferred, preferredErr := readValue(s.pebble, preferredKey)
	epoch, err := readMarker(s.pebble, epochKey)
	return origin.ReplicaState{
		Applied: s.trimmed, Epoch: wire.OriginEpoch(epoch), Preferred: string(preferred), CanDropOutbox: s.canDropOutbox(),
		IsCopying: s.copy.isActive, CopyPosition: s.copy.position, CompleteFrom: s.copy.completeFrom,
	}, errors.Join(preferredErr, err)
}

// canDropOutbox is false after a commit that was not replicated. Rows were removed under its state, or stored with it by an earlier release.
func (s *Store) canDropOutbox() bool {
	return !slices.ContainsFunc(s.overlay.listBatches(), func(batch *pendingBatch) bool { return batch.Commit.IsZero() })
}

// ApplyCommits implements origin.ReplicaStore.
func (s *Store) ApplyCommits(batches []origin.Batch, epoch wire.OriginEpoch) error {
	last := batches[len(batches)-1]
	if batches[0].First != s.trimmed+1 || last.Last != last.Commit.Last || !s.canDropOutbox() {
		panic(fmt.Sprintf("I10: records %d to %d of commit %+v cannot follow index %d", batches[0].First, last.Last, last.Commit, s.trimmed))
	}
	parsed, err := parseBatches(batches)
	if err != nil {
		return err
	}
	var metadata []metadataEntry
	for _, records := range parsed {
		if len(records.metadata) > 0 {
			metadata = records.metadata
		}
	}
	batch := s.newBatch()
	err = errors.Join(
		addRemovalOfAll(batch, parsed), s.addRows(batch, listLastRows(parsed, 0, keyspace.SlotCount-1)),
		addMetadata(batch, metadata), s.addPosition(batch, last.Last, epoch),
	)
	if err := s.commitBatch(batch, pebble.Sync, err); err != nil {
		return err
	}
	return s.loadLeadingNoOps()
}

// addPosition drops the outbox, and makes the store end at index, which was published in epoch.
func (s *Store) addPosition(batch *pebble.Batch, index keyspace.Index, epoch wire.OriginEpoch) (err error) {
	if len(s.overlay.listBatches()) > 0 {
		err = batch.DeleteRange(outboxBounds.LowerBound, outboxBounds.UpperBound, nil)
	}
	s.overlay.clearBatches()
	s.committed, s.trimmed = index, index
	return errors.Join(
		err, batch.Set(appliedKey, appendIndex(nil, index), nil), batch.Set(trimPointKey, appendIndex(nil, index), nil),
		batch.Set(epochKey, appendIndex(nil, keyspace.Index(epoch)), nil), batch.Set(standbyKey, []byte{1}, nil),
	)
}
