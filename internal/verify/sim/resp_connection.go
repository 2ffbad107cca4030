package sim

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
)

const (
	// respBudgetBytes gives a server one workspace.
	respBudgetBytes = 2 << 20
	// maxPipelinedCalls keeps a connection far from backpressure, under which its
	// goroutine would wait on a condition variable and never yield.
	maxPipelinedCalls = 32
)

// respConnection runs the production RESP server for one connection, as a
// coroutine of the simulation. It is the server's socket, node and local reader.
// The server's goroutine yields in each call that reads the socket or reaches the
// node, and it runs only while the simulation waits for it.
type respConnection struct {
	// The embedded interfaces are nil: the server calls only the methods below.
	net.Conn
	frontend.Node

	node   *cacheNode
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
	// inFlight holds the Done callback of each request that the node has.
	inFlight map[*frontend.Request]func(frontend.Result)

	isAwaitingInput, isReadingAhead, isClosed bool
}

// sendPipeline sends several commands, mostly for one key, on a node's RESP connection.
func (s *simulation) sendPipeline() {
	n := s.chooseNode()
	if n == nil {
		return
	}
	if n.connection == nil {
		n.connection = openRESPConnection(n)
	}
	c, key := n.connection, s.chooseHotKey()
	for range min(1+s.random.IntN(6), maxPipelinedCalls-len(c.calls)) {
		next := s.drawRead(choose(s.random, key, key, key, s.chooseKey()))
		if drawBool(s.random, 0.1) {
			next = s.drawWrite(key)
		}
		next.Class, next.Connection, next.Position = history.ClassRESP, c.id, c.sentCount
		n.sendCall(next)
		c.calls, c.sentCount = append(c.calls, next), c.sentCount+1
		c.input = loadgen.AppendCommand(c.input, &next.Operation, next.request.Value)
	}
	c.wakeReader()
}

func openRESPConnection(n *cacheNode) *respConnection {
	s := n.simulation
	s.clients.connectionCount++
	c := &respConnection{
		node: n, reader: n.NewLocalReader(), id: s.clients.connectionCount,
		yielded: make(chan func()), resumed: make(chan struct{}), inFlight: map[*frontend.Request]func(frontend.Result){},
	}
	server := resp.NewServer(resp.Options{Node: c, Budget: frontend.NewBufferBudget(respBudgetBytes)})
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- server.Serve(ctx, &singleListener{closed: make(chan struct{}), conn: c}) }()
	<-c.yielded
	s.releases = append(s.releases, func() {
		c.isClosed = true
		for _, done := range c.inFlight {
			done(frontend.Result{Status: frontend.StatusRefused})
		}
		close(c.resumed)
		cancel()
		requireNoError(<-served)
	})
	return c
}

func (c *respConnection) wakeReader() {
	if c.isAwaitingInput && !c.isClosed {
		c.isAwaitingInput = false
		c.node.simulation.world.Schedule(0, func() { c.node.runStep(c.resumeServer) })
	}
}

// resumeServer runs the server's goroutine until it yields, and receives its replies.
func (c *respConnection) resumeServer() {
	c.resumed <- struct{}{}
	step := <-c.yielded
	for len(c.output) > 0 {
		source := bytes.NewReader(c.output)
		reader := bufio.NewReaderSize(source, 256)
		err := loadgen.ReadReply(reader, &c.calls[0].Operation)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		}
		requireNoError(err)
		c.node.simulation.count("checked: reply order on a RESP connection")
		c.node.receiveReply(c.calls[0])
		c.calls, c.output = c.calls[1:], c.output[len(c.output)-source.Len()-reader.Buffered():]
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
	if c.isClosed {
		for _, request := range requests {
			request.Done(frontend.Result{Status: frontend.StatusRefused})
		}
		return
	}
	for _, request := range requests {
		done := request.Done
		c.inFlight[request], request.ReceivedAt = done, c.receivedAt
		request.Done = func(result frontend.Result) {
			delete(c.inFlight, request)
			done(result)
		}
	}
	c.yield(func() {
		c.node.runAfterPause(func() {
			c.node.submitRequests(requests...)
			c.node.runStep(c.resumeServer)
		})
	})
}

func (c *respConnection) Read(destination []byte) (int, error) {
	if c.isReadingAhead {
		return 0, os.ErrDeadlineExceeded
	}
	if c.isClosed {
		return 0, io.EOF
	}
	if len(c.input) == 0 {
		if c.isAwaitingInput = true; !c.yield(nil) {
			return 0, io.EOF
		}
	}
	if len(c.input) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	size := copy(destination, c.input)
	c.input, c.receivedAt = c.input[size:], c.node.process.Now()
	return size, nil
}

func (c *respConnection) Write(data []byte) (int, error) {
	c.output = append(c.output, data...)
	return len(data), nil
}

// SetReadDeadline acts only on a deadline while Read waits, which is how a result
// interrupts it. The other deadlines are timeouts in real time.
func (c *respConnection) SetReadDeadline(time.Time) error {
	c.wakeReader()
	return nil
}

// SetWriteDeadline brackets the server's read-ahead, which a real-time timer starts
// if the operating system deschedules a Write. Read then returns no input, so
// that the schedule does not depend on it.
func (c *respConnection) SetWriteDeadline(deadline time.Time) error {
	c.isReadingAhead = !deadline.IsZero()
	return nil
}

func (*respConnection) Close() error { return nil }

// singleListener accepts one connection, and then waits for ctx.
type singleListener struct {
	net.Listener
	closed chan struct{}
	conn   net.Conn
}

func (l *singleListener) Accept() (net.Conn, error) {
	if conn := l.conn; conn != nil {
		l.conn = nil
		return conn, nil
	}
	<-l.closed
	return nil, net.ErrClosed
}

func (l *singleListener) Close() error {
	close(l.closed)
	return nil
}
