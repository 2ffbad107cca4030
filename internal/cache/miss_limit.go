package cache

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

const (
	// missLimitDuration is how long one refusal keeps the limit in force.
	missLimitDuration = time.Second
	// missTokenRate is the misses per second that a node pursues even if all are refused.
	missTokenRate = 100
	maxMissTokens = 512

	// A pursued miss costs one token, and a successful one earns these. Admission is
	// offered twice what it grants, so the budget stays in use, and the rate doubles
	// with each round trip once it grants more.
	tokensPerOriginHit = 2
	tokensPerPeerHit   = 1
	// A peer's hit on a key that was read only once shows that peers hold keys which
	// the limit would refuse. If they hold a tenth of those, every miss is pursued.
	tokensPerUnpopularPeerHit = 10

	// missesPerDecayedBlock keeps the sketch's error below one read. Its half-life is
	// about 130,000 misses on a node of 1 GiB or more.
	missesPerDecayedBlock = 4
	// refusalSmoothing is the number of admission's refusals over which localPerRemote is averaged.
	refusalSmoothing = 16
)

// missLimit keeps a node from sending admission much more than it grants. Otherwise
// a fleet that is cold everywhere would send millions of fetches per second, nearly
// all to be refused. It is a token bucket whose last tokens go only to the keys that
// were read most. The zero value limits nothing.
type missLimit struct {
	endsAt clock.Instant
	// overBudgetUntil is as endsAt, for the refusals for the budget alone.
	overBudgetUntil clock.Instant
	tokens          flow.TokenBucket

	// refusal is admission's latest.
	refusal frontend.Result
	// localCount counts the limit's refusals since then, and localPerRemote is its mean.
	localCount     int
	localPerRemote float64
}

func (l *missLimit) isInForce(now clock.Instant) bool { return l.endsAt != 0 && now < l.endsAt }

func (l *missLimit) isOverBudget(now clock.Instant) bool { return now < l.overBudgetUntil }

func (l *missLimit) recordRefusal(now clock.Instant, refusal frontend.Result) {
	if !l.isInForce(now) {
		*l = missLimit{tokens: flow.NewTokenBucket(time.Second/missTokenRate, maxMissTokens)}
	}
	if refusal.Code == frontend.RefusalOverBudget {
		l.overBudgetUntil = now.Add(missLimitDuration)
	}
	l.localPerRemote += (float64(l.localCount) - l.localPerRemote) / refusalSmoothing
	l.endsAt, l.refusal, l.localCount = now.Add(missLimitDuration), refusal, 0
}

// admitMiss reports whether to pursue a key that recently missed missCount times.
func (l *missLimit) admitMiss(now clock.Instant, missCount uint16) bool {
	if !l.isInForce(now) {
		return true
	}
	if l.tokens.GetTokens(now)-1 < maxMissTokens/2/float64(max(missCount, 1)) {
		l.localCount++
		return false
	}
	l.tokens.AddTokens(now, -1)
	return true
}

// getMeanRetryAfter extends the time that the budget needs for admission's own
// refusals by those that admission never saw.
func (l *missLimit) getMeanRetryAfter() time.Duration {
	if l.refusal.Reason != frontend.ReasonOverBudget {
		return l.refusal.RetryAfter
	}
	return min(time.Duration(float64(l.refusal.RetryAfter)*(1+l.localPerRemote)), frontend.MaxMeanRetryAfter)
}

// overload is what a node knows of admission's refusals.
type overload struct {
	// Each priority has its own limit, so that a crawler's refusals limit no other miss.
	normal, lowPriority missLimit
	// The latest overload is the refusals from startedAt to refusedAt, with no gap of
	// maxRefillPause. missCounts is nil before the first one.
	startedAt, refusedAt clock.Instant
	missCounts           *flow.Sketch
	countedMisses        uint
}

func (o *overload) getLimit(isLowPriority bool) *missLimit {
	if isLowPriority {
		return &o.lowPriority
	}
	return &o.normal
}

