package fill

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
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
	fill    *Fill
	peer    *Peer
	sentAt  clock.Instant
	batchID rpc.BatchID
	// stallDeadline is that of a cache node when the fetch was sent.
	stallDeadline clock.Instant
	// isRewarm marks a fetch from admission for which no read waited when it was sent.
	isRewarm bool
}

func (f *fetch) isInFlight() bool { return f.peer.Link.GetBatchID() != f.batchID }

// getFetchTimeout returns how long a fill waits for sent. An origin read is paid for,
// so its fill and fence outlast the waiters, and its result answers their retries (I9).
func (m *Manager) getFetchTimeout(sent *fetch) time.Duration {
	if sent.Mode == wire.FetchOrigin {
		return max(m.options.RequestTimeout, wire.MaxOriginWait)
	}
	return m.options.RequestTimeout
}

func (m *Manager) isExpired(sent *fetch) bool {
	return m.env.Now().Sub(sent.sentAt) > m.getFetchTimeout(sent)+maxFetchDelay
}

// countIfExpired takes a fetch that ends without a value. After a pause, that can precede the timer which would count it.
func (m *Manager) countIfExpired(sent *fetch) {
	if m.isExpired(sent) {
		m.options.Metrics.Expired.Inc()
	}
}

func (m *Manager) sendFetch(f *Fill, target *Peer, mode wire.FetchMode) {
	now := m.env.Now()
	if p := f.partition; f.Fence.Epoch != p.Epoch {
		// The fence is registered again. Otherwise a fill that always has a waiter would never store its value.
		f.Fence.Floor, f.Fence.Epoch = p.GetFloor(), p.Epoch
	}
	sent := &f.storage.fetch
	if sent.fill != nil {
		sent = new(fetch)
	}
	sent.fill, sent.peer, sent.sentAt, sent.isRewarm = f, target, now, mode == wire.FetchOrigin && f.isOnlyRewarm()
	sent.Fetch = wire.Fetch{
		Mode: mode, Key: f.key,
		Required:    m.makeOffset(max(f.Fence.GetRequired(), f.demand.required)),
		WaiterCount: f.demand.readCount, IsLowPriority: f.demand.isLowPriority,
	}
	if mode == wire.FetchOrigin {
		// The read gets a full timeout even if the waiters have little of theirs
		// left, so that their retries find the value.
		sent.Region, sent.Timeout = m.options.Region, m.options.RequestTimeout-ReplyMargin
		sent.WaiterCount = max(sent.WaiterCount, uint32(f.missCount))
		target.Link.SetMinBatchInterval(m.getAdmissionInterval())
	} else {
		sent.stallDeadline = m.getStallDeadline(f, target)
		sent.Timeout = max(m.getPeerDeadline(sent).Sub(now), 0)
		m.wakeAtStallDeadline(sent)
	}
	m.fetches.add(sent)
	if target.state == peerIdle {
		m.awaitedPeers = append(m.awaitedPeers, target)
	}
	target.state, target.fetchSentAt = peerAwaited, now
	target.fetchCount++
	f.unansweredCount++
	m.setState(f, stateFetching)
	sent.batchID = target.Link.GetBatchID()
	target.Link.SendBatched(&sent.Fetch)
	if f.demand.isUrgent() {
		target.Link.SendBatch()
	}
	f.fetches, f.route.asked = append(f.fetches, sent), append(f.route.asked, target)
}

// getAdmissionInterval returns the least time between batches to an admission server.
func (m *Manager) getAdmissionInterval() time.Duration {
	interval := time.Duration(len(m.options.Topology.GetPlacement().Nodes)) * admissionIntervalPerNode
	if m.env.Now() < m.overload.normal.refusingUntil {
		return 2 * interval
	}
	return interval
}

// takeFetch removes and returns the fetch with this ID, or returns nil.
func (m *Manager) takeFetch(id uint64) *fetch {
	sent := m.fetches.take(id)
	if sent != nil {
		sent.peer.fetchCount--
		sent.fill.fetches = slices.DeleteFunc(sent.fill.fetches, func(other *fetch) bool { return other == sent })
		if f := sent.fill; f.state == stateFinished && len(f.fetches) == 0 {
			m.timers.Stop(&f.timer)
		}
	}
	return sent
}

// AbandonFetches continues the fills that waited on a connection that has closed.
func (m *Manager) AbandonFetches(closed *Peer) {
	for _, sent := range m.fetches.slots {
		if sent != nil && sent.peer == closed {
			m.countIfExpired(sent)
			m.takeFetch(sent.ID)
			m.wakeFillBy(sent.fill, m.env.Now())
		}
	}
	for index := range m.partitions {
		m.partitions[index].refill.forgetOwner(closed) // It may return with a snapshot.
	}
}

