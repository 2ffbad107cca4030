package resp

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/multiplex"
)

// maxShedReadCount bounds the reads of a turn that sheds. It empties a socket's
// buffer, and costs about as much as answering a few reads.
const maxShedReadCount = 64

// phase is a stage in a connection's life.
type phase uint8

const (
	phaseOpen phase = iota
	// phaseClosing sends the pending replies and then ends the output.
	phaseClosing
	// phaseNative sends the pending replies and then hands the stream over.
	phaseNative
	// phaseLingering discards input until the client closes. Closing a socket that
	// has unread input sends RST, which would destroy the replies in transit.
	phaseLingering
	// phaseBroken can send nothing more, and waits for the node to return its requests.
	phaseBroken
	phaseEnded
)

// connection is one client: a state machine that a loop runs in turns. A turn takes commands
// from input, executes them into output or pipeline, and moves finished replies from pipeline to output.
type connection struct {
	server   *Server
	loop     *loop
	stream   multiplex.Stream
	slot     *connectionSlot
	phase    phase
	memory   memory
	input    input
	pipeline pipeline
	output   output
	stall    stallTimer
	// isInGroup is true while the loop has yet to finish a turn, so that no other may start.
	isInGroup bool
	// isAwaitedAsWhole is true if all the pending commands arrived together.
	isAwaitedAsWhole bool

	authentication authenticationState

	id            int64
	openedAt      clock.Instant
	name          string
	protocol      protocolVersion
	nativeVersion int
	isTracking    bool
	expectsMulti  bool
	// needsSingleSlotRange is true for ioredis, which refuses a pipeline whose slots have different nodes.
	// Other clients get several primaries, because phpredis fails over to no replica.
	needsSingleSlotRange bool
	// hasUsedKeys is true once the client is past the commands with which it connects.
	hasUsedKeys bool
	transaction *transaction
}

func newConnection(l *loop, stream multiplex.Stream, slot *connectionSlot) *connection {
	c := &connection{server: l.server, loop: l, stream: stream, slot: slot, id: l.server.lastConnectionID.Add(1), openedAt: clock.Now(), protocol: resp2}
	c.memory.initialize(c.server.options.BufferLimit)
	c.input.stream, c.input.memory, c.input.buffer = stream, &c.memory, c.input.inlineBuffer[:0]
	c.output.stream, c.output.account = stream, &c.memory.reads
	c.pipeline.loop, c.pipeline.slot, c.pipeline.memory, c.pipeline.session = l, slot, &c.memory, new(frontend.Session)
	c.pipeline.mailbox.stream, c.pipeline.mailbox.account = stream, &c.memory.reads
	c.pipeline.window = readWindow{maxKeyCount: c.server.options.MaxPendingReads, totalKeyCount: &c.server.pendingReadCount}
	c.startAuthentication()
	c.publishDescription()
	c.server.clients.addClient(c.id, slot)
	slot.connection.Store(c)
	return c
}

// ServeStream implements multiplex.Handler.
func (c *connection) ServeStream() {
	if c.isInGroup {
		c.stream.Yield()
		return
	}
	c.pipeline.releaseReadMemory(&c.output, c.output.checkUnsent())
	c.applyEviction()
	c.applyShutdown()
	if c.phase == phaseLingering {
		c.linger()
		return
	}
	for range maxShedReadCount {
		if c.runTurn() == admitCommands || c.phase != phaseOpen {
			return
		}
	}
}

// runTurn runs a turn, or leaves it to the loop's group. It returns what it did with new input.
func (c *connection) runTurn() admission {
	verdict := admitCommands
	c.pipeline.pendingQueue.Advance(c.loop.getRoundTime(), c.input.getExecutedBytes(), c.input.countWaitingBytes)
	if c.canExecute() {
		c.pipeline.overdue.advance(c.loop.getRoundTime())
		queueDelay := c.stream.GetQueueDelay()
		hasReceived := c.input.receive(c.loop.lendInput(getLoanBytes(c.memory.current)))
		if hasReceived {
			c.isAwaitedAsWhole = c.pipeline.isEmpty()
		}
		switch {
		case !hasReceived:
		case c.shouldShedInput(queueDelay):
			verdict = shedCommands
		case c.input.isBorrowed() && c.isAuthorized() && c.loop.joinGroup(c):
			return verdict
		}
	}
	c.output.borrowBuffer(c.loop.output)
	c.finishTurn(c.executeCommands(verdict))
	return verdict
}

func (c *connection) canExecute() bool {
	return c.phase == phaseOpen && !c.pipeline.isBackpressured() && !c.output.isBlocked()
}

// finishTurn sends what is ready, returns the loop's buffers, and arranges the next turn.
func (c *connection) finishTurn(status executionStatus) {
	if c.pipeline.lists != nil {
		c.pipeline.releaseListsBefore(c.input.getExecutedBytes())
	}
	if c.phase != phaseBroken {
		status = max(status, c.pipeline.advance(&c.output))
	}
	if delay := c.pipeline.window.endTurn(c.loop); delay > 0 {
		c.stream.WakeAfter(delay)
	}
	// This precedes the last write, to which the client may answer with new input.
	if c.input.isEmpty() && !c.stream.HasInput() {
		c.pipeline.pendingQueue.End()
		if c.pipeline.isEmpty() {
			c.pipeline.overdue = overdueWindow{}
		}
	}
	hasSent := c.output.returnBuffer(c.getReplyDelay())
	c.input.returnBuffer()
	switch {
	case c.output.err != nil:
		c.phase = phaseBroken
	case c.output.isTruncated && c.phase <= phaseNative:
		c.phase = phaseClosing
	case c.phase != phaseOpen || status != statusNeedsInput:
	case c.input.isExhausted(), hasSent && c.isBetweenCommands() && c.server.takeShedRequest(c.openedAt):
		c.phase = phaseClosing
	}
	c.checkStall()
	switch {
	case status == statusStarved:
		c.stream.WakeAfter(c.memory.getRetryDelay())
	case status == statusNeedsPlacement:
		c.stream.WakeAfter(placementPollInterval)
	case status == statusYield, c.canExecute() && (status == statusBlocked || c.input.hasSkippedStream):
		c.stream.Yield()
	}
	if c.phase != phaseOpen {
		c.advanceClose()
	}
	if len(c.loop.requests) >= maxSubmitCount {
		c.loop.submitRequests()
	}
}

// getReplyDelay returns how long replies may wait for later ones. A cluster client sends a page as
// many commands and waits for them all, so a write for each node's results would gain it nothing.
func (c *connection) getReplyDelay() time.Duration {
	if c.isAwaitedAsWhole && c.pipeline.inFlightCount > 0 {
		return c.loop.maxReplyDelay
	}
	return 0
}

func (c *connection) isBetweenCommands() bool {
	return c.hasUsedKeys && c.pipeline.isEmpty() && c.canBatch() && c.input.isEmpty()
}
