// Package native is the Go client's protocol and its server.
//
// A RESP connection switches to the protocol with LS.NATIVE. The server then
// sends a Hello. From there on, each Request gets one Reply with the same ID, in
// the order of completion, so a miss does not delay the hits behind it.
package native

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// Version is a version of the protocol.
type Version int

// The versions.
const (
	// Version2 is the oldest that a server accepts.
	Version2 Version = iota + 2
	// Version3 adds the frames that bound a write's time in transit.
	Version3
	// Version4 has the same frames. A gateway that accepts it honours floors and gives evidence, as a node does.
	Version4
	// Version5 adds conditional writes, reads of a list with its children, and the instance ID in the name of a Hello.
	Version5
	LatestVersion = Version5
)

// FormatUpgradeCommand returns LS.NATIVE with version, encoded in RESP. The
// client sends nothing more until it has received the reply.
func FormatUpgradeCommand(version Version) string {
	return fmt.Sprintf("*2\r\n$9\r\nLS.NATIVE\r\n$1\r\n%d\r\n", version)
}

// UpgradeReply accepts LS.NATIVE.
const UpgradeReply = "+OK\r\n"

// ReasonReadOnly is the Reason of a write on a connection with read access. Its
// Status is frontend.StatusInvalid.
const ReasonReadOnly = "NOPERM the connection's credentials allow only reads"

// Type identifies the body of a frame.
type Type uint8

// The frames that a client sends.
const (
	// TypePing has no body. Pings that arrive together share one pong.
	TypePing Type = iota + 2
	// TypeMapQuery has no body. It is ignored if the node has no map, or no memory to send it.
	TypeMapQuery
	// TypeReads carries several reads.
	TypeReads
	// TypeWrite carries a Write.
	TypeWrite
	// TypeEvidenceRequest has no body. Later answers carry their evidence, and
	// the connection no longer counts as one application's.
	TypeEvidenceRequest
	// TypeDirectoryQuery has no body.
	TypeDirectoryQuery
	// TypeAnnouncement carries the sender's Gateway to a node, and the result of NewVerdict to another gateway.
	TypeAnnouncement
	// TypeShardMapQuery carries a ShardMapQuery. It is ignored until the node has read that map.
	TypeShardMapQuery
	// TypeBoundedWrite (Version3) carries a BoundedWrite.
	TypeBoundedWrite
	// TypeRegionsQuery (Version3) has no body, and asks for the Regions.
	TypeRegionsQuery
)

// The frames that a server sends.
const (
	// TypeHello carries a Hello.
	TypeHello Type = iota + 64
	_
	// TypePong has no body. It confirms that the latest Status is current.
	TypePong
	// TypeStatus carries a Status that has changed. It precedes the replies and
	// pongs that were produced after the change.
	TypeStatus
	// TypeMap carries a placement.Map.
	TypeMap
	// TypeFailure carries a FailureError. It is the last frame of a connection.
	TypeFailure
	// TypeResults carries several replies.
	TypeResults
	// TypeDirectory carries a Directory.
	TypeDirectory
	// TypeClock (Version3) carries a ClockReading. It precedes the Hello, and each pong unless memory is short.
	TypeClock
	// TypeRegions (Version3) carries Regions.
	TypeRegions
)

// Status is the state of a node that affects routing.
type Status struct {
	IsReady bool
	// IsDraining asks the client to send new requests elsewhere, and to close the
	// connection once it has its replies.
	IsDraining bool
	// MapEpoch is 0 if the node has no placement map.
	MapEpoch uint64
	// Warming holds the partitions that the node is still copying from other nodes.
	Warming frontend.PartitionSet
	Capacity
}

// Capacity is the part of a Status that describes the load. Its zero value takes no bytes.
type Capacity struct {
	Load flow.Load
	// Weight is the server's Gateway.Weight, if it is a gateway.
	Weight uint16
	// DirectoryDigest changes when a gateway enters or leaves the server's Directory. It is 0 without gateways.
	DirectoryDigest uint32
	// BatchSpacing is the mean interval between batches that a node asks of each sender.
	BatchSpacing time.Duration
	// HasManySenders is true if a warming node has so many senders that they should avoid it until it is warm.
	HasManySenders bool
}

