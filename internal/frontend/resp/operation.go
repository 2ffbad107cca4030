package resp

import (
	"bytes"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
)

var shutdownRefusal = frontend.Result{Status: frontend.StatusRefused, RetryAfter: quota.Refusal.RetryAfter, Reason: "the node is shutting down"}

type operationState uint8

const (
	// stateWaiting is before the earlier operations on its key, and for a write the earlier writes to its shard, allow it to start.
	stateWaiting operationState = iota
	stateSubmitted
	// stateFinished has a result that may be older than an earlier operation's.
	stateFinished
	// stateDropped must be read again, because its value was not kept.
	stateDropped
	// stateSettled has its final result, as have all earlier operations on its key.
	stateSettled
)

// operation is one key of a command that was not answered at once.
//
// The unsettled operations on a key form a chain in reply order. Consecutive
// reads run concurrently, and so do consecutive writes. Any other operation
// starts when its predecessor has settled, except as in written_state.go. An operation that starts after the
// chain has ended needs no check, because the node is monotonic in real time.
type operation struct {
	request frontend.Request
	outcome
	state      operationState
	needsValue bool
	// hasPredecessor is true while an earlier operation on the key is unsettled.
	hasPredecessor bool
	// isBlockedByKey is true while a write waits for a read of its key.
	isBlockedByKey bool
	// canOvertakeReads is true if those reads can take the state of the key's preceding write.
	canOvertakeReads bool
	familyHash       uint8
	keyHash          uint32
	// expectedBytes is the operation's part of its readWindow.
	expectedBytes int32
	// submitIndex is the loop's submitCount at the operation's submission.
	submitIndex uint64
	// precedingWrite is valid while a read waits for that write.
	precedingWrite *operation
	// startNodeTime is the reading of the pipeline's nodeClock at the operation's arrival.
	startNodeTime time.Duration
	// reservedBytes is the memory that is reserved for the node's value.
	reservedBytes int
	// earlier is the highest result of the earlier reads in the chain, or nil.
	earlier *outcome
	// earlierBytes is the memory that is reserved for the value of earlier.
	earlierBytes int

	reply *reply
	// done is deliverResult, bound once.
	done          func(frontend.Result)
	successor     *operation
	nextCompleted *operation
	nextInBucket  *operation
}

// outcome is a result that may have lost its value.
type outcome struct {
	result     frontend.Result
	valueBytes int
}

func (o *outcome) lacksValue() bool { return len(o.result.Value) < o.valueBytes }

func (o *operation) isRead() bool { return o.request.Operation == frontend.OperationRead }

func (o *operation) canReadLocal() bool { return o.isRead() && !o.request.IsStrict }

// startOperation links o to the earlier operations on its key, and starts it if they
// allow. local is its key's ReadLocal result, or nil.
func (p *pipeline) startOperation(o *operation, local *frontend.Result) {
	predecessor := p.linkOperation(o)
	switch {
	case predecessor != nil && (predecessor.state == stateWaiting || predecessor.isRead() != o.isRead()):
		if o.isRead() {
			o.precedingWrite = predecessor.getPrecedingWrite()
		} else if p.queueWrite(o, predecessor.isRead()); predecessor.isRead() {
			p.requestWrittenState(predecessor)
		}
	case !o.isRead() && len(p.waitingWrites) > 0 && p.waitingWrites[p.locateShard(o)] != nil:
		p.queueWrite(o, false)
	case local != nil && local.Status == frontend.StatusOK && local.Version >= o.request.MinVersion:
		p.mailbox.storeLocalResult(o, local)
		p.finishOperation(o)
	default:
		p.submitOperation(o)
	}
}

func (p *pipeline) linkOperation(o *operation) (predecessor *operation) {
	predecessor = p.lastOperations.replace(o)
	if predecessor != nil {
		predecessor.successor, o.hasPredecessor = o, true
	}
	return predecessor
}

func (p *pipeline) submitOperation(o *operation) {
	o.state, o.submitIndex = stateSubmitted, p.loop.submitCount
	if p.reloadedAt > o.request.ReceivedAt {
		p.resumeTimeout(o)
	}
	o.reply.awaitedCount.Add(1)
	p.window.addRead(o, &p.loop.valueSizes)
	if p.inFlightCount++; p.inFlightCount == 1 {
		p.nodeClock.start(p.loop.getRoundTime())
	}
	p.loop.requests = append(p.loop.requests, &o.request)
}

// submitDelayed submits an operation that has waited for others. That wait is no queue delay.
func (p *pipeline) submitDelayed(o *operation) {
	o.request.ReadyAt = p.loop.getRoundTime()
	p.submitOperation(o)
}

func (p *pipeline) locateShard(o *operation) int {
	return p.loop.server.options.ShardCount.LocateKey(o.request.Key)
}

func (p *pipeline) queueWrite(o *operation, isBlockedByKey bool) {
	if p.waitingWrites == nil {
		p.waitingWrites = map[int][]*operation{}
	}
	shardIndex := p.locateShard(o)
	o.isBlockedByKey, o.canOvertakeReads = isBlockedByKey, false
	p.waitingWrites[shardIndex] = append(p.waitingWrites[shardIndex], o)
}

// startWaitingWrites submits a shard's waiting writes, up to the first that its key blocks.
func (p *pipeline) startWaitingWrites(shardIndex int, overtakesReads bool) {
	for queue := p.waitingWrites[shardIndex]; len(queue) > 0; queue[0], queue = nil, queue[1:] {
		if queue[0].isBlockedByKey && (!overtakesReads || !p.canOvertake(queue[0])) {
			p.waitingWrites[shardIndex] = queue
			return
		}
		p.submitDelayed(queue[0])
	}
	delete(p.waitingWrites, shardIndex)
}

