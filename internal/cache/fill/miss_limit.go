package fill

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"strings"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// The parameters of the miss limit.
const (
	// MissLimitDuration is how long one refusal keeps the limit in force.
	MissLimitDuration = time.Second
	// MissTokenRate is the misses per second and priority that a node pursues even if all are refused.
	MissTokenRate = 100
	MaxMissTokens = 512

	// TokensPerOriginHit is what a successful miss returns for its one token. Admission is
	// offered twice what it grants, so the budget stays in use, and the rate doubles
	// with each round trip once it grants more.
	TokensPerOriginHit = 2
	tokensPerPeerHit   = 1
	// A peer's hit on a key that was read only once shows that peers hold keys which
	// the limit would refuse. If they hold a tenth of those, every miss is pursued.
	tokensPerUnpopularPeerHit = 10

	// missesPerDecayedBlock keeps the sketch's error below one read. Its half-life is
	// about 130,000 misses on a node of 1 GiB or more.
	missesPerDecayedBlock = 4
	// refusalSmoothing is the number of admission's refusals over which localPerRemote is averaged.
	refusalSmoothing = 16
	// maxFamilyLimits bounds overload.byFamily. Further families share the limit of their priority.
	maxFamilyLimits = 64
	// maxRefusedKeys bounds missLimit.refusedKeys.
	maxRefusedKeys = 1024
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
	// shareCount limits divide MissTokenRate with this one, itself included.
	shareCount int
	// refusedKeys holds the keys that the origin itself has refused, as it does an oversized row.
	refusedKeys map[keyspace.Hash]bool

	// refusal is admission's latest.
	refusal frontend.Result
	// localCount counts the limit's refusals since then, and localPerRemote is its mean.
	localCount     int
	localPerRemote float64
}

func (l *missLimit) isInForce(now clock.Instant) bool { return l.endsAt != 0 && now < l.endsAt }

func (l *missLimit) isOverBudget(now clock.Instant) bool { return now < l.overBudgetUntil }

func (l *missLimit) recordRefusal(now clock.Instant, hash keyspace.Hash, refusal frontend.Result) {
	if !l.isInForce(now) {
		*l = missLimit{tokens: flow.NewTokenBucket(time.Second/MissTokenRate, MaxMissTokens), shareCount: 1}
	}
	if strings.HasPrefix(refusal.Reason, frontend.ReasonOriginRefused) {
		if len(l.refusedKeys) == 0 || len(l.refusedKeys) == maxRefusedKeys {
			l.refusedKeys = map[keyspace.Hash]bool{}
		}
		l.refusedKeys[hash] = true
	}
	if refusal.Code == frontend.RefusalOverBudget {
		if !l.isOverBudget(now) {
			l.localCount, l.localPerRemote = 0, 0 // The refusals of an outage are no demand beyond the budget.
		}
		l.overBudgetUntil = now.Add(MissLimitDuration)
	}
	l.localPerRemote += (float64(l.localCount) - l.localPerRemote) / refusalSmoothing
	l.endsAt, l.refusal, l.localCount = now.Add(MissLimitDuration), refusal, 0
}

// shareRate gives a limit that is in force 1/shareCount of MissTokenRate.
func (l *missLimit) shareRate(now clock.Instant, shareCount int) {
	if shareCount != l.shareCount {
		tokens := l.tokens.GetTokens(now)
		l.tokens, l.shareCount = flow.NewTokenBucket(time.Duration(shareCount)*time.Second/MissTokenRate, MaxMissTokens), shareCount
		l.tokens.AddTokens(now, tokens-MaxMissTokens)
	}
}

