package changelog

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

// useSmallFiles makes a few thousand records span many segments, mostly outside the tail.
func useSmallFiles(options *Options) { options.RetentionBytes, options.TailBytes = 2<<20, 16<<10 }

func TestReplicaRejoinsUnderNewMemberID(t *testing.T) {
	testsize.SkipIfShort(t)
	damages := map[string]func(c *testCluster, rank int, old *vfs.MemFS) *vfs.MemFS{
		"empty":       func(*testCluster, int, *vfs.MemFS) *vfs.MemFS { return vfs.NewCrashableMem() },
		"old":         func(_ *testCluster, _ int, old *vfs.MemFS) *vfs.MemFS { return old },
		"earlier log": func(c *testCluster, rank int, _ *vfs.MemFS) *vfs.MemFS { return createDisk(c.t, testLogID+1, rank, 3) },
		"missing segment": func(c *testCluster, rank int, _ *vfs.MemFS) *vfs.MemFS {
			disk := c.copyDisk(rank)
			requireNoError(c.t, disk.Remove(disk.PathJoin(testDirectory, storage.SegmentNumber(2).GetFileName())))
			return disk
		},
	}
	for _, name := range []string{storage.CheckpointFileName, storage.SegmentNumber(1).GetFileName()} {
		damages["corrupt "+name] = func(c *testCluster, rank int, _ *vfs.MemFS) *vfs.MemFS {
			disk := c.copyDisk(rank)
			flipMiddleByte(c.t, disk, name)
			return disk
		}
	}
	for name, damageDisk := range damages {
		for _, rank := range []int{0, 2} {
			t.Run(fmt.Sprintf("%s/replica %d", name, rank), func(t *testing.T) {
				c := startCluster(t, useSmallFiles)
				c.publishRecords(1000)
				old, id := c.copyDisk(rank), c.servers[rank].storage.MemberID
				c.publishRecords(5000)
				c.Run(roundTrip)
				consumer := c.startConsumer(1).startFollowing()
				stopLoad := c.origin.startLoad(2)
				c.restartReplica(rank, damageDisk(c, rank, old))
				c.waitUntilReady()
				// A new leader has no record of what the old leader's disk held.
				if isIDReusable := name == "old" && rank == 0; !isIDReusable && c.servers[rank].storage.MemberID == id {
					t.Fatalf("member ID is still %x", id)
				}
				stopLoad()
				c.publishRecords(1)
				c.checkAllRecords()
				if age := consumer.getMaxProofAge(); age > time.Second {
					t.Fatalf("proof age = %v, expected at most 1s", age)
				}
				c.killReplica(1)
				c.publishRecords(1) // needs the rejoined replica's vote
			})
		}
	}
}

func TestEmptyDirectoriesNeverCreateLog(t *testing.T) {
	for _, intactCount := range []int{0, 1} {
		c := newCluster(t, 1, 3, nil)
		for _, server := range c.servers[intactCount:] {
			server.disk = vfs.NewCrashableMem()
		}
		c.startAll()
		consumer := c.startConsumer(0).startFollowing()
		c.Run(10 * time.Second)
		if consumer.replyCount+consumer.frameCount > 0 || c.servers[0].CheckReady() == nil || c.servers[2].storage.LogID != 0 {
			t.Fatalf("a log with %d intact disks is in service", intactCount)
		}
	}
}

// commitOnTwoReplicas commits records 11 to 20 on replicas 0 and 2 only, and
// returns a copy of replica 2's disk from before.
func commitOnTwoReplicas(c *testCluster) *vfs.MemFS {
	c.publishRecords(10)
	c.Run(time.Second)
	old := c.copyDisk(2)
	c.killReplica(1)
	c.publishRecords(10)
	return old
}

