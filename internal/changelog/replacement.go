package changelog

import (
	"fmt"
	"slices"
	"strings"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// SetLogReplicas replaces the addresses of Options.Replicas with as many others.
// A replica at a new address joins as one with an empty disk does, and the one at
// the old address is no longer heard (I8).
func (r *raftDriver) SetLogReplicas(addresses []rpc.Address) error {
	if own := r.options.Replicas[r.options.ReplicaIndex]; addresses[r.options.ReplicaIndex] != own {
		return fmt.Errorf("this replica runs at %v, and cannot move to %v: stop it instead", own, addresses[r.options.ReplicaIndex])
	}
	previous := r.options.Replicas
	r.options.Replicas = slices.Clone(addresses)
	r.recovery.isListAnnounced = true
	for _, p := range r.peers {
		if p.hasRefusedClaim = false; previous[p.rank].HostPort != addresses[p.rank].HostPort {
			p.version = 0
			p.status = nil // It came from the replaced host.
		}
		p.controlLink.SetAddress(addresses[p.rank])
		p.entryLink.SetAddress(addresses[p.rank])
	}
	r.excludeLostPeer()
	return nil
}

func (r *raftDriver) formatReplicaList() string {
	hostPorts := make([]string, r.options.countRegularReplicas())
	for rank := range hostPorts {
		hostPorts[rank] = r.options.Replicas[rank].HostPort
	}
	return strings.Join(hostPorts, ",")
}

// doPeersShareList reports whether every status names this replica's addresses.
// Otherwise one may come from a host that was replaced since this replica's config
// file was written, and lack the replacement's acknowledgements (I8).
func (r *raftDriver) doPeersShareList() bool {
	list := r.formatReplicaList()
	return !slices.ContainsFunc(r.peers, func(p *peer) bool { return p.status != nil && p.status.ReplicaList != list })
}

// isFromReplacedHost reports whether the sender of status is a former member at a former address, by
// this replica's own disk. That shows a replaced host even if every config file is old. A sender
// that is no voter of this log may instead be a new host, which only the operator knows.
func (r *raftDriver) isFromReplacedHost(status *wire.ReplicaStatus) bool {
	if r.recovery.isListAnnounced && (status.LogID != r.storage.LogID || !status.IsVoter) {
		return false
	}
	current := r.storage.Applied.GetMember(status.ReplicaIndex).ID
	return current != storage.MemberID(status.MemberID) && current.HasJoinedElsewhere(status.HostPort)
}

// isClaimOfReplacedHost reports whether status has an incarnation that must not spread: the
// replacement would hear of it, and exit as superseded. Only a leader can admit such a host again.
func (r *raftDriver) isClaimOfReplacedHost(status *wire.ReplicaStatus) bool {
	rank := status.ReplicaIndex
	return rank < len(status.Incarnations) && status.Incarnations[rank] > r.incarnations.known[rank] && r.isFromReplacedHost(status) && !r.isServingLeader()
}

// findReplacedPeer returns nil, or a peer that lacks its replacement's acknowledgements (I8).
func (r *raftDriver) findReplacedPeer() *peer {
	for _, p := range r.peers {
		if p.hasRefusedClaim || p.status != nil && r.isFromReplacedHost(p.status) {
			return p
		}
	}
	return nil
}
