package rpc

import "time"

// BriefStallDuration is how long a silent peer still counts as reachable when the
// alternative is costly, such as an origin read.
const BriefStallDuration = 500 * time.Millisecond

// IsBrieflyStalled reports whether the peer may only be slow, or this process may be.
func (l *Link) IsBrieflyStalled() bool {
	state := l.GetState()
	return (state == LinkStalled || state == LinkStarting) && l.GetSilence() < BriefStallDuration
}
