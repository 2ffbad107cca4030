// Package frontend is the interface between a cache node and the servers of the
// client protocols (RESP, HTTP and the Go client's).
package frontend

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// Node is a cache node. Its methods are safe for concurrent use. Callers check
// the limits of package keyspace first.
//
// Each key is monotonic in real time (I5): an operation that starts after
// another has completed returns no lower version. Concurrent operations complete
// in any order, so every protocol must reconcile the replies of a connection (Result.IsOvertaken).
type Node interface {
	// NewLocalReader returns a reader for one goroutine at a time. A reader holds
	// about 64 KiB, so servers pool them instead of keeping one per connection.
	NewLocalReader() LocalReader
	// Submit starts the requests in order, and does not wait for them. Writes
	// that are submitted in order are applied in order. Each request completes
	// within the request timeout of its ReceivedAt.
	Submit(requests ...*Request)
	// GetPlacement returns the latest map, or nil before the first. The map may
	// not yet contain this node or its region.
	GetPlacement() *placement.Map
	// GetMember describes this node.
	GetMember() wire.Member
	// GetIdentity returns the result of wire.Member.FormatIdentity, under which versions never fall (I5). It never changes.
	GetIdentity() string
	// IsReady reports whether the node has a recent head, a map and connections
	// to its peers, and has finished loading its disk.
	IsReady() bool
	// GetWarmingPartitions returns the partitions that the node is still copying
	// from other nodes. It must fetch most of their keys.
	GetWarmingPartitions() PartitionSet
}

// LoopHost is a Node whose work a server's event loops can run, so that a request's state stays in one core's cache.
type LoopHost interface {
	// AttachLoop is called once by each loop, with consecutive indexes from 0. requestRound
	// does not block, and has a call of Worker.RunPending follow. It is called in any goroutine.
	AttachLoop(index int, requestRound func()) Worker
}

// Worker is a LoopHost for one loop's goroutine.
type Worker interface {
	// Submit is Node.Submit.
	Submit(requests ...*Request)
	// RunPending follows each round. It may complete requests of any loop.
	RunPending()
	// Detach follows the last round.
	Detach()
}

// LocalReader is the hit path. It does not allocate or wait.
type LocalReader interface {
	// ReadLocal answers a prefix of keys from memory, and returns its length,
	// which is at least 1 unless keys is empty. receivedAt is a clock.Now reading
	// taken after the keys were received (I4). Each result is StatusOK and fresh,
	// or StatusPending, in which case the caller submits a request. The values are
	// valid until the next call. results is at least as long as keys.
	ReadLocal(receivedAt clock.Instant, keys [][]byte, results []Result) int
}

// DirectReader is a LocalReader that can save its caller a copy of a large value.
type DirectReader interface {
	// ReadLocalInto is ReadLocal for one key. If the value fits in the capacity of
	// destination, it may be at its start. All of that capacity may be overwritten.
	ReadLocalInto(receivedAt clock.Instant, key, destination []byte) Result
}

// EvidenceReader is a LocalReader that can say what its results rest on.
type EvidenceReader interface {
	// ReadLocalWithEvidence is ReadLocal that also sets each hit's Evidence.
	ReadLocalWithEvidence(receivedAt clock.Instant, keys [][]byte, results []Result) int
}

// Evidence lets another process serve a result under its own name (I2).
type Evidence struct {
	LogID keyspace.LogID
	// WrittenAt is at or past the version's record. No later version exists through AsOf.
	WrittenAt, AsOf keyspace.Index
	// Age is how long before the request was received the version was last known to be current.
	Age time.Duration
}

// MeetsFloor reports whether e satisfies the Request.Floor floor.
func (e *Evidence) MeetsFloor(floor keyspace.Offset) bool {
	return floor == keyspace.Offset{} || e.LogID == floor.LogID && e.AsOf >= floor.Index
}

// MinProgressBytes is how much of a request a client must send within each timeout for a stalled client.
const MinProgressBytes = 16 << 10

// Operation is what a Request does.
type Operation uint8

// The operations.
const (
	OperationRead Operation = iota
	OperationSet
	OperationDelete
)

