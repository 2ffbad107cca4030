package multiplex

import "golang.org/x/sys/unix"

// Pacer decides when a loop looks for input. Its methods run in the loop's goroutine.
type Pacer interface {
	// IsPolling reports whether the next round follows SleepUntilPoll instead of an event.
	// That adds latency, and lets one wake-up serve many sockets.
	IsPolling() bool
	SleepUntilPoll()
}

// NewPacedLoop is NewLoop with a Pacer. It needs Linux.
func NewPacedLoop(pacer Pacer) (*Loop, error) {
	p, err := newPacedPoller(pacer)
	if err != nil {
		return nil, err
	}
	return newLoop(p), nil
}

// HasInput reports whether a connection that a loop watches has unread bytes. It is safe for concurrent use.
func (c *Conn) HasInput() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream == nil {
		return false
	}
	size, _, err := unix.Recvfrom(c.descriptor, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return err == nil && size > 0
}
