package frontend

import "example.com/lodestar/internal/clock"

const (
	// backlogMarkBytes is the step in which the start of a backlog advances.
	backlogMarkBytes = 1 << 20
	// senderBufferBytes covers the input that a server cannot count. It is twice the largest send buffer that Linux gives a socket by default.
	senderBufferBytes = 8 << 20
)

// Backlog tracks the Request.BacklogStartedAt of one connection. The zero value has no backlog.
type Backlog struct {
	startedAt clock.Instant
	// nextMarkOffset is the input offset at which to add to marks.
	nextMarkOffset int64
	// marks is oldest first. It has one entry for each backlogMarkBytes that the buffers can hold.
	marks []backlogMark
}

// backlogMark says that the input from offset on was sent after sentAfter.
type backlogMark struct {
	offset    int64
	sentAfter clock.Instant
}

// GetStart returns the Request.BacklogStartedAt of the next command.
func (b *Backlog) GetStart() clock.Instant { return b.startedAt }

// Advance precedes the execution of the input at offset. It starts the backlog, or moves its start past the executed input,
// so that a pipeline that never runs empty recovers from a pause. countWaitingBytes returns how much has arrived from offset on.
func (b *Backlog) Advance(now clock.Instant, offset int64, countWaitingBytes func() int) {
	if b.startedAt == 0 {
		b.startedAt, b.nextMarkOffset = now, offset+backlogMarkBytes
	}
	for ; len(b.marks) > 0 && b.marks[0].offset <= offset; b.marks = b.marks[1:] {
		b.startedAt = b.marks[0].sentAfter
	}
	if offset >= b.nextMarkOffset {
		b.marks = append(b.marks, backlogMark{offset: offset + int64(countWaitingBytes()) + senderBufferBytes, sentAfter: now})
		b.nextMarkOffset = offset + backlogMarkBytes
	}
}

// End records that the connection has no unexecuted input.
func (b *Backlog) End() { *b = Backlog{} }
