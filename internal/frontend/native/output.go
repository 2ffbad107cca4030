package native

import (
	"context"
	"math"
	"net"
	"sync"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

const (
	// flushBytes is the size at which hits are written before more are looked up.
	flushBytes = 32 << 10
	// unreservedOutputBytes is the size of the hits that a connection can send
	// at a time while the budget is exhausted.
	unreservedOutputBytes = 4 << 10
	// completionInterval is the least time between a socket write and one for
	// completions, while the node holds further requests of the connection. It is
	// above the Go client's batch interval, so most completions travel with hits.
	completionInterval = 4 * time.Millisecond
	// hitsInterval is how long after a connection's hits the reply to a slow write waits
	// for the next ones. It is above the Go client's batch interval in a region of 150 nodes.
	hitsInterval = 18 * time.Millisecond
	// maxPooledBytes bounds the capacity of a pooled buffer.
	maxPooledBytes = 64 << 10
)

// bufferPool holds *[]byte, so that an idle connection holds no output buffer.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// output queues a connection's frames in the order in which they are produced,
// and writes them. Lock order: writeMutex, then mutex.
type output struct {
	server     *Server
	conn       net.Conn
	memory     *quota.Account
	wake       chan struct{}
	flushTimer *time.Timer

	// writeMutex is held during a socket write.
	writeMutex sync.Mutex
	sentStatus Status
	isDraining bool

	// mutex is never held during I/O or a call to the node, whose event loop takes it.
	mutex  sync.Mutex
	buffer *[]byte // nil when empty
	// reservedBytes is released once buffer has been written.
	reservedBytes int
	isDiscarded   bool
	// submittedCount counts the requests that the node holds.
	submittedCount int
	// isFlushDue is set while a flush is certain to follow.
	isFlushDue bool
	// flushDeadline is that of flushTimer, or zero if it does not run.
	flushDeadline time.Time
	// hitsFlushedAt is the time of the latest flush with hasHits set.
	flushedAt, hitsFlushedAt time.Time
	hasHits                  bool
	// concurrentVersions holds the versions that were queued since beginLookup.
	concurrentVersions map[keyspace.Hash]keyspace.Version
	isLookupRunning    bool
}

func newOutput(server *Server, conn net.Conn, memory *quota.Account) *output {
	return &output{server: server, conn: conn, memory: memory, wake: make(chan struct{}, 1), flushTimer: time.NewTimer(math.MaxInt64)}
}

// addReply queues a reply without a value.
func (o *output) addReply(id uint64, result frontend.Result) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.appendReply(id, &result)
}

func (o *output) addPong() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	buffer := o.getBuffer()
	*buffer = AppendFrame(*buffer, TypePong, nil)
}

func (o *output) addMap(placementMap *placement.Map) {
	if placementMap == nil {
		return
	}
	// Applications are upgraded after the fleet, and earlier clients reject this field.
	routes := *placementMap
	routes.FormerHolders = nil
	frame := AppendFrame(nil, TypeMap, &routes)
	if !o.memory.Reserve(len(frame)) {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	buffer := o.getBuffer()
	*buffer = append(*buffer, frame...)
	o.reservedBytes += len(frame)
}

// addCompletion queues the result of a submitted request, and takes over its reservation.
// isSlowWrite is true for a write that has taken over hitsInterval.
func (o *output) addCompletion(id uint64, key []byte, result *frontend.Result, reservedBytes int, isSlowWrite bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isDiscarded {
		o.memory.Release(reservedBytes)
		return
	}
	if size := max(0, maxEnvelopeBytes+len(result.Value)-reservedBytes); size == 0 || o.memory.ReserveOptional(size) {
		reservedBytes += size
	} else {
		result = &quota.Refusal
	}
	if o.isLookupRunning {
		if o.concurrentVersions == nil {
			o.concurrentVersions = make(map[keyspace.Hash]keyspace.Version)
		}
		hash := keyspace.HashKey(key)
		o.concurrentVersions[hash] = max(o.concurrentVersions[hash], result.Version)
	}
	o.appendReply(id, result)
	o.reservedBytes += reservedBytes
	o.submittedCount--
	o.scheduleFlush(isSlowWrite)
}

// scheduleFlush has the flusher write the queued completions. It requires o.mutex.
func (o *output) scheduleFlush(isSlowWrite bool) {
	if o.isFlushDue {
		return
	}
	var deadline time.Time
	if o.submittedCount > 0 {
		deadline = o.flushedAt.Add(completionInterval)
	}
	// Hits during a slow write show that other callers share the connection.
	if hitsDeadline := o.hitsFlushedAt.Add(hitsInterval); isSlowWrite && hitsDeadline.After(deadline) {
		deadline = hitsDeadline
	}
	if !deadline.IsZero() && len(*o.buffer) < flushBytes {
		if !o.flushDeadline.IsZero() && !o.flushDeadline.After(deadline) {
			return
		}
		if delay := time.Until(deadline); delay > 0 {
			o.flushDeadline = deadline
			o.flushTimer.Reset(delay)
			return
		}
	}
	o.isFlushDue = true
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// beginSubmit precedes a Submit of count requests, which a flush must follow.
func (o *output) beginSubmit(count int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.submittedCount += count
	o.isFlushDue = true
}

// beginLookup precedes the ReadLocal call whose results addHits receives.
func (o *output) beginLookup() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isLookupRunning = true
}

// addHits queues each result that is not pending. A hit whose key has had a
// higher version queued since beginLookup becomes pending instead, because the
// connection must not go backwards (I5).
func (o *output) addHits(reads []Request, results []frontend.Result) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	size := 0
	for index := range results {
		result := &results[index]
		if o.concurrentVersions != nil && o.concurrentVersions[keyspace.HashKey(reads[index].Key)] > result.Version {
			result.Status = frontend.StatusPending
		}
		if result.Status != frontend.StatusPending {
			size += maxEnvelopeBytes + len(result.Value)
		}
	}
	o.isLookupRunning, o.concurrentVersions = false, nil
	o.hasHits = o.hasHits || size > 0
	isReserved := size > 0 && o.memory.Reserve(size)
	if isReserved {
		o.reservedBytes += size
	}
	for index := range results {
		result := &results[index]
		if result.Status == frontend.StatusPending {
			continue
		}
		if !isReserved && o.countUnreservedBytes()+len(result.Value) > unreservedOutputBytes {
			*result = quota.Refusal
		}
		o.appendReply(reads[index].ID, result)
	}
}

