package origin

import "example.com/lodestar/internal/format/wire"

// GetEpoch returns this run's epoch. It is 0 until the log has granted one, and while the log accepts no claims.
func (s *Server) GetEpoch() wire.OriginEpoch { return s.publisher.epoch.granted }

// RequestConfirmation asks the log for the holder of its epoch. isConfirmed, which is called in turns,
// reports whether this run is known to have been the holder at some instant after the request (I10).
func (s *Server) RequestConfirmation() (isConfirmed func() bool) {
	p, requestedAt := s.publisher, s.env.Now()
	for _, r := range p.replicas {
		p.queryReplica(r)
	}
	return func() bool { return s.CheckReady() == nil && p.getUnconfirmedAge(requestedAt) == 0 }
}
