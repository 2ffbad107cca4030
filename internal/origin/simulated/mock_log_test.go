package simulated

import (
	"bytes"
	"fmt"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// mockLog is the state that the mock replicas agree on.
type mockLog struct {
	head        keyspace.Offset
	leader      *mockReplica
	term        int
	commitDelay time.Duration
	// onCommit receives each record once, in order.
	onCommit func(keyspace.Record)
	// appended is the leader's last index, committed or not.
	appended keyspace.Index
	// dropCount is the number of further non-empty publishes that the leader ignores.
	dropCount       int
	publishCount    int
	maxPublishBytes int
	// holder has the epoch, and the last record was published in headEpoch.
	holder    wire.EpochHolder
	headEpoch wire.OriginEpoch
}

// mockReplica follows the contract of wire.Publish, wire.EpochQuery and wire.EpochClaim.
type mockReplica struct {
	log        *mockLog
	env        rpc.Env
	publishers []rpc.Conn
	// isLeader is this replica's belief, which is stale while it is paused.
	isLeader    bool
	knownBudget wire.BudgetState
}

// setLeader discards the uncommitted records. A nil leader starts an election.
func (l *mockLog) setLeader(leader *mockReplica) {
	previous := l.leader
	l.leader, l.appended = leader, l.head.Index
	l.term++
	for _, replica := range []*mockReplica{previous, leader} {
		if replica != nil {
			replica.env.After(0, func() {
				replica.isLeader = l.leader == replica
				replica.broadcastState()
			})
		}
	}
}

func (r *mockReplica) broadcastState() {
	for _, conn := range r.publishers {
		conn.Send(&wire.PublishState{Committed: r.log.head, IsLeader: r.isLeader, Holder: r.log.holder})
	}
}

func (r *mockReplica) HandleClose(rpc.Conn, error) {}

func (r *mockReplica) HandleMessage(conn rpc.Conn, message wire.Message) {
	switch message := message.(type) {
	case *wire.EpochQuery:
		if r.log.leader != nil {
			conn.Send(&wire.EpochReply{SentAt: message.SentAt, Head: r.log.head, HeadEpoch: r.log.headEpoch, Holder: r.log.holder, AcceptsClaims: true})
		}
	case *wire.EpochClaim:
		if log := r.log; log.leader == r && message.PreviousEpoch == log.holder.Epoch && log.head.Index <= message.MaxHead.Index {
			log.holder, log.appended = message.Holder, log.head.Index
			log.term++
			conn.Send(&wire.PublishState{Committed: log.head, IsLeader: true, Holder: log.holder})
		}
	case *wire.BudgetState:
		if r.knownBudget.Merge(*message); message.FleetBudget == 0 {
			conn.Send(&r.knownBudget)
		}
	case *wire.Publish:
		if len(r.publishers) == 0 || r.publishers[len(r.publishers)-1] != conn {
			r.publishers = append(r.publishers, conn)
		}
		if message.Count == 0 || !r.appendRecords(message) {
			conn.Send(&wire.PublishState{Committed: r.log.head, IsLeader: r.isLeader, IsRejected: message.Count > 0, Holder: r.log.holder})
		}
	}
}

func (r *mockReplica) appendRecords(publish *wire.Publish) bool {
	log := r.log
	log.publishCount++
	log.maxPublishBytes = max(log.maxPublishBytes, len(publish.Records))
	if log.leader != r || publish.First.LogID != log.head.LogID || publish.Epoch != log.holder.Epoch || publish.First.Index > log.appended+1 {
		return false
	}
	if log.dropCount > 0 {
		log.dropCount--
		return true
	}
	first, count, records, term := publish.First.Index, keyspace.Index(publish.Count), bytes.Clone(publish.Records), log.term
	log.appended = max(log.appended, first+count-1)
	r.env.After(log.commitDelay, func() {
		if log.term == term {
			r.commitRecords(first, count, records)
		}
	})
	return true
}

func (r *mockReplica) commitRecords(first, count keyspace.Index, records []byte) {
	log := r.log
	if first > log.head.Index+1 { // timers fire in any order
		term := log.term
		r.env.After(100*time.Microsecond, func() {
			if log.term == term {
				r.commitRecords(first, count, records)
			}
		})
		return
	}
	for index := first; index < first+count; index++ {
		var record keyspace.Record
		var err error
		if records, err = wire.ParseRecord(records, &record); err != nil || record.Index != index || record.Slot != keyspace.GetSlot(record.Key) {
			panic(fmt.Sprintf("record is %+v with error %v, expected index %d", record, err, index))
		}
		if index > log.head.Index {
			log.head.Index, log.headEpoch = index, log.holder.Epoch
			log.onCommit(record)
		}
	}
	r.broadcastState()
}
