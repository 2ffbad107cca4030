package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// LogPosition identifies a Raft entry. Raft indexes count entries, and are
// unrelated to the indexes of records.
type LogPosition struct{ Term, Index uint64 }

// Compare orders the last positions of two logs by Raft's election rule.
func (p LogPosition) Compare(other LogPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// MemberID is a Raft ID. Its low byte is the replica's rank (its index in
// Options.Replicas), so a message can be routed without the membership.
type MemberID uint64

// NewMemberID uses the low 48 bits of incarnation, which must not all be 0.
func NewMemberID(rank int, incarnation uint64) MemberID {
	return MemberID(incarnation&(1<<48-1)<<8 | uint64(rank))
}

// GetRank returns the member's index in the list of replicas.
func (id MemberID) GetRank() int { return int(id & 0xff) }

// The incarnation of a member that has rejoined is a flag, 15 bits of a hash of its
// address, and 32 random bits. Other members lack the flag.
const (
	addressTagShift = 32
	addressTagFlag  = 1 << 15
)

func computeAddressTag(hostPort string) uint64 {
	return addressTagFlag | uint64(crc32.ChecksumIEEE([]byte(hostPort)))%addressTagFlag
}

// NewRejoinedMemberID returns the ID under which a replica at hostPort joins again.
func NewRejoinedMemberID(rank int, hostPort string, random uint32) MemberID {
	return NewMemberID(rank, computeAddressTag(hostPort)<<addressTagShift|uint64(random))
}

// HasJoinedElsewhere reports whether the member is known to have joined at an address other than hostPort.
func (id MemberID) HasJoinedElsewhere(hostPort string) bool {
	tag := uint64(id) >> 8 >> addressTagShift
	return tag&addressTagFlag != 0 && tag != computeAddressTag(hostPort)
}

// Member has id 0 between the removal of a member and the addition of its replacement.
type Member struct {
	ID      MemberID
	IsVoter bool
}

// Membership is indexed by rank. It is copied on change.
type Membership []Member

func (m *Member) code(c *wire.Codec) {
	wire.Int(c, &m.ID)
	wire.Bool(c, &m.IsVoter)
}

func (s *AppliedState) buildConfState() *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for rank := range len(s.Members) + 1 {
		member := s.GetMember(rank)
		if member.IsVoter {
			state.Voters = append(state.Voters, uint64(member.ID))
		} else if member.ID != 0 {
			state.Learners = append(state.Learners, uint64(member.ID))
		}
	}
	return state
}

type commandKind uint8

// The kinds of command.
const (
	CommandRecords commandKind = iota + 1
	CommandPlacement
	// CommandClaim needs wire.Version4 at every replica, as does all that follows from it.
	CommandClaim
)

// Command is the data of a normal Raft entry.
type Command struct {
	Kind  commandKind
	First keyspace.Index // commandRecords
	Count uint32         // commandRecords
	Epoch uint64         // commandPlacement
	// Payload is a sequence of records or an encoded placement.Map.
	Payload []byte
	// OriginEpoch is that of the records' publisher.
	OriginEpoch wire.OriginEpoch
	Claim       *wire.EpochClaim
	// Commit is zero unless the records are part of a replicated commit, which needs wire.Version5 at every replica.
	Commit     wire.CommitRange
	Supplement []byte
	// PartHeads, in the last entry of a commit, has the last record of each of its other entries.
	PartHeads []keyspace.Index
}

// Code implements wire.Coder.
func (m *Command) Code(c *wire.Codec) {
	wire.Int(c, &m.Kind)
	switch m.Kind {
	case CommandRecords:
		wire.Int(c, &m.First)
		wire.Int(c, &m.Count)
	case CommandPlacement:
		wire.Int(c, &m.Epoch)
	case CommandClaim:
		if c.IsDecoding() {
			m.Claim = new(wire.EpochClaim)
		}
		m.Claim.Code(c)
	default:
		c.Fail("command kind %d is unknown", m.Kind)
	}
	wire.Bytes(c, &m.Payload)
	if m.OriginEpoch != 0 || c.HasUnreadBytes() {
		wire.Int(c, &m.OriginEpoch)
	}
	if !m.Commit.IsZero() || c.HasUnreadBytes() {
		m.Commit.Code(c)
		wire.Bytes(c, &m.Supplement)
		wire.TrailingSlice(c, &m.PartHeads, wire.Int)
	}
}

// GetLastRecord returns the index of the command's last record.
func (m *Command) GetLastRecord() keyspace.Index { return m.First + keyspace.Index(m.Count) - 1 }

// AppliedState is the replicated state machine as of one entry. It is also the
// data of a Raft snapshot.
type AppliedState struct {
	LogPosition
	Head    keyspace.Index
	Members Membership
	// The map of the highest epoch wins, so a snapshot may carry a map from
	// after its index. That spares keeping the map of every trim point.
	MapEpoch   uint64
	EncodedMap []byte
	Origin     OriginState
	// Spare has the rank after those of Members.
	Spare Member
}

