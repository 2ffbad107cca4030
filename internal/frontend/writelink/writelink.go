// Package writelink sends the writes of a cache node or a gateway to an origin. They share
// one connection, so they apply in order. Only a write that the origin has refused is
// sent again (I1), and never after a later one that may have applied. Each carries its
// deadline, so a delayed one cannot overtake a successor that took another connection.
package writelink

import (
	"bytes"
	"iter"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/originlink"
	"example.com/lodestar/internal/network/rpc"
)

// The reasons of writes with an unknown result.
const (
	reasonTimeout      = "the origin did not acknowledge the write within the request timeout"
	reasonDisconnected = "the connection to the origin closed before the acknowledgement"
)

// maxBatchedValueBytes bounds the value of a write that waits for a batch, where GetBufferedBytes does not count it.
const maxBatchedValueBytes = 1 << 10

var noOriginRefusal = frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalNoOrigin, Reason: frontend.ReasonNoOrigin}

// Write is a pending request.
type Write struct {
	Request *frontend.Request
	// SentAt is clock.Never while the write is held.
	SentAt              clock.Instant
	id                  uint64
	startedAt, deadline clock.Instant
}

func (w Write) isHeld() bool { return w.SentAt == clock.Never }

// GetWrittenState returns the WrittenKind and Value of the result of w, which reply has acknowledged.
func (w Write) GetWrittenState(reply *wire.WriteReply) (keyspace.Kind, []byte) {
	switch {
	case reply.Status == wire.WriteUnmet:
		return 0, nil
	case reply.IsRewritten && reply.RewrittenKind != keyspace.KindValue && reply.RewrittenKind != keyspace.KindAbsent:
		return keyspace.KindInvalidated, nil
	case !w.Request.ReturnsState:
		return 0, nil
	case reply.IsRewritten:
		return reply.RewrittenKind, bytes.Clone(reply.RewrittenValue)
	case w.Request.Operation == frontend.OperationDelete:
		return keyspace.KindAbsent, nil
	default:
		return keyspace.KindValue, w.Request.Value
	}
}

// Callbacks receives each write's outcome, in exactly one call.
type Callbacks struct {
	// OnSequenced also gets wire.WriteUnmet.
	OnSequenced func(write Write, reply *wire.WriteReply)
	// OnFailure gets a result that is refused, invalid or unknown. A refusal may lack a RetryAfter.
	OnFailure func(request *frontend.Request, result frontend.Result)
	// OnConnect is optional. It follows each connection to an active replica.
	OnConnect func()
}

// Link is a connection to the active origin replica, with its pending writes. Its methods run in turns.
type Link struct {
	*originlink.Link
	// Guard also covers the writes that the caller sends by another route.
	Guard        *Guard
	env          rpc.Env
	callbacks    Callbacks
	pending      flow.DeadlineQueue[Write]
	pendingBytes int
	window       sendWindow
	// minSendableID is past every write that has ended and may have applied.
	minSendableID uint64

	state state
	// holdEndsAt is the end of every state but stateSending.
	holdEndsAt clock.Instant
	// knownBudget lets an origin on a restored directory recover a lower budget.
	knownBudget wire.BudgetState
}

// New starts connecting to the replicas of an origin.
func New(env rpc.Env, origins []rpc.Address, requestTimeout time.Duration, callbacks Callbacks) *Link {
	l := &Link{env: env, callbacks: callbacks, Guard: NewGuard(env, requestTimeout), window: sendWindow{requestTimeout: requestTimeout, congestedUntil: clock.Never}}
	l.Link = originlink.New(env, origins, rpc.LinkCallbacks{OnConnect: l.handleConnect, OnMessage: l.handleMessage, OnDisconnect: l.handleDisconnect})
	l.FollowClock()
	rpc.Repeat(env, requestTimeout/pauseChecksPerTimeout, l.ProbeClock)
	return l
}

// GetPendingCount returns the number of writes without an outcome.
func (l *Link) GetPendingCount() int { return l.pending.GetCount() }

// GetPendingBytes returns the size of their values.
func (l *Link) GetPendingBytes() int { return l.pendingBytes }

// ListPending yields those writes with their IDs, which rise.
func (l *Link) ListPending() iter.Seq2[uint64, Write] { return l.pending.ListValues() }

// GetUnsentBytes returns the size of the writes that wait for the socket, or for the origin's restart.
func (l *Link) GetUnsentBytes() int {
	if l.IsHolding() {
		return l.pendingBytes
	}
	return l.GetBufferedBytes()
}

