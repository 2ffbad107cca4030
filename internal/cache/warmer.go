package cache

import (
	"iter"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/persist"
	"example.com/lodestar/internal/cache/scanclient"
	"example.com/lodestar/internal/cache/transfer"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/status"
)

// warmer copies partitions to and from other nodes, and from scans of the origin (scan.go).
// It implements transfer.Host and scanclient.Host.
type warmer struct {
	*services
	membership *membership
	partitions *partitionSet
	fills      *fill.Manager
	snapshots  *persist.Writer
	// checkReady is Node.CheckReady.
	checkReady func() error

	pacing    *transfer.Pacing
	donor     *transfer.Donor
	recipient *transfer.Recipient
	scan      *scanclient.Client
	// Chunks have their own limit, so that they cannot displace the replies to fetches.
	chunkQueue replyQueue

	// warming is read outside the turns. It is nil while no partition is warming.
	warming       atomic.Pointer[frontend.PartitionSet]
	warmUpSamples []warmUpSample
}

// connect creates the donor, the recipient and the scan's client.
func (w *warmer) connect(receiveLimit *rpc.ReceiveLimit) {
	o, s := &w.options, w.partitions
	w.pacing = transfer.NewPacing(w.env, transfer.PacingOptions{
		MaxSendRate: o.TransferRate, CountRequests: w.countRequests, Peers: w.membership.listPeerLinks,
		GetLookupDelay: w.getLookupDelay, Shedder: &w.shedder, QueueDelay: w.metrics.transferQueueDelay,
	})
	w.donor = transfer.NewDonor(w.env, transfer.DonorOptions{
		Store: s.store, Filters: s.filters, Workers: s.pool, Pacing: w.pacing, DescribePartition: w.describePartition,
		CanSendChunk: w.canSendChunk, MaxUnsentBytes: o.Memory.PeerBytes / 2, SentBytes: w.metrics.transferSentBytes,
	})
	w.recipient = transfer.NewRecipient(w.env, o.PartitionCount, transfer.RecipientOptions{
		Host: w, Store: s.store, Filters: s.filters, Workers: s.pool, Pacing: w.pacing, ReceiveLimit: receiveLimit,
		MaxBytes: o.Memory.PeerBytes, ReceivedBytes: w.metrics.transferReceivedBytes, Logger: o.Logger,
	})
	w.scan = scanclient.New(w.env, scanclient.Options{
		Host: w, Snapshots: w.snapshots, Origins: o.Origins, PartitionCount: o.PartitionCount, MaxBytes: o.Memory.PeerBytes, Logger: o.Logger,
	})
}

func (w *warmer) canSendChunk(conn rpc.Conn) bool {
	return w.chunkQueue.reserveBytes(w.env.Now(), conn, transfer.MaxChunkBytes, w.options.Memory.PeerBytes)
}

func (w *warmer) countRequests() (clientCount, peerCount float64) {
	for _, counter := range append(w.metrics.readsBySource[:], w.metrics.writesByStatus[:]...) {
		if counter != nil {
			clientCount += status.ReadMetric(counter)
		}
	}
	return clientCount, status.ReadMetric(w.metrics.peerFetches)
}

func (w *warmer) getLookupDelay() (_ time.Duration, hasLookups bool) {
	return w.recipient.GetLinkDelay(), w.fills.GetWaiterCount() >= fill.UrgentReadCount
}

func (w *warmer) describePartition(partition keyspace.Partition, requiredScan wire.ScanID) (wire.TransferStatus, wire.Evidence) {
	if !w.isStarted || int(partition) >= len(w.partitions.byID) {
		return wire.TransferBusy, wire.Evidence{}
	}
	p := &w.partitions.byID[partition]
	evidence := wire.Evidence{LogID: w.log.GetID(), WrittenAt: p.GetFloor(), AsOf: p.GetCompleteThrough()}
	switch {
	case p.GetState() != coverage.StateVisible:
		return wire.TransferBusy, evidence
	case !p.IsWarm:
		return wire.TransferCold, evidence
	default:
		return w.scan.GetDonorStatus(partition, requiredScan), evidence
	}
}

func (w *warmer) ListOwners(partition keyspace.Partition) iter.Seq[transfer.Owner] {
	return func(yield func(transfer.Owner) bool) {
		for region, owner := range w.membership.listOtherOwners(partition) {
			if !yield(transfer.Owner{Link: owner.Link, IsLocal: region == w.membership.region}) {
				return
			}
		}
	}
}

// dialDonors dials the live owners of each assigned partition that is not warm. They answer its misses, which cannot wait for a handshake.
// A warm node leaves its peers to the queue of dials, because a region's nodes may all be starting.
func (w *warmer) dialDonors() {
	m := w.membership
	for index := range w.partitions.byID {
		if p := &w.partitions.byID[index]; m.isAssigned(index) && !p.IsWarm {
			for region, owner := range m.listOtherOwners(p.ID) {
				if m.GetPlacement().Nodes[region.Owners[index]].IsAlive {
					owner.Link.DialNow()
				}
			}
		}
	}
}

func (w *warmer) GetRequiredScan(partition keyspace.Partition) wire.ScanID {
	return w.scan.GetRequiredScan(partition)
}

func (w *warmer) RegisterFences(partition keyspace.Partition) (*fence.Set, keyspace.Offset) {
	p := &w.partitions.byID[partition]
	floor := p.GetFloor()
	return fence.NewSet(floor, p.Epoch), w.makeOffset(floor)
}

func (w *warmer) InstallBatch(partition keyspace.Partition, batch *transfer.Batch, evidence wire.Evidence, fences *fence.Set) {
	p := &w.partitions.byID[partition]
	if batch.CountEntries() > 0 {
		// A transfer would fill AheadVersions, and its donor has the keys whose records this floor rejects.
		p.Floor = max(p.Floor, evidence.WrittenAt)
	}
	w.partitions.installBatch(p, batch, makeChunkTemplate(evidence), fences)
}

func makeChunkTemplate(evidence wire.Evidence) fill.Observation {
	return fill.Observation{WrittenAt: evidence.WrittenAt, AsOf: evidence.AsOf, ValidAt: clock.Never, Source: frontend.SourcePeer}
}

func (w *warmer) HandleTransferEnd(partition keyspace.Partition, outcome transfer.Outcome) {
	p := &w.partitions.byID[partition]
	p.IsWarm = true
	w.scan.HandleTransferEnd(partition, outcome == transfer.Received)
	if outcome == transfer.AllCold {
		w.fills.RecordAllCold(p.ID)
	} else {
		w.snapshots.RecordTransfer(partition)
	}
}

func (w *warmer) HandleAllReceived() {
	w.options.Logger.Info("all partitions are warm")
	w.snapshots.RequestRound()
}

func (w *warmer) requestChunks() {
	if w.isStarted {
		w.recipient.RequestChunks()
	}
}
