package resp

import "example.com/lodestar/internal/keyspace"

var (
	queuedReply = []byte("+QUEUED\r\n")
	// zeroTTLReply makes a caching client expire a value at once. Lodestar sends no
	// invalidations, so a cached value would outlive the staleness bound.
	zeroTTLReply = []byte(":0\r\n")
)

// transaction is an open MULTI. It holds reads only, and gives no isolation.
type transaction struct {
	// replies are reserved and not yet started.
	replies       replyQueue
	reservedBytes int
	// commandCount counts the commands that were answered with QUEUED.
	commandCount int
	// errorReply, unless nil, is that of the first rejected command. No command then runs.
	errorReply []byte
	// isCaching follows CLIENT CACHING YES, and rejects each command.
	isCaching bool
}

func isTransactionControl(definition *command) bool {
	switch definition.name {
	case "multi", "exec", "discard", "quit":
		return true
	}
	return false
}

func (c *connection) handleMulti([][]byte) []byte {
	if c.transaction != nil {
		return appendErrorf(nil, "ERR MULTI calls can not be nested")
	}
	c.transaction, c.expectsMulti = &transaction{isCaching: c.expectsMulti}, false
	return okReply
}

// handleExec answers an EXEC without a transaction, or with a caching one. rueidis
// releases the callers that wait for an MGET only if EXEC itself fails.
func (c *connection) handleExec([][]byte) []byte {
	if c.transaction == nil {
		return appendErrorf(nil, "ERR EXEC without MULTI")
	}
	c.transaction = nil
	return appendErrorf(nil, "EXECABORT Transaction discarded because of previous errors.")
}

func (c *connection) handleDiscard([][]byte) []byte {
	if c.transaction == nil {
		return appendErrorf(nil, "ERR DISCARD without MULTI")
	}
	c.releaseQueuedReplies()
	c.transaction = nil
	return okReply
}

func (c *connection) releaseQueuedReplies() {
	for c.transaction.replies.head != nil {
		c.memory.reads.Release(c.transaction.replies.pop().reservedBytes)
	}
}

// failTransaction accepts a rejected command, and makes the first such error every element of the reply to EXEC.
// After any other reply than QUEUED and an array, phpredis takes each later reply for that of another command.
func (c *connection) failTransaction(errorReply []byte) {
	c.releaseQueuedReplies()
	if c.transaction.errorReply == nil {
		c.transaction.errorReply = errorReply
	}
	c.confirmQueued()
}

func (c *connection) confirmQueued() {
	c.transaction.commandCount++
	c.queueReply(queuedReply)
}

func (c *connection) queueInTransaction(definition *command, arguments [][]byte, options readOptions, size int) executionStatus {
	if c.transaction.isCaching {
		return c.rejectCommand(size, []byte(cachingReply))
	}
	if definition.isList {
		return c.rejectCommand(size, appendErrorf(nil, "ERR MULTI does not accept LS.LIST; send it in a plain pipeline (in redis-py, pipeline(transaction=False))"))
	}
	if !definition.isRead() && definition.name != "ping" && definition.name != "echo" {
		return c.rejectCommand(size, appendErrorf(nil,
			"ERR MULTI accepts only reads, because Lodestar has no transactions; send '%s' in a plain pipeline (in redis-py, pipeline(transaction=False))",
			definition.name))
	}
	if c.transaction.errorReply == nil {
		r, outcome := c.newQueuedReply(definition, arguments, options)
		if outcome != reservationGranted {
			return c.deferOrRefuse(outcome, size)
		}
		c.transaction.replies.push(r)
		c.transaction.reservedBytes += r.reservedBytes
		// An open transaction holds its memory for as long as the client likes.
		if limitBytes := int(c.memory.reads.BufferLimit.GetLimitBytes() / 4); c.transaction.reservedBytes > limitBytes {
			err := &keyspace.LimitError{Quantity: "transaction memory in bytes", Size: c.transaction.reservedBytes, Limit: limitBytes}
			return c.rejectCommand(size, appendErrorf(nil, "ERR %v; send the reads in a plain pipeline", err))
		}
	}
	c.confirmQueued()
	return c.finishCommand(size)
}

func (c *connection) newQueuedReply(definition *command, arguments [][]byte, options readOptions) (*reply, reservation) {
	encoded := zeroTTLReply
	switch {
	case !definition.isRead():
		encoded = definition.handle(c, arguments)
	case definition.name != "pttl":
		return c.newReply(definition, definition.getKeys(arguments), options, nil, 0)
	}
	r := &reply{encoded: encoded, account: c.memory.current, reservedBytes: replyBytes + cap(encoded)}
	return r, c.reserveMemory(r.reservedBytes)
}

// executeTransaction starts the queued commands. As in Redis, a command's error is its element of the reply.
func (c *connection) executeTransaction(w *workspace) {
	c.pipeline.pushEncoded(appendArrayHeader(nil, c.transaction.commandCount))
	if c.transaction.errorReply != nil {
		c.pipeline.pushEncoded(c.transaction.errorReply)
		c.pipeline.replies.tail.repeatCount = c.transaction.commandCount - 1
	}
	for queued := &c.transaction.replies; queued.head != nil; {
		r := queued.pop()
		w.keys = w.keys[:0]
		for index := range r.operations {
			w.keys = append(w.keys, r.operations[index].request.Key)
		}
		w.lookup.reset(w.lookup.receivedAt, w.keys)
		c.pipeline.startReply(r, &w.lookup)
		clear(w.keys) // The keys would keep their reply's memory allocated.
	}
	c.transaction = nil
}
