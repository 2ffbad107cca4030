package router

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/network/rawsocket"
)

// socketTransport is the Transport of a Driver.
type socketTransport struct{ driver *Driver }

// Dial implements Transport.
func (t socketTransport) Dial(region, hostPort string, connection *Connection) Socket {
	ctx, cancel := context.WithCancel(context.Background())
	s := &socket{driver: t.driver, cancel: cancel, isFlushDue: true}
	s.flushTask.Run = s.flush
	t.driver.goroutines.Go(func() {
		if err := s.serve(ctx, region, hostPort, connection); err != nil {
			t.driver.Executors[0].postInput(&Task{Run: func(now clock.Instant) { connection.HandleClose(now, err) }})
		}
	})
	return s
}

// WakeDispatcher implements Transport.
func (t socketTransport) WakeDispatcher(index int) { t.driver.Executors[index].wake() }

// stream is an established connection. Its methods are safe for concurrent use, and do not block.
type stream interface {
	Write(data []byte) error
	GetUnsentBytes() int
	isLagging() bool
}

// socket is one connection of a Driver. The monitor calls its exported methods. Its output is written after each turn.
type socket struct {
	driver    *Driver
	cancel    context.CancelFunc
	flushTask Task

	mutex  sync.Mutex
	stream stream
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
		s.isFlushDue, s.flushDueAt = true, s.driver.Router.monitor.now
		s.driver.flushes.push(&s.flushTask)
	}
}

func (s *socket) GetUnsentBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queued) + s.stream.GetUnsentBytes()
}

func (s *socket) IsLagging() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A round's writes take milliseconds, so one that has just become due does not explain the silence.
	isFlushLate := s.isFlushDue && s.driver.Router.monitor.now.Sub(s.flushDueAt) > flow.TargetQueueDelay
	return isFlushLate || s.stream.isLagging()
}

func (s *socket) flush(clock.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queued) > 0 {
		data := s.queued
		s.queued = s.spare
		s.mutex.Unlock()
		_ = s.stream.Write(data) // The reader reports a failure.
		s.mutex.Lock()
		s.spare = emptyBuffer(data)
	}
	s.isFlushDue = false
}

// serve connects, and returns the error that ended the connection, or nil once the input loop has it.
func (s *socket) serve(ctx context.Context, region, hostPort string, connection *Connection) error {
	conn, err := s.driver.options.Dial(ctx, region, hostPort)
	if err != nil {
		return err
	}
	conn = rawsocket.Wrap(conn)
	if tcp, isTCP := conn.(*rawsocket.Conn); isTCP && connection.link.role == roleNode && s.driver.getInputLoop() != nil {
		polled := multiplex.NewConn(tcp.Socket)
		secured, err := s.secure(ctx, polled, hostPort)
		if err == nil {
			s.driver.getInputLoop().attachSocket(s, polled, secured, connection)
		}
		return err
	}
	stream := &blockingStream{pendingQueue: newQueueConn(conn)}
	if stream.secured, err = s.secure(ctx, stream.pendingQueue, hostPort); err != nil {
		return err
	}
	s.startOutput(stream)
	return stream.readInput(s.driver, connection)
}

// secure returns conn, or TLS over it. conn closes when ctx ends, without the TLS
// closure alert. Frames carry their own sizes, so a truncation is detected.
func (s *socket) secure(ctx context.Context, conn net.Conn, hostPort string) (net.Conn, error) {
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	config := s.driver.options.GetTLSConfig()
	if config == nil {
		return conn, nil
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(hostPort) // Dial has accepted hostPort.
	}
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("TLS handshake with %s: %w", hostPort, err)
	}
	return secured, nil
}

func (s *socket) startOutput(connected stream) {
	s.mutex.Lock()
	s.stream = connected
	s.mutex.Unlock()
	s.flush(0)
}