// admitMiss reports whether to pursue a key that recently missed missCount times.
func (l *missLimit) admitMiss(now clock.Instant, hash keyspace.Hash, missCount uint16) bool {
	if !l.isInForce(now) {
		return true
	}
	reservedTokens := MaxMissTokens / 2 / float64(max(missCount, 1))
	if l.refusedKeys[hash] {
		reservedTokens = MaxMissTokens * 3 / 4 // It gets only the tokens that all other keys leave.
	}
	if l.tokens.GetTokens(now)-1 < reservedTokens {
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

// drawRetryAfter spreads the retries. Admission's delay has jitter already, and only an overload justifies a longer one.
func (l *missLimit) drawRetryAfter(random *rand.Rand) time.Duration {
	mean := l.getMeanRetryAfter()
	spread := mean
	if l.refusal.Reason != frontend.ReasonOverBudget {
		spread -= mean / 2
	}
	return mean/2 + time.Duration(random.Int64N(int64(spread)))
}

// overload is what a node knows of admission's refusals.
type overload struct {
	normal, lowPriority priorityState
	// Each family and priority has its own limit. Admission then sees enough of each to divide
	// the budget by weight, and a crawler or a broken table limits no other miss.
	byFamily map[familyPriority]*missLimit
	// The latest overload is the refusals from startedAt to refusedAt, with no gap of
	// MaxRefillPause. missCounts is nil before the first one.
	startedAt, refusedAt clock.Instant
	missCounts           *flow.Sketch
	countedMisses        uint
}

// priorityState covers all families of one priority.
type priorityState struct {
	// refusingUntil and overBudgetUntil are the latest endsAt and overBudgetUntil of their limits.
	refusingUntil, overBudgetUntil clock.Instant
	// sharedLimit is that of the families beyond maxFamilyLimits.
	sharedLimit missLimit
}

func (p *priorityState) isOverBudget(now clock.Instant) bool { return now < p.overBudgetUntil }

func (o *overload) getPriority(isLowPriority bool) *priorityState {
	if isLowPriority {
		return &o.lowPriority
	}
	return &o.normal
}

type familyPriority struct {
	family        string
	isLowPriority bool
}

// selectLimit returns the limit of the key's family while that is in force, and otherwise the shared one.
func (o *overload) selectLimit(now clock.Instant, key []byte, isLowPriority bool) *missLimit {
	if limit := o.byFamily[familyPriority{string(keyspace.GetFamily(key)), isLowPriority}]; limit != nil && limit.isInForce(now) {
		return limit
	}
	return &o.getPriority(isLowPriority).sharedLimit
}

// addFamilyLimit returns the limit that records a refusal of key.
func (o *overload) addFamilyLimit(now clock.Instant, key []byte, isLowPriority bool) *missLimit {
	maps.DeleteFunc(o.byFamily, func(_ familyPriority, limit *missLimit) bool { return !limit.isInForce(now) })
	id := familyPriority{string(keyspace.GetFamily(key)), isLowPriority}
	if o.byFamily[id] == nil && len(o.byFamily) < maxFamilyLimits {
		o.byFamily[id] = new(missLimit)
	}
	return cmp.Or(o.byFamily[id], &o.getPriority(isLowPriority).sharedLimit)
}

func (o *overload) countFamilyLimits(isLowPriority bool) (count int) {
	for id := range o.byFamily {
		if id.isLowPriority == isLowPriority {
			count++
		}
	}
	return count
}

// countMiss returns how often a key has missed recently, or 0 if misses are not counted.
func (m *Manager) countMiss(w *Waiter, key []byte, hash keyspace.Hash) uint16 {
	o, now := &m.overload, m.env.Now()
	if w.IsLowPriority || !o.selectLimit(now, key, false).isInForce(now) {
		return 0
	}
	if o.countedMisses++; o.countedMisses%missesPerDecayedBlock == 0 {
		o.missCounts.DecayBlocks(1)
	}
	return o.missCounts.AddReads(hash, w.ReadCount)
}

func (m *Manager) recordAdmissionRefusal(sent *fetch, refusal frontend.Result) {
	o, now := &m.overload, m.env.Now()
	if o.missCounts == nil || now.Sub(o.refusedAt) >= MaxRefillPause {
		// The sketch takes a sixteenth of the fills' memory, which the limit leaves mostly unused.
		o.startedAt, o.missCounts = now, flow.NewSketch(m.options.MaxFillCount)
		o.byFamily = map[familyPriority]*missLimit{}
	}
	o.refusedAt = now
	priority, limit := o.getPriority(sent.IsLowPriority), o.addFamilyLimit(now, sent.fill.key, sent.IsLowPriority)
	limit.recordRefusal(now, sent.fill.hash, refusal)
	limit.shareRate(now, max(o.countFamilyLimits(sent.IsLowPriority), 1))
	wasOverBudget := priority.isOverBudget(now)
	priority.refusingUntil, priority.overBudgetUntil = limit.endsAt, max(priority.overBudgetUntil, limit.overBudgetUntil)
	if !wasOverBudget && priority.isOverBudget(now) {
		m.limitAllWaits()
	}
}

// limitWait shortens the deadline of w while the budget is exhausted. Most misses are
// then refused, and a late refusal would hold back the hits behind it in a pipeline.
func (m *Manager) limitWait(w *Waiter) {
	if m.overload.getPriority(w.IsLowPriority).isOverBudget(m.env.Now()) {
		w.Deadline = min(w.Deadline, w.ReceivedAt.Add(flow.MaxQueueDelay-ReplyMargin))
	}
}

// limitAllWaits applies limitWait to the reads that were waiting when the budget ran out.
func (m *Manager) limitAllWaits() {
	for _, f := range m.timers.ListValues() {
		for index := range f.waiters {
			m.limitWait(&f.waiters[index])
			f.demand.firstDeadline = min(f.demand.firstDeadline, f.waiters[index].Deadline)
			m.wakeFillBy(f, f.demand.firstDeadline)
		}
	}
}

// makeTimeoutRefusal returns the refusal for the waiters of f whose deadline has passed.
func (m *Manager) makeTimeoutRefusal(f *Fill) frontend.Result {
	if m.overload.getPriority(f.demand.isLowPriority).isOverBudget(m.env.Now()) {
		return m.options.Responder.MakeRefusal(frontend.ReasonOverBudget, 0)
	}
	return m.options.Responder.MakeRefusal(ReasonTimeout, 0)
}

// recordFetchHit pays the miss limit for a fetch that has found its key.
func (m *Manager) recordFetchHit(sent *fetch) {
	switch limit, f := m.overload.selectLimit(m.env.Now(), sent.fill.key, sent.IsLowPriority), sent.fill; {
	case !f.route.isAdmitted:
	case sent.Mode == wire.FetchOrigin:
		delete(limit.refusedKeys, f.hash)
		limit.tokens.AddTokens(m.env.Now(), TokensPerOriginHit)
	case f.missCount <= 1:
		limit.tokens.AddTokens(m.env.Now(), tokensPerUnpopularPeerHit)
	default:
		limit.tokens.AddTokens(m.env.Now(), tokensPerPeerHit)
	}
}

// issueLimitRefusal counts and returns a refusal by limit.
func (m *Manager) issueLimitRefusal(limit *missLimit) frontend.Result {
	m.options.Metrics.LimitedMisses.Inc()
	return m.options.Responder.MakeRefusal(limit.refusal.Reason, limit.drawRetryAfter(m.env.Random()))
}

// refuseExcessFetch refuses f if its fetch from admission is past the limit, and reports whether it did.
func (m *Manager) refuseExcessFetch(f *Fill) bool {
	fetchCount := 0
	for _, server := range m.options.Admissions {
		fetchCount += server.fetchCount
	}
	// A slow origin must leave room for forwards and lookups.
	if fetchCount >= m.options.MaxFillCount*3/4 {
		m.refuseFill(f, m.options.Responder.MakeRefusal(ReasonSlowOrigin, 0), nil)
		return true
	}
	limit := m.overload.selectLimit(m.env.Now(), f.key, f.demand.isLowPriority)
	if f.route.isAdmitted || limit.admitMiss(m.env.Now(), f.hash, f.missCount) {
		f.route.isAdmitted = true
		return false
	}
	m.refuseFill(f, m.issueLimitRefusal(limit), nil)
	return true
}
