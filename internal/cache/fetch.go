package cache

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// maxFetchDelay is how far past its timeout a fetch's reply is still accepted.
// Only a paused process or a partition delays a reply by that much.
const maxFetchDelay = 2 * time.Second

// admissionIntervalPerNode spaces each node's batches of fetches, so that an admission
// server receives at most 8,000 per second from a fleet of any size, and half of that
// while it refuses.
const admissionIntervalPerNode = 125 * time.Microsecond

// fetch is one request of a fill.
type fetch struct {
	wire.Fetch
	fill   *fill
	peer   *peer
	sentAt clock.Instant
	// isHeld is true while the fetch is in the forwardBatch.
	isHeld bool
}

func (f *fetch) isInFlight() bool { return !f.isHeld && f.peer.link.HasSent(f.sentAt) }

// getFetchTimeout returns how long a fill waits for sent. An origin read is paid for,
// so its fill and fence outlast the waiters, and its result answers their retries (I9).
func (n *Node) getFetchTimeout(sent *fetch) time.Duration {
	if sent.Mode == wire.FetchOrigin {
		return max(n.options.RequestTimeout, wire.MaxOriginWait)
	}
	return n.options.RequestTimeout
}

func (n *Node) isExpired(sent *fetch) bool {
	return n.env.Now().Sub(sent.sentAt) > n.getFetchTimeout(sent)+maxFetchDelay
}

func (n *Node) connectPeer(address rpc.Address) *peer {
	p, group := new(peer), n.getPeerLinks()
	if slices.Contains(n.options.Admissions, address) {
		group = rpc.NewLinkGroup(n.env) // The links of a group share one batch interval.
	}
	p.link = group.NewLink(address, rpc.LinkCallbacks{
		OnMessage: func(message wire.Message) {
			switch message := message.(type) {
			case *wire.FetchReply:
				n.handleFetchReply(message)
			case *wire.TransferChunk:
				n.recipient.HandleChunk(message)
				n.requestChunks()
			}
		},
		OnDisconnect: func() { n.abandonFetches(p) },
	})
	return p
}

func (n *Node) sendFetch(f *fill, target *peer, mode wire.FetchMode) {
	now := n.env.Now()
	sent := &f.storage.fetch
	if sent.fill != nil {
		sent = new(fetch)
	}
	sent.fill, sent.peer, sent.sentAt = f, target, now
	sent.Fetch = wire.Fetch{
		Mode: mode, Key: f.key,
		Required:    n.makeOffset(max(f.fence.GetRequired(), f.demand.required)),
		Timeout:     max(f.demand.lastDeadline.Sub(now)-target.link.GetRoundTrip(), 0),
		WaiterCount: f.demand.readCount, IsLowPriority: f.demand.isLowPriority,
	}
	if mode == wire.FetchOrigin {
		// The read gets a full timeout even if the waiters have little of theirs
		// left, so that their retries find the value.
		sent.Region, sent.Timeout = n.options.Member.Region, n.options.RequestTimeout-replyMargin
		sent.WaiterCount = max(sent.WaiterCount, uint32(f.missCount))
		target.link.SetMinBatchInterval(n.getAdmissionInterval())
	}
	n.reads.fetches.add(sent)
	if target.state == peerIdle {
		n.reads.awaitedPeers = append(n.reads.awaitedPeers, target)
	}
	target.state, target.fetchSentAt = peerAwaited, now
	target.fetchCount++
	if mode == wire.FetchForward {
		n.holdForward(sent)
	} else if target.link.SendBatched(&sent.Fetch); f.demand.isUrgent() {
		target.link.SendBatch()
	}
	f.fetches, f.route.asked = append(f.fetches, sent), append(f.route.asked, target)
}

// getAdmissionInterval returns the least time between batches to an admission server.
func (n *Node) getAdmissionInterval() time.Duration {
	interval := time.Duration(len(n.GetPlacement().Nodes)) * admissionIntervalPerNode
	if n.reads.overload.normal.isInForce(n.env.Now()) {
		return 2 * interval
	}
	return interval
}

// takeFetch removes and returns the fetch with this ID, or returns nil.
func (n *Node) takeFetch(id uint64) *fetch {
	sent := n.reads.fetches.take(id)
	if sent != nil {
		sent.peer.fetchCount--
		sent.fill.fetches = slices.DeleteFunc(sent.fill.fetches, func(other *fetch) bool { return other == sent })
		if f := sent.fill; f.isFinished && len(f.fetches) == 0 {
			n.reads.timers.Stop(&f.timer)
		}
	}
	return sent
}

