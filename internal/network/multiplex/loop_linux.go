package multiplex

import (
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/network/rawsocket"
)

const (
	// maxEventCount bounds the connections that are served before other goroutines get the processor.
	maxEventCount = 64
	// After a round of minBusyEventCount connections, a loop waits in epoll_wait itself for up
	// to busyDuration. Waiting in the runtime's poller left a fifth of four cores idle.
	minBusyEventCount = 4
	busyDuration      = time.Millisecond
)

// Loop waits for the input of parked connections. It is an epoll instance that
// the Go runtime's own poller waits for, so it holds no thread while it is idle.
type Loop struct {
	file       *os.File
	descriptor int
	// hasResumed is true if Release has made a goroutine runnable in this round. Only Run's goroutine uses it.
	hasResumed bool

	mutex sync.Mutex // guards conns
	// conns is indexed by file descriptor.
	conns []*Conn
}

// NewLoop returns a loop. It returns errors.ErrUnsupported on systems other than Linux.
func NewLoop() (*Loop, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// The runtime polls only a file that is non-blocking.
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, errors.Join(os.NewSyscallError("fcntl", err), unix.Close(descriptor))
	}
	return &Loop{file: os.NewFile(uintptr(descriptor), "epoll"), descriptor: descriptor}, nil
}

// Close ends Run. Every Conn must have left.
func (l *Loop) Close() error { return l.file.Close() }

// Run passes the parked connections that have input to handle, until Close. handle
// must not block, and must call Release on each.
func (l *Loop) Run(handle func(ready []*Conn)) {
	events := make([]unix.EpollEvent, maxEventCount)
	conns := make([]*Conn, maxEventCount)
	raw, err := l.file.SyscallConn()
	if err != nil {
		return
	}
	// With one processor, only the runtime's poller would notice the input of other goroutines.
	canBlock := runtime.GOMAXPROCS(0) > 1
	// One Read spans all waits, because each Read starts by discarding earlier notifications.
	_ = raw.Read(func(uintptr) bool {
		var busySince time.Time
		for {
			count, errno := l.pollEvents(events, !busySince.IsZero())
			if errno == unix.EINTR {
				continue
			} else if errno != 0 {
				panic(os.NewSyscallError("epoll_wait", errno))
			}
			l.hasResumed = false
			if ready := l.acquireConns(events[:count], conns); len(ready) > 0 {
				handle(ready)
			}
			clear(conns[:count])
			if canBlock && busySince.IsZero() && count >= minBusyEventCount {
				busySince = time.Now()
			}
			if count == len(events) {
				runtime.Gosched()
			} else if busySince.IsZero() || count == 0 || l.hasResumed || time.Since(busySince) >= busyDuration {
				return false
			}
		}
	})
}

// pollEvents returns the count of events. If there are none and canWait, it waits for up to busyDuration.
func (l *Loop) pollEvents(events []unix.EpollEvent, canWait bool) (count int, errno unix.Errno) {
	if count, errno = rawsocket.PollEvents(l.descriptor, events); count > 0 || errno != 0 || !canWait {
		return count, errno
	}
	count, err := unix.EpollWait(l.descriptor, events, int(busyDuration.Milliseconds()))
	errno, _ = err.(unix.Errno) //nolint:errorlint // EpollWait does not wrap its error.
	return count, errno
}

// acquireConns returns, in conns, the connections of events that were parked. An event
// may be for an earlier connection with the same descriptor, which costs one read.
func (l *Loop) acquireConns(events []unix.EpollEvent, conns []*Conn) []*Conn {
	l.mutex.Lock()
	for index := range events {
		conns[index] = l.conns[events[index].Fd]
	}
	l.mutex.Unlock()
	ready := conns[:0]
	for index, c := range conns[:len(events)] {
		if c != nil && c.markReadable(events[index].Events&^unix.EPOLLIN != 0) {
			ready = append(ready, c)
		}
	}
	return ready
}

func (l *Loop) setConn(descriptor int, c *Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if missingCount := descriptor + 1 - len(l.conns); missingCount > 0 {
		l.conns = append(l.conns, make([]*Conn, missingCount)...)
	}
	l.conns[descriptor] = c
}

// Join lets c park in l. Only the connection's goroutine calls it, once.
func (c *Conn) Join(l *Loop) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	if err := raw.Control(func(descriptor uintptr) { c.descriptor = int(descriptor) }); err != nil {
		return err
	}
	l.setConn(c.descriptor, c)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(c.descriptor)}
	if err := unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_ADD, c.descriptor, &event); err != nil {
		l.setConn(c.descriptor, nil)
		return os.NewSyscallError("epoll_ctl", err)
	}
	c.loop, c.isReadable, c.resumed = l, true, make(chan struct{}, 1)
	return nil
}

func (c *Conn) leaveLocked() {
	if l := c.loop; l != nil {
		c.loop = nil
		_ = unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_DEL, c.descriptor, nil) // Both descriptors are open, so it cannot fail.
		l.setConn(c.descriptor, nil)
	}
}
