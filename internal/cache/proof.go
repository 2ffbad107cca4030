package cache

import (
	"time"

	"example.com/lodestar/internal/format/wire"
)

const (
	headQueryInterval = 100 * time.Millisecond
	// strictQueryInterval is the least time between head queries for strict reads.
	strictQueryInterval = 5 * time.Millisecond
	// replicaTimeout is how long a replica may supply no head before the node
	// asks all of them and follows another.
	replicaTimeout = 350 * time.Millisecond
	// recentHeadAge is the age of the latest head up to which the node is ready.
	// It leaves clients time to move away before the proofs expire.
	recentHeadAge = 1500 * time.Millisecond
)

func (n *Node) hasRecentHead() bool { return n.env.Now().Sub(n.log.headSentAt) < recentHeadAge }

func (n *Node) isSupplyingHeads(r *replica) bool {
	return n.env.Now().Sub(r.headReceivedAt) < replicaTimeout
}

// queryHead sends a head query without waiting for earlier ones.
func (n *Node) queryHead() {
	l := &n.log
	l.querySentAt = n.env.Now()
	query := wire.HeadQuery{ID: l.tracker.StartQuery(l.querySentAt)}
	for _, r := range l.replicas {
		if r == l.source || r == l.nearest || !n.isSupplyingHeads(l.source) {
			r.link.Send(&query)
		}
	}
}

// requestStrictHead schedules one head query for all the strict reads that arrive until then.
func (n *Node) requestStrictHead() {
	l := &n.log
	if l.isStrictQueryScheduled {
		return
	}
	l.isStrictQueryScheduled = true
	n.env.After(l.querySentAt.Add(strictQueryInterval).Sub(n.env.Now()), func() {
		l.isStrictQueryScheduled = false
		n.queryHead()
	})
}

func (n *Node) handleHead(from *replica, reply *wire.HeadReply) {
	l := &n.log
	sentAt, isKnown := l.tracker.GetSentAt(reply.ID)
	isNewLog := reply.Head.LogID != l.id
	if !isKnown || isNewLog && sentAt <= l.adoptedAt {
		return // too old, or a delayed reply from a replaced log
	}
	if isNewLog {
		n.adoptLog(reply.Head)
	}
	n.recordHeadReceipt(from)
	l.tracker.HandleHead(reply.ID, reply.Head.Index)
	l.head, l.headSentAt = max(l.head, reply.Head.Index), max(l.headSentAt, sentAt)
	l.trimPoint, l.retention = reply.TrimPoint, reply.Retention
	if n.shouldSwitchSource(from, sentAt) {
		n.switchSource(from)
	}
	if isNewLog || l.refollowQueryID != 0 && reply.ID >= l.refollowQueryID {
		l.refollowQueryID = 0
		n.followPlacement()
	}
	n.publishProofs()
	if from == l.source && from.firstLeaseQueryID != 0 && reply.ID >= from.firstLeaseQueryID {
		n.lease.Renew(l.id, sentAt)
	}
	if n.lease.IsHeld() {
		n.startEarlyRequests()
	}
	n.startStrictReads(reply.ID, reply.Head.Index)
}

// publishProofs reveals the partitions whose replay is complete, and advances the
// proof of each visible one. It runs after the records were applied (I4).
func (n *Node) publishProofs() {
	l := &n.log
	l.publishedProof = l.tracker.GetProof(l.through)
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
		proof := l.publishedProof
		if completeThrough := n.getCompleteThrough(p); completeThrough != l.through {
			proof = l.tracker.GetProof(completeThrough)
		}
		if proof > p.getProof() {
			p.proof.Store(int64(proof))
		}
	}
}
