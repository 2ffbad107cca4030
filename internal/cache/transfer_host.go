package cache

import (
	"iter"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/filters"
	"example.com/lodestar/internal/cache/transfer"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/status"
)

// transferHost is the node as package transfer sees it. It implements transfer.Host.
type transferHost struct{ *Node }

// connect creates the node's filters, donor and recipient.
func (h transferHost) connect() {
	memory := h.options.Memory
	h.server.fetchCount = prometheus.NewCounter(prometheus.CounterOpts{}) // only for the pacing
	h.filters = filters.NewSet(h.options.PartitionCount, filters.Limits{
		TotalBytes: memory.FilterBytes, GrownBytes: memory.PeerBytes, BorrowMemory: func() int { return h.releaseStoreMemory(0) },
	})
	h.pacing = transfer.NewPacing(h.env, transfer.PacingOptions{
		MaxSendRate: h.options.TransferRate, CountRequests: h.countRequests, Peers: h.listPeerLinks,
		GetLookupDelay: h.getLookupDelay, Shedder: &h.shedder, QueueDelay: h.metrics.transferQueueDelay,
	})
	h.donor = transfer.NewDonor(h.env, transfer.DonorOptions{
		Store: h.store, Filters: h.filters, Pacing: h.pacing, DescribePartition: h.describePartition,
		CanSendChunk: h.canSendChunk, MaxUnsentBytes: memory.PeerBytes / 2, SentBytes: h.metrics.transferSentBytes,
	})
	h.recipient = transfer.NewRecipient(h.env, h.options.PartitionCount, transfer.RecipientOptions{
		Host: h, Store: h.store, Filters: h.filters, Pacing: h.pacing, MaxBytes: memory.PeerBytes,
		ReceivedBytes: h.metrics.transferReceivedBytes, Logger: h.options.Logger,
	})
}

// ShrinkStore moves byteCount of the store's memory to the heap's share, or as much as the store can release.
func (n *Node) ShrinkStore(byteCount int64) {
	for byteCount > 0 {
		releasedBytes := transferHost{n}.releaseStoreMemory(n.options.Memory.TLSBytes)
		if releasedBytes == 0 {
			return
		}
		byteCount -= int64(releasedBytes)
	}
}

// releaseStoreMemory moves a page of the store's memory to the heap's share. extraBytes is that of store.ReleasePage.
func (h transferHost) releaseStoreMemory(extraBytes int64) int {
	releasedBytes := h.store.ReleasePage(extraBytes)
	if h.options.OnHeapGrowth != nil {
		h.options.OnHeapGrowth(int64(releasedBytes))
	}
	return releasedBytes
}

func (h transferHost) canSendChunk(conn rpc.Conn) bool {
	return h.server.chunkBacklog.reserveBytes(h.env.Now(), conn, transfer.MaxChunkBytes, h.options.Memory.PeerBytes)
}

func (h transferHost) countRequests() (clientCount, peerCount float64) {
	for _, counter := range append(h.metrics.readsBySource[:], h.metrics.writesByStatus[:]...) {
		if counter != nil {
			clientCount += status.ReadMetric(counter)
		}
	}
	return clientCount, status.ReadMetric(h.server.fetchCount)
}

func (h transferHost) getLookupDelay() (_ time.Duration, hasLookups bool) {
	return h.recipient.GetLinkDelay(), h.fills.GetWaiterCount() >= fill.UrgentReadCount
}

// listPeerLinks yields the node's own region first. Each node starts at its own index, which spreads the pings.
func (h transferHost) listPeerLinks(yield func(*rpc.Link) bool) {
	peers := h.membership.peers
	for _, isSameRegion := range []bool{true, false} {
		for offset := range peers {
			p := peers[(int(h.membership.self)+offset)%len(peers)]
			if p != nil && (p.Link.GetAddress().Region == h.options.Member.Region) == isSameRegion && !yield(p.Link) {
				return
			}
		}
	}
}

func (h transferHost) describePartition(partition keyspace.Partition, requiredScan wire.ScanID) (wire.TransferStatus, wire.Evidence) {
	if !h.isStarted || int(partition) >= len(h.partitions) {
		return wire.TransferBusy, wire.Evidence{}
	}
	p := &h.partitions[partition]
	evidence := wire.Evidence{LogID: h.log.GetID(), WrittenAt: p.GetFloor(), AsOf: p.GetCompleteThrough()}
	switch {
	case p.GetState() != coverage.StateVisible:
		return wire.TransferBusy, evidence
	case !p.IsWarm:
		return wire.TransferCold, evidence
	default:
		return h.scan.GetDonorStatus(partition, requiredScan), evidence
	}
}

// ListOwners starts each partition at another region, so that all regions donate.
func (h transferHost) ListOwners(partition keyspace.Partition) iter.Seq[transfer.Owner] {
	return func(yield func(transfer.Owner) bool) {
		regions := h.GetPlacement().Regions
		for offset := range regions {
			region := &regions[(int(partition)+offset)%len(regions)]
			owner := h.getOwner(region, partition)
			if owner != nil && !yield(transfer.Owner{Link: owner.Link, IsLocal: region == h.membership.region}) {
				return
			}
		}
	}
}

func (h transferHost) GetRequiredScan(partition keyspace.Partition) wire.ScanID {
	return h.scan.GetRequiredScan(partition)
}

func (h transferHost) RegisterFences(partition keyspace.Partition) (*fence.Set, keyspace.Offset) {
	p := &h.partitions[partition]
	floor := p.GetFloor()
	return fence.NewSet(floor, p.Epoch), h.makeOffset(floor)
}

func (h transferHost) InstallBatch(partition keyspace.Partition, batch *transfer.Batch, evidence wire.Evidence, fences *fence.Set) {
	p := &h.partitions[partition]
	if batch.CountEntries() > 0 {
		// A transfer would fill AheadVersions, and its donor has the keys whose records this floor rejects.
		p.Floor = max(p.Floor, evidence.WrittenAt)
	}
	h.installBatch(p, batch, makeChunkTemplate(evidence), fences)
}

func makeChunkTemplate(evidence wire.Evidence) fill.Observation {
	return fill.Observation{WrittenAt: evidence.WrittenAt, AsOf: evidence.AsOf, ValidAt: clock.Never, Source: frontend.SourcePeer}
}

func (h transferHost) HandleTransferEnd(partition keyspace.Partition, outcome transfer.Outcome) {
	p := &h.partitions[partition]
	p.IsWarm = true
	h.scan.HandleTransferEnd(partition, outcome == transfer.Received)
	if outcome == transfer.AllCold {
		h.fills.RecordAllCold(p.ID)
	} else {
		h.snapshots.RecordTransfer(partition)
	}
}

func (h transferHost) HandleAllReceived() {
	h.options.Logger.Info("all partitions are warm")
	h.snapshots.RequestRound()
}

func (n *Node) startTransfer(p *coverage.Partition) {
	n.recipient.StartTransfer(p.ID)
	n.scheduleTick()
}

func (n *Node) isWarming(p *coverage.Partition) bool { return n.recipient.GetTransfer(p.ID) != nil }

func (n *Node) requestChunks() {
	if n.isStarted {
		n.recipient.RequestChunks()
	}
}