// HandleReply continues the fill that sent the fetch.
func (m *Manager) HandleReply(reply *wire.FetchReply) {
	if reply.ID%replyGroupSize == 0 && m.fetches.count >= replyGroupSize {
		m.prefetchFills(reply.ID)
	}
	sent := m.takeFetch(reply.ID)
	if sent == nil {
		return
	}
	f := sent.fill
	f.unansweredCount--
	defer m.recycleFill(f)
	fetched := m.admitReply(sent, reply, new(Observation))
	code := cmp.Or(frontend.RefusalCode(reply.RefusalCode), GetRefusalCode(reply.Reason))
	sent.peer.recordReply(m.env.Now(), code)
	if f.state == stateFinished {
		return
	}
	if code == frontend.RefusalOverloaded && sent.Mode == wire.FetchLookup {
		f.route.possibleHolder = holderOverloaded
	}
	if reply.Status == wire.FetchHit {
		m.recordFetchHit(sent)
	}
	if fetched != nil {
		m.options.Entries.Install(f.partition.Partition, fetched, f.Fence, store.PutDemanded)
	}
	switch {
	case f.state == stateFinished:
		return
	case sent.isRewarm && len(f.waiters) > 0:
		// The waiters have a fetch of their own priority.
	case m.canBypassOwner(sent, reply):
		f.keepStaleEntry(fetched)
	case reply.RefusalCode == uint8(frontend.RefusalInvalidKey):
		m.refuseFill(f, frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalInvalidKey, Reason: reply.Reason, RetryAfter: reply.RetryAfter}, nil)
	case reply.Status == wire.FetchRefused || reply.Status == wire.FetchDeclined && !m.skipAdmission(f, sent.peer):
		if fetched != nil && f.Fence.Check(fetched.Version, fetched.AsOf) != fence.Admitted {
			fetched = nil // installing it released a later invalidation
		}
		refusal := m.options.Responder.MakeRefusal(reply.Reason, reply.RetryAfter)
		if sent.Mode == wire.FetchOrigin && !sent.isRewarm {
			m.recordAdmissionRefusal(sent, refusal)
		}
		m.refuseFill(f, refusal, fetched)
	case reply.Status == wire.FetchHit && (fetched == nil || sent.Mode == wire.FetchOrigin):
		m.restartRoute(f, flow.WheelResolution)
	case reply.Status == wire.FetchHit:
		m.restartRoute(f, 0) // the remaining waiters need later evidence
	case sent.Mode == wire.FetchForward && reply.Status == wire.FetchBusy:
		f.route.recordLookup(reply.Status)
	case sent.Mode == wire.FetchLookup && !m.holdsReplacedVersion(f, reply):
		f.route.recordLookup(reply.Status)
		f.partition.refill.recordLookup(sent.peer, reply.Status)
	}
	m.advanceFill(f)
}

// holdsReplacedVersion reports whether reply is from a busy owner whose entry this node knows to be
// invalidated. That owner's replay ends with the same invalidation, so it counts as a miss.
func (m *Manager) holdsReplacedVersion(f *Fill, reply *wire.FetchReply) bool {
	if reply.Status != wire.FetchBusy || reply.Evidence.LogID != m.log.GetID() {
		return false
	}
	local, isResident := m.options.Entries.ObserveLocal(f.partition.Partition, f.hash, f.key)
	local.Version = max(local.Version, m.options.Entries.GetInvalidatedVersion(f.partition.Partition, f.hash))
	return !isResident && reply.Version < local.Version
}

// admitReply stores the entry of reply in o and returns o, if it has one and the
// fill's fence admits it.
func (m *Manager) admitReply(sent *fetch, reply *wire.FetchReply, o *Observation) *Observation {
	if reply.Kind != keyspace.KindValue && reply.Kind != keyspace.KindAbsent {
		m.countIfExpired(sent)
		return nil
	}
	f, evidence := sent.fill, reply.Evidence
	switch verdict := f.Fence.Check(reply.Version, evidence.AsOf); {
	case verdict == fence.BelowVersion:
		m.options.Metrics.RejectedByFence.Inc()
	case verdict == fence.BelowFloor || evidence.LogID != m.log.GetID():
		m.options.Metrics.RejectedByFloor.Inc()
	case m.isExpired(sent):
		m.options.Metrics.Expired.Inc()
	default:
		*o = Observation{
			Entry: keyspace.Entry{Key: f.key, Value: reply.Value, Version: reply.Version, Kind: reply.Kind},
			Hash:  f.hash, WrittenAt: evidence.WrittenAt, AsOf: evidence.AsOf,
			// I2: the age counts from when the request was sent.
			ValidAt: sent.sentAt.Add(-max(evidence.Age, 0)), MinAge: max(evidence.Age, 0), Source: frontend.SourcePeer,
		}
		if reply.IsFromOrigin {
			o.Source = frontend.SourceOrigin
		}
		return o
	}
	return nil
}
