package router

import (
	"errors"

	"example.com/lodestar/internal/frontend/native"
)

// RejectionError reports that a node has rejected the credentials.
type RejectionError struct{ Node, Reason string }

func (e *RejectionError) Error() string { return e.Reason }

// outage is what happens to an operation for which no link is responsive. It is
// computed once per change of a link, because a scan of all links per operation
// would take longer than operations take to arrive.
type outage struct {
	isCurrent bool
	// expectsLink is true if a link is stalled, or is making its first attempt to connect.
	expectsLink bool
	// cause is a *RejectionError, or nil.
	cause  error
	reason string
}

func (r *Router) getOutage() *outage {
	if r.outage.isCurrent {
		return &r.outage
	}
	r.outage = outage{isCurrent: true, reason: "no cache node is reachable"}
	var lastError error
	for _, l := range r.links {
		if l.role == roleSeed {
			continue
		}
		if l.state == stateStalled || l.isStarting() || l.duty == dutyRotating && l.connectError == nil {
			r.outage.expectsLink = true
		}
		if l.connectError == nil {
			continue
		}
		lastError = l.connectError
		if rejection, isRejected := errors.AsType[*native.RejectionError](lastError); isRejected && r.outage.cause == nil {
			r.outage.cause = &RejectionError{Node: l.member.Name, Reason: rejection.Line}
		}
	}
	if lastError != nil {
		r.outage.reason += ": " + lastError.Error()
	}
	return &r.outage
}
