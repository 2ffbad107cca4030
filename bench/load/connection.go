package load

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// connection is a non-blocking socket with its unanswered requests.
type connection struct {
	descriptor    int
	isWriter      bool
	input, output []byte
	// keys[answeredCount:] are unanswered. scheduledAt has an element per request in keys.
	keys          []keyIndex
	scheduledAt   []time.Duration
	answeredCount int
}

func (c *connection) isWaiting() bool { return len(c.keys) > 0 }

func (c *connection) flushOutput() error {
	size, err := unix.Write(c.descriptor, c.output)
	if errors.Is(err, unix.EAGAIN) {
		return nil
	}
	if err == nil {
		c.output = c.output[:copy(c.output, c.output[size:])]
	}
	return err
}

// sendRequest sends one read request, or one write if c is the writer.
func (w *worker) sendRequest(c *connection, scheduledAt time.Duration) error {
	for position := range w.getKeyCount(c) {
		index := w.Trace.keys[w.tracePosition]
		if w.tracePosition++; w.tracePosition == len(w.Trace.keys) {
			w.tracePosition = 0
		}
		if c.isWriter && w.HasUniformWrites {
			index = keyIndex(rand.Uint64N(w.Trace.dataset.CountKeys()))
		}
		c.keys = append(c.keys, index)
		if c.isWriter {
			w.writeNumber++
			key, value := w.codec.buildEntry(index, w.writeNumber)
			c.output = w.Protocol.appendWrite(c.output, key, value)
		} else {
			w.key = index.appendKey(w.key[:0])
			c.output = w.Protocol.appendRead(c.output, w.Command, w.key, position, w.KeysPerRequest)
		}
	}
	c.scheduledAt = append(c.scheduledAt, scheduledAt)
	return c.flushOutput()
}

func (w *worker) getKeyCount(c *connection) int {
	if c.isWriter {
		return 1
	}
	return w.KeysPerRequest
}

// receiveReplies reads the socket once, and checks and records the complete replies.
func (w *worker) receiveReplies(c *connection) error {
	// Input is kept per connection only while a reply is incomplete.
	input := w.buffer[:0]
	if len(c.input) > 0 {
		input = slices.Grow(c.input, len(w.buffer)/4)
	}
	size, err := unix.Read(c.descriptor, input[len(input):cap(input)])
	switch {
	case errors.Is(err, unix.EAGAIN):
		return nil
	case err != nil:
		return err
	case size == 0:
		return io.ErrUnexpectedEOF
	}
	now, keyCount := time.Since(w.startedAt), w.getKeyCount(c)
	input = input[:len(input)+size]
	receivedBytes := len(input)
	for position := c.answeredCount % keyCount; len(input) > 0; {
		if c.answeredCount == len(c.keys) {
			return fmt.Errorf("reply %.80q answers no request", input)
		}
		parser, index := replyParser{input: input}, c.keys[c.answeredCount]
		if c.isWriter {
			parser.expectText(w.Protocol.getWriteReply())
		} else if value := w.Protocol.parseRead(&parser, w.Command, position, keyCount); parser.err == nil && !w.codec.isValid(index, value) {
			parser.err = fmt.Errorf("value %.40q was never written", value)
		}
		if parser.err != nil {
			if errors.Is(parser.err, errIncomplete) {
				break
			}
			return fmt.Errorf("key %s: %w", index.appendKey(nil), parser.err)
		}
		if input, position = parser.input, position+1; position == keyCount {
			position = 0
			w.recordReply(c, now-c.scheduledAt[c.answeredCount/keyCount])
		}
		c.answeredCount++
	}
	if len(c.input) > 0 && len(input) == receivedBytes {
		c.input = input
	} else {
		c.input = append(c.input[:0], input...)
	}
	if c.answeredCount == len(c.keys) {
		c.keys, c.scheduledAt, c.answeredCount = c.keys[:0], c.scheduledAt[:0], 0
	}
	return nil
}
