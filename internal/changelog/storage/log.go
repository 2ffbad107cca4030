package storage

import (
	"fmt"
	"slices"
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

// EntryInfo is what memory holds of every retained entry.
type EntryInfo struct {
	term       uint64
	StoredAt   clock.Instant  // on this replica's monotonic clock
	Head       keyspace.Index // after applying the entry
	position   diskPosition
	Size       uint32
	hasCommand bool
	IsLoading  bool
	Cached     *CachedEntry
}

// Log is the Raft log and the state that its committed entries produce. It
// implements raft.Storage. An appended entry is readable at once and becomes
// durable later; the caller holds back Raft's acknowledgements until then.
type Log struct {
	Identity
	env     rpc.Env
	options *Options
	Writer  diskWriter
	// openedWallTime is the wall time in the turn that opened the storage.
	openedWallTime time.Time

	CurrentTerm, Vote, Commit uint64
	// Base is the state at the trim point, without its map. entries follow it.
	Base, Applied AppliedState
	entries       []EntryInfo
	RetainedBytes int64
	// limitBytes is the size past which entries are trimmed (measureSpaceLimit).
	limitBytes          int64
	hasReportedLowSpace bool
	// StateChanges holds the members and the origin after each retained membership change or claim.
	StateChanges []AppliedState
	// PreviousVoterRanks has the voters before the last applied membership change, or is 0 if this run has applied none.
	PreviousVoterRanks uint64
	// unappliedChanges holds the entries with a membership change that are not yet applied.
	unappliedChanges []*CachedEntry
	firstSegment     SegmentNumber
	// checkpointVersion is the format of the next checkpoint.
	checkpointVersion uint8
	// NeededAfter, unless nil, is the position of an origin replica that has yet to store the later records.
	NeededAfter *keyspace.Index
	// lastFlaggedSegment is the last one that Open found with needsWatermarkFlag, or at which a flagged checkpoint starts, or 0.
	lastFlaggedSegment SegmentNumber
	// hasUnflaggedCheckpoint is set while the checkpoint is that of an earlier release.
	hasUnflaggedCheckpoint bool

	// The tail is the entries from tailIndex on, which are all cached. It
	// includes every entry that is not yet applied or not yet durable.
	tailIndex      uint64
	tailBytes      int
	UnappliedBytes int

	// ReadForFollower, if set, replaces readEntries for applied entries, which Raft reads only to replicate.
	ReadForFollower func(low, high, maxSize uint64) []*raftpb.Entry

	blockCache
}

// GetInfo returns the retained entry at index.
func (s *Log) GetInfo(index uint64) *EntryInfo { return &s.entries[index-s.Base.Index-1] }

// GetLastIndex returns the index of the last entry, or of the trim point.
func (s *Log) GetLastIndex() uint64 { return s.Base.Index + uint64(len(s.entries)) }

// GetLastPosition returns the position of the last entry, or of the trim point.
func (s *Log) GetLastPosition() LogPosition {
	if len(s.entries) == 0 {
		return s.Base.LogPosition
	}
	return LogPosition{Term: s.entries[len(s.entries)-1].term, Index: s.GetLastIndex()}
}

// FindEntry returns the index of the applied entry that holds the record after
// the given one, or the index of the next entry to apply.
func (s *Log) FindEntry(after keyspace.Index) uint64 {
	appliedCount := int(s.Applied.Index - s.Base.Index)
	return s.Base.Index + 1 + uint64(sort.Search(appliedCount, func(i int) bool { return s.entries[i].Head > after }))
}

// IsReleasable reports whether an entry is applied and durable.
func (s *Log) IsReleasable(index uint64) bool {
	return index <= s.Applied.Index && s.GetInfo(index).position.isBefore(s.Writer.durableEnd)
}

// InitialState implements raft.Storage.
func (s *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.CurrentTerm), Vote: new(s.Vote), Commit: new(s.Commit)}, s.Applied.buildConfState(), nil
}

// FirstIndex implements raft.Storage.
func (s *Log) FirstIndex() (uint64, error) { return s.Base.Index + 1, nil }

// LastIndex implements raft.Storage.
func (s *Log) LastIndex() (uint64, error) { return s.GetLastIndex(), nil }

// Term implements raft.Storage.
func (s *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < s.Base.Index:
		return 0, raft.ErrCompacted
	case index == s.Base.Index:
		return s.Base.Term, nil
	case index > s.GetLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return s.GetInfo(index).term, nil
	}
}

