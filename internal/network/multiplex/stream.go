// Package multiplex lets one goroutine serve many connections. A connection has no
// goroutine of its own: its Handler is a state machine that never blocks, and that
// reads and writes through any wrappers, such as TLS.
//
// It owns the frontends' part of I9. A Loop finishes started work before it takes new
// input, gives up the processor after each round, and measures queue delay.
package multiplex

import (
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// Handler is the protocol of one connection.
type Handler interface {
	// ServeStream runs in the loop's goroutine after input has arrived, unsent output
	// has been sent, the connection has failed, or a call of Wake, WakeAfter or Yield.
	// It may also run without a cause. It does a bounded amount of work, and does not block.
	ServeStream()
}

// Stream is a connection as its Handler sees it. No method blocks. Wake and GetConn
// are safe for concurrent use; the others are for the loop's goroutine.
type Stream interface {
	// Read returns 0 and nil if it has no input now. After a Read, the handler runs
	// again if input remains. A handler that does not call it applies backpressure.
	Read(destination []byte) (int, error)
	// HasInput is false only if Read has taken all input that the loop knows of.
	HasInput() bool
	// Write keeps a copy of what it cannot send now. The handler bounds that with GetUnsentBytes.
	Write(data []byte) error
	// GetUnsentBytes may fall between any two calls, also within one turn.
	GetUnsentBytes() int
	// GetQueueDelay returns how long the input that Read would return has waited, in the
	// socket's buffer and for the loop. Behind earlier input, it is the age of the queue.
	GetQueueDelay() time.Duration

	// Wake runs the handler ahead of those that have new input. Calls are coalesced.
	Wake()
	// WakeAfter calls Wake after delay, unless an earlier WakeAfter is due first.
	WakeAfter(delay time.Duration)
	// Yield runs the handler again, behind those that have input.
	Yield()
	// SetHandler passes the connection to another protocol, whose handler then runs.
	SetHandler(handler Handler)

	// GetConn returns the connection, for its addresses and TLS state. Closing it fails the next Read.
	GetConn() net.Conn
	// CloseWrite ends the output, all of which must have been sent.
	CloseWrite() error
	// Close discards the unsent output. The handler does not run again.
	Close()
}

// socket is the non-blocking I/O of a stream.
type socket interface {
	// read fills destination unless the input runs out.
	read(destination []byte) (int, error)
	write(data []byte) error
	// countUnreadBytes may omit what TLS holds.
	countUnreadBytes() int
	getUnsentBytes() int
	close()
}

type stream struct {
	loop    *Loop
	conn    net.Conn
	socket  socket
	handler Handler // nil after Close

	// isReadable is false only if a read would return nothing.
	isReadable, isWoken atomic.Bool
	// isReadPending is set while the reader of a blockingSocket has more to fetch than it has received.
	isReadPending  atomic.Bool
	isInInputQueue bool
	// No unread input is older than waitingSince, and none after the next markedBytes is older than markedAt.
	waitingSince, markedAt time.Duration
	markedBytes            int

	timer      *time.Timer
	timerDueAt time.Time
}

func (s *stream) Read(destination []byte) (size int, err error) {
	if len(destination) == 0 || s.handler == nil || !s.isReadable.Load() {
		return 0, nil
	}
	// A woken stream does not overtake the input of others.
	if s.loop.reading != s {
		s.Yield()
		return 0, nil
	}
	s.isReadable.Store(false)
	size, err = s.socket.read(destination)
	if size == len(destination) || err != nil {
		s.isReadable.Store(true)
		s.advanceQueue(size)
		s.loop.queueForInput(s, s.waitingSince)
	} else {
		s.waitingSince, s.markedBytes = s.loop.clock.elapsed, 0
	}
	return size, err
}

// advanceQueue follows a read of size bytes that may have left input.
func (s *stream) advanceQueue(size int) {
	s.markedBytes -= size
	if s.markedBytes <= 0 {
		s.waitingSince = max(s.waitingSince, s.markedAt)
		s.markedAt, s.markedBytes = s.loop.clock.elapsed, s.socket.countUnreadBytes()
	}
}

func (s *stream) HasInput() bool { return s.isReadPending.Load() || s.isReadable.Load() }

func (s *stream) Write(data []byte) error { return s.socket.write(data) }

func (s *stream) GetUnsentBytes() int { return s.socket.getUnsentBytes() }

func (s *stream) GetQueueDelay() time.Duration {
	if s.loop.reading != s {
		return 0
	}
	return s.loop.clock.getDelay(s.waitingSince)
}

func (s *stream) Wake() {
	if !s.isWoken.Swap(true) {
		s.loop.addWoken(s)
	}
}

// wakeForInput is how a goroutine other than the loop's reports input or a failure.
func (s *stream) wakeForInput() {
	s.isReadable.Store(true)
	s.Wake()
}

func (s *stream) WakeAfter(delay time.Duration) {
	now := time.Now()
	dueAt := now.Add(delay)
	if s.timerDueAt.After(now) && !s.timerDueAt.After(dueAt) {
		return
	}
	s.timerDueAt = dueAt
	if s.timer == nil {
		s.timer = time.AfterFunc(delay, s.Wake)
	} else {
		s.timer.Reset(delay)
	}
}

func (s *stream) Yield() { s.loop.queueForInput(s, s.loop.clock.elapsed) }

func (s *stream) SetHandler(handler Handler) {
	if s.handler != nil {
		s.handler = handler
		s.Yield()
	}
}

func (s *stream) GetConn() net.Conn { return s.conn }

func (s *stream) CloseWrite() error {
	if halfCloser, canHalfClose := s.conn.(interface{ CloseWrite() error }); canHalfClose {
		return halfCloser.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (s *stream) Close() {
	if s.handler == nil {
		return
	}
	s.handler = nil
	if s.timer != nil {
		s.timer.Stop()
	}
	s.socket.close()
	s.loop.removeStream(s)
}

func (s *stream) runHandler() {
	if s.handler != nil {
		s.handler.ServeStream()
	}
}
