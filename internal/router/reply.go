package router

import (
	"bytes"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/prefetch"
)

// RefusalHoldTime is the least that a resent read waits for its second node after the first has refused
// it. It is a node's default request timeout plus a round trip, so the read does not wait for that timeout twice.
const RefusalHoldTime = 1100 * time.Millisecond

// Prefetcher is a Handler that can start to load the memory for the outcomes of operations, its own among them.
type Prefetcher interface{ Prefetch(operations []*Operation) }

// replyState is a dispatcher's scratch memory for outcomes.
type replyState struct {
	reply Outcome
	// refusals has an outcome for each refusalDepth.
	refusals     []*Outcome
	refusalDepth int
	prefetched   [32]*Operation
	// recipients has the dispatchers to which this turn has forwarded results.
	recipients dispatcherSet
}

// deliverResults consumes this dispatcher's results, up to the next of another.
func (d *Dispatcher) deliverResults(receivedAt clock.Instant, connection *Connection, decoder *native.ResultsDecoder) {
	c, prefetchedCount := d.channelsByLink[connection.link], 0
	if c != nil {
		d.sampleReplyDelay(c, decoder.PeekID())
	}
	for len(decoder.GetRest()) > 0 && decoder.PeekID()>>dispatcherIDShift == uint64(d.index) {
		id, isDecoded := decoder.DecodeResult(&d.reply.Result)
		if !isDecoded || c == nil {
			continue
		}
		if prefetchedCount <= 0 {
			prefetchedCount = d.prefetchOperations(c, id)
		}
		prefetchedCount--
		if decoder.IsValueDiscarded {
			c.window.recordBytes(decoder.DiscardedBytes)
		}
		d.reply.Node, d.reply.Connection, d.reply.ReceivedAt = connection.peer, connection, receivedAt
		d.deliverReply(c, id, decoder.IsValueDiscarded)
	}
	if c == nil {
		return
	}
	c.chargeRegion(0)
	if d.updateChannel(c, 0); c.window.detectExpiredBacklog(d.now, d.config.Timeout) {
		d.discardExpiredReplies(c)
	}
}

// sampleReplyDelay takes the first result of a frame. It omits writes, which take longer and get no hedge. It includes the reads that a hedge has ended.
func (d *Dispatcher) sampleReplyDelay(c *channel, id uint64) {
	if found := c.attempts.find(id); found != nil && (found.operation == nil || found.operation.isRead()) {
		c.replyTimer.RecordReply(d.now.Sub(found.addedAt), c.roundTrip.load())
	}
}

// prefetchOperations prefetches the operations of the next attempts from firstID on, which a node
// mostly answers in order. It returns their count.
func (d *Dispatcher) prefetchOperations(c *channel, firstID uint64) int {
	operations := d.prefetched[:0]
	for offset := range uint64(len(d.prefetched)) {
		if found := c.attempts.find(firstID + offset); found != nil && found.operation != nil {
			prefetch.Object(found.operation)
			operations = append(operations, found.operation)
		}
	}
	if len(operations) > 1 {
		if prefetcher, canPrefetch := operations[0].Handler.(Prefetcher); canPrefetch {
			prefetcher.Prefetch(operations)
		}
	}
	clear(operations)
	return len(operations)
}

// deliverReply applies d.reply to the attempt with this id, and to its duplicates.
func (d *Dispatcher) deliverReply(c *channel, id uint64, isValueDiscarded bool) {
	reply := &d.reply
	c.window.recordReply(d.now, id, len(reply.Value))
	isShed := reply.Status == frontend.StatusRefused && reply.Code == frontend.RefusalOverloaded
	// An attempt that is not found has expired.
	for found := c.attempts.find(id); found != nil && id < c.attempts.unsentID; found = c.attempts.find(id) {
		reply.SentAt = found.addedAt
		nextID, isResidentOnly := id+uint64(found.duplicateOffset), found.isResidentOnly
		// A gateway with spare capacity passes on the refusals of one node, which do not concern other keys.
		if isShed && (c.role == roleNode || !c.hasSpareCapacity()) {
			c.throttle.RecordRefused()
		} else {
			c.throttle.RecordAccepted()
		}
		switch operation, isPrimary := c.endAttempt(id); {
		case operation == nil:
		case isValueDiscarded && operation.isRead():
			if isPrimary {
				d.queueDiscardedRead(operation)
			}
		case reply.Status == frontend.StatusOK && !reply.IsStale:
			d.finish(operation, reply)
		case isResidentOnly && isPrimary:
			d.route(operation)
		case isResidentOnly:
		case isPrimary:
			d.handleDecline(c, operation)
		default:
			d.holdRefusal(operation)
		}
		id = nextID
	}
}

