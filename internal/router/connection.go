package router

import (
	"fmt"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/placement"
)

// maxRetainedBytes bounds a buffer that a connection keeps while it is not in use.
const maxRetainedBytes = 64 << 10

// Connection decodes the input of one connection. It ignores calls after the router has closed its Socket.
type Connection struct {
	router      *Router
	link        *link
	socket      Socket
	handshake   native.Handshake
	credentials native.Credentials
	announcedAt clock.Instant
	serverClock clockSample
	// partial is the start of a line of the handshake, or of a frame.
	partial []byte
	// reservedBytes is that frame's part of Router.incompleteReplyBytes. discardedBytes counts its bytes that partial lacks.
	reservedBytes, discardedBytes int
	// prefetched is the scratch memory of prefetchOperations.
	prefetched [32]*Operation
}

func (c *Connection) isOpen() bool { return c.link.connection == c }

// HandleClose reports that the dial or the connection has failed.
func (c *Connection) HandleClose(now clock.Instant, cause error) {
	if c.isOpen() {
		c.router.now = now
		c.router.disconnect(c.link, cause)
	}
}

// HandleInput handles the next bytes of the stream. It does not retain data.
func (c *Connection) HandleInput(now clock.Instant, data []byte) {
	if !c.isOpen() {
		return
	}
	c.router.now = now
	c.link.RecordInput(now)
	if c.link.region != nil {
		c.link.region.silentSince = now
	}
	wasWindowFull := c.link.isWindowFull()
	var err error
	for len(data) > 0 && err == nil && c.isOpen() {
		if c.handshake.IsDone() {
			data, err = c.consumeFrame(data)
		} else {
			data, err = c.consumeLine(data)
		}
	}
	if c.link.servesOtherShard {
		c.router.updateHealth(c.link)
	}
	if err != nil {
		c.HandleClose(now, err)
	} else if wasWindowFull || c.link.attempts.countInFlight() == 0 && c.link.attempts.countUnsent() > 0 {
		c.router.batches.request(c.link)
	}
}

func (c *Connection) consumeLine(data []byte) (rest []byte, err error) {
	c.partial = append(c.partial, data...)
	size, err := c.handshake.HandleInput(c.partial)
	if size > 0 {
		rest, c.partial = c.partial[size:], nil
	}
	return rest, err
}

func (c *Connection) consumeFrame(data []byte) (rest []byte, err error) {
	if len(c.partial) == 0 {
		frame, rest, err := native.SplitFrame(data, wire.MaxFrameBytes)
		if err == nil && frame.MissingBytes == 0 {
			return rest, c.handleFrame(frame)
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
	return data[size:], c.handleFrame(frame)
}

func emptyBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBytes {
		return nil
	}
	return buffer[:0]
}

func (c *Connection) handleFrame(frame native.Frame) error {
	r, l := c.router, c.link
	switch {
	case frame.Type == native.TypeFailure:
		return native.DecodeFailure(frame)
	case frame.Type == native.TypeClock:
		c.serverClock.receivedAt = r.now
		return wire.Decode(frame.Body, &c.serverClock.reading)
	case (frame.Type == native.TypeHello) == l.IsConnected():
		return fmt.Errorf("%w: frame type is %d, expected one hello before all other frames", wire.ErrMalformed, frame.Type)
	}
	switch frame.Type {
	case native.TypeResults:
		decoder := native.NewResultsDecoder(frame.Body)
		decoder.DiscardedBytes = frame.MissingBytes
		l.window.replyBytes += float64(frame.MissingBytes)
		prefetchedCount := 0
		for id, isDecoded := decoder.DecodeResult(&r.reply.Result); isDecoded; id, isDecoded = decoder.DecodeResult(&r.reply.Result) {
			if prefetchedCount <= 0 {
				prefetchedCount = c.prefetchOperations(l, id)
			}
			prefetchedCount--
			r.deliverReply(l, id, decoder.IsValueDiscarded)
		}
		return decoder.GetError()
	case native.TypePong:
		r.handlePong(l)
		return nil
	default:
		return c.handleMessage(frame)
	}
}

func (c *Connection) handleMessage(frame native.Frame) error {
	r, l := c.router, c.link
	message, isKnown := map[native.Type]wire.Coder{
		native.TypeHello: new(native.Hello), native.TypeStatus: new(native.Status),
		native.TypeMap: new(placement.Map), native.TypeDirectory: new(native.Directory), native.TypeRegions: new(native.Regions),
	}[frame.Type]
	if !isKnown {
		return fmt.Errorf("%w: frame type %d is unknown", wire.ErrMalformed, frame.Type)
	}
	err := wire.Decode(frame.Body, message)
	if err != nil {
		return err
	}
	switch message := message.(type) {
	case *native.Hello:
		err = r.handleHello(l, message)
	case *native.Status:
		l.setStatus(*message)
	case *placement.Map:
		r.handlePlacement(l, message)
	case *native.Directory:
		r.handleDirectory(l, *message)
	case *native.Regions:
		r.findSeed(l).regions = *message
	}
	r.resumeTicks()
	r.updateHealth(l)
	return err
}