func TestOldDiskDoesNotElectShortLog(t *testing.T) {
	c := startCluster(t, nil)
	old := commitOnTwoReplicas(c)
	c.killReplica(0)
	c.restartReplica(2, old)
	c.startReplica(1)
	consumer := c.startConsumer(1).startFollowing()
	c.Run(5 * time.Second)
	// Replica 0 is heard, and fails before it can lead.
	c.startReplica(0)
	c.waitUntil("replicas 1 and 2 are verified", time.Second, func() bool { return c.servers[1].node != nil && c.servers[2].node != nil })
	c.killReplica(0)
	c.Run(5 * time.Second)
	if consumer.replyCount > 0 {
		t.Fatalf("replicas without records 11 to 20 answered %d head queries", consumer.replyCount)
	}
	c.startReplica(0)
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestOldDiskDoesNotSupportDeposedLeader(t *testing.T) {
	t.Run("new leader is not heard", func(t *testing.T) { resumeDeposedLeader(t, false) })
	t.Run("new leader is heard", func(t *testing.T) { resumeDeposedLeader(t, true) })
}

func resumeDeposedLeader(t *testing.T, isNewLeaderHeard bool) {
	c := startCluster(t, nil)
	consumer := c.startConsumer(0).startFollowing()
	c.publishRecords(10)
	c.Run(time.Second)
	old := c.copyDisk(2)
	c.servers[0].process.Pause()
	c.blocked[[2]string{"r2", "r0"}] = true
	c.publishRecords(10)
	c.restartReplica(2, old)
	if isNewLeaderHeard {
		c.waitUntil("replica 2 hears replica 1", time.Second, func() bool { return c.servers[2].findPeer(1).status != nil })
	}
	c.killReplica(1)
	c.servers[0].process.ResetConnections() // it never hears of the new term
	clear(c.blocked)
	c.servers[0].process.Resume()
	replyCount := consumer.replyCount
	c.Run(3 * time.Second)
	if consumer.replyCount != replyCount {
		t.Fatal("the deposed leader answered a head query")
	}
	c.startReplica(1)
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestAllReplicasRestartTogether(t *testing.T) {
	for _, disk := range []string{"intact", "old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			c := startCluster(t, nil)
			old := commitOnTwoReplicas(c)
			c.killReplica(0)
			c.killReplica(2)
			c.servers[2].disk = map[string]*vfs.MemFS{"intact": c.servers[2].disk, "old": old, "empty": vfs.NewCrashableMem()}[disk]
			c.startAll()
			if reply, latency := c.startConsumer(1).readHead(); reply.Head.Index != keyspace.Index(20) || latency > time.Second {
				t.Fatalf("head = %v after %v, expected 20 within 1s", reply.Head, latency)
			}
			c.waitUntilReady()
			c.checkAllRecords()
		})
	}
}

func TestReplicaCatchesUpFromLeaderAlone(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.setBlocked(1, 2, true)
	c.restartReplica(2, nil)
	c.waitUntil("all replicas are ready", time.Second, c.areAllReady)
}

func TestMembershipSurvivesRestartAndTrim(t *testing.T) {
	for _, retention := range []time.Duration{time.Second, time.Hour} {
		c := startCluster(t, func(options *Options) { options.Retention = retention })
		for _, rank := range []int{2, 0, 1, 2} {
			c.publishRecords(10)
			for other := range c.servers {
				c.restartReplica(other, nil)
			}
			c.restartReplica(rank, vfs.NewCrashableMem())
			c.waitUntilReady()
			c.Run(2 * time.Second)
		}
		if reply, _ := c.startConsumer(2).readHead(); reply.Head.Index != 40 {
			t.Fatalf("head = %v, expected 40", reply.Head)
		}
	}
}

// A learner cannot campaign, so the voters must not wait to reach its position.
func TestLearnerWithLongestLogDoesNotBlockElection(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.restartReplica(2, vfs.NewCrashableMem())
	c.waitUntil("replica 2 is a learner", time.Second, func() bool {
		learner := c.servers[2].storage
		return learner.LogID != 0 && learner.Applied.Members[2] == storage.Member{ID: learner.MemberID}
	})
	c.killReplica(1)
	c.setDiskLatency(0, time.Hour)
	c.origin.writeRecords(10)
	c.Run(2 * roundTrip)
	c.killReplica(0)
	c.startAll()
	c.waitUntilReady()
	c.publishRecords(1)
	c.checkAllRecords()
}

func TestOldDiskDoesNotVoteForShortLog(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.Run(time.Second)
	old := c.copyDisk(2)
	c.setBlocked(0, 1, true)
	c.publishRecords(10)
	consumer := c.startConsumer(1).startFollowing()
	c.restartReplica(2, old)
	c.blocked[[2]string{"r1", "r2"}] = true
	c.waitUntil("replica 2 hears replica 0", time.Second, func() bool { return c.servers[2].findPeer(0).status != nil })
	c.killReplica(0)
	c.Run(roundTrip)
	c.setBlocked(1, 2, false) // replica 0's last entries stay held back
	c.Run(5 * time.Second)
	if c.servers[2].node == nil || consumer.replyCount > 0 {
		t.Fatalf("replica 2 is unverified, or replica 1 answered %d head queries without records 11 to 20", consumer.replyCount)
	}
	clear(c.blocked)
	c.startReplica(0)
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestPromotionInLastEntrySurvivesRestart(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.restartReplica(2, vfs.NewCrashableMem())
	c.waitUntilReady()
	c.Run(roundTrip)
	c.restartReplica(0, vfs.NewCrashableMem())
	c.restartReplica(1, nil)
	c.restartReplica(2, nil)
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestLogOfFiveReplicasSurvivesRestartsWhileOneIsDown(t *testing.T) {
	c := newCluster(t, 1, 5, nil)
	c.startAll()
	c.origin = c.startOrigin()
	c.publishRecords(10)
	c.killReplica(4)
	for rank, server := range c.servers[:4] {
		c.startConsumer(rank).startFollowing()
		c.restartReplica(rank, nil)
		c.publishRecords(10)
		c.waitUntil("the restarted replica is ready", 5*time.Second, func() bool { return server.CheckReady() == nil })
	}
}
