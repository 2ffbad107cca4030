package resp

import (
	"example.com/lodestar/internal/frontend"
)

// executeReads executes reads, whose keys are the next ones of lookup.
//
// No result is collected between a lookup and the start of its operation, so an
// earlier operation on the same key that the lookup may have overtaken is still
// in lastOperations. If execution pauses, the remaining lookups are discarded.
func (c *connection) executeReads(reads []batchedRead, keys [][]byte, lookup *localLookup) executionStatus {
	status := statusContinue
	c.memory.current, c.hasUsedKeys = &c.memory.reads, true
	answeredCount := c.appendSingleValues(reads, lookup)
	reads, keys = reads[answeredCount:], keys[answeredCount:]
	for index := 0; index < len(reads) && status == statusContinue; index++ {
		read := &reads[index]
		var progress localProgress
		start := len(c.output.buffer)
		if c.pipeline.isEmpty() {
			progress = c.appendLocalResults(read, lookup)
		}
		switch {
		case progress.keyCount == read.keyCount:
			c.finishCommand(read.size)
		case progress.isOutputFull && start > 0:
			c.output.buffer, status = c.output.buffer[:start], statusYield
		case c.server.hasForeignKey(keys[:read.keyCount]):
			c.output.buffer = c.output.buffer[:start]
			status = c.redirectCommand(keys[:read.keyCount], read.size, false)
		default:
			encoded := c.output.buffer[start:]
			c.output.buffer = c.output.buffer[:start]
			status = c.queueRead(read, keys[progress.keyCount:read.keyCount], encoded, progress.existingCount, lookup)
		}
		keys = keys[read.keyCount:]
		if status == statusContinue && (lookup.isExhausted() || c.output.isTurnOver()) {
			status = statusYield
		}
	}
	return status
}

// appendSingleValues answers the leading GETs of reads in one pass, up to the first that
// is not a hit with a small value. It returns their count.
func (c *connection) appendSingleValues(reads []batchedRead, lookup *localLookup) (count int) {
	for count < len(reads) && reads[count].definition.format == formatValue && !reads[count].definition.isMultiKey {
		count++
	}
	if count == 0 || !c.pipeline.isEmpty() || lookup.expectsLargeValue() {
		return 0
	}
	c.output.buffer, count = appendSmallValues(c.output.buffer, lookup.peekResults(count))
	lookup.index += count
	for index := range count {
		c.finishCommand(reads[index].size)
	}
	return count
}

// localProgress says how much of a read appendLocalResults answered.
type localProgress struct {
	keyCount, existingCount int
	isOutputFull            bool
}

// appendLocalResults is the hit path: it encodes results straight into the output
// buffer, up to the first miss, the first value that does not fit, or maxCopiedBytes.
func (c *connection) appendLocalResults(read *batchedRead, lookup *localLookup) (progress localProgress) {
	output, format := c.output.buffer, read.definition.format
	if cap(output)-len(output) < resultFramingBytes {
		return localProgress{isOutputFull: true}
	}
	if read.definition.hasArrayReply() {
		output = appendArrayHeader(output, read.keyCount)
	}
	if format == formatValue && read.minVersion == 0 && !lookup.isExhausted() && !lookup.expectsLargeValue() {
		output, progress.keyCount = appendSmallValues(output, lookup.peekResults(read.keyCount))
		lookup.index += progress.keyCount
	}
	for ; progress.keyCount < read.keyCount && !lookup.isExhausted(); progress.keyCount++ {
		if lookup.expectsLargeValue() && format.includesValue() && read.minVersion == 0 {
			if lookup.lastValueBytes+2*resultFramingBytes <= cap(output)-len(output) {
				c.protocol.placeValue(output, format, lookup)
			} else if len(c.output.buffer) > 0 {
				// The value would be read in vain: the earlier replies must be sent first.
				progress.isOutputFull = true
				break
			}
		}
		result := lookup.peekResult()
		if result.Status != frontend.StatusOK || result.Version < read.minVersion {
			break
		}
		if format.includesValue() {
			progress.isOutputFull = len(result.Value)+resultFramingBytes > cap(output)-len(output)
			if progress.isOutputFull {
				break
			}
			output = c.protocol.appendResultStart(output, format, result, len(result.Value))
			output = appendResultEnd(append(output, result.Value...), format, result)
		} else {
			output = c.protocol.appendResultStart(output, format, result, len(result.Value))
		}
		if result.Exists {
			progress.existingCount++
		}
		lookup.advance()
	}
	if format == formatCount && progress.keyCount == read.keyCount {
		output = appendInteger(output, progress.existingCount)
	}
	c.output.buffer = output
	return progress
}

// queueRead starts a read that cannot be answered at once. encoded and
// existingCount are the part of its reply that precedes keys.
func (c *connection) queueRead(read *batchedRead, keys [][]byte, encoded []byte, existingCount int, lookup *localLookup) executionStatus {
	r, outcome := c.newReply(read.definition, keys, readOptions{minVersion: read.minVersion}, encoded, 0)
	if r == nil {
		return c.deferOrRefuse(outcome, read.size)
	}
	r.existingCount = existingCount
	c.pipeline.startReply(r, lookup)
	c.finishCommand(read.size)
	switch {
	case c.pipeline.isBackpressured():
		return statusBlocked
	case c.pipeline.inFlightCount == 0:
		return statusYield
	}
	return statusContinue
}

// placeValue reads the current key's value to where it will follow its header, in
// the free capacity of output, so that appending it copies nothing. It assumes the
// size of the last value, which must fit with twice resultFramingBytes to spare.
//
// A result whose value it has placed fits in output, and the caller must append it next.
func (p protocolVersion) placeValue(output []byte, format resultFormat, lookup *localLookup) {
	locateValue := func(valueBytes int) int {
		var header [resultFramingBytes]byte
		return len(output) + len(p.appendResultStart(header[:0], format, &frontend.Result{Exists: true}, valueBytes))
	}
	start, limit := locateValue(lookup.lastValueBytes), cap(output)-resultFramingBytes
	result := lookup.peekResultInto(output[start:start:limit])
	// A longer header would overwrite the start of the value.
	if actualStart := locateValue(len(result.Value)); actualStart > start && start+len(result.Value) <= limit {
		result.Value = append(output[actualStart:actualStart], result.Value...)
	}
}
