package logconsumer

import (
	"time"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	headQueryInterval = 100 * time.Millisecond
	// strictQueryInterval is the least time between head queries for strict reads.
	strictQueryInterval = 5 * time.Millisecond
	// replicaTimeout is how long a replica may supply no head before the node
	// asks all of them and follows another.
	replicaTimeout = headQueryInterval * 7 / 2
	// recentHeadAge is the age of the latest head up to which the node is ready.
	// It leaves clients time to move away before the proofs expire.
	recentHeadAge = freshness.Bound - 4*headQueryInterval
)

// HasRecentHead reports whether the latest head leaves the proofs some time.
func (l *Consumer) HasRecentHead() bool { return l.env.Now().Sub(l.headSentAt) < recentHeadAge }

func (l *Consumer) isSupplyingHeads(r *replica) bool {
	return l.env.Now().Sub(r.headReceivedAt) < replicaTimeout
}

// QueryHead sends a head query without waiting for earlier ones.
func (l *Consumer) QueryHead() {
	query := wire.HeadQuery{ID: l.tracker.StartQuery(l.env.Now())}
	for _, r := range l.replicas {
		if r == l.source || r == l.nearest || !l.isSupplyingHeads(l.source) {
			r.link.Send(&query)
		}
	}
}

func (l *Consumer) handleHead(from *replica, reply *wire.HeadReply) {
	sentAt, isKnown := l.tracker.GetSentAt(reply.ID)
	isNewLog := reply.Head.LogID != l.id
	if !isKnown || isNewLog && sentAt <= l.adoptedAt {
		return // too old, or a delayed reply from a replaced log
	}
	if isNewLog {
		l.host.AdoptLog(reply.Head)
		l.id, l.adoptedAt, l.head, l.through = reply.Head.LogID, l.env.Now(), reply.Head.Index, 0
		l.tracker.ForgetHeads()
	}
	l.recordHeadReceipt(from)
	l.tracker.HandleHead(reply.ID, reply.Head.Index, reply.LaggingFamilies)
	l.head, l.headSentAt = max(l.head, reply.Head.Index), max(l.headSentAt, sentAt)
	l.trimPoint, l.retention = reply.TrimPoint, reply.Retention
	isSwitching := l.shouldSwitchSource(from, sentAt)
	l.countReplaySwitch(isSwitching)
	if isSwitching {
		l.switchSource(from)
	}
	if isNewLog || l.refollowQueryID != 0 && reply.ID >= l.refollowQueryID {
		l.refollowQueryID = 0
		l.host.FollowPartitions()
	}
	l.host.HandleHead(reply, sentAt, from == l.source && from.firstLeaseQueryID != 0 && reply.ID >= from.firstLeaseQueryID)
}

// RequestStrictHead schedules a head query, and returns the least ID of one that is sent from now on.
func (l *Consumer) RequestStrictHead() freshness.QueryID {
	l.strictQueries.Request()
	return l.tracker.GetLastID() + 1
}

// GetProofs returns the proofs of a partition that is applied through applied.
func (l *Consumer) GetProofs(applied keyspace.Index) freshness.Proofs {
	return l.tracker.GetProofs(applied)
}
