package sim

import (
	"errors"
	"net"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
)

const (
	respBufferBytes = 2 << 20
	// maxPipelinedCalls keeps a connection far from waiting for memory, which it does in real time.
	maxPipelinedCalls = 32
)

// respConnection runs the production RESP server for one connection, as a
// coroutine of the simulation. It is the server's stream, node and local reader.
// The server's goroutine yields between turns and in each call that reaches the
// node, and it runs only while the simulation waits for it.
type respConnection struct {
	// The embedded interfaces are nil: the server calls only the methods below.
	multiplex.Stream
	frontend.Node

	node   *server
	reader frontend.LocalReader
	id     uint32

	// The goroutine sends the step that it waits for on yielded, or nil to wait for input.
	yielded chan func()
	resumed chan struct{}

	input, output []byte
	// receivedAt replaces the server's own clock readings, which are in real time.
	receivedAt clock.Instant
	// calls holds the unanswered commands in order.
	calls     []*call
	sentCount uint32

	// isWoken is true if a turn is due, and isAwaitingInput while the goroutine waits for that.
	isWoken, isAwaitingInput, isClosed bool
}

// sendPipeline sends several commands, mostly for one key, on a node's RESP connection.
func (l *clients) sendPipeline(n *server) {
	if n == nil {
		return
	}
	if n.connection == nil {
		n.connection = openRESPConnection(n)
	}
	c, key := n.connection, l.keys.chooseHotKey()
	for range min(1+l.random.IntN(6), maxPipelinedCalls-len(c.calls)) {
		next := l.drawRead(choose(l.random, key, key, key, l.keys.chooseKey()))
		if drawBool(l.random, 0.1) {
			next = l.drawWrite(key)
		}
		next.Class, next.Connection, next.Position = history.ClassRESP, c.id, c.sentCount
		n.sendCall(next)
		c.calls, c.sentCount = append(c.calls, next), c.sentCount+1
		c.input = loadgen.AppendCommand(c.input, &next.Operation, next.request.Value)
	}
	c.Wake()
}

func openRESPConnection(n *server) *respConnection {
	n.recorder.connectionCount++
	c := &respConnection{
		node: n, reader: n.NewLocalReader(), id: n.recorder.connectionCount,
		yielded: make(chan func()), resumed: make(chan struct{}),
	}
	handler := resp.NewServer(resp.Options{Node: c, BufferLimit: frontend.NewBufferLimit(respBufferBytes)}).NewHandler(c)
	var running sync.WaitGroup
	running.Go(func() {
		for c.waitForTurn() {
			handler.ServeStream()
		}
	})
	<-c.yielded
	n.releases = append(n.releases, func() {
		c.isClosed = true
		close(c.resumed)
		running.Wait()
	})
	return c
}

// waitForTurn reports false if the simulation has ended.
func (c *respConnection) waitForTurn() bool {
	if !c.isWoken {
		c.isAwaitingInput = true
		c.yield(nil)
	}
	c.isWoken = false
	return !c.isClosed
}

// Wake implements multiplex.Stream.
func (c *respConnection) Wake() {
	c.isWoken = true
	if c.isAwaitingInput && !c.isClosed {
		c.isAwaitingInput = false
		c.node.world.Schedule(0, func() { c.node.runStep(c.resumeServer) })
	}
}

// resumeServer runs the server's goroutine until it yields, and receives its replies.
func (c *respConnection) resumeServer() {
	c.resumed <- struct{}{}
	step := <-c.yielded
	for len(c.output) > 0 {
		rest, err := loadgen.ParseReply(c.output, &c.calls[0].Operation)
		if errors.Is(err, loadgen.ErrIncompleteReply) {
			break
		}
		requireNoError(err)
		c.node.count("checked: reply order on a RESP connection")
		c.node.receiveReply(c.calls[0])
		c.calls, c.output = c.calls[1:], rest
	}
	if step != nil {
		c.node.runStep(step)
	}
}

// yield runs in the server's goroutine. It reports false if the simulation has ended.
func (c *respConnection) yield(step func()) bool {
	if !c.isClosed {
		c.yielded <- step
		<-c.resumed
	}
	return !c.isClosed
}

// NewLocalReader implements frontend.Node.
func (c *respConnection) NewLocalReader() frontend.LocalReader { return c }

// ReadLocal implements frontend.LocalReader.
func (c *respConnection) ReadLocal(_ clock.Instant, keys [][]byte, results []frontend.Result) (count int) {
	isRunning := c.yield(func() {
		count = c.reader.ReadLocal(c.receivedAt, keys, results)
		c.node.runStep(c.resumeServer)
	})
	if !isRunning {
		clear(results)
		return len(keys)
	}
	return count
}

// Submit implements frontend.Node. As in production, it returns after its turn.
func (c *respConnection) Submit(requests ...*frontend.Request) {
	for _, request := range requests {
		request.ReceivedAt, request.ReadyAt, request.QueueStartedAt = c.receivedAt, 0, 0
	}
	c.yield(func() {
		c.node.runAfterPause(func() {
			c.node.submitRequests(requests...)
			c.node.runStep(c.resumeServer)
		})
	})
}

func (c *respConnection) Read(destination []byte) (int, error) {
	if len(c.input) == 0 {
		return 0, nil
	}
	size := copy(destination, c.input)
	c.input, c.receivedAt = c.input[size:], c.node.process.Now()
	if len(c.input) > 0 {
		c.Yield()
	}
	return size, nil
}

func (c *respConnection) Write(data []byte) error {
	c.output = append(c.output, data...)
	return nil
}

func (c *respConnection) Yield() { c.isWoken = true }

func (c *respConnection) HasInput() bool { return len(c.input) > 0 }

func (*respConnection) GetConn() net.Conn { return nil }

func (*respConnection) GetUnsentBytes() int { return 0 }

func (*respConnection) GetQueueDelay() time.Duration { return 0 }

// WakeAfter does nothing, because the server's timeouts are in real time.
func (*respConnection) WakeAfter(time.Duration) {}
