package changelog

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/format/wire"
)

// An idle log shows no lag, so only a new entry reveals the stall.
func TestSpareWithAStalledDiskIsNotPromoted(t *testing.T) {
	for _, recordCount := range []int{0, 10} {
		t.Run(fmt.Sprintf("%d records after the stall", recordCount), func(t *testing.T) {
			c := startClusterWithSpare(t, nil)
			c.Run(time.Second)
			c.setDiskLatency(spareRank, time.Minute)
			c.publishRecords(recordCount)
			c.killReplica(2)
			c.Run(10 * time.Second)
			c.publishRecords(10)
			c.setDiskLatency(spareRank, time.Millisecond)
			c.waitUntil("the spare votes after its stall", 2*time.Minute, c.servers[spareRank].isVoter)
		})
	}
}

// killSpareDuringPromotion leaves four voters, of which replica 2 and the spare are dead.
func killSpareDuringPromotion(c *testCluster) {
	c.t.Helper()
	c.killReplica(2)
	c.waitUntil("the leader has proposed the promotion", 7*time.Second, c.servers[0].storage.HasAnyUnappliedChange)
	c.killReplica(spareRank)
	c.Run(5 * time.Second)
	if applied := &c.servers[1].storage.Applied; !applied.Spare.IsVoter || !applied.Members[2].IsVoter {
		c.t.Fatalf("members are %+v and %+v, expected four voters", applied.Members, applied.Spare)
	}
}

func TestReplicaReturnsAfterTheSpareDiedDuringItsPromotion(t *testing.T) {
	for _, retention := range []time.Duration{time.Second, time.Hour} {
		c := startClusterWithSpare(t, func(options *Options) { options.Retention = retention })
		stopLoad := c.origin.startLoad(1)
		killSpareDuringPromotion(c)
		stopLoad()
		c.startReplica(2)
		c.waitUntil("the regular replicas are the voters", 10*time.Second, func() bool {
			return c.servers[2].CheckReady() == nil && !c.servers[2].storage.Applied.Spare.IsVoter
		})
		c.publishRecords(10)
	}
}

// Replica 1 has not learned that the spare has returned its vote.
func TestOutdatedLogDoesNotRequireTheDeadSpare(t *testing.T) {
	c := startClusterWithSpare(t, nil)
	c.replaceWithSpare(2)
	c.killReplica(1)
	c.startReplica(2)
	leader := c.servers[0]
	c.waitUntil("replica 2 votes", 3*time.Second, func() bool { return !leader.lacksRegularVoter() })
	leader.process.Do(func() {
		leader.proposeConfChange(raftpb.ConfChangeAddLearnerNode, leader.storage.Applied.Spare.ID)
		leader.scheduleFlush()
	})
	c.publishRecords(10)
	c.Run(time.Second)
	c.killReplica(spareRank)
	for rank := range 3 {
		c.restartReplica(rank, nil)
	}
	c.publishRecords(10)
}

// The spare has not applied the promotion of replica 2, so it and replica 1 can commit alone.
func TestOldDiskWaitsForASpareThatHasTheVotersBeforeTheLastPromotion(t *testing.T) {
	c := startClusterWithSpare(t, nil)
	c.replaceWithSpare(2)
	c.startReplica(2)
	c.waitUntil("the spare has the promotion", 5*time.Second, c.servers[spareRank].storage.HasAnyUnappliedChange)
	c.blocked[[2]string{"r0", "r3"}] = true
	c.waitUntil("the leader has applied the promotion", time.Second, func() bool { return c.servers[0].storage.Applied.Members[2].IsVoter })
	c.killReplica(spareRank)
	c.setIsolated(0, true)
	c.Run(time.Second)
	c.restartReplica(1, nil)
	clear(c.blocked)
	if c.Run(5 * time.Second); c.servers[1].recovery.isVerified() {
		t.Fatal("replica 1 is verified, expected it to wait for the spare")
	}
	c.startReplica(spareRank)
	c.waitUntilReady()
}

func TestSpareThatRejoinsIsReadyOnlyWithTheVoteOfADemotedReplica(t *testing.T) {
	c := startClusterWithSpare(t, nil)
	c.replaceWithSpare(2)
	c.stopReplica(0)
	c.startReplica(0)
	c.waitUntil("replica 0 leads again", 5*time.Second, c.servers[0].isServingLeader)
	c.servers[0].findPeer(2).version = wire.LatestVersion // An origin's epoch would show that (areAllUpgraded).
	c.restartReplica(spareRank, vfs.NewCrashableMem())
	spare := c.servers[spareRank]
	c.waitUntil("the spare is ready", 2*time.Second, func() bool { return spare.CheckReady() == nil })
	if !spare.isVoter() {
		t.Fatal("the spare is ready as a learner, expected it to vote in place of replica 2")
	}
}

func TestTwoVotersRestartWhileALearnerIsDead(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.restartReplica(2, vfs.NewCrashableMem())
	c.waitUntil("replica 2 has lost its vote", 2*time.Second, func() bool { return !c.servers[0].storage.Applied.Members[2].IsVoter })
	c.killReplica(2)
	for rank := range 2 {
		c.publishRecords(10)
		c.restartReplica(rank, nil)
	}
	c.publishRecords(10)
}

// Replica 2 has the longest log, but not the commit of its promotion. The others need its vote, and it cannot campaign.
func TestLeaderDiesBeforeAPromotedReplicaLearnsOfItsVote(t *testing.T) {
	c := startClusterWithSpare(t, nil)
	c.replaceWithSpare(2)
	c.startReplica(2)
	leader, returned := c.servers[0], c.servers[2]
	c.waitUntil("the leader has proposed the promotion", 5*time.Second, leader.storage.HasAnyUnappliedChange)
	promotion := leader.storage.GetLastPosition()
	c.waitUntil("every replica has the promotion", time.Second, func() bool {
		return returned.storage.GetLastPosition() == promotion && c.servers[1].storage.GetLastPosition() == promotion && c.servers[spareRank].storage.GetLastPosition() == promotion
	})
	c.killReplica(0)
	c.injectRaftMessage(0, 2, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), LogTerm: new(promotion.Term), Index: new(promotion.Index),
		Entries: []*raftpb.Entry{{Term: new(promotion.Term), Index: new(promotion.Index + 1)}},
	})
	for _, rank := range []int{1, spareRank} {
		c.injectRaftMessage(0, rank, &raftpb.Message{Type: raftpb.MsgApp.Enum(), LogTerm: new(promotion.Term), Index: new(promotion.Index), Commit: new(promotion.Index)})
	}
	c.publishRecords(10)
}
