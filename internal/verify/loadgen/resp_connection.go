package loadgen

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"example.com/lodestar/internal/verify/history"
)

const (
	// replyBufferBytes holds the reply to a page of the base data set.
	replyBufferBytes = 4 << 10
	// maxDirectWriteBytes fits the buffer of an idle socket, so writing it cannot block.
	maxDirectWriteBytes = 2 << 10
)

// exchange is commands that are sent together on a respConnection, and their replies.
type exchange interface {
	appendCommands(destination []byte, connection *respConnection) []byte
	// readReplies and then finish are called, unless the connection fails.
	readReplies(reader *replyReader, connection *respConnection) error
	finish(connection *respConnection)
	// handleFailure is called otherwise. isSent is false if the connection never opened.
	handleFailure(connection *respConnection, isSent bool)
}

type connectionState uint8

const (
	connectionDialing connectionState = iota
	connectionIdle
	// connectionWriting means that a goroutine is in flushOutput.
	connectionWriting
	connectionClosed
)

// respConnection is one pipelined connection of a respClient. It closes when a reply is overdue.
type respConnection struct {
	*respClient
	node history.NodeID
	id   uint32

	mutex sync.Mutex // guards the fields below
	state connectionState
	conn  net.Conn
	// output holds the commands that no goroutine has started to write, and spareOutput an unused buffer.
	output, spareOutput []byte
	// pending holds the exchanges that await replies, from firstPending.
	pending      []pendingExchange
	firstPending int
	nextPosition uint32
}

type pendingExchange struct {
	exchange
	deadline time.Time
}

// send returns false if the connection has closed. It does not block.
func (c *respConnection) send(next exchange) bool {
	c.mutex.Lock()
	state := c.state
	if state == connectionClosed {
		c.mutex.Unlock()
		return false
	}
	c.output = next.appendCommands(c.output, c)
	c.pending = append(c.pending, pendingExchange{next, time.Now().Add(c.options.Timeout)})
	isSmall := len(c.pending)-c.firstPending <= 2 && len(c.output) <= maxDirectWriteBytes
	if state == connectionIdle {
		c.state = connectionWriting
	}
	c.mutex.Unlock()
	if state == connectionIdle && (!isSmall || c.writeOutput()) {
		c.goroutines.Go(c.flushOutput)
	}
	return true
}

func (c *respConnection) flushOutput() {
	for hasMore := true; hasMore; {
		hasMore = c.writeOutput()
	}
}

// writeOutput requires connectionWriting, and leaves that state unless it returns true.
func (c *respConnection) writeOutput() (hasMore bool) {
	c.mutex.Lock()
	output := c.output
	c.output = c.spareOutput[:0]
	c.mutex.Unlock()
	if _, err := c.conn.Write(output); err != nil {
		_ = c.conn.Close() // The reader then fails the exchanges.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.spareOutput = output
	if c.state == connectionWriting && len(c.output) == 0 {
		c.state = connectionIdle
	}
	return c.state == connectionWriting
}

// run dials, reads replies until the connection fails or the client closes, and fails what remains.
func (c *respConnection) run() {
	dialContext, cancel := context.WithTimeout(c.lifetime, c.options.Timeout)
	conn, dialError := c.dialNode(dialContext, c.getNode(c.node))
	cancel()
	if dialError == nil {
		defer context.AfterFunc(c.lifetime, func() { _ = conn.Close() })()
		defer conn.Close()
		c.mutex.Lock()
		c.conn, c.state = conn, connectionWriting
		c.mutex.Unlock()
		c.goroutines.Go(c.flushOutput)
		if err := c.readUntilFailure(); errors.Is(err, errMalformedReply) {
			c.reportProtocolError(fmt.Errorf("node %s: %w", c.getNode(c.node).Name, err))
		}
	}
	c.mutex.Lock()
	c.state = connectionClosed
	c.mutex.Unlock()
	c.routes.handleFailure(c.node)
	for _, failed := range c.pending[c.firstPending:] {
		failed.handleFailure(c, dialError == nil)
	}
}

func (c *respConnection) readUntilFailure() error {
	reader := &replyReader{Reader: bufio.NewReaderSize(c, replyBufferBytes)}
	err := c.conn.SetReadDeadline(c.getDeadline())
	for err == nil {
		if _, err = reader.Peek(1); err == nil {
			err = c.readExchange(reader)
		}
	}
	return err
}

// Read fails once the oldest exchange is overdue. It moves the socket's deadline only
// when that passes, which costs less than moving it for each exchange.
func (c *respConnection) Read(destination []byte) (int, error) {
	for {
		size, err := c.conn.Read(destination)
		if timeout, isNetError := errors.AsType[net.Error](err); size > 0 || !isNetError || !timeout.Timeout() {
			return size, err
		}
		if deadline := c.getDeadline(); time.Until(deadline) <= 0 || c.conn.SetReadDeadline(deadline) != nil {
			return 0, err
		}
	}
}

func (c *respConnection) getDeadline() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.firstPending == len(c.pending) {
		return time.Now().Add(c.options.Timeout)
	}
	return c.pending[c.firstPending].deadline
}

func (c *respConnection) readExchange(reader *replyReader) error {
	c.mutex.Lock()
	if c.firstPending == len(c.pending) {
		c.mutex.Unlock()
		return reader.readUnsolicitedReply()
	}
	oldest := c.pending[c.firstPending]
	c.mutex.Unlock()
	if err := oldest.readReplies(reader, c); err != nil {
		return err
	}
	c.mutex.Lock()
	c.firstPending++
	if 2*c.firstPending >= len(c.pending) {
		c.pending, c.firstPending = append(c.pending[:0], c.pending[c.firstPending:]...), 0
	}
	c.mutex.Unlock()
	oldest.finish(c)
	return nil
}
