package cache

import (
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/rpc"
	"example.com/lodestar/internal/wire"
)

const (
	maxChunkBytes = 256 << 10
	// maxChunkDuration bounds a chunk by the transfer rate, so that lookups on a
	// slow link do not queue behind it.
	maxChunkDuration = 20 * time.Millisecond
	// A chunk is scanned in steps that the transfer rate paces, so that reads run between
	// them. A step of minScanStepBytes holds about one leaf of the store's index.
	minScanStepBytes = 64 << 10
	// maxChunksPerTurn bounds the time for which a donor delays other events.
	maxChunksPerTurn = 2
	// maxRateCredit is how long unused rate carries over, which covers a late timer.
	maxRateCredit      = 2 * time.Millisecond
	maxQueuedTransfers = 1024
	// donorLogTimeout is how long a request waits for the log to reach its required index.
	donorLogTimeout = time.Second
)

// donor answers transfer requests at a limited rate, so that they yield to reads.
type donor struct {
	queue []queuedTransfer
	// busyUntil is when the bytes sent so far have been paid for at the transfer rate.
	busyUntil clock.Instant
	// isDeferred and isTimerSet each mean that a call of serveTransfers is pending.
	isDeferred, isTimerSet bool
	// chunk, entries and unreadEntries hold the latest scan, whose number is scanID.
	scanID                 uint64
	chunk                  wire.TransferChunk
	entries, unreadEntries []byte
}

type queuedTransfer struct {
	wire.TransferRequest
	conn       rpc.Conn
	receivedAt clock.Instant
	// scanID is 0 until the first step of the request's scan.
	scanID uint64
}

func (n *Node) handleTransferRequest(conn rpc.Conn, request *wire.TransferRequest) {
	if int(request.Partition) >= len(n.partitions) || len(n.donor.queue) >= maxQueuedTransfers {
		conn.Send(&wire.TransferChunk{ID: request.ID, Status: wire.TransferBusy})
		return
	}
	d, queued := &n.donor, queuedTransfer{TransferRequest: *request, conn: conn, receivedAt: n.env.Now()}
	// A recipient has one request per partition, so it has abandoned an earlier one.
	isAbandoned := func(other queuedTransfer) bool { return other.conn == conn && other.Partition == request.Partition }
	if index := slices.IndexFunc(d.queue, isAbandoned); index >= 0 {
		d.queue[index] = queued
	} else {
		d.queue = append(d.queue, queued)
	}
	n.deferTransfers()
	n.scheduleTick()
}

// deferTransfers serves the queue once, at the end of this turn.
func (n *Node) deferTransfers() {
	if d := &n.donor; len(d.queue) > 0 && !d.isDeferred {
		d.isDeferred = true
		n.env.Defer(func() {
			d.isDeferred = false
			n.serveTransfers()
		})
	}
}

func (n *Node) serveTransfers() {
	d, now := &n.donor, n.env.Now()
	d.busyUntil = max(d.busyUntil, now.Add(-maxRateCredit))
	sentCount, hasReadyRequest := 0, false
	d.queue = removeIf(d.queue, func(request *queuedTransfer) bool {
		p := &n.partitions[request.Partition]
		isBehind := n.getCompleteThrough(p) < request.Required.Index
		status := wire.TransferBusy
		switch {
		case !n.isStarted || request.Required.LogID != n.log.id || p.isRestoring() || p.state == stateUnfollowed:
		case !p.isWarm:
			status = wire.TransferCold
		case isBehind && now.Sub(request.receivedAt) > donorLogTimeout:
		case request.conn.GetBufferedBytes() > n.options.Memory.PeerBytes/2:
		case isBehind || d.busyUntil > now || sentCount == maxChunksPerTurn:
			hasReadyRequest = hasReadyRequest || !isBehind
			return false
		default:
			if !n.advanceScan(p, request) {
				sentCount, hasReadyRequest = maxChunksPerTurn, true
				return false
			}
			sentCount++
			n.sendChunk(p, request)
			return true
		}
		request.conn.Send(&wire.TransferChunk{ID: request.ID, Status: status})
		return true
	})
	if hasReadyRequest && !d.isTimerSet {
		d.isTimerSet = true
		n.env.After(max(d.busyUntil.Sub(now), 0), func() {
			d.isTimerSet = false
			n.serveTransfers()
		})
	}
}

// advanceScan adds to the chunk of request what the transfer rate allows. It restarts
// the chunk if another request has used the buffers since the previous step.
func (n *Node) advanceScan(p *partition, request *queuedTransfer) (isComplete bool) {
	d, rate := &n.donor, float64(n.options.TransferRate)
	chunk := &d.chunk
	evidence := wire.Evidence{LogID: n.log.id, WrittenAt: n.getFloor(p), AsOf: n.getCompleteThrough(p)}
	if request.scanID == 0 || request.scanID != d.scanID {
		d.scanID++
		request.scanID, d.entries, d.unreadEntries = d.scanID, d.entries[:0], d.unreadEntries[:0]
		*chunk = wire.TransferChunk{ID: request.ID, Status: wire.TransferOK, Evidence: evidence, NextCursor: request.Cursor}
	}
	// I2: the evidence must hold for the entries of every step.
	chunk.Evidence.WrittenAt = max(chunk.Evidence.WrittenAt, evidence.WrittenAt)
	chunk.Evidence.AsOf = min(chunk.Evidence.AsOf, evidence.AsOf)

	previousBytes := len(d.entries) + len(d.unreadEntries)
	maxBytes := min(maxChunkBytes, int(request.MaxBytes), int(rate*maxChunkDuration.Seconds()))
	stepBytes := min(maxBytes-previousBytes, max(minScanStepBytes, int(rate*n.env.Now().Sub(d.busyUntil).Seconds())))
	chunk.NextCursor, chunk.IsLast = n.store.ScanByUsage(p.id, chunk.NextCursor, request.IsHotOnly, stepBytes, &d.entries, &d.unreadEntries)
	size := len(d.entries) + len(d.unreadEntries)
	n.chargeTransfer(size - previousBytes)
	return chunk.IsLast || size == previousBytes || previousBytes+stepBytes == maxBytes || maxBytes-size < minScanStepBytes
}

// sendChunk sends the chunk that advanceScan has completed.
func (n *Node) sendChunk(p *partition, request *queuedTransfer) {
	d := &n.donor
	chunk := d.chunk
	chunk.Wait, chunk.HotBytes = n.env.Now().Sub(request.receivedAt), uint32(len(d.entries))
	d.entries = append(d.entries, d.unreadEntries...)
	chunk.Entries = d.entries
	if filter := p.filter.Load(); filter != nil {
		if chunk.FilterBytes = uint32(filter.GetBytes()); chunk.FilterBytes <= request.MaxFilterBytes {
			chunk.Filter = encodeFilter(p)
		}
	}
	request.conn.Send(&chunk)
	n.chargeTransfer(len(chunk.Filter))
	n.metrics.transferSentBytes.Add(float64(len(chunk.Entries) + len(chunk.Filter)))
}

// chargeTransfer delays the donor's next step by the duration of size bytes at the transfer rate.
func (n *Node) chargeTransfer(size int) {
	n.donor.busyUntil = n.donor.busyUntil.Add(time.Duration(size) * time.Second / time.Duration(n.options.TransferRate))
}
