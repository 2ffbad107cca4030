package fill

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// Fill fetches one key for all the reads that wait for it. It belongs to the
// node, not to its first caller, and it ends when it has no waiter and no fetch.
type Fill struct {
	key          []byte
	nextInBucket *Fill
	hash         keyspace.Hash
	partition    *partition
	Fence        fence.Fence
	held         *heldInvalidation
	startedAt    clock.Instant
	// timer is due no later than the fill's next deadline of any kind.
	timer flow.Timer[*Fill]

	waiters []Waiter
	demand  demand
	// missCount is how often the key has missed recently, or 0 if that was not counted.
	missCount uint16
	// invalidationCount counts the log's plain invalidations of the key during the fill.
	invalidationCount uint32

	route   route
	fetches []*fetch
	// unansweredCount also counts the fetches that were abandoned, which a batch may still hold.
	unansweredCount int
	state           state
	// setIndex is its index in a fillSet.
	setIndex int32
	// isRefresh marks a fill that renews a hot copy, and so starts without waiters.
	isRefresh bool
	// rewarm is nil unless StartRewarm started the fill, which is then a refresh too.
	rewarm *Rewarm
	// staleEntry came with the refusal of an owner that the fill has bypassed.
	staleEntry *Observation

	// storage backs the slices and the first fetch, so that a fill with one waiter
	// and one fetch is one allocation.
	storage struct {
		key     [40]byte
		fetches [1]*fetch
		asked   [1]*Peer
		waiters [1]Waiter
		fetch   fetch
	}
}

// demand summarizes the waiters of a fill.
type demand struct {
	firstDeadline, lastDeadline clock.Instant
	required                    keyspace.Index
	readCount                   uint32
	isLowPriority               bool
	// isForwarded is true if another node waits. Such a fill never waits on a
	// forward of its own, so two nodes with different maps cannot deadlock.
	isForwarded bool
}

func (d *demand) add(w *Waiter) {
	if d.readCount == 0 {
		*d = demand{firstDeadline: w.Deadline, lastDeadline: w.Deadline, isLowPriority: true}
	}
	d.firstDeadline, d.lastDeadline = min(d.firstDeadline, w.Deadline), max(d.lastDeadline, w.Deadline)
	d.required, d.readCount = max(d.required, w.Required), d.readCount+w.ReadCount
	d.isLowPriority, d.isForwarded = d.isLowPriority && w.IsLowPriority, d.isForwarded || w.Request == nil
}

// isUrgent reports whether enough reads wait to justify messages of their own.
func (d *demand) isUrgent() bool { return d.readCount >= UrgentReadCount }

// Find returns the fill of key, or nil.
func (m *Manager) Find(id keyspace.Partition, key []byte) *Fill {
	if m.partitions[id].fillCount == 0 {
		return nil
	}
	return m.fills.find(key)
}

// startFill registers a fill and its fence. It returns nil if there are too many.
func (m *Manager) startFill(p *partition, key []byte) *Fill {
	if m.timers.GetCount() >= m.options.MaxFillCount {
		return nil
	}
	f := m.allocateFill()
	*f = Fill{hash: keyspace.HashKey(key), partition: p, Fence: p.RegisterFence(), startedAt: m.env.Now()}
	f.key, f.waiters = append(f.storage.key[:0], key...), f.storage.waiters[:0]
	f.fetches, f.route.asked = f.storage.fetches[:0], f.storage.asked[:0]
	m.setState(f, stateStarted)
	f.timer.Value = f
	m.wakeFillBy(f, m.env.Now().Add(m.options.RequestTimeout))
	m.options.ScheduleTick()
	return f
}

func (m *Manager) finishFill(f *Fill) {
	m.ReleaseInvalidation(f)
	m.setState(f, stateFinished)
	if f.rewarm != nil {
		f.rewarm.OnEnd(f.rewarm)
	}
	if len(f.fetches) == 0 {
		m.timers.Stop(&f.timer)
	} else {
		m.timers.Set(&f.timer, m.env.Now().Add(m.options.RequestTimeout))
	}
}

