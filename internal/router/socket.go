package router

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/rawsocket"
)

// A connection's input buffer doubles each time that a read fills it.
const (
	minInputBytes = 1 << 10
	maxInputBytes = 32 << 10
)

// socketTransport is the Transport of a Driver.
type socketTransport struct{ driver *Driver }

// Dial implements Transport.
func (t socketTransport) Dial(region, hostPort string, connection *Connection) Socket {
	ctx, cancel := context.WithCancel(context.Background())
	s := &socket{driver: t.driver, cancel: cancel, isFlushDue: true}
	s.flushTask.Run = s.flush
	t.driver.goroutines.Go(func() {
		err := s.connect(ctx, region, hostPort)
		if err == nil {
			s.flush(0)
			err = s.readInput(connection)
		}
		t.driver.Post(&Task{Run: func(now clock.Instant) { connection.HandleClose(now, err) }})
	})
	return s
}

// socket is one connection of a Driver. It has a goroutine for input. Output is written after each turn, by that turn's goroutine.
type socket struct {
	driver *Driver
	cancel context.CancelFunc
	// stream is backlog, or TLS over it.
	stream  net.Conn
	backlog atomic.Pointer[backlogConn]
	// hasPostedInput is true from a read until its turn.
	hasPostedInput atomic.Bool
	flushTask      Task

	mutex sync.Mutex
	// queued awaits a flush, and spare is the buffer that replaces it.
	queued, spare []byte
	// isFlushDue is true while a flush runs or is certain to follow.
	isFlushDue bool
	// flushDueAt is the time of the turn that set isFlushDue.
	flushDueAt clock.Instant
}

func (s *socket) Close() { s.cancel() }

func (s *socket) Write(data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queued = append(s.queued, data...)
	if !s.isFlushDue {
		s.isFlushDue, s.flushDueAt = true, s.driver.Router.now
		s.driver.Defer(&s.flushTask)
	}
}

func (s *socket) GetUnsentBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queued) + int(s.backlog.Load().unsentBytes.Load())
}

func (s *socket) IsLagging() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlog := s.backlog.Load()
	// A round's writes take milliseconds, so one that has just become due does not explain the silence.
	isFlushLate := s.isFlushDue && s.driver.Router.now.Sub(s.flushDueAt) > flow.TargetQueueDelay
	return isFlushLate || backlog.isWriterStarting.Load() || rawsocket.HasInput(backlog.Conn) || s.hasPostedInput.Load()
}

func (s *socket) flush(clock.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queued) > 0 {
		data := s.queued
		s.queued = s.spare
		s.mutex.Unlock()
		_, _ = s.stream.Write(data) // The reader reports a failure.
		s.mutex.Lock()
		s.spare = emptyBuffer(data)
	}
	s.isFlushDue = false
}

func (s *socket) connect(ctx context.Context, region, hostPort string) error {
	conn, err := s.driver.options.Dial(ctx, region, hostPort)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	backlog := newBacklogConn(rawsocket.Wrap(conn))
	s.backlog.Store(backlog)
	config := s.driver.options.GetTLSConfig()
	if config == nil {
		s.stream = backlog
		return nil
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(hostPort) // Dial has accepted hostPort.
	}
	// The socket closes without the TLS closure alert. Frames carry their own sizes, so a truncation is detected.
	secured := tls.Client(backlog, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("TLS handshake with %s: %w", hostPort, err)
	}
	s.stream = secured
	return nil
}

// readInput returns the error that ended the connection.
func (s *socket) readInput(connection *Connection) error {
	buffer, handled := make([]byte, minInputBytes), make(chan struct{}, 1)
	var size int
	task := &Task{Run: func(now clock.Instant) {
		connection.HandleInput(now, buffer[:size])
		s.hasPostedInput.Store(false)
		handled <- struct{}{}
	}}
	for {
		var err error
		size, err = s.stream.Read(buffer)
		if size > 0 {
			s.hasPostedInput.Store(true)
			s.driver.Post(task)
			<-handled
		}
		if err != nil {
			return err
		}
		if size == len(buffer) && size < maxInputBytes {
			buffer = make([]byte, 2*size)
		}
	}
}
