package sim

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/history"
)

// maxStepDelay is the longest time for which a protocol server's goroutine is descheduled.
const maxStepDelay = 2500 * time.Millisecond

// server is a running cache node or gateway, with the protocol server's side of frontend.Node.
type server struct {
	frontend.Node
	*caller
	keys    *keyChooser
	reader  frontend.LocalReader
	session frontend.Session
	fills   observedFills
	// connection is nil until the first pipeline.
	connection *respConnection
}

func (f *fleet) newServer(p *process) *server {
	p.server = &server{caller: f.newCaller(p), keys: f.keys, fills: observedFills{}}
	return p.server
}

// runStep runs the next step of a protocol server's goroutine, which may first be
// descheduled. The step waits for a paused process, but not for a stalled event loop.
func (n *server) runStep(step func()) { n.runStepWithDelayShare(n.StepDelayShare, step) }

func (n *server) runStepWithDelayShare(delayShare float64, step func()) {
	p := n.process
	run := func() {
		switch {
		case p.IsKilled():
		case p.pauseCount > p.stallCount:
			n.runAfterPause(step)
		default:
			step()
		}
	}
	if n.isInjectingFaults() && drawBool(n.random, delayShare) {
		n.world.Schedule(n.limitToFaultPhase(drawLogUniform(n.random, 100*time.Microsecond, maxStepDelay)), run)
	} else {
		run()
	}
}

// runAfterPause runs step outside the turns, once the event loop is running.
func (n *server) runAfterPause(step func()) {
	switch p := n.process; {
	case p.IsKilled():
	case p.pauseCount > 0:
		p.Schedule(0, func() { n.world.Schedule(0, func() { n.runAfterPause(step) }) })
	default:
		step()
	}
}

// startCall serves c as a protocol server does: it reads the clock, tries the hit
// path and then submits the request.
func (n *server) startCall(c *call) {
	n.sendCall(c)
	submit := func() {
		c.request.Session = &n.session
		c.request.Done = func(result frontend.Result) { n.finishCall(c, &result) }
		n.submitRequests(&c.request)
	}
	n.runStep(func() {
		c.request.ReceivedAt = n.process.Now()
		n.runStep(func() {
			if c.Kind == history.KindGet {
				if result := n.readLocal(c.request.ReceivedAt, c.request.Key); result.Status == frontend.StatusOK && result.Version >= c.MinVersion {
					n.finishCall(c, &result)
					return
				}
			}
			n.runStep(submit)
		})
	})
}

// submitRequests is Submit, with checks of the contract of Done.
func (n *server) submitRequests(requests ...*frontend.Request) {
	p := n.process
	for _, request := range requests {
		done, key, isDone := request.Done, parseKey(request.Key), false
		faultCount, wasPaused := p.faultCount, p.pauseCount > 0
		// A request that is submitted late is refused at the next tick.
		deadline := max(request.ReceivedAt.Add(n.RequestTimeout), p.Now().Add(30*time.Millisecond))
		request.Done = func(result frontend.Result) {
			if isDone {
				panic(fmt.Sprintf("%v called Done twice for %v", p.machine, key))
			}
			isDone = true
			if lateness := p.Now().Sub(deadline); lateness > 0 && p.CPU == nil && !wasPaused && p.faultCount == faultCount {
				n.addViolation(fmt.Sprintf("%v answered a request for %v %v after its timeout: %+v", p.machine, key, lateness, result))
			}
			done(result)
			// The client may read again before the turn has ended.
			if result.Status == frontend.StatusOK && drawBool(n.random, 0.3) {
				n.probeHitPath(key)
			}
		}
	}
	n.Submit(requests...)
}

func (n *server) readLocal(receivedAt clock.Instant, key []byte) frontend.Result {
	var results [1]frontend.Result
	n.reader.ReadLocal(receivedAt, [][]byte{key}, results[:])
	return results[0]
}

// probeHitPath reads key on the hit path alone, which is valid in the middle of a turn.
func (n *server) probeHitPath(key history.Key) {
	c := newRead(key)
	if result := n.readLocal(n.process.Now(), c.request.Key); result.Status == frontend.StatusOK && !n.process.IsKilled() {
		c.Class = history.ClassProbe
		n.sendCall(c)
		n.finishCall(c, &result)
	}
}
