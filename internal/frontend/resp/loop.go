package resp

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
)

const (
	// loopReadBytes is the most input that the loop takes from a connection at once.
	loopReadBytes  = 16 << 10
	loopInputBytes = 2 * loopReadBytes
	// loopBytes covers a loop without its output buffer.
	loopBytes = 2*workspaceBytes + loopInputBytes + 8<<10
	// A group is executed once it has this many keys or connections. Larger
	// groups overlap no more cache misses, and delay their first reply.
	groupKeyCount        = 96
	groupConnectionCount = 32
	// maxSubmitCount bounds the work of one Submit, which the node cannot interrupt.
	maxSubmitCount = 1024
)

// loop is what the connections of one multiplex.Loop share. It lends them its buffers,
// gathers their reads into one lookup, so that the cache misses overlap, and gathers
// their requests into one Submit.
type loop struct {
	server        *Server
	worker        frontend.Worker
	input, output []byte
	// workspace is for one connection at a time, and groupWorkspace holds the reads of group.
	workspace, groupWorkspace *workspace
	group                     []groupMember
	requests                  []*frontend.Request
	valueSizes                valueSizes
	// submitCount is how often requests has been passed to the node.
	submitCount uint64
	// maxReplyDelay is 0 where turns must not depend on real time.
	maxReplyDelay time.Duration
	// now is the latest clock reading of this round, or 0.
	now clock.Instant
	// These counts are not yet in the server's counters.
	commandCount, shedCount, shedWriteCount int
}

// groupMember is a connection whose reads are in the workspace, before these ends.
type groupMember struct {
	connection       *connection
	batchEnd, keyEnd int
}

// plainWorker is the frontend.Worker of a node that is no frontend.LoopHost.
type plainWorker struct{ frontend.Node }

func (plainWorker) RunPending() {}

func (plainWorker) Detach() {}

func newLoop(server *Server) *loop {
	node := server.options.Node
	return &loop{
		server: server, worker: plainWorker{node}, workspace: newWorkspace(node.NewLocalReader()), groupWorkspace: newWorkspace(node.NewLocalReader()),
		input: make([]byte, 0, loopInputBytes), output: make([]byte, 0, server.loopOutputBytes),
	}
}

func (l *loop) readClock() clock.Instant {
	l.now = clock.Now()
	return l.now
}

// getRoundTime returns a time within this round. It may precede the latest input, so it is not for I4.
func (l *loop) getRoundTime() clock.Instant {
	if l.now == 0 {
		return l.readClock()
	}
	return l.now
}

// lendInput returns an empty buffer of at most limitBytes, for one turn.
func (l *loop) lendInput(limitBytes int) []byte {
	start := len(l.input)
	return l.input[start : start : start+min(limitBytes, loopReadBytes)]
}

// joinGroup takes over the turn of c if its input starts with reads.
func (l *loop) joinGroup(c *connection) bool {
	w := l.groupWorkspace
	earlierCount := len(w.batch)
	c.collectReads(w)
	if len(w.batch) == earlierCount {
		return false
	}
	l.input = l.input[:len(l.input)+len(c.input.buffer)]
	c.isInGroup = true
	l.group = append(l.group, groupMember{connection: c, batchEnd: len(w.batch), keyEnd: len(w.keys)})
	if len(w.keys) >= groupKeyCount || len(l.group) == groupConnectionCount || cap(l.input)-len(l.input) < loopReadBytes {
		l.executeGroup()
	}
	return true
}

func (l *loop) executeGroup() {
	w, receivedAt := l.groupWorkspace, l.readClock()
	w.lookup.reset(receivedAt, w.keys)
	var previous groupMember
	for _, member := range l.group {
		c := member.connection
		c.isInGroup = false
		w.lookup.copiedBytes = 0
		w.lookup.seek(previous.keyEnd)
		c.output.borrowBuffer(l.output)
		status := c.executeReads(w.batch[previous.batchEnd:member.batchEnd], w.keys[previous.keyEnd:member.keyEnd], &w.lookup)
		if status == statusContinue {
			status = c.executeCommands(admitCommands)
		}
		c.finishTurn(status)
		previous = member
	}
	clear(l.group)
	l.group, l.input, w.keys, w.batch = l.group[:0], l.input[:0], w.keys[:0], w.batch[:0]
}

func (l *loop) submitRequests() {
	l.worker.Submit(l.requests...)
	l.submitCount++
	clear(l.requests)
	l.requests = l.requests[:0]
}

// finishRound completes what the round's turns have gathered, and reports whether it submitted requests.
func (l *loop) finishRound() (hasSubmitted bool) {
	if len(l.group) > 0 {
		l.executeGroup()
	}
	l.workspace.lookup.releaseValues()
	l.groupWorkspace.lookup.releaseValues()
	l.server.commandCounter.Add(float64(l.commandCount))
	l.server.shedCounter.Add(float64(l.shedCount))
	if l.shedCount > 0 {
		l.server.options.CountRefusals(frontend.RefusalOverloaded, l.shedCount-l.shedWriteCount, l.shedWriteCount)
	}
	l.commandCount, l.shedCount, l.shedWriteCount, l.now = 0, 0, 0, 0
	if hasSubmitted = len(l.requests) > 0; hasSubmitted {
		l.submitRequests()
	}
	l.worker.RunPending()
	return hasSubmitted
}
