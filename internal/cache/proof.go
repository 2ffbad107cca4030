package cache

import "example.com/lodestar/internal/cache/coverage"

// publishProofs reveals the partitions whose replay is complete, and advances the
// proof of each visible one. It runs after the records were applied (I4).
func (n *Node) publishProofs() {
	commonProof := n.log.GetProof(n.log.GetThrough())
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
		proof := commonProof
		if completeThrough := p.GetCompleteThrough(); completeThrough != n.log.GetThrough() {
			proof = n.log.GetProof(completeThrough)
		}
		p.RaiseProof(proof)
	}
}
