package rpc

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/routing"
)

// alarm runs an action at the earliest of the times that were set since it last ran.
type alarm struct {
	env    Env
	action func(lateness time.Duration)
	dueAt  clock.Instant
}

func newAlarm(env Env, action func(lateness time.Duration)) alarm {
	return alarm{env: env, action: action, dueAt: routing.Forever}
}

func (a *alarm) setNoLater(requestedAt clock.Instant) {
	dueAt := max(requestedAt, a.env.Now())
	if dueAt >= a.dueAt {
		return
	}
	a.dueAt = dueAt
	a.env.After(dueAt.Sub(a.env.Now()), func() {
		if a.dueAt == dueAt {
			a.dueAt = routing.Forever
			a.action(max(a.env.Now().Sub(dueAt), 0))
		}
	})
}
