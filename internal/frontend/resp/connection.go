package resp

import (
	"context"
	"net"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/network/multiplex"
)

// inlineBufferBytes is the size of the input and output buffers that are part of
// every connection. They serve small commands without any reservation.
const inlineBufferBytes = 256

// phase says whether a connection executes more commands.
type phase uint8

const (
	phaseOpen phase = iota
	// phaseClosing sends the pending replies and then closes.
	phaseClosing
	// phaseNative sends the pending replies and then hands the socket over.
	phaseNative
	// phaseBroken follows a failed write: nothing more can be sent.
	phaseBroken
)

// connection is one client. It belongs to its goroutine or, while that is parked, to
// a hitLoop. Only mailbox and account are shared with other goroutines.
type connection struct {
	server *Server
	socket net.Conn
	// multiplexed is the stream under socket, or nil if the connection cannot park.
	multiplexed *multiplex.Conn
	account     quota.Account
	session     frontend.Session
	mailbox     mailbox
	phase       phase

	authentication authenticationState

	id           int64
	name         string
	protocol     protocolVersion
	isTracking   bool
	expectsMulti bool
	transaction  *transaction

	input  inputState
	output outputState

	replies replyQueue
	// lastOperations holds the last unsettled operation of each key.
	lastOperations operationIndex
	unsubmitted    []*frontend.Request
	inFlightCount  int
	// deferred holds the operations that executeCommands has queued and not yet started.
	deferred []*operation
	// isBackpressured suspends execution until replies is empty.
	isBackpressured bool
	// starvedAt is when reservations began to fail, or 0.
	starvedAt clock.Instant
	// isAborted is true once the drain timeout has passed: nothing more is submitted.
	isAborted bool
}

// mailbox carries results and shutdown signals to the connection's goroutine.
type mailbox struct {
	mutex     sync.Mutex
	condition sync.Cond
	completed *operation
	// isReading is true while the goroutine is in a socket read. A sender wakes it
	// with an expired read deadline, and sets isInterrupted.
	isReading, isInterrupted bool
	// parked is set once the goroutine may be parked.
	parked     *multiplex.Conn
	isStopping bool
	// isExpired is true once the drain timeout has passed. Later results are ignored.
	isExpired bool
}

var expiredDeadline = time.Unix(1, 0)

func newConnection(server *Server, socket net.Conn) *connection {
	c := &connection{server: server, socket: socket, multiplexed: multiplex.FindConn(socket), id: server.lastConnectionID.Add(1), protocol: resp2}
	c.account.Budget = server.options.Budget
	c.mailbox.condition.L = &c.mailbox.mutex
	c.input.buffer = c.input.inlineBuffer[:0]
	c.output.buffer = c.output.inlineBuffer[:0]
	c.startAuthentication()
	return c
}

// serve runs until the connection ends, or returns true to hand it over.
func (c *connection) serve(ctx context.Context) (isNative bool) {
	finished := make(chan struct{})
	cancelShutdown := context.AfterFunc(ctx, func() { c.shutDown(finished) })
	defer close(finished)
	defer c.stopAuthenticationTimer()
	for c.runTurn() {
	}
	if c.multiplexed != nil {
		c.multiplexed.Leave()
	}
	// The node owns the memory of in-flight requests until they complete.
	for c.inFlightCount > 0 {
		c.waitForResults()
		c.collectResults()
		c.unsubmitted = nil
	}
	c.account.ReleaseAll()
	if c.phase == phaseNative && cancelShutdown() {
		return c.socket.SetDeadline(time.Time{}) == nil
	}
	c.linger()
	cancelShutdown()
	return false
}

// runTurn executes, sends and waits once. It returns false when the connection is finished.
func (c *connection) runTurn() bool {
	status := statusBlocked
	if c.phase == phaseOpen && !c.isBackpressured {
		status = c.executeCommands()
	}
	c.submitRequests()
	c.sendReplies()
	c.flushOutput()
	c.releaseOutputBuffer()
	isDrained := c.replies.head == nil
	if isDrained {
		c.isBackpressured, c.lastOperations, c.unsubmitted = false, nil, nil
	}
	if c.input.receivedAt != 0 && c.isIdle() && c.server.takeShedRequest() {
		c.phase = phaseClosing
	}
	switch {
	case c.phase == phaseBroken, c.phase != phaseOpen && isDrained:
		return false
	case status == statusNeedsInput:
		c.receiveInput()
		return true
	case status == statusStarved:
		time.Sleep(quota.PollInterval)
	case status == statusBlocked && !isDrained:
		c.waitForResults()
	}
	// The buffered commands were delayed by backpressure, not by the node, so their timeout starts now.
	c.input.receivedAt = clock.Now()
	return true
}

// shutDown stops the connection in three steps: no more input, no more waiting
// for the node, and no more waiting for the client.
func (c *connection) shutDown(finished <-chan struct{}) {
	c.raiseSignal(&c.mailbox.isStopping)
	select {
	case <-finished:
		return
	case <-time.After(c.server.options.DrainTimeout):
		c.raiseSignal(&c.mailbox.isExpired)
	}
	select {
	case <-finished:
	case <-time.After(lingerTimeout):
		_ = c.socket.Close()
	}
}

func (c *connection) raiseSignal(flag *bool) {
	c.mailbox.mutex.Lock()
	defer c.mailbox.mutex.Unlock()
	*flag = true
	if c.mailbox.parked != nil {
		c.mailbox.parked.Interrupt()
	}
	c.wakeLocked()
}

func (c *connection) wakeLocked() {
	if c.mailbox.isReading && !c.mailbox.isInterrupted {
		c.mailbox.isInterrupted = true
		_ = c.socket.SetReadDeadline(expiredDeadline)
	}
	c.mailbox.condition.Signal()
}

func (c *connection) waitForResults() {
	c.mailbox.mutex.Lock()
	defer c.mailbox.mutex.Unlock()
	for c.mailbox.completed == nil && !c.mailbox.isExpired {
		c.mailbox.condition.Wait()
	}
}

// linger sends FIN and discards input until the client closes. Closing a socket
// that has unread input sends RST, which would destroy the unsent replies.
func (c *connection) linger() {
	halfCloser, canHalfClose := c.socket.(interface{ CloseWrite() error })
	if c.phase == phaseBroken || c.input.isAtEOF || !canHalfClose || halfCloser.CloseWrite() != nil {
		return
	}
	for err := c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)); err == nil; {
		_, err = c.socket.Read(c.input.inlineBuffer[:])
	}
}

// dropConnection answers with an error after the pending replies, and closes.
func (c *connection) dropConnection(reason string, err error) {
	c.closeWithReply(reason, appendErrorf(nil, "ERR %v", err))
}
