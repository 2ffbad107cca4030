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
	Version1 Version = iota + 1
	// Version2 has all frames of Version1 but TypeReply, and adds those marked below.
	Version2
	// Version3 adds the frames that bound a write's time in transit.
	Version3
)

// FormatUpgradeCommand returns LS.NATIVE with version, encoded in RESP. The
// client sends nothing more until it has received the reply.
func FormatUpgradeCommand(version Version) string {
	return fmt.Sprintf("*2\r\n$9\r\nLS.NATIVE\r\n$1\r\n%d\r\n", version)
}

const (
	// UpgradeReply accepts LS.NATIVE.
	UpgradeReply = "+OK\r\n"
	// VersionErrorPrefix starts the reply that declines a version. The connection stays open.
	VersionErrorPrefix = "-ERR native protocol version"
)

// ReasonReadOnly is the Reason of a write on a connection with read access. Its
// Status is frontend.StatusInvalid.
const ReasonReadOnly = "NOPERM the connection's credentials allow only reads"

// Type identifies the body of a frame.
type Type uint8

// The frames that a client sends.
const (
	// TypeRequest carries a Request.
	TypeRequest Type = iota + 1
	// TypePing has no body. Pings that arrive together share one pong.
	TypePing
	// TypeMapQuery has no body. It is ignored if the node has no map, or no memory to send it.
	TypeMapQuery
	// TypeReads (Version2) carries several reads.
	TypeReads
	// TypeWrite (Version2) carries a Write.
	TypeWrite
	// TypeEvidenceRequest (Version2) has no body. Later answers carry their evidence, and
	// the connection no longer counts as one application's.
	TypeEvidenceRequest
	// TypeDirectoryQuery (Version2) has no body.
	TypeDirectoryQuery
	// TypeAnnouncement (Version2) carries the sender's Gateway.
	TypeAnnouncement
	// TypeShardMapQuery (Version2) carries a ShardMapQuery. It is ignored until the node has read that map.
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
	// TypeReply carries a Reply.
	TypeReply
	// TypePong has no body. It confirms that the latest Status is current.
	TypePong
	// TypeStatus carries a Status that has changed. It precedes the replies and
	// pongs that were produced after the change.
	TypeStatus
	// TypeMap carries a placement.Map.
	TypeMap
	// TypeFailure carries a FailureError. It is the last frame of a connection.
	TypeFailure
	// TypeResults (Version2) carries several replies.
	TypeResults
	// TypeDirectory (Version2) carries a Directory.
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

// Capacity is the part of a Status that Version2 adds. Its zero value takes no bytes.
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
}

// Request is one operation on one key.
type Request struct {
	// ID is encoded first, so that a server can refuse a request that it cannot buffer.
	ID        uint64
	Operation frontend.Operation
	Key       []byte
	Value     []byte // for OperationSet
	ReadOptions

	// Only TypeReads and TypeWrite carry the fields below. Timeout is 0 if there is none.
	Timeout                   time.Duration
	Floor                     keyspace.Offset
	IsFailover, IsLowPriority bool
	// IsResidentOnly makes the server refuse a read that its hit path cannot answer.
	IsResidentOnly bool
	// Deadline is a reading of the server's clock, or 0. Only TypeBoundedWrite carries it.
	Deadline clock.Instant
	// ReturnsState has the meaning of that field of frontend.Request. Only TypeBoundedWrite carries it.
	ReturnsState bool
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
}

// Write is a set or a delete with the fields of Version2.
type Write struct{ Request }

// Code implements wire.Coder.
func (w *Write) Code(c *wire.Codec) {
	w.Request.Code(c)
	wire.Int(c, &w.Timeout)
	wire.Bool(c, &w.IsFailover)
}

// Code implements wire.Coder.
func (r *Request) Code(c *wire.Codec) {
	wire.Int(c, &r.ID)
	wire.Int(c, &r.Operation)
	wire.Bytes(c, &r.Key)
	switch r.Operation {
	case frontend.OperationRead:
		wire.Int(c, &r.MinVersion)
		wire.Bool(c, &r.IsStrict)
		wire.Bool(c, &r.AllowsStale)
	case frontend.OperationSet:
		wire.Bytes(c, &r.Value)
	case frontend.OperationDelete:
	default:
		c.Fail("operation %d is unknown", r.Operation)
	}
}

// version1Codes holds the refusals that a server of Version1 identifies by their text.
var version1Codes = map[string]frontend.RefusalCode{
	frontend.ReasonNoOrigin: frontend.RefusalNoOrigin, frontend.ReasonNoHead: frontend.RefusalNoHead,
	frontend.ReasonNameInUse: frontend.RefusalNoLease, frontend.ReasonOverBudget: frontend.RefusalOverBudget,
}

// Reply answers the Request with the same ID.
type Reply struct {
	ID uint64
	frontend.Result
}

// Code implements wire.Coder.
func (r *Reply) Code(c *wire.Codec) {
	wire.Int(c, &r.ID)
	wire.Int(c, &r.Status)
	switch r.Status {
	case frontend.StatusOK:
		wire.Int(c, &r.Source)
		if r.Source > frontend.SourceOrigin {
			c.Fail("source %d is unknown", uint8(r.Source))
		}
		wire.Bool(c, &r.Exists)
		wire.Bool(c, &r.IsStale)
		wire.Int(c, &r.Version)
		wire.Bytes(c, &r.Value)
	case frontend.StatusRefused, frontend.StatusUnknown, frontend.StatusInvalid:
		wire.Int(c, &r.RetryAfter)
		wire.String(c, &r.Reason)
		if c.IsDecoding() {
			r.Result.Code = version1Codes[r.Reason]
		}
	default:
		c.Fail("status %d is unknown", r.Status)
	}
}
