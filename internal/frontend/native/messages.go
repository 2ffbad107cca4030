// Package native is the Go client's protocol and its server.
//
// A RESP connection switches to the protocol with UpgradeCommand. The server then
// sends a Hello. From there on, each Request gets one Reply with the same ID, in
// the order of completion, so a miss does not delay the hits behind it.
package native

import (
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// UpgradeCommand is LS.NATIVE with the protocol version, encoded in RESP. The
// client sends nothing more until it has received UpgradeReply.
const UpgradeCommand = "*2\r\n$9\r\nLS.NATIVE\r\n$1\r\n1\r\n"

// UpgradeReply accepts UpgradeCommand.
const UpgradeReply = "+OK\r\n"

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
}

// Code implements wire.Coder.
func (s *Status) Code(c *wire.Codec) {
	wire.Bool(c, &s.IsReady)
	wire.Bool(c, &s.IsDraining)
	wire.Int(c, &s.MapEpoch)
	wire.String(c, (*string)(&s.Warming))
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
	default:
		c.Fail("status %d is unknown", r.Status)
	}
}
