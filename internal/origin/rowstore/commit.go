package rowstore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

const (
	// maxRetainedBatchBytes lets Pebble reuse the buffer of a commit under load.
	maxRetainedBatchBytes = 8 << 20
	// maxOverlayBytes is the size from which a commit waits for the trim in progress.
	maxOverlayBytes = 64 << 20
)

// CommitOptions extend one commit.
type CommitOptions struct {
	// HasValue, if set, reports whether a key had a value before the commit. Commit then sets Existed for each delete.
	HasValue func(key []byte) (bool, error)
	// State, unless nil, is what LoadState returns once the commit is durable.
	State []byte
}

// Commit durably adds writes to the outbox, in order. It sets their indexes and versions and returns the new
// records. After an error the outcome is unknown. Calls of Commit, CommitNoOp, Discard and RemoveRows must not overlap.
//
// A replicated commit without writes has a no-op record, since an index is a replica's only position in the log.
func (s *Store) Commit(writes []origin.Write, options CommitOptions) ([]origin.Batch, error) {
	if len(writes) == 0 && s.isReplicated.Load() {
		return s.commitNoOp(supplement{}, options.State)
	}
	if err := setExisted(writes, options.HasValue); err != nil {
		return nil, err
	}
	for index := range writes {
		s.committed++
		writes[index].Index, writes[index].Version = s.committed, GetVersion(s.committed)
	}
	batches := origin.BuildBatches(writes, s.inlineLimit)
	supplements := make([]supplement, len(batches))
	for index, batch := range batches {
		supplements[index].rows = listOmittedRows(writes[batch.First-writes[0].Index:][:batch.Last-batch.First+1], s.inlineLimit)
	}
	return s.commitRecords(batches, supplements, options.State)
}

func setExisted(writes []origin.Write, hasValue func(key []byte) (bool, error)) (err error) {
	if hasValue == nil || !slices.ContainsFunc(writes, func(write origin.Write) bool { return write.IsDelete }) {
		return nil
	}
	// lastWrites has each deleted key's latest write so far, or nil.
	lastWrites := map[string]*origin.Write{}
	for index := range writes {
		if writes[index].IsDelete {
			lastWrites[string(writes[index].Key)] = nil
		}
	}
	for index := 0; index < len(writes) && err == nil; index++ {
		write := &writes[index]
		last, isDeleted := lastWrites[string(write.Key)]
		switch {
		case !isDeleted:
			continue
		case !write.IsDelete:
		case last != nil:
			write.Existed = !last.IsDelete
		default:
			write.Existed, err = hasValue(write.Key)
		}
		lastWrites[string(write.Key)] = write
	}
	return err
}

func (s *Store) newBatch() *pebble.Batch {
	return s.pebble.NewBatch(pebble.WithMaxRetainedSizeBytes(maxRetainedBatchBytes))
}

// GetDiscardIndex returns the index of the last record of a Discard of families that is the next commit.
func (s *Store) GetDiscardIndex(families []string) keyspace.Index {
	return s.committed + keyspace.SlotCount*keyspace.Index(max(len(families), 1))
}

// Discard is a commit whose records make the cache nodes discard the entries of families (I7).
// Their rows remain. Without families, it applies to every entry and removes every row.
func (s *Store) Discard(families []string, state []byte) ([]origin.Batch, error) {
	supplements := make([]supplement, max(len(families), 1))
	if len(families) == 0 {
		families, supplements[0].removesAllRows = []string{""}, true
	}
	batches := make([]origin.Batch, len(families))
	for index, family := range families {
		batches[index] = origin.BuildDiscardBatch(s.committed+1, family, GetVersion(s.committed+1))
		s.committed = batches[index].Last
	}
	return s.commitRecords(batches, supplements, state)
}

// CommitNoOp implements origin.Backend.
func (s *Store) CommitNoOp() ([]origin.Batch, error) { return s.commitNoOp(supplement{}, nil) }

