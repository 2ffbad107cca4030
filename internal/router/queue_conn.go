package router

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/lodestar/internal/network/rawsocket"
	"example.com/lodestar/internal/network/routing"
)

// queueConn is a connection whose Write does not block. A goroutine writes what
// the kernel does not take at once, and everything if the connection is not TCP.
type queueConn struct {
	net.Conn
	// raw is nil unless the connection is TCP.
	raw              syscall.RawConn
	unsentBytes      atomic.Int64
	isWriterStarting atomic.Bool
	ackDelay         rawsocket.AckDelay

	mutex sync.Mutex
	// remainder is the argument and result of attemptWrite, which as a field is not allocated per call.
	remainder    []byte
	attemptWrite func(descriptor uintptr)
	pendingQueue []byte
}

func newQueueConn(conn net.Conn) *queueConn {
	c := &queueConn{Conn: conn}
	if tcp, isTCP := conn.(*rawsocket.Conn); isTCP {
		c.raw, _ = tcp.SyscallConn() // It fails only for a zero TCPConn.
	}
	c.attemptWrite = func(descriptor uintptr) {
		size, _ := rawsocket.Write(int(descriptor), c.remainder) // The goroutine meets the same error.
		c.remainder = c.remainder[size:]
		c.ackDelay.RecordWrite(int(descriptor))
	}
	return c
}

func (c *queueConn) Read(destination []byte) (int, error) {
	defer c.ackDelay.RecordRead()
	return c.Conn.Read(destination)
}

func (c *queueConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.remainder = data
	hasWriter := c.unsentBytes.Load() > 0
	if c.raw != nil && !hasWriter {
		_ = c.raw.Control(c.attemptWrite)
	}
	c.pendingQueue = append(c.pendingQueue, c.remainder...)
	c.unsentBytes.Add(int64(len(c.remainder)))
	c.remainder = nil
	if !hasWriter && len(c.pendingQueue) > 0 {
		c.isWriterStarting.Store(true)
		go c.writeQueue()
	}
	return len(data), nil
}

// writeQueue runs while unsentBytes is positive. Closing the connection ends it.
func (c *queueConn) writeQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWriterStarting.Store(false)
	for len(c.pendingQueue) > 0 {
		data := c.pendingQueue
		c.pendingQueue = nil
		c.mutex.Unlock()
		if _, err := c.Conn.Write(data); err != nil {
			// The reader still receives the replies that arrived before the failure.
			_ = c.SetReadDeadline(time.Now().Add(routing.StallMargin))
		}
		c.mutex.Lock()
		c.unsentBytes.Add(-int64(len(data)))
		if c.pendingQueue == nil {
			c.pendingQueue = emptyBuffer(data)
		}
	}
}
