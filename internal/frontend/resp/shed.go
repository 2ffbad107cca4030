package resp

import (
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
)

// admission is what a turn does with the data commands in its input.
type admission uint8

const (
	admitCommands admission = iota
	// shedCommands refuses them, because they have waited too long (I9).
	shedCommands
)

// overloadReplies are encoded in advance, so that a refusal is a copy. Their delays spread the retries.
var overloadReplies = func() (replies [16][]byte) {
	for index := range replies {
		retryAfter := flow.LatencyTarget/2 + flow.LatencyTarget*time.Duration(index)/time.Duration(len(replies))
		replies[index] = appendFailure(nil, &frontend.Result{Status: frontend.StatusRefused, RetryAfter: retryAfter, Reason: "overloaded"})
	}
	return replies
}()

// shouldShedInput gives a client of another region only spare capacity.
func (c *connection) shouldShedInput(queueDelay time.Duration) bool {
	shedder, now := c.server.options.Shedder, c.loop.getRoundTime()
	if c.pipeline.isFailover {
		return shedder.ShouldShedFailoverInput(now, queueDelay, len(c.input.getBuffered()))
	}
	return shedder.ShouldShedInput(now, queueDelay, len(c.input.getBuffered()))
}

// shedNext refuses the next command if it is a complete data command outside a transaction.
func (c *connection) shedNext() bool {
	name, size := skipCommand(c.input.getUnexecuted())
	definition := findCommand(name)
	if definition == nil || definition.format == 0 || !c.canBatch() {
		return false
	}
	if c.loop.shedCount++; definition.isWrite() {
		c.loop.shedWriteCount++
	}
	c.queueReply(overloadReplies[(int(c.id)+c.loop.shedCount)%len(overloadReplies)])
	c.finishCommand(size)
	return true
}

// skipCommand returns the name and size of the RESP array at the start of input,
// without collecting its arguments. name is nil unless the array is complete and well-formed.
func skipCommand(input []byte) (name []byte, size int) {
	count, offset, _ := parseHeader(input, 0, '*', maxDiscardedArguments) // The full parser reports errors.
	for index := range count {
		length, start := parseShortHeader(input, offset)
		if start == 0 {
			length, start, _ = parseHeader(input, offset, '$', maxDiscardedBytes)
		}
		offset = start + length + 2
		if start == 0 || offset > len(input) || string(input[offset-2:offset]) != "\r\n" {
			return nil, 0
		}
		if index == 0 {
			name = input[start : start+length]
		}
	}
	return name, offset
}
