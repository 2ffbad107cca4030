package changelog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/network/rpc"
)

func startTwoReplicas(t *testing.T) *testCluster {
	c := newCluster(t, 1, 2, nil)
	c.startAll()
	c.origin = c.startOrigin()
	c.publishRecords(10)
	c.Run(time.Second)
	return c
}

// announceAddresses is one announcement of replace-log.
func (c *testCluster) announceAddresses() {
	for _, server := range c.servers {
		server.process.Do(func() { requireNoError(c.t, server.SetLogReplicas(c.addresses)) })
	}
}

func (c *testCluster) runReplaceLog() {
	c.t.Helper()
	for range 10 {
		c.announceAddresses()
		c.Run(200 * time.Millisecond)
	}
	c.waitUntilReady()
}

func (c *testCluster) expectNoHead() {
	c.t.Helper()
	first, second := c.startConsumer(0).startFollowing(), c.startConsumer(1).startFollowing()
	if c.Run(5 * time.Second); first.replyCount+second.replyCount > 0 {
		c.t.Fatalf("the replicas answered %d and %d head queries, expected none", first.replyCount, second.replyCount)
	}
}

func TestLogOfTwoReplicasSurvivesOneLostDisk(t *testing.T) {
	for _, isSurvivorRestarted := range []bool{false, true} {
		for rank := range 2 {
			t.Run(fmt.Sprintf("isSurvivorRestarted=%v,rank=%d", isSurvivorRestarted, rank), func(t *testing.T) {
				c := startTwoReplicas(t)
				c.restartReplica(rank, vfs.NewCrashableMem())
				if isSurvivorRestarted {
					c.restartReplica(1-rank, nil)
				}
				c.expectNoHead()
				if err := c.servers[1-rank].CheckReady(); err == nil || !strings.Contains(err.Error(), "replace-log") {
					t.Fatalf("the survivor reports %v, expected it to name replace-log", err)
				}
				c.runReplaceLog()
				c.publishRecords(10)
				c.checkAllRecords()
			})
		}
	}
}

func TestLogOfTwoReplicasSurvivesOneOldDisk(t *testing.T) {
	c := startTwoReplicas(t)
	oldDisk := c.copyDisk(1)
	c.publishRecords(10)
	c.restartReplica(1, oldDisk)
	c.runReplaceLog()
	c.publishRecords(10)
	c.checkAllRecords()
}

// The old disk does not know the member ID of the intact one. testConsumer fails on a stale head.
func TestOldDiskDoesNotExcludeRejoinedPeer(t *testing.T) {
	c := startTwoReplicas(t)
	oldDisk := c.copyDisk(0)
	c.restartReplica(1, vfs.NewCrashableMem())
	c.runReplaceLog()
	c.publishRecords(10)
	c.isReplaceLogRunning = true
	c.restartReplica(0, oldDisk)
	c.startConsumer(0).startFollowing()
	c.runReplaceLog()
	c.checkAllRecords()
}

func TestReplicaDoesNotExcludePeerWithAnotherLog(t *testing.T) {
	c := startTwoReplicas(t)
	c.restartReplica(1, createDisk(t, testLogID+1, 1, 2))
	c.Run(time.Second)
	c.announceAddresses()
	c.expectNoHead()
}

func TestReplacedHostDoesNotExcludeEmptyPeer(t *testing.T) {
	c := startTwoReplicas(t)
	c.killReplica(1)
	oldServer, oldAddresses := c.servers[1], c.addresses
	c.servers[1], c.addresses = &testServer{disk: vfs.NewCrashableMem()}, slices.Clone(c.addresses)
	c.addresses[1].HostPort = "new-host:1"
	c.startReplica(1)
	c.runReplaceLog()
	c.publishRecords(10)
	c.killReplica(1)
	c.servers[1], c.addresses = oldServer, oldAddresses
	c.restartReplica(0, vfs.NewCrashableMem())
	c.startReplica(1)
	c.expectNoHead()
}

func TestExcludedPeerRejoinsWithItsOriginalDisk(t *testing.T) {
	c := startTwoReplicas(t)
	originalDisk := c.copyDisk(1)
	c.restartReplica(1, vfs.NewCrashableMem())
	c.Run(3 * time.Second)
	c.announceAddresses()
	c.killReplica(1)
	c.publishRecords(10)
	c.restartReplica(1, originalDisk)
	c.waitUntilReady()
	c.checkAllRecords()
}

