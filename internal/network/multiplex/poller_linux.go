package multiplex

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/network/rawsocket"
)

// After a round of minBusyEventCount connections, a loop waits in epoll_wait itself for up
// to roundDuration. Waiting in the runtime's poller left a fifth of four cores idle.
const minBusyEventCount = 4

var signalIncrement = binary.NativeEndian.AppendUint64(nil, 1)

// epollPoller is an epoll instance that the Go runtime's own poller waits for. It holds no
// thread while it is idle, and each wait lets the runtime find the input of other goroutines.
// runtime.Gosched would not: the scheduler polls only when no goroutine is runnable.
type epollPoller struct {
	file                         *os.File
	descriptor, signalDescriptor int
	events                       [256]unix.EpollEvent
	// conns is indexed by file descriptor.
	conns []*Conn
}

func newSystemPoller() (poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &epollPoller{descriptor: descriptor}
	p.signalDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(descriptor))
	}
	// The runtime polls only a file that is non-blocking.
	err = errors.Join(os.NewSyscallError("fcntl", unix.SetNonblock(descriptor, true)), p.addDescriptor(p.signalDescriptor, unix.EPOLLIN))
	if err != nil {
		return nil, errors.Join(err, unix.Close(p.signalDescriptor), unix.Close(descriptor))
	}
	p.file = os.NewFile(uintptr(descriptor), "epoll")
	return p, nil
}

// addDescriptor reports each event once. Closing the descriptor removes it.
func (p *epollPoller) addDescriptor(descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// signal raises an event. The counter is never read: it has 64 bits, and each write is an event.
func (p *epollPoller) signal() { _, _ = rawsocket.Write(p.signalDescriptor, signalIncrement) }

func (p *epollPoller) watch(s *stream) bool {
	c := findConn(s.conn)
	return c != nil && c.join(s, func(descriptor int) error {
		if err := p.addDescriptor(descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP); err != nil {
			return err
		}
		p.conns = append(p.conns, make([]*Conn, max(descriptor+1-len(p.conns), 0))...)
		p.conns[descriptor] = c
		return nil
	}) == nil
}

func (p *epollPoller) run(l *Loop) {
	defer func() { _, _ = p.file.Close(), unix.Close(p.signalDescriptor) }()
	raw, _ := p.file.SyscallConn() // It fails only for a nil file.
	// With one processor, only the runtime's poller would notice the input of other goroutines.
	canBlock := runtime.GOMAXPROCS(0) > 1
	// One Read spans all waits, because each Read starts by discarding earlier notifications.
	_ = raw.Read(func(uintptr) bool {
		isBusy := p.queueEvents(l, 0) >= minBusyEventCount && canBlock
		busyUntil := l.clock.elapsed + roundDuration
		outcome := l.runRound()
		for outcome == roundIdle && isBusy && l.clock.elapsed < busyUntil {
			p.queueEvents(l, roundDuration)
			outcome = l.runRound()
		}
		return outcome == roundFinal
	})
}

// queueEvents takes all events, so that the loop knows how long each socket waits. It returns their count.
func (p *epollPoller) queueEvents(l *Loop, timeout time.Duration) (totalCount int) {
	for count := len(p.events); count == len(p.events); timeout = 0 {
		count = p.pollEvents(timeout)
		totalCount += count
		l.clock.advance()
		for _, event := range p.events[:count] {
			if int(event.Fd) != p.signalDescriptor {
				// An event may be for an earlier connection with this descriptor, which costs one read.
				p.conns[event.Fd].handleEvent(event.Events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0)
			}
		}
	}
	return totalCount
}

func (p *epollPoller) pollEvents(timeout time.Duration) int {
	count, errno := rawsocket.PollEvents(p.descriptor, p.events[:])
	if errno != 0 {
		panic(os.NewSyscallError("epoll_wait", errno)) // Without a timeout, a signal does not interrupt it.
	}
	if count == 0 && timeout > 0 {
		count, _ = unix.EpollWait(p.descriptor, p.events[:], int(timeout.Milliseconds())) // It is -1 after a signal.
	}
	return max(count, 0)
}
