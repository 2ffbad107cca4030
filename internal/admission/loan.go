package admission

import "example.com/lodestar/internal/format/wire"

// handlePermitQuery takes back the permits of a scan, and lends it those that misses leave.
// A lent permit is in flight until the origin returns it (I6).
func (s *Server) handlePermitQuery(query *wire.PermitQuery) {
	now := s.env.Now()
	returnedCount := min(int(query.ReturnedCount), len(s.session.lentPermits))
	for _, lent := range s.session.lentPermits[:returnedCount] {
		s.permits.releasePermit(now, lent)
	}
	s.session.lentPermits = s.session.lentPermits[returnedCount:]

	s.permits.advanceTime(now)
	count := min(int(query.RequestedCount), s.permits.getSpareCount())
	if count <= 0 || s.queue.root.leaseCount > 0 || s.isSuspended() || s.isDraining {
		return
	}
	for range count {
		s.session.lentPermits = append(s.session.lentPermits, s.permits.takePermit())
	}
	s.origin.Send(&wire.PermitLoan{Count: uint32(count)})
}

// getSpareCount returns the ready permits beyond those that are kept for the next misses. A single permit is not kept.
func (p *permitPool) getSpareCount() int {
	return p.getReadyCount() - min(max(p.getReserve(), 1), max(p.activeCount-1, 0))
}
