package cache

import (
	"math"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const recordGroupSize = 32

// logHost implements logconsumer.Host.
type logHost struct{ *Node }

// SetLogReplicas replaces the addresses of Options.Logs with as many others. It runs in a turn.
func (n *Node) SetLogReplicas(addresses []rpc.Address) error {
	n.log.SetReplicas(addresses)
	return nil
}

func (n logHost) FollowPartitions() { n.followPlacement() }

func (n logHost) HandlePlacement(message *wire.Placement) { n.handlePlacement(message) }

func (n logHost) Resubscribe() { n.subscribe() }

func (n logHost) SendHeartbeat() { n.sendHeartbeat() }

func (n logHost) HandleQueryInterval() {
	n.updateReadiness()
	n.updateGauges()
}

func (n logHost) HandleHead(reply *wire.HeadReply, sentAt clock.Instant, followsMap bool) {
	n.applyVersionFloors(reply.VersionFloors)
	n.publishProofs()
	if followsMap {
		n.lease.Renew(reply.Head.LogID, sentAt)
	}
	if n.lease.IsHeld() {
		n.startEarlyRequests()
	}
	n.startStrictReads(reply)
}

func (n logHost) ApplyRecords(records []byte) (err error) {
	n.metrics.logBytes.Add(float64(len(records)))
	for len(records) > 0 && err == nil {
		records, err = n.applyRecordGroup(records)
	}
	return err
}

func (n logHost) HandleProgress() {
	n.ahead.ForgetApplied(n.log.GetThrough())
	n.publishProofs()
	n.retryParkedLookups()
	n.fills.HandleLogProgress()
	n.donor.DeferRequests()
}

// subscribe replaces the subscription with one for the partitions that are now
// subscribed, from the least applied index among them.
func (n *Node) subscribe() {
	if n.log.GetID() == 0 {
		return
	}
	var partitions []keyspace.Partition
	through := keyspace.Index(math.MaxUint64)
	for index := range n.partitions {
		if p := &n.partitions[index]; p.IsSubscribed() {
			p.Start = p.GetApplied()
			partitions, through = append(partitions, p.ID), min(through, p.Start)
		}
	}
	if len(partitions) == 0 {
		through = 0
	}
	n.log.Subscribe(partitions, through)
	n.publishProofs()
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
		case !p.IsSubscribed() || record.Index <= p.Start:
		case record.Kind == keyspace.KindDiscarded:
			n.applyDiscard(p, record)
		case !n.fills.HoldInvalidation(p.ID, record):
			n.installRecord(p, lookups[index].Hash, &record.Entry, record.Index)
		}
	}
	return data, nil
}

// DropTrimmed drops the partitions that need a trimmed record (I7). From the next
// head on, they are followed again and warm as after a cold start.
func (n logHost) DropTrimmed(trimPoint keyspace.Index) {
	n.metrics.logGaps.Inc()
	n.options.Logger.Warn("the log was trimmed past this node; discarding its entries", "applied", n.log.GetThrough(), "trim_point", trimPoint)
	for index := range n.partitions {
		if p := &n.partitions[index]; p.IsSubscribed() && p.GetApplied() < trimPoint {
			n.dropPartition(p)
		}
	}
}

// AdoptLog starts to use the log of head, whose query was sent after the node
// started and after it adopted any other log. Everything that the node has
// returned is therefore at or before head (I5).
func (n logHost) AdoptLog(head keyspace.Offset) {
	n.logID.Store(0)
	if n.log.GetID() != 0 {
		n.metrics.logGaps.Inc()
		n.options.Logger.Warn("the log was replaced; discarding all entries", "previous", n.makeOffset(n.log.GetHead()), "head", head)
		n.env.After(0, n.sendHeartbeat) // The new log needs the earlier leases before it gives a name away.
	}
	for index := range n.partitions {
		p := &n.partitions[index]
		if p.GetState() != coverage.StateUnfollowed {
			n.dropPartition(p)
		}
		p.Floor = head.Index
		p.WrittenAt.Store(0)
	}
	n.hotCopies.Decay(math.MaxInt64)
	n.store.ClearVersionFloors() // In the new log, a key that was never written has version 0.
	n.discardedThrough = 0
	n.ahead.Clear()
	n.fills.RefuseAll(fill.ReasonLogReplaced)
	n.logID.Store(uint64(head.LogID))
}
