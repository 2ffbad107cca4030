// Package transfer copies partitions between cache nodes. Its types run in the node's turns.
//
// A chunk is a fill of many keys: it is fenced from its request to its arrival, while
// the node follows the log (I3). Its entries are therefore visible at once, and a slow
// transfer cannot outlast the log's retention.
package transfer

import (
	"fmt"
	"iter"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/filters"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/cache/workerpool"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// busyRetryDelay follows a chunk that was refused or unusable.
	busyRetryDelay = 50 * time.Millisecond
	// maxActiveTransferCount bounds the work of each RequestChunks, and a recipient's part of a donor's queue.
	maxActiveTransferCount = maxQueuedRequests / 4
	// oversizedMeanChunkCount is the number of chunks over which Recipient.oversizedBytes averages.
	oversizedMeanChunkCount = 8
)

// Outcome is how a transfer has ended.
type Outcome uint8

// The outcomes.
const (
	// Received means that every entry of a warm donor has arrived.
	Received Outcome = iota
	// AllCold means that no owner has a warm copy.
	AllCold
)

// Host is the node of a Recipient.
type Host interface {
	// ListOwners returns the other nodes that own partition. Of equal donors, the first is used.
	ListOwners(partition keyspace.Partition) iter.Seq[Owner]
	// GetRequiredScan returns the wire.TransferRequest.ScanID of partition.
	GetRequiredScan(partition keyspace.Partition) wire.ScanID
	// RegisterFences returns fences at the partition's floor, and that floor.
	RegisterFences(partition keyspace.Partition) (*fence.Set, keyspace.Offset)
	// InstallBatch installs entries whose evidence fences admits. It runs in a section of the workers.
	InstallBatch(partition keyspace.Partition, batch *Batch, evidence wire.Evidence, fences *fence.Set)
	// HandleTransferEnd reports the end of a transfer that was not stopped.
	HandleTransferEnd(partition keyspace.Partition, outcome Outcome)
	// HandleAllReceived reports that the last transfer has ended, and that some ended as Received.
	HandleAllReceived()
}

// RecipientOptions connects a Recipient to its node.
type RecipientOptions struct {
	Host    Host
	Store   *store.Store
	Filters *filters.Set
	Pacing  *Pacing
	Workers *workerpool.Pool
	// ReceiveLimit is that of the links to the owners.
	ReceiveLimit *rpc.ReceiveLimit
	// MaxBytes bounds the chunks in the memory of this node, and those that one donor holds for it.
	MaxBytes      int
	ReceivedBytes prometheus.Counter
	Logger        *slog.Logger
}

// Recipient warms partitions from donors.
type Recipient struct {
	RecipientOptions
	env         rpc.Env
	byPartition []*Transfer
	// transfers has the active ones, in the order of their turns within a phase. RequestChunks removes those that have ended.
	transfers []*Transfer
	// queued has the others, which become active in this order.
	queued        []*Transfer
	requests      []*chunkRequest
	lastRequestID uint64
	hasReceived   bool
	window        window
	donors        donorTable
	// oversizedBytes is, by phase, the moving mean of the chunks' sizes, in which a chunk counts only if it exceeds its request.
	// A chunk has at least one entry, so large values would otherwise fill the link whatever the window.
	oversizedBytes [phaseEnded]int
	// activeDonorCount donors have a request in flight.
	activeDonorCount int
	// addedLinks are the connections that only the current transfers use.
	addedLinks []*rpc.Link
	// decodingBytes is the memory of the chunks that have arrived and are not yet installed.
	decodingBytes int
}

type chunkRequest struct {
	id       uint64
	transfer *Transfer
	donor    *donorState
	link     *donorLink
	// coldCopy is nil unless the donor is known to be cold.
	coldCopy *coldCopy
	logID    keyspace.LogID
	fences   *fence.Set
	sentAt   clock.Instant
	// reservedBytes is the request's part of the window.
	reservedBytes int
	maxBytes      int
	// isInstalled is set in the turn that ends the request. Its own entries do not raise its fences.
	isInstalled bool
}

func (c *chunkRequest) isPending() bool { return c.transfer.request == c }

// NewRecipient returns a recipient without transfers.
func NewRecipient(env rpc.Env, partitionCount keyspace.PartitionCount, options RecipientOptions) *Recipient {
	return &Recipient{RecipientOptions: options, env: env, byPartition: make([]*Transfer, partitionCount)}
}

// GetTransfer returns the partition's transfer, or nil unless it is warming.
func (r *Recipient) GetTransfer(partition keyspace.Partition) *Transfer {
	return r.byPartition[partition]
}

// CountTransfers returns a number that is 0 once RequestChunks has nothing left to do.
func (r *Recipient) CountTransfers() int { return len(r.transfers) + len(r.queued) }

