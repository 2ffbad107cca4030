package native

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/multiplex"
)

const (
	// flushBytes is the size at which hits are written before more are looked up.
	flushBytes = 32 << 10
	// unreservedOutputBytes is the size of the hits that a connection can send
	// at a time while the limit is exhausted.
	unreservedOutputBytes = 4 << 10
	// completionInterval is the least time between a socket write and one for
	// completions, while the node holds further requests of the connection. It is
	// above the router's least batch interval, so most completions travel with hits.
	completionInterval = 4 * time.Millisecond
	// hitsInterval is how long after a connection's hits the reply to a slow write waits
	// for the next ones. It is above the router's batch interval in a region of 150 nodes.
	hitsInterval = 18 * time.Millisecond
	// maxPageHold is how long a page's first results wait for its last. It covers a read in another region.
	maxPageHold = flow.LatencyTarget / 2
	// maxPooledBytes bounds the capacity of a pooled buffer.
	maxPooledBytes = 64 << 10
)

// bufferPool holds *[]byte, so that an idle connection holds no output buffer.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func recycleBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBytes {
		*buffer = (*buffer)[:0]
		bufferPool.Put(buffer)
	}
}

// page is a frame of reads whose results are written together, or at dueAt.
type page struct {
	dueAt time.Time
	// submittedCount belongs to the input. output.endPage adds it to pendingCount, which output.mutex guards.
	submittedCount, pendingCount int
}

func newPage(now time.Time, timeout time.Duration) *page {
	if timeout == 0 {
		timeout = maxTimeout
	}
	return &page{dueAt: now.Add(min(maxPageHold, timeout/2))}
}

// output queues a connection's frames in the order in which they are produced,
// and decides when they are due.
type output struct {
	stream  multiplex.Stream
	memory  *quota.Account
	version Version
	getTime func() time.Time
	senders *senderCounter
	// isFull is true if the connection must flush before it adds more.
	isFull atomic.Bool

	// mutex is never held during I/O or a call to the node, whose event loop takes it.
	mutex       sync.Mutex
	buffer      *[]byte // nil when empty
	results     resultsEncoder
	hasEvidence bool
	// reservedBytes is released once buffer has been written.
	reservedBytes int
	isDiscarded   bool
	// submittedCount counts the requests that the node or dropped holds.
	submittedCount int
	// dropped holds the reads whose values were overtaken or did not fit in memory. reloadCount counts those of the latter that the node holds again.
	dropped     []*submission
	reloadCount int
	// dueAt is zero if nothing waits for a flush.
	dueAt, flushedAt, hitsAddedAt time.Time
	order                         replyOrder
}

func (o *output) enableEvidence() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.hasEvidence = true
}

// addReply queues a reply without a value.
func (o *output) addReply(id uint64, result *frontend.Result, now time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.appendReply(id, result)
	o.advanceDueTime(now)
}

