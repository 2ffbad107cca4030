package changelog

import (
	"testing"
	"time"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

func (c *testCluster) setRoundTrip(duration time.Duration) {
	c.GetDelay = func(from, to rpc.Address) time.Duration {
		if from.Region == to.Region {
			return 100 * time.Microsecond
		}
		return duration / 2
	}
}

// The proof age includes the 100 ms between queries and the 160 ms that a follower's query takes.
func TestFailoverKeepsProofsAlive(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for _, test := range []struct {
		name        string
		injectFault func(*testCluster)
		maxProofAge time.Duration
	}{
		{"kill", func(c *testCluster) { c.killReplica(0) }, 900 * time.Millisecond},
		{"pause", func(c *testCluster) { c.servers[0].process.Pause() }, 1100 * time.Millisecond},
		{"cut off", func(c *testCluster) { c.setBlocked(0, 1, true); c.setBlocked(0, 2, true) }, 1100 * time.Millisecond},
		{"leader cannot receive", func(c *testCluster) {
			c.blocked[[2]string{"r1", "r0"}], c.blocked[[2]string{"r2", "r0"}] = true, true
		}, 1400 * time.Millisecond},
		{"next rank has the shorter log", func(c *testCluster) {
			c.setBlocked(0, 1, true)
			c.Run(100 * time.Millisecond)
			c.servers[0].process.Pause()
		}, 1200 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			var worst time.Duration
			for phase := range 10 {
				c := startCluster(t, func(options *Options) { options.Logger = nil })
				c.setRoundTrip(80 * time.Millisecond)
				consumers := []*testConsumer{c.startConsumer(1).startFollowing(), c.startConsumer(2).startFollowing()}
				c.origin.startLoad(1)
				c.Run(time.Second + time.Duration(phase)*53*time.Millisecond)
				test.injectFault(c)
				c.Run(3 * time.Second)
				worst = max(worst, consumers[0].getMaxProofAge(), consumers[1].getMaxProofAge())
			}
			t.Logf("worst proof age: %v", worst)
			if worst > test.maxProofAge {
				t.Fatalf("proof age = %v, expected at most %v", worst, test.maxProofAge)
			}
		})
	}
}

func TestLeadershipReturnsWithoutDroppingHeads(t *testing.T) {
	c := startCluster(t, nil)
	stopLoad := c.origin.startLoad(5)
	c.killReplica(0)
	c.waitUntil("replica 1 leads", time.Second, c.servers[1].isServingLeader)
	consumer := c.startConsumer(2).startFollowing()
	c.startReplica(0)
	c.waitUntil("replica 0 leads", 5*time.Second, c.servers[0].isServingLeader)
	c.Run(time.Second)
	if age, unanswered := consumer.getMaxProofAge(), len(consumer.queries)-consumer.replyCount; age > 550*time.Millisecond || unanswered > 2 {
		t.Fatalf("proof age = %v with %d unanswered queries, expected at most 550ms and the 2 in flight", age, unanswered)
	}
	stopLoad()
	c.publishRecords(1)
	c.checkAllRecords()
}

func TestStallsDoNotChangeLeader(t *testing.T) {
	c := startCluster(t, nil)
	c.origin.startLoad(1)
	term := c.servers[0].storage.CurrentTerm
	for _, stall := range []struct {
		ranks    []int
		duration time.Duration
	}{{[]int{0}, 150 * time.Millisecond}, {[]int{1}, 3 * time.Second}, {[]int{1, 2}, 400 * time.Millisecond}, {[]int{0, 1, 2}, 3 * time.Second}} {
		for _, rank := range stall.ranks {
			c.servers[rank].process.Pause()
		}
		c.Run(stall.duration)
		for _, rank := range stall.ranks {
			c.servers[rank].process.Resume()
		}
		c.Run(time.Second)
		if c.servers[0].storage.CurrentTerm != term || !c.areAllReady() {
			t.Fatalf("stall %+v caused an election", stall)
		}
	}
	c.setBlocked(0, 1, true)
	c.Run(3 * time.Second)
	if c.servers[0].storage.CurrentTerm != term || !c.servers[0].isServingLeader() {
		t.Fatal("a follower that only the leader cannot reach deposed it")
	}
}

