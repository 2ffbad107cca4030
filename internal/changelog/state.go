package changelog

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

// logPosition identifies a Raft entry. Raft indexes count entries, and are
// unrelated to the indexes of records.
type logPosition struct{ term, index uint64 }

// compare orders the last positions of two logs by Raft's election rule.
func (p logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index))
}

// memberID is a Raft ID. Its low byte is the replica's rank (its index in
// Options.Replicas), so a message can be routed without the membership.
type memberID uint64

// newMemberID uses the low 48 bits of incarnation, which must not all be 0.
func newMemberID(rank int, incarnation uint64) memberID {
	return memberID(incarnation&(1<<48-1)<<8 | uint64(rank))
}

func (id memberID) getRank() int { return int(id & 0xff) }

// The incarnation of a member that has rejoined is a flag, 15 bits of a hash of its
// address, and 32 random bits. Other members lack the flag.
const (
	addressTagShift = 32
	addressTagFlag  = 1 << 15
)

func computeAddressTag(hostPort string) uint64 {
	return addressTagFlag | uint64(crc32.ChecksumIEEE([]byte(hostPort)))%addressTagFlag
}

func newRejoinedMemberID(rank int, hostPort string, random uint32) memberID {
	return newMemberID(rank, computeAddressTag(hostPort)<<addressTagShift|uint64(random))
}

// hasJoinedElsewhere reports whether the member is known to have joined at an address other than hostPort.
func (id memberID) hasJoinedElsewhere(hostPort string) bool {
	tag := uint64(id) >> 8 >> addressTagShift
	return tag&addressTagFlag != 0 && tag != computeAddressTag(hostPort)
}

// member has id 0 between the removal of a member and the addition of its replacement.
type member struct {
	id      memberID
	isVoter bool
}

// membership is indexed by rank. It is copied on change.
type membership []member

func (m membership) buildConfState() *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for _, member := range m {
		if member.isVoter {
			state.Voters = append(state.Voters, uint64(member.id))
		} else if member.id != 0 {
			state.Learners = append(state.Learners, uint64(member.id))
		}
	}
	return state
}

type commandKind uint8

const (
	commandRecords commandKind = iota + 1
	commandPlacement
)

// command is the data of a normal Raft entry.
type command struct {
	kind  commandKind
	first keyspace.Index // commandRecords
	count uint32         // commandRecords
	epoch uint64         // commandPlacement
	// payload is a sequence of records or an encoded placement.Map.
	payload []byte
}

// Code implements wire.Coder.
func (m *command) Code(c *wire.Codec) {
	wire.Int(c, &m.kind)
	switch m.kind {
	case commandRecords:
		wire.Int(c, &m.first)
		wire.Int(c, &m.count)
	case commandPlacement:
		wire.Int(c, &m.epoch)
	default:
		c.Fail("command kind %d is unknown", m.kind)
	}
	wire.Bytes(c, &m.payload)
}

func (m *command) getLastRecord() keyspace.Index { return m.first + keyspace.Index(m.count) - 1 }

// appliedState is the replicated state machine as of one entry. It is also the
// data of a Raft snapshot.
type appliedState struct {
	logPosition
	head    keyspace.Index
	members membership
	// The map of the highest epoch wins, so a snapshot may carry a map from
	// after its index. That spares keeping the map of every trim point.
	mapEpoch   uint64
	encodedMap []byte
}

// Code implements wire.Coder.
func (s *appliedState) Code(c *wire.Codec) {
	wire.Int(c, &s.term)
	wire.Int(c, &s.index)
	wire.Int(c, &s.head)
	wire.Slice(c, (*[]member)(&s.members), func(c *wire.Codec, m *member) {
		wire.Int(c, &m.id)
		wire.Bool(c, &m.isVoter)
	})
	wire.Int(c, &s.mapEpoch)
	wire.Bytes(c, &s.encodedMap)
}

// apply applies the next committed entry. It drops duplicate records and
// reports whether it rejected records that would leave a gap.
func (s *appliedState) apply(entry *cachedEntry) (isRejected bool) {
	s.logPosition = logPosition{term: entry.GetTerm(), index: entry.GetIndex()}
	switch {
	case entry.confChange != nil:
		id := memberID(entry.confChange.GetNodeId())
		s.members = slices.Clone(s.members)
		s.members[id.getRank()] = member{id: id, isVoter: entry.confChange.GetType() == raftpb.ConfChangeAddNode}
		if entry.confChange.GetType() == raftpb.ConfChangeRemoveNode {
			s.members[id.getRank()] = member{}
		}
	case entry.kind == commandRecords:
		if entry.first > s.head+1 {
			return true
		}
		s.head = max(s.head, entry.getLastRecord())
	case entry.kind == commandPlacement && entry.epoch > s.mapEpoch:
		s.mapEpoch, s.encodedMap = entry.epoch, bytes.Clone(entry.payload)
	}
	return false
}

// cachedEntry is a decoded Raft entry in memory. The entry that starts a term
// has neither a command nor a confChange.
type cachedEntry struct {
	*raftpb.Entry
	command
	confChange *raftpb.ConfChange
	// directory locates the records. It is built once for all subscriptions.
	directory []recordLocation
	// groups is nil unless the directory is large.
	groups *groupIndex
}

func decodeEntry(raftEntry *raftpb.Entry, replicaCount int) (*cachedEntry, error) {
	entry := &cachedEntry{Entry: raftEntry}
	var err error
	switch {
	case raftEntry.GetType() == raftpb.EntryConfChange:
		entry.confChange = new(raftpb.ConfChange)
		err = proto.Unmarshal(raftEntry.GetData(), entry.confChange)
		if rank := memberID(entry.confChange.GetNodeId()).getRank(); rank >= replicaCount {
			err = fmt.Errorf("member rank is %d, expected below %d", rank, replicaCount)
		}
	case len(raftEntry.GetData()) > 0:
		err = wire.Decode(raftEntry.GetData(), &entry.command)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: entry %d: %w", errCorrupt, raftEntry.GetIndex(), err)
	}
	return entry, nil
}
