package cache

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/status"
)

// ExplainKey describes what a plain read would do now. It runs in a turn. It asks
// the read path's own functions, with a fill that is never registered and a
// connection that leads nowhere, so it sends and installs nothing.
func (n *Node) ExplainKey(request *status.ExplainRequest) status.KeyView {
	now, key := n.env.Now(), request.Key
	p := n.partitions.locateKey(key)
	view := n.describePartition(p, key)
	view.Slot, view.Lookup = int(keyspace.GetSlot(key)), status.Lookups[wire.FetchMiss]
	if !n.isStarted {
		view.Steps = []status.Step{{Action: status.ActionWait, Reason: fill.ReasonStarting}}
		return view
	}
	local, isResident := n.partitions.ObserveLocal(p, keyspace.HashKey(key), key)
	if isResident {
		view.Entry = &status.Entry{Version: uint64(local.Version), Exists: local.Kind == keyspace.KindValue, ValueBytes: len(local.Value)}
		view.AllowsStale = n.responder.canServeStale(&local, now)
	}
	recorder := new(replyRecorder)
	w := fill.Waiter{ReceivedAt: now, Deadline: now, MinValidAt: n.env.GetStepDetector().GetSteppedAt(), Conn: recorder}
	lookup, _ := n.server.classifyLookup(&w, key)
	if view.Lookup = status.Lookups[lookup]; n.reads.answerFromMemory(&w, key, 0) {
		reason := fmt.Sprintf("version %d is in memory, and was current %v ago", recorder.version, recorder.age.Round(time.Millisecond))
		if isResident && local.Version == 0 {
			reason = "the key is known to be absent, and has never been written"
		}
		view.Steps = []status.Step{{Action: status.ActionServe, Reason: reason}}
	} else {
		view.Steps = n.fills.TraceRoute(isResident, request)
	}
	return view
}

func (n *Node) describePartition(p *coverage.Partition, key []byte) status.KeyView {
	view := status.KeyView{Partition: int(p.ID), Owners: map[string]string{}, Successors: map[string]string{}}
	switch {
	case p.GetState() == coverage.StateUnfollowed:
		view.PartitionState = "unfollowed"
	case p.IsRestoring():
		view.PartitionState = "restoring"
	case p.IsWarm:
		view.PartitionState = "warm"
	default:
		view.PartitionState = "warming"
	}
	if proof := p.GetKeyProof(key); proof != clock.Never {
		view.ProofAgeSeconds = new(n.env.Now().Sub(proof).Seconds())
	}
	if current := n.GetPlacement(); current != nil {
		for _, region := range current.Regions {
			if owner := region.Owners[p.ID]; owner != placement.NoNode {
				view.Owners[region.Name] = current.Nodes[owner].Name
			}
			if successor := region.Successors[p.ID]; successor != placement.NoNode {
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
