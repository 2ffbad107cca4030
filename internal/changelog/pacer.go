package changelog

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/rpc"
)

// pacer runs an action on request, at most once per interval. After an idle
// interval the action runs at the end of the requesting turn.
type pacer struct {
	env         rpc.Env
	interval    time.Duration
	action      func()
	ranAt       clock.Instant
	isScheduled bool
}

func newPacer(env rpc.Env, interval time.Duration, action func()) pacer {
	return pacer{env: env, interval: interval, action: action, ranAt: clock.Never}
}

func (p *pacer) request() {
	if p.isScheduled {
		return
	}
	p.isScheduled = true
	if delay := p.interval - p.env.Now().Sub(p.ranAt); delay > 0 {
		p.env.After(delay, p.runAction)
	} else {
		p.env.Defer(p.runAction)
	}
}

func (p *pacer) runAction() {
	p.isScheduled, p.ranAt = false, p.env.Now()
	p.action()
}
