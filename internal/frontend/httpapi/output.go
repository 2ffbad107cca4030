package httpapi

import (
	"net"
	"sync"
	"time"

	"example.com/lodestar/internal/network/rawsocket"
)

// progressCheckInterval is how often a blocked write checks whether the client reads.
const progressCheckInterval = stallTimeout / 10

func (c *limitedConn) Write(data []byte) (int, error) {
	// This precedes the write, to which the client may answer with new input.
	c.hadInputAtWrite = rawsocket.HasInput(c.Conn)
	c.progress.start(c.Conn)
	defer c.progress.stop()
	return c.Conn.Write(data)
}

// writeProgress restarts the timeout of a blocked write while the client reads. Linux continues
// such a write only once a third of the socket's buffer is free, which can take a slow client longer.
type writeProgress struct {
	mutex             sync.Mutex // guards the fields below
	timer             *time.Timer
	isWriting         bool
	acknowledgedBytes uint64
}

func (p *writeProgress) start(socket net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isWriting = true
	if p.timer == nil {
		p.timer = time.AfterFunc(progressCheckInterval, func() { p.check(socket) })
	} else {
		p.timer.Reset(progressCheckInterval)
	}
}

func (p *writeProgress) check(socket net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isWriting {
		return
	}
	if acknowledgedBytes := rawsocket.GetAcknowledgedBytes(socket); acknowledgedBytes > p.acknowledgedBytes {
		p.acknowledgedBytes = acknowledgedBytes
		_ = socket.SetWriteDeadline(time.Now().Add(stallTimeout)) // It fails only on a closed socket, which ends the write.
	}
	p.timer.Reset(progressCheckInterval)
}

func (p *writeProgress) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isWriting = false
	p.timer.Stop()
}
