package loadgen

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/verify/history"
)

// exchange is commands that are sent together on a respConnection, and their replies.
type exchange interface {
	appendCommands(destination []byte, connection *respConnection, now time.Duration) []byte
	// readReplies and then finish are called, unless the connection fails. After ErrIncompleteReply,
	// readReplies is called again with the input that it has left in reader, and more.
	readReplies(reader *replyReader, connection *respConnection) error
	finish(connection *respConnection)
	// handleFailure is called otherwise. isSent is false if the connection never opened.
	handleFailure(connection *respConnection, isSent bool)
}

// respConnection is one pipelined connection of a respClient. It closes when a reply is overdue.
// Its client's respLoop performs all of its I/O.
type respConnection struct {
	*respClient
	node history.NodeID
	id   uint32
	// ended receives the error that has ended the stream.
	ended chan error

	mutex sync.Mutex // guards the fields of this group
	// stream is nil until the connection is open.
	stream   multiplex.Stream
	isClosed bool
	// queued holds the exchanges that the loop has yet to take, and output their commands.
	queued       []pendingExchange
	output       []byte
	nextPosition uint32

	// Only the loop uses the fields below, until the stream ends.
	spareOutput []byte
	// pending holds the exchanges that await replies, from firstPending.
	pending      []pendingExchange
	firstPending int
	// partial is the start of an incomplete reply.
	partial []byte
}

type pendingExchange struct {
	exchange
	deadline time.Duration
}

// send returns false if the connection has closed. It does not block.
func (c *respConnection) send(next exchange) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return false
	}
	now := c.history.Now()
	c.output = next.appendCommands(c.output, c, now)
	c.queued = append(c.queued, pendingExchange{next, now + c.options.Timeout})
	if c.stream != nil {
		c.stream.Wake()
	}
	return true
}

// run dials, waits until the connection fails or the client closes, and fails what remains.
func (c *respConnection) run() {
	dialContext, cancel := context.WithTimeout(c.lifetime, c.options.Timeout)
	conn, dialError := c.dialNode(dialContext, c.getNode(c.node))
	cancel()
	if dialError == nil {
		defer context.AfterFunc(c.lifetime, func() { _ = conn.Close() })()
		c.ended = make(chan error, 1)
		c.loop.Attach(conn, c.adoptStream)
		if err := <-c.ended; errors.Is(err, errMalformedReply) {
			c.reportProtocolError(fmt.Errorf("node %s: %w", c.getNode(c.node).Name, err))
		}
	}
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	c.routes.handleFailure(c.node)
	for _, failed := range append(c.pending[c.firstPending:], c.queued...) {
		failed.handleFailure(c, dialError == nil)
	}
}

func (c *respConnection) adoptStream(stream multiplex.Stream) multiplex.Handler {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stream = stream
	return c
}

// ServeStream implements multiplex.Handler.
func (c *respConnection) ServeStream() {
	c.writeCommands()
	err := c.readInput()
	if err == nil {
		err = c.checkDeadline()
	}
	if err != nil {
		c.stream.Close()
		c.ended <- err
	}
}

func (c *respConnection) writeCommands() {
	c.mutex.Lock()
	output := c.output
	c.output, c.spareOutput = c.spareOutput[:0], output
	c.pending, c.queued = append(c.pending, c.queued...), c.queued[:0]
	c.mutex.Unlock()
	if len(output) > 0 && c.stream.Write(output) != nil {
		_ = c.stream.GetConn().Close() // The next read then ends the stream.
	}
}

func (c *respConnection) readInput() error {
	size, readError := c.stream.Read(c.loop.buffer)
	if size == 0 {
		return readError
	}
	reader := &c.loop.reader
	if reader.input = c.loop.buffer[:size]; len(c.partial) > 0 {
		c.partial = append(c.partial, reader.input...)
		reader.input = c.partial
	}
	for len(reader.input) > 0 {
		if err := c.readExchange(reader); errors.Is(err, ErrIncompleteReply) {
			break
		} else if err != nil {
			return err
		}
	}
	c.partial = append(c.partial[:0], reader.input...)
	return readError
}

func (c *respConnection) readExchange(reader *replyReader) error {
	if c.firstPending == len(c.pending) {
		return reader.readOrRestore((*replyReader).readUnsolicitedReply)
	}
	oldest := c.pending[c.firstPending]
	if err := oldest.readReplies(reader, c); err != nil {
		return err
	}
	c.firstPending++
	if 2*c.firstPending >= len(c.pending) {
		c.pending, c.firstPending = append(c.pending[:0], c.pending[c.firstPending:]...), 0
	}
	c.loop.exchangeCount++
	oldest.finish(c)
	return nil
}

// checkDeadline returns an error if the oldest exchange is overdue, and no input could hold its reply.
func (c *respConnection) checkDeadline() error {
	if c.firstPending == len(c.pending) {
		return nil
	}
	remaining := c.pending[c.firstPending].deadline - c.history.Now()
	if remaining <= 0 && !c.stream.HasInput() {
		return errConnectionFailed
	}
	c.stream.WakeAfter(remaining)
	return nil
}