// abandonFetches continues the fills that waited on a connection that has closed.
func (n *Node) abandonFetches(closed *peer) {
	for _, sent := range n.reads.fetches.slots {
		if sent != nil && sent.peer == closed {
			n.takeFetch(sent.ID)
			n.wakeFillBy(sent.fill, n.env.Now())
		}
	}
	for index := range n.partitions {
		n.partitions[index].refill.forgetOwner(closed) // It may return with a snapshot.
	}
	n.recipient.AbandonRequests(closed.link)
}

func (n *Node) handleFetchReply(reply *wire.FetchReply) {
	if reply.ID%replyGroupSize == 0 && n.reads.fetches.count >= replyGroupSize {
		n.prefetchFills(reply.ID)
	}
	sent := n.takeFetch(reply.ID)
	if sent == nil {
		return
	}
	f := sent.fill
	fetched := n.admitReply(sent, reply, new(observation))
	code := cmp.Or(frontend.RefusalCode(reply.RefusalCode), getRefusalCode(reply.Reason))
	sent.peer.recordReply(n.env.Now(), code)
	if f.isFinished {
		return
	}
	if code == frontend.RefusalOverloaded && sent.Mode == wire.FetchLookup {
		f.route.shedReason = reasonOverloaded
	}
	if reply.Status == wire.FetchHit {
		n.recordFetchHit(sent)
	}
	if fetched != nil {
		n.install(f.partition, fetched, f.fence, store.PutDemanded)
	}
	switch {
	case f.isFinished:
		return
	case reply.Status == wire.FetchRefused && sent.Mode == wire.FetchForward && reply.Reason == reasonNoHead && n.bypassOwner(f):
	case reply.RefusalCode == uint8(frontend.RefusalInvalidKey):
		n.refuseFill(f, frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalInvalidKey, Reason: reply.Reason, RetryAfter: reply.RetryAfter}, nil)
	case reply.Status == wire.FetchRefused || reply.Status == wire.FetchDeclined && !n.skipAdmission(f, sent.peer):
		if fetched != nil && f.fence.Check(fetched.Version, fetched.asOf) != fence.Admitted {
			fetched = nil // installing it released a later invalidation
		}
		refusal := n.makeRefusal(reply.Reason, reply.RetryAfter)
		if sent.Mode == wire.FetchOrigin {
			n.recordAdmissionRefusal(sent, refusal)
		}
		n.refuseFill(f, refusal, fetched)
	case reply.Status == wire.FetchHit && (fetched == nil || sent.Mode == wire.FetchOrigin):
		n.restartRoute(f, tickInterval)
	case reply.Status == wire.FetchHit:
		n.restartRoute(f, 0) // the remaining waiters need later evidence
	case sent.Mode == wire.FetchForward && reply.Status == wire.FetchBusy:
		f.route.sawBusy = true
	case sent.Mode == wire.FetchLookup:
		f.route.recordLookup(reply.Status)
		f.partition.refill.recordLookup(sent.peer, reply.Status)
	}
	n.advanceFill(f)
}

// admitReply stores the entry of reply in o and returns o, if it has one and the
// fill's fence admits it.
func (n *Node) admitReply(sent *fetch, reply *wire.FetchReply, o *observation) *observation {
	if reply.Kind != keyspace.KindValue && reply.Kind != keyspace.KindAbsent {
		return nil
	}
	f, evidence := sent.fill, reply.Evidence
	switch verdict := f.fence.Check(reply.Version, evidence.AsOf); {
	case verdict == fence.BelowVersion:
		n.metrics.fillsRejectedByFence.Inc()
	case verdict == fence.BelowFloor || evidence.LogID != n.log.GetID():
		n.metrics.fillsRejectedByFloor.Inc()
	case n.isExpired(sent):
		n.metrics.fillsExpired.Inc()
	default:
		*o = observation{
			Entry: keyspace.Entry{Key: f.key, Value: reply.Value, Version: reply.Version, Kind: reply.Kind},
			hash:  f.hash, writtenAt: evidence.WrittenAt, asOf: evidence.AsOf,
			// I2: the age counts from when the request was sent.
			validAt: sent.sentAt.Add(-max(evidence.Age, 0)), minAge: max(evidence.Age, 0), source: frontend.SourcePeer,
		}
		if reply.IsFromOrigin {
			o.source = frontend.SourceOrigin
		}
		return o
	}
	return nil
}