func TestElectionFinishesOnSlowDisks(t *testing.T) {
	c := startCluster(t, nil)
	c.setDiskLatency(1, 700*time.Millisecond)
	c.setDiskLatency(2, 700*time.Millisecond)
	c.killReplica(0)
	c.publishRecords(1)
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	c := startCluster(t, nil)
	c.origin.startLoad(1)
	c.setDiskLatency(0, time.Hour)
	c.waitUntil("replica 1 leads", 4*time.Second, c.servers[1].isServingLeader)
	if c.RunUntil(10*time.Second, func() bool { return !c.servers[1].isServingLeader() }) {
		t.Fatal("leadership left the first healthy replica")
	}
}

func TestLeadershipFollowsTheOrigin(t *testing.T) {
	c := startCluster(t, nil)
	c.Run(3 * time.Second)
	term := c.servers[0].storage.CurrentTerm
	c.origin.process.Pause()
	c.Run(5 * time.Second)
	c.origin.process.Resume()
	c.Run(5 * time.Second)
	if c.servers[0].storage.CurrentTerm != term {
		t.Fatal("an origin that reached no replica caused an election")
	}

	isCut := true
	c.IsBlocked = func(from, to rpc.Address) bool {
		return isCut && from.Region == to.Region && (from == c.addresses[0] || to == c.addresses[0])
	}
	c.waitUntil("replica 1 leads", 2*time.Second, c.servers[1].isServingLeader)
	c.publishRecords(1)
	if c.RunUntil(15*time.Second, func() bool { return !c.servers[1].isServingLeader() }) {
		t.Fatal("leadership returned to a replica that the origin cannot reach")
	}
	isCut = false
	c.waitUntil("replica 0 leads", 5*time.Second, c.servers[0].isServingLeader)
	c.publishRecords(1)
}

func TestDeposedLeaderReturnsNoStaleHead(t *testing.T) {
	c := startCluster(t, nil)
	consumer := c.startConsumer(0)
	c.publishRecords(10)
	// The acknowledgements of this round reach the leader after it is deposed.
	consumer.queryHead()
	c.Run(roundTrip / 4)
	c.servers[0].process.Pause()
	c.publishRecords(10)
	consumer.queryHead()
	c.blocked[[2]string{"r0", "r1"}], c.blocked[[2]string{"r0", "r2"}] = true, true
	c.servers[0].process.Resume()
	c.Run(300 * time.Millisecond)
	clear(c.blocked)
	c.waitUntil("both queries are answered", 2*time.Second, func() bool { return consumer.replyCount == 2 })
	if consumer.lastReply.Head.Index != 20 {
		t.Fatalf("head = %v, expected 20", consumer.lastReply.Head)
	}
}

// Replica 0 restarts and knows no former leader, while replica 1 ranks itself
// first because the former leader was replica 0. Replica 2 cannot break the tie.
func TestSplitVoteDoesNotRepeat(t *testing.T) {
	c := startCluster(t, nil)
	c.killReplica(2)
	// Both replicas start a term together, each with its own vote.
	for rank, formerLeaderRank := range []int{-1, 0} {
		server := c.servers[rank]
		server.process.Do(func() {
			server.storage.CurrentTerm, server.storage.Vote = server.storage.CurrentTerm+1, uint64(server.storage.MemberID)
			server.startNode()
			server.election = election{term: server.storage.CurrentTerm - 1, formerLeaderRank: formerLeaderRank}
		})
	}
	c.waitUntil("a replica leads", 3*time.Second, func() bool { return c.servers[0].isServingLeader() || c.servers[1].isServingLeader() })
}

// The consumer fails the test on a head below an acknowledged record.
func TestSoleVoterReturnsNoStaleHeadAfterRestart(t *testing.T) {
	c := newCluster(t, 1, 1, nil)
	c.startAll()
	c.waitUntilReady()
	c.origin = c.startOrigin()
	c.publishRecords(3)
	c.restartReplica(0, nil)
	c.setDiskLatency(0, 150*time.Millisecond)
	if reply, _ := c.startConsumer(0).readHead(); reply.Head.Index != 3 {
		t.Fatalf("head = %v, expected 3", reply.Head)
	}
}
