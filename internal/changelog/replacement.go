package changelog

import (
	"fmt"
	"slices"

	"example.com/lodestar/internal/rpc"
)

// SetLogReplicas replaces the addresses of Options.Replicas with as many others.
// A replica at a new address joins as one with an empty disk does, and the one at
// the old address is no longer heard (I8).
func (r *Replica) SetLogReplicas(addresses []rpc.Address) error {
	if own := r.options.Replicas[r.options.ReplicaIndex]; addresses[r.options.ReplicaIndex] != own {
		return fmt.Errorf("this replica runs at %v, and cannot move to %v: stop it instead", own, addresses[r.options.ReplicaIndex])
	}
	r.options.Replicas = slices.Clone(addresses)
	for _, p := range r.peers {
		p.controlLink.SetAddress(addresses[p.rank])
		p.entryLink.SetAddress(addresses[p.rank])
	}
	return nil
}