func (s *Store) commitNoOp(extra supplement, state []byte) ([]origin.Batch, error) {
	s.committed++
	s.leadingNoOpCount.CompareAndSwap(uint64(s.committed-1), uint64(s.committed))
	return s.commitRecords([]origin.Batch{origin.BuildNoOpBatch(s.committed)}, []supplement{extra}, state)
}

// RemoveRows deletes the rows of keys, which no read needs. Only a replicated store makes that a commit, and returns
// its record: the state that allows the removal may never be sequenced, and the standbys must remove the rows too.
func (s *Store) RemoveRows(keys [][]byte) (_ []origin.Batch, err error) {
	if s.isReplicated.Load() && len(keys) > 0 {
		return s.commitNoOp(supplement{removedKeys: keys}, nil)
	}
	// The trim would store a pending row again, so its removal follows it through the overlay.
	batch, deferred := s.pebble.NewBatch(), &pendingBatch{Batch: origin.Batch{First: s.committed + 1, Last: s.committed}}
	for _, key := range keys {
		if pending, _ := s.overlay.findRow(key); pending != nil {
			deferred.rows = append(deferred.rows, pendingRow{key: bytes.Clone(key), slot: pending.slot})
		} else {
			err = errors.Join(err, batch.Delete(AppendRowKey(nil, keyspace.GetSlot(key), key), nil))
		}
	}
	if len(deferred.rows) > 0 {
		s.overlay.addBatches([]*pendingBatch{deferred})
	}
	return nil, s.commitBatch(batch, pebble.NoSync, err)
}

// CountLeadingNoOps returns the number of no-op records that precede the first write.
func (s *Store) CountLeadingNoOps() uint64 { return s.leadingNoOpCount.Load() }

// LoadState returns the last state that a commit carried, or nil.
func (s *Store) LoadState() ([]byte, error) { return readValue(s.pebble, stateKey) }

// HasStateOfEarlierRelease reports whether a release without stateDigestKey committed the last state, also after a rollback to it.
func (s *Store) HasStateOfEarlierRelease() (bool, error) {
	snapshot := s.pebble.NewSnapshot() // A follower may commit between the two reads.
	state, stateErr := readValue(snapshot, stateKey)
	digest, err := readValue(snapshot, stateDigestKey)
	return state != nil && !bytes.Equal(digest, computeDigest(state)), errors.Join(stateErr, err, snapshot.Close())
}

func computeDigest(state []byte) []byte {
	digest := sha256.Sum256(state)
	return digest[:]
}

// commitRecords stores batches, which end at s.committed, and state. supplements is parallel to batches.
func (s *Store) commitRecords(batches []origin.Batch, supplements []supplement, state []byte) (_ []origin.Batch, err error) {
	if s.overlay.countBytes() > maxOverlayBytes {
		s.trimMutex.Lock()
		s.trimMutex.Unlock() //nolint:staticcheck // The critical section is empty, since this only waits.
	}
	s.isCommitting.Store(true)
	defer s.isCommitting.Store(false)
	var changed []metadataEntry
	if state != nil {
		changed = append(changed, metadataEntry{stateKey, state}, metadataEntry{stateDigestKey, computeDigest(state)})
	}
	if s.leadingNoOpCount.Load() == uint64(s.committed) && s.committed > 0 {
		changed = append(changed, metadataEntry{leadingNoOpsKey, appendIndex(nil, s.committed)})
	}
	var commit wire.CommitRange
	if s.isReplicated.Load() && len(batches) > 0 {
		commit = wire.CommitRange{First: batches[0].First, Last: s.committed}
		supplements[len(batches)-1].metadata, err = s.readMetadata(changed)
	}
	batch := s.newBatch()
	for index := range batches {
		batches[index].Commit, batches[index].Supplement = commit, supplements[index].encode()
		err = errors.Join(err, addToOutbox(batch, batches[index]))
	}
	pending, parseErr := parseBatches(batches)
	if err := s.commitBatch(batch, pebble.Sync, errors.Join(err, parseErr, addMetadata(batch, changed))); err != nil {
		return nil, err
	}
	s.overlay.addBatches(pending)
	return batches, nil
}
