package simulated

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// deposedLeader answers every query from a state before any claim, as a leader does until it learns of its successor.
type deposedLeader struct {
	conn      rpc.Conn
	claim     *wire.EpochClaim
	hasHolder bool
}

func (*deposedLeader) HandleClose(rpc.Conn, error) {}

func (l *deposedLeader) HandleMessage(conn rpc.Conn, message wire.Message) {
	switch message := message.(type) {
	case *wire.EpochQuery:
		reply := &wire.EpochReply{SentAt: message.SentAt, Head: keyspace.Offset{LogID: testLogID}, AcceptsClaims: true, IsProvisional: true}
		if l.hasHolder {
			reply.Holder = l.claim.Holder
		}
		conn.Send(reply)
	case *wire.EpochClaim:
		l.conn, l.claim = conn, new(*message)
	}
}

// The first claim succeeds, but its result is delayed for so long that a successor may have claimed too (I10).
func TestDelayedGrantIsNotConfirmedByADeposedLeader(t *testing.T) {
	for name, isProvisional := range map[string]bool{"another replica reports the grant": false, "the deposed leader reports the grant": true} {
		t.Run(name, func(t *testing.T) {
			h, leader := newHarness(t, 1), new(deposedLeader)
			h.options.Logs = h.options.Logs[:1]
			h.replicaProcesses[0].Listen(leader)
			h.startOrigin()
			h.waitUntil(time.Second, "the claim", func() bool { return leader.claim != nil })
			h.world.Run(wire.MaxUnconfirmedAge)
			if leader.hasHolder = isProvisional; !isProvisional {
				h.replicaProcesses[0].Do(func() {
					leader.conn.Send(&wire.PublishState{Committed: keyspace.Offset{LogID: testLogID}, Holder: leader.claim.Holder})
				})
			}
			if h.waitUntilReady(); h.origin.CheckConfirmed() == nil {
				t.Fatalf("the origin's epoch is confirmed, expected no confirmation %v after its claim", wire.MaxUnconfirmedAge)
			}
		})
	}
}

// claimRecorder reports holder, and keeps the claims without granting any.
type claimRecorder struct {
	conn   rpc.Conn
	holder wire.EpochHolder
	claims map[wire.OriginEpoch]wire.EpochHolder
}

func (*claimRecorder) HandleClose(rpc.Conn, error) {}

func (l *claimRecorder) HandleMessage(conn rpc.Conn, message wire.Message) {
	switch message := message.(type) {
	case *wire.EpochQuery:
		conn.Send(&wire.EpochReply{SentAt: message.SentAt, Head: keyspace.Offset{LogID: testLogID}, AcceptsClaims: true, Holder: l.holder})
	case *wire.EpochClaim:
		l.conn, l.claims[message.Holder.Epoch] = conn, message.Holder
	}
}

// The run's first claim succeeded unseen, another origin took epoch 2, and the run has claimed again.
func TestLaggingReportOfAnEarlierClaimLeavesTheEpoch(t *testing.T) {
	h, leader := newHarness(t, 1), &claimRecorder{claims: map[wire.OriginEpoch]wire.EpochHolder{}}
	h.options.Logs = h.options.Logs[:1]
	h.replicaProcesses[0].Listen(leader)
	h.startOrigin()
	h.waitUntil(time.Second, "the first claim", func() bool { return len(leader.claims) == 1 })
	leader.holder = wire.EpochHolder{Epoch: 2, RunID: 2, Address: "copy:1"}
	h.waitUntil(time.Second, "the second claim", func() bool { return len(leader.claims) == 2 })
	leader.holder = leader.claims[3]
	h.waitUntilReady()
	h.replicaProcesses[0].Do(func() {
		for _, holder := range []wire.EpochHolder{leader.claims[1], {Epoch: 2, RunID: 2, Address: "copy:1"}} {
			leader.conn.Send(&wire.PublishState{Committed: keyspace.Offset{LogID: testLogID}, Holder: holder})
		}
	})
	if h.world.Run(time.Second); h.origin.GetEpoch() != 3 || h.failure != nil {
		t.Errorf("the epoch is %d and the failure is %v, expected 3 and none", h.origin.GetEpoch(), h.failure)
	}
}
