package resp

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
)

// overdueWindow is open while commands count as having waited for a whole timeout behind one that failed.
// It closes once the connection has worked for flow.MaxQueueDelay, so that an endless pipeline gets timeouts again.
type overdueWindow struct {
	remaining  time.Duration
	advancedAt clock.Instant
}

func (w *overdueWindow) open(now clock.Instant) { w.remaining, w.advancedAt = flow.MaxQueueDelay, now }

func (w *overdueWindow) isOpen() bool { return w.remaining > 0 }

// advance precedes each step that can start operations. It bounds the time since the last, so that a stall does not close the window.
func (w *overdueWindow) advance(now clock.Instant) {
	if w.isOpen() {
		w.remaining -= min(now.Sub(w.advancedAt), flow.TargetQueueDelay)
		w.advancedAt = now
	}
}
