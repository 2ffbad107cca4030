package admission

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/status"
)

// explainTimeout is the timeout of the explained fetch: a node's default.
const explainTimeout = time.Second

// ExplainKey describes what the server would do with a fetch of one waiter. It
// runs in a turn, uses no permit and adds no demand.
func (s *Server) ExplainKey(request *status.ExplainRequest) status.Step {
	fetch := &wire.Fetch{Mode: wire.FetchOrigin, Key: request.Key, Region: request.Region, Timeout: explainTimeout}
	fetch.Required.LogID = s.session.logID
	if found := s.findKeptResult(fetch); found != nil {
		return status.Step{Action: status.ActionServe, Reason: fmt.Sprintf("it has just read version %d, and keeps the result", found.reply.Version)}
	}
	demand := max(s.demand.AddReads(keyspace.HashKey(fetch.Key), 0)+1, 1)
	switch plan := s.planFetch(fetch, getDemandLevel(demand), 0); {
	case plan.isRefused && plan.cause.isServerSpecific():
		return status.Step{Action: status.ActionDecline, Reason: refusals[plan.cause].reason}
	case plan.isRefused:
		return status.Step{Action: status.ActionRefuse, Reason: refusals[plan.cause].reason}
	case s.isSuspended():
		return status.Step{Action: status.ActionWait, Reason: "the origin is restarting"}
	case plan.lease != nil:
		return status.Step{Action: status.ActionReadOrigin, Reason: "it shares a read of the key that is already pending"}
	default:
		return status.Step{Action: status.ActionReadOrigin, Reason: fmt.Sprintf("it has %d permits, and %d keys are queued", s.permits.heldCount, s.queue.root.leaseCount)}
	}
}
