package wire

import (
	"time"

	"example.com/lodestar/internal/keyspace"
)

const (
	typeFetch = firstCacheType + iota
	typeFetchReply
	typeTransferRequest
	typeTransferChunk
	typeNameQuery
	typeNameConfirmation
	typeNameRevocation
)

func newCacheMessage(messageType Type) Message {
	switch messageType {
	case typeFetch:
		return new(Fetch)
	case typeFetchReply:
		return new(FetchReply)
	case typeTransferRequest:
		return new(TransferRequest)
	case typeTransferChunk:
		return new(TransferChunk)
	case typeNameQuery:
		return new(NameQuery)
	case typeNameConfirmation:
		return new(NameConfirmation)
	case typeNameRevocation:
		return new(NameRevocation)
	default:
		return nil
	}
}

// Evidence travels with every value (I2). Both offsets belong to LogID, and
// each errs towards making the receiver stricter.
type Evidence struct {
	LogID keyspace.LogID
	// WrittenAt is at or past the index of the version's record.
	WrittenAt keyspace.Index
	// AsOf is an index through which no record holds a later version.
	AsOf keyspace.Index
	// Age is the time since the version was last known to be current. The
	// receiver adds the time since it sent its request.
	Age time.Duration
}

// Code implements Coder.
func (e *Evidence) Code(c *Codec) {
	Int(c, &e.LogID)
	Int(c, &e.WrittenAt)
	Int(c, &e.AsOf)
	Int(c, &e.Age)
}

// FetchMode selects what the receiver of a Fetch may do to answer it.
type FetchMode uint8

// The fetch modes.
const (
	// FetchForward asks the owner in the sender's region, which may start a fill.
	FetchForward FetchMode = iota + 1
	// FetchLookup asks a cache node, which answers from memory only.
	FetchLookup
	// FetchOrigin asks an admission server.
	FetchOrigin
)

// FetchStatus is the outcome of a Fetch.
type FetchStatus uint8

// The fetch outcomes.
const (
	// FetchHit carries an entry with its evidence.
	FetchHit FetchStatus = iota + 1
	// FetchMiss means that the peer cannot supply the key.
	FetchMiss
	// FetchBusy means that the peer may be able to supply the key shortly. If Evidence.LogID
	// is set, the peer is behind the log, and Version is that of the entry that it cannot prove.
	FetchBusy
	// FetchRefused carries RetryAfter and Reason. An owner adds its last known
	// entry if the family allows marked-stale.
	FetchRefused
	// FetchWarmMiss is FetchMiss from a node that holds the whole partition, proved.
	FetchWarmMiss
	// FetchRestoring means that the peer cannot tell yet whether its snapshot has the key.
	FetchRestoring
	// FetchDeclined is FetchRefused from an admission server, for a cause that
	// another server may not share.
	FetchDeclined
	// FetchRefillMiss is FetchWarmMiss for a partition that was empty in every region,
	// while the origin has not caught up. A node that does not know it takes it for FetchMiss.
	FetchRefillMiss
)

// MaxOriginWait replaces the Timeout of a FetchOrigin once its origin read has started.
const MaxOriginWait = 30 * time.Second

// Fetch asks for one key on behalf of a fill. Each Fetch gets one FetchReply,
// unless the connection closes.
type Fetch struct {
	ID   uint64
	Mode FetchMode
	Key  []byte
	// Required is the least AsOf that the sender accepts.
	Required keyspace.Offset
	// Timeout is the time within which the receiver must reply.
	Timeout time.Duration
	// WaiterCount is the number of reads that wait for the key, or that the sender recently refused.
	WaiterCount uint32
	// Region is the sender's region; it is set with FetchOrigin only.
	Region string
	// IsLowPriority marks a fill whose waiters all come from connections that
	// mostly miss on absent keys.
	IsLowPriority bool
}

// Type implements Message.
func (*Fetch) Type() Type { return typeFetch }

// Code implements Coder.
func (m *Fetch) Code(c *Codec) {
	Int(c, &m.ID)
	Int(c, &m.Mode)
	Bytes(c, &m.Key)
	Offset(c, &m.Required)
	Int(c, &m.Timeout)
	Int(c, &m.WaiterCount)
	String(c, &m.Region)
	Bool(c, &m.IsLowPriority)
}

// FetchReply answers the Fetch with the same ID.
type FetchReply struct {
	ID     uint64
	Status FetchStatus
	// Kind is 0 if the reply carries no entry.
	Kind     keyspace.Kind
	Version  keyspace.Version
	Value    []byte
	Evidence Evidence
	// IsFromOrigin is true if an origin read supplied the entry.
	IsFromOrigin bool
	RetryAfter   time.Duration
	Reason       string
	// RefusalCode is the frontend.RefusalCode for which the sender could not answer.
	RefusalCode uint8
}

// Type implements Message.
func (*FetchReply) Type() Type { return typeFetchReply }

// Code implements Coder.
func (m *FetchReply) Code(c *Codec) {
	Int(c, &m.ID)
	Int(c, &m.Status)
	Int(c, &m.Kind)
	Int(c, &m.Version)
	Bytes(c, &m.Value)
	m.Evidence.Code(c)
	Bool(c, &m.IsFromOrigin)
	Int(c, &m.RetryAfter)
	String(c, &m.Reason)
	Int(c, &m.RefusalCode)
}
