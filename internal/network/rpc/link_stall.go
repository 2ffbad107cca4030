package rpc

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// BriefStallDuration is how long a silent peer still counts as reachable when the
// alternative is costly, such as an origin read.
const BriefStallDuration = 500 * time.Millisecond

// IsBrieflyStalled reports whether the peer may only be slow, or this process may be.
func (l *Link) IsBrieflyStalled() bool {
	state := l.GetState()
	return (state == LinkStalled || state == LinkStarting) && l.GetSilence() < BriefStallDuration
}

// HasBeenUpSince reports whether the link has been LinkUp without interruption since start.
func (l *Link) HasBeenUpSince(start clock.Instant) bool {
	return l.GetState() == LinkUp && l.upSince <= start
}