// Entries implements raft.Storage, with one deviation: a turn must not block,
// so it returns no entry while the first one is loading or must wait for its
// rate. Raft reads applied entries only to replicate, and then treats that as
// nothing to send (maybeSendAppend). The replica prompts it again afterwards.
func (s *Log) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= s.Base.Index {
		return nil, raft.ErrCompacted
	}
	if low <= s.Applied.Index && s.ReadForFollower != nil {
		return s.ReadForFollower(low, high, maxSize), nil
	}
	entries, _ := s.ReadEntries(low, high, maxSize)
	return entries, nil
}

// ReadEntries returns the entries in memory from low on. Only a single entry may exceed maxSize.
func (s *Log) ReadEntries(low, high, maxSize uint64) (entries []*raftpb.Entry, size int) {
	s.ReadAhead(low)
	for index := low; index < high; index++ {
		info := s.GetInfo(index)
		if info.Cached == nil || uint64(size)+uint64(info.Size) > maxSize && index > low {
			break
		}
		entries, size = append(entries, info.Cached.Entry), size+int(info.Size)
	}
	return entries, size
}

// Snapshot implements raft.Storage. The snapshot is at the trim point, so its
// recipient goes on to receive every retained record.
func (s *Log) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{
		Data:     wire.Append(nil, new(s.getBaseState())),
		Metadata: &raftpb.SnapshotMetadata{Index: new(s.Base.Index), Term: new(s.Base.Term), ConfState: s.Base.buildConfState()},
	}, nil
}

func (s *Log) getBaseState() AppliedState {
	state := s.Base
	state.MapEpoch, state.EncodedMap = s.Applied.MapEpoch, s.Applied.EncodedMap
	return state
}

// Save takes the content of a MsgStorageAppend.
func (s *Log) Save(message *raftpb.Message) error {
	if message.GetTerm() != 0 && (message.GetTerm() != s.CurrentTerm || message.GetVote() != s.Vote) {
		// The frame precedes the entries, so it carries the previous commit index.
		s.CurrentTerm, s.Vote = message.GetTerm(), message.GetVote()
		s.SaveHardState()
	}
	if snapshot := message.GetSnapshot(); snapshot != nil {
		var state AppliedState
		if err := wire.Decode(snapshot.GetData(), &state); err != nil {
			return fmt.Errorf("decode snapshot: %w", err)
		}
		s.ResetTo(state)
		s.SaveCheckpoint()
	}
	s.Commit = max(s.Commit, message.GetCommit())
	for _, raftEntry := range message.GetEntries() {
		entry, err := DecodeEntry(raftEntry, s.options.ReplicaCount)
		if err != nil {
			return err
		}
		if version := entry.getFormatVersion(s.options.ReplicaCount); version > max(s.checkpointVersion, formatVersion) {
			s.checkpointVersion = version
			s.SaveCheckpoint()
		}
		// Raft requires that a membership change in the log implies that the
		// previous one is known to be committed, also after a torn write.
		position, size := s.Writer.appendFrame(s.LogID, &segmentFrame{
			kind: frameEntry, term: entry.GetTerm(), index: entry.GetIndex(), commit: min(s.Commit, entry.GetIndex()),
			entryType: entry.GetType(), data: entry.GetData(), unixMilliseconds: s.options.GetWallTime().UnixMilli(),
		})
		s.addEntry(entry, position, size, s.env.Now())
	}
	return nil
}

// SaveHardState queues a write of the term, vote and commit index.
func (s *Log) SaveHardState() {
	if s.hasUnflaggedCheckpoint {
		s.SaveCheckpoint()
	}
	s.Writer.appendFrame(s.LogID, &segmentFrame{kind: frameHardState, term: s.CurrentTerm, vote: s.Vote, commit: s.Commit})
}

// ResetTo discards all entries and continues from state.
func (s *Log) ResetTo(state AppliedState) {
	s.Base, s.Applied, s.Commit = state, state, state.Index
	s.entries, s.StateChanges, s.unappliedChanges, s.RetainedBytes = nil, nil, nil, 0
	s.PreviousVoterRanks = 0
	s.tailIndex, s.tailBytes, s.UnappliedBytes = state.Index+1, 0, 0
	s.checkpointVersion = max(s.checkpointVersion, state.getFormatVersion())
	s.generation++
	s.Writer.rotateSegment()
}

