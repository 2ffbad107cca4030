package changelog

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
)

// injectRaftMessage delivers message from one replica to another, in the recipient's term.
func (c *testCluster) injectRaftMessage(from, to int, message *raftpb.Message) {
	recipient := c.servers[to]
	message.From, message.To = new(uint64(c.servers[from].storage.MemberID)), new(uint64(recipient.storage.MemberID))
	message.Term = new(recipient.storage.CurrentTerm)
	encoded, err := proto.Marshal(message)
	requireNoError(c.t, err)
	recipient.process.Do(func() {
		requireNoError(c.t, recipient.handleRaftMessage(nil, &wire.RaftMessage{LogID: testLogID, Message: encoded}))
	})
}

func TestOldDiskDoesNotVoteTwiceInOneTerm(t *testing.T) {
	c := startCluster(t, nil)
	// Replica 2 has voted for replica 0, and its disk is from before that.
	c.restartReplica(2, createDisk(t, testLogID, 2, 3))
	restarted := c.servers[2]
	c.waitUntil("replica 2 is verified", time.Second, func() bool { return restarted.node != nil })
	c.injectRaftMessage(1, 2, &raftpb.Message{Type: raftpb.MsgVote.Enum(), LogTerm: new(restarted.storage.CurrentTerm), Index: new(uint64(1000))})
	if term := c.servers[0].storage.CurrentTerm; restarted.storage.CurrentTerm != term || storage.MemberID(restarted.storage.Vote) == c.servers[1].storage.MemberID {
		t.Fatalf("replica 2 has vote %x in term %d, expected no second vote in term %d", restarted.storage.Vote, restarted.storage.CurrentTerm, term)
	}
}

func TestReplicaThatIsBehindIgnoresLeadershipTransfer(t *testing.T) {
	c := startCluster(t, nil)
	c.restartReplica(2, commitOnTwoReplicas(c))
	restarted := c.servers[2]
	c.startReplica(1)
	c.waitUntil("replica 2 is verified", time.Second, func() bool { return restarted.node != nil })
	term := restarted.storage.CurrentTerm
	c.injectRaftMessage(0, 2, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
	if restarted.recovery.isCaughtUp() || restarted.storage.CurrentTerm != term {
		t.Fatalf("isCaughtUp = %v in term %d, expected false and no campaign after term %d", restarted.recovery.isCaughtUp(), restarted.storage.CurrentTerm, term)
	}
}

func TestConfirmationOfEarlierRunIsIgnored(t *testing.T) {
	c := startCluster(t, nil)
	restarted := c.servers[2]
	earlierRunID := restarted.recovery.runID
	c.killReplica(0)
	c.restartReplica(2, nil)
	for _, runID := range []uint64{earlierRunID, restarted.recovery.runID} {
		restarted.process.Do(func() {
			requireNoError(t, restarted.handleConfirmation(&wire.Confirmation{RunID: runID, LogID: testLogID, PartitionCount: testPartitionCount, Term: 1}))
		})
		if isVerified, expected := restarted.node != nil, runID != earlierRunID; isVerified != expected {
			t.Fatalf("isVerified = %v after a confirmation of run %x, expected %v", isVerified, runID, expected)
		}
	}
}

// testConsumer fails the test on a head below an acknowledged record.
func TestResumedLeaderReturnsNoStaleHeadWithDuplicateMessages(t *testing.T) {
	for _, replacesMember := range []bool{false, true} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprintf("replacesMember=%v,seed=%d", replacesMember, seed), func(t *testing.T) {
				c := newCluster(t, seed, 3, nil)
				c.isDuplicating = true
				c.startAll()
				c.waitUntilReady()
				c.origin = c.startOrigin()
				consumer := c.startConsumer(0).startFollowing()
				c.publishRecords(10)
				if replacesMember {
					c.restartReplica(2, vfs.NewCrashableMem())
					c.waitUntil("the promotion is in progress", 5*time.Second, func() bool { return c.servers[2].storage.LogID != 0 && c.servers[2].isVoter() })
				}
				// The acknowledgements of this round wait for the leader until it is deposed.
				consumer.queryHead()
				c.Run(roundTrip / 4)
				c.servers[0].process.Pause()
				c.publishRecords(10)
				c.blocked[[2]string{"r0", "r1"}], c.blocked[[2]string{"r0", "r2"}] = true, true
				c.servers[0].process.Resume()
				for range 100 {
					consumer.queryHead()
					c.Run(5 * time.Millisecond)
				}
				clear(c.blocked)
				c.Run(3 * time.Second) // the last duplicates arrive
				if reply, _ := consumer.readHead(); reply.Head.Index != 20 {
					t.Fatalf("head = %v, expected 20", reply.Head)
				}
			})
		}
	}
}

func TestFollowerOnOldDiskCatchesUpUnderSameLeader(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.Run(time.Second)
	old := c.copyDisk(2)
	c.publishRecords(5000)
	c.Run(time.Second)
	leader, follower := c.servers[0], c.servers[2]
	term, acknowledged := leader.storage.CurrentTerm, follower.storage.GetLastPosition()
	c.restartReplica(2, old)
	shortLog := &raftpb.Message{LogTerm: new(term), Index: new(follower.storage.GetLastIndex())}
	c.waitUntil("the follower has rejoined", 15*time.Second, func() bool {
		if follower.storage.GetLastPosition().Compare(acknowledged) < 0 && follower.node != nil && follower.canVoteFor(shortLog) {
			t.Fatal("the follower would vote for a log that lacks entries that it has acknowledged")
		}
		return c.areAllReady()
	})
	if !leader.isServingLeader() || leader.storage.CurrentTerm != term {
		t.Fatalf("replica 0 is in term %d, expected it to lead term %d throughout", leader.storage.CurrentTerm, term)
	}
	c.checkAllRecords()
}
