package origin

import (
	"cmp"
	"fmt"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	// loweringDelay lets the reads of the previous budget leave the sliding second.
	loweringDelay      = wire.BudgetWindow
	saveRetryDelay     = 5 * time.Millisecond
	replicationTimeout = 3 * time.Second
)

var errBudgetNotReplicated = fmt.Errorf("the active replica applies the budget, but the log has not committed it after %v, so a failover may undo it", replicationTimeout)

// budgetState tracks changes of the budget. The shares sum to settings.budget.
// Server.options.Budget becomes the shard's budget in force, which no sliding second that ends
// now exceeds. It is higher than settings.budget while a lowering is pending (I6).
type budgetState struct {
	settings                          settings
	isSaving, isAwaitingConfirmations bool
	// unreplicatedReplies answer the changes that wait for record, in order.
	unreplicatedReplies []func(error)
	// audited is the last budget that this run has given the Auditor.
	audited int
	// changeCount invalidates the timer of an earlier lowering.
	changeCount int
	// record is that of the last lowering, or nil if this run has needed none.
	record *budgetRecord
}

// budgetRecord is committed after a lowering is saved. Once the log has it, a restored copy with the higher budget does not start.
type budgetRecord struct {
	// index is 0 until the commit.
	index keyspace.Index
}

func (s *Server) requestBudgetRecord() {
	record := new(budgetRecord)
	s.budget.record = record
	s.writer.requestRecord(func() { record.index = s.publisher.committed })
}

// isBudgetAwaitingLog is true for any unverified store: a raise of an outdated copy's budget may be a lowering of the current one.
func (s *Server) isBudgetAwaitingLog() bool {
	record := s.budget.record
	return !s.publisher.isVerified || record != nil && (record.index == 0 || record.index > s.publisher.sequenced)
}

// CheckBudget returns an error if budget is out of range.
func CheckBudget(budget int) error {
	if budget < 1 || budget > config.MaxBudget {
		return fmt.Errorf("budget is %d, expected 1 to %d", budget, config.MaxBudget)
	}
	return nil
}

// CheckFleetBudget is CheckBudget that also requires a permit for every shard.
func CheckFleetBudget(budget int, shardCount keyspace.ShardCount) error {
	if err := CheckBudget(budget); err != nil || budget >= int(shardCount) {
		return err
	}
	return fmt.Errorf("budget is %d, expected at least 1 for each of the %d shards", budget, shardCount)
}

// startRun derives this run's settings from the stored ones, and blocks meanwhile. It
// returns the ID of the previous run, or 0.
func (s *Server) startRun() (previousRunID uint64, err error) {
	previous, err := loadSettings(s.options.Settings)
	if err != nil {
		return 0, err
	}
	current := settings{runID: s.runID, budget: s.options.Shard.GetPart(s.options.Budget), configuredBudget: s.options.Budget}
	if previous.configuredBudget == current.configuredBudget {
		current.budgetHistory = previous.budgetHistory
	} else if previous.configuredBudget != 0 {
		// An override that the previous change ended must not apply again if this one returns to its configured budget.
		current.revision, current.configuredRevision = previous.configuredRevision, s.newRevision(&previous)
	}
	isOverridden := previous.configuredBudget == current.configuredBudget && previous.budget != current.budget
	if isOverridden {
		current.budget = previous.budget
		s.options.Logger.Info("using the budget that was set at run time", "budget", current.budget, "configured_budget", current.configuredBudget)
	}
	if isOverridden || current.budget < previous.ceiling {
		s.requestBudgetRecord() // The previous run may have ended before the record of a lowering.
	}
	// The last second may hold as many reads as the previous run allowed.
	current.ceiling = max(current.budget, previous.ceiling)
	s.applySettings(current, current.ceiling)
	return previous.runID, nil
}

// SetBudget saves and applies the shard's part of a new budget, and then calls done in a turn. A
// higher budget is in force by then. A lower one is in force one second after
// every admission server has confirmed it or lost its session.
func (s *Server) SetBudget(fleetBudget int, done func(error)) {
	switch err := cmp.Or(CheckFleetBudget(fleetBudget, s.options.Shard.GetCount()), s.failure); {
	case err != nil:
		done(err)
	case s.isStandby():
		done(ErrStandby)
	case s.drain.isStarted:
		done(errDraining)
	case s.budget.isSaving:
		s.processEnv.After(saveRetryDelay, func() { s.SetBudget(fleetBudget, done) })
	default:
		s.changeBudget(fleetBudget, s.newRevision(&s.budget.settings), s.replyOnceReplicated(s.failAtEndOfRun(done)))
	}
}

