package gateway

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/writelink"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/router"
)

const reasonUnknownPredecessor = "an earlier write of this connection has an unknown result and could still overtake this one"

// relay sends writes through the router: all of a sidecar's, and a gateway's while it cannot reach the origin.
// Only one connection to a node keeps an order. So a session's writes in flight all share one, and a write is
// acknowledged only once no earlier one of its connection can still land.
// Its methods, except hasPendingWrite, run in the first dispatcher's turns.
type relay struct {
	dispatcher Dispatcher
	history    *history
	outcomes   *outcomes
	guard      *writelink.Guard
	// heads is nil in a gateway.
	heads *headTracker
	// sessions maps each *frontend.Session with pending writes to its *relaySession.
	sessions sync.Map
	// idleSessions holds those whose last write was acknowledged within the request timeout.
	idleSessions map[*frontend.Session]*relaySession
}

// relaySession holds one connection's pending writes.
type relaySession struct {
	// writes is in the order of completion. That is by deadline, so no result is held past its own.
	writes []*relayedWrite
	// unsent is in the order of arrival.
	unsent []*relayedWrite
	// connection takes the next write. While it is nil, a write goes alone, by any route, and its acknowledgement sets it.
	connection    *router.Connection
	inFlightCount int
	// inFlightDeadline is at or past the deadline of each write in flight.
	inFlightDeadline clock.Instant
	// hasUnknown is true once a write's outcome is unknown.
	hasUnknown bool
	// roundTrip is the duration of the latest acknowledged write.
	roundTrip time.Duration
	// idleSince is when writes last became empty.
	idleSince clock.Instant
}

type relayedWrite struct {
	router.Operation
	relay   *relay
	session *relaySession
	request *frontend.Request
	sentAt  clock.Instant
	// priorLogID is the history's at that time, in a sidecar.
	priorLogID keyspace.LogID
	// isInSubmit is true while the router's Submit runs for this write.
	isInSubmit bool
	// result has StatusPending until the outcome.
	result frontend.Result
}

func newRelay(options *ProxyOptions, h *history, o *outcomes, guard *writelink.Guard) *relay {
	return &relay{dispatcher: options.Dispatchers[0], history: h, outcomes: o, guard: guard, idleSessions: map[*frontend.Session]*relaySession{}}
}

func (r *relay) hasPendingWrites() bool {
	for range r.sessions.Range {
		return true
	}
	return false
}

func (r *relay) hasPendingWrite(session *frontend.Session) bool {
	_, isPending := r.sessions.Load(session)
	return isPending
}

// openSession resumes an idle session for a write that was received before it became idle. A RESP
// server withholds such writes behind a read, and selecting a connection again would cost them a round trip.
func (r *relay) openSession(request *frontend.Request) *relaySession {
	session := r.idleSessions[request.Session]
	delete(r.idleSessions, request.Session)
	if session == nil || request.ReceivedAt >= session.idleSince {
		session = new(relaySession)
	}
	stored, _ := r.sessions.LoadOrStore(request.Session, session)
	return stored.(*relaySession)
}

func (r *relay) closeSession(now clock.Instant, key *frontend.Session, session *relaySession) {
	r.sessions.Delete(key)
	if session.connection != nil && !session.hasUnknown {
		session.idleSince, r.idleSessions[key] = now, session
	}
}

func (r *relay) expireIdleSessions(now clock.Instant) {
	maps.DeleteFunc(r.idleSessions, func(_ *frontend.Session, s *relaySession) bool { return now.Sub(s.idleSince) >= r.outcomes.timeout })
}

func (r *relay) startWrite(now clock.Instant, request *frontend.Request) {
	session := r.openSession(request)
	w := &relayedWrite{relay: r, session: session, request: request}
	index := len(session.writes)
	for index > 0 && r.outcomes.getDeadline(session.writes[index-1].request) > r.outcomes.getDeadline(request) {
		index--
	}
	session.writes = slices.Insert(session.writes, index, w)
	if !w.refuseIfExpiring(now) {
		session.unsent = append(session.unsent, w)
		session.sendWrites(now)
	}
}

func (s *relaySession) isBlocked() bool { return s.connection == nil && s.inFlightCount > 0 }

