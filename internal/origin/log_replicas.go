package origin

import "example.com/lodestar/internal/network/rpc"

// SetLogReplicas replaces the addresses of Options.Logs with as many others.
func (s *Server) SetLogReplicas(addresses []rpc.Address) error {
	s.options.Logs = addresses
	for index, r := range s.publisher.replicas {
		r.link.SetAddress(addresses[index])
	}
	return nil
}
