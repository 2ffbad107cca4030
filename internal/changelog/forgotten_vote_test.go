package changelog

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/format/wire"
)

// forgetVote makes voter vote for candidate, which pauses while its other requests are in transit. It then rolls
// voter back to before that vote. Both stay isolated.
func (c *testCluster) forgetVote(voter, candidate int) {
	c.t.Helper()
	old, term := c.copyDisk(voter), c.servers[0].storage.CurrentTerm
	c.setIsolated(voter, true)
	c.setIsolated(candidate, true)
	c.setBlocked(voter, candidate, false)
	c.injectRaftMessage(0, candidate, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
	c.Run(2 * roundTrip)
	if stored := c.servers[voter].storage; stored.CurrentTerm != term+1 || stored.Vote != uint64(c.servers[candidate].storage.MemberID) {
		c.t.Fatalf("replica %d has vote %x in term %d, expected one for replica %d in term %d", voter, stored.Vote, stored.CurrentTerm, candidate, term+1)
	}
	c.servers[candidate].process.Pause()
	c.setBlocked(voter, candidate, true)
	c.servers[0].process.ResetConnections() // It never hears of the new term.
	c.restartReplica(voter, old)
}

// expectNoElectionAfterCommit commits records without lateVoter, and then lets it receive the request of candidate.
func (c *testCluster) expectNoElectionAfterCommit(candidate, lateVoter int) {
	c.t.Helper()
	c.setIsolated(lateVoter, true)
	c.publishRecords(10)
	c.setBlocked(candidate, lateVoter, false)
	server := c.servers[candidate]
	server.process.Resume()
	if c.RunUntil(time.Second, func() bool { return server.node.BasicStatus().RaftState == raft.StateLeader }) {
		c.t.Fatalf("replica %d is elected with the head %d, expected no leader without the committed %d", candidate, server.storage.Applied.Head, c.origin.committed)
	}
	clear(c.blocked)
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestForgottenVoteElectsNoLeaderAfterAConfirmation(t *testing.T) {
	c := newCluster(t, 1, 5, nil)
	c.startAll()
	c.waitUntilReady()
	c.origin = c.startOrigin()
	c.publishRecords(10)
	c.Run(time.Second)
	c.forgetVote(3, 4)
	c.setBlocked(3, 0, false)
	c.waitUntil("replica 0 has confirmed replica 3", 5*time.Second, func() bool { return c.servers[3].CheckReady() == nil })
	c.expectNoElectionAfterCommit(4, 2)
}

// The spare has its demotion, but not that entry's commit, so it campaigns among four voters. No other log shows it as a voter.
func TestForgottenVoteElectsNoDemotedSpare(t *testing.T) {
	for name, isLeaderHeard := range map[string]bool{"confirmed by the leader": true, "verified by statuses": false} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithSpare(t, nil)
			c.replaceWithSpare(2)
			spare := c.servers[spareRank]
			spare.process.Listen(messageFilter{spare.Replica, func(message wire.Message) bool {
				status, isStatus := message.(*wire.ReplicaStatus)
				return !isStatus || status.AppliedIndex <= spare.storage.Applied.Index // A later one would bring the commit.
			}})
			spare.process.ResetConnections()
			c.Run(time.Second)
			c.startReplica(2)
			c.waitUntil("the spare has its demotion", 5*time.Second, func() bool { return spare.storage.HasUnappliedChange(spare.storage.MemberID) })
			c.setBlocked(0, spareRank, true)
			c.Run(3 * roundTrip)
			c.forgetVote(1, spareRank)
			if !isLeaderHeard {
				c.servers[0].process.Listen(messageFilter{c.servers[0].Replica, isNoRequestForConfirmation})
				c.servers[0].process.ResetConnections()
				c.setBlocked(1, 2, false)
			}
			c.setBlocked(1, 0, false)
			c.waitUntil("replica 1 is ready", 5*time.Second, func() bool { return c.servers[1].CheckReady() == nil })
			c.expectNoElectionAfterCommit(spareRank, 2)
		})
	}
}

func isNoRequestForConfirmation(message wire.Message) bool {
	status, isStatus := message.(*wire.ReplicaStatus)
	return !isStatus || status.IsVerified
}
