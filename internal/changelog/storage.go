package changelog

import (
	"fmt"
	"sort"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	maxSegmentBytes = 64 << 20
	minSegmentBytes = 4 << 10
)

// entryInfo is what memory holds of every retained entry.
type entryInfo struct {
	term       uint64
	storedAt   clock.Instant  // on this replica's monotonic clock
	head       keyspace.Index // after applying the entry
	position   diskPosition
	size       uint32
	hasCommand bool
	isLoading  bool
	cached     *cachedEntry
}

// storage is the Raft log and the state that its committed entries produce. It
// implements raft.Storage. An appended entry is readable at once and becomes
// durable later; the caller holds back Raft's acknowledgements until then.
type storage struct {
	identity
	env     rpc.Env
	options *Options
	writer  diskWriter
	// openedWallTime is the wall time in the turn that opened the storage.
	openedWallTime time.Time

	term, vote, commit uint64
	// base is the state at the trim point, without its map. entries follow it.
	base, applied appliedState
	entries       []entryInfo
	retainedBytes int64
	// membershipChanges holds the state after each retained membership change.
	membershipChanges []appliedState
	firstSegment      segmentNumber

	// The tail is the entries from tailIndex on, which are all cached. It
	// includes every entry that is not yet applied or not yet durable.
	tailIndex      uint64
	tailBytes      int
	unappliedBytes int

	// readForFollower, if set, replaces readEntries for applied entries, which Raft reads only to replicate.
	readForFollower func(low, high, maxSize uint64) []*raftpb.Entry

	blockCache
}

func (s *storage) getInfo(index uint64) *entryInfo { return &s.entries[index-s.base.index-1] }

func (s *storage) getLastIndex() uint64 { return s.base.index + uint64(len(s.entries)) }

func (s *storage) getLastPosition() logPosition {
	if len(s.entries) == 0 {
		return s.base.logPosition
	}
	return logPosition{term: s.entries[len(s.entries)-1].term, index: s.getLastIndex()}
}

// findEntry returns the index of the applied entry that holds the record after
// the given one, or the index of the next entry to apply.
func (s *storage) findEntry(after keyspace.Index) uint64 {
	appliedCount := int(s.applied.index - s.base.index)
	return s.base.index + 1 + uint64(sort.Search(appliedCount, func(i int) bool { return s.entries[i].head > after }))
}

// isReleasable reports whether an entry is applied and durable.
func (s *storage) isReleasable(index uint64) bool {
	return index <= s.applied.index && s.getInfo(index).position.isBefore(s.writer.durableEnd)
}

// InitialState implements raft.Storage.
func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.commit)}, s.applied.members.buildConfState(), nil
}

// FirstIndex implements raft.Storage.
func (s *storage) FirstIndex() (uint64, error) { return s.base.index + 1, nil }

// LastIndex implements raft.Storage.
func (s *storage) LastIndex() (uint64, error) { return s.getLastIndex(), nil }

// Term implements raft.Storage.
func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.base.index:
		return 0, raft.ErrCompacted
	case index == s.base.index:
		return s.base.term, nil
	case index > s.getLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return s.getInfo(index).term, nil
	}
}

// Entries implements raft.Storage, with one deviation: a turn must not block,
// so it returns no entry while the first one is loading or must wait for its
// rate. Raft reads applied entries only to replicate, and then treats that as
// nothing to send (maybeSendAppend). The replica prompts it again afterwards.
func (s *storage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= s.base.index {
		return nil, raft.ErrCompacted
	}
	if low <= s.applied.index && s.readForFollower != nil {
		return s.readForFollower(low, high, maxSize), nil
	}
	entries, _ := s.readEntries(low, high, maxSize)
	return entries, nil
}

// readEntries returns the entries in memory from low on. Only a single entry may exceed maxSize.
func (s *storage) readEntries(low, high, maxSize uint64) (entries []*raftpb.Entry, size int) {
	s.readAhead(low)
	for index := low; index < high; index++ {
		info := s.getInfo(index)
		if info.cached == nil || uint64(size)+uint64(info.size) > maxSize && index > low {
			break
		}
		entries, size = append(entries, info.cached.Entry), size+int(info.size)
	}
	return entries, size
}

