package resp

import (
	"bytes"
	"fmt"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
)

// executionStatus says why execution paused. A command that cannot start stays
// in the input buffer and is parsed again.
type executionStatus uint8

const (
	statusContinue executionStatus = iota
	statusNeedsInput
	// statusYield resumes once the output has been sent.
	statusYield
	// statusBlocked resumes once pending replies have progressed.
	statusBlocked
	// statusStarved resumes after a delay, in case other clients release memory.
	statusStarved
)

// executeCommands executes buffered commands. It never waits for the node or the socket.
func (c *connection) executeCommands() executionStatus {
	if len(c.input.getUnexecuted()) == 0 {
		return statusNeedsInput
	}
	if !c.isAuthorized() {
		return c.executeUnauthorized()
	}
	c.acquireOutputBuffer()
	w := c.server.acquireWorkspace()
	status, isInputLarge := statusContinue, cap(c.input.buffer) > maxPooledBytes
	for status == statusContinue {
		switch {
		case c.phase != phaseOpen || c.isBackpressured:
			status = statusBlocked
		case c.input.discard.isActive:
			status = c.discardInput()
		case len(c.input.getUnexecuted()) == 0:
			status = statusNeedsInput
		case len(c.output.buffer) > cap(c.output.buffer)/2 || w.lookup.copiedBytes >= maxCopiedBytes:
			status = statusYield
		default:
			status = c.executeNext(w)
		}
	}
	if isInputLarge {
		clear(w.keys[:cap(w.keys)]) // The keys would keep the buffer allocated after its release.
	}
	c.server.workspaces <- w
	c.startDeferredOperations()
	return status
}

// executeNext executes a run of consecutive reads as one batch, or else one other command.
func (c *connection) executeNext(w *workspace) executionStatus {
	w.keys, w.batch = w.keys[:0], w.batch[:0]
	next := c.collectReads(w)
	switch {
	case len(w.batch) > 0:
		return c.executeBatch(w)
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
		if isRead := isValid && next.err == nil && next.definition.isRead(); !isRead || !c.canBatch() || next.options.isStrict {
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
		return c.rejectCommand(size, []byte(cachingWithoutMultiReply))
	case c.transaction != nil && !isTransactionControl(definition):
		return c.queueInTransaction(definition, arguments, options, size)
	case definition.format != 0:
		return c.executeRemotely(definition, arguments, options, size)
	case definition.name == "ls.native" && (len(c.input.getUnexecuted()) > size || len(c.input.backlog) > 0):
		return c.rejectCommand(size, appendErrorf(nil, "ERR LS.NATIVE must be the last input until its reply arrives"))
	case definition.name == "exec" && c.transaction != nil && !c.transaction.hasFailed:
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
	c.replies.push(&reply{encoded: encoded, reservedBytes: reservedBytes})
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
	isDetaching := value != nil && c.canDetachInput(size)
	copiedValue := value
	if isDetaching {
		copiedValue = nil
	}
	r, outcome := c.newReply(definition, keys, options, len(copiedValue))
	if r == nil {
		return c.deferOrRefuse(outcome, size)
	}
	r.operations[0].request.Value = bytes.Clone(copiedValue)
	if isDetaching {
		r.operations[0].request.Value = value
		r.reservedBytes += c.detachInput()
		size = 0
	}
	c.startReply(r, r, nil)
	return c.finishCommand(size)
}

func (c *connection) finishCommand(size int) executionStatus {
	c.input.consume(size)
	c.server.commandCounter.Inc()
	return statusContinue
}

// rejectCommand answers with an error, which also fails an open transaction.
func (c *connection) rejectCommand(size int, errorReply []byte) executionStatus {
	c.expectsMulti = false
	if c.transaction != nil {
		c.failTransaction()
	}
	c.queueReply(errorReply)
	return c.finishCommand(size)
}

func (c *connection) failProtocol(err error) executionStatus {
	c.dropConnection("protocol", fmt.Errorf("Protocol error: %w", err)) //nolint:staticcheck // Clients match this capitalized prefix.
	return statusBlocked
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
		outcome := c.growInputBuffer(partial)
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
	size, err := discard.skip(c.input.getUnexecuted())
	switch {
	case err != nil:
		return c.failProtocol(err)
	case discard.isActive:
		c.input.consume(size)
		return statusNeedsInput
	}
	return c.rejectCommand(size, discard.errorReply)
}

// reservation is the outcome of reserveMemory.
type reservation uint8

const (
	reservationGranted reservation = iota
	// reservationBlocked may be granted once this connection's replies are sent.
	reservationBlocked
	// reservationStarved may be granted once other connections release memory.
	reservationStarved
	reservationTimedOut
	// reservationTooLarge can never be granted on this node.
	reservationTooLarge
)

// reserveMemory reserves size bytes for the next command.
func (c *connection) reserveMemory(size int) reservation {
	switch {
	case c.replies.head != nil && !c.account.ReserveOptional(size):
		c.isBackpressured = true
		return reservationBlocked
	case c.replies.head != nil:
		return reservationGranted
	case c.account.GetUsedBytes()-len(c.input.backlog)*backlogChunkBytes+size > c.getMaxAccountBytes():
		return reservationTooLarge
	case c.account.Reserve(size):
		c.starvedAt = 0
		return reservationGranted
	case c.starvedAt == 0:
		c.starvedAt = clock.Now()
	case clock.Now().Sub(c.starvedAt) > quota.MaxWait:
		return reservationTimedOut
	}
	return reservationStarved
}

func (c *connection) getMaxAccountBytes() int { return int(c.account.Budget.GetLimitBytes() * 3 / 4) }

// explainReservation returns the error for a final outcome, or nil.
func (c *connection) explainReservation(outcome reservation) []byte {
	switch outcome {
	case reservationTimedOut:
		return appendFailure(nil, &quota.Refusal)
	case reservationTooLarge:
		return appendErrorf(nil, "ERR command needs more than the %d bytes of buffer memory that this node allows a connection; send fewer keys at a time",
			c.getMaxAccountBytes())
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