// GetMember returns the member of a regular rank, or of the spare's.
func (s *AppliedState) GetMember(rank int) Member {
	if rank == len(s.Members) {
		return s.Spare
	}
	return s.Members[rank]
}

// GetVoterRanks returns a bit for the rank of each voter.
func (s *AppliedState) GetVoterRanks() (ranks uint64) {
	for rank := range len(s.Members) + 1 {
		if s.GetMember(rank).IsVoter {
			ranks |= 1 << rank
		}
	}
	return ranks
}

func (s *AppliedState) applyConfChange(change *raftpb.ConfChange) {
	id := MemberID(change.GetNodeId())
	member := Member{ID: id, IsVoter: change.GetType() == raftpb.ConfChangeAddNode}
	if change.GetType() == raftpb.ConfChangeRemoveNode {
		member = Member{}
	}
	if id.GetRank() == len(s.Members) {
		s.Spare = member
	} else {
		s.Members = slices.Clone(s.Members)
		s.Members[id.GetRank()] = member
	}
}

func (s *AppliedState) getFormatVersion() uint8 {
	switch {
	case s.Origin.HasCommits:
		return commitFormatVersion
	case s.Origin.Epoch != 0 || s.Spare.ID != 0:
		return epochFormatVersion
	default:
		return formatVersion
	}
}

// Code implements wire.Coder. A state of epoch 0 without a spare has the encoding of 774188c.
func (s *AppliedState) Code(c *wire.Codec) {
	s.codeFirstFields(c)
	s.codeLastFields(c)
}

// codeLastFields must end the encoding of its value.
func (s *AppliedState) codeLastFields(c *wire.Codec) {
	if s.getFormatVersion() >= epochFormatVersion || c.HasUnreadBytes() {
		s.Origin.Code(c)
		s.Spare.code(c)
	}
	if s.Origin.HasCommits || c.HasUnreadBytes() {
		wire.Bool(c, &s.Origin.HasCommits)
	}
}

func (s *AppliedState) codeFirstFields(c *wire.Codec) {
	wire.Int(c, &s.Term)
	wire.Int(c, &s.Index)
	wire.Int(c, &s.Head)
	wire.Slice(c, (*[]Member)(&s.Members), func(c *wire.Codec, m *Member) { m.code(c) })
	wire.Int(c, &s.MapEpoch)
	wire.Bytes(c, &s.EncodedMap)
}

// Apply applies the next committed entry. It drops duplicate records and
// reports whether it rejected records that would leave a gap or are of another epoch.
func (s *AppliedState) Apply(entry *CachedEntry) (isRejected bool) {
	s.LogPosition = LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
	switch {
	case entry.ConfChange != nil:
		s.applyConfChange(entry.ConfChange)
	case entry.isLeadingPart():
	case entry.Kind == CommandRecords:
		if cmp.Or(entry.Commit.First, entry.First) > s.Head+1 {
			return true
		}
		if entry.OriginEpoch != s.Origin.Epoch {
			return true
		}
		s.Head = max(s.Head, entry.GetLastRecord())
		s.Origin.HasCommits = s.Origin.HasCommits || !entry.Commit.IsZero()
	case entry.Kind == CommandClaim:
		s.applyClaim(entry.Claim)
	case entry.Kind == CommandPlacement && entry.Epoch > s.MapEpoch:
		s.MapEpoch, s.EncodedMap = entry.Epoch, bytes.Clone(entry.Payload)
	}
	return false
}

// CachedEntry is a decoded Raft entry in memory. The entry that starts a term
// has neither a command nor a confChange.
type CachedEntry struct {
	*raftpb.Entry
	Command
	ConfChange *raftpb.ConfChange
	// directory locates the records. It is built once for all subscriptions.
	directory []recordLocation
	// groups is nil unless the directory is large.
	groups *groupIndex
}

// getFormatVersion returns the first checkpoint format whose readers know the entry.
func (e *CachedEntry) getFormatVersion(replicaCount int) uint8 {
	switch {
	case !e.Commit.IsZero():
		return commitFormatVersion
	case e.Kind == CommandClaim || e.ConfChange != nil && MemberID(e.ConfChange.GetNodeId()).GetRank() == replicaCount:
		return epochFormatVersion
	default:
		return formatVersion
	}
}

// DecodeEntry decodes the command or membership change in raftEntry.
func DecodeEntry(raftEntry *raftpb.Entry, replicaCount int) (*CachedEntry, error) {
	entry := &CachedEntry{Entry: raftEntry}
	var err error
	switch {
	case raftEntry.GetType() == raftpb.EntryConfChange:
		entry.ConfChange = new(raftpb.ConfChange)
		err = proto.Unmarshal(raftEntry.GetData(), entry.ConfChange)
		if rank := MemberID(entry.ConfChange.GetNodeId()).GetRank(); rank > replicaCount {
			err = fmt.Errorf("member rank is %d, expected at most %d, which is the spare's", rank, replicaCount)
		}
	case len(raftEntry.GetData()) > 0:
		err = wire.Decode(raftEntry.GetData(), &entry.Command)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: entry %d: %w", errCorrupt, raftEntry.GetIndex(), err)
	}
	return entry, nil
}