// MaxCopiedValueBytes is the size up to which a Done with Request.CopiesValue copies any value. Requests can share a larger one.
const MaxCopiedValueBytes = 1 << 10

// Request is one operation on one key. The node owns it, with its slices, from
// Submit until it calls Done.
type Request struct {
	Operation Operation
	Key       []byte
	Value     []byte
	// ReceivedAt is a clock.Now reading taken after the request was received.
	ReceivedAt clock.Instant
	// ReadyAt, unless 0, is when the request stopped waiting for earlier ones or for memory. Its queue delay starts then.
	ReadyAt clock.Instant
	// QueueStartedAt, which a server must set for each write, is since when the request may have waited behind its connection's earlier input (see InputQueue). It may have been buffered before that.
	QueueStartedAt clock.Instant
	// Deadline, unless 0, is when the caller stops waiting. It can only shorten the request timeout.
	Deadline clock.Instant
	// IsFailover marks a request from another region, which gets only spare capacity (I9).
	IsFailover bool
	// IsLowPriority marks a read from a client of a gateway whose misses are mostly absent keys.
	IsLowPriority bool

	// MinVersion makes a read return this version or a later one, fresh.
	MinVersion keyspace.Version
	// Floor, unless zero, is the least Evidence.AsOf of a read's result, also of a marked-stale one.
	Floor keyspace.Offset
	// IsStrict makes a read return nothing older than a write that was
	// acknowledged before it. A strict read must not use ReadLocal.
	IsStrict bool
	// AllowsStale is true if the caller can receive a marked-stale reply.
	AllowsStale bool
	// CopiesValue is true if Done accepts a result with IsValueLent.
	CopiesValue bool
	// ReturnsState asks that a write's result have WrittenKind and Value.
	ReturnsState bool
	// Condition, unless nil, is what a write requires of its key. That of a delete is one that AllowsDelete.
	Condition *keyspace.Condition
	// Session identifies the client connection. It may be nil.
	Session *Session

	// Done is called exactly once, possibly before Submit returns. It runs in the
	// node's event loop, so it must not block or call Submit. result.Value is
	// immutable, may be shared with other requests, and may be retained unless it is lent.
	Done func(result Result)
}

// Status is the outcome of an operation.
type Status uint8

// The outcomes.
const (
	// StatusPending means that ReadLocal could not answer.
	StatusPending Status = iota
	// StatusOK means answered, or written and acknowledged.
	StatusOK
	// StatusRefused carries RetryAfter and Reason. A refused write was not applied.
	StatusRefused
	// StatusUnknown carries Reason. The write may apply, once, if the origin has accepted it or does so by its deadline.
	StatusUnknown
	// StatusInvalid carries Reason: MinVersion names a version that does not exist,
	// or the origin's database rejected a write.
	StatusInvalid
)

// Source says where a read's value came from.
type Source uint8

// The sources.
const (
	SourceLocal Source = iota
	SourcePeer
	SourceOrigin
)

func (s Source) String() string { return [...]string{"local", "peer", "origin"}[s] }

// Result is the outcome of one operation.
type Result struct {
	Status Status
	Source Source
	// Exists is true if a read found a value, or if a delete removed one.
	Exists  bool
	IsStale bool
	// KeyHash is set by ReadLocal. Equal keys have equal hashes.
	KeyHash uint32
	Version keyspace.Version
	Value   []byte
	// Evidence is set with StatusOK by Submit and by an EvidenceReader.
	Evidence Evidence

	// WrittenKind is KindValue or KindAbsent if Value is the key's state at the version of a write with ReturnsState.
	// That can differ from the request's. Any write has KindInvalidated if the origin could not return its state.
	WrittenKind keyspace.Kind
	// IsUnmet is set with StatusOK if the key did not meet a write's Condition, so that nothing was written.
	// Version is then the lowest that the node's later reads return. Clients do not get it.
	IsUnmet bool
	// IsValueLent is true if Value is valid only during the call that receives the result.
	IsValueLent bool

	// Code is set with StatusRefused.
	Code       RefusalCode
	RetryAfter time.Duration
	// Reason is one line of text that contains no client input.
	Reason string
}
