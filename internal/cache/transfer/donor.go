package transfer

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/cache/filters"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/cache/workerpool"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// MaxChunkBytes bounds a chunk's entries, unless one entry is larger.
	MaxChunkBytes = 256 << 10
	// maxChunkDuration bounds a chunk by the transfer rate, so that lookups on a
	// slow link do not queue behind it.
	maxChunkDuration = 20 * time.Millisecond
	// minPacedChunkBytes lets a partition reach the lowest configurable rate, 1 KiB/s, at a round trip of 250 ms.
	minPacedChunkBytes = 256
	// A turn starts no further section after chunksPerTurn chunks, which bounds the time for which a donor delays other events.
	chunksPerTurn     = 2
	maxQueuedRequests = 1024
	// donorLogTimeout is how long a request waits for the log to reach its required index. It exceeds any hold of an invalidation.
	donorLogTimeout = freshness.Bound
)

// DonorOptions connects a Donor to its node.
type DonorOptions struct {
	Store   *store.Store
	Filters *filters.Set
	Pacing  *Pacing
	Workers *workerpool.Pool
	// DescribePartition returns whether the node can donate a partition, and the evidence of its entries.
	DescribePartition func(keyspace.Partition, wire.ScanID) (wire.TransferStatus, wire.Evidence)
	// CanSendChunk bounds the output to all recipients.
	CanSendChunk func(rpc.Conn) bool
	// MaxUnsentBytes bounds the chunks that are being filled or compressed.
	MaxUnsentBytes int
	SentBytes      prometheus.Counter
}

// Donor answers transfer requests at the rate of its Pacing, so that they yield to reads.
type Donor struct {
	DonorOptions
	env   rpc.Env
	queue []queuedRequest
	// isDeferred and isTimerSet each mean that a call of ServeRequests is pending.
	isDeferred, isTimerSet bool
	compression            compressionPolicy
	// compressingCount chunks are being compressed outside the turns.
	compressingCount int
}

type queuedRequest struct {
	wire.TransferRequest
	conn       rpc.Conn
	receivedAt clock.Instant
}

// NewDonor returns an idle donor.
func NewDonor(env rpc.Env, options DonorOptions) *Donor {
	return &Donor{DonorOptions: options, env: env}
}

// CountRequests returns the number of requests that wait for ServeRequests.
func (d *Donor) CountRequests() int { return len(d.queue) }

// HandleRequest queues a request.
func (d *Donor) HandleRequest(conn rpc.Conn, request *wire.TransferRequest) {
	if len(d.queue) >= maxQueuedRequests {
		conn.Send(&wire.TransferChunk{ID: request.ID, Status: wire.TransferBusy})
		return
	}
	queued := queuedRequest{TransferRequest: *request, conn: conn, receivedAt: d.env.Now()}
	// A recipient has one request per partition, so it has abandoned an earlier one.
	isAbandoned := func(other queuedRequest) bool { return other.conn == conn && other.Partition == request.Partition }
	if index := slices.IndexFunc(d.queue, isAbandoned); index >= 0 {
		d.queue[index] = queued
	} else {
		d.queue = append(d.queue, queued)
	}
	d.DeferRequests()
}

// DeferRequests serves the queue once, together with the requests of the turns that are now waiting.
func (d *Donor) DeferRequests() {
	if len(d.queue) > 0 && !d.isDeferred {
		d.isDeferred = true
		d.env.DeferBatch(func() {
			d.isDeferred = false
			d.ServeRequests()
		})
	}
}

// ServeRequests answers the requests that the log and the rate allow.
func (d *Donor) ServeRequests() {
	if len(d.queue) == 0 {
		return
	}
	d.Pacing.MarkUsed()
	hasReadyRequest := true
	for chunkCount := 0; hasReadyRequest && chunkCount < chunksPerTurn; {
		var tasks []workerpool.Task
		startedAfter := d.env.GetTurnDuration()
		if tasks, hasReadyRequest = d.takeRequests(); len(tasks) == 0 {
			break
		}
		d.Workers.RunTasks(tasks...)
		d.Pacing.recordSendWork(startedAfter)
		chunkCount += len(tasks)
	}
	if hasReadyRequest && !d.isTimerSet {
		d.isTimerSet = true
		d.env.After(d.Pacing.GetSendWait(d.env.Now()), func() {
			d.isTimerSet = false
			d.ServeRequests()
		})
	}
}

