package changelog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/changelog/storage/storagetest"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

// stopReplica is SIGTERM.
func (c *testCluster) stopReplica(rank int) {
	if server := c.servers[rank]; server.isRunning {
		server.process.Resume()
		server.process.Do(server.BeginDrain)
		c.waitUntil("the replica is drained", 2*handoverTimeout, server.IsDrained)
	}
	c.killReplica(rank)
}

// stopBesideWitness kills replica 2 and stops replica 1. It returns a copy of replica 1's disk.
func stopBesideWitness(c *testCluster) *vfs.MemFS {
	c.publishRecords(10)
	c.killReplica(2)
	c.Run(roundTrip)
	c.stopReplica(1)
	storagetest.ReadFile(c.t, c.servers[1].disk, storage.StopRecordFileName)
	return c.copyDisk(1)
}

func (c *testCluster) expectNoHeadFrom(ranks ...int) {
	c.t.Helper()
	var consumers []*testConsumer
	for _, rank := range ranks {
		consumers = append(consumers, c.startConsumer(rank).startFollowing())
	}
	c.Run(5 * time.Second)
	for index, consumer := range consumers {
		if consumer.process.Kill(); consumer.replyCount > 0 {
			c.t.Fatalf("replica %d answered %d head queries, expected none", ranks[index], consumer.replyCount)
		}
	}
}

func TestLogSurvivesCleanRestartsWhileOneReplicaIsDown(t *testing.T) {
	testsize.SkipIfShort(t)
	for deadRank := range 3 {
		t.Run(fmt.Sprintf("replica %d is down", deadRank), func(t *testing.T) {
			c := startCluster(t, nil)
			c.publishRecords(10)
			c.killReplica(deadRank)
			c.publishRecords(10)
			stopLoad := c.origin.startLoad(2)
			for _, step := range []int{1, 2, 2, 1} {
				rank := (deadRank + step) % 3
				consumer := c.startConsumer((deadRank + 3 - step) % 3).startFollowing()
				c.stopReplica(rank)
				c.startReplica(rank)
				c.Run(2 * time.Second)
				if age := consumer.getMaxProofAge(); age > 1500*time.Millisecond || c.servers[rank].CheckReady() != nil {
					t.Fatalf("proof age = %v and readiness = %v, expected at most 1.5s and nil", age, c.servers[rank].CheckReady())
				}
				t.Logf("proof age: %v", consumer.getMaxProofAge())
				consumer.process.Kill()
			}
			stopLoad()
			c.startAll()
			c.waitUntilReady()
			c.checkAllRecords()
		})
	}
}

