package resp

import (
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/multiplex"
)

// inputEnd says why a connection reads no more commands.
type inputEnd uint8

const (
	endNone inputEnd = iota
	endAtShutdown
	endOfStream
)

// input holds what a connection has received and not yet executed. During a turn
// that is usually in its loop's buffer, so an idle connection holds none.
type input struct {
	stream multiplex.Stream
	memory *memory
	// buffer[offset:] is the next input.
	buffer []byte
	offset int
	// reserved backs buffer, unless it is nil and inlineBuffer or the loop's buffer does.
	reserved *buffer
	end      inputEnd
	// hasSkippedStream is true if receive did not read the stream, which then gives no notice of the input that it has.
	hasSkippedStream bool
	discard          discardState
	// progressBytes have been received since takeProgress last returned true.
	progressBytes int
	// receivedBytes counts all input that has entered buffer.
	receivedBytes int64

	// pendingQueue was received while the output was blocked, and follows buffer.
	pendingQueue []*buffer
	queueOffset  int

	inlineBuffer [inlineBufferBytes]byte
}

// getBuffered returns the next input, which may start within a discarded command. It must not be parsed.
func (i *input) getBuffered() []byte { return i.buffer[i.offset:] }

// getUnexecuted returns the next input if a command starts there, and otherwise nil.
func (i *input) getUnexecuted() []byte {
	if i.discard.isActive {
		return nil
	}
	return i.getBuffered()
}

func (i *input) consume(size int) { i.offset += size }

func (i *input) isEmpty() bool {
	return i.offset == len(i.buffer) && len(i.pendingQueue) == 0 && !i.discard.isActive
}

// isExhausted reports whether nothing follows the buffer.
func (i *input) isExhausted() bool { return i.end != endNone && len(i.pendingQueue) == 0 }

func (i *input) stop() { i.end = max(i.end, endAtShutdown) }

// isBorrowed reports whether the input is in the loop's buffer.
func (i *input) isBorrowed() bool { return i.reserved == nil && cap(i.buffer) > inlineBufferBytes }

// receive adds available input, and reports whether there was any. It uses loan until
// returnBuffer, unless a large command is in progress.
func (i *input) receive(loan []byte) bool {
	switch unexecuted := i.getBuffered(); {
	case cap(loan) > inlineBufferBytes && len(unexecuted) < cap(loan)/2:
		i.moveTo(loan, nil)
	case i.offset > 0:
		i.buffer, i.offset = i.buffer[:copy(i.buffer, unexecuted)], 0
	}
	free := i.buffer[len(i.buffer):cap(i.buffer)]
	i.hasSkippedStream = len(i.pendingQueue) > 0 || len(free) == 0
	var size int
	if len(i.pendingQueue) > 0 {
		size = i.readQueue(free)
	} else {
		size = i.readStream(free)
	}
	i.buffer = i.buffer[:len(i.buffer)+size]
	i.receivedBytes += int64(size)
	return size > 0
}

func (i *input) getExecutedBytes() int64 { return i.receivedBytes - int64(len(i.getBuffered())) }

// countWaitingBytes returns how much input has arrived and is not executed.
func (i *input) countWaitingBytes() int {
	return len(i.getBuffered()) + len(i.pendingQueue)*queueChunkBytes + multiplex.CountUnreadBytes(i.stream.GetConn())
}

func (i *input) readStream(destination []byte) int {
	if i.end != endNone {
		return 0
	}
	size, err := i.stream.Read(destination)
	if err != nil {
		i.end = endOfStream
	}
	i.progressBytes += size
	return size
}

func (i *input) takeProgress() bool {
	if i.progressBytes < frontend.MinProgressBytes {
		return false
	}
	i.progressBytes = 0
	return true
}

// returnBuffer ends a turn. It moves the unexecuted input to the smallest memory of the connection's own.
func (i *input) returnBuffer() {
	switch size := len(i.getBuffered()); {
	case size < inlineBufferBytes:
		i.moveTo(i.inlineBuffer[:0], nil)
	case i.isBorrowed():
		i.memory.current.Overdraw(getPooledSize(size))
		i.moveToReserved(getPooledSize(size))
	}
}

// moveToReserved moves the unexecuted input to a buffer of size, which the caller has reserved in the current account.
func (i *input) moveToReserved(size int) {
	replacement := allocateBuffer(i.memory.current, size)
	i.moveTo(replacement.bytes, replacement)
}

func (i *input) moveTo(destination []byte, reserved *buffer) {
	destination = append(destination, i.getBuffered()...)
	i.buffer, i.offset = destination, 0
	i.reserved.recycle()
	i.reserved = reserved
}

// getGrownSize returns the buffer size for more of an incomplete command that fills the
// buffer. A declared size is trusted only once the largest pooled buffer is full, so a
// header alone reserves little.
func (i *input) getGrownSize(partial *frame) int {
	if size := getPooledSize(cap(i.buffer) + 1); size <= maxPooledBytes {
		return size
	}
	return partial.estimateSize(cap(i.buffer))
}

// canDetach reports whether the buffer is a large one that holds only the command of this size.
func (i *input) canDetach(commandBytes int) bool {
	return cap(i.buffer) > maxPooledBytes && len(i.buffer) == commandBytes && i.reserved.account == i.memory.current
}

// detach gives up the buffer, and returns the size of its reservation.
func (i *input) detach() int {
	size := cap(i.buffer)
	i.buffer, i.reserved = i.inlineBuffer[:0], nil
	return size
}

func (i *input) readQueue(destination []byte) int {
	size := copy(destination, i.pendingQueue[0].bytes[i.queueOffset:])
	i.queueOffset += size
	if i.queueOffset == len(i.pendingQueue[0].bytes) {
		i.pendingQueue[0].recycle()
		i.pendingQueue[0] = nil
		i.pendingQueue, i.queueOffset = i.pendingQueue[1:], 0
	}
	if len(i.pendingQueue) == 0 {
		i.pendingQueue = nil
	}
	return size
}

// readAhead reads into the queue while the output is blocked, and reports whether that began
// a chunk. Stock clients write a whole pipeline before they read, so a server that stopped reading
// would deadlock with them. Commands are kept instead of replies because they are usually far smaller.
func (i *input) readAhead() bool {
	if count := len(i.pendingQueue); count > 0 && len(i.pendingQueue[count-1].bytes) < queueChunkBytes {
		i.fillChunk(i.pendingQueue[count-1])
		return false
	}
	if !i.memory.current.ReserveOptional(queueChunkBytes) {
		return false
	}
	chunk := allocateBuffer(i.memory.current, queueChunkBytes)
	i.fillChunk(chunk)
	if len(chunk.bytes) == 0 {
		chunk.recycle()
		return false
	}
	i.pendingQueue = append(i.pendingQueue, chunk)
	return true
}

func (i *input) fillChunk(chunk *buffer) {
	size := i.readStream(chunk.bytes[len(chunk.bytes):queueChunkBytes])
	chunk.bytes = chunk.bytes[:len(chunk.bytes)+size]
}
