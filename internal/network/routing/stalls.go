package routing

import (
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// BriefStallDuration is how long a silent peer still counts as reachable when the alternative is costly, such as an origin read.
	BriefStallDuration = 500 * time.Millisecond
	// StallMemory is how long a stall is remembered. A host that withholds CPU time stalls a process several times within it.
	StallMemory = 4 * time.Second
)

// stallHistory holds the times until which a link has stalled recently, and repeatedly.
type stallHistory struct{ recentUntil, repeatedUntil clock.Instant }

// recordStall follows a stall that is the peer's own, and not that of its region or of this process. Each one after the
// first adds StallMemory, up to twice that, so that a run of short stalls does not clear a process that has stalled often.
func (h *stallHistory) recordStall(now clock.Instant) {
	if now < h.recentUntil {
		h.repeatedUntil = min(max(h.repeatedUntil, now).Add(StallMemory), now.Add(2*StallMemory))
	}
	h.recentUntil = max(h.repeatedUntil, now.Add(StallMemory))
}

// KeepsStalling reports whether a stall has recently followed another. A single stall, however long, predicts no other.
func (h *stallHistory) KeepsStalling(now clock.Instant) bool { return now < h.repeatedUntil }
