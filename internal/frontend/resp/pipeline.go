package resp

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
)

// pipeline holds a connection's replies that could not be sent at once, in order.
// operation.go starts and orders their operations, and send.go sends them.
type pipeline struct {
	loop    *loop
	slot    *connectionSlot
	memory  *memory
	session *frontend.Session
	mailbox mailbox
	// isFailover is true if the client has named another region as its own.
	isFailover bool

	replies replyQueue
	// lastOperations holds the last unsettled operation of each key.
	lastOperations operationIndex
	inFlightCount  int
	// lists holds the run of LS.LIST commands at the start of the input.
	lists []heldList
	// deferred holds the queued operations that have not started, because their turn had copied too much.
	deferred []*operation
	// waitingWrites holds each shard's writes in stateWaiting. They start in order, because different keys can share a row or a constraint.
	waitingWrites map[int][]*operation
	// backpressureCount is how many replies must be sent before another command is executed.
	backpressureCount int
	// reloadedAt is when dropped values were last read again. The operations behind those waited for the client.
	reloadedAt   clock.Instant
	nodeClock    nodeClock
	overdue      overdueWindow
	window       readWindow
	pendingQueue frontend.InputQueue
}

func (p *pipeline) isEmpty() bool { return p.replies.head == nil }

func (p *pipeline) isBackpressured() bool {
	return p.backpressureCount > 0 || len(p.deferred) > 0 || p.window.blockedAt != 0
}

// pushEncoded adds a short reply. It cannot fail: a connection's fixed cost covers one.
func (p *pipeline) pushEncoded(encoded []byte) {
	r := &reply{encoded: encoded, account: p.memory.current}
	p.replies.push(r)
	if size := replyBytes + cap(encoded); r.account.ReserveOptional(size) {
		r.reservedBytes = size
	} else {
		p.backpressureCount = p.replies.count
	}
}

// startReply queues r, and starts its operations. lookup has the
// time at which the command was received and, if r can use them, its keys' local results.
func (p *pipeline) startReply(r *reply, lookup *localLookup) {
	p.replies.push(r)
	r.mailbox, r.pendingCount, r.receivedAt = &p.mailbox, len(r.operations), lookup.receivedAt
	nodeTime := p.nodeClock.getTime(p.loop.getRoundTime())
	for index := range r.operations {
		o := &r.operations[index]
		p.startTimeout(o, lookup.receivedAt)
		o.request.Session, o.startNodeTime = p.session, nodeTime
		o.request.IsFailover, o.request.QueueStartedAt = p.isFailover, p.pendingQueue.GetStart()
		switch {
		case len(p.deferred) > 0 || o.canReadLocal() && lookup.isExhausted():
			p.deferred = append(p.deferred, o)
		case o.canReadLocal():
			p.startOperation(o, lookup.peekResult())
			lookup.advance()
		default:
			p.startOperation(o, nil)
		}
	}
}

// startDeferred starts as many deferred operations as one turn may copy the values of, in order.
func (p *pipeline) startDeferred() {
	w := p.loop.workspace
	for w.lookup.copiedBytes = 0; len(p.deferred) > 0 && w.lookup.copiedBytes < maxCopiedBytes; p.deferred = p.deferred[1:] {
		o := p.deferred[0]
		if !o.canReadLocal() {
			p.startOperation(o, nil)
			continue
		}
		w.keys = append(w.keys[:0], o.request.Key)
		w.lookup.reset(o.request.ReceivedAt, w.keys)
		p.startOperation(o, w.lookup.peekResult())
		w.keys[0] = nil // The key would keep its reply's memory allocated.
	}
	if len(p.deferred) == 0 {
		p.deferred = nil
	}
}

// popReply removes the first reply, whose operations have all settled, and releases its memory.
func (p *pipeline) popReply() {
	r := p.replies.pop()
	p.recordIfSlow(r)
	p.backpressureCount = max(p.backpressureCount-1, 0)
	r.account.Release(r.reservedBytes)
	p.memory.reads.Release(r.spareBytes)
	// After an abort, the node may still own the requests.
	if !p.mailbox.isClosed {
		r.recycle()
	}
}
