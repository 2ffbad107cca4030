package resp

import (
	"bytes"

	"example.com/lodestar/internal/frontend"
)

// executionStatus says why execution paused. A command that cannot start stays in the input
// buffer and is parsed again. Of two statuses, the higher decides how the next turn starts.
type executionStatus uint8

const (
	statusContinue executionStatus = iota
	statusNeedsInput
	// statusBlocked resumes once pending replies have progressed.
	statusBlocked
	// statusStarved resumes after a delay, in case other clients release memory.
	statusStarved
	// statusNeedsPlacement resumes after a delay, in which another shard's map may arrive.
	statusNeedsPlacement
	// statusYield resumes after other connections' turns.
	statusYield
)

// executeCommands executes buffered commands.
func (c *connection) executeCommands(verdict admission) executionStatus {
	switch {
	case !c.canExecute():
		return statusBlocked
	case len(c.input.getBuffered()) == 0:
		return statusNeedsInput
	}
	// Commands that were delayed by backpressure, not by the node, start their timeout now.
	w := c.loop.workspace
	w.lookup.receivedAt, w.lookup.copiedBytes = c.loop.readClock(), 0
	status, isInputLarge := statusContinue, cap(c.input.buffer) > maxPooledBytes
	for status == statusContinue {
		switch {
		case !c.canExecute():
			status = statusBlocked
		case c.input.discard.isActive:
			status = c.discardInput()
		case len(c.input.getUnexecuted()) == 0:
			status = statusNeedsInput
		case c.output.isTurnOver() || len(c.output.buffer) > cap(c.output.buffer)/2 || w.lookup.copiedBytes >= maxCopiedBytes:
			status = statusYield
		case !c.isAuthorized():
			status = c.executeUnauthorized()
		default:
			status = c.executeNext(w, verdict)
		}
	}
	if isInputLarge {
		clear(w.keys[:cap(w.keys)]) // The keys would keep the buffer allocated after its release.
	}
	return status
}

// executeNext executes a run of consecutive reads as one batch, or else one other command.
func (c *connection) executeNext(w *workspace, verdict admission) executionStatus {
	if verdict == shedCommands && c.shedNext() {
		return statusContinue
	}
	w.keys, w.batch = w.keys[:0], w.batch[:0]
	next := c.collectReads(w)
	c.memory.selectAccount(next.definition)
	switch {
	case len(w.batch) > 0:
		w.lookup.reset(w.lookup.receivedAt, w.keys)
		return c.executeReads(w.batch, w.keys, &w.lookup)
	case next.protocolErr != nil:
		return c.failProtocol(next.protocolErr)
	case !next.isComplete:
		return c.handleIncomplete(&next.frame, next.err)
	case next.name == nil:
		c.input.consume(next.size)
		return statusContinue
	case next.err != nil:
		return c.rejectCommand(next.size, appendErrorf(nil, "ERR %v", next.err))
	default:
		return c.executeCommand(w, next.definition, next.arguments, next.options, next.size)
	}
}

// parsedCommand is a command that may be incomplete or invalid.
type parsedCommand struct {
	frame
	definition *command
	arguments  [][]byte
	options    readOptions
	// protocolErr is fatal to the connection, and err rejects only this command.
	protocolErr, err error
}

func (c *connection) canBatch() bool { return c.transaction == nil && !c.expectsMulti }

// collectReads appends the reads at the start of the input to w.batch, without consuming
// them. If it appends none, and there is input, it returns the first command.
func (c *connection) collectReads(w *workspace) (next parsedCommand) {
	var lastName []byte
	for input := c.input.getUnexecuted(); len(input) > 0 && len(w.keys) < batchKeyCount; {
		var keys [][]byte
		keys, next.protocolErr = next.parse(input, w.keys)
		next.arguments, next.options = keys[len(w.keys):], readOptions{}
		if !bytes.Equal(next.name, lastName) {
			next.definition, lastName = findCommand(next.name), next.name
		}
		next.err = validateFrame(next.definition, &next.frame, next.arguments)
		isValid := next.protocolErr == nil && next.err == nil && next.isComplete && next.name != nil
		if isValid {
			next.options, next.err = next.definition.parseOptions(next.arguments)
		}
		if isRead := isValid && next.err == nil && next.definition.isRead(); !isRead || !c.canBatch() || next.options.isStrict || next.definition.isList {
			break
		}
		keyCount := len(next.definition.getKeys(next.arguments))
		w.keys = keys[:len(w.keys)+keyCount]
		w.batch = append(w.batch, batchedRead{definition: next.definition, minVersion: next.options.minVersion, keyCount: keyCount, size: next.size})
		command := input[:next.size]
		if input = input[next.size:]; len(input) > 0 && next.argumentCount == 1 && !next.isInline && !next.definition.isMultiKey {
			keyStart := len(command) - len(next.arguments[0]) - len("\r\n")
			input = w.collectRepeats(input, command[:bytes.LastIndexByte(command[:keyStart], '$')], next.definition)
		}
	}
	return next
}

// collectRepeats appends the reads at the start of input that differ from the last
// one only in their key, as those of a pipeline do. It returns the rest of input.
func (w *workspace) collectRepeats(input, prefix []byte, definition *command) []byte {
	keys, batch := w.keys, w.batch
	for len(keys) < batchKeyCount {
		key, size := parseRepeat(input, prefix)
		if size == 0 {
			break
		}
		keys, batch, input = append(keys, key), append(batch, batchedRead{definition: definition, keyCount: 1, size: size}), input[size:]
	}
	w.keys, w.batch = keys, batch
	return input
}

