package admission

import (
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

// maxSuspension is how long a server waits for an origin that is restarting. It
// then refuses misses at once, as after a crash.
const maxSuspension = 5 * time.Second

// suspension spans a clean restart of the origin. The server sends no read, and
// keeps its waiters and its permits with their cooldowns. No share changes its
// holder, so no new window is due when the next run resumes them (I6).
type suspension struct {
	// runID is 0 unless the session is suspended.
	runID              uint64
	startedAt, endedAt clock.Instant
	// unanswered has a share for each read that was in flight when the session ended, and lent for each permit of a scan.
	unanswered, lent []*share
}

func (s *Server) isSuspended() bool { return s.suspension.runID != 0 }

func (s *Server) suspendSession(runID uint64) {
	s.suspension.runID, s.suspension.startedAt = runID, s.env.Now()
}

// keepUnansweredRead queues lease again, if it has waiters, and keeps its permit in flight.
func (s *Server) keepUnansweredRead(lease *fillLease) {
	s.suspension.unanswered, lease.share = append(s.suspension.unanswered, lease.share), nil
	if len(lease.waiters) == 0 {
		s.leases.removeLease(lease)
	} else {
		s.queue.pushLease(s.env.Now(), lease)
	}
}

// resumeShares keeps the shares that a session's first state resumes, and revokes
// the others. The previous origin may still run, and decode its unanswered reads until
// its read lease ends, on a clock that may be 1% slower (I6).
func (s *Server) resumeShares(states []wire.Share) {
	resumed := slices.Clone(states)
	for index := range resumed {
		resumed[index].IsHeld = resumed[index].IsResumed
	}
	s.permits.setShares(s.env.Now(), resumed)
	s.releasePermits(s.suspension.lent)
	unanswered, leaseWait := s.suspension.unanswered, wire.GetReadLease(s.origin.HasStandbys())*101/100
	s.env.After(leaseWait, func() { s.releasePermits(unanswered) })
	s.suspension = suspension{endedAt: s.env.Now()}
}

func (s *Server) releasePermits(shares []*share) {
	for _, taken := range shares {
		s.permits.releasePermit(s.env.Now(), taken)
	}
}

func (s *Server) expireSuspension() {
	if s.isSuspended() && s.env.Now().Sub(s.suspension.startedAt) > maxSuspension {
		s.suspension = suspension{endedAt: clock.Never}
		s.dropShares()
	}
}

// getExpiryCause returns why a queued lease, or one of its waiters, has timed out. A refusal for the
// budget shortens every miss's wait at the node, so it requires that the lease has waited for permits.
func (s *Server) getExpiryCause(lease *fillLease) refusal {
	switch {
	case s.isSuspended():
		return refusalOriginUnavailable
	case lease.queuedAt > lease.startBy, lease.queuedAt < s.suspension.endedAt, lease.queuedAt > s.permitShortageAt:
		return refusalTimeout // An earlier read, a restart of the origin or a pause has taken its time.
	default:
		return refusalOverBudget
	}
}