func (s *Log) addEntry(entry *CachedEntry, position diskPosition, size uint32, storedAt clock.Instant) {
	s.truncateAfter(entry.GetIndex() - 1)
	s.entries = append(s.entries, EntryInfo{
		term: entry.GetTerm(), StoredAt: storedAt, hasCommand: entry.Kind != 0 && entry.Kind != CommandClaim && !entry.isLeadingPart(), position: position, Size: size, Cached: entry,
	})
	s.countEntryBytes(int(size))
	if entry.ConfChange != nil {
		s.unappliedChanges = append(s.unappliedChanges, entry)
	}
}

func (s *Log) truncateAfter(index uint64) {
	if index < s.Applied.Index {
		panic(fmt.Sprintf("truncation after entry %d would remove applied entry %d", index, s.Applied.Index))
	}
	s.unappliedChanges = slices.DeleteFunc(s.unappliedChanges, func(entry *CachedEntry) bool { return entry.GetIndex() > index })
	for s.GetLastIndex() > index {
		last := len(s.entries) - 1
		s.countEntryBytes(-int(s.entries[last].Size))
		s.entries[last], s.entries = EntryInfo{}, s.entries[:last]
	}
}

func (s *Log) countEntryBytes(size int) {
	s.RetainedBytes += int64(size)
	s.tailBytes += size
	s.UnappliedBytes += size
}

// ApplyNextEntry applies one committed entry.
func (s *Log) ApplyNextEntry() (entry *CachedEntry, isRejected bool) {
	info := s.GetInfo(s.Applied.Index + 1)
	entry = info.Cached
	if entry.ConfChange != nil {
		s.PreviousVoterRanks = s.Applied.GetVoterRanks()
	}
	hadCommits := s.Applied.Origin.HasCommits
	if isRejected = s.Applied.Apply(entry); !isRejected {
		s.releaseParts(entry)
	}
	info.Head = s.Applied.Head
	s.UnappliedBytes -= int(info.Size)
	if entry.ConfChange != nil {
		s.unappliedChanges = s.unappliedChanges[1:]
	}
	if entry.ConfChange != nil || hadCommits != s.Applied.Origin.HasCommits || entry.Kind == CommandClaim {
		s.StateChanges = append(s.StateChanges, AppliedState{LogPosition: s.Applied.LogPosition, Members: s.Applied.Members, Origin: s.Applied.Origin, Spare: s.Applied.Spare})
	}
	for s.tailBytes > s.options.TailBytes && s.IsReleasable(s.tailIndex) {
		s.shrinkTail()
	}
	return entry, isRejected
}

func (s *Log) shrinkTail() {
	info := s.GetInfo(s.tailIndex)
	info.Cached = nil
	s.tailBytes -= int(info.Size)
	s.tailIndex++
}

// HasUnappliedChange reports whether an entry that is not yet applied changes the membership of id.
func (s *Log) HasUnappliedChange(id MemberID) bool {
	return slices.ContainsFunc(s.unappliedChanges, func(entry *CachedEntry) bool { return MemberID(entry.ConfChange.GetNodeId()) == id })
}

// HasAnyUnappliedChange is HasUnappliedChange for any member.
func (s *Log) HasAnyUnappliedChange() bool { return len(s.unappliedChanges) > 0 }

// GetLastUnappliedChangeIndex returns the index of the last membership change that is not yet applied, or 0.
func (s *Log) GetLastUnappliedChangeIndex() uint64 {
	if len(s.unappliedChanges) == 0 {
		return 0
	}
	return s.unappliedChanges[len(s.unappliedChanges)-1].GetIndex()
}

// ListVoterRanks returns the applied voters, and those after each change that is not yet applied.
func (s *Log) ListVoterRanks() []uint64 {
	state := s.Applied
	voterRanks := []uint64{state.GetVoterRanks()}
	for _, entry := range s.unappliedChanges {
		state.applyConfChange(entry.ConfChange)
		voterRanks = append(voterRanks, state.GetVoterRanks())
	}
	return voterRanks
}

// GetEntryAge returns the time since this replica stored the entry at index.
func (s *Log) GetEntryAge(index uint64) time.Duration {
	return s.env.Now().Sub(s.GetInfo(index).StoredAt)
}
