// Package rawsocket reads and writes sockets without the Go runtime's system
// call bookkeeping.
//
// The runtime treats every read and write as a call that may block. The first
// one after an idle moment wakes its monitor thread, which then polls every 20 µs.
// A process that wakes for each batch spends a fifth of its CPU time on that. A
// socket is non-blocking, so the monitor has nothing to do for it.
package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Socket is a *net.TCPConn or a *net.UnixConn.
type Socket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// Conn has the Read and Write of its Socket, deadlines included.
type Conn struct {
	Socket
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer is the state of the current Read or Write. As fields, it and its
// function are not allocated per call.
type transfer struct {
	mutex     sync.Mutex
	attempt   func(descriptor uintptr) (isDone bool)
	data      []byte
	doneBytes int
	errno     syscall.Errno
}

// NewConn takes over socket.
func NewConn(socket Socket) *Conn {
	c := &Conn{Socket: socket}
	c.raw, _ = socket.SyscallConn() // It fails only for a zero value.
	c.reader.attempt, c.writer.attempt = c.reader.attemptRead, c.writer.attemptWrite
	return c
}

// Wrap returns a Conn if conn is a TCP connection, and otherwise conn.
func Wrap(conn net.Conn) net.Conn {
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		return NewConn(tcp)
	}
	return conn
}

// HasInput reports whether conn is a socket that has unread bytes. It does not
// block, also while another goroutine is in Read.
func HasInput(conn net.Conn) (hasInput bool) {
	controlSocket(conn, func(descriptor int) { hasInput = HasDescriptorInput(descriptor) })
	return hasInput
}

// HasDescriptorInput is HasInput for the descriptor of an open socket.
func HasDescriptorInput(descriptor int) bool {
	size, _, err := syscall.Recvfrom(descriptor, make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	return err == nil && size > 0
}

// CountUnreadBytes returns how much input the kernel holds for conn, or 0 if conn is not an open socket.
func CountUnreadBytes(conn net.Conn) (size int) {
	controlSocket(conn, func(descriptor int) { size = CountDescriptorUnreadBytes(descriptor) })
	return size
}

// CountDescriptorUnreadBytes is CountUnreadBytes for the descriptor of an open socket.
func CountDescriptorUnreadBytes(descriptor int) int {
	size, _ := unix.IoctlGetInt(descriptor, unreadBytesRequest) // The next read reports a failure.
	return size
}

// LimitUnsentBytes makes a blocked Write on conn continue as soon as the kernel has fewer than about limitBytes left to send.
func LimitUnsentBytes(conn net.Conn, limitBytes int) {
	// It fails only on a socket that is not TCP, or is broken, which the next Write reports.
	controlSocket(conn, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limitBytes)
	})
}

// controlSocket calls control if conn is an open socket, or wraps one as tls.Conn does.
func controlSocket(conn net.Conn, control func(descriptor int)) {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		controlSocket(wrapper.NetConn(), control)
		return
	}
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
	}
}

func (c *Conn) Read(destination []byte) (int, error) {
	size, err := c.runTransfer(&c.reader, "read", c.raw.Read, destination)
	if size == 0 && err == nil && len(destination) > 0 {
		return 0, io.EOF
	}
	return size, err
}

func (c *Conn) Write(data []byte) (int, error) {
	return c.runTransfer(&c.writer, "write", c.raw.Write, data)
}

func (c *Conn) runTransfer(t *transfer, name string, poll func(func(uintptr) bool) error, data []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.data, t.doneBytes, t.errno = data, 0, 0
	err := poll(t.attempt)
	if t.data = nil; err == nil && t.errno != 0 {
		err = &net.OpError{Op: name, Net: c.LocalAddr().Network(), Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(name, t.errno)}
	}
	return t.doneBytes, err
}

func (t *transfer) attemptRead(descriptor uintptr) bool {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		t.doneBytes, t.errno = Read(int(descriptor), t.data)
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) attemptWrite(descriptor uintptr) bool {
	for t.errno = 0; (t.errno == 0 || t.errno == syscall.EINTR) && t.doneBytes < len(t.data); {
		var size int
		size, t.errno = Write(int(descriptor), t.data[t.doneBytes:])
		t.doneBytes += size
	}
	return t.errno != syscall.EAGAIN
}
