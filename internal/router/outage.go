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

// outage is what happens to an operation for which no link is responsive.
type outage struct {
	// expectsLink is true if a link is stalled, or is making its first attempt to connect, or if the first map is due.
	expectsLink bool
	// rejection is zero unless a node has rejected the credentials.
	rejection RejectionError
	reason    string
}

func (o *outage) getCause() error {
	if o.rejection == (RejectionError{}) {
		return nil
	}
	return new(o.rejection)
}

func (m *monitor) describeOutage(s *shard) outage {
	o := outage{expectsLink: m.expectsMap(s), reason: "no cache node is reachable"}
	if m.shardCount > 1 {
		o.reason = "no cache node of the key's shard is reachable"
	}
	var lastError error
	for _, l := range m.links {
		if l.role != roleGateway && l.shard != s {
			continue
		}
		if m.expectsRecovery(l) || l.isStarting() || l.duty == dutyRotating && l.connectError == nil {
			o.expectsLink = true
		}
		if l.connectError == nil {
			continue
		}
		lastError = l.connectError
		if rejection, isRejected := errors.AsType[*native.RejectionError](lastError); isRejected && o.rejection == (RejectionError{}) {
			o.rejection = RejectionError{Node: l.member.Name, Reason: rejection.Line}
		}
	}
	if lastError != nil {
		o.reason += ": " + lastError.Error()
	}
	return o
}

// expectsRecovery reports whether l is stalled and worth waiting for. With several shards
// that wait is short, because it also delays the other keys of a page or a pipeline.
func (m *monitor) expectsRecovery(l *link) bool {
	return l.GetState() == routing.StateStalled && (m.shardCount == 1 || l.role == roleGateway || l.GetSilence(m.now) < flow.LatencyTarget)
}
