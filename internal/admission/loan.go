package admission

import "example.com/lodestar/internal/format/wire"

// readsPerLentPermit gives scans and exports the 5% of the permits that low-priority reads get while misses are queued.
const readsPerLentPermit = normalWeight / lowPriorityWeight

// handlePermitQuery takes back the permits of scans and exports, and lends them those that misses leave,
// or at least one for each readsPerLentPermit reads. A lent permit is in flight until the origin returns it (I6).
func (s *Server) handlePermitQuery(query *wire.PermitQuery) {
	now := s.env.Now()
	returnedCount := min(int(query.ReturnedCount), len(s.session.lentPermits))
	for _, lent := range s.session.lentPermits[:returnedCount] {
		s.permits.releasePermit(now, lent)
	}
	s.session.lentPermits = s.session.lentPermits[returnedCount:]

	s.permits.advanceTime(now)
	missingCount := int(query.RequestedCount)
	if s.queue.root.leaseCount == 0 {
		missingCount -= s.lendPermits(min(missingCount, s.permits.getSpareCount()))
	}
	s.session.pendingLoanCount = min(max(s.session.pendingLoanCount, missingCount), s.session.loanCredit/readsPerLentPermit)
}

// lendPermits lends count ready permits, or none, and returns their number.
func (s *Server) lendPermits(count int) int {
	if count <= 0 || s.isSuspended() || s.isDraining {
		return 0
	}
	for range count {
		s.session.lentPermits = append(s.session.lentPermits, s.permits.takePermit())
	}
	s.session.loanCredit = max(s.session.loanCredit-count*readsPerLentPermit, 0)
	s.origin.Send(&wire.PermitLoan{Count: uint32(count)})
	return count
}

// addLoanCredit counts one read. The limit bounds the permits that one loan takes ahead of queued misses.
func (s *Server) addLoanCredit() {
	s.session.loanCredit = min(s.session.loanCredit+1, max(s.permits.getReserve(), 1)*readsPerLentPermit)
}

// getSpareCount returns the ready permits beyond those that are kept for the next misses. A single permit is not kept.
func (p *permitPool) getSpareCount() int {
	return p.getReadyCount() - min(max(p.getReserve(), 1), max(p.activeCount-1, 0))
}
