package cache

import "example.com/lodestar/internal/network/rpc"

// SetLogReplicas replaces the addresses of Options.Logs with as many others. It runs in a turn.
func (n *Node) SetLogReplicas(addresses []rpc.Address) error {
	for index, r := range n.log.replicas {
		r.link.SetAddress(addresses[index])
	}
	return nil
}
