package cache

import "example.com/lodestar/internal/cache/coverage"

// publishProofs reveals the partitions whose replay is complete, and advances the
// proof of each visible one. It runs after the records were applied (I4).
func (n *Node) publishProofs() {
	commonProofs := n.log.GetProofs(n.log.GetThrough())
	for index := range n.partitions {
		p := &n.partitions[index]
		if p.GetState() == coverage.StateReplaying && p.GetApplied() >= p.HiddenUntil {
			p.SetState(coverage.StateVisible)
			if !p.IsWarm {
				n.startTransfer(p)
			}
		}
		if p.GetState() != coverage.StateVisible {
			continue
		}
		p.AsOf.Store(uint64(p.GetCompleteThrough()))
		proofs := commonProofs
		if completeThrough := p.GetCompleteThrough(); completeThrough != n.log.GetThrough() {
			proofs = n.log.GetProofs(completeThrough)
		}
		p.RaiseProof(proofs.Complete)
		p.RaisePartialProof(proofs.Partial, proofs.LaggingFamilies)
	}
}
