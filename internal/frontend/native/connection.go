package native

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/security/auth"
)

// connectionBytes covers an idle connection's state and unreservedOutputBytes.
const connectionBytes = 6 << 10

var (
	errRevoked  = errors.New("the connection's credentials were revoked")
	errNoMemory = errors.New(quota.Refusal.Reason)
)

// phase is a stage in the life of a connection.
type phase uint8

const (
	phaseNew phase = iota
	phaseOpen
	// phaseDraining lasts from shutdown until the client closes or closeAt passes.
	phaseDraining
	// phaseClosing lasts until the failure frame has been sent or closeAt passes.
	phaseClosing
)

// connection is one client. Only its output and its accounts are used outside its loop's goroutine.
type connection struct {
	server       *Server
	stream       multiplex.Stream
	grant        *auth.Grant
	shutdown     context.Context
	stopWatching func() bool

	readMemory, writeMemory, idleMemory quota.Account
	session                             *frontend.Session
	output                              output
	// input is nil unless requests are partly received, or wait for the client to read.
	input *input
	// pendingQueue has receivedBytes as its offset, which is at most one buffer past the executed input.
	pendingQueue  frontend.InputQueue
	receivedBytes int64

	// wasFailover describes the latest request, and predicts those of the next socket read.
	wasFailover bool

	phase      phase
	sentStatus Status
	receivedAt clock.Instant
	// countedPeriod is the latest period in which Server.senders has counted the connection.
	countedPeriod int64
	// progressAt is the time of the latest complete frame or frontend.MinProgressBytes of one, or of the first bytes after a pause.
	progressAt time.Time
	// writtenAt is the time of the write that left bytes unsent, for which unsentBytes are reserved, or of the client's latest progress.
	writtenAt   time.Time
	unsentBytes int
	// checkedUnsentBytes is what the stream held at the end of the last turn.
	checkedUnsentBytes int
	closeAt            time.Time
}

// ServeStream implements multiplex.Handler.
func (c *connection) ServeStream() {
	now := c.server.GetTime()
	if c.phase != phaseClosing {
		c.serveTurn(now)
	}
	switch {
	case c.phase != phaseClosing:
	case c.isBlocked() && now.Before(c.closeAt):
		c.stream.WakeAfter(c.closeAt.Sub(now))
	default:
		c.stream.Close()
		c.readMemory.Release(c.unsentBytes)
		c.idleMemory.ReleaseAll()
	}
}

func (c *connection) serveTurn(now time.Time) {
	err := c.advancePhase(now)
	c.pendingQueue.Advance(c.server.ReadClock(), c.receivedBytes, func() int { return inputBufferBytes + multiplex.CountUnreadBytes(c.stream.GetConn()) })
	if err == nil && !c.isBlocked() {
		c.reloadValues(now)
		err = c.serveInput(now)
	}
	if c.input == nil && !c.stream.HasInput() {
		c.pendingQueue.End()
	}
	if err == nil {
		err = c.flushIfDue(now)
	}
	if err == nil {
		c.reloadValues(now)
		err = c.checkDeadline(now)
	}
	if err != nil {
		c.close(now, err)
	}
}

func (c *connection) advancePhase(now time.Time) error {
	if c.phase == phaseNew {
		if c.server.bufferLimit.GetAvailableConnectionBytes() < connectionBytes {
			return errNoMemory
		}
		c.idleMemory.Overdraw(connectionBytes)
		c.phase, c.receivedAt, c.writtenAt = phaseOpen, c.server.ReadClock(), now
		member := c.server.node.GetMember()
		if member.Name = c.server.node.GetIdentity(); c.output.version < Version5 {
			member.Name = wire.TrimInstanceID(member.Name) // Such a client refuses a name that is not in its map.
		}
		c.sentStatus = c.getStatus(now)
		var frames []byte
		if c.output.version >= Version3 {
			frames = AppendFrame(nil, TypeClock, &ClockReading{Now: c.receivedAt})
		}
		if err := c.stream.Write(AppendFrame(frames, TypeHello, &Hello{Member: member, Status: c.sentStatus})); err != nil {
			return err
		}
	}
	if c.phase == phaseOpen && c.shutdown.Err() != nil {
		c.phase, c.closeAt = phaseDraining, now.Add(c.server.drainTimeout)
		return c.flush(now)
	}
	return nil
}