// addFrame queues a frame, unless it has a body for which there is no memory.
func (o *output) addFrame(frameType Type, body wire.Coder, now time.Time) {
	frame, reservedBytes := []byte{0, 0, 0, 0, byte(frameType)}, 0
	if body != nil {
		frame = AppendFrame(nil, frameType, body)
		reservedBytes = len(frame)
	}
	if body != nil && !o.memory.Reserve(reservedBytes) {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	buffer := o.getBuffer()
	o.results.finishFrame(*buffer)
	*buffer = append(*buffer, frame...)
	o.reservedBytes += reservedBytes
	o.advanceDueTime(now)
}

// addCompletion queues the result of a submitted request, and takes over its reservation.
// It returns false if it has dropped the value instead, and kept s for reloadValues. children is nil unless the value is a bundle.
func (o *output) addCompletion(s *submission, result *frontend.Result, children []keyDigest) (hasEnded bool) {
	key := digestKey(s.Key)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isDiscarded {
		s.memory.Release(s.reservedBytes)
		return true
	}
	if s.missingBytes > 0 {
		o.reloadCount--
		o.stream.Wake()
	}
	isRead := s.Operation == frontend.OperationRead
	if isRead && o.order.isOvertaken(key, result) {
		o.endRepeat(s, key)
		o.repeatRead(s, key, result)
		return false
	}
	if isRead && o.order.repeats != nil {
		defer o.endRepeat(s, key)
	}
	if s.memory != o.memory {
		s.memory.Release(s.reservedBytes)
		s.memory, s.reservedBytes = o.memory, requestBytes
		o.memory.Overdraw(requestBytes)
	}
	if size := max(0, maxEnvelopeBytes+len(result.Value)-s.reservedBytes); size == 0 || o.memory.ReserveRequest(size) {
		s.reservedBytes += size
	} else if isRead {
		s.missingBytes, o.dropped = size, append(o.dropped, s)
		o.stream.Wake()
		return false
	} else {
		result.WrittenKind, result.Value = keyspace.KindInvalidated, nil
	}
	if !s.ReturnsState {
		result.WrittenKind = 0 // A client before Version3 cannot decode it.
	}
	if children != nil {
		result.Value = o.orderBundle(result.Value, children)
	}
	if isRead || !o.holdAcknowledgement(s, key, result) {
		o.queueCompletion(s, key, result)
	}
	return true
}

// queueCompletion requires o.mutex.
func (o *output) queueCompletion(s *submission, key keyDigest, result *frontend.Result) {
	o.order.recordCompletion(key, result)
	if s.Operation == frontend.OperationRead {
		o.order.unwatchKey(key)
	}
	o.appendReply(s.id, result)
	o.reservedBytes += s.reservedBytes
	o.submittedCount--
	if s.page != nil {
		s.page.pendingCount--
	}
	if o.advanceDueTime(o.computeDueTime(s)) {
		o.stream.Wake()
	}
}

// computeDueTime returns when the reply to a completed request must be written. It requires o.mutex.
func (o *output) computeDueTime(s *submission) time.Time {
	dueAt := s.startedAt
	switch {
	case len(*o.buffer) >= flushBytes:
		return dueAt
	case s.page != nil && s.page.pendingCount != 0:
		return s.page.dueAt
	case o.submittedCount > 0 && !o.flushedAt.IsZero():
		dueAt = o.flushedAt.Add(completionInterval)
	}
	// Hits during a slow write show that other callers share the connection.
	nextHitsAt := o.hitsAddedAt.Add(max(hitsInterval, min(o.senders.getSpacing(), MaxRoundInterval)*4/3))
	if s.Operation != frontend.OperationRead && o.getTime().Sub(s.startedAt) > hitsInterval && nextHitsAt.After(dueAt) {
		return nextHitsAt
	}
	return dueAt
}

// advanceDueTime follows each addition, and reports whether dueAt is the earliest so far. It requires o.mutex.
func (o *output) advanceDueTime(dueAt time.Time) bool {
	if o.buffer == nil {
		return false
	}
	if len(*o.buffer) >= flushBytes || o.countUnreservedBytes() >= unreservedOutputBytes {
		o.isFull.Store(true)
	}
	isEarliest := o.dueAt.IsZero() || dueAt.Before(o.dueAt)
	if isEarliest {
		o.dueAt = dueAt
	}
	return isEarliest
}

func (o *output) getDueTime() time.Time {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.dueAt
}

// endPage follows the last read of a page.
func (o *output) endPage(ended *page, now time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	ended.pendingCount += ended.submittedCount
	if ended.pendingCount == 0 {
		o.advanceDueTime(now)
	}
}

// beginSubmit precedes the first Submit of requests.
func (o *output) beginSubmit(requests []*frontend.Request) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.submittedCount += len(requests)
	for _, request := range requests {
		if request.Operation == frontend.OperationRead {
			o.order.watchKey(digestKey(request.Key))
		}
	}
}

// beginLookup precedes the ReadLocal call whose results addHits receives.
func (o *output) beginLookup() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.order.isLookupRunning = true
}

// addHits queues each result that is not pending. A hit that is overtaken
// becomes pending instead. current is nil outside a page.
func (o *output) addHits(reads []Request, results []frontend.Result, current *page, now time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	size := 0
	for index := range results {
		result := &results[index]
		if o.order.table != nil && result.Status == frontend.StatusOK && !o.order.recordReply(digestKey(reads[index].Key), result) {
			result.Status = frontend.StatusPending
		}
		if result.Status != frontend.StatusPending {
			size += maxEnvelopeBytes + len(result.Value)
		}
	}
	o.order.endLookup()
	if size == 0 {
		return
	}
	isReserved := o.memory.Reserve(size)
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
	o.hitsAddedAt = now
	if current != nil {
		now = current.dueAt
	}
	o.advanceDueTime(now)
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
	*buffer = o.results.appendResult(*buffer, id, result, o.hasEvidence)
}

// takeFrames returns the queued frames, or nil, with the memory that is reserved for them.
func (o *output) takeFrames(now time.Time) (buffer *[]byte, reservedBytes int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	buffer, reservedBytes = o.buffer, o.reservedBytes
	if buffer != nil {
		o.results.finishFrame(*buffer)
		o.flushedAt = now
	}
	o.buffer, o.reservedBytes, o.dueAt = nil, 0, time.Time{}
	o.isFull.Store(false)
	return buffer, reservedBytes
}

// discard releases the queued frames. Later completions are dropped.
func (o *output) discard() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.memory.Release(o.reservedBytes)
	for _, s := range o.dropped {
		s.memory.Release(s.reservedBytes)
	}
	for _, queue := range o.order.repeats {
		for _, entry := range queue {
			if entry.acknowledgement != nil {
				o.memory.Release(entry.submission.reservedBytes)
			}
		}
	}
	o.buffer, o.reservedBytes, o.dropped, o.order.repeats, o.isDiscarded = nil, 0, nil, nil, true
}
