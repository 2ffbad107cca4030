package rawsocket

import (
	"sync/atomic"
	"time"
)

// ackDelayExpiry is below the 40 ms for which Linux delays an ACK, by the granularity of that timer.
const ackDelayExpiry = 30 * time.Millisecond

var processStart = time.Now()

// AckDelay keeps a TCP socket's ACKs delayed, so that they travel with its next data. It is safe for concurrent use.
// The peer must have TCP_NODELAY, or its second small write waits for the ACK.
//
// Linux ends that mode once an ACK has found no data within 40 ms, and resumes it only after a write that
// follows input more quickly. On a connection with pauses, each message would therefore cost a second packet.
type AckDelay struct{ readAt atomic.Int64 }

// RecordRead follows each read.
func (d *AckDelay) RecordRead() { d.readAt.Store(int64(time.Since(processStart))) }

// RecordWrite follows each write to descriptor.
func (d *AckDelay) RecordWrite(descriptor int) {
	if time.Since(processStart)-time.Duration(d.readAt.Load()) >= ackDelayExpiry {
		disableQuickAck(descriptor)
	}
}
