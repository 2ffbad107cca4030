package gateway

import (
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/writelink"
	"example.com/lodestar/internal/router"
)

const reasonUnknownPredecessor = "an earlier write of this connection has an unknown result and could still overtake this one"

// relay sends writes through cache nodes, of any region, while the gateway cannot reach the origin.
// The router keeps no order. So a connection's writes with one getOrderKey go one at a time, and a write is
// acknowledged only once no earlier one of its connection can still land.
// Its methods, except hasPendingWrite, run in the router's turns.
type relay struct {
	router   Router
	history  *history
	outcomes *outcomes
	guard    *writelink.Guard
	// sessions maps each *frontend.Session with pending writes to its *relaySession.
	sessions sync.Map
}

// relaySession holds one connection's pending writes.
type relaySession struct {
	// writes is in the order of completion. That is by deadline, so no result is held past its own.
	writes []*relayedWrite
	// lastWrites holds each order key's last write without a result.
	lastWrites map[string]*relayedWrite
	// hasUnknown is true once a write has completed as unknown.
	hasUnknown bool
	// roundTrip is the duration of the latest acknowledged write.
	roundTrip time.Duration
}

type relayedWrite struct {
	router.Operation
	relay   *relay
	session *relaySession
	request *frontend.Request
	sentAt  clock.Instant
	// result has StatusPending until the outcome.
	result frontend.Result
	// successor is the next write of the order key, which waits for the outcome.
	successor *relayedWrite
}

// getOrderKey is equal for those writes of a session that must apply in order.
func getOrderKey(request *frontend.Request) string {
	if request.IsOrdered {
		return ""
	}
	return string(request.Key)
}

func (r *relay) hasPendingWrite(session *frontend.Session) bool {
	_, isPending := r.sessions.Load(session)
	return isPending
}

func (r *relay) startWrite(now clock.Instant, request *frontend.Request) {
	stored, _ := r.sessions.LoadOrStore(request.Session, &relaySession{lastWrites: map[string]*relayedWrite{}})
	session := stored.(*relaySession)
	predecessor := session.lastWrites[getOrderKey(request)]
	if predecessor != nil && r.outcomes.getDeadline(predecessor.request) > r.outcomes.getDeadline(request) {
		// It would expire while it waits for its predecessor.
		r.outcomes.refuse(request, frontend.RefusalOverloaded, reasonOverloaded)
		return
	}
	w := &relayedWrite{relay: r, session: session, request: request}
	index := len(session.writes)
	for index > 0 && r.outcomes.getDeadline(session.writes[index-1].request) > r.outcomes.getDeadline(request) {
		index--
	}
	session.writes, session.lastWrites[getOrderKey(request)] = slices.Insert(session.writes, index, w), w
	if predecessor != nil {
		predecessor.successor = w
		return
	}
	w.send(now)
}

func (w *relayedWrite) send(now clock.Instant) {
	request, deadline := w.request, w.relay.outcomes.getDeadline(w.request)
	switch refusal := w.relay.guard.CheckWrite(now, request); {
	case now.Add(w.session.roundTrip*3/2) >= deadline: // It would probably end as unknown.
		w.HandleOutcome(&router.Outcome{Result: makeRefusal(frontend.RefusalOverloaded, reasonOverloaded, request.ReceivedAt)})
	case refusal != nil:
		w.HandleOutcome(&router.Outcome{Result: makeRefusal(refusal.Code, refusal.Reason, request.ReceivedAt)})
	default:
		w.sentAt = now
		w.Operation = router.Operation{Kind: request.Operation, Key: request.Key, Value: request.Value, Deadline: deadline, Handler: w}
		w.relay.router.Submit(now, &w.Operation)
	}
}

// HandleOutcome implements router.Handler.
func (w *relayedWrite) HandleOutcome(outcome *router.Outcome) {
	r, now := w.relay, w.relay.router.GetNow()
	if w.result = outcome.Result; outcome.Status == frontend.StatusUnknown {
		// A node before native.Version3 starts the timeout when it reads the write, which a pause can delay by another timeout.
		r.guard.RecordUnknown(w.request, r.outcomes.getDeadline(w.request).Add(r.outcomes.timeout))
	}
	if outcome.Status == frontend.StatusOK {
		w.session.roundTrip = now.Sub(w.sentAt)
	}
	if w.successor == nil {
		delete(w.session.lastWrites, getOrderKey(w.request))
	}
	r.completeWrites(now, w.session)
	if w.successor != nil {
		w.successor.send(now)
	}
}

// completeWrites returns the results that no write without an outcome precedes.
func (r *relay) completeWrites(now clock.Instant, session *relaySession) {
	for len(session.writes) > 0 && session.writes[0].result.Status != frontend.StatusPending {
		w := session.writes[0]
		if session.writes[0], session.writes = nil, session.writes[1:]; len(session.writes) == 0 {
			r.sessions.Delete(w.request.Session)
		}
		session.hasUnknown = session.hasUnknown || w.result.Status == frontend.StatusUnknown
		switch {
		case w.result.Status != frontend.StatusOK:
			r.outcomes.complete(w.request, &w.result)
		case session.hasUnknown:
			r.outcomes.complete(w.request, &frontend.Result{Status: frontend.StatusUnknown, Reason: reasonUnknownPredecessor})
		default:
			acknowledgeWrite(now, r.history, r.outcomes, &acknowledgement{Write: writelink.Write{Request: w.request}, result: w.result})
		}
	}
}
