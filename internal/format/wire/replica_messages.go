package wire

import (
	"time"

	"example.com/lodestar/internal/keyspace"
)

// Incarnation orders the directory locks under which a log replica has run. The high
// 32 bits are a generation, and the low 32 bits are those of the lock's ID. 0 is none.
type Incarnation uint64

// HasLock reports whether i belongs to the directory lock lockID.
func (i Incarnation) HasLock(lockID uint64) bool { return i != 0 && uint32(i) == uint32(lockID) }

// NewSuccessor returns a higher Incarnation of lockID. With a correct now, it also exceeds the claim of a process that ended unheard.
func (i Incarnation) NewSuccessor(now time.Time, lockID uint64) Incarnation {
	return max(i>>32+1, Incarnation(uint32(now.Unix())))<<32 | Incarnation(uint32(lockID))
}

// RaftMessage carries a message between the Raft nodes of two log replicas.
type RaftMessage struct {
	LogID keyspace.LogID
	// Message is an encoded raftpb.Message.
	Message []byte
	// Incarnations is that of ReplicaStatus.
	Incarnations []Incarnation
}

// Type implements Message.
func (*RaftMessage) Type() Type { return typeRaftMessage }

// Code implements Coder.
func (m *RaftMessage) Code(c *Codec) {
	Int(c, &m.LogID)
	Bytes(c, &m.Message)
	if c.HasFieldsOf(Version5) {
		Slice(c, &m.Incarnations, Int)
	}
}

// ReplicaStatus is sent periodically by each log replica to every other one.
type ReplicaStatus struct {
	ReplicaIndex, ReplicaCount int
	// HostPort is the sender's own address in its list of replicas.
	HostPort string
	// ReplicaList is all the addresses in that list, separated by commas.
	ReplicaList string
	// RunID is random for each start of the sender.
	RunID uint64
	// LogID and MemberID are 0 if the sender has no log.
	LogID    keyspace.LogID
	MemberID uint64
	// Term is the sender's Raft term. LastTerm and LastIndex identify its last Raft entry.
	Term, LastTerm, LastIndex uint64
	// IsVerified is false while the sender takes no part in Raft (I8), which
	// asks the leader for a Confirmation.
	IsVerified bool
	// IsCaughtUp means that the sender's log covers whatever it acknowledged
	// before it started.
	IsCaughtUp bool
	// IsHealthy means that the sender could take over as the leader.
	IsHealthy bool
	IsVoter   bool
	IsLeader  bool
	// HasOrigin means that the origin has steadily reached the sender.
	HasOrigin bool
	// HasSlowWrites means that the sender's disk would hold up an election.
	HasSlowWrites bool

	// SpareHostPort is the address of the spare, or empty. ReplicaCount and ReplicaList omit the spare, whose index is ReplicaCount.
	SpareHostPort string
	// RequiredRanks has a bit for each replica that a quorum may include, by the sender's log.
	RequiredRanks uint64
	// WitnessOffer is the StopID under which the sender would hold a peer's stop.
	WitnessOffer uint64
	// IsStopped means that the sender has left Raft for its exit, and asks the replica that offered StopID to hold
	// that stop. Otherwise StopID, unless 0, is from the sender's stop record, and asks to be given that stop.
	IsStopped bool
	StopID    uint64
	Witnessed WitnessedStop

	// DirectoryLockID is equal only for runs that exclude each other, as is AddressLockID unless it is 0. Both are 0 before Version5.
	DirectoryLockID, AddressLockID uint64
	// EndedStopID is that of a stop whose witness was an earlier run on the sender's directory, and has exited, or 0.
	EndedStopID uint64
	// IsAwaitingWitness means that a run with the recipient's index may hold the stop StopID.
	IsAwaitingWitness bool
	// Incarnations has the sender's own, and the highest that it knows of each other replica, by index. It is empty before Version5.
	Incarnations []Incarnation
	// UnsavedRanks has a bit for each of Incarnations that is not yet on the sender's disk.
	UnsavedRanks uint64
	// VoteNonce is repeated in a request for the sender's vote. It changes whenever the sender connects to a replica.
	VoteNonce uint64
	// AppliedTerm and AppliedIndex identify the sender's last applied entry. UnappliedChangeIndex is that of its last membership change after it, or 0.
	AppliedTerm, AppliedIndex, UnappliedChangeIndex uint64
	// SparePartners has a bit for each replica that may form a quorum with the spare alone, by the sender's log.
	SparePartners uint64
}

// WitnessedStop is the stop of another replica that a witness holds, or zero.
type WitnessedStop struct {
	ID           uint64
	ReplicaIndex int
	// NextRunID is 0 until the stop is given to a run, which is then the first after it that can take part in Raft.
	NextRunID uint64
}

// Type implements Message.
func (*ReplicaStatus) Type() Type { return typeReplicaStatus }

// Code implements Coder.
func (m *ReplicaStatus) Code(c *Codec) {
	Int(c, &m.ReplicaIndex)
	Int(c, &m.ReplicaCount)
	String(c, &m.HostPort)
	String(c, &m.ReplicaList)
	Int(c, &m.RunID)
	Int(c, &m.LogID)
	Int(c, &m.MemberID)
	Int(c, &m.Term)
	Int(c, &m.LastTerm)
	Int(c, &m.LastIndex)
	Bool(c, &m.IsVerified)
	Bool(c, &m.IsCaughtUp)
	Bool(c, &m.IsHealthy)
	Bool(c, &m.IsVoter)
	Bool(c, &m.IsLeader)
	Bool(c, &m.HasOrigin)
	Bool(c, &m.HasSlowWrites)
	if c.HasFieldsOf(Version4) {
		String(c, &m.SpareHostPort)
		Int(c, &m.RequiredRanks)
		Int(c, &m.WitnessOffer)
		Bool(c, &m.IsStopped)
		Int(c, &m.StopID)
		Int(c, &m.Witnessed.ID)
		Int(c, &m.Witnessed.ReplicaIndex)
		Int(c, &m.Witnessed.NextRunID)
	}
	if c.HasFieldsOf(Version5) {
		Int(c, &m.DirectoryLockID)
		Int(c, &m.EndedStopID)
		Bool(c, &m.IsAwaitingWitness)
		Slice(c, &m.Incarnations, Int)
		Int(c, &m.UnsavedRanks)
		Int(c, &m.VoteNonce)
		Int(c, &m.AppliedTerm)
		Int(c, &m.AppliedIndex)
		Int(c, &m.UnappliedChangeIndex)
		Int(c, &m.SparePartners)
		Int(c, &m.AddressLockID)
	}
}

// Confirmation tells an unverified replica that the sender, as the leader, has committed
// an entry that it appended after the run with this RunID started.
type Confirmation struct {
	RunID          uint64
	LogID          keyspace.LogID
	PartitionCount keyspace.PartitionCount
	// Term and LastIndex identify the leader's last Raft entry, which is of its own term.
	Term, LastIndex uint64
}

// Type implements Message.
func (*Confirmation) Type() Type { return typeConfirmation }

// Code implements Coder.
func (m *Confirmation) Code(c *Codec) {
	Int(c, &m.RunID)
	Int(c, &m.LogID)
	Int(c, &m.PartitionCount)
	Int(c, &m.Term)
	Int(c, &m.LastIndex)
}

// RelayedHeartbeat passes a cache node's Heartbeat from a follower to the leader.
type RelayedHeartbeat struct{ Heartbeat }

// Type implements Message.
func (*RelayedHeartbeat) Type() Type { return typeRelayedHeartbeat }
