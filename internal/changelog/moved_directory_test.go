package changelog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/lodestar/internal/format/wire"
)

// resumeFormerReplica commits records on replicas 0 and 2, and then lets replica 1 find the former process of
// replica 2 under its name again. It returns an error if those two serve a head without the records.
func resumeFormerReplica(c *testCluster, former *testServer) error {
	c.waitUntilReady()
	// As the leader, replica 1 would find that the former process lacks acknowledged entries.
	c.waitUntil("replica 0 leads", 15*time.Second, c.servers[0].isServingLeader)
	c.Run(time.Second)
	return isolateWithFormerReplica(c, former)
}

// isolateWithFormerReplica is resumeFormerReplica without the wait for a ready cluster.
func isolateWithFormerReplica(c *testCluster, former *testServer) error {
	c.setBlocked(1, 0, true)
	c.setBlocked(1, 2, true)
	c.publishRecords(10)
	c.origin.process.Kill()
	c.killReplica(0)
	c.killReplica(2)
	c.servers[1].process.ResetConnections() // It never gets the records that are in transit.
	clear(c.blocked)
	c.MoveAddress(c.addresses[2], former.process)
	former.process.Resume()
	c.Run(5 * time.Second)
	if survivor := c.servers[1]; survivor.CheckReady() == nil && survivor.storage.Applied.Head < c.origin.committed {
		return fmt.Errorf("replica 1 serves the head %d, expected the committed %d or no leader", survivor.storage.Applied.Head, c.origin.committed)
	}
	return nil
}

func TestCopyOfAHungReplicaAndItsFormerProcessFormNoTwoQuorums(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	former := c.moveNameOfHungReplica(2, c.copyDisk(2))
	c.startAll()
	requireNoError(t, resumeFormerReplica(c, former))
}

func TestCopyThatStartsWithoutALeaderAndItsFormerProcessFormNoTwoQuorums(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.killReplica(0)
	former := c.moveNameOfHungReplica(2, c.copyDisk(2))
	c.Run(time.Second)
	c.startAll()
	requireNoError(t, resumeFormerReplica(c, former))
}

func TestRaftMessageOfAFormerProcessIsDropped(t *testing.T) {
	c := startCluster(t, nil)
	former := c.moveNameOfHungReplica(2, c.copyDisk(2))
	c.startAll()
	c.waitUntilReady()
	recipient := c.servers[1]
	term := recipient.storage.CurrentTerm + 10
	encoded, err := proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(former.storage.MemberID)), To: new(uint64(recipient.storage.MemberID)), Term: &term,
	})
	requireNoError(t, err)
	for _, sender := range []*testServer{former, c.servers[2]} {
		recipient.process.Do(func() {
			requireNoError(t, recipient.handleRaftMessage(nil, &wire.RaftMessage{LogID: testLogID, Message: encoded, Incarnations: sender.incarnations.known}))
		})
		if c.Run(time.Millisecond); (recipient.storage.CurrentTerm == term) == (sender == former) {
			t.Fatalf("term = %d, expected %d only after the successor's message", recipient.storage.CurrentTerm, term)
		}
	}
}

// Only the disks of replicas 0 and 1 know of the copy when the former process returns.
func TestFormerProcessStaysFencedAfterEveryPeerHasRestarted(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	former := c.moveNameOfHungReplica(2, c.copyDisk(2))
	c.startAll()
	c.waitUntilReady()
	for rank := range c.servers {
		c.killReplica(rank)
	}
	c.MoveAddress(c.addresses[2], former.process)
	former.process.Resume()
	c.startReplica(0)
	c.startReplica(1)
	if c.Run(5 * time.Second); c.servers[0].recovery.isVerified() || c.servers[1].recovery.isVerified() || !former.isSuperseded {
		t.Fatal("a replica has counted the former process's status, or that process has not failed")
	}
	// Its supervisor restarts it.
	c.servers[2] = former
	c.restartReplica(2, nil)
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestRebootedReplicaIsVerifiedOnlyAfterItsPeersHaveSavedItsIncarnation(t *testing.T) {
	for _, slowRank := range []int{0, 1} {
		c := startCluster(t, nil)
		c.publishRecords(10)
		c.setDiskLatency(slowRank, 3*time.Second)
		c.rebootReplica(2)
		if c.Run(2 * time.Second); c.servers[2].recovery.isVerified() {
			t.Fatalf("replica 2 is verified before replica %d has saved its incarnation", slowRank)
		}
		c.setDiskLatency(slowRank, 0)
		c.waitUntilReady()
	}
}

// Only the write of the incarnations is slow, so the leader can commit the entry that precedes a confirmation.
func TestLeaderConfirmsARebootedReplicaOnlyAfterAQuorumHasSavedItsIncarnation(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.servers[1].incarnations.isSaving = true
	c.rebootReplica(2)
	if c.Run(2 * time.Second); c.servers[2].recovery.isVerified() {
		t.Fatal("replica 2 is verified before replica 1 has saved its incarnation")
	}
	c.servers[1].incarnations.isSaving = false
	c.waitUntilReady()
}

func TestFleetRecoversFromAPowerLossBesideAnUnwritableDisk(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.configure = func(options *Options) {
		if options.ReplicaIndex == 2 {
			options.FS, options.OnFailure = limitedDisk{options.FS, new(int64)}, func(error) {}
		}
	}
	for rank := range c.servers {
		c.rebootReplica(rank)
	}
	c.publishRecords(10)
}

func (c *testCluster) rebootReplica(rank int) {
	c.servers[rank].directoryLockID = 0
	c.restartReplica(rank, nil)
}

func TestRebootsKeepTheMemberIDs(t *testing.T) {
	c := startCluster(t, nil)
	expected := slices.Clone(c.servers[0].storage.Applied.Members)
	for _, ranks := range [][]int{{2}, {1}, {0}, {0, 1}, {0, 1, 2}} {
		for _, rank := range ranks {
			c.rebootReplica(rank)
		}
		c.waitUntilReady()
		if c.publishRecords(10); !slices.Equal(c.servers[0].storage.Applied.Members, expected) {
			t.Fatalf("members = %v after the reboot of %v, expected %v", c.servers[0].storage.Applied.Members, ranks, expected)
		}
	}
}

func TestLogSurvivesALostDiskAtAnyTimeAfterAReboot(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += roundTrip {
		c := startCluster(t, nil)
		c.publishRecords(10)
		c.rebootReplica(1)
		c.Run(delay)
		c.restartReplica(2, vfs.NewCrashableMem())
		c.waitUntilReady()
		c.checkAllRecords()
	}
}

// Replica 1 remembers the claim of replica 2's first run, but has been rolled back while that rebooted.
func TestRebootWithAnEarlierClockExceedsTheReplicasOwnLastClaim(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.configure = func(options *Options) {
		options.GetWallTime = func() time.Time { return time.Unix(1_700_000_000, 0).Add(c.GetElapsed()) }
	}
	for _, server := range c.servers[:2] {
		server.versionLimit = wire.Version4
	}
	c.restartReplica(0, nil)
	c.restartReplica(1, nil)
	c.rebootReplica(2)
	c.waitUntilReady()
	c.servers[1].versionLimit = 0
	c.restartReplica(1, nil)
	c.waitUntilReady()
	c.checkAllRecords()
}
