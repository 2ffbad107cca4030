package resp

import (
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/multiplex"
)

const (
	// maxOutputBytes holds the largest value.
	maxOutputBytes = keyspace.MaxValueBytes + maxPooledBytes
	// maxTurnBytes of output end a turn, so that other connections get theirs.
	maxTurnBytes = 256 << 10
	// maxHeldBytes is a pooled size that holds a page.
	maxHeldBytes = queueChunkBytes
)

// output collects a turn's replies in its loop's buffer, and writes them to the stream.
// Once the stream cannot send them it is blocked, and its users add no further reply.
type output struct {
	stream  multiplex.Stream
	account *quota.Account
	// buffer never grows: writers check its free capacity or flush it. It is nil between turns.
	buffer []byte
	// held, unless nil, precedes buffer.
	held      *buffer
	heldUntil time.Time
	// flushedBytes have left buffer in this turn.
	flushedBytes int
	// unsentBytes is what the stream has kept, and reservedBytes the memory that it holds for that.
	unsentBytes, reservedBytes int
	// hasProgressed is true if the client has read since takeProgress.
	hasProgressed bool
	// isTruncated is true once a reply that has begun cannot be completed. Nothing may follow it.
	isTruncated bool
	err         error
}

func (o *output) getFreeBytes() int { return cap(o.buffer) - len(o.buffer) }

func (o *output) isBlocked() bool { return o.unsentBytes > 0 || o.err != nil }

func (o *output) isTurnOver() bool { return o.flushedBytes+len(o.buffer) >= maxTurnBytes }

func (o *output) borrowBuffer(loan []byte) {
	o.buffer, o.flushedBytes = loan[:0:min(cap(loan), getLoanBytes(o.account))], 0
}

// returnBuffer ends a turn, and reports whether it sent any output. Small
// output waits for up to maxDelay, to share a write with that of later turns.
func (o *output) returnBuffer(maxDelay time.Duration) bool {
	if maxDelay == 0 || !o.hold(maxDelay) {
		o.flush()
	}
	o.buffer = nil
	return o.flushedBytes > 0
}

// hold moves buffer to held, or reports false if the output is due.
func (o *output) hold(maxDelay time.Duration) bool {
	if o.held == nil {
		if len(o.buffer) == 0 || len(o.buffer) > maxHeldBytes || !o.account.ReserveOptional(maxHeldBytes) {
			return false
		}
		o.held, o.heldUntil = allocateBuffer(o.account, maxHeldBytes), time.Now().Add(maxDelay)
	}
	delay := time.Until(o.heldUntil)
	if delay <= 0 || !o.moveToHeld() {
		return false
	}
	o.stream.WakeAfter(delay)
	return true
}

func (o *output) moveToHeld() bool {
	if len(o.held.bytes)+len(o.buffer) > maxHeldBytes {
		return false
	}
	o.held.bytes, o.buffer = append(o.held.bytes, o.buffer...), o.buffer[:0]
	return true
}

// write appends data. If that is larger than the buffer, the caller has reserved it and releases it next.
func (o *output) write(data []byte) {
	o.makeRoom(len(data))
	if len(data) > cap(o.buffer) {
		o.writeStream(data)
	} else {
		o.buffer = append(o.buffer, data...)
	}
}

func (o *output) writeFailure(result *frontend.Result) {
	o.makeRoom(resultFramingBytes + len(result.Reason))
	o.write(appendFailure(o.buffer[len(o.buffer):], result))
}

// makeRoom flushes unless size bytes are free. An empty buffer holds at least inlineBufferBytes.
func (o *output) makeRoom(size int) {
	if size > o.getFreeBytes() {
		o.flush()
	}
}

func (o *output) flush() {
	if o.held != nil {
		o.moveToHeld()
		o.writeStream(o.held.bytes)
		o.held.recycle()
		o.held = nil
	}
	if len(o.buffer) > 0 {
		o.writeStream(o.buffer)
		o.buffer = o.buffer[:0]
	}
}

func (o *output) writeStream(data []byte) {
	if o.err == nil {
		o.err = o.stream.Write(data)
	}
	o.flushedBytes += len(data)
	o.unsentBytes = o.stream.GetUnsentBytes()
	if o.unsentBytes > o.reservedBytes {
		o.account.Overdraw(o.unsentBytes - o.reservedBytes)
		o.reservedBytes = o.unsentBytes
	}
}

// checkUnsent learns what the stream has sent since the last turn. The caller releases sentBytes.
func (o *output) checkUnsent() (sentBytes int) {
	if o.reservedBytes == 0 {
		return 0
	}
	unsentBytes := o.stream.GetUnsentBytes()
	o.hasProgressed = o.hasProgressed || unsentBytes < o.unsentBytes
	o.unsentBytes = unsentBytes
	if unsentBytes == 0 {
		sentBytes, o.reservedBytes = o.reservedBytes, 0
	}
	return sentBytes
}

func (o *output) takeProgress() (hasProgressed bool) {
	hasProgressed, o.hasProgressed = o.hasProgressed, false
	return hasProgressed
}
