package cache

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/service"
)

const (
	// fleetMissRate is the misses per second that all nodes together pursue while
	// admission refuses. It is about what one admission server can answer.
	fleetMissRate = 400_000
	// missLimitDuration is how long one refusal keeps the limit in force.
	missLimitDuration = time.Second
	// missBurstDuration is how much of the rate can be used at once. A low-priority
	// miss leaves half of that to the others.
	missBurstDuration = 200 * time.Millisecond
)

// missLimit refuses some misses on the node while the origin's budget is exhausted.
// Otherwise a large fleet that is cold everywhere would send millions of fetches per
// second, nearly all to be refused. The zero value limits nothing.
type missLimit struct {
	endsAt clock.Instant
	// refusal is admission's latest.
	refusal service.Result
	// paidUntil is when the misses so far have been paid for at the node's share of the rate.
	paidUntil clock.Instant
}

func (l *missLimit) recordRefusal(now clock.Instant, refusal service.Result) {
	l.endsAt, l.refusal = now.Add(missLimitDuration), refusal
}

// admitMiss reports whether one more miss may leave a node of a fleet of nodeCount.
func (l *missLimit) admitMiss(now clock.Instant, nodeCount int, isLowPriority bool) bool {
	if l.endsAt == 0 || now >= l.endsAt {
		return true
	}
	l.paidUntil = max(l.paidUntil, now.Add(-missBurstDuration))
	if l.paidUntil >= now || isLowPriority && l.paidUntil >= now.Add(-missBurstDuration/2) {
		return false
	}
	l.paidUntil = l.paidUntil.Add(time.Duration(nodeCount) * time.Second / fleetMissRate)
	return true
}

// refuseExcessMiss refuses f if next would start a miss past the limit, and reports whether it did.
func (n *Node) refuseExcessMiss(f *fill, next step) bool {
	limit := &n.reads.missLimit
	if f.route.isAdmitted || next.kind != stepLookUpAll && next.kind != stepFetchFromOrigin {
		return false
	}
	if f.route.isAdmitted = limit.admitMiss(n.env.Now(), len(n.GetPlacement().Nodes), f.demand.isLowPriority); f.route.isAdmitted {
		return false
	}
	retryAfter := limit.refusal.RetryAfter
	n.refuseFill(f, n.makeRefusal(limit.refusal.Reason, retryAfter/2+time.Duration(n.env.Random().Int64N(int64(retryAfter)))), nil)
	return true
}
