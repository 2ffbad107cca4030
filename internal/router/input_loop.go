package router

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/multiplex"
)

const (
	// turnInputBytes bounds the input of one turn, and minReadBytes is the least room for a read.
	turnInputBytes = 64 << 10
	minReadBytes   = 16 << 10
	// maxTasksPerPoll keeps waiting tasks in the queue. Started at once, it would not fit the processor's cache, and each key would cost more.
	maxTasksPerPoll = 128
)

// inputLoop reads all TCP connections to nodes in one goroutine, and gives their input to the first dispatcher
// in shared turns. While the router sends in rounds, it polls, and also runs the posted tasks and the
// timers. That saves a wake-up per message, and keeps the operations in one processor's cache.
type inputLoop struct {
	driver *Driver
	// executor is the first one.
	executor *Executor
	loop     *multiplex.Loop
	running  sync.WaitGroup

	// Only the loop's goroutine uses the fields below.
	buffer []byte
	inputs []input
	// pollInterval is 0 unless the loop polls.
	pollInterval time.Duration
}

// input is the result of one read. data is part of inputLoop.buffer.
type input struct {
	source *polledStream
	data   []byte
	err    error
}

// startInputLoop returns nil where the system has no poller.
func startInputLoop(driver *Driver) *inputLoop {
	l := &inputLoop{driver: driver, executor: driver.Executors[0], buffer: make([]byte, 0, turnInputBytes)}
	var err error
	if l.loop, err = multiplex.NewPacedLoop(l); err != nil {
		return nil
	}
	l.running.Go(func() {
		l.loop.Run(func() bool {
			l.runTurn()
			return false
		})
	})
	return l
}

// stop waits until every connection has closed.
func (l *inputLoop) stop() {
	l.loop.Stop()
	l.running.Wait()
	l.executor.isPolled.Store(false)
	l.executor.Do(func(clock.Instant) {})
}

// IsPolling implements multiplex.Pacer.
func (l *inputLoop) IsPolling() bool { return l.pollInterval > 0 }

// SleepUntilPoll implements multiplex.Pacer.
func (l *inputLoop) SleepUntilPoll() {
	startedAt := l.driver.options.Now()
	// New operations start only when no reply waits. An overload then queues here, where callers can see it (I9).
	wakeAt := l.executor.runTurn(maxTasksPerPoll, func(clock.Instant) {})
	time.Sleep(min(startedAt.Add(l.pollInterval), wakeAt).Sub(l.driver.options.Now()))
}

func (l *inputLoop) runTurn() {
	wasPolling := l.IsPolling()
	l.executor.runTurn(0, l.deliverInputs)
	l.driver.drainFullInboxes()
	// A task that was posted during that turn has no other goroutine to run it.
	if wasPolling && !l.IsPolling() {
		l.executor.Do(func(clock.Instant) {})
	}
}

func (l *inputLoop) deliverInputs(now clock.Instant) {
	for _, in := range l.inputs {
		if len(in.data) > 0 {
			in.source.connection.HandleInput(now, in.data)
		}
		if in.err != nil {
			in.source.connection.HandleClose(now, in.err)
		}
		in.source.hasUndeliveredInput.Store(false)
	}
	clear(l.inputs)
	l.inputs, l.buffer = l.inputs[:0], l.buffer[:0]
	l.pollInterval = l.driver.Router.lockMonitor(now).getPollInterval()
	l.driver.Router.unlockMonitor()
	l.executor.isPolled.Store(l.IsPolling())
}

// polledStream is a connection of an inputLoop.
type polledStream struct {
	multiplex.Stream
	loop                *inputLoop
	conn                *multiplex.Conn
	connection          *Connection
	hasUndeliveredInput atomic.Bool
}

// attachSocket takes over secured, which is conn or TLS over it.
func (l *inputLoop) attachSocket(s *socket, conn *multiplex.Conn, secured net.Conn, connection *Connection) {
	l.loop.Attach(secured, func(stream multiplex.Stream) multiplex.Handler {
		polled := &polledStream{Stream: stream, loop: l, conn: conn, connection: connection}
		s.startOutput(polled)
		return polled
	})
}

// ServeStream implements multiplex.Handler.
func (s *polledStream) ServeStream() {
	l := s.loop
	s.hasUndeliveredInput.Store(true)
	free := l.buffer[len(l.buffer):cap(l.buffer)]
	size, err := s.Read(free)
	l.buffer, l.inputs = l.buffer[:len(l.buffer)+size], append(l.inputs, input{s, free[:size], err})
	if err != nil {
		s.Close()
	}
	if len(free)-size < minReadBytes {
		l.runTurn()
	}
}

func (s *polledStream) isLagging() bool { return s.conn.HasInput() || s.hasUndeliveredInput.Load() }
