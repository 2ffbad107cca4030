package admission

import (
	"math"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// maxTimeout caps Fetch.Timeout.
	maxTimeout = 30 * time.Second
	// maxReplyMargin is the part of a timeout left for the round trip to the requester.
	maxReplyMargin = 100 * time.Millisecond

	// A class that has been queued for overloadInterval is overloaded, not
	// absorbing a burst. A long queue then adds delay and no throughput, so it
	// is held to overloadQueueSpan.
	overloadInterval  = 500 * time.Millisecond
	overloadQueueSpan = 100 * time.Millisecond
	// maxOvertakenWait is how long leases of higher demand may overtake one in an overloaded class.
	maxOvertakenWait = 2 * overloadQueueSpan
)

// handleFetch answers fetch from a kept result, makes it a waiter, or refuses it.
func (s *Server) handleFetch(conn rpc.Conn, fetch *wire.Fetch) {
	if fetch.Mode != wire.FetchOrigin || len(fetch.Key) > keyspace.MaxKeyBytes {
		s.sendRefusal(conn, fetch.ID, refusalInvalid, "")
		return
	}
	if !s.options.Shard.ContainsKey(fetch.Key) {
		s.sendRefusal(conn, fetch.ID, refusalWrongShard, "")
		return
	}
	if found := s.findKeptResult(fetch); found != nil {
		s.sendResult(conn, fetch.ID, found)
		return
	}
	now, level := s.env.Now(), s.recordDemand(fetch)
	plan := s.planFetch(fetch, level, conn.GetBufferedBytes())
	lease := plan.lease
	switch {
	case plan.isRefused:
		s.sendRefusal(conn, fetch.ID, plan.cause, "")
		return
	case lease != nil:
		s.promoteLease(lease, plan.flow, level)
	default:
		lease = &fillLease{key: string(fetch.Key), flow: plan.flow, level: level, startBy: plan.startBy}
		s.leases.addLease(lease)
		s.queue.pushLease(now, lease)
	}
	lease.startBy = max(lease.startBy, plan.startBy)
	s.leases.addWaiter(lease, &waiter{
		conn: conn, id: fetch.ID, required: fetch.Required,
		arrivedAt: now, expiresAt: plan.expiresAt, hasJoinedInFlight: lease.share != nil,
	})
	if lease.share != nil {
		s.leases.extendWait(lease.waiters[len(lease.waiters)-1])
	}
	s.shedDisplacedLeases(plan.flow, level)
	s.dispatchReads()
}

func (s *Server) findKeptResult(fetch *wire.Fetch) *result {
	if found := s.results.findResult(s.env.Now(), fetch.Key); found != nil && found.reachesOffset(fetch.Required) {
		return found
	}
	return nil
}

// fetchPlan refuses a fetch, or says where it waits.
type fetchPlan struct {
	isRefused bool
	cause     refusal

	flow *queueNode
	// lease is nil if the key has none yet.
	lease              *fillLease
	startBy, expiresAt clock.Instant
}

// planFetch queues nothing, so that ExplainKey can call it too.
func (s *Server) planFetch(fetch *wire.Fetch, level, unsentBytes int) (plan fetchPlan) {
	now := s.env.Now()
	s.permits.advanceTime(now)
	if plan.cause, plan.isRefused = s.findRefusal(fetch, unsentBytes); plan.isRefused {
		return plan
	}
	timeout := min(fetch.Timeout, maxTimeout)
	timeout -= min(timeout/4, maxReplyMargin)
	// The cap lets reads start, and correct the estimate, after a slow period.
	plan.startBy, plan.expiresAt = now.Add(timeout-min(s.originLatency, timeout/2)), now.Add(timeout)
	plan.flow = s.queue.getFlow(fetch.IsLowPriority, fetch.Region, keyspace.GetFamily(fetch.Key))
	switch plan.lease = s.leases.byKey[string(fetch.Key)]; {
	case plan.lease != nil || s.canStartInTime(plan.flow, plan.flow.countLeasesFrom(level), plan.startBy):
	case s.permits.activeCount == 0:
		plan.cause, plan.isRefused = refusalNoPermits, true
	default:
		plan.cause, plan.isRefused = refusalOverBudget, true
	}
	return plan
}

