package cache

import (
	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// fill fetches one key for all the reads that wait for it. It belongs to the
// node, not to its first caller, and it ends when it has no waiter and no fetch.
type fill struct {
	key          []byte
	nextInBucket *fill
	hash         keyspace.Hash
	partition    *partition
	fence        fence.Fence
	held         *heldInvalidation
	startedAt    clock.Instant
	// timer is due no later than the fill's next deadline of any kind.
	timer flow.Timer[*fill]

	waiters []waiter
	demand  demand
	// missCount is how often the key has missed recently, or 0 if that was not counted.
	missCount uint16

	route      route
	fetches    []*fetch
	isFinished bool
	// isRefresh marks a fill that renews a hot copy, and so starts without waiters.
	isRefresh        bool
	isBehindLog      bool
	hasBypassedOwner bool

	// storage backs the slices and the first fetch, so that a fill with one waiter
	// and one fetch is one allocation.
	storage struct {
		key     [40]byte
		fetches [1]*fetch
		asked   [1]*peer
		waiters [1]waiter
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

func (d *demand) add(w *waiter) {
	if d.readCount == 0 {
		*d = demand{firstDeadline: w.deadline, lastDeadline: w.deadline, isLowPriority: true}
	}
	d.firstDeadline, d.lastDeadline = min(d.firstDeadline, w.deadline), max(d.lastDeadline, w.deadline)
	d.required, d.readCount = max(d.required, w.required), d.readCount+w.readCount
	d.isLowPriority, d.isForwarded = d.isLowPriority && w.isLowPriority, d.isForwarded || w.request == nil
}

// isUrgent reports whether enough reads wait to justify messages of their own.
func (d *demand) isUrgent() bool { return d.readCount >= urgentReadCount }

func (n *Node) findFill(p *partition, key []byte) *fill {
	if p.fillCount == 0 {
		return nil
	}
	return n.reads.fills.find(key)
}

// startFill registers a fill and its fence. It returns nil if there are too many.
func (n *Node) startFill(p *partition, key []byte) *fill {
	if n.reads.timers.GetCount() >= n.options.Memory.MaxFillCount {
		return nil
	}
	f := &fill{hash: keyspace.HashKey(key), partition: p, fence: n.registerFence(p), startedAt: n.env.Now()}
	f.key, f.waiters = append(f.storage.key[:0], key...), f.storage.waiters[:0]
	f.fetches, f.route.asked = f.storage.fetches[:0], f.storage.asked[:0]
	p.fillCount++
	n.reads.fills.add(f)
	f.timer.Value = f
	n.wakeFillBy(f, n.env.Now().Add(n.options.RequestTimeout))
	n.scheduleTick()
	return f
}

func (n *Node) finishFill(f *fill) {
	n.releaseInvalidation(f)
	f.isFinished = true
	f.partition.fillCount--
	n.reads.fills.remove(f)
	if len(f.fetches) == 0 {
		n.reads.timers.Stop(&f.timer)
	} else {
		n.reads.timers.Set(&f.timer, n.env.Now().Add(n.options.RequestTimeout))
	}
}

// joinFill makes w wait for the fill of key, which it starts if there is none.
func (n *Node) joinFill(w *waiter, key []byte) {
	p, hash := n.locateKey(key), keyspace.HashKey(key)
	f, missCount := n.findFill(p, key), n.countMiss(w, hash)
	if f == nil {
		limit := n.reads.overload.getLimit(w.isLowPriority)
		isLimited := limit.isInForce(n.env.Now()) && n.isMissingEverywhere(p, hash, key)
		if isLimited && !limit.admitMiss(n.env.Now(), missCount) {
			n.refuseWaiter(w, n.issueLimitRefusal(limit), nil)
			return
		}
		if f = n.startFill(p, key); f != nil {
			f.route.isAdmitted = isLimited
		}
	}
	if f == nil || n.reads.waiterCount >= n.options.Memory.MaxWaiterCount {
		n.refuseWaiter(w, n.makeRefusal(reasonOverloaded, 0), nil)
		return
	}
	n.hotCopies.CountRead(f.hash)
	n.reads.waiterCount++
	n.deferForwards()
	n.reads.rounds.RecordRequests(n.env.Now(), 1)
	n.limitWait(w)
	n.wakeFillBy(f, w.deadline)
	f.waiters = append(f.waiters, *w)
	wasForwarded, wasUrgent := f.demand.isForwarded, f.demand.isUrgent()
	f.demand.add(w)
	f.missCount = max(f.missCount, missCount)
	if f.demand.isUrgent() && !wasUrgent {
		n.expediteFill(f)
	}
	if len(f.waiters) == 1 || f.demand.isForwarded != wasForwarded {
		n.advanceFill(f)
	}
}

// removeWaiters removes the waiters of f that complete reports as completed.
func (n *Node) removeWaiters(f *fill, complete func(*waiter) bool) {
	n.reads.waiterCount -= len(f.waiters)
	f.waiters = removeIf(f.waiters, complete)
	n.reads.waiterCount += len(f.waiters)
	f.demand = demand{}
	for index := range f.waiters {
		f.demand.add(&f.waiters[index])
	}
}

// answerWaiters answers the waiters of f for which a is fresh.
func (n *Node) answerWaiters(f *fill, a *answer) {
	n.removeWaiters(f, func(w *waiter) bool {
		canAccept := w.canAccept(&a.observation)
		if canAccept {
			n.answerWaiter(w, a)
		}
		return canAccept
	})
}

// offerToFill passes f an observation that its fence admits and that install has
// stored. The fill finishes if that answers all its waiters.
func (n *Node) offerToFill(f *fill, o *observation) {
	a := answer{observation: *o}
	if f.isRefresh || n.hotCopies.IsHot(f.hash) {
		n.storeCopy(f.partition, &a)
	}
	n.answerWaiters(f, &a)
	// The resident entry counts as current through the applied index only once
	// no invalidation of its key is held.
	n.releaseInvalidation(f)
	if len(f.waiters) > 0 {
		// The partition's proof may show freshness where the value's age does not.
		if local, isResident := n.observeLocal(f.partition, f.hash, f.key); isResident {
			local.source = o.source
			n.answerWaiters(f, &answer{observation: local})
		}
	}
	if len(f.waiters) == 0 {
		n.finishFill(f)
	}
}

// refuseWaiters refuses the waiters of f whose deadline is at or before limit.
// fetched is nil, or an admitted entry that came with a refusal.
func (n *Node) refuseWaiters(f *fill, limit clock.Instant, refusal frontend.Result, fetched *observation) {
	var lastKnown *answer
	if local, isResident := n.observeLocal(f.partition, f.hash, f.key); isResident {
		lastKnown = &answer{observation: local}
	} else if fetched != nil {
		lastKnown = &answer{observation: *fetched}
	}
	n.removeWaiters(f, func(w *waiter) bool {
		isDue := w.deadline <= limit
		if isDue {
			n.refuseWaiter(w, refusal, lastKnown)
		}
		return isDue
	})
}

// refuseFill refuses all the waiters of f.
func (n *Node) refuseFill(f *fill, refusal frontend.Result, fetched *observation) {
	n.refuseWaiters(f, f.demand.lastDeadline, refusal, fetched)
	f.isRefresh = false
	n.advanceFill(f)
}

// retryFillsBehindLog continues the fills that waited for the log to advance.
func (n *Node) retryFillsBehindLog() {
	fills := n.reads.fillsBehindLog
	n.reads.fillsBehindLog = nil
	for _, f := range fills {
		f.isBehindLog = false
		n.advanceFill(f)
	}
}
