package cache

import (
	"math"
	"slices"
	"time"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

const (
	// A transfer's chunks start at minChunkBytes and double, as TCP's window does.
	// A larger one would take several round trips, and the lookups behind it too.
	minChunkBytes = 32 << 10
	// maxFilterRatio is how many times larger than its chunk a filter may be.
	maxFilterRatio = existence.MaxBytes / maxChunkBytes
	// busyRetryDelay follows a chunk that was refused or unusable.
	busyRetryDelay = 50 * time.Millisecond
	// coldRetryInterval is how long a donor's report that it is cold is believed.
	coldRetryInterval = time.Second
	// donorWaitHalfLife ages a donor's reported wait, so that a slow donor is tried again.
	donorWaitHalfLife = time.Second
	// costPerRequest is what each request in flight to a donor adds to its cost.
	costPerRequest = 20 * time.Millisecond
)

// recipient warms partitions from donors. A chunk is a fill of many keys: it is
// fenced from its request to its arrival, while the node follows the log. Its
// entries are therefore visible at once, and a slow transfer cannot outlast the
// log's retention.
type recipient struct {
	// transfers is in the order of their turns.
	transfers     []*transfer
	requests      []*chunkRequest
	lastRequestID uint64
	hasReceived   bool
	window        transferWindow
	donorDelays   map[*peer]donorDelay
	// hashes is scratch space of installEntries.
	hashes []keyspace.Hash
}

// donorDelay is what a donor's chunks have shown since the transfers began.
type donorDelay struct {
	baseRoundTrip time.Duration
	// wait is the time that the chunk received at receivedAt spent in the donor's queue.
	wait       time.Duration
	receivedAt clock.Instant
}

// transfer is the progress of one partition: a pass over the hottest entries, and
// then one over all of them. Any donor can continue it.
type transfer struct {
	partition *partition
	isHotPass bool
	cursor    keyspace.Hash
	// chunkBytes bounds the next chunk, and filterBytes the filter that it may carry.
	// filterBytes is 0 once the filter has arrived.
	chunkBytes, filterBytes int
	// expectedBytes is the size of the last chunk, which the next request pays in advance.
	expectedBytes int
	request       *chunkRequest
	retryAt       clock.Instant
	// failedDonor is used only if no other donor is responsive.
	failedDonor    *peer
	coldDonors     []*peer
	coldReportedAt clock.Instant
	// hasNoWarmDonor is set once the owner in this region was cold and no other
	// responsive one was warm. The node then
	// loses nothing by taking the partition over, and it keeps waiting for the others.
	hasNoWarmDonor bool
}

type chunkRequest struct {
	id       uint64
	transfer *transfer
	donor    *peer
	fences   *fence.Set
	sentAt   clock.Instant
	// reservedBytes is the request's part of the window.
	reservedBytes int
}

func (n *Node) startTransfer(p *partition) {
	r := &n.recipient
	if len(r.transfers) == 0 {
		r.window, r.donorDelays = newTransferWindow(n.env.Now()), map[*peer]donorDelay{}
	}
	p.transfer = &transfer{partition: p, isHotPass: true, chunkBytes: minChunkBytes}
	if p.filter.Load() == nil {
		p.transfer.filterBytes = minChunkBytes
	}
	r.transfers = append(r.transfers, p.transfer)
	n.scheduleTick()
}

// stopTransfer ends the transfer of p, if it has one. requestChunks removes it from the list.
func (n *Node) stopTransfer(p *partition) {
	if p.transfer != nil && p.transfer.request != nil {
		n.endChunkRequest(p.transfer.request)
	}
	p.transfer = nil
}

func (n *Node) endChunkRequest(request *chunkRequest) {
	request.transfer.request = nil
	request.donor.chunkCount--
	n.recipient.window.reservedBytes -= request.reservedBytes
	n.recipient.requests = slices.DeleteFunc(n.recipient.requests, func(other *chunkRequest) bool { return other == request })
}

// abandonChunks ends the requests to donor, so that other donors resume them.
func (n *Node) abandonChunks(donor *peer) {
	for _, request := range slices.Clone(n.recipient.requests) {
		if request.donor == donor {
			n.endChunkRequest(request)
		}
	}
}

// requestChunks fills the window of requests, with every hot pass first.
func (n *Node) requestChunks() {
	r := &n.recipient
	if len(r.transfers) == 0 || !n.isStarted {
		return
	}
	for _, request := range slices.Clone(r.requests) {
		// A brief stall is common on a busy node, and abandoning a request wastes its chunk.
		if request.donor.link.Probe(); !request.donor.isUp() && !request.donor.isBrieflyStalled() {
			n.abandonChunks(request.donor)
		}
	}
	hasRoom := true
	for _, isHotPass := range []bool{true, false} {
		for _, t := range r.transfers {
			isIdle := t.partition.transfer == t && t.request == nil && n.env.Now() >= t.retryAt
			if hasRoom && isIdle && t.isHotPass == isHotPass && len(r.requests)*maxChunkBytes < n.options.Memory.PeerBytes {
				hasRoom = n.requestChunk(t)
			}
		}
	}
	r.transfers = slices.DeleteFunc(r.transfers, func(t *transfer) bool { return t.partition.transfer != t })
	if len(r.transfers) == 0 && r.hasReceived {
		r.hasReceived = false
		n.options.Logger.Info("all partitions are warm")
		n.requestSnapshot()
	}
}

// getMaxChunksPerDonor bounds the requests to one donor by what it would buffer, had it this node's memory.
func (n *Node) getMaxChunksPerDonor() int { return max(n.options.Memory.PeerBytes/2/maxChunkBytes, 1) }

// requestChunk requests the next chunk of t if it has a donor. It returns false if the rate or the window forbids it.
func (n *Node) requestChunk(t *transfer) (hasRoom bool) {
	p := t.partition
	donor, mayHaveDonor := n.chooseDonor(t)
	if !mayHaveDonor {
		// Every other owner is cold too, so there is nothing to transfer.
		p.isWarm, p.refill.isConfirmed = true, true
		n.stopTransfer(p)
	}
	if donor == nil && slices.Contains(t.coldDonors, n.getOwner(n.membership.region, p)) {
		t.hasNoWarmDonor = true
	}
	if donor == nil || donor.chunkCount >= n.getMaxChunksPerDonor() {
		return true
	}
	r, filterBytes := &n.recipient, 0
	if t.filterBytes <= maxFilterRatio*t.chunkBytes {
		filterBytes = t.filterBytes
	}
	reservedBytes := t.chunkBytes + filterBytes
	pacer := &n.usePacing().receive
	if pacer.GetWait(n.env.Now()) > 0 || !r.window.reserveBytes(reservedBytes) {
		return false
	}
	pacer.ChargeBytes(n.env.Now(), t.expectedBytes)
	r.lastRequestID++
	floor := n.getFloor(p)
	t.request = &chunkRequest{
		id: r.lastRequestID, transfer: t, donor: donor, fences: fence.NewSet(floor, p.epoch),
		sentAt: n.env.Now(), reservedBytes: reservedBytes,
	}
	r.requests = append(r.requests, t.request)
	donor.chunkCount++
	donor.link.Send(&wire.TransferRequest{
		ID: r.lastRequestID, Partition: p.id, Required: n.makeOffset(floor), Cursor: t.cursor,
		IsHotOnly: t.isHotPass, MaxBytes: uint32(t.chunkBytes), MaxFilterBytes: uint32(filterBytes),
	})
	return true
}

// chooseDonor returns the best responsive donor, if any, and whether any owner
// of the partition may be warm.
func (n *Node) chooseDonor(t *transfer) (best *peer, mayHaveDonor bool) {
	if n.env.Now().Sub(t.coldReportedAt) > coldRetryInterval {
		t.coldDonors = nil
	}
	regions := n.GetPlacement().Regions
	var bestCost time.Duration
	for offset := range regions {
		// The first of equal donors wins, so partitions start at different regions.
		index := (int(t.partition.id) + offset) % len(regions)
		owner := n.getOwner(&regions[index], t.partition)
		if owner == nil || slices.Contains(t.coldDonors, owner) {
			continue
		}
		mayHaveDonor = true
		if cost := n.getDonorCost(t, &regions[index], owner); owner.isUp() && (best == nil || cost < bestCost) {
			best, bestCost = owner, cost
		}
	}
	return best, mayHaveDonor
}

// getDonorCost prefers the node's own region, and then the donor with the shortest queue.
func (n *Node) getDonorCost(t *transfer, region *placement.Region, donor *peer) time.Duration {
	switch {
	case donor == t.failedDonor:
		return math.MaxInt64
	case region == n.membership.region:
		return -1
	default:
		delay := n.recipient.donorDelays[donor]
		halfLifeCount := max(n.env.Now().Sub(delay.receivedAt)/donorWaitHalfLife, 0)
		return delay.wait>>halfLifeCount + time.Duration(donor.chunkCount)*costPerRequest
	}
}

func (n *Node) handleChunk(chunk *wire.TransferChunk) {
	index := slices.IndexFunc(n.recipient.requests, func(request *chunkRequest) bool { return request.id == chunk.ID })
	if index < 0 {
		return
	}
	request := n.recipient.requests[index]
	t := request.transfer
	n.endChunkRequest(request)
	n.usePacing().receive.ChargeBytes(n.env.Now(), len(chunk.Entries)+len(chunk.Filter)-t.expectedBytes)
	t.expectedBytes = len(chunk.Entries)
	switch {
	case chunk.Status == wire.TransferCold:
		t.coldDonors, t.coldReportedAt = append(t.coldDonors, request.donor), n.env.Now()
	case chunk.Status != wire.TransferOK || !n.installChunk(request, chunk):
		t.failedDonor, t.retryAt = request.donor, n.env.Now().Add(busyRetryDelay)
	default:
		n.recordChunkDelay(request, chunk)
		n.advanceTransfer(t, chunk)
	}
	// Taking turns makes the transfers end together. One that was left over would
	// move a single chunk per round trip. After a cold report the transfer keeps its
	// turn, so that it hears from the other donors before the report expires.
	if r := &n.recipient; chunk.Status != wire.TransferCold {
		r.transfers = append(slices.DeleteFunc(r.transfers, func(other *transfer) bool { return other == t }), t)
	}
	n.requestChunks()
}

func (n *Node) recordChunkDelay(request *chunkRequest, chunk *wire.TransferChunk) {
	r, now := &n.recipient, n.env.Now()
	roundTrip := max(now.Sub(request.sentAt)-chunk.Wait, 0)
	base := min(roundTrip, request.donor.link.GetRoundTrip())
	if previous, isKnown := r.donorDelays[request.donor]; isKnown {
		base = min(base, previous.baseRoundTrip)
	}
	r.donorDelays[request.donor] = donorDelay{baseRoundTrip: base, wait: chunk.Wait, receivedAt: now}
	r.window.isBelowMinRate = n.pacing.receive.GetThroughput() < minReceiveRate
	r.window.recordChunk(request.sentAt, now, roundTrip, base)
}

// advanceTransfer moves t past a chunk that was installed.
func (n *Node) advanceTransfer(t *transfer, chunk *wire.TransferChunk) {
	t.chunkBytes = min(max(2*len(chunk.Entries), minChunkBytes), maxChunkBytes)
	if len(chunk.Filter) > 0 {
		t.filterBytes = 0
	} else if t.filterBytes > 0 && chunk.FilterBytes > 0 {
		t.filterBytes = min(int(chunk.FilterBytes), existence.MaxBytes)
	}
	switch {
	case !chunk.IsLast:
		t.cursor = chunk.NextCursor
	case t.isHotPass:
		t.isHotPass, t.cursor = false, 0
	case t.filterBytes > 0 && chunk.FilterBytes > 0:
		// The filter was too large for every chunk so far. The last one is repeated with it.
		t.chunkBytes = maxChunkBytes
	default:
		t.partition.isWarm, t.partition.changes.isTransferred, n.recipient.hasReceived = true, true, true
		n.stopTransfer(t.partition)
	}
}

// installChunk reports whether the chunk was usable.
func (n *Node) installChunk(request *chunkRequest, chunk *wire.TransferChunk) bool {
	p, evidence := request.transfer.partition, chunk.Evidence
	if evidence.LogID != n.log.id || !request.fences.CanAdmit(evidence.AsOf) {
		return false
	}
	err := n.installFilter(p, chunk.Filter, request.fences.GetHashes())
	if err == nil {
		template := observation{writtenAt: evidence.WrittenAt, asOf: evidence.AsOf, validAt: clock.Never, source: frontend.SourcePeer}
		err = n.installEntries(p, chunk.Entries, int(chunk.HotBytes), template, request.fences)
	}
	if err != nil {
		n.options.Logger.Error("a donor sent a malformed chunk", "donor", request.donor.link.GetAddress(), "error", err)
	}
	n.metrics.transferReceivedBytes.Add(float64(len(chunk.Entries) + len(chunk.Filter)))
	return err == nil
}