// isFull reports whether the caller must flush before it adds more.
func (o *output) isFull() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.buffer != nil && (len(*o.buffer) >= flushBytes || o.countUnreservedBytes() >= unreservedOutputBytes)
}

// countUnreservedBytes requires o.mutex.
func (o *output) countUnreservedBytes() int { return len(*o.getBuffer()) - o.reservedBytes }

// getBuffer requires o.mutex.
func (o *output) getBuffer() *[]byte {
	if o.buffer == nil {
		o.buffer = bufferPool.Get().(*[]byte)
	}
	return o.buffer
}

// appendReply requires o.mutex.
func (o *output) appendReply(id uint64, result *frontend.Result) {
	buffer := o.getBuffer()
	*buffer = appendReply(*buffer, id, result)
}

// runFlusher writes completions until stop is closed, and drains once ctx ends.
func (o *output) runFlusher(ctx context.Context, stop <-chan struct{}) {
	for shutdown := ctx.Done(); ; {
		select {
		case <-stop:
			return
		case <-o.wake:
		case <-o.flushTimer.C:
		case <-shutdown:
			shutdown = nil
			timer := time.AfterFunc(o.server.drainTimeout, func() { _ = o.conn.Close() })
			defer timer.Stop()
			o.writeMutex.Lock()
			o.isDraining = true
			o.writeMutex.Unlock()
		}
		_ = o.flush() // A failure closes the connection, which the input reports.
	}
}

// flush writes the status, if it has changed, and then the queued frames.
func (o *output) flush() error {
	o.writeMutex.Lock()
	defer o.writeMutex.Unlock()
	o.mutex.Lock()
	buffer, reservedBytes := o.buffer, o.reservedBytes
	o.buffer, o.reservedBytes, o.isFlushDue = nil, 0, false
	if buffer != nil {
		o.flushedAt = time.Now()
	}
	if o.hasHits {
		o.hasHits, o.hitsFlushedAt = false, o.flushedAt
	}
	if !o.flushDeadline.IsZero() {
		o.flushDeadline = time.Time{}
		o.flushTimer.Stop()
	}
	o.mutex.Unlock()
	defer o.memory.Release(reservedBytes)

	if status := o.getStatus(); status != o.sentStatus {
		o.sentStatus = status
		if err := o.write(AppendFrame(nil, TypeStatus, &o.sentStatus)); err != nil {
			return err
		}
	}
	if buffer == nil {
		return nil
	}
	err := o.write(*buffer)
	if cap(*buffer) <= maxPooledBytes {
		*buffer = (*buffer)[:0]
		bufferPool.Put(buffer)
	}
	return err
}

// getStatus requires o.writeMutex.
func (o *output) getStatus() Status {
	status := Status{IsReady: o.server.node.IsReady(), IsDraining: o.isDraining, Warming: o.server.node.GetWarmingPartitions()}
	if placementMap := o.server.node.GetPlacement(); placementMap != nil {
		status.MapEpoch = placementMap.Epoch
	}
	return status
}

func (o *output) writeHello() error {
	o.writeMutex.Lock()
	defer o.writeMutex.Unlock()
	o.sentStatus = o.getStatus()
	return o.write(AppendFrame(nil, TypeHello, &Hello{Member: o.server.node.GetMember(), Status: o.sentStatus}))
}

// writeFailure sends reason, if the client still reads, and closes the connection.
func (o *output) writeFailure(reason string) {
	o.writeMutex.Lock()
	defer o.writeMutex.Unlock()
	_ = o.write(AppendFrame(nil, TypeFailure, &FailureError{Reason: reason}))
	_ = o.conn.Close()
}

// write requires o.writeMutex. It closes the connection if it fails.
func (o *output) write(data []byte) error {
	_ = o.conn.SetWriteDeadline(time.Now().Add(o.server.transferTimeout)) // Write reports a closed connection.
	_, err := o.conn.Write(data)
	if err != nil {
		_ = o.conn.Close()
	}
	return err
}

// discard releases the queued frames. Later completions are dropped.
func (o *output) discard() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.memory.Release(o.reservedBytes)
	o.buffer, o.reservedBytes, o.isDiscarded = nil, 0, true
}