// startTimeout gives o a timeout from startedAt, or none if it has waited for a whole one behind a command that failed.
func (p *pipeline) startTimeout(o *operation, startedAt clock.Instant) {
	o.request.ReceivedAt = startedAt
	if p.overdue.isOpen() {
		o.request.Deadline = startedAt
	}
}

// resumeTimeout gives o its timeout less the time for which the connection has awaited the node since its arrival.
// For the rest of that time it has waited for the client, or for the memory of other connections.
func (p *pipeline) resumeTimeout(o *operation) {
	now := p.loop.getRoundTime()
	o.request.ReadyAt = now
	if o.reply.isStarted {
		// A reply has no size limit, and a refusal can no longer replace this one.
		o.startNodeTime = p.nodeClock.getTime(now)
	}
	p.startTimeout(o, now.Add(o.startNodeTime-p.nodeClock.getTime(now)))
}

// collectResults takes the results that the node has delivered.
func (p *pipeline) collectResults() {
	hasBlockedLong := p.window.hasBlockedLong(p.loop)
	for completed := p.mailbox.takeCompleted(); completed != nil; {
		o := completed
		completed, o.nextCompleted = o.nextCompleted, nil
		if p.inFlightCount--; p.inFlightCount == 0 {
			p.nodeClock.stop(p.loop.getRoundTime())
		}
		// A marked-stale reply is a failure to answer fresh, and comes at the deadline too.
		hasFailed := o.result.Status != frontend.StatusOK || o.result.IsStale
		p.window.removeRead(o, &p.loop.valueSizes)
		p.finishOperation(o)
		if hasFailed && (p.backpressureCount > 0 || hasBlockedLong) {
			p.recordBlockingFailure(o)
		}
	}
}

// recordBlockingFailure lets the commands that have waited long for the memory of o get only hits.
// With a timeout of its own for each part of a long pipeline, the last reply would take many.
func (p *pipeline) recordBlockingFailure(o *operation) {
	if now := p.loop.readClock(); now.Sub(o.request.ReceivedAt) > flow.LatencyTarget {
		p.overdue.open(now)
	}
}

func (p *pipeline) finishOperation(o *operation) {
	o.state = stateFinished
	o.reply.pendingCount--
	p.settleChain(o)
}

// settleChain settles o and its successors as far as their results allow.
func (p *pipeline) settleChain(o *operation) {
	for !o.hasPredecessor && o.state == stateFinished {
		if !p.reconcileResult(o) {
			o.state, p.backpressureCount = stateDropped, p.replies.count
			return
		}
		o.state, o.precedingWrite = stateSettled, nil
		if !o.isRead() {
			p.loop.server.missingStates.recordWrite(p.loop.getRoundTime(), o)
		}
		next := o.successor
		if next == nil {
			p.lastOperations.remove(o)
			return
		}
		if o.isRead() && next.isRead() {
			p.passResult(o, next)
		} else if o.request.ReturnsState {
			p.applyWrittenState(o)
		}
		o.successor, o.earlier, next.hasPredecessor = nil, nil, false
		for waiting := next; waiting != nil && waiting.state == stateWaiting && waiting.isRead() == next.isRead(); waiting = waiting.successor {
			if waiting.isBlockedByKey = false; waiting.isRead() {
				p.submitDelayed(waiting)
			}
		}
		if !next.isRead() {
			p.startWaitingWrites(p.locateShard(next), false)
		}
		o = next
	}
}

// reconcileResult enforces I5: it replaces a version that is lower than an earlier
// reply's. It returns false if o lacks a value that its reply needs.
func (p *pipeline) reconcileResult(o *operation) bool {
	if o.result.Status != frontend.StatusOK {
		return true
	}
	if o.earlier != nil && o.result.IsOvertaken(o.earlier.result.Version) {
		// A version above a fresh one is fresh. The earlier reply's own proof is for an earlier time.
		isStale := o.result.IsStale
		o.outcome = *o.earlier
		o.result.IsStale = isStale
	}
	return !o.needsValue || !o.lacksValue()
}

// passResult gives next the highest result so far. It needs that even if its own
// is as high: a dropped value is read again, and a refusal then replaces its result.
func (p *pipeline) passResult(o, next *operation) {
	highest := o.earlier
	if o.result.Status == frontend.StatusOK {
		highest = &o.outcome
	}
	if highest == nil {
		return
	}
	earlier := *highest
	isSuperseded := next.state == stateFinished && next.result.Status == frontend.StatusOK && next.result.Version >= earlier.result.Version
	// o releases its memory when it is sent, so next reserves the value for itself.
	switch size := len(earlier.result.Value); {
	case isSuperseded || !p.memory.reads.ReserveOptional(size):
		earlier.result.Value = nil
	case size <= maxStoredValueBytes:
		earlier.result.Value, next.earlierBytes = bytes.Clone(earlier.result.Value), size
	default:
		next.earlierBytes = size
	}
	next.earlier = &earlier
}

// abort fails every unfinished operation, at the end of the drain timeout.
func (p *pipeline) abort() {
	p.mailbox.close()
	p.collectResults()
	for _, o := range p.deferred {
		p.linkOperation(o)
	}
	p.inFlightCount, p.deferred, p.waitingWrites = 0, nil, nil
	p.window.keyCount, p.window.expectedBytes, p.window.blockedAt = 0, 0, 0
	for o := range p.replies.head.iterateOperations() {
		if o.state > stateSubmitted {
			continue
		}
		o.outcome = outcome{result: shutdownRefusal}
		if o.state == stateSubmitted && !o.isRead() {
			o.result.Status = frontend.StatusUnknown
		}
		o.state = stateFinished
		o.reply.pendingCount--
	}
	for o := range p.replies.head.iterateOperations() {
		p.settleChain(o)
	}
}