// CountRequests returns the number of chunks in flight.
func (r *Recipient) CountRequests() int { return len(r.requests) }

// GetLinkDelay returns how long a donor's reply now queues behind chunks, on average.
func (r *Recipient) GetLinkDelay() time.Duration { return r.window.linkDelay }

// GetFences returns the fences of the partition's chunk in flight, or nil.
func (r *Recipient) GetFences(partition keyspace.Partition) *fence.Set {
	if t := r.byPartition[partition]; t != nil && t.request != nil && !t.request.isInstalled {
		return t.request.fences
	}
	return nil
}

// StartTransfer starts warming a partition that has no transfer.
func (r *Recipient) StartTransfer(partition keyspace.Partition) {
	if r.byPartition[partition] != nil {
		panic(fmt.Sprintf("partition %d already has a transfer", partition))
	}
	if r.CountTransfers() == 0 {
		r.window, r.donors = newWindow(r.env.Now()), newDonorTable()
		for index := range r.oversizedBytes {
			r.oversizedBytes[index] = MaxChunkBytes
		}
	}
	r.byPartition[partition] = newTransfer(partition, r.Filters.GetFilter(partition) == nil)
	r.queued = append(r.queued, r.byPartition[partition])
}

// StopTransfer ends the partition's transfer, if it has one.
func (r *Recipient) StopTransfer(partition keyspace.Partition) {
	if t := r.byPartition[partition]; t != nil {
		r.AbandonChunk(partition)
		t.phase, r.byPartition[partition] = phaseEnded, nil
	}
}

// AbandonChunk ends the partition's request in flight, if it has one. Its transfer repeats it.
func (r *Recipient) AbandonChunk(partition keyspace.Partition) {
	if t := r.byPartition[partition]; t != nil && t.request != nil {
		r.endRequest(t.request)
	}
}

func (r *Recipient) finishTransfer(t *Transfer, outcome Outcome) {
	r.hasReceived = r.hasReceived || outcome == Received
	r.StopTransfer(t.partition)
	r.Host.HandleTransferEnd(t.partition, outcome)
}

func (r *Recipient) endRequest(request *chunkRequest) {
	request.transfer.request = nil
	request.link.requestCount--
	request.donor.requestCount--
	request.donor.reservedBytes -= request.reservedBytes
	if request.donor.requestCount == 0 {
		r.activeDonorCount--
	}
	r.window.reservedBytes -= request.reservedBytes
	r.requests = slices.DeleteFunc(r.requests, func(other *chunkRequest) bool { return other == request })
}

// AbandonRequests ends the requests on link, so that other donors resume them.
func (r *Recipient) AbandonRequests(link *rpc.Link) {
	for _, request := range slices.Clone(r.requests) {
		if request.link.Link == link || request.donor.link == link {
			r.endRequest(request)
		}
	}
}

// RequestChunks fills the window of requests, the hottest tiers first.
func (r *Recipient) RequestChunks() {
	if r.CountTransfers() == 0 {
		return
	}
	for _, request := range slices.Clone(r.requests) {
		link := request.link.Link
		// No read waits for a chunk, so it needs no ping of its own.
		link.ProbeForRequest(clock.Never)
		// A brief stall is common on a busy node, and abandoning a request wastes its chunk.
		if link.GetState() != rpc.LinkUp && !link.IsBrieflyStalled() {
			r.AbandonRequests(link)
		}
	}
	for hasEnded := true; hasEnded; {
		r.activateTransfers()
		r.requestActiveChunks()
		activeCount := len(r.transfers)
		r.transfers = slices.DeleteFunc(r.transfers, func(t *Transfer) bool { return t.phase == phaseEnded })
		hasEnded = len(r.transfers) < activeCount && len(r.queued) > 0
	}
	if r.CountTransfers() > 0 {
		return
	}
	r.closeAddedLinks()
	if r.hasReceived {
		r.hasReceived = false
		r.Host.HandleAllReceived()
	}
}

// activateTransfers exchanges the transfers that yield for queued ones. All hot passes thus come first, and a donor that is down or busy delays only its own partitions.
func (r *Recipient) activateTransfers() {
	r.transfers = slices.DeleteFunc(r.transfers, func(t *Transfer) bool {
		isQueued := t.shouldYield && len(r.queued) > 0
		if t.shouldYield = false; isQueued {
			r.queued = append(r.queued, t)
		}
		return isQueued
	})
	count := min(len(r.queued), maxActiveTransferCount-len(r.transfers))
	r.transfers, r.queued = append(r.transfers, r.queued[:count]...), r.queued[count:]
}