func (c *connection) executeCommand(w *workspace, definition *command, arguments [][]byte, options readOptions, size int) executionStatus {
	switch {
	case definition.isWrite() && !c.canWrite():
		return c.rejectCommand(size, c.explainReadOnly(definition))
	case c.expectsMulti && definition.name != "multi":
		return c.rejectCommand(size, []byte(cachingReply))
	case definition.format != 0 && c.server.hasForeignKey(definition.getKeys(arguments)):
		return c.redirectCommand(definition.getKeys(arguments), size, definition.isWrite())
	case definition.name == "cluster" && c.server.isLoadingPlacements():
		return statusNeedsPlacement
	case c.transaction != nil && !isTransactionControl(definition):
		return c.queueInTransaction(definition, arguments, options, size)
	case definition.isList:
		return c.executeList(w, arguments, options, size)
	case definition.format != 0:
		return c.executeRemotely(definition, arguments, options, size)
	case definition.name == "ls.native" && (len(c.input.getUnexecuted()) > size || len(c.input.pendingQueue) > 0):
		return c.rejectCommand(size, appendErrorf(nil, "ERR LS.NATIVE must be the last input until its reply arrives"))
	case definition.name == "exec" && c.transaction != nil && !c.transaction.isCaching:
		c.executeTransaction(w)
		return c.finishCommand(size)
	}
	encoded := definition.handle(c, arguments)
	if len(encoded) <= inlineBufferBytes || c.canAppendReply(len(encoded)) {
		c.queueReply(encoded)
		return c.finishCommand(size)
	}
	reservedBytes := replyBytes + cap(encoded)
	if outcome := c.reserveMemory(reservedBytes); outcome != reservationGranted {
		return c.deferOrRefuse(outcome, size)
	}
	c.pipeline.replies.push(&reply{encoded: encoded, account: c.memory.current, reservedBytes: reservedBytes})
	c.finishCommand(size)
	return statusYield
}

// executeRemotely starts a write or a strict read.
func (c *connection) executeRemotely(definition *command, arguments [][]byte, options readOptions, size int) executionStatus {
	keys := definition.getKeys(arguments)
	var value []byte
	if definition.operation == frontend.OperationSet {
		value = arguments[1]
	}
	// A large value keeps the input buffer, so that a write never needs twice its size.
	isDetaching := value != nil && c.input.canDetach(size)
	copiedValue := value
	if isDetaching {
		copiedValue = nil
	}
	r, outcome := c.newReply(definition, keys, options, nil, len(copiedValue))
	if r == nil {
		return c.deferOrRefuse(outcome, size)
	}
	r.operations[0].request.Value = bytes.Clone(copiedValue)
	if isDetaching {
		r.operations[0].request.Value = value
		r.reservedBytes += c.input.detach()
		size = 0
	}
	c.pipeline.startReply(r, &c.loop.workspace.lookup)
	return c.finishCommand(size)
}

func (c *connection) canAppendReply(size int) bool {
	return c.pipeline.isEmpty() && size <= c.output.getFreeBytes()
}

// queueReply adds a short reply.
func (c *connection) queueReply(encoded []byte) {
	if c.canAppendReply(len(encoded)) {
		c.output.buffer = append(c.output.buffer, encoded...)
	} else {
		c.pipeline.pushEncoded(encoded)
	}
}

func (c *connection) finishCommand(size int) executionStatus {
	c.input.consume(size)
	c.stall.reset()
	c.loop.commandCount++
	return statusContinue
}

// rejectCommand answers with an error, or fails the open transaction with it.
func (c *connection) rejectCommand(size int, errorReply []byte) executionStatus {
	c.expectsMulti = false
	if c.transaction != nil && !c.transaction.isCaching {
		c.failTransaction(errorReply)
	} else {
		c.queueReply(errorReply)
	}
	return c.finishCommand(size)
}

func (c *connection) failProtocol(err error) executionStatus {
	return c.closeWithReply("protocol", appendErrorf(nil, "ERR Protocol error: %v", err))
}

// handleIncomplete makes room for the rest of a command, or starts to discard it if err rejects it.
func (c *connection) handleIncomplete(partial *frame, err error) executionStatus {
	var errorReply []byte
	receivedBytes := len(c.input.getUnexecuted())
	switch {
	case err != nil:
		errorReply = appendErrorf(nil, "ERR %v", err)
	case partial.isInline && receivedBytes >= maxInlineBytes:
	case receivedBytes < cap(c.input.buffer):
		return statusNeedsInput
	default:
		outcome := c.growInput(partial)
		if outcome == reservationGranted {
			return statusNeedsInput
		}
		if errorReply = c.explainReservation(outcome); errorReply == nil {
			return getWaitStatus(outcome)
		}
	}
	c.input.consume(partial.size)
	c.input.discard = discardState{isActive: true, errorReply: errorReply, remainingCount: partial.remainingCount, isInline: partial.isInline}
	return statusContinue
}

func (c *connection) discardInput() executionStatus {
	discard := &c.input.discard
	size, err := discard.skip(c.input.getBuffered())
	switch {
	case err != nil:
		return c.failProtocol(err)
	case discard.isActive:
		c.input.consume(size)
		return statusNeedsInput
	}
	return c.rejectCommand(size, discard.errorReply)
}
