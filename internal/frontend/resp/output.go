package resp

import (
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
)

// stallDelay is how long a write blocks before the connection starts to read ahead.
const stallDelay = 5 * time.Millisecond

type outputState struct {
	// buffer never grows: writers check its free capacity or flush it.
	buffer []byte
	// reserved backs buffer, unless it is nil and inlineBuffer does.
	reserved *buffer

	// excludedBytes is the size of a value that did not fit in buffer. It selects the next one.
	excludedBytes int

	// overdrawnBytes is reserved for the output that a hitLoop could not send.
	overdrawnBytes int

	stallTimer *time.Timer
	// isStallOver is guarded by the mailbox's mutex.
	isStallOver    bool
	readAheadEnded chan struct{}
	// resumedAt is when the last stalled write ended.
	resumedAt clock.Instant

	inlineBuffer [inlineBufferBytes]byte
}

func (o *outputState) getFreeBytes() int { return cap(o.buffer) - len(o.buffer) }

// acquireOutputBuffer replaces the inline buffer for this turn, if memory allows.
func (c *connection) acquireOutputBuffer() {
	output := &c.output
	if output.reserved != nil {
		return
	}
	size := getPooledSize(output.excludedBytes + 2*resultFramingBytes)
	if output.excludedBytes < largeValueBytes || !c.account.ReserveOptional(size) {
		if size = maxPooledBytes; !c.account.Reserve(size) {
			return
		}
	}
	output.reserved, output.excludedBytes = allocateBuffer(size), 0
	output.buffer = append(output.reserved.bytes, output.buffer...)
}

func (c *connection) releaseOutputBuffer() {
	c.recycleBuffer(c.output.reserved)
	c.output.buffer, c.output.reserved = c.output.inlineBuffer[:0], nil
}

// writeOutput appends data to the output. It may block.
func (c *connection) writeOutput(data []byte) {
	if len(data) > c.output.getFreeBytes() {
		c.flushOutput()
	}
	if len(data) > cap(c.output.buffer) {
		c.writeInPieces(c.socket, data)
	} else {
		c.output.buffer = append(c.output.buffer, data...)
	}
}

// writeInPieces gives each piece of data a stall timeout of its own.
func (c *connection) writeInPieces(stream io.Writer, data []byte) {
	for piece := range slices.Chunk(data, 4*maxPooledBytes) {
		c.writeStream(stream, piece)
	}
}

// makeOutputRoom flushes unless size bytes, at most inlineBufferBytes, are free.
func (c *connection) makeOutputRoom(size int) {
	if size > c.output.getFreeBytes() {
		c.flushOutput()
	}
}

func (c *connection) flushOutput() {
	if len(c.output.buffer) > 0 {
		c.writeStream(c.socket, c.output.buffer)
		c.output.buffer = c.output.buffer[:0]
	}
}

// writeStream writes to the socket, or to the stream under it.
func (c *connection) writeStream(stream io.Writer, data []byte) {
	output := &c.output
	if c.phase == phaseBroken {
		return
	}
	if output.stallTimer == nil {
		output.readAheadEnded = make(chan struct{})
		output.stallTimer = time.AfterFunc(time.Hour, c.readAhead)
	}
	output.stallTimer.Reset(stallDelay)
	_, err := stream.Write(data)
	if !output.stallTimer.Stop() {
		c.stopReadAhead()
	}
	if err == nil {
		return
	}
	c.phase = phaseBroken
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.server.closeCounters.WithLabelValues("stalled").Inc()
		c.server.options.Logger.Warn("closed a RESP connection whose client does not read its replies",
			"client", c.socket.RemoteAddr(), "timeout", c.server.options.StallTimeout)
	}
}

// readAhead runs in its own goroutine while a write is stalled. Stock clients
// write a whole pipeline before they read, so a server that stopped reading
// would deadlock with them. Commands are kept instead of replies because they
// are usually far smaller.
func (c *connection) readAhead() {
	input := &c.input
	defer func() { c.output.readAheadEnded <- struct{}{} }()
	extendTimeout := func() { _ = c.socket.SetWriteDeadline(time.Now().Add(c.server.options.StallTimeout)) }
	extendTimeout()
	c.mailbox.mutex.Lock()
	// After LS.NATIVE, further input belongs to the next protocol.
	canRead := !c.output.isStallOver && c.phase == phaseOpen
	if canRead {
		_ = c.socket.SetReadDeadline(time.Time{})
	}
	c.mailbox.mutex.Unlock()
	for canRead && !input.isAtEOF {
		if count := len(input.backlog); count == 0 || len(input.backlog[count-1].bytes) == backlogChunkBytes {
			if !c.account.ReserveOptional(backlogChunkBytes) {
				return
			}
			input.backlog = append(input.backlog, allocateBuffer(backlogChunkBytes))
			extendTimeout()
		}
		chunk := input.backlog[len(input.backlog)-1]
		size, err := c.socket.Read(chunk.bytes[len(chunk.bytes):backlogChunkBytes])
		chunk.bytes = chunk.bytes[:len(chunk.bytes)+size]
		canRead = err == nil
		input.isAtEOF = err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
	}
}

func (c *connection) stopReadAhead() {
	c.mailbox.mutex.Lock()
	c.output.isStallOver = true
	_ = c.socket.SetReadDeadline(expiredDeadline)
	c.mailbox.mutex.Unlock()
	<-c.output.readAheadEnded
	if last := len(c.input.backlog) - 1; last >= 0 && len(c.input.backlog[last].bytes) == 0 {
		c.recycleBuffer(c.input.backlog[last])
		c.input.backlog = c.input.backlog[:last]
	}
	c.output.isStallOver, c.output.resumedAt = false, clock.Now()
	_ = c.socket.SetWriteDeadline(time.Time{})
	c.scheduleIdleCheck(c.input.idleCheckAt)
}
