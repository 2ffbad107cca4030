package writelink

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// maxRestartDuration is how long writes are held, each until its deadline, after the origin has announced its exit.
	maxRestartDuration = 5 * time.Second
	// maxReconnectDuration replaces it if the connection closes without that announcement.
	maxReconnectDuration = routing.BriefStallDuration
)

// state is the step of the origin's restart. Writes are held in all but stateSending.
type state uint8

const (
	stateSending state = iota
	// stateAwaitingExit: the origin is shutting down, and its exit would leave a write unknown.
	stateAwaitingExit
	// stateAwaitingStart: the origin is disconnected, or has not accepted the last trial.
	stateAwaitingStart
	// stateTrial: the first write is in flight alone. A starting origin could refuse it and accept the next.
	stateTrial
)

// IsHolding reports whether writes wait for the origin's restart.
func (l *Link) IsHolding() bool { return l.state != stateSending && l.env.Now() < l.holdEndsAt }

func (l *Link) awaitExit() {
	l.state, l.holdEndsAt = stateAwaitingExit, l.env.Now().Add(maxRestartDuration)
}

func (l *Link) handleRefusal(reply *wire.WriteReply) {
	switch {
	case reply.IsClosing:
	case l.state == stateTrial:
		l.state = stateAwaitingStart
	default:
		l.failWrite(reply.ID, frontend.Result{Status: frontend.StatusRefused, Reason: reply.Reason, RetryAfter: reply.RetryAfter})
		return
	}
	l.pending.Find(reply.ID).SentAt = clock.Never
}

func (l *Link) handleDisconnect() {
	l.window.forgetWrites()
	l.state = stateAwaitingStart
	if !l.HasTimedOut() {
		l.holdEndsAt = max(l.holdEndsAt, l.env.Now().Add(maxReconnectDuration))
	}
	for id, pending := range l.pending.ListValues() {
		if !pending.isHeld() {
			l.pending.Take(id)
			l.abandonWrite(pending, reasonDisconnected)
		}
	}
}

func (l *Link) sendTrial() {
	if l.state != stateAwaitingStart || l.GetState() != rpc.LinkUp {
		return
	}
	for _, pending := range l.pending.ListValues() {
		if l.sendHeldWrite(pending) {
			l.state = stateTrial
			return
		}
	}
}

func (l *Link) endExpiredHold() {
	if l.state != stateSending && l.env.Now() >= l.holdEndsAt {
		l.endHold()
	}
}

func (l *Link) endHold() {
	l.state, l.holdEndsAt = stateSending, clock.Never
	for _, pending := range l.pending.ListValues() {
		if pending.isHeld() {
			l.sendHeldWrite(pending)
		}
	}
}

// sendHeldWrite refuses a write that would follow a later one, or that the hold has left too little of its time.
func (l *Link) sendHeldWrite(held Write) bool {
	now := l.env.Now()
	if held.id < l.minSendableID || held.deadline.Sub(now) < min(l.GetRoundTrip()+flow.LatencyTarget, now.Sub(held.startedAt)) {
		l.failWrite(held.id, noOriginRefusal)
		return false
	}
	return l.sendWrite(held.id)
}
