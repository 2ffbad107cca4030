package rpc

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/routing"
)

// A peer's clock runs slower than this process's by at most one part in clockDriftDivisor.
const clockDriftDivisor = 100

// FollowClock makes the link read the peer's clock before it counts as connected, and then with each ping.
func (l *Link) FollowClock() { l.followsClock = true }

// ProbeClock pings the peer if the latest reading of its clock is old.
func (l *Link) ProbeClock() {
	if l.core.IsPingDue(l.env.Now(), maxProbeInterval) {
		l.Probe()
	}
}

// ConvertDeadline returns a reading that the peer's clock reaches no later than this process's reaches
// deadline, or 0 without a connection. It needs FollowClock.
func (l *Link) ConvertDeadline(deadline clock.Instant) clock.Instant {
	if !l.IsConnected() {
		return 0
	}
	return l.clockSample.ConvertInstant(deadline, clockDriftDivisor)
}

// recordClock keeps the connection's sample with the least error. It returns false if it had to ask for one.
func (l *Link) recordClock(pong *wire.Pong) bool {
	if !l.followsClock {
		return true
	}
	now := l.env.Now()
	if pong.SentAt == 0 { // The first Pong precedes the peer's knowledge of the version.
		l.core.RecordPing(now)
		l.conn.Send(&wire.Ping{})
		return false
	}
	if remote := clock.Instant(pong.SentAt); !l.core.IsConnected() || remote > l.clockSample.ConvertInstant(now, clockDriftDivisor) {
		l.clockSample = routing.ClockSample{Remote: remote, Local: now}
	}
	return true
}
