package changelog

import (
	"fmt"
	"testing"
	"time"
)

// stopReplica drains a running replica before it ends it.
func (c *testCluster) stopReplica(rank int) {
	if server := c.servers[rank]; server.isRunning {
		server.process.Do(server.BeginDrain)
		c.RunUntil(2*handoverTimeout, server.IsDrained)
	}
	c.killReplica(rank)
}

func TestLogSurvivesCleanRestartsWhileOneReplicaIsDown(t *testing.T) {
	for downRank := range 3 {
		t.Run(fmt.Sprintf("downRank=%d", downRank), func(t *testing.T) {
			c := startCluster(t, nil)
			c.startConsumer((downRank + 1) % 3).startFollowing()
			c.origin.startLoad(1)
			c.killReplica(downRank)
			for _, offset := range []int{1, 1, 2, 2, 1} {
				c.Run(3 * time.Second)
				rank := (downRank + offset) % 3
				c.stopReplica(rank)
				c.Run(time.Duration(offset-1) * 5 * time.Second)
				c.startReplica(rank)
				written := c.origin.written
				c.waitUntil("the log commits again", 5*time.Second, func() bool { return c.origin.committed > written })
			}
		})
	}
}

// After a clean stop, a second run commits with replica 2 while the witness hears nothing of it.
// A third run then has the disk of the first. testConsumer fails on a stale head.
func TestWitnessConfirmsNoRunAfterAnUnseenOne(t *testing.T) {
	for _, isConfirmedByLeader := range []bool{false, true} {
		t.Run(fmt.Sprintf("isConfirmedByLeader=%v", isConfirmedByLeader), func(t *testing.T) {
			c := startCluster(t, nil)
			c.publishRecords(10)
			c.setIsolated(2, true)
			c.Run(time.Second)
			c.stopReplica(1)
			oldDisk := c.copyDisk(1)
			if isConfirmedByLeader {
				c.setBlocked(0, 1, true)
				c.setBlocked(0, 2, false)
				c.setBlocked(1, 2, false)
				c.waitUntil("replica 0 leads", 10*time.Second, func() bool { return c.servers[2].CheckReady() == nil })
				c.servers[0].process.Do(func() { c.servers[0].node.TransferLeader(uint64(c.servers[2].storage.MemberID)) })
			}
			c.startReplica(1)
			c.waitUntil("the second run is verified", 10*time.Second, c.servers[1].recovery.isVerified)
			c.setIsolated(0, true)
			c.setBlocked(1, 2, false)
			c.Run(3 * time.Second)
			c.origin.process.Kill()
			written := c.origin.written
			for _, rank := range []int{1, 2} {
				if server := c.servers[rank]; server.isServingLeader() {
					server.process.Do(func() {
						commands, err := splitPublish(buildPublish(written+1, 10))
						requireNoError(t, err)
						server.propose(commands[0])
					})
				}
			}
			c.waitUntil("replicas 1 and 2 commit", 5*time.Second, func() bool { return c.servers[1].storage.Applied.Head == written+10 })
			c.killReplica(2)
			c.restartReplica(1, oldDisk)
			c.setIsolated(0, false)
			if c.RunUntil(10*time.Second, c.servers[1].recovery.isVerified) {
				t.Fatal("the third run is verified, although no running replica has the last records")
			}
		})
	}
}

func TestRandomFaultsWithCleanStops(t *testing.T) {
	runSeeds(t, func(c *testCluster) { c.hasCleanStops = true })
}
