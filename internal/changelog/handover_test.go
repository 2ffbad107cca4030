package changelog

import (
	"testing"
	"time"

	"example.com/lodestar/internal/verify/testsize"
)

func TestHeadsContinueWithTwoSlowDisks(t *testing.T) {
	testsize.SkipIfShort(t)
	for name, latencies := range map[string][3]time.Duration{
		"leader and last":            {5 * time.Second, 0, 5 * time.Second},
		"leader and next":            {2300 * time.Millisecond, 2300 * time.Millisecond, 0},
		"all":                        {2300 * time.Millisecond, 2300 * time.Millisecond, 2300 * time.Millisecond},
		"one less than 2 s":          {5 * time.Second, 0, 1800 * time.Millisecond},
		"one near the vote timeout":  {5 * time.Second, 0, 450 * time.Millisecond},
		"next near the vote timeout": {5 * time.Second, 450 * time.Millisecond, 0},
		"one at the limit":           {5 * time.Second, 0, maxElectionWriteDuration},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			c.Run(3 * time.Second)
			consumer := c.startConsumer(1).startFollowing()
			for rank, latency := range latencies {
				c.setDiskLatency(rank, latency)
			}
			for range 7 {
				c.origin.writeRecords(1)
				c.Run(3 * time.Second)
			}
			if age := consumer.getMaxProofAge(); age > time.Second {
				t.Errorf("proof age = %v, expected at most 1s", age)
			}
		})
	}
}

func TestLeadershipReturnsAfterIdleDiskRecovers(t *testing.T) {
	c := startCluster(t, nil)
	c.Run(3 * time.Second)
	c.setDiskLatency(0, 5*time.Second)
	c.publishRecords(1)
	c.waitUntil("replica 1 leads", 5*time.Second, c.servers[1].isServingLeader)
	if c.RunUntil(30*time.Second, c.servers[0].isServingLeader) {
		t.Fatal("the leadership returned to an idle slow disk")
	}
	c.setDiskLatency(0, 0)
	c.waitUntil("replica 0 leads", 20*time.Second, c.servers[0].isServingLeader)
}

func TestLaggingReplicaIsNeitherReadyNorSuccessor(t *testing.T) {
	testsize.SkipIfShort(t)
	c := startCluster(t, nil)
	c.Run(3 * time.Second)
	c.setIsolated(1, true)
	c.origin.startLoad(20)
	c.Run(5 * time.Second)
	// The replica has an entry of the current term, and receives the others slowly.
	c.setDiskLatency(1, 10*time.Second)
	c.setIsolated(1, false)
	c.Run(2 * time.Second)
	lagging, leader := c.servers[1], c.servers[0]
	if lagging.storage.Applied.Head+5000 > leader.storage.Applied.Head {
		t.Fatalf("heads are %d and %d, expected a lag of 5,000 records", lagging.storage.Applied.Head, leader.storage.Applied.Head)
	}
	if lagging.CheckReady() == nil {
		t.Error("the lagging replica is ready")
	}
	leader.process.Do(leader.BeginDrain)
	if leader.successorRank != 2 {
		t.Errorf("successorRank = %d, expected 2", leader.successorRank)
	}
	c.setDiskLatency(1, 0)
	c.waitUntil("replica 1 is ready", 30*time.Second, func() bool { return lagging.CheckReady() == nil })
}

func TestUnverifiedReplicaDrainsAtOnce(t *testing.T) {
	c := startCluster(t, nil)
	c.restartReplica(2, nil)
	server := c.servers[2]
	c.waitUntil("replica 2 hears both peers", time.Second, func() bool { return server.peers[0].isResponsive() && server.peers[1].isResponsive() })
	server.process.Do(func() {
		server.recovery.phase, server.node = phaseUnverified, nil // as if the lists of replicas differed
		if server.BeginDrain(); !server.IsDrained() {
			t.Error("the replica is not drained")
		}
	})
}
