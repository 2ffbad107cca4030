package wire

import (
	"time"

	"example.com/lodestar/internal/keyspace"
)

const (
	typeHeadQuery = firstLogType + iota
	typeHeadReply
	typeSubscribe
	typeRecords
	typeGap
	typeHeartbeat
	typePlacement
	typePublish
	typePublishState
	typeRaftMessage
	typeReplicaStatus
	typeConfirmation
	typeRelayedHeartbeat
	typeStartupQuery
	typeProgressQuery
	typeProgressReply
	typeGatewayHeartbeat
	typePlacementQuery
	typeEpochQuery
	typeEpochReply
	typeEpochClaim
	typeCommitQuery
	typeCommitReply
)

func newLogMessage(messageType Type) Message {
	switch messageType {
	case typeHeadQuery:
		return new(HeadQuery)
	case typeHeadReply:
		return new(HeadReply)
	case typeSubscribe:
		return new(Subscribe)
	case typeRecords:
		return new(Records)
	case typeGap:
		return new(Gap)
	case typeHeartbeat:
		return new(Heartbeat)
	case typePlacement:
		return new(Placement)
	case typePublish:
		return new(Publish)
	case typePublishState:
		return new(PublishState)
	case typeRaftMessage:
		return new(RaftMessage)
	case typeReplicaStatus:
		return new(ReplicaStatus)
	case typeConfirmation:
		return new(Confirmation)
	case typeRelayedHeartbeat:
		return new(RelayedHeartbeat)
	case typeStartupQuery:
		return new(StartupQuery)
	case typeProgressQuery:
		return new(ProgressQuery)
	case typeProgressReply:
		return new(ProgressReply)
	case typeGatewayHeartbeat:
		return new(GatewayHeartbeat)
	case typePlacementQuery:
		return new(PlacementQuery)
	case typeEpochQuery:
		return new(EpochQuery)
	case typeEpochReply:
		return new(EpochReply)
	case typeEpochClaim:
		return new(EpochClaim)
	case typeCommitQuery:
		return new(CommitQuery)
	case typeCommitReply:
		return new(CommitReply)
	default:
		return nil
	}
}

// Member describes a cache node to the controller and to other nodes.
type Member struct {
	Name, Region string
	// The addresses are host:port.
	RPCAddr, RESPAddr, HTTPAddr string
}

// Code implements Coder.
func (m *Member) Code(c *Codec) {
	String(c, &m.Name)
	String(c, &m.Region)
	String(c, &m.RPCAddr)
	String(c, &m.RESPAddr)
	String(c, &m.HTTPAddr)
}

// HeadQuery asks any replica for the linearizable head. A replica that cannot
// reach a quorum does not answer.
type HeadQuery struct {
	ID uint64
}

// Type implements Message.
func (*HeadQuery) Type() Type { return typeHeadQuery }

// Code implements Coder.
func (m *HeadQuery) Code(c *Codec) {
	Int(c, &m.ID)
}

// HeadReply answers the HeadQuery with the same ID. The replica has applied Head,
// and Head is at or past every record that was committed before the query arrived.
// If the log needs progress, it also covers every transaction that the origin's
// database had committed by then, except in LaggingFamilies.
type HeadReply struct {
	ID   uint64
	Head keyspace.Offset
	// TrimPoint is the least Subscribe.After that this replica accepts.
	TrimPoint       keyspace.Index
	Retention       time.Duration
	LaggingFamilies LaggingFamilies
	VersionFloors   VersionFloors
}

// Type implements Message.
func (*HeadReply) Type() Type { return typeHeadReply }

// Code implements Coder.
func (m *HeadReply) Code(c *Codec) {
	Int(c, &m.ID)
	Offset(c, &m.Head)
	Int(c, &m.TrimPoint)
	Int(c, &m.Retention)
	m.LaggingFamilies.Code(c)
	m.VersionFloors.Code(c)
}

// Subscribe replaces the connection's subscription. An empty Partitions ends it.
// The replica answers with a sequence of Records, or with Gap.
type Subscribe struct {
	ID uint64
	// After is the last offset that the consumer has applied. It may be ahead
	// of this replica, which then waits.
	After      keyspace.Offset
	Partitions []keyspace.Partition
}

// Type implements Message.
func (*Subscribe) Type() Type { return typeSubscribe }

// Code implements Coder.
func (m *Subscribe) Code(c *Codec) {
	Int(c, &m.ID)
	Offset(c, &m.After)
	Slice(c, &m.Partitions, Int)
}

// Records holds every record of the subscribed partitions after the previous
// Through, up to this Through, in index order. It is also sent without records,
// so that idle partitions make progress.
type Records struct {
	SubscriptionID uint64
	Through        keyspace.Index
	// Records is a sequence that AppendRecord built.
	Records []byte
}

// Type implements Message.
func (*Records) Type() Type { return typeRecords }

// Code implements Coder.
func (m *Records) Code(c *Codec) {
	Int(c, &m.SubscriptionID)
	Int(c, &m.Through)
	Bytes(c, &m.Records)
}