// Snapshot implements raft.Storage. The snapshot is at the trim point, so its
// recipient goes on to receive every retained record.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{
		Data:     wire.Append(nil, new(s.getBaseState())),
		Metadata: &raftpb.SnapshotMetadata{Index: new(s.base.index), Term: new(s.base.term), ConfState: s.base.members.buildConfState()},
	}, nil
}

func (s *storage) getBaseState() appliedState {
	state := s.base
	state.mapEpoch, state.encodedMap = s.applied.mapEpoch, s.applied.encodedMap
	return state
}

// save takes the content of a MsgStorageAppend.
func (s *storage) save(message *raftpb.Message) error {
	if message.GetTerm() != 0 && (message.GetTerm() != s.term || message.GetVote() != s.vote) {
		// The frame precedes the entries, so it carries the previous commit index.
		s.term, s.vote = message.GetTerm(), message.GetVote()
		s.saveHardState()
	}
	if snapshot := message.GetSnapshot(); snapshot != nil {
		var state appliedState
		if err := wire.Decode(snapshot.GetData(), &state); err != nil {
			return fmt.Errorf("decode snapshot: %w", err)
		}
		s.resetTo(state)
		s.saveCheckpoint()
	}
	s.commit = max(s.commit, message.GetCommit())
	for _, raftEntry := range message.GetEntries() {
		entry, err := decodeEntry(raftEntry, len(s.options.Replicas))
		if err != nil {
			return err
		}
		// Raft requires that a membership change in the log implies that the
		// previous one is known to be committed, also after a torn write.
		position, size := s.writer.appendFrame(s.logID, &segmentFrame{
			kind: frameEntry, term: entry.GetTerm(), index: entry.GetIndex(), commit: min(s.commit, entry.GetIndex()),
			entryType: entry.GetType(), data: entry.GetData(), unixMilliseconds: s.options.GetWallTime().UnixMilli(),
		})
		s.addEntry(entry, position, size, s.env.Now())
	}
	return nil
}

func (s *storage) saveHardState() {
	s.writer.appendFrame(s.logID, &segmentFrame{kind: frameHardState, term: s.term, vote: s.vote, commit: s.commit})
}

// resetTo discards all entries and continues from state.
func (s *storage) resetTo(state appliedState) {
	s.base, s.applied, s.commit = state, state, state.index
	s.entries, s.membershipChanges, s.retainedBytes = nil, nil, 0
	s.tailIndex, s.tailBytes, s.unappliedBytes = state.index+1, 0, 0
	s.generation++
	s.writer.rotateSegment()
}

func (s *storage) addEntry(entry *cachedEntry, position diskPosition, size uint32, storedAt clock.Instant) {
	s.truncateAfter(entry.GetIndex() - 1)
	s.entries = append(s.entries, entryInfo{
		term: entry.GetTerm(), storedAt: storedAt, hasCommand: entry.kind != 0, position: position, size: size, cached: entry,
	})
	s.countEntryBytes(int(size))
}

func (s *storage) truncateAfter(index uint64) {
	if index < s.applied.index {
		panic(fmt.Sprintf("truncation after entry %d would remove applied entry %d", index, s.applied.index))
	}
	for s.getLastIndex() > index {
		last := len(s.entries) - 1
		s.countEntryBytes(-int(s.entries[last].size))
		s.entries[last], s.entries = entryInfo{}, s.entries[:last]
	}
}

func (s *storage) countEntryBytes(size int) {
	s.retainedBytes += int64(size)
	s.tailBytes += size
	s.unappliedBytes += size
}

// applyNextEntry applies one committed entry.
func (s *storage) applyNextEntry() (entry *cachedEntry, isRejected bool) {
	info := s.getInfo(s.applied.index + 1)
	entry = info.cached
	isRejected = s.applied.apply(entry)
	info.head = s.applied.head
	s.unappliedBytes -= int(info.size)
	if entry.confChange != nil {
		s.membershipChanges = append(s.membershipChanges, appliedState{logPosition: s.applied.logPosition, members: s.applied.members})
	}
	for s.tailBytes > s.options.TailBytes && s.isReleasable(s.tailIndex) {
		s.shrinkTail()
	}
	return entry, isRejected
}

func (s *storage) shrinkTail() {
	info := s.getInfo(s.tailIndex)
	info.cached = nil
	s.tailBytes -= int(info.size)
	s.tailIndex++
}
