package fill

import (
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/status"
)

// TraceRoute follows one round of a fill that is never registered, with the other processes' answers from request.
func (m *Manager) TraceRoute(isResident bool, request *status.ExplainRequest) (steps []status.Step) {
	f := &Fill{key: request.Key, hash: keyspace.HashKey(request.Key), partition: m.locateKey(request.Key), startedAt: m.env.Now(), demand: demand{isForwarded: request.IsForwarded}}
	for {
		switch next := m.planStep(f, isResident); next.kind {
		case stepForward:
			return append(steps, status.Step{Action: status.ActionForward, Target: m.options.Topology.GetPeerName(next.target), Reason: "that node owns the key in this region"})
		case stepRelay:
			return append(steps, status.Step{Action: status.ActionForward, Target: m.options.Topology.GetPeerName(next.target), Reason: "this node reaches no admission server"})
		case stepLookUpNearest, stepLookUpAll:
			name := m.options.Topology.GetPeerName(next.target)
			lookup := findLookupStatus(request.Lookups[name])
			steps = append(steps, status.Step{Action: status.ActionLookUp, Target: name, Reason: "it answers " + string(status.Lookups[lookup])})
			if lookup == wire.FetchHit {
				return append(steps, status.Step{Action: status.ActionServe, Reason: "the fresh value comes from " + name})
			}
			f.route.asked = append(f.route.asked, next.target)
			f.route.recordLookup(lookup)
		case stepFetchFromOrigin:
			address := next.target.Link.GetAddress().HostPort
			if !slices.Contains(request.Declined, address) || !m.skipAdmission(f, next.target) {
				return append(steps, status.Step{Action: status.ActionAskAdmission, Target: address, Reason: "no reachable owner has a fresh value"})
			}
		case stepRestartRound:
			return append(steps, status.Step{Action: status.ActionWait, Reason: next.reason})
		case stepRefuse:
			return append(steps, status.Step{Action: status.ActionRefuse, Reason: next.reason})
		}
	}
}

func findLookupStatus(name status.Lookup) wire.FetchStatus {
	for lookup, lookupName := range status.Lookups {
		if lookupName == name {
			return lookup
		}
	}
	return wire.FetchMiss
}
