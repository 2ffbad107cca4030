package cache

import (
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

const (
	maxChunkBytes = 256 << 10
	// maxChunkDuration bounds a chunk by the transfer rate, so that lookups on a
	// slow link do not queue behind it.
	maxChunkDuration = 20 * time.Millisecond
	// maxChunksPerTurn bounds the time for which a donor delays other events.
	maxChunksPerTurn   = 2
	maxQueuedTransfers = 1024
	// donorLogTimeout is how long a request waits for the log to reach its required index.
	donorLogTimeout = time.Second
)

// donor answers transfer requests at the rate of pacing.send, so that they yield to reads.
type donor struct {
	queue []queuedTransfer
	// isDeferred and isTimerSet each mean that a call of serveTransfers is pending.
	isDeferred, isTimerSet bool
	entries, unreadEntries []byte
}

type queuedTransfer struct {
	wire.TransferRequest
	conn       rpc.Conn
	receivedAt clock.Instant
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
	if len(d.queue) == 0 {
		return
	}
	pacer := &n.usePacing().send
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
		case isBehind || pacer.GetWait(now) > 0 || sentCount == maxChunksPerTurn:
			hasReadyRequest = hasReadyRequest || !isBehind
			return false
		default:
			sentCount++
			n.sendChunk(p, request)
			return true
		}
		request.conn.Send(&wire.TransferChunk{ID: request.ID, Status: status})
		return true
	})
	if hasReadyRequest && !d.isTimerSet {
		d.isTimerSet = true
		n.env.After(pacer.GetWait(now), func() {
			d.isTimerSet = false
			n.serveTransfers()
		})
	}
}

func (n *Node) sendChunk(p *partition, request *queuedTransfer) {
	d, pacer := &n.donor, &n.pacing.send
	chunk := wire.TransferChunk{
		ID: request.ID, Status: wire.TransferOK, Wait: n.env.Now().Sub(request.receivedAt),
		Evidence: wire.Evidence{LogID: n.log.id, WrittenAt: n.getFloor(p), AsOf: n.getCompleteThrough(p)},
	}
	maxBytes := min(maxChunkBytes, int(request.MaxBytes), int(pacer.GetRate()*maxChunkDuration.Seconds()))
	d.entries, d.unreadEntries = d.entries[:0], d.unreadEntries[:0]
	chunk.NextCursor, chunk.IsLast = n.store.ScanByUsage(p.id, request.Cursor, request.IsHotOnly, maxBytes, &d.entries, &d.unreadEntries)
	chunk.HotBytes = uint32(len(d.entries))
	d.entries = append(d.entries, d.unreadEntries...)
	chunk.Entries = d.entries
	if filter := p.filter.Load(); filter != nil {
		if chunk.FilterBytes = uint32(filter.GetBytes()); chunk.FilterBytes <= request.MaxFilterBytes {
			chunk.Filter = encodeFilter(p)
		}
	}
	request.conn.Send(&chunk)
	size := len(chunk.Entries) + len(chunk.Filter)
	pacer.ChargeBytes(n.env.Now(), size)
	n.metrics.transferSentBytes.Add(float64(size))
}