// StartWrite sends request, holds it while the origin restarts, or refuses it.
func (l *Link) StartWrite(request *frontend.Request, deadline clock.Instant) {
	l.endExpiredHold()
	id := l.pending.GetNextID()
	l.pending.Push(Write{Request: request, SentAt: clock.Never, id: id, startedAt: l.env.Now(), deadline: deadline}, deadline)
	l.pendingBytes += len(request.Value)
	if l.state == stateSending {
		l.sendWrite(id)
	}
	l.sendTrial()
}

// HandleTick ends the writes whose deadlines have passed, and continues a hold.
func (l *Link) HandleTick(now clock.Instant) {
	l.pending.TakeExpired(now, func(write Write) { l.abandonWrite(write, reasonTimeout) })
	l.endExpiredHold()
	l.sendTrial()
}

// isOriginSilent reports whether a write would probably end as unknown. A refusal
// is better, because the client can then send the write through another region.
func (l *Link) isOriginSilent() bool {
	return l.GetState() == rpc.LinkStalled && !l.IsBrieflyStalled()
}

// sendWrite sends a write or refuses it, and reports whether it sent it.
func (l *Link) sendWrite(id uint64) bool {
	write := l.pending.Find(id)
	request := write.Request
	if refusal := l.Guard.CheckWrite(l.env.Now(), request); refusal != nil {
		l.failWrite(id, *refusal)
		return false
	}
	if request.Condition != nil && l.IsConnected() && l.GetVersion() < wire.Version6 {
		l.failWrite(id, frontend.Result{Status: frontend.StatusRefused, Reason: frontend.ReasonNoConditions})
		return false
	}
	message := &wire.Write{
		ID: id, Key: request.Key, Value: request.Value, IsDelete: request.Operation == frontend.OperationDelete,
		Deadline: int64(l.ConvertDeadline(write.deadline)), ReturnsState: request.ReturnsState, Condition: request.Condition,
	}
	if l.isOriginSilent() || !l.SendBatched(message) {
		l.failWrite(id, noOriginRefusal)
		return false
	}
	write.SentAt = l.env.Now()
	l.window.recordWrite(write)
	if len(request.Value) > maxBatchedValueBytes {
		l.SendBatch()
	}
	return true
}

func (l *Link) takeWrite(id uint64) Write {
	write, _ := l.pending.Take(id)
	l.pendingBytes -= len(write.Request.Value)
	return write
}

func (l *Link) failWrite(id uint64, result frontend.Result) {
	l.callbacks.OnFailure(l.takeWrite(id).Request, result)
}

// abandonWrite ends a write that has left the queue without a reply.
func (l *Link) abandonWrite(write Write, reason string) {
	l.pendingBytes -= len(write.Request.Value)
	if write.isHeld() {
		l.callbacks.OnFailure(write.Request, noOriginRefusal)
		return
	}
	l.minSendableID = max(l.minSendableID, write.id+1)
	l.Guard.RecordUnknown(write.Request, write.deadline)
	if l.state == stateTrial {
		l.state = stateAwaitingStart
	}
	l.SendBatch() // It refers to the request's key and value, which the callback releases.
	l.callbacks.OnFailure(write.Request, frontend.Result{Status: frontend.StatusUnknown, Reason: reason})
}

func (l *Link) handleConnect() {
	if l.callbacks.OnConnect != nil {
		l.callbacks.OnConnect()
	}
	if l.GetVersion() >= wire.Version4 {
		l.Send(&l.knownBudget)
	}
	if l.IsAnnounced() {
		l.endHold()
	}
	l.sendTrial()
}

func (l *Link) handleMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.WriteReply:
		hasExpiredBacklog := l.window.recordReply(l.env.Now(), message.ID)
		if l.handleReply(message); hasExpiredBacklog {
			l.Reset() // Only a close discards them. The writes behind them would expire too.
		}
	case *wire.BudgetState:
		l.knownBudget.Merge(*message)
	}
}

func (l *Link) handleReply(reply *wire.WriteReply) {
	if reply.IsClosing {
		l.awaitExit()
	}
	// Even a late reply shows that the origin has started.
	if reply.Status != wire.WriteRefused && l.state >= stateAwaitingStart {
		defer l.endHold()
	}
	if l.pending.Find(reply.ID) == nil {
		return
	}
	if reply.Status == wire.WriteRefused {
		l.handleRefusal(reply)
		return
	}
	l.minSendableID = max(l.minSendableID, reply.ID+1)
	switch reply.Status {
	case wire.WriteSequenced, wire.WriteUnmet:
		l.callbacks.OnSequenced(l.takeWrite(reply.ID), reply)
	case wire.WriteInvalid:
		l.failWrite(reply.ID, frontend.Result{Status: frontend.StatusInvalid, Reason: reply.Reason})
	default:
		l.failWrite(reply.ID, frontend.Result{Status: frontend.StatusUnknown, Reason: reply.Reason})
	}
}
