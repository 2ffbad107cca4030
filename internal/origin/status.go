package origin

import (
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// GetStatus implements status.Reporter. It omits the counts of reads, which are the auditor's.
func (s *Server) GetStatus(bool) status.Process {
	process := status.NewProcess(pki.RoleOrigin, s.CheckAvailable(), s.drain.isStarted)
	process.Origin = &status.Origin{
		Budget: s.options.Budget, TargetBudget: s.budget.settings.budget, ConfiguredBudget: s.options.Shard.GetPart(s.budget.settings.configuredBudget),
		CommittedIndex: uint64(s.publisher.committed), SequencedIndex: uint64(s.publisher.sequenced),
		IsBudgetAwaitingLog: s.isBudgetAwaitingLog(), Epoch: uint64(s.publisher.epoch.held),
	}
	return process
}