// commitWithoutWitness commits records on replicas 1 and 2 only, and then rolls replica 1 back to stopped.
func commitWithoutWitness(c *testCluster, stopped *vfs.MemFS) {
	c.t.Helper()
	c.setBlocked(0, 1, true)
	c.setBlocked(0, 2, true)
	origin := c.origin
	c.origin = c.startOriginIn("r1")
	c.origin.written, c.origin.committed = origin.written, origin.committed
	origin.process.Kill()
	c.publishRecords(10)
	c.killReplica(2)
	c.killReplica(1)
	c.servers[0].process.ResetConnections() // It never hears of the new term.
	clear(c.blocked)
	c.restartReplica(1, stopped)
	c.expectNoHeadFrom(0, 1)
	c.startReplica(2)
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestRestoredCopyOfAStopIsConfirmedOnlyOnce(t *testing.T) {
	c := startCluster(t, nil)
	stopped := stopBesideWitness(c)
	c.startReplica(1)
	c.publishRecords(1)
	c.restartReplica(1, stopped.CrashClone(vfs.CrashCloneCfg{}))
	if c.expectNoHeadFrom(0, 1); c.servers[1].recovery.isVerified() {
		t.Fatal("the restored copy is verified, expected the witness to confirm only the first run")
	}
	c.startReplica(2)
	c.waitUntilReady()
	commitWithoutWitness(c, stopped)
}

// The witness would not know that its status has verified a run.
func TestStatusOfAWitnessVerifiesNoRunThatItCannotHear(t *testing.T) {
	c := startCluster(t, nil)
	stopBesideWitness(c)
	expectNoVerificationByADeafWitness(c)
}

// The copy with the record could be restored later.
func TestStatusOfAWitnessVerifiesNoRunWithoutTheRecord(t *testing.T) {
	c := startCluster(t, nil)
	stopBesideWitness(c)
	requireNoError(t, c.servers[1].disk.Remove(c.servers[1].storage.GetStopRecordPath()))
	expectNoVerificationByADeafWitness(c)
}

func expectNoVerificationByADeafWitness(c *testCluster) {
	c.servers[0].process.Listen(messageFilter{c.servers[0].Replica, func(message wire.Message) bool {
		_, isStatus := message.(*wire.ReplicaStatus)
		_, isRaft := message.(*wire.RaftMessage)
		return !isStatus && !isRaft
	}})
	c.servers[0].process.ResetConnections()
	c.startAll()
	if c.Run(5 * time.Second); c.servers[1].recovery.isVerified() || !c.servers[2].recovery.isVerified() {
		c.t.Fatal("replica 1 is verified or replica 2 is not, expected only replica 2 to count the witness's status")
	}
}

// Replica 2 leads, and confirms replica 1 with the quorum of the witness, which never hears from replica 1.
func TestMessageOfTheThirdVoterEndsAStop(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.setBlocked(2, 0, true)
	c.setBlocked(2, 1, true)
	c.Run(time.Second)
	c.stopReplica(1)
	stopped := c.copyDisk(1)
	clear(c.blocked)
	c.setBlocked(0, 1, true)
	c.publishRecords(1)
	c.Run(3 * time.Second)
	c.servers[0].process.Do(func() { c.servers[0].node.TransferLeader(uint64(c.servers[2].storage.MemberID)) })
	c.startReplica(1)
	c.waitUntil("replica 1 is caught up", 5*time.Second, c.servers[1].recovery.isCaughtUp)
	commitWithoutWitness(c, stopped)
}

// The record may be newer than the rest of a copy. Only replica 2 and the lost files have records 11 to 20.
func TestStopRecordBesideOldSegmentsElectsNoShortLog(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.Run(time.Second)
	old := c.copyDisk(0)
	c.servers[1].process.Listen(messageFilter{c.servers[1].Replica, func(message wire.Message) bool {
		envelope, isRaft := message.(*wire.RaftMessage)
		return !isRaft || len(envelope.Message) < 1000
	}})
	c.servers[1].process.ResetConnections()
	c.Run(time.Second)
	c.publishRecords(10)
	c.origin.process.Kill()
	c.killReplica(2)
	c.Run(roundTrip)
	c.stopReplica(0)
	storagetest.WriteFile(t, old, storage.StopRecordFileName, storagetest.ReadFile(t, c.servers[0].disk, storage.StopRecordFileName))
	c.restartReplica(0, old)
	if c.expectNoHeadFrom(0, 1); !c.servers[0].recovery.isVerified() {
		t.Fatal("replica 0 is not verified, expected the witness to confirm it")
	}
}

func TestDelayedRequestDoesNotReviveAStop(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.killReplica(2)
	c.Run(roundTrip)
	c.stopReplica(1)
	witness, stopped := c.servers[0], c.copyDisk(1)
	request, conn := *witness.findPeer(1).status, witness.findPeer(1).controlConn
	c.startAll()
	c.waitUntilReady()
	c.setBlocked(0, 1, true)
	c.setBlocked(0, 2, true)
	c.Run(time.Second)
	witness.process.Do(func() { witness.HandleMessage(conn, &request) })
	commitWithoutWitness(c, stopped)
}

// The former witness would give the stop to a restored copy, after its replacement has committed more.
func TestWitnessIsReplacedOnlyAfterTheRecordIsRemoved(t *testing.T) {
	c := startCluster(t, nil)
	stopBesideWitness(c)
	c.servers[0].process.Pause()
	c.servers[0], c.addresses = &testServer{disk: vfs.NewCrashableMem()}, slices.Clone(c.addresses)
	c.addresses[0].HostPort, c.isReplaceLogRunning = "new-host:1", true
	c.startAll()
	c.Run(5 * time.Second)
	if err := c.servers[1].CheckReady(); c.servers[1].recovery.isVerified() || !strings.Contains(err.Error(), storage.StopRecordFileName) {
		t.Fatalf("readiness = %v, expected an unverified replica that names %s", err, storage.StopRecordFileName)
	}
	requireNoError(t, c.servers[1].disk.Remove(c.servers[1].storage.GetStopRecordPath()))
	c.servers[1].process.Kill()
	c.startReplica(1)
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestWitnessWithAnEmptyDiskIsReplacedAtItsAddress(t *testing.T) {
	c := startCluster(t, nil)
	stopBesideWitness(c)
	c.restartReplica(0, vfs.NewCrashableMem())
	c.startAll()
	c.waitUntilReady()
	c.checkAllRecords()
}

// The others have a quorum, although the stopping replica does not hear replica 2.
func TestStoppedReplicaIsNotVerifiedAgain(t *testing.T) {
	c := startCluster(t, nil)
	c.setBlocked(1, 2, true)
	c.Run(time.Second)
	stopping := c.servers[1]
	stopping.process.Do(stopping.BeginDrain)
	c.setBlocked(1, 2, false)
	if c.Run(time.Second); stopping.stop == nil || stopping.recovery.isVerified() {
		t.Fatal("the replica takes part in Raft, expected it to stay out after its stop")
	}
}

func TestStopNeedsNoWitnessBesideTwoVoters(t *testing.T) {
	c := startCluster(t, nil)
	c.stopReplica(1)
	if c.servers[1].stop != nil {
		t.Fatal("the replica left Raft, expected no witness while both other replicas run")
	}
}

// messageFilter drops the messages for which isKept reports false.
type messageFilter struct {
	*Replica
	isKept func(wire.Message) bool
}

func (f messageFilter) HandleMessage(conn rpc.Conn, message wire.Message) {
	if f.isKept(message) {
		f.Replica.HandleMessage(conn, message)
	}
}

// A copy of the witness's disk is a voter, so it and replica 2 would need only replica 1's status to commit without the hung witness.
func TestMovedWitnessAndItsFormerProcessFormNoTwoQuorums(t *testing.T) {
	c := startCluster(t, nil)
	stopped := stopBesideWitness(c)
	former, formerAddresses := c.servers[0], c.addresses
	former.process.Pause()
	c.servers[0], c.addresses = &testServer{disk: former.disk.CrashClone(vfs.CrashCloneCfg{})}, slices.Clone(c.addresses)
	c.addresses[0].HostPort = "new-host:1"
	c.startAll()
	c.Run(5 * time.Second)

	isFormerSide := func(address rpc.Address) bool { return address == formerAddresses[0] || address == formerAddresses[1] }
	c.IsBlocked = func(from, to rpc.Address) bool { return isFormerSide(from) != isFormerSide(to) }
	c.addresses = formerAddresses // The restored host has its former config file too.
	c.restartReplica(1, stopped)
	former.process.Resume()
	c.Run(5 * time.Second)
	if c.servers[1].CheckReady() == nil && c.servers[2].CheckReady() == nil {
		t.Fatal("replicas 1 and 2 each have a leader across a partition, expected at most one quorum")
	}
}
