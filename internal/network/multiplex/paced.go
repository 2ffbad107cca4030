package multiplex

import "example.com/lodestar/internal/network/rawsocket"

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
	return c.stream != nil && rawsocket.HasDescriptorInput(c.descriptor)
}
