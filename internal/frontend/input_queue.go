package frontend

import "example.com/lodestar/internal/clock"

const (
	// queueMarkBytes is the step in which the start of a queue advances.
	queueMarkBytes = 1 << 20
	// senderBufferBytes covers the input that a server cannot count. It is twice the largest send buffer that Linux gives a socket by default.
	senderBufferBytes = 8 << 20
)

// InputQueue tracks the Request.QueueStartedAt of one connection. The zero value has no queue.
type InputQueue struct {
	startedAt clock.Instant
	// nextMarkOffset is the input offset at which to add to marks.
	nextMarkOffset int64
	// marks is oldest first. It has one entry for each queueMarkBytes that the buffers can hold.
	marks []queueMark
}

// queueMark says that the input from offset on was sent after sentAfter.
type queueMark struct {
	offset    int64
	sentAfter clock.Instant
}

// GetStart returns the Request.QueueStartedAt of the next command.
func (b *InputQueue) GetStart() clock.Instant { return b.startedAt }

// Advance precedes the execution of the input at offset. It starts the queue, or moves its start past the executed input,
// so that a pipeline that never runs empty recovers from a pause. countWaitingBytes returns how much has arrived from offset on.
func (b *InputQueue) Advance(now clock.Instant, offset int64, countWaitingBytes func() int) {
	if b.startedAt == 0 {
		b.startedAt, b.nextMarkOffset = now, offset+queueMarkBytes
	}
	for ; len(b.marks) > 0 && b.marks[0].offset <= offset; b.marks = b.marks[1:] {
		b.startedAt = b.marks[0].sentAfter
	}
	if offset >= b.nextMarkOffset {
		b.marks = append(b.marks, queueMark{offset: offset + int64(countWaitingBytes()) + senderBufferBytes, sentAfter: now})
		b.nextMarkOffset = offset + queueMarkBytes
	}
}

// End records that the connection has no unexecuted input.
func (b *InputQueue) End() { *b = InputQueue{} }
