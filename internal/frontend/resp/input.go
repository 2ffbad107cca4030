package resp

import (
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/lodestar/internal/clock"
)

// idleChecksPerTimeout divides the stall timeout into checks. Counting them,
// instead of reading the clock, does not blame clients for a pause of this process.
const idleChecksPerTimeout = 20

type inputState struct {
	// buffer[offset:] is received and not yet executed.
	buffer []byte
	offset int
	// reserved backs buffer, unless it is nil and inlineBuffer does.
	reserved *buffer
	// wasFilled is true if the last read filled buffer, so a larger one saves reads.
	wasFilled bool
	isAtEOF   bool
	discard   discardState

	// backlog was received during a stalled write, and follows buffer.
	backlog       []*buffer
	backlogOffset int

	// receivedAt is a reading taken after all of buffer was received (I4).
	receivedAt clock.Instant
	// stalledCheckCount counts the failed idle checks since the last command.
	stalledCheckCount int
	// idleCheckAt is the socket's read deadline. It is not moved by each read.
	idleCheckAt time.Time

	inlineBuffer [inlineBufferBytes]byte
}

func (i *inputState) getUnexecuted() []byte { return i.buffer[i.offset:] }

func (i *inputState) consume(size int) {
	i.offset += size
	i.stalledCheckCount = 0
}

// receiveInput waits for input, a result or shutdown.
func (c *connection) receiveInput() {
	input := &c.input
	c.prepareInputBuffer()
	free := input.buffer[len(input.buffer):cap(input.buffer)]
	var size int
	switch {
	case len(input.backlog) > 0:
		size = c.readBacklog(free)
	case input.isAtEOF:
		c.phase = phaseClosing
	case c.canPark():
		size = c.readOrPark(free)
	default:
		size = c.readSocket(free)
	}
	if size == 0 {
		return
	}
	input.receivedAt = clock.Now()
	input.buffer, input.wasFilled = input.buffer[:len(input.buffer)+size], size == len(free)
}

// prepareInputBuffer moves the unexecuted input to the start of a suitable buffer.
func (c *connection) prepareInputBuffer() {
	input := &c.input
	size := getPooledSize(min(cap(input.buffer)+1, maxPooledBytes))
	switch {
	case cap(input.buffer) > maxPooledBytes && len(input.getUnexecuted()) < inlineBufferBytes:
		c.replaceInputBuffer(nil)
	case input.wasFilled && size > cap(input.buffer) && c.account.ReserveOptional(size):
		c.replaceInputBuffer(allocateBuffer(size))
	case input.offset > 0:
		input.buffer, input.offset = input.buffer[:copy(input.buffer, input.getUnexecuted())], 0
	}
	input.wasFilled = false
}

// replaceInputBuffer moves the unexecuted input to replacement, or to the inline buffer if that is nil.
func (c *connection) replaceInputBuffer(replacement *buffer) {
	input := &c.input
	destination := input.inlineBuffer[:0]
	if replacement != nil {
		destination = replacement.bytes
	}
	destination = append(destination, input.getUnexecuted()...)
	input.buffer, input.offset = destination, 0
	c.recycleBuffer(input.reserved)
	input.reserved = replacement
}

// growInputBuffer makes room for more of an incomplete command that fills the
// buffer. A declared size is trusted only once the largest pooled buffer is
// full, so a header alone reserves little.
func (c *connection) growInputBuffer(partial *frame) reservation {
	capacity := cap(c.input.buffer)
	size := getPooledSize(capacity + 1)
	if size > maxPooledBytes {
		size = partial.estimateSize(capacity)
	}
	outcome := c.reserveMemory(size)
	if outcome == reservationGranted {
		c.replaceInputBuffer(allocateBuffer(size))
	}
	return outcome
}

// canDetachInput reports whether the input buffer is a large one that holds only the command of this size.
func (c *connection) canDetachInput(commandBytes int) bool {
	return cap(c.input.buffer) > maxPooledBytes && len(c.input.buffer) == commandBytes
}

// detachInput gives up the input buffer, and returns the size of its reservation.
func (c *connection) detachInput() int {
	size := cap(c.input.buffer)
	c.input.buffer, c.input.reserved = c.input.inlineBuffer[:0], nil
	return size
}

func (c *connection) readBacklog(destination []byte) int {
	input := &c.input
	size := copy(destination, input.backlog[0].bytes[input.backlogOffset:])
	if input.backlogOffset += size; input.backlogOffset == len(input.backlog[0].bytes) {
		c.recycleBuffer(input.backlog[0])
		input.backlog[0] = nil
		input.backlog, input.backlogOffset = input.backlog[1:], 0
		if len(input.backlog) == 0 {
			input.backlog = nil
		}
	}
	return size
}

func (c *connection) readSocket(destination []byte) int {
	input, mailbox := &c.input, &c.mailbox
	if input.idleCheckAt.IsZero() && c.account.GetUsedBytes() > 0 {
		c.scheduleIdleCheck(time.Now().Add(c.server.options.StallTimeout / idleChecksPerTimeout))
	}
	mailbox.mutex.Lock()
	isStopping := mailbox.isStopping
	canRead := mailbox.completed == nil && !isStopping
	mailbox.isReading = canRead
	mailbox.mutex.Unlock()
	if isStopping {
		c.phase = phaseClosing
	}
	if !canRead {
		return 0
	}

	size, err := c.socket.Read(destination)

	mailbox.mutex.Lock()
	isInterrupted := mailbox.isInterrupted
	mailbox.isReading, mailbox.isInterrupted = false, false
	mailbox.mutex.Unlock()
	if isInterrupted {
		c.scheduleIdleCheck(input.idleCheckAt)
	}
	switch {
	case err == nil:
	case !errors.Is(err, os.ErrDeadlineExceeded):
		input.isAtEOF = true
	case !isInterrupted && size == 0:
		c.checkIdle()
	}
	return size
}

func (c *connection) scheduleIdleCheck(deadline time.Time) {
	c.input.idleCheckAt = deadline
	_ = c.socket.SetReadDeadline(deadline)
}

// checkIdle releases an input buffer that is not needed, and drops a client that
// holds memory with an incomplete command or a large open transaction.
func (c *connection) checkIdle() {
	c.scheduleIdleCheck(time.Time{})
	isNeeded := len(c.input.getUnexecuted()) >= inlineBufferBytes
	if !isNeeded {
		c.replaceInputBuffer(nil)
	}
	if c.replies.head != nil || !isNeeded && c.account.GetUsedBytes() <= maxPooledBytes {
		return
	}
	if c.input.stalledCheckCount++; c.input.stalledCheckCount >= idleChecksPerTimeout {
		c.dropConnection("stalled", fmt.Errorf("command or transaction is incomplete after the timeout of %v", c.server.options.StallTimeout))
	}
}
