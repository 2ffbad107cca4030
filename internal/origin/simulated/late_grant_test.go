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
