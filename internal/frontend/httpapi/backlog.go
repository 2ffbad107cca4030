package httpapi

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// getBacklogStart returns the BacklogStartedAt of the connection's current request.
func (c *limitedConn) getBacklogStart() clock.Instant {
	return clock.Instant(c.backlogStartedAt.Load())
}

// startBacklog records that input has been read.
func (c *limitedConn) startBacklog() {
	if c.backlogStartedAt.Load() == 0 {
		c.backlogStartedAt.Store(int64(clock.Now()))
	}
}

// endBacklog runs between two requests, while no Read does. The backlog ends unless another request was waiting.
// The buffer of net/http holds at most that request's first line, so the rest is in the socket, in TLS or in c.reader.
func (c *limitedConn) endBacklog() {
	if c.hadInputAtWrite {
		return
	}
	// After its deadline, a read returns only what is buffered outside the socket.
	_ = c.SetReadDeadline(time.Unix(1, 0))
	if _, err := c.reader.Peek(1); err != nil {
		c.backlogStartedAt.Store(0)
	}
	_ = c.SetReadDeadline(time.Time{})
}
