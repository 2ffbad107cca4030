package resp

import (
	"fmt"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
)

// smallReplyBytes of a reply's dropped values are read again before any of it is sent.
const smallReplyBytes = 128 << 10

// advance writes every reply that is ready to out. It returns statusContinue if the
// rest wait for the node or the client, either of which starts another turn.
func (p *pipeline) advance(out *output) executionStatus {
	if p.isEmpty() {
		return statusContinue
	}
	p.startDeferred()
	p.collectResults()
	status := statusContinue
	for !p.isEmpty() && status == statusContinue {
		status = p.sendHead(out)
	}
	switch {
	case len(p.deferred) > 0:
		return statusYield
	case status == statusBlocked:
		return statusContinue
	}
	return status
}

// sendHead makes progress on the first reply, or returns why it cannot.
func (p *pipeline) sendHead(out *output) executionStatus {
	r := p.replies.head
	if r.pendingCount > 0 && (!r.isStarted || out.isTruncated) || out.isBlocked() {
		return statusBlocked
	}
	if out.isTruncated {
		p.abandonReply(out, r)
		return statusContinue
	}
	if !r.isStarted && !isReady(r) {
		if failure := findFailure(r); failure != nil {
			out.writeFailure(failure)
			p.abandonReply(out, r)
			return statusContinue
		}
		// Read dropped values before anything is sent, while a refusal can still replace the reply.
		if !r.hasReloaded && hasDroppedValue(r) {
			status := p.reloadValues()
			r.hasReloaded = status == statusContinue
			return status
		}
	}
	if !r.isStarted {
		r.isStarted = true
		out.write(r.encoded)
	}
	return p.sendResults(out, r)
}

func (p *pipeline) sendResults(out *output, r *reply) executionStatus {
	for ; r.repeatCount > 0; r.repeatCount-- {
		switch {
		case out.isBlocked():
			return statusBlocked
		case out.isTurnOver():
			return statusYield
		}
		out.write(r.encoded)
	}
	for ; r.sentCount < len(r.operations); r.sentCount++ {
		switch o := &r.operations[r.sentCount]; {
		case out.isBlocked() || o.state < stateDropped:
			return statusBlocked
		case out.isTurnOver():
			return statusYield
		case o.state == stateDropped:
			return p.reloadValues()
		case o.result.Status != frontend.StatusOK && r.definition.hasArrayReply() && !r.definition.hasErrorPerKey():
			// Redis has no error in the array of MGET, so a stock client would return its text as the value.
			out.isTruncated = true
			p.loop.server.closeCounters.WithLabelValues("truncated").Inc()
			return statusContinue
		case r.definition == listKeysCommand:
			p.holdList(r, o)
			p.releaseValue(out, o)
		default:
			r.writeResult(out, o)
			p.releaseValue(out, o)
		}
	}
	if r.definition != nil && r.definition.format == formatCount {
		out.makeRoom(resultFramingBytes)
		out.buffer = appendInteger(out.buffer, r.existingCount)
	}
	p.popReply()
	return statusContinue
}

func (r *reply) writeResult(out *output, o *operation) {
	if o.result.Status != frontend.StatusOK {
		out.writeFailure(&o.result)
		return
	}
	if o.result.Exists {
		r.existingCount++
	}
	format := r.definition.format
	out.makeRoom(resultFramingBytes)
	out.buffer = r.protocol.appendResultStart(out.buffer, format, &o.result, o.valueBytes)
	if format.includesValue() {
		out.write(o.result.Value)
		out.makeRoom(resultFramingBytes)
		out.buffer = appendResultEnd(out.buffer, format, &o.result)
	}
}

// releaseReadMemory releases size bytes, except what the first reply needs for its dropped values and will not get from out.
func (p *pipeline) releaseReadMemory(out *output, size int) {
	if r := p.replies.head; r != nil {
		size += r.spareBytes
		r.spareBytes = min(size, max(r.largestDroppedBytes-out.reservedBytes, 0))
		size -= r.spareBytes
	}
	p.memory.reads.Release(size)
}

