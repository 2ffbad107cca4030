package router

import (
	"container/heap"
	"errors"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
)

// localRetryAfter is the least retry-after of a refusal that the router makes.
const localRetryAfter = 50 * time.Millisecond

// The causes of an Outcome, besides those passed to Cancel and a *RejectionError.
var (
	ErrClosed  = errors.New("lodestar: client is closed")
	ErrTimeout = errors.New("no node replied by the deadline")
)

// Handler receives the outcome of an operation, once, in a turn. It may call Submit.
type Handler interface{ HandleOutcome(outcome *Outcome) }

// Outcome is valid, with its Value, only during the call that receives it. The receiver must not modify it.
type Outcome struct {
	frontend.Result
	// Node replied, or may have received the write. It is nil if the router refused. It may be retained.
	Node *wire.Member
	// Connection carried the reply, if there was one. It may be retained.
	Connection *Connection
	// SentAt is at or before the sending of the attempt that was answered.
	SentAt, ReceivedAt clock.Instant
	// Cause is what ended the wait for a reply. It is nil for a reply, and for a plain refusal by the router.
	Cause error
}

// Operation is one read or write. A dispatcher owns it, with its slices, from Submit
// until it calls Handler. Its fields have the meaning of those of frontend.Request.
type Operation struct {
	Key     []byte
	Handler Handler
	native.ReadOptions
	// Deadline, unless 0, shortens Config.Timeout.
	Deadline                  clock.Instant
	Floor                     keyspace.Offset
	Kind                      frontend.Operation
	IsFailover, IsLowPriority bool
	ReturnsState              bool
	progress
	Value     []byte
	Condition *keyspace.Condition
	// Connection, unless nil, is the only route of a write, which is refused instead of rerouted.
	// A connection sends one dispatcher's operations in the order of Submit.
	Connection *Connection
}

// stage is how far an operation has come.
type stage uint8

const (
	stageDone stage = iota
	// stageUnsent: no node has the operation, or each that had it has refused it.
	stageUnsent
	stageSent
)

// progress is a dispatcher's state for one operation.
type progress struct {
	// primary is the attempt whose refusal or failure counts. From secondary, which the
	// operation has left or was hedged to, only a fresh answer does.
	primary, secondary attemptRef
	page               *page
	// fallback is a reply that the operation returns if no better one arrives.
	fallback *Outcome
	// sentTo is the latest node that may have received a write.
	sentTo   *wire.Member
	deadline clock.Instant
	hash     uint32
	// timerIndex is 1 plus the index in Dispatcher.timers, or 0.
	timerIndex int32
	slot       keyspace.Slot
	// shardIndex is that of the shard whose pending counts include the operation.
	shardIndex               uint8
	stage                    stage
	routeCount               uint8
	isAdmitted, isRedirected bool
	// hasShortDeadline is true if deadline is that of a shard without a ready node.
	hasShortDeadline bool
}

// page holds what the operations of one Submit share.
type page struct {
	startedAt      clock.Instant
	sequence       uint32
	remainingCount int
	// rank is uniform in [0, 1). It makes a throttle refuse whole pages.
	rank float64
}

func (o *Operation) isRead() bool { return o.Kind == frontend.OperationRead }

// finish passes outcome to the operation's handler, after which the router must not touch it.
func (d *Dispatcher) finish(operation *Operation, outcome *Outcome) {
	if operation.hasShortDeadline {
		outcome = translateShortTimeout(outcome)
	}
	operation.primary.detach()
	operation.secondary.detach()
	if operation.timerIndex != 0 {
		heap.Remove(&d.timers, int(operation.timerIndex-1))
	}
	if operation.isAdmitted {
		d.shards[operation.shardIndex].released.add(operation)
		d.hasReleased = true
	}
	operation.page.remainingCount--
	if operation.page.remainingCount == 0 {
		d.endPage(operation.page)
	}
	operation.stage, operation.fallback = stageDone, nil
	operation.Handler.HandleOutcome(outcome)
}

// fail ends an operation that has no final reply. A write that may have been sent becomes unknown.
func (d *Dispatcher) fail(operation *Operation, code frontend.RefusalCode, reason string, cause error) {
	if !operation.isRead() && operation.stage == stageSent {
		d.finish(operation, &Outcome{Result: frontend.Result{Status: frontend.StatusUnknown, Reason: reason}, Node: operation.sentTo, Cause: cause})
		return
	}
	if operation.fallback != nil {
		d.finish(operation, operation.fallback)
		return
	}
	// A handler can cause another refusal, so each depth has its own outcome.
	if len(d.refusals) == d.refusalDepth {
		d.refusals = append(d.refusals, new(Outcome))
	}
	outcome := d.refusals[d.refusalDepth]
	retryAfter := localRetryAfter + time.Duration(d.random.Int64N(int64(localRetryAfter)))
	*outcome = Outcome{Result: frontend.Result{Status: frontend.StatusRefused, Code: code, RetryAfter: retryAfter, Reason: reason}, Cause: cause}
	d.refusalDepth++
	d.finish(operation, outcome)
	d.refusalDepth--
}

// timerHeap orders operations by deadline. An operation enters it only if it is
// slow, has left its first route or has a near deadline, so most never do.
type timerHeap []*Operation

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *timerHeap) Swap(i, j int) {
	timers := *h
	timers[i], timers[j] = timers[j], timers[i]
	timers[i].timerIndex, timers[j].timerIndex = int32(i+1), int32(j+1)
}

func (h *timerHeap) Push(added any) {
	operation := added.(*Operation)
	*h = append(*h, operation)
	operation.timerIndex = int32(len(*h))
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last].timerIndex = 0
	(*h)[last] = nil
	*h = (*h)[:last]
	return nil
}

// watch adds operation, or moves it after a change of its deadline.
func (h *timerHeap) watch(operation *Operation) {
	if operation.timerIndex == 0 {
		heap.Push(h, operation)
	} else {
		heap.Fix(h, int(operation.timerIndex-1))
	}
}