func (r *Recipient) requestActiveChunks() {
	now := r.env.Now()
	for current := range phaseEnded {
		for _, t := range r.transfers {
			if t.phase == current && t.request == nil && now >= t.retryAt && !r.requestChunk(t) {
				return
			}
		}
	}
}

// requestChunk requests the next chunk of t if it has a donor. It returns false if the rate or the window forbids it.
func (r *Recipient) requestChunk(t *Transfer) (hasRoom bool) {
	now := r.env.Now()
	donor, mayHaveDonor := r.donors.chooseDonor(now, t, r.Host.ListOwners(t.partition))
	var cold *coldCopy
	if donor == nil {
		cold = t.selectColdCopy()
	}
	if cold != nil {
		donor = r.donors.getState(cold.link)
	} else if !mayHaveDonor {
		r.finishTransfer(t, AllCold)
	}
	if t.shouldYield = donor == nil; donor == nil {
		return true
	}
	initialBytes := min(max(r.MaxBytes/r.CountTransfers(), minSharedChunkBytes), minChunkBytes)
	cursor, tier, filterBytes := t.cursor, t.getTier(), t.getMaxFilterBytes(initialBytes)
	if cold != nil {
		cursor, tier, filterBytes = cold.cursor, wire.TierAll, 0
	}
	r.Pacing.MarkUsed()
	chunkBytes := min(max(t.chunkBytes, initialBytes), r.getMaxChunkBytes(donor))
	reservedBytes := max(chunkBytes, r.oversizedBytes[t.phase]) + filterBytes
	if !r.hasMemoryFor(donor, reservedBytes) {
		return true
	}
	if r.Pacing.Receive.GetWait(now) > 0 || !r.window.reserveBytes(reservedBytes) {
		return false
	}
	// The size of a filter is a guess until it exceeds minChunkBytes.
	t.expectedBytes = min(t.expectedBytes, chunkBytes) + max(filterBytes-minChunkBytes, 0)
	r.Pacing.Receive.ChargeBytes(now, t.expectedBytes)
	r.lastRequestID++
	fences, floor := r.Host.RegisterFences(t.partition)
	fences.LimitToRange(cursor)
	t.request = &chunkRequest{id: r.lastRequestID, transfer: t, donor: donor, link: donor.selectLink(), coldCopy: cold, logID: floor.LogID, fences: fences, sentAt: now, reservedBytes: reservedBytes, maxBytes: chunkBytes}
	r.requests = append(r.requests, t.request)
	if donor.requestCount == 0 {
		r.activeDonorCount++
	}
	donor.requestCount++
	donor.reservedBytes += reservedBytes
	t.request.link.requestCount++
	t.request.link.Send(&wire.TransferRequest{
		ID: r.lastRequestID, Partition: t.partition, Required: floor, Cursor: cursor, Tier: tier,
		MaxBytes: uint32(chunkBytes), MaxFilterBytes: uint32(filterBytes), FilterCursor: uint32(r.Filters.GetNextPart(t.partition)),
		ScanID: r.Host.GetRequiredScan(t.partition), AcceptsCold: cold != nil,
	})
	return true
}

// getMaxChunkBytes applies Pacing.getChunkDuration, unless one such chunk per transfer and round trip would limit the rate.
func (r *Recipient) getMaxChunkBytes(donor *donorState) int {
	duration := max(r.Pacing.getChunkDuration(), 2*donor.link.GetRoundTrip()/time.Duration(len(r.transfers)))
	return max(int(r.Pacing.Receive.GetRate()*duration.Seconds()), minChunkBytes)
}

// hasMemoryFor reports whether donor may get a further request for byteCount. A connection's buffers hold
// one chunk, and briefly two. The others are in the network or at the donor.
func (r *Recipient) hasMemoryFor(donor *donorState, byteCount int) bool {
	if donor.requestCount == 0 {
		return r.activeDonorCount*MaxChunkBytes < r.MaxBytes
	}
	return donor.reservedBytes+byteCount <= r.MaxBytes/2
}

// HandleChunk handles a donor's reply. Its request, and so its fences, last until its entries are installed.
func (r *Recipient) HandleChunk(message *wire.TransferChunk) {
	index := slices.IndexFunc(r.requests, func(request *chunkRequest) bool { return request.id == message.ID })
	if index < 0 {
		return
	}
	request := r.requests[index]
	t, size := request.transfer, len(message.Entries)+len(message.Filter)
	r.Pacing.MarkUsed()
	r.Pacing.Receive.ChargeBytes(r.env.Now(), size-t.expectedBytes)
	r.ReceivedBytes.Add(float64(size))
	t.expectedBytes = len(message.Entries)
	request.donor.receivedBytes += size
	r.addLink(request.donor)
	chunk := acquireChunkBuffer(message)
	chunk.retainContent(request.link.Link)
	r.decodeChunk(request, chunk)
}

