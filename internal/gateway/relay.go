package gateway

import (
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/writelink"
	"example.com/lodestar/internal/router"
)

// relay sends writes through cache nodes, of any region, while the gateway cannot reach the
// origin. The router keeps no order, so a connection's writes of one key go one at a time.
// Its methods run in the router's turns.
type relay struct {
	router   Router
	history  *history
	outcomes *outcomes
	guard    *writelink.Guard
	queues   map[relayKey]*relayQueue
	// pendingCount is also read outside the router's turns.
	pendingCount atomic.Int64
}

type relayKey struct {
	session *frontend.Session
	key     string
}

func makeRelayKey(request *frontend.Request) relayKey {
	return relayKey{request.Session, string(request.Key)}
}

// relayQueue holds the writes of one relayKey. The router has the first.
type relayQueue struct {
	router.Operation
	relay    *relay
	key      relayKey
	requests []*frontend.Request
}

func (r *relay) hasPredecessor(request *frontend.Request) bool {
	return r.queues[makeRelayKey(request)] != nil
}

func (r *relay) startWrite(now clock.Instant, request *frontend.Request) {
	r.pendingCount.Add(1)
	key := makeRelayKey(request)
	if queue := r.queues[key]; queue != nil {
		queue.addRequest(request)
		return
	}
	queue := &relayQueue{relay: r, key: key, requests: []*frontend.Request{request}}
	r.queues[key] = queue
	queue.sendFirst(now)
}

func (q *relayQueue) sendFirst(now clock.Instant) {
	request := q.requests[0]
	if refusal := q.relay.guard.CheckWrite(now, request); refusal != nil {
		q.HandleOutcome(&router.Outcome{Result: makeRefusal(refusal.Code, refusal.Reason, request.ReceivedAt)})
		return
	}
	q.Operation = router.Operation{Kind: request.Operation, Key: request.Key, Value: request.Value, Deadline: q.relay.outcomes.getDeadline(request), Handler: q}
	q.relay.router.Submit(now, &q.Operation)
}

// HandleOutcome implements router.Handler.
func (q *relayQueue) HandleOutcome(outcome *router.Outcome) {
	r, request := q.relay, q.takeFirst()
	now := r.router.GetNow()
	if outcome.Status == frontend.StatusUnknown {
		// The node's timeout starts when it reads the write, which a pause can delay by another timeout.
		r.guard.RecordUnknown(request, r.outcomes.getDeadline(request).Add(r.outcomes.timeout))
	}
	if outcome.Status == frontend.StatusOK {
		acknowledgeWrite(now, r.history, r.outcomes, &acknowledgement{Write: writelink.Write{Request: request}, result: outcome.Result})
	} else {
		r.outcomes.complete(request, &outcome.Result)
	}
	for len(q.requests) > 0 && now >= r.outcomes.getDeadline(q.requests[0]) {
		r.outcomes.refuse(q.takeFirst(), frontend.RefusalOverloaded, reasonOverloaded)
	}
	if len(q.requests) == 0 {
		delete(r.queues, q.key)
		return
	}
	q.sendFirst(now)
}

func (q *relayQueue) takeFirst() *frontend.Request {
	first := q.requests[0]
	q.requests = q.requests[1:]
	q.relay.pendingCount.Add(-1)
	return first
}

// addRequest refuses a write that would expire while it waits for its predecessor.
func (q *relayQueue) addRequest(request *frontend.Request) {
	o := q.relay.outcomes
	if o.getDeadline(q.requests[len(q.requests)-1]) > o.getDeadline(request) {
		q.relay.pendingCount.Add(-1)
		o.refuse(request, frontend.RefusalOverloaded, reasonOverloaded)
		return
	}
	q.requests = append(q.requests, request)
}