// isBlocked reports whether the client has yet to read earlier output. Its input then waits.
func (c *connection) isBlocked() bool { return c.stream.GetUnsentBytes() > 0 }

func (c *connection) checkDeadline(now time.Time) error {
	unsentBytes := c.stream.GetUnsentBytes()
	if unsentBytes < c.checkedUnsentBytes {
		c.writtenAt = now
	}
	c.checkedUnsentBytes = unsentBytes
	deadline := c.progressAt.Add(idleTimeout)
	if unsentBytes > 0 {
		deadline = c.writtenAt.Add(c.server.transferTimeout)
	} else if c.input != nil {
		deadline = c.progressAt.Add(c.server.transferTimeout)
	}
	if c.phase == phaseDraining && c.closeAt.Before(deadline) {
		deadline = c.closeAt
	}
	if !now.Before(deadline) {
		return os.ErrDeadlineExceeded
	}
	c.stream.WakeAfter(deadline.Sub(now))
	return nil
}

func (c *connection) flushIfDue(now time.Time) error {
	c.releaseSentMemory()
	switch dueAt := c.output.getDueTime(); {
	case dueAt.IsZero() || c.isBlocked():
	case dueAt.After(now):
		c.stream.WakeAfter(dueAt.Sub(now))
	default:
		return c.flush(now)
	}
	return nil
}

// flush writes the status, if it has changed, and then the queued frames.
func (c *connection) flush(now time.Time) error {
	if !c.isBlocked() {
		c.writtenAt = now
	}
	buffer, reservedBytes := c.output.takeFrames(now)
	c.unsentBytes += reservedBytes
	defer c.releaseSentMemory()
	if buffer != nil {
		defer recycleBuffer(buffer)
	}
	if status := c.getStatus(now); status != c.sentStatus {
		c.sentStatus = status
		frame := AppendFrame(nil, TypeStatus, &c.sentStatus)
		if buffer == nil {
			return c.stream.Write(frame)
		}
		// A busy gateway's weight changes between most replies, so a write of its own would double their packets.
		*buffer = slices.Insert(*buffer, 0, frame...)
	}
	if buffer == nil {
		return nil
	}
	return c.stream.Write(*buffer)
}

func (c *connection) releaseSentMemory() {
	if !c.isBlocked() {
		c.readMemory.Release(c.unsentBytes)
		c.unsentBytes = 0
	}
}

func (c *connection) getStatus(now time.Time) Status {
	node := c.server.node
	status := Status{IsReady: node.IsReady(), IsDraining: c.phase == phaseDraining, Warming: node.GetWarmingPartitions()}
	if placementMap := node.GetPlacement(); placementMap != nil {
		status.MapEpoch = placementMap.Epoch
	}
	status.Capacity = c.server.getListing(now).capacity
	status.HasManySenders = status.Warming != "" && c.server.senders.hasManySenders.Load()
	status.BatchSpacing = c.server.senders.getSpacing()
	status.Load = c.server.Shedder.GetLoad(c.receivedAt)
	return status
}

// close tells the client the cause, if that is the server's decision, and starts phaseClosing.
func (c *connection) close(now time.Time, cause error) {
	c.closeAt = now
	if errors.Is(cause, wire.ErrMalformed) || errors.Is(cause, errRevoked) || errors.Is(cause, errNoMemory) {
		c.server.logger.Debug("closing a client connection", "error", cause)
		if c.phase != phaseNew {
			_ = c.flush(now)
		}
		_ = c.stream.Write(AppendFrame(nil, TypeFailure, &FailureError{Reason: cause.Error()}))
		c.closeAt = now.Add(c.server.drainTimeout)
	}
	c.phase = phaseClosing
	c.stopWatching()
	c.server.registry.remove(c)
	if c.input != nil {
		c.input.release()
	}
	c.output.discard()
}
