package resp

import (
	"cmp"
	"fmt"
	"iter"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
)

const (
	replyBytes = 160
	// operationBytes covers an operation, its callback, its index entry and an earlier result.
	operationBytes = 384
	// smallReplyBytes of a group's dropped values are read again before any of it is sent.
	smallReplyBytes = 128 << 10
)

var shutdownRefusal = frontend.Result{Status: frontend.StatusRefused, RetryAfter: quota.Refusal.RetryAfter, Reason: "the node is shutting down"}

// reply is a command's entry in the reply queue. Its bytes are encoded, then the
// results of operations.
//
// A group is a run of replies that one failure replaces as a whole: a single
// command, or EXEC with its queued commands. Its first reply represents it.
type reply struct {
	next       *reply
	encoded    []byte
	definition *command
	operations []operation
	// sentCount is how many operations have been written to the output.
	sentCount     int
	existingCount int
	reservedBytes int
	protocol      protocolVersion
	isStarted     bool

	// lastInGroup is set on the first reply of a group that has operations.
	lastInGroup *reply
	// pendingCount is the number of the group's operations that lack a result.
	pendingCount int
	hasReloaded  bool
}

type replyQueue struct{ head, tail *reply }

func (q *replyQueue) push(r *reply) {
	if q.head == nil {
		q.head = r
	} else {
		q.tail.next = r
	}
	q.tail = r
}

func (q *replyQueue) pop() *reply {
	r := q.head
	if q.head, r.next = r.next, nil; q.head == nil {
		q.tail = nil
	}
	return r
}

// iterateOperations yields the unsent operations from r through last, or through the end of the queue if last is nil.
func (r *reply) iterateOperations(last *reply) iter.Seq[*operation] {
	return func(yield func(*operation) bool) {
		for current := r; current != nil; current = current.next {
			for index := current.sentCount; index < len(current.operations); index++ {
				if !yield(&current.operations[index]) {
					return
				}
			}
			if current == last {
				return
			}
		}
	}
}

// newReply returns a reply with a copy of keys and extraBytes of further memory reserved, or nil.
func (c *connection) newReply(definition *command, keys [][]byte, options readOptions, extraBytes int) (*reply, reservation) {
	keyBytes := 0
	for _, key := range keys {
		keyBytes += len(key)
	}
	reservedBytes := replyBytes + len(keys)*operationBytes + keyBytes + extraBytes
	if outcome := c.reserveMemory(reservedBytes); outcome != reservationGranted {
		return nil, outcome
	}
	r := &reply{definition: definition, protocol: c.protocol, operations: make([]operation, len(keys)), reservedBytes: reservedBytes}
	if definition.hasArrayReply() {
		r.encoded = appendArrayHeader(nil, len(keys))
	}
	copies := make([]byte, 0, keyBytes)
	for index, key := range keys {
		copies = append(copies, key...)
		r.operations[index].needsValue = definition.format.includesValue()
		r.operations[index].request = frontend.Request{
			Operation: definition.operation, Key: copies[len(copies)-len(key) : len(copies) : len(copies)], Session: &c.session,
			MinVersion: options.minVersion, IsStrict: options.isStrict, AllowsStale: definition.format == formatVersioned,
		}
	}
	return r, reservationGranted
}

// startReply queues r as the last reply of group, and starts its operations.
// lookup yields their local results, unless it is nil.
func (c *connection) startReply(r, group *reply, lookup *localLookup) {
	c.replies.push(r)
	group.lastInGroup = r
	for index := range r.operations {
		o := &r.operations[index]
		o.group = group
		if len(c.deferred) > 0 || lookup != nil && lookup.isExhausted() {
			c.deferred = append(c.deferred, o)
			continue
		}
		var local *frontend.Result
		if lookup != nil {
			local = lookup.peekResult()
			lookup.advance()
		}
		c.startOperation(o, local)
	}
}

// startDeferredOperations starts the reads that exceeded maxCopiedBytes, in order.
// It lets other connections use the workspace between lookups.
func (c *connection) startDeferredOperations() {
	for _, o := range c.deferred {
		if o.request.IsStrict {
			c.startOperation(o, nil)
			continue
		}
		w := c.server.acquireWorkspace()
		w.keys = append(w.keys[:0], o.request.Key)
		w.lookup.reset(c.input.receivedAt, w.keys)
		c.startOperation(o, w.lookup.peekResult())
		w.keys[0] = nil // The key would keep its reply's memory allocated.
		c.server.workspaces <- w
	}
	c.deferred = nil
}

func (c *connection) canAppendReply(size int) bool {
	return c.replies.head == nil && size <= c.output.getFreeBytes()
}

// queueReply adds a short reply. It cannot fail: a connection's fixed cost covers one.
func (c *connection) queueReply(encoded []byte) {
	if c.canAppendReply(len(encoded)) {
		c.output.buffer = append(c.output.buffer, encoded...)
		return
	}
	r := &reply{encoded: encoded}
	if size := replyBytes + cap(encoded); c.account.ReserveOptional(size) {
		r.reservedBytes = size
	} else {
		c.isBackpressured = true
	}
	c.replies.push(r)
}

// sendReplies writes every reply that is ready to the output. If a reply
// remains, a result is due in the mailbox.
func (c *connection) sendReplies() {
	if c.replies.head == nil {
		return
	}
	c.acquireOutputBuffer()
	c.collectResults()
	c.submitRequests()
	for c.replies.head != nil && c.phase != phaseBroken && c.sendHead() {
		c.submitRequests()
	}
	c.submitRequests()
}

