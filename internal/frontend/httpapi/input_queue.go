package httpapi

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/rawsocket"
)

// advanceQueue precedes each request's handler.
func (c *limitedConn) advanceQueue() {
	c.pendingQueue.Advance(clock.Now(), c.requestOffset, func() int {
		return int(c.readBytes.Load()-c.requestOffset) + rawsocket.CountUnreadBytes(c.Conn)
	})
}

// endQueue runs between two requests, while no Read does. The queue ends unless another request was waiting.
// The buffer of net/http holds at most that request's first line, so the rest is in the socket, in TLS or in c.reader.
func (c *limitedConn) endQueue() {
	if c.requestOffset = c.readBytes.Load(); c.hadInputAtWrite {
		return
	}
	// After its deadline, a read returns only what is buffered outside the socket.
	_ = c.SetReadDeadline(time.Unix(1, 0))
	if _, err := c.reader.Peek(1); err != nil {
		c.pendingQueue.End()
	}
	_ = c.SetReadDeadline(time.Time{})
}