// takeRequests refuses the requests that the node cannot serve, and returns at most one task
// per worker for the others. It reports whether any that it leaves waits only for its turn.
func (d *Donor) takeRequests() (tasks []workerpool.Task, hasReadyRequest bool) {
	var busyWorkers workerpool.Set
	now, waiting := d.env.Now(), d.queue[:0]
	for _, request := range d.queue {
		status, evidence := d.DescribePartition(request.Partition, request.ScanID)
		isBehind := evidence.AsOf < request.Required.Index
		chunk := wire.TransferChunk{ID: request.ID, Status: wire.TransferBusy}
		switch {
		case request.Required.LogID != evidence.LogID:
		case status != wire.TransferOK && (status != wire.TransferCold || !request.AcceptsCold):
			chunk.Status = status
		case isBehind && now.Sub(request.receivedAt) > donorLogTimeout:
		case !d.CanSendChunk(request.conn):
		case isBehind || d.compressingCount*chunkBufferBytes > d.MaxUnsentBytes:
			waiting = append(waiting, request)
			continue
		case d.Pacing.GetSendWait(now) > 0 || (d.compressingCount+len(tasks))*chunkBufferBytes > d.MaxUnsentBytes || !d.Workers.AddWorker(&busyWorkers, request.Partition):
			hasReadyRequest = true
			waiting = append(waiting, request)
			continue
		default:
			chunk.Status, chunk.Evidence, chunk.Wait = wire.TransferOK, evidence, now.Sub(request.receivedAt)
			tasks = append(tasks, d.planChunk(acquireChunkBuffer(&chunk), request))
			continue
		}
		request.conn.Send(&chunk)
	}
	clear(d.queue[len(waiting):])
	d.queue = waiting
	return tasks, hasReadyRequest
}

// planChunk charges the rate for a full chunk at once, so that one section does not exceed it either.
func (d *Donor) planChunk(chunk *chunkBuffer, request queuedRequest) workerpool.Task {
	ratio := d.compression.getExpectedRatio()
	pacedBytes := int(d.Pacing.Send.GetRate() * maxChunkDuration.Seconds() * ratio)
	maxBytes := min(MaxChunkBytes, int(request.MaxBytes), max(pacedBytes, minPacedChunkBytes))
	chargedBytes := int(float64(maxBytes) / ratio)
	d.Pacing.Send.ChargeBytes(d.env.Now(), chargedBytes)
	return workerpool.Task{
		Partition: request.Partition,
		Run:       func() { d.fillChunk(chunk, &request, maxBytes) },
		Done: func() {
			if request.Tier != wire.TierAll && !chunk.IsLast {
				// Such a scan reads the index of many times the entries that it returns, and costs about as much as a full chunk.
				d.Pacing.Send.ChargeBytes(d.env.Now(), max(min(MaxChunkBytes, pacedBytes)-len(chunk.Entries), 0))
			}
			d.sendChunk(chunk, request.conn, chargedBytes)
		},
	}
}

// sendChunk sends chunk in this turn or, after compressing it, in a later one.
func (d *Donor) sendChunk(chunk *chunkBuffer, conn rpc.Conn, chargedBytes int) {
	if !d.compression.shouldCompress(len(chunk.Entries)) {
		d.finishChunk(chunk, conn, chargedBytes)
		return
	}
	expectedBytes := int(float64(len(chunk.Entries))/d.compression.getExpectedRatio()) + len(chunk.Filter)
	d.Pacing.Send.ChargeBytes(d.env.Now(), expectedBytes-chargedBytes)
	d.compressingCount++
	d.env.Go(chunk.compressEntries, func() {
		d.compressingCount--
		d.compression.recordAttempt(chunk)
		d.finishChunk(chunk, conn, expectedBytes)
		d.DeferRequests()
	})
}

// finishChunk sends and releases a chunk, of which the rate has been charged chargedBytes.
func (d *Donor) finishChunk(chunk *chunkBuffer, conn rpc.Conn, chargedBytes int) {
	size := len(chunk.Entries) + len(chunk.Filter)
	d.Pacing.MarkUsed()
	d.Pacing.Send.ChargeBytes(d.env.Now(), size-chargedBytes)
	d.SentBytes.Add(float64(size))
	chunk.send(conn)
}

// fillChunk adds the entries and the part of the filter that request asks for. It runs in a section of the workers.
func (d *Donor) fillChunk(chunk *chunkBuffer, request *queuedRequest, maxBytes int) {
	chunk.plain, chunk.NextCursor, chunk.IsLast = d.Store.Scan(request.Partition, request.Cursor, request.Tier, maxBytes, chunk.plain[:0])
	chunk.Entries = chunk.plain
	if filter := d.Filters.GetFilter(request.Partition); filter != nil {
		chunk.FilterBytes = uint32(min(filter.GetBytes(), existence.MaxBytes))
		if first := existence.Cursor(request.FilterCursor); chunk.FilterBytes <= request.MaxFilterBytes && first < existence.EndCursor {
			chunk.Filter, _ = filter.AppendPart(nil, first, existence.MaxBytes)
		}
	}
}
