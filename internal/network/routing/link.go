package routing

import (
	"math/rand/v2"
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// ProbeInterval is the least time between pings on a link that is in use.
	ProbeInterval = 20 * time.Millisecond
	// StallMargin is how much longer than the round trip a ping may take.
	StallMargin = 50 * time.Millisecond
	// The delay before a redial doubles from minRedialDelay, usually up to MaxRedialDelay.
	minRedialDelay = 20 * time.Millisecond
	// MaxRedialDelay is also how long a connection must last for that delay to start again.
	MaxRedialDelay = 250 * time.Millisecond
)

// State is the state of a Link's connection.
type State uint8

// The states.
const (
	// StateWaiting lasts until the next dial.
	StateWaiting State = iota
	// StateConnecting lasts until the end of the handshake.
	StateConnecting
	StateOpen
	// StateStalled is StateOpen with an overdue ping.
	StateStalled
)

// Action is the I/O that a Link needs from its owner.
type Action uint8

// The actions.
const (
	ActionNone Action = iota
	ActionDial
	// ActionAbortDial follows Timeouts.Connect, and ActionCloseSilent follows Timeouts.Silence.
	ActionAbortDial
	ActionCloseSilent
)

// Timeouts bound a dial with its handshake, and the silence after a ping.
type Timeouts struct{ Connect, Silence time.Duration }

// Link is the state of the connections to one process, with at most one ping
// pending. Its owner records each event. Its life starts with RecordDial.
type Link struct {
	state                          State
	isPingPending                  bool
	dialedAt, pingedAt, receivedAt clock.Instant
	// silentSince is the latest of the dial, the ping and the input, plus this process's pauses.
	silentSince clock.Instant
	roundTrip   time.Duration

	redialAt    clock.Instant
	redialDelay time.Duration

	stallHistory
}

// GetState returns the state.
func (l *Link) GetState() State { return l.state }

// IsConnected reports whether the link is open or stalled.
func (l *Link) IsConnected() bool { return l.state >= StateOpen }

// GetRoundTrip returns the smoothed round trip, or 0 before the first connection.
func (l *Link) GetRoundTrip() time.Duration { return l.roundTrip }

// GetPingedAt returns the time of the latest ping or dial.
func (l *Link) GetPingedAt() clock.Instant { return l.pingedAt }

// GetReceivedAt returns the time of the latest input.
func (l *Link) GetReceivedAt() clock.Instant { return l.receivedAt }

// IsPingPending reports whether a ping or a handshake is unanswered.
func (l *Link) IsPingPending() bool { return l.isPingPending }

// GetPingAge returns the age of the pending ping, or 0.
func (l *Link) GetPingAge(now clock.Instant) time.Duration {
	if !l.isPingPending {
		return 0
	}
	return now.Sub(l.pingedAt)
}

// IsPingDue reports whether no ping is pending, and none was sent within interval.
func (l *Link) IsPingDue(now clock.Instant, interval time.Duration) bool {
	return !l.isPingPending && now.Sub(l.pingedAt) >= interval
}

// GetSilence returns the time without input while a ping or a handshake has been pending.
func (l *Link) GetSilence(now clock.Instant) time.Duration {
	if !l.isPingPending {
		return 0
	}
	return now.Sub(l.silentSince)
}

// RecordDial starts a handshake, which counts as the first ping.
func (l *Link) RecordDial(now clock.Instant) {
	l.state, l.dialedAt = StateConnecting, now
	l.RecordPing(now)
}

// RecordPing follows the sending of a ping.
func (l *Link) RecordPing(now clock.Instant) {
	l.isPingPending = true
	l.pingedAt, l.silentSince = now, now
}

// RecordInput follows the arrival of any bytes. It does not extend a handshake.
func (l *Link) RecordInput(now clock.Instant) {
	l.receivedAt = now
	if l.IsConnected() {
		l.silentSince = now
	}
}

// RecordPong ends the pending ping or handshake, opens the link, and returns the time that it took.
func (l *Link) RecordPong(now clock.Instant) time.Duration {
	sample := now.Sub(l.pingedAt)
	// A paused peer's kernel accepts the connection, so a handshake can include a stall too.
	if l.state == StateConnecting {
		l.roundTrip = min(sample, BriefStallDuration)
	}
	// The caps keep one stall from hiding the next.
	l.roundTrip += (min(sample, l.roundTrip+StallMargin) - l.roundTrip) / 8
	l.roundTrip = min(l.roundTrip, sample+StallMargin/2)
	l.state, l.isPingPending = StateOpen, false
	return sample
}

// RecordDisconnect plans the next dial, after a jittered delay that doubles up to maxDelay.
func (l *Link) RecordDisconnect(now clock.Instant, random *rand.Rand, maxDelay time.Duration) {
	if l.IsConnected() && now.Sub(l.dialedAt) > MaxRedialDelay {
		l.redialDelay = 0
	}
	l.redialDelay = min(max(2*l.redialDelay, minRedialDelay), maxDelay)
	l.redialAt = now.Add(l.redialDelay/2 + time.Duration(random.Int64N(int64(l.redialDelay/2))))
	l.state, l.isPingPending = StateWaiting, false
}

// DiscountPause removes from the silence a time in which this process did not read the socket.
func (l *Link) DiscountPause(now clock.Instant, pause time.Duration) {
	l.silentSince = min(l.silentSince.Add(pause), now)
}

// GetOverdueAt returns when the pending ping is overdue, or Forever without one.
func (l *Link) GetOverdueAt() clock.Instant {
	if !l.isPingPending || !l.IsConnected() {
		return Forever
	}
	return l.silentSince.Add(l.roundTrip + StallMargin + 1)
}

// SetStalled moves a connected link between StateOpen and StateStalled.
func (l *Link) SetStalled(isStalled bool) {
	switch {
	case !l.IsConnected():
	case isStalled:
		l.state = StateStalled
	default:
		l.state = StateOpen
	}
}

// DetectStall stalls an open link whose ping is overdue, remembers that, and reports whether it did.
// queueDelay is how long the peer is known to delay its input: slowness is not failure (I9).
// isLagging, unless nil, reports whether this process has caused the silence, which then starts again.
func (l *Link) DetectStall(now clock.Instant, queueDelay time.Duration, isLagging func() bool) bool {
	if l.state != StateOpen || now < l.GetOverdueAt().Add(queueDelay) {
		return false
	}
	if isLagging != nil && isLagging() {
		l.silentSince = now
		return false
	}
	l.state = StateStalled
	l.recordStall(now)
	return true
}

// PlanAction returns the action that is due, or else ActionNone and the time of the next one.
func (l *Link) PlanAction(now clock.Instant, timeouts Timeouts) (Action, clock.Instant) {
	action, dueAt := ActionNone, Forever
	switch {
	case l.state == StateWaiting:
		action, dueAt = ActionDial, l.redialAt
	case l.state == StateConnecting:
		action, dueAt = ActionAbortDial, l.silentSince.Add(timeouts.Connect)
	case l.isPingPending:
		action, dueAt = ActionCloseSilent, l.silentSince.Add(timeouts.Silence+1)
	}
	if now < dueAt {
		return ActionNone, dueAt
	}
	return action, now
}