// handleDecline applies a primary attempt's reply that is not a fresh answer.
func (d *Dispatcher) handleDecline(c *channel, operation *Operation) {
	reply := &d.reply
	if reply.Status == frontend.StatusRefused && reply.Code == frontend.RefusalOverBudget {
		c.hedgesResumeAt = d.now.Add(HedgePause)
	}
	// A process that resumes from a stall sheds its queue, and the hedge may be about to succeed.
	if reply.Status == frontend.StatusRefused && reply.Code == frontend.RefusalOverloaded && operation.isRead() && operation.promoteSecondAttempt() {
		d.keepFallback(operation)
		return
	}
	target := d.selectRedirect(c, operation)
	switch {
	case operation.Connection != nil:
		d.finish(operation, reply)
	case target != nil && !operation.isRedirected && d.takeResend(operation):
		d.keepFallback(operation)
		operation.isRedirected = true
		operation.stage = stageUnsent
		d.assign(operation, target)
	case reply.Status != frontend.StatusOK && operation.fallback != nil && operation.fallback.IsStale:
		d.finish(operation, operation.fallback)
	default:
		d.finish(operation, reply)
	}
}

// selectRedirect returns a link that may not share the cause of d.reply, or nil.
func (d *Dispatcher) selectRedirect(c *channel, operation *Operation) *channel {
	reply := &d.reply
	switch {
	case reply.Status != frontend.StatusRefused && !reply.IsStale:
		return nil
	case c.role == roleGateway:
		// A ready gateway with spare capacity has already tried the other regions.
		if c.status.IsReady && (reply.Code != frontend.RefusalOverloaded || c.hasSpareCapacity()) {
			return d.selectShardRedirect(c, operation)
		}
	case reply.Code == frontend.RefusalNoOrigin && !operation.isRead():
		s := d.locateShard(operation)
		s.recordNoOrigin(c, d.now)
		return s.selectWriteChannel(operation.slot, d.now)
	case reply.Code == frontend.RefusalWrongShard:
		d.updateChannel(c, requestShardCheck)
	case reply.Code == frontend.RefusalOverloaded:
		return d.selectOverflowTarget(operation, c)
	case c.status.IsReady && reply.Code != frontend.RefusalNoHead && reply.Code != frontend.RefusalNoLease:
		// With those codes, a ready node passes on the refusal of an owner that is not ready, or waits for its name.
		return nil
	}
	// Another region comes first, because a region that is partitioned has no ready node.
	target := d.selectChannel(operation, healthReady, c, true)
	if reply.Code == frontend.RefusalStarting {
		if c.startingUntil = d.now.Add(startingAvoidDuration); target == nil {
			target = d.selectStaleOwner(operation)
		}
	}
	if target == nil || target.throttle.IsRefused(operation.page.rank) || reply.Code == frontend.RefusalOverloaded && !target.hasSpareCapacity() {
		return nil
	}
	return target
}

// holdRefusal keeps a refusal from a link that a read has left or was hedged to. It
// becomes the outcome if the primary attempt is not answered.
func (d *Dispatcher) holdRefusal(operation *Operation) {
	if d.reply.Status != frontend.StatusRefused || !operation.isRead() || operation.isRedirected {
		return
	}
	d.keepFallback(operation)
	// Only a resent read can wait twice. A hedge's refusal says nothing about the first node.
	if operation.routeCount > 1 {
		operation.deadline = min(operation.deadline, operation.page.startedAt.Add(RefusalHoldTime))
		d.timers.watch(operation)
	}
	if operation.deadline <= d.now {
		d.finish(operation, operation.fallback)
	}
}

// keepFallback copies d.reply, unless that would replace a marked-stale reply with a refusal.
func (d *Dispatcher) keepFallback(operation *Operation) {
	if operation.fallback == nil || !operation.fallback.IsStale {
		operation.fallback = new(d.reply)
		operation.fallback.Value = bytes.Clone(d.reply.Value)
	}
}
