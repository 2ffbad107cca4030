package rpc

import (
	"time"

	"example.com/lodestar/internal/clock"
)

// Pacer runs an action on request, at most once per interval. After an idle
// interval the action runs at the end of the requesting turn.
type Pacer struct {
	env Env
	// Interval may be changed between requests.
	Interval    time.Duration
	action      func()
	ranAt       clock.Instant
	isScheduled bool
}

// NewPacer returns a Pacer of action.
func NewPacer(env Env, interval time.Duration, action func()) Pacer {
	return Pacer{env: env, Interval: interval, action: action, ranAt: clock.Never}
}

// Request schedules the action, unless it is already scheduled.
func (p *Pacer) Request() {
	if p.isScheduled {
		return
	}
	p.isScheduled = true
	if delay := p.Interval - p.env.Now().Sub(p.ranAt); delay > 0 {
		p.env.After(delay, p.runAction)
	} else {
		p.env.Defer(p.runAction)
	}
}

// GetRanAt returns when the action last ran, or clock.Never.
func (p *Pacer) GetRanAt() clock.Instant { return p.ranAt }

func (p *Pacer) runAction() {
	p.isScheduled, p.ranAt = false, p.env.Now()
	p.action()
}