// Code implements wire.Coder.
func (s *Status) Code(c *wire.Codec) {
	wire.Bool(c, &s.IsReady)
	wire.Bool(c, &s.IsDraining)
	wire.Int(c, &s.MapEpoch)
	wire.String(c, (*string)(&s.Warming))
	var capacities []Capacity
	if s.Capacity != (Capacity{}) {
		capacities = []Capacity{s.Capacity}
	}
	wire.TrailingSlice(c, &capacities, func(c *wire.Codec, _ *Capacity) {
		wire.Int(c, &s.Load)
		wire.Int(c, &s.Weight)
		wire.Int(c, &s.DirectoryDigest)
		wire.Int(c, &s.BatchSpacing)
		wire.Bool(c, &s.HasManySenders)
	})
}

// Hello identifies the node.
type Hello struct {
	Member wire.Member
	Status Status
}

// Code implements wire.Coder.
func (h *Hello) Code(c *wire.Codec) {
	h.Member.Code(c)
	h.Status.Code(c)
}

// Regions holds the names in the fleet's config file. A map has only the regions that have nodes.
type Regions []string

// Code implements wire.Coder.
func (r *Regions) Code(c *wire.Codec) { wire.Slice(c, (*[]string)(r), wire.String) }

// ShardMapQuery asks a node for the map of another shard.
type ShardMapQuery struct{ ShardIndex uint8 }

// Code implements wire.Coder.
func (q *ShardMapQuery) Code(c *wire.Codec) { wire.Int(c, &q.ShardIndex) }

// FailureError says why the server closes the connection.
type FailureError struct{ Reason string }

// Code implements wire.Coder.
func (f *FailureError) Code(c *wire.Codec) { wire.String(c, &f.Reason) }

func (f *FailureError) Error() string { return "node closed the connection: " + f.Reason }

// ReadOptions has the meaning of the same fields of frontend.Request.
type ReadOptions struct {
	MinVersion  keyspace.Version
	IsStrict    bool
	AllowsStale bool
	// ReadsChildren (Version5) has no such field. It asks for a list's bundle, and an earlier server ignores it.
	ReadsChildren bool
}

// Request is one operation on one key.
type Request struct {
	// ID is encoded first, so that a server can refuse a request that it cannot buffer.
	ID        uint64
	Operation frontend.Operation
	Key       []byte
	Value     []byte // for OperationSet
	ReadOptions

	// Timeout is 0 if there is none.
	Timeout                   time.Duration
	Floor                     keyspace.Offset
	IsFailover, IsLowPriority bool
	// IsResidentOnly makes the server refuse a read that its hit path cannot answer.
	IsResidentOnly bool
	// Deadline is a reading of the server's clock, or 0. Only TypeBoundedWrite carries it.
	Deadline clock.Instant
	// ReturnsState has the meaning of that field of frontend.Request. Only TypeBoundedWrite carries it.
	ReturnsState bool
	// Condition (Version5) does too.
	Condition *keyspace.Condition
}

// ClockReading is the time on the server's clock.
type ClockReading struct{ Now clock.Instant }

// Code implements wire.Coder.
func (r *ClockReading) Code(c *wire.Codec) { wire.Int(c, &r.Now) }

// BoundedWrite is a Write that the server must not start after its Deadline, however long it was in transit.
type BoundedWrite struct{ Write }

// Code implements wire.Coder.
func (w *BoundedWrite) Code(c *wire.Codec) {
	w.Write.Code(c)
	wire.Int(c, &w.Deadline)
	wire.Bool(c, &w.ReturnsState)
	wire.TrailingCondition(c, &w.Condition, w.Operation == frontend.OperationDelete)
}

// Write is a set or a delete.
type Write struct{ Request }

// Code implements wire.Coder.
func (w *Write) Code(c *wire.Codec) {
	wire.Int(c, &w.ID)
	wire.Int(c, &w.Operation)
	wire.Bytes(c, &w.Key)
	switch w.Operation {
	case frontend.OperationSet:
		wire.Bytes(c, &w.Value)
	case frontend.OperationDelete:
	default:
		c.Fail("operation %d is unknown", w.Operation)
	}
	wire.Int(c, &w.Timeout)
	wire.Bool(c, &w.IsFailover)
}

// Reply answers the Request with the same ID.
type Reply struct {
	ID uint64
	frontend.Result
}
