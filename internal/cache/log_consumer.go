package cache

import (
	"math"
	"slices"
	"time"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const recordGroupSize = 32

// logConsumer is the node's position in the log, and its links to the replicas.
type logConsumer struct {
	replicas []*replica
	// nearest is the replica to use whenever it supplies heads. source is the
	// one that carries the subscription.
	nearest, source *replica
	// fallback is the only other replica that may become the source before fallbackUntil.
	fallback      *replica
	fallbackUntil clock.Instant
	// headReceivedAt is when any replica last supplied a head.
	headReceivedAt clock.Instant

	// id is 0 until the first head.
	id        keyspace.LogID
	adoptedAt clock.Instant
	head      keyspace.Index
	trimPoint keyspace.Index
	retention time.Duration

	subscriptionID uint64
	// through is the index through which the subscription has been applied.
	through keyspace.Index
	// discardedThrough is the last record of the last gap at the origin that was counted.
	discardedThrough keyspace.Index

	tracker freshness.Tracker
	// refollowQueryID, unless 0, is the first query sent after a gap.
	refollowQueryID freshness.QueryID
	// headSentAt is when the latest answered query was sent.
	headSentAt, querySentAt clock.Instant
	isStrictQueryScheduled  bool
	// publishedProof is the proof of through when proofs were last published.
	publishedProof clock.Instant
}

type replica struct {
	link           *rpc.Link
	headReceivedAt clock.Instant
	// firstLeaseQueryID, unless 0, is the first query that followed a heartbeat on
	// this connection. From then on, the replica sends each map before a head.
	firstLeaseQueryID freshness.QueryID
}

func (n *Node) startLogConsumer() {
	l := &n.log
	l.adoptedAt, l.headSentAt, l.querySentAt = clock.Never, clock.Never, clock.Never
	l.headReceivedAt, l.fallbackUntil = clock.Never, clock.Never
	for _, address := range n.options.Logs {
		r := &replica{headReceivedAt: clock.Never}
		r.link = rpc.NewLink(n.env, address, rpc.LinkCallbacks{
			OnConnect: func() {
				r.firstLeaseQueryID = 0
				if r == l.source {
					n.subscribe()
					n.sendHeartbeat()
				}
				n.queryHead()
			},
			OnMessage:    func(message wire.Message) { n.handleLogMessage(r, message) },
			OnDisconnect: func() { r.headReceivedAt = clock.Never },
		})
		r.link.SetRequestInterval(headQueryInterval)
		l.replicas = append(l.replicas, r)
	}
	nearestIndex := slices.IndexFunc(n.options.Logs, func(address rpc.Address) bool { return address.Region == n.options.Member.Region })
	l.nearest = l.replicas[max(nearestIndex, 0)]
	l.source = l.nearest
	rpc.Repeat(n.env, headQueryInterval, func() {
		n.queryHead()
		n.updateReadiness()
		n.updateGauges()
	})
}

func (n *Node) handleLogMessage(from *replica, message wire.Message) {
	switch message := message.(type) {
	case *wire.HeadReply:
		n.handleHead(from, message)
	case *wire.Records:
		if message.SubscriptionID == n.log.subscriptionID {
			n.applyRecords(message)
		}
	case *wire.Gap:
		// A replica of another log also answers head queries, and handleHead adopts it.
		if message.SubscriptionID == n.log.subscriptionID && message.TrimPoint.LogID == n.log.id {
			n.handleGap(message.TrimPoint.Index)
		}
	case *wire.Placement:
		n.handlePlacement(message)
	}
}

// subscribe replaces the subscription with one for the partitions that are now
// subscribed, from the least applied index among them.
func (n *Node) subscribe() {
	l := &n.log
	if l.id == 0 {
		return
	}
	var partitions []keyspace.Partition
	through := keyspace.Index(math.MaxUint64)
	for index := range n.partitions {
		if p := &n.partitions[index]; p.isSubscribed() {
			p.start = n.getApplied(p)
			partitions, through = append(partitions, p.id), min(through, p.start)
		}
	}
	if len(partitions) == 0 {
		through = 0
	}
	l.subscriptionID++
	l.through = through
	l.source.link.Send(&wire.Subscribe{ID: l.subscriptionID, After: n.makeOffset(through), Partitions: partitions})
	n.publishProofs()
}

func (n *Node) applyRecords(message *wire.Records) {
	for data := message.Records; len(data) > 0; {
		var err error
		if data, err = n.applyRecordGroup(data); err != nil {
			n.options.Logger.Error("a log replica sent a malformed record", "replica", n.log.source.link.GetAddress(), "error", err)
			n.log.source.link.Reset()
			return
		}
	}
	n.metrics.logBytes.Add(float64(len(message.Records)))
	n.log.through = max(n.log.through, message.Through)
	n.publishProofs()
	n.retryParkedLookups()
	n.retryFillsBehindLog()
	n.donor.DeferRequests()
}

// applyRecordGroup applies the first records of data and returns the remainder.
// It prefetches their entries together, so that the cache misses overlap.
func (n *Node) applyRecordGroup(data []byte) (remainder []byte, err error) {
	var records [recordGroupSize]keyspace.Record
	var lookups [recordGroupSize]store.Lookup
	count := 0
	for ; count < recordGroupSize && len(data) > 0; count++ {
		record := &records[count]
		if data, err = wire.ParseRecord(data, record); err != nil {
			return nil, err
		}
		lookups[count].Hash, lookups[count].Partition = keyspace.HashKey(record.Key), n.options.PartitionCount.GetPartition(record.Slot)
	}
	n.store.Prefetch(lookups[:count])
	for index := range count {
		record, p := &records[index], &n.partitions[lookups[index].Partition]
		switch {
		case !p.isSubscribed() || record.Index <= p.start:
		case record.Kind == keyspace.KindDiscarded:
			n.applyDiscard(p, record)
		case !n.holdInvalidation(p, record):
			n.installRecord(p, lookups[index].Hash, &record.Entry, record.Index)
		}
	}
	return data, nil
}

// handleGap drops the partitions that need a trimmed record (I7). From the next
// head on, they are followed again and warm as after a cold start.
func (n *Node) handleGap(trimPoint keyspace.Index) {
	n.metrics.logGaps.Inc()
	n.options.Logger.Warn("the log was trimmed past this node; discarding its entries", "applied", n.log.through, "trim_point", trimPoint)
	for index := range n.partitions {
		if p := &n.partitions[index]; p.isSubscribed() && n.getApplied(p) < trimPoint {
			n.dropPartition(p)
		}
	}
	n.subscribe()
	n.queryHead()
	n.log.refollowQueryID = n.log.tracker.GetLastID()
}

// adoptLog starts to use the log of head, whose query was sent after the node
// started and after it adopted any other log. Everything that the node has
// returned is therefore at or before head (I5).
func (n *Node) adoptLog(head keyspace.Offset) {
	l := &n.log
	n.logID.Store(0)
	if l.id != 0 {
		n.metrics.logGaps.Inc()
		n.options.Logger.Warn("the log was replaced; discarding all entries", "previous", n.makeOffset(l.head), "head", head)
	}
	for index := range n.partitions {
		p := &n.partitions[index]
		if p.state != stateUnfollowed {
			n.dropPartition(p)
		}
		p.floor = head.Index
		p.writtenAt.Store(0)
	}
	n.hotCopies.Decay(math.MaxInt64)
	for _, f := range n.reads.timers.ListValues() {
		if !f.isFinished {
			n.refuseWaiters(f, f.demand.lastDeadline, n.makeRefusal(reasonLogReplaced, 0), nil)
			n.finishFill(f)
		}
	}
	l.id, l.adoptedAt, l.head, l.through = head.LogID, n.env.Now(), head.Index, 0
	l.tracker.ForgetHeads()
	n.logID.Store(uint64(head.LogID))
}
