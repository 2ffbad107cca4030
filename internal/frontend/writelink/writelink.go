// Package writelink sends the writes of a cache node or a gateway to an origin. They share
// one connection, so they apply in order, and none is resent (I1).
package writelink

import (
	"iter"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
)

// The reasons of writes with an unknown result.
const (
	reasonTimeout      = "the origin did not acknowledge the write within the request timeout"
	reasonDisconnected = "the connection to the origin closed before the acknowledgement"
)

// maxBatchedValueBytes bounds the value of a write that waits for a batch, where GetBufferedBytes does not count it.
const maxBatchedValueBytes = 1 << 10

// Write is a request that has been sent.
type Write struct {
	Request *frontend.Request
	SentAt  clock.Instant
}

// Callbacks receives each write's outcome, in exactly one call.
type Callbacks struct {
	OnSequenced func(write Write, reply *wire.WriteReply)
	// OnFailure gets a result that is refused, invalid or unknown.
	OnFailure func(request *frontend.Request, result frontend.Result)
}

// Link is a connection to an origin, with its pending writes. Its methods run in turns.
type Link struct {
	*rpc.Link
	env          rpc.Env
	callbacks    Callbacks
	pending      flow.DeadlineQueue[Write]
	pendingBytes int
	isClosing    bool
}

// New starts connecting to origin, in group.
func New(env rpc.Env, group *rpc.LinkGroup, origin rpc.Address, callbacks Callbacks) *Link {
	l := &Link{env: env, callbacks: callbacks}
	l.Link = group.NewLink(origin, rpc.LinkCallbacks{OnMessage: l.handleReply, OnDisconnect: l.handleDisconnect})
	return l
}

// IsOriginClosing reports whether the origin's exit would leave a write unknown.
func (l *Link) IsOriginClosing() bool { return l.isClosing }

// GetPendingCount returns the number of writes without an outcome.
func (l *Link) GetPendingCount() int { return l.pending.GetCount() }

// GetPendingBytes returns the size of their values.
func (l *Link) GetPendingBytes() int { return l.pendingBytes }

// ListPending yields those writes with their IDs, which rise.
func (l *Link) ListPending() iter.Seq2[uint64, Write] { return l.pending.ListValues() }

// SendWrite reports false, and calls no callback, if the link is not connected.
func (l *Link) SendWrite(request *frontend.Request, deadline clock.Instant) bool {
	message := &wire.Write{ID: l.pending.GetNextID(), Key: request.Key, Value: request.Value, IsDelete: request.Operation == frontend.OperationDelete}
	if !l.SendBatched(message) {
		return false
	}
	l.pending.Push(Write{Request: request, SentAt: l.env.Now()}, deadline)
	l.pendingBytes += len(request.Value)
	if len(request.Value) > maxBatchedValueBytes {
		l.SendBatch()
	}
	return true
}

// ExpireWrites ends the writes whose deadlines are at or before limit, as unknown.
func (l *Link) ExpireWrites(limit clock.Instant) {
	l.pending.TakeExpired(limit, func(write Write) { l.abandonWrite(write, reasonTimeout) })
}

func (l *Link) handleDisconnect() {
	l.isClosing = false
	l.pending.TakeAll(func(write Write) { l.abandonWrite(write, reasonDisconnected) })
}

func (l *Link) abandonWrite(write Write, reason string) {
	l.SendBatch() // It refers to the request's key and value, which the callback releases.
	l.pendingBytes -= len(write.Request.Value)
	l.callbacks.OnFailure(write.Request, frontend.Result{Status: frontend.StatusUnknown, Reason: reason})
}

func (l *Link) handleReply(message wire.Message) {
	reply, isWriteReply := message.(*wire.WriteReply)
	if !isWriteReply {
		return
	}
	write, isPending := l.pending.Take(reply.ID)
	if !isPending {
		return
	}
	l.pendingBytes -= len(write.Request.Value)
	switch reply.Status {
	case wire.WriteSequenced:
		l.callbacks.OnSequenced(write, reply)
	case wire.WriteRefused:
		l.isClosing = reply.IsClosing
		l.callbacks.OnFailure(write.Request, frontend.Result{Status: frontend.StatusRefused, RetryAfter: reply.RetryAfter, Reason: reply.Reason})
	case wire.WriteInvalid:
		l.callbacks.OnFailure(write.Request, frontend.Result{Status: frontend.StatusInvalid, Reason: reply.Reason})
	default:
		l.callbacks.OnFailure(write.Request, frontend.Result{Status: frontend.StatusUnknown, Reason: reply.Reason})
	}
}
