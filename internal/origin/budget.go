package origin

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	// loweringDelay lets the reads of the previous budget leave the sliding second.
	loweringDelay        = wire.BudgetWindow
	loweringPollInterval = 5 * time.Millisecond
)

// budgetState takes the last change of the budget to the disk, the log and the shares (I6).
//
// A change enters settings in the turn in which it becomes known, so no change overtakes another. The shares follow
// a lower budget at once, and a higher one once it is saved and in the log. Server.options.Budget becomes the shard's
// budget in force, which no sliding second that ends now exceeds. It is above permitCount while a lowering is pending.
type budgetState struct {
	// saved is the last value of settings that is durable.
	settings, saved settings
	// permitCount is the sum of the shares. It is at most the budget of settings.
	permitCount                       int
	isSaving, isAwaitingConfirmations bool
	// replies answer the requests for the budget of settings.
	replies []func(error)
	// audited is the last budget that this run has given the Auditor.
	audited int
	// changeCount invalidates the timer of an earlier lowering.
	changeCount int
	// record is that of the last change, or nil if this run has needed none.
	record *budgetRecord
}

// isChangeSaved ignores the fields that no change of the budget sets.
func (b *budgetState) isChangeSaved() bool {
	return b.saved.history == b.settings.history && b.saved.authorizedBudget == b.settings.authorizedBudget
}

// budgetRecord is committed after a change is saved. Once the log has it, no copy or standby with the earlier budget becomes active.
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
	return !s.publisher.isVerified || !s.budget.isChangeSaved() || record != nil && (record.index == 0 || record.index > s.publisher.sequenced)
}

// isBudgetAwaitingDatabase reports whether a restore of the fleet's own disks could still undo the last change.
func (s *Server) isBudgetAwaitingDatabase() bool {
	return s.options.IsBudgetRecorded != nil && !s.options.IsBudgetRecorded(s.GetKnownBudget())
}

