package changelog

import (
	"example.com/lodestar/internal/admin/status"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/security/pki"
)

// GetStatus implements status.Reporter.
func (r *Replica) GetStatus(needsPlacement bool) status.Process {
	process := status.NewProcess(pki.RoleLog, r.CheckReady(), r.isDraining)
	process.Log = &status.Log{
		ReplicaIndex: r.options.ReplicaIndex, IsLeader: r.isServingLeader(), IsVoter: r.isVoter(),
		Term: r.storage.term, Head: uint64(r.storage.applied.head), TrimPoint: uint64(r.storage.base.head),
		RetainedBytes: r.storage.retainedBytes, Subscriptions: len(r.subscriptions),
	}
	for _, p := range r.peers {
		process.Log.Peers = append(process.Log.Peers, status.LogPeer{ReplicaIndex: p.rank, RPCAddr: r.options.Replicas[p.rank].HostPort, IsResponsive: p.isResponsive()})
	}
	if committed := new(placement.Map); needsPlacement && r.storage.applied.mapEpoch > 0 && wire.Decode(r.storage.applied.encodedMap, committed) == nil {
		process.Placement = status.NewPlacement(committed)
		process.Placement.Gateways = r.gateways.listMembers(r.env.Now().Add(-r.options.FailureGrace))
	}
	return process
}