func (p *pipeline) releaseValue(out *output, o *operation) {
	p.releaseReadMemory(out, o.reservedBytes+o.earlierBytes)
	o.result.Value, o.earlier, o.reservedBytes, o.earlierBytes = nil, nil, 0, 0
}

// isReady reports whether all of a reply's operations have succeeded and settled, as most do.
func isReady(r *reply) bool {
	for index := range r.operations {
		o := &r.operations[index]
		if o.state != stateSettled || o.result.Status != frontend.StatusOK {
			return false
		}
	}
	return true
}

// findFailure returns the error that replaces the whole reply, or nil.
func findFailure(r *reply) *frontend.Result {
	if definition := r.definition; definition != nil && definition.hasErrorPerKey() {
		return nil
	}
	var failure *frontend.Result
	appliedCount := 0
	for index := range r.operations {
		o := &r.operations[index]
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
			Reason: fmt.Sprintf("only %d of %d deletes were applied: %s", appliedCount, len(r.operations), failure.Reason),
		}
	}
	return failure
}

func hasDroppedValue(r *reply) bool {
	for index := range r.operations {
		o := &r.operations[index]
		if o.state == stateDropped {
			return true
		}
	}
	return false
}

func getLargestDroppedBytes(r *reply) (size int) {
	for index := range r.operations {
		if o := &r.operations[index]; o.lacksValue() {
			size = max(size, o.valueBytes)
		}
	}
	return size
}

// abandonReply removes the first reply, whose operations all have results, without sending it.
func (p *pipeline) abandonReply(out *output, r *reply) {
	for index := range r.operations {
		o := &r.operations[index]
		o.needsValue = false
	}
	for index := range r.operations {
		o := &r.operations[index]
		if o.state == stateDropped {
			o.state = stateFinished
			p.settleChain(o)
		}
		p.releaseValue(out, o)
	}
	p.popReply()
}

// reloadValues reads dropped values again, into memory that it reserves first.
//
// Only the values that are sent next take required memory, and they are refused
// if none becomes available. Later values could not be released before those
// are sent, so they take optional memory or wait for a later call.
//
// The first of them takes enough for any value of its reply, and passes that on.
// So other clients cannot leave a reply without memory after it has begun.
func (p *pipeline) reloadValues() executionStatus {
	head, windowBytes := p.replies.head, 0
	p.reloadedAt = p.loop.getRoundTime()
	p.overdue.advance(p.reloadedAt)
	if !head.isStarted {
		head.largestDroppedBytes = getLargestDroppedBytes(head)
	}
	for o := range head.iterateOperations() {
		if o.state != stateDropped {
			continue
		}
		isNext, requiredBytes := windowBytes == 0, o.valueBytes
		if isNext {
			requiredBytes = max(requiredBytes, head.largestDroppedBytes)
			o.reservedBytes, head.spareBytes = o.reservedBytes+head.spareBytes, 0
		}
		extraBytes := max(0, requiredBytes-o.reservedBytes)
		windowBytes += o.valueBytes
		switch {
		case p.mailbox.isClosed:
			p.refuseDropped(o, &shutdownRefusal)
			continue
		case isNext || o.reply == head && !head.isStarted && windowBytes <= smallReplyBytes:
			if outcome := p.memory.reserveRequired(&p.memory.reads, extraBytes); outcome == reservationStarved {
				return statusStarved
			} else if outcome != reservationGranted {
				p.refuseDropped(o, &quota.Refusal)
				return statusContinue
			}
		case !p.window.hasRoom(1) || !p.memory.reads.ReserveOptional(extraBytes):
			return statusContinue
		}
		o.reservedBytes += extraBytes
		o.reply.pendingCount++
		p.submitOperation(o)
	}
	return statusContinue
}

func (p *pipeline) refuseDropped(o *operation, refusal *frontend.Result) {
	o.outcome, o.state = outcome{result: *refusal}, stateFinished
	p.settleChain(o)
}