// countMiss returns how often a key has missed recently, or 0 if misses are not counted.
func (n *Node) countMiss(w *waiter, hash keyspace.Hash) uint16 {
	o := &n.reads.overload
	if w.isLowPriority || !o.normal.isInForce(n.env.Now()) {
		return 0
	}
	if o.countedMisses++; o.countedMisses%missesPerDecayedBlock == 0 {
		o.missCounts.DecayBlocks(1)
	}
	return o.missCounts.AddReads(hash, w.readCount)
}

func (n *Node) recordAdmissionRefusal(sent *fetch, refusal frontend.Result) {
	o, now := &n.reads.overload, n.env.Now()
	if o.missCounts == nil || now.Sub(o.refusedAt) >= maxRefillPause {
		// The sketch takes a sixteenth of the fills' memory, which the limit leaves mostly unused.
		o.startedAt, o.missCounts = now, flow.NewSketch(n.options.Memory.MaxFillCount)
	}
	o.refusedAt = now
	limit := o.getLimit(sent.IsLowPriority)
	wasOverBudget := limit.isOverBudget(now)
	limit.recordRefusal(now, refusal)
	if !wasOverBudget && limit.isOverBudget(now) {
		n.limitAllWaits()
	}
}

// limitWait shortens the deadline of w while the budget is exhausted. Most misses are
// then refused, and a late refusal would hold back the hits behind it in a pipeline.
func (n *Node) limitWait(w *waiter) {
	if n.reads.overload.getLimit(w.isLowPriority).isOverBudget(n.env.Now()) {
		w.deadline = min(w.deadline, w.receivedAt.Add(flow.MaxQueueDelay-replyMargin))
	}
}

// limitAllWaits applies limitWait to the reads that were waiting when the budget ran out.
func (n *Node) limitAllWaits() {
	for _, f := range n.reads.timers.ListValues() {
		for index := range f.waiters {
			n.limitWait(&f.waiters[index])
			f.demand.firstDeadline = min(f.demand.firstDeadline, f.waiters[index].deadline)
			n.wakeFillBy(f, f.demand.firstDeadline)
		}
	}
}

// makeTimeoutRefusal returns the refusal for the waiters of f whose deadline has passed.
func (n *Node) makeTimeoutRefusal(f *fill) frontend.Result {
	if n.reads.overload.getLimit(f.demand.isLowPriority).isOverBudget(n.env.Now()) {
		return n.makeRefusal(frontend.ReasonOverBudget, 0)
	}
	return n.makeRefusal(reasonTimeout, 0)
}

// recordFetchHit pays the miss limit for a fetch that has found its key.
func (n *Node) recordFetchHit(sent *fetch) {
	switch limit, f := n.reads.overload.getLimit(sent.IsLowPriority), sent.fill; {
	case !f.route.isAdmitted:
	case sent.Mode == wire.FetchOrigin:
		limit.tokens.AddTokens(n.env.Now(), tokensPerOriginHit)
	case f.missCount <= 1:
		limit.tokens.AddTokens(n.env.Now(), tokensPerUnpopularPeerHit)
	default:
		limit.tokens.AddTokens(n.env.Now(), tokensPerPeerHit)
	}
}

// issueLimitRefusal counts and returns a refusal by limit.
func (n *Node) issueLimitRefusal(limit *missLimit) frontend.Result {
	n.metrics.limitedMisses.Inc()
	mean := limit.getMeanRetryAfter()
	return n.makeRefusal(limit.refusal.Reason, mean/2+time.Duration(n.env.Random().Int64N(int64(mean))))
}

// refuseExcessFetch refuses f if its fetch from admission is past the limit, and reports whether it did.
func (n *Node) refuseExcessFetch(f *fill) bool {
	fetchCount := 0
	for _, server := range n.reads.admissions {
		fetchCount += server.fetchCount
	}
	// A slow origin must leave room for forwards and lookups.
	if fetchCount >= n.options.Memory.MaxFillCount*3/4 {
		n.refuseFill(f, n.makeRefusal(reasonSlowOrigin, 0), nil)
		return true
	}
	limit := n.reads.overload.getLimit(f.demand.isLowPriority)
	if f.route.isAdmitted || limit.admitMiss(n.env.Now(), f.missCount) {
		f.route.isAdmitted = true
		return false
	}
	n.refuseFill(f, n.issueLimitRefusal(limit), nil)
	return true
}
