// Package multiplex lets one goroutine serve many connections, each of which
// otherwise has a goroutine of its own.
//
// That goroutine parks its Conn in a Loop while it has nothing to do but wait for
// input. The Loop's goroutine then reads and writes the Conn without blocking,
// through any wrappers such as TLS, until it resumes the connection's goroutine.
// Exactly one of the two owns the connection at any time.
package multiplex

import (
	"io"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/network/rawsocket"
)

// ErrWouldBlock is the result of a non-blocking Read without input. It is a
// timeout, which crypto/tls does not treat as permanent.
var ErrWouldBlock = os.ErrDeadlineExceeded

type ownership uint8

const (
	// ownedByGoroutine: the connection's own goroutine runs.
	ownedByGoroutine ownership = iota
	// ownedByNobody: the connection is parked and has no input.
	ownedByNobody
	// ownedByLoop: the loop's handler has the connection.
	ownedByLoop
)

// Conn is a TCP connection. Close and Interrupt are safe for concurrent use. Read
// and Write are as those of net.TCPConn unless SetNonblocking is in effect.
type Conn struct {
	*rawsocket.Conn
	// Context is for the loop's handler.
	Context any

	isNonblocking bool
	// unsent is what non-blocking writes could not pass to the kernel.
	unsent  []byte
	resumed chan struct{}

	// mutex guards the fields below, and keeps descriptor open during a system call.
	mutex      sync.Mutex
	loop       *Loop
	descriptor int
	owner      ownership
	// isReadable is false only if a read would block. Notifications are
	// edge-triggered, so it stays true until a read has emptied the socket.
	isReadable bool
	// hasHungUp is true if the end of the stream may follow the buffered input.
	hasHungUp               bool
	isInterrupted, isClosed bool
}

// NewConn takes over tcp.
func NewConn(tcp *net.TCPConn) *Conn { return &Conn{Conn: rawsocket.NewConn(tcp)} }

func (c *Conn) getConn() *Conn { return c }

// FindConn returns the Conn under a chain of wrappers, each of which embeds the
// next or has a NetConn method as tls.Conn does. It returns nil if there is none.
func FindConn(stream net.Conn) *Conn {
	switch wrapper := stream.(type) {
	case interface{ getConn() *Conn }:
		return wrapper.getConn()
	case interface{ NetConn() net.Conn }:
		return FindConn(wrapper.NetConn())
	default:
		return nil
	}
}

// SetNonblocking selects the mode of Read and Write. Without blocking, which
// requires that c has joined a loop, Read may return ErrWouldBlock, and Write
// keeps what the kernel does not take until the next blocking Write.
func (c *Conn) SetNonblocking(isNonblocking bool) { c.isNonblocking = isNonblocking }

// GetUnsentBytes returns the size of the output that non-blocking writes have kept.
func (c *Conn) GetUnsentBytes() int { return len(c.unsent) }

// TakeUnsent returns that output, which the caller must write before any other.
func (c *Conn) TakeUnsent() (unsent []byte) {
	unsent, c.unsent = c.unsent, nil
	return unsent
}

func (c *Conn) Read(destination []byte) (int, error) {
	if !c.isNonblocking || len(destination) == 0 {
		return c.Conn.Read(destination)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.loop == nil:
		return 0, net.ErrClosed
	case !c.isReadable:
		return 0, ErrWouldBlock
	}
	size, errno := rawsocket.Read(c.descriptor, destination)
	switch {
	case errno == 0 && size == 0:
		return 0, io.EOF
	case errno == 0:
		c.isReadable = size == len(destination) || c.hasHungUp
		return size, nil
	case errno == unix.EAGAIN:
		c.isReadable, c.hasHungUp = false, false
		return 0, ErrWouldBlock
	default:
		return 0, os.NewSyscallError("read", errno)
	}
}

func (c *Conn) Write(data []byte) (int, error) {
	if c.isNonblocking {
		return c.writeWithoutBlocking(data)
	}
	if c.unsent != nil {
		if _, err := c.Conn.Write(c.TakeUnsent()); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(data)
}

func (c *Conn) writeWithoutBlocking(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.loop == nil {
		return 0, net.ErrClosed
	}
	sentBytes := 0
	if c.unsent == nil {
		size, errno := rawsocket.Write(c.descriptor, data)
		if errno != 0 && errno != unix.EAGAIN {
			return 0, os.NewSyscallError("write", errno)
		}
		sentBytes = size
	}
	c.unsent = append(c.unsent, data[sentBytes:]...)
	return len(data), nil
}

// Close closes the socket, and resumes a parked connection.
func (c *Conn) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.leaveLocked()
	c.mutex.Unlock()
	c.Interrupt()
	return c.Conn.Close()
}

// Leave undoes Join, if that succeeded. Only the connection's goroutine calls it.
func (c *Conn) Leave() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leaveLocked()
}

// Park passes the connection to its loop, and blocks until the loop's handler or
// Interrupt resumes it. It returns at once if input may be waiting.
func (c *Conn) Park() {
	c.mutex.Lock()
	isParking := c.loop != nil && !c.isReadable && !c.isInterrupted
	if c.isInterrupted = false; isParking {
		c.owner = ownedByNobody
	}
	c.mutex.Unlock()
	if isParking {
		<-c.resumed
	}
}

// Interrupt ends the current or the next Park.
func (c *Conn) Interrupt() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.owner == ownedByNobody {
		c.resumeLocked()
	} else {
		c.isInterrupted = true
	}
}

// Release ends a handler's ownership. The connection stays parked if canStayParked
// and no input is waiting. Otherwise its goroutine resumes.
func (c *Conn) Release(canStayParked bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if canStayParked && !c.isReadable && !c.isInterrupted {
		c.owner = ownedByNobody
		return
	}
	if c.loop != nil {
		c.loop.hasResumed = true
	}
	c.resumeLocked()
}

func (c *Conn) resumeLocked() {
	c.owner, c.isInterrupted = ownedByGoroutine, false
	c.resumed <- struct{}{} // It has room: one Park is waiting.
}

// markReadable records a notification, and reports whether the loop now owns c.
func (c *Conn) markReadable(hasHungUp bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReadable, c.hasHungUp = true, c.hasHungUp || hasHungUp
	if c.owner != ownedByNobody {
		return false
	}
	c.owner = ownedByLoop
	return true
}
