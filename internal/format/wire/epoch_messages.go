package wire

import (
	"time"

	"example.com/lodestar/internal/keyspace"
)

// MaxUnconfirmedAge is the time from the last EpochQuery that confirmed its epoch after which an origin reads
// no row and admits no session. It is past the age at which a row could be served as fresh.
const MaxUnconfirmedAge = 2 * time.Second

// MaxUnconfirmedReplicaAge replaces it for an origin with standbys, since each failover waits for as long.
// A read that arrives later waits for the next confirmation.
const MaxUnconfirmedReplicaAge = 800 * time.Millisecond

// GetReadLease returns for how long after its last confirmation an origin reads.
func GetReadLease(hasStandbys bool) time.Duration {
	if hasStandbys {
		return MaxUnconfirmedReplicaAge
	}
	return MaxUnconfirmedAge
}

// OriginEpoch counts the activations of a shard's origin. It is 0 until the log has committed one (I10).
type OriginEpoch uint64

// EpochHolder is the origin process that has claimed an epoch.
type EpochHolder struct {
	Epoch OriginEpoch
	// RunID is random for each start of an origin.
	RunID uint64
	// Address is the host:port of its RPC listener.
	Address string
}

// Code implements Coder.
func (h *EpochHolder) Code(c *Codec) {
	Int(c, &h.Epoch)
	Int(c, &h.RunID)
	String(c, &h.Address)
}

// EpochQuery is a StartupQuery whose reply also names the holder of the epoch. An origin
// sends it periodically, to confirm that no other has published. It needs Version4.
type EpochQuery struct {
	RunID uint64
	// SentAt is on the origin's clock.
	SentAt int64
	// Replica has no name if the origin has no standby.
	Replica OriginReplica
}

// Type implements Message.
func (*EpochQuery) Type() Type { return typeEpochQuery }

// Code implements Coder.
func (m *EpochQuery) Code(c *Codec) {
	Int(c, &m.RunID)
	Int(c, &m.SentAt)
	if c.HasFieldsOf(Version5) {
		m.Replica.Code(c)
	}
	if c.HasFieldsOf(Version6) {
		m.Replica.codeClientCount(c)
	}
	if c.HasFieldsOf(Version7) {
		Int(c, &m.Replica.PendingEdit)
	}
}

// EpochReply answers the EpochQuery with the same SentAt. It covers every entry
// that was committed before the query arrived.
type EpochReply struct {
	SentAt int64
	Head   keyspace.Offset
	// HeadEpoch is the epoch in which the record at Head was published.
	HeadEpoch OriginEpoch
	Holder    EpochHolder
	// AcceptsClaims is false until every replica is known to apply an EpochClaim.
	AcceptsClaims bool
	// IsProvisional marks an additional reply that a leader sends at once, from a state that is committed but may be
	// old. It saves a claim one round trip, and confirms no epoch.
	IsProvisional bool
	// AcceptsCommits is false until every replica is known to apply replicated commits.
	AcceptsCommits bool
	// IsVacant is set only by a leader that would accept a claim now. Successor is the replica that the holder has named, if any.
	IsVacant  bool
	Successor string
	// Replicas holds the last report of each origin replica that the leader hears. Other log replicas send none.
	Replicas []OriginReplica
}

// Type implements Message.
func (*EpochReply) Type() Type { return typeEpochReply }

// Code implements Coder.
func (m *EpochReply) Code(c *Codec) {
	Int(c, &m.SentAt)
	Offset(c, &m.Head)
	Int(c, &m.HeadEpoch)
	m.Holder.Code(c)
	Bool(c, &m.AcceptsClaims)
	Bool(c, &m.IsProvisional)
	if c.HasFieldsOf(Version5) {
		Bool(c, &m.AcceptsCommits)
		Bool(c, &m.IsVacant)
		String(c, &m.Successor)
		Slice(c, &m.Replicas, func(c *Codec, replica *OriginReplica) { replica.Code(c) })
	}
	if c.HasFieldsOf(Version6) {
		for index := range m.Replicas {
			m.Replicas[index].codeClientCount(c)
		}
	}
	if c.HasFieldsOf(Version7) {
		for index := range m.Replicas {
			Int(c, &m.Replicas[index].PendingEdit)
		}
	}
}

// EpochClaim is a compare-and-swap: Holder gets its epoch if the log's is still PreviousEpoch, and its
// head is at most MaxHead. The leader reports success in a PublishState. It ignores a claim while it
// hears from the current holder, as other replicas always do. It needs Version4.
type EpochClaim struct {
	Holder        EpochHolder
	PreviousEpoch OriginEpoch
	MaxHead       keyspace.Offset
}

// Type implements Message.
func (*EpochClaim) Type() Type { return typeEpochClaim }

// Code implements Coder.
func (m *EpochClaim) Code(c *Codec) {
	m.Holder.Code(c)
	Int(c, &m.PreviousEpoch)
	Offset(c, &m.MaxHead)
}
