package router

import (
	"errors"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/network/routing"
)

// RejectionError reports that a node has rejected the credentials.
type RejectionError struct{ Node, Reason string }

func (e *RejectionError) Error() string { return e.Reason }

// outage is what happens to an operation for which no link is responsive. It is
// computed once per tick or change of a link, because a scan of all links per operation
// would take longer than operations take to arrive.
type outage struct {
	isCurrent bool
	// expectsLink is true if a link is stalled, or is making its first attempt to connect, or if the first map is due.
	expectsLink bool
	// cause is a *RejectionError, or nil.
	cause  error
	reason string
}

func (r *Router) invalidateOutages() {
	for _, s := range r.shards {
		s.outage.isCurrent = false
	}
}

func (r *Router) getOutage(s *shard) *outage {
	o := &s.outage
	if o.isCurrent {
		return o
	}
	*o = outage{isCurrent: true, expectsLink: r.expectsMap(s), reason: "no cache node is reachable"}
	if r.shardCount > 1 {
		o.reason = "no cache node of the key's shard is reachable"
	}
	var lastError error
	for _, l := range r.links {
		if l.role != roleGateway && l.shard != s {
			continue
		}
		if r.expectsRecovery(l) || l.isStarting() || l.duty == dutyRotating && l.connectError == nil {
			o.expectsLink = true
		}
		if l.connectError == nil {
			continue
		}
		lastError = l.connectError
		if rejection, isRejected := errors.AsType[*native.RejectionError](lastError); isRejected && o.cause == nil {
			o.cause = &RejectionError{Node: l.member.Name, Reason: rejection.Line}
		}
	}
	if lastError != nil {
		o.reason += ": " + lastError.Error()
	}
	return o
}

// expectsRecovery reports whether l is stalled and worth waiting for. With several shards
// that wait is short, because it also delays the other keys of a page or a pipeline.
func (r *Router) expectsRecovery(l *link) bool {
	return l.GetState() == routing.StateStalled && (r.shardCount == 1 || l.role == roleGateway || l.GetSilence(r.now) < flow.LatencyTarget)
}
