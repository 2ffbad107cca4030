package resp

import (
	"bytes"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

type operationState uint8

const (
	// stateWaiting is before the earlier operations on its key allow it to start.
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
// starts when its predecessor has settled. An operation that starts after the
// chain has ended needs no check, because the node is monotonic in real time.
type operation struct {
	request frontend.Request
	outcome
	state      operationState
	needsValue bool
	// hasPredecessor is true while an earlier operation on the key is unsettled.
	hasPredecessor bool
	// reservedBytes is the memory that is reserved for the node's value.
	reservedBytes int
	// earlier is the highest result of the earlier reads in the chain, or nil.
	earlier *outcome
	// earlierBytes is the memory that is reserved for the value of earlier.
	earlierBytes int

	// group counts this operation while it is waiting or submitted.
	group         *reply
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

// startOperation links o to the earlier operations on its key, and starts it if they
// allow. local is its key's ReadLocal result, or nil.
func (c *connection) startOperation(o *operation, local *frontend.Result) {
	predecessor := c.lastOperations.remove(o.request.Key)
	if predecessor != nil {
		predecessor.successor, o.hasPredecessor = o, true
	}
	o.request.ReceivedAt = c.input.receivedAt
	o.group.pendingCount++
	switch {
	case predecessor != nil && (predecessor.state == stateWaiting || predecessor.isRead() != o.isRead()):
	case local != nil && local.Status == frontend.StatusOK && local.Version >= o.request.MinVersion:
		c.storeResult(o, local)
		o.result.Value = bytes.Clone(o.result.Value)
		c.finishOperation(o)
	default:
		c.submitOperation(o)
	}
	if o.state != stateSettled {
		c.lastOperations.add(o)
	}
}

func (c *connection) submitOperation(o *operation) {
	o.state = stateSubmitted
	o.request.ReceivedAt = max(o.request.ReceivedAt, c.output.resumedAt)
	o.request.Done = func(result frontend.Result) { c.deliverResult(o, &result) }
	c.unsubmitted = append(c.unsubmitted, &o.request)
}

func (c *connection) submitRequests() {
	if requests := c.unsubmitted; len(requests) > 0 {
		c.unsubmitted = nil
		c.inFlightCount += len(requests)
		c.server.options.Node.Submit(requests...)
	}
}

// deliverResult runs in the node's event loop.
func (c *connection) deliverResult(o *operation, result *frontend.Result) {
	c.mailbox.mutex.Lock()
	defer c.mailbox.mutex.Unlock()
	if c.mailbox.isExpired {
		return
	}
	c.storeResult(o, result)
	o.nextCompleted, c.mailbox.completed = c.mailbox.completed, o
	c.wakeLocked()
}

// storeResult keeps result, with its value only if the reply needs it and memory allows.
func (c *connection) storeResult(o *operation, result *frontend.Result) {
	o.outcome = outcome{result: *result, valueBytes: len(result.Value)}
	extraBytes := max(0, o.valueBytes-o.reservedBytes)
	if o.needsValue && (extraBytes == 0 || c.account.ReserveOptional(extraBytes)) {
		o.reservedBytes += extraBytes
	} else {
		o.result.Value = nil
	}
}

// collectResults takes the results that the node has delivered.
func (c *connection) collectResults() {
	c.mailbox.mutex.Lock()
	completed, isExpired := c.mailbox.completed, c.mailbox.isExpired
	c.mailbox.completed = nil
	c.mailbox.mutex.Unlock()
	for completed != nil {
		o := completed
		completed, o.nextCompleted = o.nextCompleted, nil
		c.inFlightCount--
		c.finishOperation(o)
	}
	if isExpired && !c.isAborted {
		c.abortOperations()
	}
}

func (c *connection) finishOperation(o *operation) {
	o.state = stateFinished
	o.group.pendingCount--
	c.settleChain(o)
}

// settleChain settles o and its successors as far as their results allow.
func (c *connection) settleChain(o *operation) {
	for !o.hasPredecessor && o.state == stateFinished {
		if !c.reconcileResult(o) {
			o.state, c.isBackpressured = stateDropped, true
			return
		}
		o.state = stateSettled
		next := o.successor
		if next == nil {
			c.lastOperations.remove(o.request.Key)
			return
		}
		if o.isRead() && next.isRead() {
			c.passResult(o, next)
		}
		o.successor, o.earlier, next.hasPredecessor = nil, nil, false
		for waiting := next; waiting != nil && waiting.state == stateWaiting && waiting.isRead() == next.isRead(); waiting = waiting.successor {
			c.submitOperation(waiting)
		}
		o = next
	}
}

// reconcileResult enforces I5: it replaces a version that is lower than an earlier
// reply's. It returns false if o lacks a value that its reply needs.
func (c *connection) reconcileResult(o *operation) bool {
	if o.result.Status != frontend.StatusOK {
		return true
	}
	if o.earlier != nil && o.earlier.result.Version > o.result.Version {
		// A version above a fresh one is fresh.
		isStale := o.result.IsStale && o.earlier.result.IsStale
		o.outcome = *o.earlier
		o.result.IsStale = isStale
	}
	return !o.needsValue || !o.lacksValue()
}

// passResult gives next the highest result so far. It needs that even if its own
// is as high: a dropped value is read again, and a refusal then replaces its result.
func (c *connection) passResult(o, next *operation) {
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
	if size := len(earlier.result.Value); !isSuperseded && c.account.ReserveOptional(size) {
		next.earlierBytes = size
	} else {
		earlier.result.Value = nil
	}
	next.earlier = &earlier
}

// abortOperations fails every unfinished operation, at the end of the drain timeout.
func (c *connection) abortOperations() {
	c.isAborted, c.inFlightCount, c.unsubmitted = true, 0, nil
	if c.phase == phaseOpen {
		c.phase = phaseClosing
	}
	for o := range c.replies.head.iterateOperations(nil) {
		if o.state > stateSubmitted {
			continue
		}
		o.outcome = outcome{result: shutdownRefusal}
		if o.state == stateSubmitted && !o.isRead() {
			o.result.Status = frontend.StatusUnknown
		}
		o.state = stateFinished
		o.group.pendingCount--
	}
	for o := range c.replies.head.iterateOperations(nil) {
		c.settleChain(o)
	}
}

// operationIndex finds an operation by its key without a copy of that key.
type operationIndex map[keyspace.Hash]*operation

func (x *operationIndex) add(o *operation) {
	if *x == nil {
		*x = operationIndex{}
	}
	hash := keyspace.HashKey(o.request.Key)
	o.nextInBucket, (*x)[hash] = (*x)[hash], o
}

// remove removes and returns the operation with this key, or returns nil.
func (x *operationIndex) remove(key []byte) *operation {
	if len(*x) == 0 {
		return nil
	}
	hash := keyspace.HashKey(key)
	first := (*x)[hash]
	link := &first
	for *link != nil && !bytes.Equal((*link).request.Key, key) {
		link = &(*link).nextInBucket
	}
	found := *link
	if found == nil {
		return nil
	}
	if *link, found.nextInBucket = found.nextInBucket, nil; first == nil {
		delete(*x, hash)
	} else {
		(*x)[hash] = first
	}
	return found
}