// sendHead makes progress on the first reply, or returns false if it must wait for the node.
func (c *connection) sendHead() bool {
	r := c.replies.head
	if !r.isStarted && r.lastInGroup != nil {
		if r.pendingCount > 0 {
			return false
		}
		if failure := findFailure(r); failure != nil {
			c.writeOutput(appendFailure(nil, failure))
			c.abandonGroup(r)
			return true
		}
		// Read dropped values before anything is sent, while a refusal can still replace the group.
		if !r.hasReloaded && hasDroppedValue(r) {
			r.hasReloaded = true
			c.reloadValues()
			return true
		}
	}
	if !r.isStarted {
		r.isStarted = true
		c.writeOutput(r.encoded)
	}
	for ; r.sentCount < len(r.operations) && c.phase != phaseBroken; r.sentCount++ {
		switch o := &r.operations[r.sentCount]; o.state {
		case stateSettled:
			c.writeResult(r, o)
			c.releaseValue(o)
		case stateDropped:
			c.reloadValues()
			return true
		default:
			return false
		}
	}
	if r.definition != nil && r.definition.format == formatCount {
		c.makeOutputRoom(resultFramingBytes)
		c.output.buffer = appendInteger(c.output.buffer, r.existingCount)
	}
	if c.phase != phaseBroken {
		c.account.Release(c.replies.pop().reservedBytes)
	}
	return true
}

func (c *connection) writeResult(r *reply, o *operation) {
	if o.result.Status != frontend.StatusOK {
		c.writeOutput(appendFailure(nil, &o.result))
		return
	}
	if o.result.Exists {
		r.existingCount++
	}
	format := r.definition.format
	c.makeOutputRoom(resultFramingBytes)
	c.output.buffer = r.protocol.appendResultStart(c.output.buffer, format, &o.result, o.valueBytes)
	if format.includesValue() {
		c.writeOutput(o.result.Value)
		c.makeOutputRoom(resultFramingBytes)
		c.output.buffer = appendResultEnd(c.output.buffer, format, &o.result)
	}
}

func (c *connection) releaseValue(o *operation) {
	c.account.Release(o.reservedBytes + o.earlierBytes)
	o.result.Value, o.earlier, o.reservedBytes, o.earlierBytes = nil, nil, 0, 0
}

// findFailure returns the error that replaces the whole group, or nil.
func findFailure(group *reply) *frontend.Result {
	if definition := group.definition; definition != nil && definition.hasErrorPerKey() {
		return nil
	}
	var failure *frontend.Result
	appliedCount := 0
	for o := range group.iterateOperations(group.lastInGroup) {
		switch result := &o.result; {
		case result.Status == frontend.StatusUnknown:
			return result
		case result.Status == frontend.StatusOK && !o.isRead():
			appliedCount++
		case result.Status != frontend.StatusOK && (failure == nil || result.RetryAfter > failure.RetryAfter):
			failure = result
		}
	}
	if failure != nil && appliedCount > 0 {
		return &frontend.Result{
			Status: frontend.StatusUnknown,
			Reason: fmt.Sprintf("only %d of %d deletes were applied: %s", appliedCount, len(group.operations), failure.Reason),
		}
	}
	return failure
}

func hasDroppedValue(group *reply) bool {
	for o := range group.iterateOperations(group.lastInGroup) {
		if o.state == stateDropped {
			return true
		}
	}
	return false
}

// abandonGroup removes the first group, whose operations all have results, without sending it.
func (c *connection) abandonGroup(group *reply) {
	for o := range group.iterateOperations(group.lastInGroup) {
		o.needsValue = false
	}
	for o := range group.iterateOperations(group.lastInGroup) {
		if o.state == stateDropped {
			o.state = stateFinished
			c.settleChain(o)
		}
		c.releaseValue(o)
	}
	for r := (*reply)(nil); r != group.lastInGroup; {
		r = c.replies.pop()
		c.account.Release(r.reservedBytes)
	}
}

// reloadValues reads dropped values again, into memory that it reserves first.
//
// Only the values that are sent next take required memory, and they are refused
// if none becomes available. Later values could not be released before those
// are sent, so they take optional memory or wait for a later call.
func (c *connection) reloadValues() {
	c.flushOutput()
	head, windowBytes, now := c.replies.head, 0, clock.Now()
	for o := range head.iterateOperations(nil) {
		if o.state != stateDropped {
			continue
		}
		extraBytes := max(0, o.valueBytes-o.reservedBytes)
		isNext := windowBytes == 0
		windowBytes += o.valueBytes
		isRequired := isNext || o.group == head && !head.isStarted && windowBytes <= smallReplyBytes
		switch {
		case c.isAborted:
			c.refuseDropped(o, &shutdownRefusal)
		case isRequired && !c.reserveForReload(extraBytes):
			c.refuseDropped(o, &quota.Refusal)
			return
		case !isRequired && !c.account.ReserveOptional(extraBytes):
			return
		default:
			o.reservedBytes, o.request.ReceivedAt = o.reservedBytes+extraBytes, now
			o.group.pendingCount++
			c.submitOperation(o)
		}
	}
}

// reserveForReload waits for memory once per shortage, not once per key.
func (c *connection) reserveForReload(size int) bool {
	startedAt := clock.Now()
	if c.account.Reserve(size) || c.starvedAt == 0 && c.account.ReserveWaiting(size) {
		c.starvedAt = 0
		return true
	}
	c.starvedAt = cmp.Or(c.starvedAt, startedAt)
	return false
}

func (c *connection) refuseDropped(o *operation, refusal *frontend.Result) {
	o.outcome, o.state = outcome{result: *refusal}, stateFinished
	c.settleChain(o)
}
