package netem

import (
	"bytes"
	"context"
	"io"
	"net"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// windowBytes bounds the bytes in flight in one direction, like a TCP window.
	windowBytes = 4 << 20
	// The read buffer grows from minSegmentBytes, because most of a large fleet's connections carry only pings.
	minSegmentBytes = 1 << 10
	maxSegmentBytes = 32 << 10
	maxSegmentCount = 1024
)

// segment is the result of one read, on its way to the other end.
type segment struct {
	data      []byte
	deliverAt time.Time
	isLast    bool
}

// emulatedConn is the caller's end of a pipe whose other end is relayed to a socket.
type emulatedConn struct {
	net.Conn
	socket net.Conn
	cancel context.CancelFunc
}

func (c *emulatedConn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c *emulatedConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// Close discards the bytes in flight, as a reset does.
func (c *emulatedConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (n *Network) wrapConn(socket net.Conn, outbound, inbound string) net.Conn {
	callerEnd, relayEnd := net.Pipe()
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() {
		_ = socket.Close()
		_ = relayEnd.Close()
	})
	go n.relay(ctx, socket, relayEnd, outbound)
	go func() {
		// A failed socket also fails this direction, after its last bytes.
		n.relay(ctx, relayEnd, socket, inbound)
		cancel()
	}()
	return &emulatedConn{Conn: callerEnd, socket: socket, cancel: cancel}
}

// relay copies source to destination, half a round trip later, until either
// fails or ctx ends.
func (n *Network) relay(ctx context.Context, destination io.Writer, source io.Reader, route string) {
	window := semaphore.NewWeighted(windowBytes)
	segments := make(chan *segment, maxSegmentCount)
	go func() {
		defer close(segments)
		buffer := make([]byte, minSegmentBytes)
		for isLast := false; !isLast; {
			size, err := source.Read(buffer)
			isLast = err != nil
			if window.Acquire(ctx, int64(size)) != nil {
				return
			}
			select {
			case segments <- &segment{bytes.Clone(buffer[:size]), time.Now().Add(n.roundTrip / 2), isLast}:
			case <-ctx.Done():
				return
			}
			if size == len(buffer) && size < maxSegmentBytes {
				buffer = make([]byte, 2*size)
			}
		}
	}()
	for next := range segments {
		time.Sleep(time.Until(next.deliverAt))
		if n.waitUntilOpen(ctx, route) != nil || next.isLast {
			return
		}
		if _, err := destination.Write(next.data); err != nil {
			return
		}
		window.Release(int64(len(next.data)))
	}
}