// recordDemand returns the key's demand level. Low-priority fetches stay out of
// the sketch, which a crawler would fill with keys that never recur.
func (s *Server) recordDemand(fetch *wire.Fetch) int {
	readCount := min(max(1, fetch.WaiterCount), math.MaxUint16)
	if fetch.IsLowPriority {
		return getDemandLevel(uint16(readCount))
	}
	return getDemandLevel(s.demand.AddReads(keyspace.HashKey(fetch.Key), readCount))
}

// findRefusal returns the cause, if any, that refuses fetch whatever its demand.
func (s *Server) findRefusal(fetch *wire.Fetch, unsentBytes int) (refusal, bool) {
	switch {
	case s.isDraining:
		return refusalDraining, true
	case !s.isOriginAvailable():
		return refusalOriginUnavailable, true
	case s.permits.activeCount == 0 && s.session.hasActivePeer:
		return refusalNoPermits, true
	case s.session.logID != 0 && fetch.Required.LogID != s.session.logID:
		return refusalOffset, true
	case fetch.Timeout <= 0:
		return refusalTimeout, true
	case unsentBytes > maxUnsentValueBytes:
		return refusalSlowConnection, true
	case s.leases.sizeBytes >= maxPendingBytes:
		return refusalOverBudget, true
	default:
		return 0, false
	}
}

func (s *Server) isOverloaded(class *queueNode) bool {
	// The queue of an origin restart is a burst, which takes up to a window to clear.
	queuedSince := max(class.queuedSince, s.suspension.endedAt.Add(window))
	return class.leaseCount > 0 && !s.isSuspended() && s.env.Now().Sub(queuedSince) > overloadInterval
}

// canStartInTime estimates whether a read that has aheadCount leases before it
// in flow starts by startBy.
func (s *Server) canStartInTime(flow *queueNode, aheadCount int, startBy clock.Instant) bool {
	class, maxSpan := flow.getClass(), maxTimeout
	if s.isOverloaded(class) {
		maxSpan = overloadQueueSpan
	}
	capacity := s.permits.estimateCapacity(startBy, maxSpan)
	// The second test covers flows that drain early and leave their fraction to this one.
	return flow.estimateCost(aheadCount) < capacity*flow.getFraction() || class.estimateCost(class.leaseCount) < capacity*class.getFraction()
}

// promoteLease raises a lease's level for a new waiter, and moves it to that
// waiter's flow if the flow has a higher priority or is much shorter.
func (s *Server) promoteLease(lease *fillLease, flow *queueNode, level int) {
	isFaster := flow.getClass() == s.queue.normal
	if flow.getClass() == lease.flow.getClass() {
		isFaster = 2*flow.leaseCount+1 < lease.flow.leaseCount
	}
	if !isFaster {
		flow = lease.flow
	}
	level = max(level, lease.level)
	isMoved := lease.element != nil && (flow != lease.flow || level != lease.level)
	if isMoved {
		s.queue.removeLease(lease)
	}
	lease.flow, lease.level = flow, level
	if isMoved {
		s.queue.pushLease(s.env.Now(), lease)
	}
}

// shedDisplacedLeases refuses the leases at the end of flow that a lease of this
// level has pushed past their deadline. Shedding two for each one added shrinks
// a queue that is too long.
func (s *Server) shedDisplacedLeases(flow *queueNode, level int) {
	for range min(2, flow.leaseCount) {
		last := flow.getLastLease()
		if last.level >= level || s.canStartInTime(flow, flow.leaseCount-1, last.startBy) {
			return
		}
		s.refuseLease(last, refusalOverBudget, "")
	}
}

// shedOvertakenLeases refuses the leases of flow below level that have waited for
// maxOvertakenWait. Displacement takes the newest lease of a level, so the oldest
// could otherwise stay in a short queue until its timeout.
func (s *Server) shedOvertakenLeases(flow *queueNode, level int) {
	if !s.isOverloaded(flow.getClass()) {
		return
	}
	queuedBefore := s.env.Now().Add(-maxOvertakenWait)
	for lease := flow.findOldLease(level, queuedBefore); lease != nil; lease = flow.findOldLease(level, queuedBefore) {
		s.refuseLease(lease, refusalOverBudget, "")
	}
}
