package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/history"
)

// maxStepDelay is the longest time for which a protocol server's goroutine is descheduled.
const maxStepDelay = 2500 * time.Millisecond

// cacheNode is a running cache node, with the protocol server's side of frontend.Node.
type cacheNode struct {
	*cache.Node
	observer
	*environment
	keys     *keyChooser
	recorder *recorder
	process  *process
	reader   frontend.LocalReader
	session  frontend.Session
	// connection is nil until the first pipeline.
	connection *respConnection
	// calls holds the unfinished calls, by the time at which they were sent.
	calls map[time.Duration]*call
}

// call is an operation in progress.
type call struct {
	history.Operation
	request frontend.Request
	// onFinish, unless it is nil, receives the finished operation.
	onFinish func(*history.Operation)
}

func newCacheNode(f *fleet, p *process) *cacheNode {
	return &cacheNode{environment: f.environment, keys: f.keys, recorder: f.recorder, process: p, calls: map[time.Duration]*call{}, observer: observer{fetches: map[uint64]observedFetch{}}}
}

// runStep runs the next step of a protocol server's goroutine, which may first be
// descheduled. The step waits for a paused process, but not for a stalled event loop.
func (n *cacheNode) runStep(step func()) {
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
	if n.isInjectingFaults() && drawBool(n.random, n.StepDelayShare) {
		n.world.Schedule(n.limitToFaultPhase(drawLogUniform(n.random, 100*time.Microsecond, maxStepDelay)), run)
	} else {
		run()
	}
}

// runAfterPause runs step outside the turns, once the event loop is running.
func (n *cacheNode) runAfterPause(step func()) {
	switch p := n.process; {
	case p.IsKilled():
	case p.pauseCount > 0:
		p.Schedule(0, func() { n.world.Schedule(0, func() { n.runAfterPause(step) }) })
	default:
		step()
	}
}

// sendCall registers c as sent to this node now.
func (n *cacheNode) sendCall(c *call) {
	c.Node, c.Region = history.NodeID(n.process.machine.rank+1), history.RegionID(n.process.machine.rank%n.Regions)
	c.Sent = n.recorder.takeTimestamp()
	c.Scheduled = c.Sent
	n.calls[c.Sent] = c
}

// startCall serves c as a protocol server does: it reads the clock, tries the hit
// path and then submits the request.
func (n *cacheNode) startCall(c *call) {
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
func (n *cacheNode) submitRequests(requests ...*frontend.Request) {
	p := n.process
	for _, request := range requests {
		done, key, isDone := request.Done, parseKey(request.Key), false
		disturbanceCount, wasPaused := p.disturbanceCount, p.pauseCount > 0
		// A request that is submitted late is refused at the next tick.
		deadline := max(request.ReceivedAt.Add(n.RequestTimeout), p.Now().Add(30*time.Millisecond))
		request.Done = func(result frontend.Result) {
			if isDone {
				panic(fmt.Sprintf("%v called Done twice for %v", p.machine, key))
			}
			isDone = true
			if lateness := p.Now().Sub(deadline); lateness > 0 && p.CPU == nil && !wasPaused && p.disturbanceCount == disturbanceCount {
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

func (n *cacheNode) readLocal(receivedAt clock.Instant, key []byte) frontend.Result {
	var results [1]frontend.Result
	n.reader.ReadLocal(receivedAt, [][]byte{key}, results[:])
	return results[0]
}

// probeHitPath reads key on the hit path alone, which is valid in the middle of a turn.
func (n *cacheNode) probeHitPath(key history.Key) {
	c := newRead(key)
	if result := n.readLocal(n.process.Now(), c.request.Key); result.Status == frontend.StatusOK && !n.process.IsKilled() {
		c.Class = history.ClassProbe
		n.sendCall(c)
		n.finishCall(c, &result)
	}
}

// finishCall records the node's answer to c.
func (n *cacheNode) finishCall(c *call, result *frontend.Result) {
	c.setResult(result)
	if c.HasVersion() && !c.Kind.IsWrite() {
		n.checkInvalidations(&c.Operation)
	}
	if result.IsStale && !c.request.AllowsStale {
		n.addViolation("a reply is marked stale although its read cannot carry the mark", n.recorder.formatOperation(&c.Operation))
	}
	n.receiveReply(c)
}

// receiveReply records c, whose outcome is set, as received by its client now.
func (n *cacheNode) receiveReply(c *call) {
	delete(n.calls, c.Sent)
	c.Received = n.recorder.takeTimestamp()
	n.recorder.recordOperation(&c.Operation)
	if c.onFinish != nil {
		c.onFinish(&c.Operation)
	}
}

// abandonCalls ends the calls of a node that has stopped.
func (n *cacheNode) abandonCalls() {
	for _, sent := range slices.Sorted(maps.Keys(n.calls)) {
		n.calls[sent].Outcome = history.OutcomeUnknown
		n.receiveReply(n.calls[sent])
	}
}

func (c *call) setResult(result *frontend.Result) {
	c.Outcome = [...]history.Outcome{
		frontend.StatusOK: history.OutcomeOK, frontend.StatusRefused: history.OutcomeRefused,
		frontend.StatusUnknown: history.OutcomeUnknown, frontend.StatusInvalid: history.OutcomeInvalid,
	}[result.Status]
	c.Version = result.Version
	if c.Outcome != history.OutcomeOK || c.Kind.IsWrite() {
		return
	}
	c.Source = history.ParseSource(result.Source.String())
	if result.Exists {
		c.Digest = history.DigestValue(result.Value)
	}
	if result.IsStale {
		c.Outcome = history.OutcomeStale
	}
}