// The stored commit index is behind the last record. testConsumer fails on a stale head.
func TestRestartedSurvivorReturnsNoStaleHead(t *testing.T) {
	c := startTwoReplicas(t)
	c.restartReplica(1, vfs.NewCrashableMem())
	c.Run(3 * time.Second)
	c.announceAddresses()
	c.waitUntil("replica 1 is a learner", 5*time.Second, func() bool {
		id := c.servers[1].storage.MemberID
		return id != 0 && c.servers[0].storage.Applied.Members[1] == storage.Member{ID: id}
	})
	c.killReplica(1)
	c.publishRecords(10)
	c.restartReplica(0, nil)
	c.setDiskLatency(0, 300*time.Millisecond)
	c.startReplica(1)
	// A learner of an earlier release forwards a ReadIndex before the term's first commit.
	learner := c.servers[1]
	rpc.Repeat(learner.process, 50*time.Millisecond, func() {
		if learner.node != nil {
			learner.heads.reads.lastRound++
			requestContext := binary.LittleEndian.AppendUint64(nil, learner.recovery.runID)
			learner.node.ReadIndex(binary.LittleEndian.AppendUint64(requestContext, learner.heads.reads.lastRound))
		}
	})
	for rank := range c.servers {
		c.startConsumer(rank).startFollowing()
	}
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestOldDiskOfSoleVoterDoesNotElectItself(t *testing.T) {
	c := startTwoReplicas(t)
	c.restartReplica(1, vfs.NewCrashableMem())
	c.Run(3 * time.Second)
	c.announceAddresses()
	c.waitUntil("replica 1 is no voter", 5*time.Second, func() bool { return !c.servers[0].storage.Applied.Members[1].IsVoter })
	c.Run(10 * time.Millisecond)
	oldDisk := c.copyDisk(0)
	c.waitUntilReady()
	c.publishRecords(10)
	c.restartReplica(0, oldDisk)
	c.startConsumer(0).startFollowing()
	c.runReplaceLog()
	c.checkAllRecords()
}

// Replica 1 loses power as soon as it reports ready, and replica 0 returns with an earlier disk. testConsumer fails on a stale head.
func TestPowerLossAfterAPromotionLosesNoRecord(t *testing.T) {
	for _, isLearnerKnown := range []bool{false, true} {
		t.Run(fmt.Sprintf("isLearnerKnown=%v", isLearnerKnown), func(t *testing.T) {
			c := startTwoReplicas(t)
			oldDisk := c.copyDisk(0)
			c.restartReplica(1, vfs.NewCrashableMem())
			c.Run(3 * time.Second)
			c.announceAddresses()
			c.waitUntil("replica 1 is a learner", 5*time.Second, func() bool {
				id := c.servers[1].storage.MemberID
				return id != 0 && c.servers[0].storage.Applied.Members[1] == storage.Member{ID: id}
			})
			c.servers[1].process.Pause()
			if c.Run(100 * time.Millisecond); isLearnerKnown {
				oldDisk = c.copyDisk(0)
			}
			c.publishRecords(10)
			c.servers[1].process.Resume()
			c.waitUntilReady()
			c.isReplaceLogRunning = true
			c.restartReplica(1, nil)
			c.restartReplica(0, oldDisk)
			c.startConsumer(0).startFollowing()
			c.runReplaceLog()
			c.checkAllRecords()
		})
	}
}

// Two disks are unrepaired, so the log may stop. The learner has a record that the old disk lacks.
func TestOldDiskDoesNotExcludeALearnerThatIsAhead(t *testing.T) {
	c := startTwoReplicas(t)
	oldDisk := c.copyDisk(0)
	c.publishRecords(10)
	c.restartReplica(1, vfs.NewCrashableMem())
	c.Run(3 * time.Second)
	c.announceAddresses()
	learner := c.servers[1].storage
	c.waitUntil("replica 1 has every record", 5*time.Second, func() bool {
		return learner.Applied.Head == c.origin.written && learner.IsReleasable(learner.Applied.Index)
	})
	c.isReplaceLogRunning = true
	c.restartReplica(1, nil)
	c.restartReplica(0, oldDisk)
	c.expectNoHead()
}
