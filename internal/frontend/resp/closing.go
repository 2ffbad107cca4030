package resp

import "time"

// lingerTimeout bounds the wait for a client to read its last replies.
const lingerTimeout = 500 * time.Millisecond

// shutdownStage is how far a server's shutdown has gone. Each stage includes the earlier ones.
type shutdownStage = int32

const (
	stageRunning shutdownStage = iota
	// stageDraining reads no more input.
	stageDraining
	// stageAborting no longer waits for the node.
	stageAborting
	// stageDisconnecting no longer waits for the clients.
	stageDisconnecting
)

func (c *connection) applyShutdown() {
	stage := c.server.stage.Load()
	if stage < stageDraining {
		return
	}
	c.input.stop()
	if stage >= stageAborting {
		c.pipeline.abort()
		c.phase = max(c.phase, phaseClosing)
	}
	if stage == stageDisconnecting {
		c.phase = phaseBroken
	}
}

// advanceClose moves a connection that executes no more commands toward its end.
func (c *connection) advanceClose() {
	switch {
	case c.phase == phaseBroken:
		// The node owns the memory of in-flight requests until they complete.
		c.pipeline.collectResults()
		if c.pipeline.inFlightCount == 0 {
			c.closeStream()
		}
	case !c.pipeline.isEmpty() || c.output.isBlocked():
	case c.phase == phaseNative && c.server.stage.Load() == stageRunning:
		c.server.startNative(c)
		c.release()
	case c.input.end == endOfStream || c.stream.CloseWrite() != nil:
		c.closeStream()
	default:
		c.phase = phaseLingering
		c.stall.reset()
		c.linger()
	}
}

func (c *connection) linger() {
	// The output buffer is free between turns, whereas a group may hold all of the input buffer.
	discarded := c.loop.output[:loopReadBytes]
	if _, err := c.stream.Read(discarded); err != nil || c.stall.hasExpired(c.stream, lingerTimeout) {
		c.closeStream()
	}
}

func (c *connection) closeStream() {
	c.slot.Release()
	c.stream.Close()
	c.release()
}

func (c *connection) release() {
	c.phase = phaseEnded
	c.stopAuthenticationTimer()
	c.memory.releaseAll()
	c.pipeline.window.publishKeyCount(0)
	c.server.clients.removeClient(c.id)
	c.server.removeConnection()
}

// closeWithReply answers with an error after the pending replies, and closes.
func (c *connection) closeWithReply(reason string, errorReply []byte) executionStatus {
	c.server.closeCounters.WithLabelValues(reason).Inc()
	c.queueReply(errorReply)
	c.phase = phaseClosing
	return statusBlocked
}
