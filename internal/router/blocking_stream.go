package router

import (
	"net"
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/rawsocket"
)

// A connection's input buffer doubles each time that a read fills it.
const (
	minInputBytes = 1 << 10
	maxInputBytes = 32 << 10
)

// blockingStream is a connection with a goroutine of its own for input. It serves
// the few connections to gateways and seeds, and those that are not TCP.
type blockingStream struct {
	// secured is pendingQueue, or TLS over it.
	secured      net.Conn
	pendingQueue *queueConn
	// hasPostedInput is true from a read until its turn.
	hasPostedInput atomic.Bool
}

func (s *blockingStream) Write(data []byte) error {
	_, err := s.secured.Write(data)
	return err
}

func (s *blockingStream) GetUnsentBytes() int { return int(s.pendingQueue.unsentBytes.Load()) }

func (s *blockingStream) isLagging() bool {
	return s.pendingQueue.isWriterStarting.Load() || rawsocket.HasInput(s.pendingQueue.Conn) || s.hasPostedInput.Load()
}

// readInput returns the error that ended the connection.
func (s *blockingStream) readInput(driver *Driver, connection *Connection) error {
	buffer, handled := make([]byte, minInputBytes), make(chan struct{}, 1)
	var size int
	task := &Task{Run: func(now clock.Instant) {
		connection.HandleInput(now, buffer[:size])
		s.hasPostedInput.Store(false)
		handled <- struct{}{}
	}}
	for {
		var err error
		size, err = s.secured.Read(buffer)
		if size > 0 {
			s.hasPostedInput.Store(true)
			driver.Executors[0].postInput(task)
			<-handled
			driver.drainFullInboxes()
		}
		if err != nil {
			return err
		}
		if size == len(buffer) && size < maxInputBytes {
			buffer = make([]byte, 2*size)
		}
	}
}
