package changelog

import (
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// GetStatus implements status.Reporter.
func (r *Replica) GetStatus(needsPlacement bool) status.Process {
	process := status.NewProcess(pki.RoleLog, r.CheckReady(), r.isDraining)
	process.Log = &status.Log{
		ReplicaIndex: r.options.ReplicaIndex, IsLeader: r.isServingLeader(), IsVoter: r.isVoter(), IsSpare: r.isSpare(r.options.ReplicaIndex),
		Term: r.storage.CurrentTerm, Head: uint64(r.storage.Applied.Head), TrimPoint: uint64(r.storage.Base.Head),
		RetainedBytes: r.storage.RetainedBytes, Subscriptions: r.countSubscriptions(),
	}
	if r.isServingLeader() {
		process.Log.ContestedNames = r.leadership.controller.ListContestedNames(r.env.Now())
	}
	for _, p := range r.peers {
		process.Log.Peers = append(process.Log.Peers, status.LogPeer{
			ReplicaIndex: p.rank, RPCAddr: r.options.Replicas[p.rank].HostPort, IsResponsive: p.isResponsive(), IsOutsideQuorum: !r.getRequiredRanks().contains(p.rank),
		})
	}
	if committed := new(placement.Map); needsPlacement && r.storage.Applied.MapEpoch > 0 && wire.Decode(r.storage.Applied.EncodedMap, committed) == nil {
		process.Placement = status.NewPlacement(committed)
		oldest := r.env.Now().Add(-r.options.FailureGrace)
		process.Placement.Gateways, process.Placement.LostGateways = r.gateways.listMembers(oldest), r.gateways.listLostMembers(oldest)
	}
	return process
}
