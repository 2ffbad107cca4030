package writelink

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
)

// pauseChecksPerTimeout is how often a Guard must be advanced within its request timeout.
const pauseChecksPerTimeout = 4

var (
	pausedRefusal = frontend.Result{
		Status: frontend.StatusRefused, Code: frontend.RefusalOther,
		Reason: "the server was paused, so the write may have waited past the request timeout",
	}
	unknownPredecessorRefusal = frontend.Result{
		Status: frontend.StatusRefused, Code: frontend.RefusalOther,
		Reason: "an earlier write of this connection has an unknown result and could still overtake this one",
	}
)

// Guard refuses the writes that could be applied late or out of order. It is safe for concurrent use.
type Guard struct {
	requestTimeout time.Duration

	mutex sync.Mutex // guards the fields below
	// A write whose queue started before bufferedUntil may have been in a socket's buffer throughout a pause of this process.
	advancedAt, bufferedUntil clock.Instant
	// unknownUntil holds the latest time at which the origin may accept a session's unknown write.
	unknownUntil map[*frontend.Session]clock.Instant
}

// NewGuard returns a guard that env advances.
func NewGuard(env rpc.Env, requestTimeout time.Duration) *Guard {
	g := &Guard{requestTimeout: requestTimeout, advancedAt: env.Now(), unknownUntil: map[*frontend.Session]clock.Instant{}}
	rpc.Repeat(env, requestTimeout/pauseChecksPerTimeout, func() { g.advance(env.Now()) })
	return g
}

// CheckWrite returns the refusal of request, or nil.
func (g *Guard) CheckWrite(now clock.Instant, request *frontend.Request) *frontend.Result {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch g.detectPause(now); {
	case cmp.Or(request.QueueStartedAt, now) < g.bufferedUntil:
		return &pausedRefusal
	case now < g.unknownUntil[request.Session]:
		return &unknownPredecessorRefusal
	default:
		return nil
	}
}

// RecordUnknown records that request has no result, and that the origin may accept it until deadline.
func (g *Guard) RecordUnknown(request *frontend.Request, deadline clock.Instant) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if request.Session != nil {
		g.unknownUntil[request.Session] = max(g.unknownUntil[request.Session], deadline)
	}
}

func (g *Guard) advance(now clock.Instant) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.detectPause(now)
	maps.DeleteFunc(g.unknownUntil, func(_ *frontend.Session, deadline clock.Instant) bool { return now >= deadline })
}

func (g *Guard) detectPause(now clock.Instant) {
	if now.Sub(g.advancedAt) > g.requestTimeout {
		g.bufferedUntil = now.Add(g.requestTimeout)
	}
	g.advancedAt = max(g.advancedAt, now)
}