// sendWrites is reentrant, because the router can refuse a write within Submit.
func (s *relaySession) sendWrites(now clock.Instant) {
	previousDeadline := s.inFlightDeadline
	for len(s.unsent) > 0 && !s.isBlocked() {
		w := s.unsent[0]
		s.unsent[0], s.unsent = nil, s.unsent[1:]
		w.send(now)
	}
	if s.inFlightDeadline > previousDeadline {
		s.unsent = slices.DeleteFunc(s.unsent, func(w *relayedWrite) bool { return w.refuseIfExpiring(now) })
	}
}

// refuseIfExpiring refuses an unsent write that could wait past its deadline, and reports whether it did.
func (w *relayedWrite) refuseIfExpiring(now clock.Instant) bool {
	isExpiring := w.session.isBlocked() && w.relay.outcomes.getDeadline(w.request) < w.session.inFlightDeadline
	if isExpiring {
		w.refuseUnsent(now, frontend.RefusalOverloaded, reasonOverloaded)
	}
	return isExpiring
}

func (w *relayedWrite) refuseUnsent(now clock.Instant, code frontend.RefusalCode, reason string) {
	w.result = makeRefusal(code, reason, w.request.ReceivedAt)
	w.relay.completeWrites(now, w.session)
}

func (w *relayedWrite) send(now clock.Instant) {
	request, session, deadline := w.request, w.session, w.relay.outcomes.getDeadline(w.request)
	switch refusal := w.relay.guard.CheckWrite(now, request); {
	case now.Add(w.session.roundTrip*3/2) >= deadline: // It would probably end as unknown.
		w.refuseUnsent(now, frontend.RefusalOverloaded, reasonOverloaded)
	case refusal != nil:
		w.refuseUnsent(now, refusal.Code, refusal.Reason)
	default:
		session.inFlightCount++
		w.sentAt, session.inFlightDeadline = now, max(session.inFlightDeadline, deadline)
		w.Operation = router.Operation{Kind: request.Operation, Key: request.Key, Value: request.Value, Deadline: deadline, Handler: w, Connection: session.connection}
		w.ReturnsState, w.Condition = request.ReturnsState, request.Condition
		if h := w.relay.history; w.relay.heads != nil {
			w.priorLogID = h.getFloor(h.identifyKey(request.Key)).LogID
		}
		w.isInSubmit = true
		w.relay.dispatcher.Submit(now, &w.Operation)
		w.isInSubmit = false
	}
}

// HandleOutcome implements router.Handler.
func (w *relayedWrite) HandleOutcome(outcome *router.Outcome) {
	r, session, now := w.relay, w.session, w.relay.dispatcher.GetNow()
	if w.isInSubmit && w.Connection != nil && outcome.Code == frontend.RefusalNoRoute {
		w.requeue(now)
		return
	}
	if w.result = outcome.Result; outcome.Status == frontend.StatusUnknown {
		session.hasUnknown = true
		// A node before native.Version3 starts the timeout when it reads the write, which a pause can delay by another timeout.
		r.guard.RecordUnknown(w.request, r.outcomes.getDeadline(w.request).Add(r.outcomes.timeout))
	}
	if outcome.Status == frontend.StatusOK {
		w.result.Value = bytes.Clone(outcome.Value)
		if r.heads != nil {
			r.heads.observeHead(r.history.identifyKey(w.Key), w.priorLogID, keyspace.Offset{LogID: outcome.Evidence.LogID, Index: unknownHeadIndex})
		}
		session.roundTrip = now.Sub(w.sentAt)
		if w.Connection == nil {
			session.connection = outcome.Connection
		}
	} else if outcome.Status != frontend.StatusInvalid {
		session.connection = nil
	}
	session.endFlight()
	r.completeWrites(now, session)
	session.sendWrites(now)
}

func (s *relaySession) endFlight() {
	if s.inFlightCount--; s.inFlightCount == 0 {
		s.inFlightDeadline = 0
	}
}

// requeue takes back a write whose session's connection has stalled, before any later one has been sent.
// It then waits for the writes in flight, and takes any route.
func (w *relayedWrite) requeue(now clock.Instant) {
	w.session.connection = nil
	if w.session.endFlight(); !w.refuseIfExpiring(now) {
		w.session.unsent = slices.Insert(w.session.unsent, 0, w)
	}
}

// completeWrites returns the results that no write without an outcome precedes.
func (r *relay) completeWrites(now clock.Instant, session *relaySession) {
	for len(session.writes) > 0 && session.writes[0].result.Status != frontend.StatusPending {
		w := session.writes[0]
		if session.writes[0], session.writes = nil, session.writes[1:]; len(session.writes) == 0 {
			r.closeSession(now, w.request.Session, session)
		}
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