// isCeilingOutdated reports whether a successor would start with a higher budget in force than this origin has.
func (s *Server) isCeilingOutdated() bool {
	return s.options.HasStandbys() && s.budget.saved.ceiling > s.options.Budget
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
// returns the ID of the previous run, or 0. No share is granted before enableWrites has saved them.
func (s *Server) startRun() (previousRunID uint64, err error) {
	previous, err := loadSettings(s.options.Settings, s.options.Shard)
	if err != nil {
		return 0, err
	}
	if s.localSetting.budget == 0 {
		s.startRevision = previous.getNextRevision(s.options.StartWallTime)
		if s.localSetting, err = s.loadLocalSetting(&previous); err != nil {
			return 0, err
		}
	}
	current := previous
	revision := s.localSetting.revision
	if !s.localSetting.isChange {
		revision = 0 // A clock alone does not show that a standby's setting is later than another replica's.
	}
	// Another replica's higher setting may have been reverted, so each start renews a lower one.
	// That replaces only the stored change, and none that the shard has missed.
	if s.options.Shard.GetPart(s.configuredBudget) < previous.getBudget() {
		revision = max(revision, min(s.startRevision, previous.history.getLastRevision()+1))
	}
	current.runID = s.runID
	current.setConfiguredBudget(s.configuredBudget, revision)
	current.appendReport(s.exchange.lastChange)
	budget := current.getBudget()
	isOverridden := budget != s.options.Shard.GetPart(current.configuredBudget)
	if isOverridden {
		s.options.Logger.Info("using the budget that was set at run time", "budget", budget, "configured_budget", current.configuredBudget)
	}
	if isOverridden || budget < previous.ceiling {
		s.requestBudgetRecord() // The previous run may have ended before the record of a change.
	}
	// The last second may hold as many reads as the previous run allowed.
	current.ceiling = max(budget, previous.ceiling)
	s.budget.settings, s.budget.saved, s.shares.budget = current, previous, current.history.getState()
	if previousBudget := previous.getBudget(); s.options.HasStandbys() && previousBudget != 0 {
		budget = min(budget, previousBudget) // A successor may have another configured budget.
	}
	s.setPermitCount(budget, max(budget, previous.ceiling))
	return previous.runID, nil
}

// changeSettings takes the settings after a change of the budget.
func (s *Server) changeSettings(next settings) {
	b, budget := &s.budget, next.getBudget()
	if previousBudget := b.settings.getBudget(); budget != previousBudget {
		s.options.Logger.Info("budget changed", "previous_budget", previousBudget, "budget", budget, "revision", next.history.getLastRevision())
		s.replyToBudgetRequests(newReplacedBudgetError(&next))
	}
	next.ceiling = max(next.ceiling, budget)
	if b.settings, s.shares.budget = next, next.history.getState(); budget < b.permitCount {
		s.setPermitCount(budget, s.options.Budget)
	} else {
		s.shares.sendStates()
	}
	s.exchange.announceChange()
}

// advanceBudget takes each step that the last change is ready for.
func (s *Server) advanceBudget() {
	b := &s.budget
	if s.failure != nil || s.isStandby() {
		return
	}
	if budget := b.settings.getBudget(); !s.isBudgetAwaitingLog() {
		if budget > b.permitCount && s.CheckConfirmed() == nil {
			s.setPermitCount(budget, max(budget, s.options.Budget))
		}
		b.settings.ceiling = max(budget, s.options.Budget)
	}
	if s.isBudgetAcknowledgeable() {
		s.replyToBudgetRequests(nil)
	}
	// Only an operator changes the directory of a start that the log may refuse.
	if b.settings != b.saved && !b.isSaving && !s.drain.isStarted && (s.publisher.isVerified || len(b.replies) > 0) {
		s.saveSettings()
	}
	s.advanceLowering()
}

func (s *Server) saveSettings() {
	var err error
	next := s.budget.settings
	s.budget.isSaving = true
	s.env.Go(func() { err = s.options.Settings.SaveSettings(wire.Append(nil, &next)) }, func() {
		if err != nil {
			// The next run may use either budget, so this one must not go on.
			err = fmt.Errorf("save the budget: %w", err)
			s.fail(err)
			s.replyToBudgetRequests(err)
			return
		}
		s.finishSave(next)
		s.advanceBudget()
	})
}

func (s *Server) finishSave(saved settings) {
	b := &s.budget
	// Only a record carries the settings to the standbys.
	isReplicated := s.options.HasStandbys() && (len(b.replies) > 0 || saved.ceiling < b.saved.ceiling)
	if previousBudget := b.saved.getBudget(); previousBudget != 0 && previousBudget != saved.getBudget() || isReplicated {
		s.requestBudgetRecord()
	}
	b.saved, b.isSaving = saved, false
}

func (s *Server) setPermitCount(permitCount, budgetInForce int) {
	s.budget.permitCount, s.budget.isAwaitingConfirmations = permitCount, permitCount < budgetInForce
	s.budget.changeCount++
	s.enforceBudget(budgetInForce)
	s.shares.resizeShares(permitCount)
	if s.external != nil {
		s.external.SetBudget(permitCount) // Reads of a higher budget may still be queued in it.
	}
}

// advanceLowering puts a lower budget in force once the reads that used the
// higher one have left the sliding second. They all precede the confirmations, and the end of the predecessor's lease.
func (s *Server) advanceLowering() {
	b := &s.budget
	if changeCount := b.changeCount; b.isAwaitingConfirmations && s.shares.isResizeConfirmed() && s.isOnlyReader() {
		b.isAwaitingConfirmations = false
		s.env.After(loweringDelay, func() { s.finishLowering(changeCount) })
	}
}

// finishLowering waits for the slow queries of the higher budget, and until no standby can take over with that budget.
func (s *Server) finishLowering(changeCount int) {
	switch {
	case s.budget.changeCount != changeCount:
	case s.external != nil && !s.external.IsWithinBudget(), s.options.HasStandbys() && (s.isBudgetAwaitingLog() || s.CheckConfirmed() != nil):
		s.env.After(loweringPollInterval, func() { s.finishLowering(changeCount) })
	default:
		s.enforceBudget(s.budget.permitCount)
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
