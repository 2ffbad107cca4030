package cache

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/admin/status"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

// ExplainKey describes what a plain read would do now. It runs in a turn. It asks
// the read path's own functions, with a fill that is never registered and a
// connection that leads nowhere, so it sends and installs nothing.
func (n *Node) ExplainKey(request *status.ExplainRequest) status.KeyView {
	now, key := n.env.Now(), request.Key
	f := &fill{key: key, hash: keyspace.HashKey(key), partition: n.locateKey(key), demand: demand{isForwarded: request.IsForwarded}}
	view := n.describePartition(f.partition)
	view.Slot, view.Lookup = int(keyspace.GetSlot(key)), status.Lookups[wire.FetchMiss]
	if !n.isStarted {
		view.Steps = []status.Step{{Action: status.ActionWait, Reason: reasonStarting}}
		return view
	}
	local, isResident := n.observeLocal(f.partition, f.hash, key)
	if isResident {
		view.Entry = &status.Entry{Version: uint64(local.Version), Exists: local.Kind == keyspace.KindValue, ValueBytes: len(local.Value)}
		view.AllowsStale = n.canServeStale(&local, now)
	}
	recorder := new(replyRecorder)
	w := waiter{receivedAt: now, deadline: now, conn: recorder}
	lookup, _ := n.classifyLookup(&w, key)
	if view.Lookup = status.Lookups[lookup]; n.answerFromMemory(&w, key, 0) {
		reason := fmt.Sprintf("version %d is in memory, and was current %v ago", recorder.version, recorder.age.Round(time.Millisecond))
		if isResident && local.Version == 0 {
			reason = "the key is known to be absent, and has never been written"
		}
		view.Steps = []status.Step{{Action: status.ActionServe, Reason: reason}}
	} else {
		view.Steps = n.traceRoute(f, isResident, request)
	}
	return view
}

// traceRoute follows one round of f, with the other processes' answers from request.
func (n *Node) traceRoute(f *fill, isResident bool, request *status.ExplainRequest) (steps []status.Step) {
	for {
		switch next := n.planStep(f, isResident); next.kind {
		case stepForward:
			return append(steps, status.Step{Action: status.ActionForward, Target: n.getPeerName(next.target), Reason: "that node owns the key in this region"})
		case stepLookUpNearest, stepLookUpAll:
			name := n.getPeerName(next.target)
			lookup := findLookupStatus(request.Lookups[name])
			steps = append(steps, status.Step{Action: status.ActionLookUp, Target: name, Reason: "it answers " + string(status.Lookups[lookup])})
			if lookup == wire.FetchHit {
				return append(steps, status.Step{Action: status.ActionServe, Reason: "the fresh value comes from " + name})
			}
			f.route.asked = append(f.route.asked, next.target)
			f.route.recordLookup(lookup)
		case stepFetchFromOrigin:
			address := next.target.link.GetAddress().HostPort
			if !slices.Contains(request.Declined, address) || !n.skipAdmission(f, next.target) {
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

func (n *Node) getPeerName(target *peer) string {
	return n.GetPlacement().Nodes[slices.Index(n.membership.peers, target)].Name
}

func (n *Node) describePartition(p *partition) status.KeyView {
	view := status.KeyView{Partition: int(p.id), Owners: map[string]string{}, Successors: map[string]string{}}
	switch {
	case p.state == stateUnfollowed:
		view.PartitionState = "unfollowed"
	case p.isRestoring():
		view.PartitionState = "restoring"
	case p.isWarm:
		view.PartitionState = "warm"
	default:
		view.PartitionState = "warming"
	}
	if proof := p.getProof(); proof != clock.Never {
		view.ProofAgeSeconds = new(n.env.Now().Sub(proof).Seconds())
	}
	if current := n.GetPlacement(); current != nil {
		for _, region := range current.Regions {
			if owner := region.Owners[p.id]; owner != placement.NoNode {
				view.Owners[region.Name] = current.Nodes[owner].Name
			}
			if successor := region.Successors[p.id]; successor != placement.NoNode {
				view.Successors[region.Name] = current.Nodes[successor].Name
			}
		}
	}
	return view
}

// replyRecorder is an rpc.Conn that keeps the evidence of a FetchReply.
type replyRecorder struct {
	version keyspace.Version
	age     time.Duration
}

var _ rpc.Conn = (*replyRecorder)(nil)

func (r *replyRecorder) Send(message wire.Message) {
	if reply, isReply := message.(*wire.FetchReply); isReply {
		r.version, r.age = reply.Version, reply.Evidence.Age
	}
}

func (*replyRecorder) GetBufferedBytes() int { return 0 }

func (*replyRecorder) GetVersion() wire.Version { return wire.LatestVersion }

func (*replyRecorder) Close() {}
