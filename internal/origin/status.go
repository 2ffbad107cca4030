package origin

import (
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// GetStatus implements status.Reporter. It omits the counts of reads, which are the auditor's.
func (s *Server) GetStatus(bool) status.Process {
	process := status.NewProcess(pki.RoleOrigin, s.CheckAvailable(), s.isExiting)
	process.Origin = &status.Origin{
		Budget: s.options.Budget, TargetBudget: s.budget.settings.getBudget(), ConfiguredBudget: s.options.Shard.GetPart(s.budget.settings.configuredBudget),
		CommittedIndex: uint64(s.publisher.committed), SequencedIndex: uint64(s.publisher.sequenced),
		IsBudgetAwaitingLog: s.isBudgetAwaitingLog() || s.isCeilingOutdated() || s.isBudgetAwaitingDatabase(), BudgetRevision: new(s.getBudgetRevision()), Epoch: uint64(s.publisher.epoch.held),
	}
	if e := s.election; e != nil {
		process.Origin.LogEpoch, process.Origin.ActiveAddress = uint64(e.holder.Epoch), e.holder.Address
		process.Origin.PreferredReplica = e.getPreferred()
		process.Origin.HasPendingEdit = s.getPendingEdit() != 0
	}
	if s.isStandby() {
		process.Origin.IsStandby, process.Origin.IsCopying, process.Origin.Epoch = true, s.follower.copier != nil, 0
		process.Origin.LagRecords = uint64(max(s.follower.lastHead, s.publisher.sequenced) - s.publisher.sequenced)
		process.Origin.IsBudgetAwaitingLog = false
	}
	return process
}

// GetLogID returns the log that the origin is bound to, or 0 in a replica that has started empty and reached none.
func (s *Server) GetLogID() keyspace.LogID { return s.publisher.logID }
