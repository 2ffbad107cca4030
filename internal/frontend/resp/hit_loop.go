package resp

import (
	"errors"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/multiplex"
)

const (
	// loopReadBytes is the most input that the loop takes from a connection at once.
	loopReadBytes  = 8 << 10
	loopInputBytes = 4 * loopReadBytes
	// loopBytes covers a hitLoop without its output buffer.
	loopBytes = workspaceBytes + loopInputBytes + 8<<10
	// A group is executed once it has this many keys or connections. Larger
	// groups overlap no more cache misses, and delay their first reply.
	groupKeyCount        = 96
	groupConnectionCount = 32
)

// hitLoop serves the reads of parked connections. It gathers the keys of several
// connections into one lookup, so that their cache misses overlap, and lends
// them its buffers. For anything but hits it resumes the connection's goroutine.
type hitLoop struct {
	*multiplex.Loop
	server        *Server
	workspace     *workspace
	input, output []byte
	group         []groupMember
}

// groupMember is a connection whose reads are in the workspace, before these ends.
type groupMember struct {
	connection       *connection
	batchEnd, keyEnd int
}

func newHitLoop(server *Server, loop *multiplex.Loop) *hitLoop {
	return &hitLoop{
		Loop: loop, server: server, workspace: newWorkspace(server.options.Node.NewLocalReader()),
		input: make([]byte, 0, loopInputBytes), output: make([]byte, 0, server.loopOutputBytes),
	}
}

// canOverdraw reports whether the budget can take the input and output that a
// group leaves to its connections' goroutines, which cannot be refused then.
func (l *hitLoop) canOverdraw() bool {
	budget := l.server.options.Budget
	return budget.GetUsedBytes() <= budget.GetLimitBytes()*3/4
}

func (l *hitLoop) serveConnections(ready []*multiplex.Conn) {
	w := l.workspace
	for _, conn := range ready {
		c := conn.Context.(*connection)
		if !l.canOverdraw() {
			conn.Release(false)
			continue
		}
		start := len(l.input)
		size := c.readAvailable(l.input[start : start+loopReadBytes])
		l.input = l.input[:start+size]
		c.input.buffer, c.input.offset, c.input.wasFilled = l.input[start:len(l.input):len(l.input)], 0, size == loopReadBytes
		if c.isAuthorized() {
			c.collectReads(w)
		}
		l.group = append(l.group, groupMember{connection: c, batchEnd: len(w.batch), keyEnd: len(w.keys)})
		if len(w.keys) >= groupKeyCount || len(l.group) == groupConnectionCount || cap(l.input)-len(l.input) < loopReadBytes {
			l.executeGroup()
		}
	}
	if len(l.group) > 0 {
		l.executeGroup()
	}
}

func (l *hitLoop) executeGroup() {
	w, receivedAt := l.workspace, clock.Now()
	w.lookup.reset(receivedAt, w.keys)
	var previous groupMember
	for _, member := range l.group {
		c := member.connection
		c.input.receivedAt = receivedAt
		if member.batchEnd > previous.batchEnd && l.canOverdraw() {
			w.lookup.copiedBytes = 0
			w.lookup.seek(previous.keyEnd)
			c.output.buffer = l.output
			c.executeReads(w.batch[previous.batchEnd:member.batchEnd], w.keys[previous.keyEnd:member.keyEnd], &w.lookup)
			c.writeAvailable(c.output.buffer)
			c.output.buffer = c.output.inlineBuffer[:0]
		}
		c.returnFromLoop()
		previous = member
	}
	clear(l.group)
	l.group, l.input, w.keys, w.batch = l.group[:0], l.input[:0], w.keys[:0], w.batch[:0]
}

// isIdle reports whether the connection waits for nothing but a new command.
func (c *connection) isIdle() bool {
	input := &c.input
	return c.phase == phaseOpen && c.replies.head == nil && c.canBatch() &&
		len(input.getUnexecuted()) == 0 && len(input.backlog) == 0 && !input.discard.isActive && !input.isAtEOF
}

// canPark reports whether the connection's loop can wait for its next command.
func (c *connection) canPark() bool {
	if c.multiplexed == nil || !c.isIdle() || !c.isAuthorized() || c.input.receivedAt == 0 {
		return false
	}
	if c.multiplexed.Context == nil {
		c.multiplexed.Context = c
		if loops := c.server.loops; len(loops) == 0 || c.multiplexed.Join(loops[int(c.id)%len(loops)].Loop) != nil {
			c.multiplexed = nil
		}
	}
	return c.multiplexed != nil
}

// readOrPark returns the size of the input that is available. If there is none,
// the loop serves the connection until it needs its goroutine, and the result is 0.
func (c *connection) readOrPark(destination []byte) int {
	c.mailbox.mutex.Lock()
	isStopping := c.mailbox.isStopping
	c.mailbox.parked = c.multiplexed
	c.mailbox.mutex.Unlock()
	if isStopping {
		c.phase = phaseClosing
		return 0
	}
	size := c.readAvailable(destination)
	if size == 0 && !c.input.isAtEOF && c.multiplexed.GetUnsentBytes() == 0 {
		c.replaceInputBuffer(nil)
		c.multiplexed.Park()
		c.startDeferredOperations()
		c.submitRequests()
	}
	c.writeInPieces(c.multiplexed, c.multiplexed.TakeUnsent())
	c.account.Release(c.output.overdrawnBytes)
	c.output.overdrawnBytes = 0
	return size
}

// readAvailable reads until destination is full or the socket would block.
func (c *connection) readAvailable(destination []byte) (size int) {
	c.multiplexed.SetNonblocking(true)
	defer c.multiplexed.SetNonblocking(false)
	for size < len(destination) {
		readBytes, err := c.socket.Read(destination[size:])
		if size += readBytes; err != nil {
			c.input.isAtEOF = !errors.Is(err, multiplex.ErrWouldBlock)
			break
		}
	}
	return size
}

// writeAvailable writes data without blocking. The socket keeps what the kernel does not take.
func (c *connection) writeAvailable(data []byte) {
	if len(data) == 0 {
		return
	}
	c.multiplexed.SetNonblocking(true)
	if _, err := c.socket.Write(data); err != nil {
		c.phase = phaseBroken
	}
	c.multiplexed.SetNonblocking(false)
}

// returnFromLoop moves what remains of the input out of the loop's buffer, and releases the connection.
func (c *connection) returnFromLoop() {
	var replacement *buffer
	if size := len(c.input.getUnexecuted()); size > inlineBufferBytes {
		replacement = allocateBuffer(getPooledSize(size))
		c.account.Overdraw(cap(replacement.bytes))
	}
	c.replaceInputBuffer(replacement)
	if c.output.overdrawnBytes = c.multiplexed.GetUnsentBytes(); c.output.overdrawnBytes > 0 {
		c.account.Overdraw(c.output.overdrawnBytes)
	}
	// After a full read, TLS may hold input of which the socket gives no notice.
	c.multiplexed.Release(c.isIdle() && c.server.shedCount.Load() <= 0 && c.isAuthorized() && !c.input.wasFilled && c.output.overdrawnBytes == 0)
}
