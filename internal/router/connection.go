package router

import (
	"fmt"
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/placement"
)

// maxRetainedBytes bounds a buffer that a connection keeps while it is not in use.
const maxRetainedBytes = 64 << 10

// Connection decodes the input of one connection. Its methods are called in turns of the first
// dispatcher. It ignores them after the router has closed its Socket.
type Connection struct {
	router *Router
	link   *link
	// The monitor sets these before a topology has the connection.
	peer     *wire.Member
	openedAt clock.Instant

	// Any dispatcher loads these. closeCause is nil until the monitor closes the connection.
	closeCause  atomic.Pointer[error]
	receivedAt  atomic.Int64
	serverClock atomic.Pointer[routing.ClockSample]
	// pongedMessage is the number of the latest message whose ping has been answered.
	pongedMessage atomic.Uint64

	// These belong to the monitor.
	socket      Socket
	credentials native.Credentials
	announcedAt clock.Instant

	// The remaining fields belong to the first dispatcher.
	handshake native.Handshake
	// partial is the start of a line of the handshake, or of a frame.
	partial []byte
	// reservedBytes is that frame's part of limits.incompleteReplyBytes. discardedBytes counts its bytes that partial lacks.
	reservedBytes, discardedBytes int
}

// GetVersion may be called by any dispatcher whose topology has the connection, because the handshake has ended by then.
func (c *Connection) GetVersion() native.Version { return c.handshake.Version }

func (c *Connection) isOpen() bool { return c.closeCause.Load() == nil }

func (c *Connection) getReceivedAt() clock.Instant { return clock.Instant(c.receivedAt.Load()) }

// updateMonitor calls update unless the connection has closed, and then lets the dispatcher follow.
func (c *Connection) updateMonitor(now clock.Instant, update func(m *monitor)) {
	if m := c.router.lockMonitor(now); c.isOpen() {
		update(m)
	}
	c.router.unlockMonitor()
	c.router.dispatchers[0].BeginTurn(now)
}

// HandleClose reports that the dial or the connection has failed.
func (c *Connection) HandleClose(now clock.Instant, cause error) {
	c.releaseFrame()
	c.updateMonitor(now, func(m *monitor) { m.disconnect(c.link, cause) })
}

// HandleInput handles the next bytes of the stream. It does not retain data.
func (c *Connection) HandleInput(now clock.Instant, data []byte) {
	c.receivedAt.Store(int64(now))
	c.updateMonitor(now, func(m *monitor) {
		if c.link.RecordInput(m.now); c.link.region != nil {
			c.link.region.silentSince = m.now
		}
	})
	var err error
	for len(data) > 0 && err == nil && c.isOpen() {
		if c.handshake.IsDone() {
			data, err = c.consumeFrame(now, data)
		} else {
			data, err = c.consumeLine(now, data)
		}
	}
	if err != nil {
		c.HandleClose(now, err)
	}
}

func (c *Connection) consumeLine(now clock.Instant, data []byte) (rest []byte, err error) {
	c.partial = append(c.partial, data...)
	size, command, err := c.handshake.HandleInput(c.partial)
	if command != "" {
		c.updateMonitor(now, func(*monitor) { c.socket.Write([]byte(command)) })
	}
	if size > 0 {
		rest, c.partial = c.partial[size:], nil
	}
	return rest, err
}

func (c *Connection) consumeFrame(now clock.Instant, data []byte) (rest []byte, err error) {
	if len(c.partial) == 0 {
		frame, rest, err := native.SplitFrame(data, wire.MaxFrameBytes)
		if err == nil && frame.MissingBytes == 0 {
			return rest, c.handleFrame(now, frame)
		}
	}
	frame, _, _ := native.SplitFrame(c.partial, wire.MaxFrameBytes)
	size := min(frame.MissingBytes-c.discardedBytes, len(data))
	keptBytes := size
	if frame.Type == native.TypeResults && len(c.partial)+size > native.ResultsPrefixBytes && !c.reserveFrame(len(c.partial)+frame.MissingBytes) {
		keptBytes = native.ResultsPrefixBytes - len(c.partial)
	}
	c.partial = append(c.partial, data[:keptBytes]...)
	c.discardedBytes += size - keptBytes
	frame, _, err = native.SplitFrame(c.partial, wire.MaxFrameBytes)
	if err != nil || frame.MissingBytes > c.discardedBytes {
		return data[size:], err
	}
	c.releaseFrame()
	return data[size:], c.handleFrame(now, frame)
}

func emptyBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBytes {
		return nil
	}
	return buffer[:0]
}

func (c *Connection) handleFrame(now clock.Instant, frame native.Frame) error {
	switch d := c.router.dispatchers[0]; {
	case frame.Type == native.TypeFailure:
		return native.DecodeFailure(frame)
	case frame.Type == native.TypeClock:
		var reading native.ClockReading
		err := wire.Decode(frame.Body, &reading)
		if err == nil {
			c.serverClock.Store(&routing.ClockSample{Remote: reading.Now, Local: now})
		}
		return err
	case (frame.Type == native.TypeHello) == (c.peer != nil):
		return fmt.Errorf("%w: frame type is %d, expected one hello before all other frames", wire.ErrMalformed, frame.Type)
	case frame.Type == native.TypeResults:
		return d.handleResults(c, frame)
	case frame.Type == native.TypePong:
		c.updateMonitor(now, func(m *monitor) { m.handlePong(c.link) })
		if own := d.channelsByLink[c.link]; own != nil && own.connection == c {
			d.acknowledgePong(own)
		}
		return nil
	default:
		return c.handleMessage(now, frame)
	}
}

func (c *Connection) handleMessage(now clock.Instant, frame native.Frame) error {
	message, isKnown := map[native.Type]wire.Coder{
		native.TypeHello: new(native.Hello), native.TypeStatus: new(native.Status),
		native.TypeMap: new(placement.Map), native.TypeDirectory: new(native.Directory), native.TypeRegions: new(native.Regions),
	}[frame.Type]
	if !isKnown {
		return fmt.Errorf("%w: frame type %d is unknown", wire.ErrMalformed, frame.Type)
	}
	err := wire.Decode(frame.Body, message)
	if err == nil {
		c.updateMonitor(now, func(m *monitor) { err = m.handleMessage(c.link, message) })
	}
	return err
}

func (m *monitor) handleMessage(l *link, message wire.Coder) (err error) {
	switch message := message.(type) {
	case *native.Hello:
		err = m.handleHello(l, message)
	case *native.Status:
		l.setStatus(*message)
	case *placement.Map:
		m.handlePlacement(l, message)
	case *native.Directory:
		m.handleDirectory(l, *message)
	case *native.Regions:
		m.findSeed(l).regions = *message
	}
	m.mayHaveChanged = true
	m.resumeTicks()
	m.updateHealth(l)
	return err
}
