package changelog

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

const spareRank = 3

// addSpare configures the replicas that start afterwards.
func (c *testCluster) addSpare() {
	c.hasSpare = true
	c.addresses = append(c.addresses, rpc.Address{Region: fmt.Sprint("r", len(c.servers)), HostPort: "spare:1"})
	c.servers = append(c.servers, &testServer{disk: vfs.NewCrashableMem()})
}

func startClusterWithSpare(t *testing.T, configure func(*Options)) *testCluster {
	c := newCluster(t, 1, 3, configure)
	c.addSpare()
	c.startAll()
	c.waitUntilReady()
	c.origin = c.startOrigin()
	c.publishRecords(10)
	return c
}

// replaceWithSpare kills a replica, and waits until the spare votes in its place.
func (c *testCluster) replaceWithSpare(rank int) {
	c.t.Helper()
	c.killReplica(rank)
	c.waitUntil("the spare has replaced the replica", 7*time.Second, func() bool {
		for _, server := range c.servers {
			if applied := &server.storage.Applied; server.isRunning && (!applied.Spare.IsVoter || applied.Members[rank].IsVoter) {
				return false
			}
		}
		return true
	})
	c.Run(roundTrip)
}

func TestSpareVotesInPlaceOfADeadReplica(t *testing.T) {
	testsize.SkipIfShort(t)
	for first := range 3 {
		for _, second := range []int{(first + 1) % 3, (first + 2) % 3, spareRank} {
			t.Run(fmt.Sprintf("replicas %d and %d die", first, second), func(t *testing.T) {
				c := startClusterWithSpare(t, func(options *Options) { options.TailBytes = 16 << 10 })
				consumer := c.startConsumer(spareRank).startFollowing()
				stopLoad := c.origin.startLoad(2)
				c.replaceWithSpare(first)
				if age := consumer.getMaxProofAge(); age > time.Second {
					t.Fatalf("proof age = %v, expected at most 1s", age)
				}
				stopLoad()
				c.restartReplica(second, nil)
				c.publishRecords(10)
				c.waitUntil("the restarted replica is ready", 5*time.Second, func() bool { return c.servers[second].CheckReady() == nil })
				c.killReplica(second)
				c.publishRecords(10)
				c.startReplica(second)
				c.restartReplica(first, vfs.NewCrashableMem())
				c.waitUntilReady() // The spare is a learner again.
				c.checkAllRecords()
			})
		}
	}
}

func TestRestartDoesNotPromoteTheSpare(t *testing.T) {
	c := startClusterWithSpare(t, nil)
	changeCount := len(c.servers[0].storage.StateChanges)
	c.killReplica(2)
	c.Run(3 * time.Second)
	c.startReplica(2)
	if c.Run(10 * time.Second); len(c.servers[0].storage.StateChanges) != changeCount {
		t.Fatalf("state changes are %+v, expected the first %d", c.servers[0].storage.StateChanges, changeCount)
	}
}

func TestVotersRestartTogetherWithoutTheReplicaThatCannotVote(t *testing.T) {
	for _, retention := range []time.Duration{time.Second, time.Hour} {
		for _, deadRank := range []int{1, spareRank} {
			c := startClusterWithSpare(t, func(options *Options) { options.Retention = retention })
			if deadRank == spareRank {
				c.killReplica(deadRank)
			} else {
				c.replaceWithSpare(deadRank)
			}
			c.publishRecords(10)
			c.Run(3 * time.Second)
			for rank, server := range c.servers {
				if server.isRunning {
					c.restartReplica(rank, nil)
				}
			}
			if spare, expected := c.servers[0].storage.Applied.Spare, (storage.Member{ID: c.servers[spareRank].storage.MemberID, IsVoter: deadRank != spareRank}); spare != expected {
				t.Fatalf("the spare is %+v after the restart, expected %+v", spare, expected)
			}
			c.publishRecords(10)
		}
	}
}

// Only replica 1's lost disk and the spare have the last records, and replica 2 does not know that it was replaced.
func TestOldDiskWaitsForTheSpareThatVotes(t *testing.T) {
	c := startClusterWithSpare(t, nil)
	old := c.copyDisk(1)
	c.replaceWithSpare(2)
	c.killReplica(0)
	c.publishRecords(10)
	c.origin.process.Kill()
	c.killReplica(spareRank)
	c.restartReplica(1, old)
	c.startReplica(0)
	c.startReplica(2)
	c.expectNoHeadFrom(0, 1, 2)
	if c.servers[1].recovery.isVerified() {
		t.Fatal("replica 1 is verified, expected it to wait for the spare")
	}
	c.startAll()
	c.waitUntilReady()
	c.checkAllRecords()
}

// Replica 0 has committed the promotion, and replica 1 has only stored it.
func TestUnappliedPromotionMakesTheSpareRequired(t *testing.T) {
	c := startClusterWithSpare(t, nil)
	c.killReplica(2)
	follower := c.servers[1]
	c.waitUntil("replica 1 has the promotion", 7*time.Second, follower.storage.HasAnyUnappliedChange)
	if ranks := follower.getRequiredRanks(); ranks != 0b1111 {
		t.Fatalf("required ranks are %b, expected 1111", ranks)
	}
}

func TestCleanRestartWhileAReplicaAndItsSpareAreDown(t *testing.T) {
	c := startClusterWithSpare(t, nil)
	c.replaceWithSpare(2)
	c.killReplica(0)
	c.publishRecords(10)
	for _, rank := range []int{1, spareRank} {
		c.stopReplica(rank)
		c.startReplica(rank)
		c.publishRecords(10)
	}
}

func TestSpareIsAddedAndRemovedByRollingRestarts(t *testing.T) {
	c := startCluster(t, nil)
	restartAll := func() {
		for rank := range 3 {
			c.stopReplica(rank)
			c.startReplica(rank)
			c.publishRecords(10)
			c.Run(3 * time.Second)
		}
	}
	c.addSpare()
	c.servers[2].versionLimit = wire.OldestVersion
	restartAll()
	c.startReplica(spareRank)
	if c.Run(5 * time.Second); c.servers[0].storage.Applied.Spare.ID != 0 {
		t.Fatal("the spare is a member, expected it to wait for the replica of the earlier release")
	}
	c.servers[2].versionLimit = 0
	c.restartReplica(2, nil)
	c.waitUntilReady()
	c.checkAllRecords()
	c.killReplica(spareRank)
	c.hasSpare, c.addresses, c.servers = false, c.addresses[:3], c.servers[:3]
	if restartAll(); c.servers[1].storage.Applied.Spare.ID != 0 {
		t.Fatal("the spare is a member, expected its removal")
	}
}

// Until the dead replica's demotion, a quorum is three of four voters, so one restart would stop the log.
func TestReplicaRestartsRightAfterTheSparesPromotion(t *testing.T) {
	for first := range 3 {
		for _, second := range []int{(first + 1) % 3, (first + 2) % 3, spareRank} {
			t.Run(fmt.Sprintf("replica %d dies and %d restarts", first, second), func(t *testing.T) {
				c := startClusterWithSpare(t, nil)
				c.GetDelay = func(_, _ rpc.Address) time.Duration { return time.Millisecond }
				c.killReplica(first)
				c.waitUntil("the spare votes", 7*time.Second, c.servers[spareRank].isVoter)
				c.publishRecords(1)
				c.Run(10 * time.Millisecond)
				c.restartReplica(second, nil)
				c.waitUntil("the restarted replica is ready", 5*time.Second, func() bool { return c.servers[second].CheckReady() == nil })
				c.publishRecords(10)
			})
		}
	}
}