// Gap ends a subscription that is behind the trim point or names another log (I7).
type Gap struct {
	SubscriptionID uint64
	TrimPoint      keyspace.Offset
}

// Type implements Message.
func (*Gap) Type() Type { return typeGap }

// Code implements Coder.
func (m *Gap) Code(c *Codec) {
	Int(c, &m.SubscriptionID)
	Offset(c, &m.TrimPoint)
}

// Heartbeat announces a cache node to any replica, which relays it to the
// controller. The replica sends Placement on this connection whenever its map
// has an epoch past both MapEpoch and the last one that it sent.
type Heartbeat struct {
	Member Member
	// MapEpoch is the epoch of the node's map, or 0 if it has none.
	MapEpoch uint64
	// WarmPartitions lists the partitions for which the node is the successor
	// and is warm.
	WarmPartitions []keyspace.Partition
	// IsLeaving asks the controller to move the node's partitions to other nodes.
	IsLeaving bool
	// IsStopping asks the controller to list the node as dead at once.
	IsStopping bool
	Lock       DirectoryLock
	// AliveEpoch is that of the node's last map that listed it as alive, or 0.
	AliveEpoch    uint64
	EarlierLeases EarlierLeases
}

// Type implements Message.
func (*Heartbeat) Type() Type { return typeHeartbeat }

// Code implements Coder.
func (m *Heartbeat) Code(c *Codec) {
	m.Member.Code(c)
	Int(c, &m.MapEpoch)
	Slice(c, &m.WarmPartitions, Int)
	Bool(c, &m.IsLeaving)
	Bool(c, &m.IsStopping)
	Int(c, &m.Lock.ID)
	Int(c, &m.Lock.AcquiredAt)
	Int(c, &m.AliveEpoch)
	m.EarlierLeases.Code(c)
}

// GatewayHeartbeat announces a gateway to one replica, which lists it to operators.
// From then on the replica sends each new Placement on this connection.
type GatewayHeartbeat struct {
	Member Member
	// IsStopping lets a gateway that starts later replace this one in the list.
	IsStopping bool
	// IsLeaving removes the gateway from the list.
	IsLeaving bool
}

// Type implements Message.
func (*GatewayHeartbeat) Type() Type { return typeGatewayHeartbeat }

// Code implements Coder.
func (m *GatewayHeartbeat) Code(c *Codec) {
	m.Member.Code(c)
	Bool(c, &m.IsStopping)
	if c.HasFieldsOf(Version6) {
		Bool(c, &m.IsLeaving)
	}
}

// PlacementQuery asks for the current Placement and every later one, for a cache node of another shard.
type PlacementQuery struct{}

// Type implements Message.
func (*PlacementQuery) Type() Type { return typePlacementQuery }

// Code implements Coder.
func (*PlacementQuery) Code(*Codec) {}

// Placement carries a placement map.
type Placement struct {
	LogID keyspace.LogID
	// Map is a placement.Map that Append encoded.
	Map []byte
}

// Type implements Message.
func (*Placement) Type() Type { return typePlacement }

// Code implements Coder.
func (m *Placement) Code(c *Codec) {
	Int(c, &m.LogID)
	Bytes(c, &m.Map)
}

// Publish appends Count records with contiguous indexes from First. The origin
// pipelines these. The log drops duplicates and rejects gaps. A Publish with a
// Count of 0 only asks for a PublishState.
type Publish struct {
	First keyspace.Offset
	Count uint32
	// Records is a sequence that AppendRecord built.
	Records []byte
	// Epoch must be the log's, or the records are rejected (I10).
	Epoch OriginEpoch
	// Commit is zero unless the records are part of a replicated commit, and Supplement is then what standbys need besides.
	Commit     CommitRange
	Supplement []byte
}

// Type implements Message.
func (*Publish) Type() Type { return typePublish }

// Code implements Coder.
func (m *Publish) Code(c *Codec) {
	Offset(c, &m.First)
	Int(c, &m.Count)
	Bytes(c, &m.Records)
	if c.HasFieldsOf(Version4) {
		Int(c, &m.Epoch)
	}
	if c.HasFieldsOf(Version5) {
		m.Commit.Code(c)
		Bytes(c, &m.Supplement)
	}
}

// PublishState is sent on each connection that has carried a Publish: in answer
// to an empty or rejected one, when the leader's head advances, when the epoch changes, and when the
// replica gains or loses leadership.
type PublishState struct {
	// Committed is committed, but it may be behind the head.
	Committed keyspace.Offset
	IsLeader  bool
	// IsRejected asks the origin to publish again from after Committed.
	IsRejected bool
	// Holder is as of Committed. The records of any other origin may differ from the committed ones (I10).
	Holder EpochHolder
}

// Type implements Message.
func (*PublishState) Type() Type { return typePublishState }

// Code implements Coder.
func (m *PublishState) Code(c *Codec) {
	Offset(c, &m.Committed)
	Bool(c, &m.IsLeader)
	Bool(c, &m.IsRejected)
	if c.HasFieldsOf(Version4) {
		m.Holder.Code(c)
	}
}
