package admission

import "time"

// drainTimeout bounds the wait for origin reads, which may take wire.MaxOriginWait.
const drainTimeout = 800 * time.Millisecond

// BeginDrain makes the server decline new fetches, which go to the next server, and after drainTimeout the others too.
func (s *Server) BeginDrain() {
	s.isDraining = true
	s.env.After(drainTimeout, func() {
		for len(s.leases.waiters) > 0 {
			if first := s.leases.waiters[0]; first.lease.share != nil {
				s.refuseWaiter(first, refusalDraining, "")
			} else {
				s.refuseLease(first.lease, refusalDraining, "")
			}
		}
	})
}

// IsDrained reports whether every waiter has been answered. A node repeats at
// another server any fetch whose reply the exit destroys.
func (s *Server) IsDrained() bool { return len(s.leases.waiters) == 0 && len(s.batcher.holding) == 0 }