// replyOnceReplicated delays the success of a change until a successor would have it. done takes only its first call.
func (s *Server) replyOnceReplicated(done func(error)) func(error) {
	return func(err error) {
		if err != nil || !s.options.HasStandbys() {
			done(err)
			return
		}
		s.budget.unreplicatedReplies = append(s.budget.unreplicatedReplies, done)
		s.env.After(replicationTimeout, func() { done(errBudgetNotReplicated) })
	}
}

func (s *Server) replyToBudgetChanges() {
	for b := &s.budget; len(b.unreplicatedReplies) > 0 && !s.isBudgetAwaitingLog(); b.unreplicatedReplies = b.unreplicatedReplies[1:] {
		b.unreplicatedReplies[0](nil)
	}
}

// changeBudget must not overlap a call of saveSettings.
func (s *Server) changeBudget(fleetBudget int, revision uint64, done func(error)) {
	next, budget := s.budget.settings, s.options.Shard.GetPart(fleetBudget)
	next.budget, next.ceiling = budget, max(budget, next.ceiling)
	next.fleetBudget, next.revision = fleetBudget, revision
	s.saveSettings(next, func(err error) {
		if err == nil {
			s.applyBudgetChange(next)
		}
		done(err)
	})
}

func (s *Server) applyBudgetChange(next settings) {
	s.options.Logger.Info("budget changed", "previous_budget", s.budget.settings.budget, "budget", next.budget)
	if next.budget < s.budget.settings.budget || s.options.HasStandbys() {
		s.requestBudgetRecord()
	}
	s.applySettings(next, max(next.budget, s.options.Budget))
	s.exchange.announceChange()
}

func (s *Server) saveSettings(next settings, done func(error)) {
	var err error
	s.budget.isSaving = true
	s.env.Go(func() { err = s.options.Settings.SaveSettings(wire.Append(nil, &next)) }, func() {
		if s.budget.isSaving = false; err != nil {
			// The next run may use either budget, so this one must not go on.
			err = fmt.Errorf("save the budget: %w", err)
			s.fail(err)
		}
		done(err)
	})
}

func (s *Server) applySettings(next settings, budgetInForce int) {
	s.budget.settings, s.budget.isAwaitingConfirmations = next, next.budget < budgetInForce
	s.budget.changeCount++
	s.enforceBudget(budgetInForce)
	s.shares.budget = next.getFleetState(s.options.Shard)
	s.shares.resizeShares(next.budget)
	if s.external != nil {
		s.external.SetBudget(next.budget) // Reads of a higher budget may still be queued in it.
	}
	s.advanceLowering()
}

// advanceLowering puts a lower budget in force once the reads that used the
// higher one have left the sliding second. They all precede the confirmations, and the end of the predecessor's lease.
func (s *Server) advanceLowering() {
	b := &s.budget
	if changeCount := b.changeCount; b.isAwaitingConfirmations && s.shares.isResizeConfirmed() && s.isOnlyReader() {
		b.isAwaitingConfirmations = false
		s.env.After(loweringDelay, func() { s.finishLowering(changeCount) })
	}
	if b.settings.ceiling > s.options.Budget && !b.isSaving && s.publisher.isVerified && !s.isBudgetAwaitingLog() {
		b.settings.ceiling = s.options.Budget
		s.saveSettings(b.settings, func(error) {})
	}
}

// finishLowering waits for the slow queries of the higher budget.
func (s *Server) finishLowering(changeCount int) {
	switch {
	case s.budget.changeCount != changeCount:
	case s.external != nil && !s.external.IsWithinBudget():
		s.env.After(saveRetryDelay, func() { s.finishLowering(changeCount) })
	default:
		s.enforceBudget(s.budget.settings.budget)
	}
}

func (s *Server) enforceBudget(budget int) {
	s.options.Budget = budget
	// The audits of all replicas together give the budget's history, to which a standby's settings do not belong.
	if isActive := !s.options.HasStandbys() || s.publisher != nil && s.publisher.epoch.granted > 0; isActive && budget != s.budget.audited {
		s.budget.audited = budget
		s.options.Auditor.SetBudget(s.env.Now(), budget)
	}
}
