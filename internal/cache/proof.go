package cache

import "example.com/lodestar/internal/cache/coverage"

// publishProofs reveals the partitions whose replay is complete, and advances the
// proof of each visible one. It runs after the records were applied (I4).
func (s *partitionSet) publishProofs() {
	commonProofs := s.log.GetProofs(s.log.GetThrough())
	for index := range s.byID {
		p := &s.byID[index]
		if p.GetState() == coverage.StateReplaying && p.GetApplied() >= p.HiddenUntil {
			p.SetState(coverage.StateVisible)
			if !p.IsWarm {
				s.startTransfer(p)
			}
		}
		if p.GetState() != coverage.StateVisible {
			continue
		}
		p.AsOf.Store(uint64(p.GetCompleteThrough()))
		proofs := commonProofs
		if completeThrough := p.GetCompleteThrough(); completeThrough != s.log.GetThrough() {
			proofs = s.log.GetProofs(completeThrough)
		}
		p.RaiseProof(proofs.Complete)
		p.RaisePartialProof(proofs.Partial, proofs.LaggingFamilies)
	}
}