// decodeChunk leaves to other cores whatever needs no turn. Past MaxBytes it works in this
// turn, which keeps the connections from being read.
func (r *Recipient) decodeChunk(request *chunkRequest, chunk *chunkBuffer) {
	partition, size := request.transfer.partition, max(len(chunk.Entries)+len(chunk.Filter), chunkBufferBytes)
	var err error
	work := func() {
		err = chunk.decodeEntries(partition, keyspace.PartitionCount(len(r.byPartition)))
		r.Store.Prefault(partition)
	}
	install := workerpool.Task{
		Partition: partition,
		Start: func() bool {
			request.isInstalled = request.isPending() && chunk.Status == wire.TransferOK && r.acceptChunk(request, chunk, err)
			return request.isInstalled
		},
		Run: func() { r.Host.InstallBatch(partition, &chunk.batch, chunk.Evidence, request.fences) },
		Done: func() {
			r.decodingBytes -= size
			if request.isPending() {
				r.completeRequest(request, chunk)
			}
			chunk.release()
			r.RequestChunks()
		},
	}
	r.decodingBytes += size
	if len(chunk.Entries) > 0 && r.decodingBytes <= r.MaxBytes {
		r.env.Go(work, func() { r.Workers.Submit(install) })
		return
	}
	work()
	r.Workers.RunTasks(install)
}

// completeRequest advances the transfer of a chunk that was installed or unusable.
func (r *Recipient) completeRequest(request *chunkRequest, chunk *chunkBuffer) {
	t, now := request.transfer, r.env.Now()
	r.endRequest(request)
	switch {
	case chunk.Status == wire.TransferCold:
		// The transfer keeps its turn, so that it hears from the other donors before the report expires.
		t.coldDonors, t.coldReportedAt = append(t.coldDonors, request.donor.link), now
		if r.Host.GetRequiredScan(t.partition) == 0 { // Otherwise the donor lacks only a scan.
			t.addColdCopy(request.donor.link)
		}
		return
	case !request.isInstalled:
		t.failedDonor, t.retryAt, t.shouldYield = request.donor.link, now.Add(busyRetryDelay), true
	default:
		if lastHash := request.fences.GetLastHash(); lastHash < math.MaxUint64 && (chunk.IsLast || chunk.NextCursor > lastHash) {
			chunk.NextCursor, chunk.IsLast = lastHash+1, false // The fences have rejected the rest.
		}
		roundTrip := max(now.Sub(request.sentAt)-chunk.Wait, 0)
		request.donor.recordChunk(now, roundTrip, chunk.Wait)
		r.window.recordChunk(request.sentAt, now, roundTrip, request.donor.baseRoundTrip)
		r.recordChunkSize(request, len(chunk.Entries))
		t.resizeChunks(&chunk.TransferChunk)
		if cold := request.coldCopy; cold != nil {
			cold.cursor, cold.isComplete = chunk.NextCursor, chunk.IsLast
		} else {
			t.advance(&chunk.TransferChunk, r.Filters.IsIncomplete(t.partition))
		}
	}
	if t.phase == phaseEnded {
		r.finishTransfer(t, Received)
	}
	r.requeueTransfer(t)
}

func (r *Recipient) recordChunkSize(request *chunkRequest, byteCount int) {
	if byteCount <= request.maxBytes {
		byteCount = 0
	}
	mean := &r.oversizedBytes[request.transfer.phase]
	*mean += (byteCount - *mean) / oversizedMeanChunkCount
}

// requeueTransfer puts t before the transfers with a greater cursor. They then end together, although
// their donors differ. One that was left over would move a single chunk per round trip.
func (r *Recipient) requeueTransfer(t *Transfer) {
	r.transfers = slices.DeleteFunc(r.transfers, func(other *Transfer) bool { return other == t })
	index := slices.IndexFunc(r.transfers, func(other *Transfer) bool { return other.phase == t.phase && other.cursor > t.cursor })
	if index < 0 {
		index = len(r.transfers)
	}
	r.transfers = slices.Insert(r.transfers, index, t)
}

// acceptChunk installs the part of the filter, and reports whether the entries are usable. err is that of its decoding.
func (r *Recipient) acceptChunk(request *chunkRequest, chunk *chunkBuffer, err error) bool {
	if chunk.Evidence.LogID != request.logID || !request.fences.CanAdmit(chunk.Evidence.AsOf) {
		return false
	}
	partition := request.transfer.partition
	if err == nil {
		err = r.Filters.InstallPart(partition, chunk.Filter, request.fences.GetHashes())
	}
	if err != nil {
		r.Logger.Error("a donor sent a malformed chunk", "donor", request.donor.link.GetAddress(), "error", err)
		return false
	}
	return true
}
