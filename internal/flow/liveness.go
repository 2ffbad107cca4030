package flow

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// pingState is the progress of a connection's latest ping.
type pingState uint8

const (
	pingAnswered pingState = iota
	pingPending
)

// Liveness measures the round trip and the silence of one connection, with at
// most one ping pending. Its owner sends the pings.
type Liveness struct {
	state      pingState
	pingSentAt clock.Instant
	// silentSince is the later of the pending ping and the latest input.
	silentSince clock.Instant
	roundTrip   time.Duration
}

// NewLiveness returns the state of a connection whose handshake took roundTrip.
func NewLiveness(roundTrip time.Duration) Liveness {
	return Liveness{pingSentAt: clock.Never, roundTrip: roundTrip}
}

// IsPingDue reports whether no ping is pending, and none was sent within interval.
func (l *Liveness) IsPingDue(now clock.Instant, interval time.Duration) bool {
	return l.state == pingAnswered && now.Sub(l.pingSentAt) >= interval
}

// RecordPing follows the sending of a ping.
func (l *Liveness) RecordPing(now clock.Instant) {
	l.state, l.pingSentAt, l.silentSince = pingPending, now, now
}

// RecordInput follows the arrival of any bytes.
func (l *Liveness) RecordInput(now clock.Instant) { l.silentSince = now }

// RecordPong ends the pending ping, and returns its round trip.
func (l *Liveness) RecordPong(now clock.Instant) time.Duration {
	sample := now.Sub(l.pingSentAt)
	l.state, l.roundTrip = pingAnswered, SmoothRoundTrip(l.roundTrip, sample)
	return sample
}

// DiscountPause removes from the silence a time in which this process did not run.
func (l *Liveness) DiscountPause(now clock.Instant, pause time.Duration) {
	l.silentSince = min(l.silentSince.Add(pause), now)
}

// GetSilence returns the time without input while a ping has been pending.
func (l *Liveness) GetSilence(now clock.Instant) time.Duration {
	if l.state == pingAnswered {
		return 0
	}
	return now.Sub(l.silentSince)
}

// GetRoundTrip returns the smoothed round trip.
func (l *Liveness) GetRoundTrip() time.Duration { return l.roundTrip }
