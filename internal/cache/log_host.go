package cache

import (
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// snapshotReportDelay spares an ordinary start, which has a head by then, a second read of the change files.
const snapshotReportDelay = 500 * time.Millisecond

// ScheduleSnapshotReport has a node that finds no log report how far its snapshots reach, so that create-log can refuse an outdated store. It runs in a turn.
func (n *Node) ScheduleSnapshotReport() {
	n.env.After(snapshotReportDelay, func() {
		if n.log.GetID() != 0 {
			return
		}
		var index keyspace.Index
		n.env.Go(func() {
			index = snapshot.FindHighestIndex(n.options.FS, n.options.getSnapshotDirectory(), n.options.Shard)
		}, func() { n.log.ReportSnapshotIndex(index) })
	})
}

// logHost passes the log's events to the parts of a node. It implements logconsumer.Host.
type logHost struct{ *Node }

// SetLogReplicas replaces the addresses of Options.Logs with as many others. It runs in a turn.
func (n *Node) SetLogReplicas(addresses []rpc.Address) error {
	n.log.SetReplicas(addresses)
	return nil
}

func (n logHost) FollowPartitions() { n.followPlacement() }

func (n logHost) HandlePlacement(message *wire.Placement) { n.handlePlacement(message) }

func (n logHost) Resubscribe() { n.partitions.subscribe() }

func (n logHost) SendHeartbeat() { n.sendHeartbeat() }

func (n logHost) HandleQueryInterval() {
	n.updateReadiness()
	n.updateGauges()
}

func (n logHost) HandleHead(reply *wire.HeadReply, sentAt clock.Instant, followsMap bool) {
	n.partitions.applyVersionFloors(reply.VersionFloors)
	n.partitions.publishProofs()
	if followsMap {
		n.lease.Renew(reply.Head.LogID, sentAt)
	}
	if n.lease.IsHeld() {
		n.startEarlyRequests()
	}
	n.reads.startStrictReads(reply)
}

func (n logHost) ApplyRecords(records []byte) error {
	n.metrics.logBytes.Add(float64(len(records)))
	return n.partitions.applyRecords(records)
}

func (n logHost) HandleProgress() {
	n.partitions.forgetAppliedVersions()
	n.partitions.publishProofs()
	n.server.retryParkedLookups()
	n.fills.HandleLogProgress()
	n.warmer.donor.DeferRequests()
}

// DropTrimmed drops the partitions that need a trimmed record (I7). From the next
// head on, they are followed again and warm as after a cold start.
func (n logHost) DropTrimmed(trimPoint keyspace.Index) {
	n.metrics.logGaps.Inc()
	n.options.Logger.Warn("the log was trimmed past this node; discarding its entries", "applied", n.log.GetThrough(), "trim_point", trimPoint)
	for index := range n.partitions.byID {
		if p := &n.partitions.byID[index]; p.IsSubscribed() && p.GetApplied() < trimPoint {
			n.partitions.dropPartition(p)
		}
	}
}

// AdoptLog starts to use the log of head, whose query was sent after the node
// started and after it adopted any other log. Everything that the node has
// returned is therefore at or before head (I5).
func (n logHost) AdoptLog(head keyspace.Offset) {
	n.partitions.logID.Store(0)
	if n.log.GetID() != 0 {
		n.metrics.logGaps.Inc()
		n.options.Logger.Warn("the log was replaced; discarding all entries", "previous", n.makeOffset(n.log.GetHead()), "head", head)
		n.env.After(0, n.sendHeartbeat) // The new log needs the earlier leases before it gives a name away.
	}
	for index := range n.partitions.byID {
		p := &n.partitions.byID[index]
		if p.GetState() != coverage.StateUnfollowed {
			n.partitions.dropPartition(p)
		}
		p.Floor = head.Index
		p.WrittenAt.Store(0)
	}
	n.partitions.hotCopies.Clear()
	n.partitions.store.ClearVersionFloors() // In the new log, a key that was never written has version 0.
	n.partitions.discardedThrough = 0
	n.partitions.clearAheadVersions()
	n.fills.RefuseAll(fill.ReasonLogReplaced)
	n.partitions.logID.Store(uint64(head.LogID))
}