// Join makes w wait for the fill of key, which it starts if there is none.
func (m *Manager) Join(w *Waiter, key []byte) {
	p, hash := m.locateKey(key), keyspace.HashKey(key)
	f, missCount := m.Find(p.ID, key), m.countMiss(w, key, hash)
	canWait := m.waiterCount < m.options.MaxWaiterCount
	if f == nil {
		limit := m.overload.selectLimit(m.env.Now(), key, w.IsLowPriority)
		isLimited := limit.isInForce(m.env.Now()) && m.isMissingEverywhere(p, hash, key)
		if isLimited && !limit.admitMiss(m.env.Now(), hash, missCount) {
			m.options.Responder.RefuseWaiter(w, m.issueLimitRefusal(limit), nil)
			return
		}
		if canWait {
			f = m.startFill(p, key)
		}
		if f != nil {
			f.route.isAdmitted = isLimited
		}
	}
	if f == nil || !canWait {
		m.options.Responder.RefuseWaiter(w, m.options.Responder.MakeRefusal(ReasonOverloaded, 0), nil)
		return
	}
	m.options.HotCopies.CountMiss(m.env.Now(), f.hash)
	m.waiterCount++
	m.options.PeerLinks.RecordCall(m.waiterCount)
	m.rounds.RecordRequests(m.env.Now(), 1)
	m.limitWait(w)
	m.wakeFillBy(f, w.Deadline)
	f.waiters = append(f.waiters, *w)
	wasForwarded, wasUrgent := f.demand.isForwarded, f.demand.isUrgent()
	f.demand.add(w)
	f.missCount = max(f.missCount, missCount)
	if f.demand.isUrgent() && !wasUrgent {
		m.expediteFill(f)
	}
	if len(f.waiters) == 1 || f.demand.isForwarded != wasForwarded {
		m.advanceFill(f)
	}
}

// removeWaiters removes the waiters of f that complete reports as completed.
func (m *Manager) removeWaiters(f *Fill, complete func(*Waiter) bool) {
	m.waiterCount -= len(f.waiters)
	f.waiters = removeIf(f.waiters, complete)
	m.waiterCount += len(f.waiters)
	f.demand = demand{}
	for index := range f.waiters {
		f.demand.add(&f.waiters[index])
	}
}

// answerWaiters answers the waiters of f for which a is fresh.
func (m *Manager) answerWaiters(f *Fill, a *Answer) {
	m.removeWaiters(f, func(w *Waiter) bool {
		canAccept := w.CanAccept(&a.Observation)
		if canAccept {
			m.options.Responder.AnswerWaiter(w, a)
		}
		return canAccept
	})
}

// Offer passes f an observation that its fence admits and that install has
// stored. The fill finishes if that answers all its waiters.
func (m *Manager) Offer(f *Fill, o *Observation) {
	a := Answer{Observation: *o}
	if f.rewarm != nil {
		f.rewarm.IsStored = true
	}
	if f.isRefresh && f.rewarm == nil || m.options.HotCopies.IsHot(m.env.Now(), f.hash) {
		m.options.Entries.StoreCopy(f.partition.Partition, &a)
	}
	m.answerWaiters(f, &a)
	// The resident entry counts as current through the applied index only once
	// no invalidation of its key is held.
	m.ReleaseInvalidation(f)
	if len(f.waiters) > 0 {
		// The partition's proof may show freshness where the value's age does not.
		if local, isResident := m.options.Entries.ObserveLocal(f.partition.Partition, f.hash, f.key); isResident {
			local.Source = o.Source
			m.answerWaiters(f, &Answer{Observation: local})
		}
	}
	if len(f.waiters) == 0 {
		m.finishFill(f)
	}
}

// refuseWaiters refuses the waiters of f whose deadline is at or before limit.
// fetched is nil, or an admitted entry that came with a refusal.
func (m *Manager) refuseWaiters(f *Fill, limit clock.Instant, refusal frontend.Result, fetched *Observation) {
	var lastKnown *Answer
	if local, isResident := m.observeForFill(f); isResident {
		lastKnown = &Answer{Observation: local}
	} else if fetched = cmp.Or(fetched, m.getStaleEntry(f)); fetched != nil {
		lastKnown = &Answer{Observation: *fetched}
	}
	m.removeWaiters(f, func(w *Waiter) bool {
		isDue := w.Deadline <= limit
		if isDue {
			m.options.Responder.RefuseWaiter(w, refusal, lastKnown)
		}
		return isDue
	})
}

// refuseFill refuses all the waiters of f.
func (m *Manager) refuseFill(f *Fill, refusal frontend.Result, fetched *Observation) {
	m.refuseWaiters(f, f.demand.lastDeadline, refusal, fetched)
	f.isRefresh = false
	m.advanceFill(f)
}

// HandleLogProgress continues the fills that waited for the log to advance.
func (m *Manager) HandleLogProgress() {
	for _, f := range slices.Clone(m.fillsBehindLog) {
		m.advanceFill(f)
	}
}

// RefreshCopy renews the hot copy of key in the background.
func (m *Manager) RefreshCopy(key []byte, timeout time.Duration) {
	p := m.locateKey(key)
	if m.Find(p.ID, key) != nil {
		return
	}
	if f := m.startFill(p, key); f != nil {
		f.isRefresh = true
		f.demand.lastDeadline = m.env.Now().Add(timeout)
		m.advanceFill(f)
	}
}

// removeIf calls isDone once for each element, in order, and removes those for
// which it reports true. isDone may modify its element, but not the slice.
func removeIf[T any](elements []T, isDone func(*T) bool) []T {
	keptCount := 0
	for index := range elements {
		if !isDone(&elements[index]) {
			elements[keptCount] = elements[index]
			keptCount++
		}
	}
	clear(elements[keptCount:])
	return elements[:keptCount]
}
