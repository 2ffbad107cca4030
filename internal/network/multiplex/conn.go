package multiplex

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/network/rawsocket"
)

// errWouldBlock is the result of a non-blocking Read without input. It is a
// timeout, which crypto/tls does not treat as permanent.
var errWouldBlock = os.ErrDeadlineExceeded

const sendRetryInterval = 10 * time.Millisecond

// Conn is a TCP or Unix connection that a Loop can watch, also from under wrappers such as TLS.
// Read and Write are as those of net.TCPConn until then, and never block afterwards.
type Conn struct {
	*rawsocket.Conn
	isJoined bool
	// isReadable is false only if a read would block. Notifications are
	// edge-triggered, so it stays true until a read has emptied the socket.
	isReadable bool
	// hasHungUp is true if the end of the stream may follow the buffered input.
	hasHungUp bool

	// mutex guards the fields below, and keeps descriptor open during a system call.
	mutex sync.Mutex
	// stream is nil before join and after Close.
	stream     *stream
	descriptor int
	// unsent is what writes could not pass to the kernel.
	unsent   []byte
	writeErr error
	// retriedAt is when getUnsentBytes last tried to send unsent.
	retriedAt time.Time
}

// NewConn takes over socket.
func NewConn(socket rawsocket.Socket) *Conn { return &Conn{Conn: rawsocket.NewConn(socket)} }

func (c *Conn) getConn() *Conn { return c }

// findConn returns the Conn under a chain of wrappers, each of which embeds the
// next or has a NetConn method as tls.Conn does. It returns nil if there is none.
func findConn(conn net.Conn) *Conn {
	switch wrapper := conn.(type) {
	case interface{ getConn() *Conn }:
		return wrapper.getConn()
	case interface{ NetConn() net.Conn }:
		return findConn(wrapper.NetConn())
	default:
		return nil
	}
}

// join makes c the socket of s, if register accepts its descriptor. It replaces the descriptor
// with a duplicate, because the runtime's poller would handle each event of the original too.
func (c *Conn) join(s *stream, register func(descriptor int) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(original uintptr) { c.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if controlErr != nil || err != nil {
		return errors.Join(controlErr, err)
	}
	if err := register(c.descriptor); err != nil {
		return errors.Join(err, unix.Close(c.descriptor))
	}
	_ = c.Conn.Close() // Its addresses remain valid.
	c.stream, c.isJoined, c.isReadable = s, true, true
	s.socket = &polledSocket{wrapper: s.conn, conn: c}
	return nil
}

// handleEvent runs in the loop's goroutine when the socket may have become readable or writable.
func (c *Conn) handleEvent(hasHungUp bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream == nil {
		return
	}
	if len(c.unsent) > 0 {
		c.unsent = c.sendLocked(c.unsent)
	}
	c.isReadable, c.hasHungUp = true, c.hasHungUp || hasHungUp
	c.stream.isReadable.Store(true)
	c.stream.Yield()
}

func (c *Conn) Read(destination []byte) (int, error) {
	if !c.isJoined {
		return c.Conn.Read(destination)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.stream == nil:
		return 0, net.ErrClosed
	case !c.isReadable:
		return 0, errWouldBlock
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
		return 0, errWouldBlock
	default:
		return 0, os.NewSyscallError("read", errno)
	}
}

func (c *Conn) Write(data []byte) (int, error) {
	if !c.isJoined {
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rest := data
	if len(c.unsent) == 0 && c.writeErr == nil {
		rest = c.sendLocked(data)
	}
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	c.unsent = append(c.unsent, rest...)
	return len(data), nil
}

// sendLocked returns the part of data that must be sent later, or nil.
func (c *Conn) sendLocked(data []byte) []byte {
	size, errno := rawsocket.Write(c.descriptor, data)
	if errno != 0 && errno != unix.EAGAIN {
		c.writeErr = os.NewSyscallError("write", errno)
	}
	if size == len(data) || c.writeErr != nil {
		return nil
	}
	return data[size:]
}

// Close is safe for concurrent use. It runs the handler, whose next Read fails.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream == nil {
		return c.Conn.Close()
	}
	c.stream.wakeForInput()
	c.stream, c.unsent, c.writeErr = nil, nil, net.ErrClosed
	return os.NewSyscallError("close", unix.Close(c.descriptor))
}

// CloseWrite sends FIN.
func (c *Conn) CloseWrite() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream == nil {
		return c.Conn.CloseWrite()
	}
	return os.NewSyscallError("shutdown", unix.Shutdown(c.descriptor, unix.SHUT_WR))
}

// polledSocket reads and writes a Conn through its wrappers.
type polledSocket struct {
	wrapper net.Conn
	conn    *Conn
}

// read continues until the socket would block, because TLS may hold input of which the socket gives no notice.
func (p *polledSocket) read(destination []byte) (size int, err error) {
	for size < len(destination) && err == nil {
		var readBytes int
		readBytes, err = p.wrapper.Read(destination[size:])
		size += readBytes
	}
	if errors.Is(err, errWouldBlock) {
		return size, nil
	}
	return size, err
}

func (p *polledSocket) write(data []byte) error {
	_, err := p.wrapper.Write(data)
	return err
}

func (p *polledSocket) countUnreadBytes() int { return CountUnreadBytes(p.conn) }

// CountUnreadBytes is rawsocket.CountUnreadBytes, also for a connection that a loop watches.
func CountUnreadBytes(conn net.Conn) int {
	if c := findConn(conn); c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.stream != nil {
			return rawsocket.CountDescriptorUnreadBytes(c.descriptor)
		}
	}
	return rawsocket.CountUnreadBytes(conn)
}

// getUnsentBytes tries to send first. The kernel reports room only once a third of its
// buffer is free, so a slow client would otherwise seem to have stopped reading.
func (p *polledSocket) getUnsentBytes() int {
	c := p.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.unsent) > 0 && time.Since(c.retriedAt) >= sendRetryInterval {
		if c.unsent, c.retriedAt = c.sendLocked(c.unsent), time.Now(); len(c.unsent) == 0 {
			c.stream.Wake()
		}
	}
	return len(c.unsent)
}

func (p *polledSocket) close() { _ = p.wrapper.Close() }
