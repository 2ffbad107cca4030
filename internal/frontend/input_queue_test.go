package frontend

import (
	"testing"

	"example.com/lodestar/internal/clock"
)

func TestQueueStartTrailsTheBufferedInput(t *testing.T) {
	const waitingBytes, stepBytes = 20 << 20, 16 << 10
	var pendingQueue InputQueue
	// The time equals the offset plus 1.
	for offset := int64(0); offset < 100<<20; offset += stepBytes {
		pendingQueue.Advance(clock.Instant(offset+1), offset, func() int { return waitingBytes })
		latest := max(0, offset-waitingBytes-senderBufferBytes)
		if start := int64(pendingQueue.GetStart()) - 1; start > latest || start < latest-queueMarkBytes {
			t.Fatalf("start = %d at offset %d, expected within %d before %d", start, offset, queueMarkBytes, latest)
		}
	}
}
