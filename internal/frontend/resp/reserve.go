package resp

import "example.com/lodestar/internal/frontend/quota"

// reserveMemory reserves size bytes in the current account, for the next command.
func (c *connection) reserveMemory(size int) reservation {
	account := c.memory.current
	switch {
	case !c.pipeline.isEmpty() && !account.ReserveOptional(size):
		// Waiting for all replies would let the slowest of them delay every later command.
		c.pipeline.backpressureCount = (c.pipeline.replies.count + 1) / 2
		return reservationBlocked
	case !c.pipeline.isEmpty():
		return reservationGranted
	case account.GetUsedBytes()-len(c.input.pendingQueue)*queueChunkBytes+size > c.memory.getMaxBytes():
		return reservationTooLarge
	}
	return c.memory.reserveRequired(account, size)
}

// growInput makes room for more of an incomplete command that fills the input buffer.
func (c *connection) growInput(partial *frame) reservation {
	size := c.input.getGrownSize(partial)
	outcome := c.reserveMemory(size)
	if outcome == reservationGranted {
		c.input.moveToReserved(size)
	}
	return outcome
}

// newReply returns a reply with copies of keys and encoded, and with extraBytes of further memory
// reserved, or nil. encoded is the part of the reply that precedes the keys' results, if that is known.
func (c *connection) newReply(definition *command, keys [][]byte, options readOptions, encoded []byte, extraBytes int) (*reply, reservation) {
	if window := &c.pipeline.window; definition.isRead() && !window.hasRoom(len(keys)) {
		window.blockedAt = c.loop.getRoundTime()
		return nil, reservationBlocked
	}
	var header [resultFramingBytes]byte
	if len(encoded) == 0 && definition.hasArrayReply() {
		encoded = appendArrayHeader(header[:0], len(keys))
	}
	requiredBytes := len(encoded)
	for _, key := range keys {
		requiredBytes += len(key)
	}
	storageBytes := getStorageBytes(len(keys), requiredBytes)
	reservedBytes := replyBytes + len(keys)*operationBytes + storageBytes + extraBytes
	if outcome := c.reserveMemory(reservedBytes); outcome != reservationGranted {
		return nil, outcome
	}
	r := allocateReply(len(keys), storageBytes)
	r.definition, r.protocol, r.account, r.reservedBytes = definition, c.protocol, c.memory.current, reservedBytes
	r.encoded = r.store(encoded)
	r.setKeys(keys, options)
	c.hasUsedKeys = true
	return r, reservationGranted
}

// explainReservation returns the error for a final outcome, or nil.
func (c *connection) explainReservation(outcome reservation) []byte {
	switch outcome {
	case reservationTimedOut:
		return appendFailure(nil, &quota.Refusal)
	case reservationTooLarge:
		return appendErrorf(nil, "ERR command needs more than the %d bytes of buffer memory that this node allows a connection; send fewer keys at a time",
			c.memory.getMaxBytes())
	default:
		return nil
	}
}

func getWaitStatus(outcome reservation) executionStatus {
	if outcome == reservationBlocked {
		return statusBlocked
	}
	return statusStarved
}

// deferOrRefuse handles a complete command whose memory was not granted.
func (c *connection) deferOrRefuse(outcome reservation, size int) executionStatus {
	errorReply := c.explainReservation(outcome)
	if errorReply == nil {
		return getWaitStatus(outcome)
	}
	c.rejectCommand(size, errorReply)
	return statusYield
}
