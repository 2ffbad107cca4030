package origin

import (
	"cmp"
	"fmt"
	"time"

	"example.com/lodestar/internal/format/wire"
)

const (
	replicationTimeout = 3 * time.Second
	// maxBudgetReplyCount bounds the requests that wait for a stalled disk.
	maxBudgetReplyCount = 64
)

var (
	errBudgetNotReplicated = fmt.Errorf("the active replica has the budget, but the log has not committed it after %v, so a failover may undo it", replicationTimeout)
	errBudgetNotSaved      = fmt.Errorf("the origin has the budget, but has not saved it after %d further requests", maxBudgetReplyCount)
)

func newReplacedBudgetError(current *settings) error {
	return fmt.Errorf("a later change has set the budget to %d at revision %d", current.history.getFleetBudget(), current.history.getLastRevision())
}

// SetBudget is SetBudgetAtRevision for a change that follows every known one.
func (s *Server) SetBudget(fleetBudget int, done func(error)) {
	s.SetBudgetAtRevision(fleetBudget, 0, done)
}

// SetBudgetAtRevision takes the shard's part of a new budget, unless a later change has set another. A revision of 0
// follows every known one. It calls done in a turn once the budget is saved and, with standbys, in the log.
func (s *Server) SetBudgetAtRevision(fleetBudget int, revision uint64, done func(error)) {
	b, next := &s.budget, s.budget.settings
	if revision == 0 {
		revision = wire.GetNextBudgetRevision(s.getBudgetRevision(), s.options.StartWallTime.Add(s.env.Now().Sub(s.startedAt)))
	} else if revision > wire.MaxBudgetRevision {
		done(fmt.Errorf("revision is %d, expected at most %d", revision, wire.MaxBudgetRevision))
		return
	}
	switch err := cmp.Or(CheckFleetBudget(fleetBudget, s.options.Shard.GetCount()), s.failure); {
	case err != nil:
		done(err)
	case s.isStandby():
		done(ErrStandby)
	case s.drain.isStarted:
		done(errDraining)
	case !next.setOverride(fleetBudget, revision):
		done(newReplacedBudgetError(&next))
	default:
		s.changeSettings(next)
		reply := s.failAtEndOfRun(done)
		if b.replies = append(b.replies, reply); len(b.replies) > maxBudgetReplyCount {
			b.replies[0](errBudgetNotSaved)
			b.replies = b.replies[1:]
		}
		if s.options.HasStandbys() {
			s.env.After(replicationTimeout, func() { reply(errBudgetNotReplicated) })
		}
		s.advanceBudget()
	}
}

// getBudgetRevision returns the highest revision that the origin has seen.
func (s *Server) getBudgetRevision() uint64 {
	return max(s.budget.settings.history.getLastRevision(), s.exchange.maxRevision)
}

// isBudgetAcknowledgeable reports whether the next run, also of another replica, would have the last change.
func (s *Server) isBudgetAcknowledgeable() bool {
	if s.options.HasStandbys() {
		return !s.isBudgetAwaitingLog()
	}
	return s.budget.isChangeSaved()
}

func (s *Server) replyToBudgetRequests(err error) {
	replies := s.budget.replies
	s.budget.replies = nil
	for _, reply := range replies {
		reply(err)
	}
}
