package rpc

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/routing"
)

// IsBrieflyStalled reports whether the peer may only be slow, or this process may be.
func (l *Link) IsBrieflyStalled() bool {
	state := l.GetState()
	return (state == LinkStalled || state == LinkStarting) && l.GetSilence() < routing.BriefStallDuration
}

// HasBeenUpSince reports whether the link has been LinkUp without interruption since start.
func (l *Link) HasBeenUpSince(start clock.Instant) bool {
	return l.GetState() == LinkUp && l.upSince <= start
}

// KeepsStalling reports whether the peer has recently stalled more than once.
func (l *Link) KeepsStalling() bool { return l.core.KeepsStalling(l.env.Now()) }
