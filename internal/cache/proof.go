package cache

// publishProofs reveals the partitions whose replay is complete, and advances the
// proof of each visible one. It runs after the records were applied (I4).
func (n *Node) publishProofs() {
	commonProof := n.log.GetProof(n.log.GetThrough())
	for index := range n.partitions {
		p := &n.partitions[index]
		if p.state == stateReplaying && n.getApplied(p) >= p.hiddenUntil {
			p.state = stateVisible
			if !p.isWarm {
				n.startTransfer(p)
			}
		}
		if p.state != stateVisible {
			continue
		}
		p.asOf.Store(uint64(n.getCompleteThrough(p)))
		proof := commonProof
		if completeThrough := n.getCompleteThrough(p); completeThrough != n.log.GetThrough() {
			proof = n.log.GetProof(completeThrough)
		}
		if proof > p.getProof() {
			p.proof.Store(int64(proof))
		}
	}
}
