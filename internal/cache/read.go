package cache

import (
	"sync/atomic"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// reads is the state of the reads that the hit path could not answer.
type reads struct {
	admissions []*peer
	overload   overload
	outage     outage
	// fills coalesces reads by key. timers holds the same fills, and the finished ones that still have a fetch.
	fills  fillTable
	timers flow.Wheel[*fill]
	// rounds bounds the rounds after a fill's first.
	rounds flow.RetryBudget
	// awaitedPeers have had a fetch in flight since the last tick.
	awaitedPeers []*peer
	// fillsBehindLog wait for the log to reach an index that a waiter requires.
	fillsBehindLog []*fill
	fetches        fetchTable
	forwards       forwardBatch
	// loadSink keeps the compiler from removing the loads of prefetchFills.
	loadSink    int
	strictReads flow.DeadlineQueue[strictRead]
	waiterCount int
	// warming is read outside the turns. It is nil while no partition is warming.
	warming atomic.Pointer[frontend.PartitionSet]
}

// strictRead waits for the reply to a head query that was sent after it arrived.
type strictRead struct {
	waiter
	firstQueryID freshness.QueryID
}

func (n *Node) startClientRead(request *frontend.Request) {
	w := waiter{
		receivedAt: request.ReceivedAt, deadline: n.getDeadline(request), request: request, readCount: 1, required: request.Floor.Index,
		isLowPriority: request.Session != nil && request.Session.AbsentMissScore >= maxAbsentMissScore/2,
	}
	if !request.IsStrict && n.answerFromMemory(&w, request.Key, request.MinVersion) {
		return
	}
	switch {
	case !request.IsStrict && request.MinVersion == 0:
		n.joinFill(&w, request.Key)
	case n.reads.waiterCount >= n.options.Memory.MaxWaiterCount:
		n.refuseWaiter(&w, n.makeRefusal(reasonOverloaded, 0), nil)
	default:
		// Every version that a client has seen is sequenced, so a strict read
		// also finds MinVersion or shows that it does not exist.
		n.reads.waiterCount++
		n.reads.strictReads.Push(strictRead{waiter: w, firstQueryID: n.log.RequestStrictHead()}, w.deadline)
	}
}

// answerFromMemory answers w from the store or a hot copy, and reports whether it did.
func (n *Node) answerFromMemory(w *waiter, key []byte, minVersion keyspace.Version) bool {
	p, hash := n.locateKey(key), keyspace.HashKey(key)
	if o, isResident := n.observeLocal(p, hash, key); isResident && w.canAccept(&o) && o.Version >= minVersion {
		n.answerWaiter(w, &answer{observation: o})
		return true
	}
	held := n.hotCopies.Get(hash, key)
	if held == nil {
		return false
	}
	o := observation{Entry: held.Entry, hash: hash, writtenAt: held.WrittenAt, asOf: held.AsOf, validAt: held.ValidAt}
	if !w.canAccept(&o) || o.Version < minVersion {
		return false
	}
	n.answerWaiter(w, &answer{observation: o, isValueOwned: true})
	if n.env.Now() >= held.RefreshAt && w.request != nil {
		n.refreshCopy(p, key)
	}
	return true
}

// startStrictReads continues the strict reads that the reply to queryID covers.
func (n *Node) startStrictReads(queryID freshness.QueryID, head keyspace.Index) {
	n.reads.strictReads.TakeWhile(func(read strictRead) bool { return queryID >= read.firstQueryID }, func(read strictRead) {
		n.reads.waiterCount--
		read.required = max(read.required, head)
		if !n.answerFromMemory(&read.waiter, read.request.Key, 0) {
			n.joinFill(&read.waiter, read.request.Key)
		}
	})
}

func (n *Node) tickStrictReads() {
	n.reads.strictReads.TakeExpired(n.env.Now(), func(read strictRead) {
		n.reads.waiterCount--
		n.refuseWaiter(&read.waiter, n.makeRefusal(reasonNoHead, 0), nil)
	})
}
