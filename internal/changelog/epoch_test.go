package changelog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/changelog/storage/storagetest"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// claimant is an origin's connection to replica 0, which sends only what a test tells it to.
type claimant struct {
	cluster *testCluster
	link    *rpc.Link
	runID   uint64
	state   wire.PublishState
	reply   wire.EpochReply
	// progressQueryID is that of the last ProgressQuery.
	progressQueryID uint64
}

func (c *testCluster) startClaimant(runID uint64) *claimant {
	o := &claimant{cluster: c, runID: runID}
	o.link = rpc.NewLink(c.startClientProcess("r0"), c.addresses[0], rpc.LinkCallbacks{OnMessage: func(message wire.Message) {
		switch message := message.(type) {
		case *wire.PublishState:
			o.state = *message
		case *wire.EpochReply:
			o.reply = *message
		case *wire.ProgressQuery:
			o.progressQueryID = message.ID
		}
	}})
	c.waitUntil("the claimant is connected", time.Second, func() bool { return o.link.GetState() == rpc.LinkUp })
	o.sendAndWait(&wire.EpochQuery{RunID: runID})
	return o
}

func (o *claimant) sendAndWait(messages ...wire.Message) {
	for _, message := range messages {
		o.link.Send(message)
	}
	o.cluster.Run(3 * roundTrip)
}

func (o *claimant) buildClaim(epoch wire.OriginEpoch, maxHead keyspace.Index) *wire.EpochClaim {
	return &wire.EpochClaim{
		Holder: wire.EpochHolder{Epoch: epoch, RunID: o.runID, Address: "origin:1"}, PreviousEpoch: epoch - 1, MaxHead: o.cluster.servers[0].getOffset(maxHead),
	}
}

func (o *claimant) buildPublish(epoch wire.OriginEpoch, first keyspace.Index, count int) *wire.Publish {
	publish := buildPublish(first, count)
	publish.First.LogID, publish.Epoch = o.cluster.servers[0].storage.LogID, epoch
	return publish
}

func (c *testCluster) expectEpoch(epoch wire.OriginEpoch, runID uint64, head keyspace.Index) {
	c.t.Helper()
	for rank, server := range c.servers {
		if applied := server.storage.Applied; applied.Origin.Epoch != epoch || applied.Origin.RunID != runID || applied.Head != head {
			c.t.Fatalf("replica %d has %+v and head %d, expected epoch %d, run %d and head %d", rank, applied.Origin, applied.Head, epoch, runID, head)
		}
	}
}

func startClusterWithoutOrigin(t *testing.T, configure func(*Options)) *testCluster {
	c := newCluster(t, 1, 3, configure)
	c.startAll()
	c.waitUntilReady()
	return c
}

func TestPublisherOfAnotherEpochIsRejected(t *testing.T) {
	c := startClusterWithoutOrigin(t, nil)
	first, second := c.startClaimant(1), c.startClaimant(2)
	first.sendAndWait(first.buildClaim(1, 0))
	first.sendAndWait(first.buildPublish(1, 1, 1))
	for _, epoch := range []wire.OriginEpoch{0, 2} {
		second.state = wire.PublishState{}
		lastIndex := c.servers[0].storage.GetLastIndex()
		second.sendAndWait(second.buildPublish(epoch, 1, 2))
		if state := second.state; !state.IsRejected || state.Holder.RunID != 1 || c.servers[0].storage.GetLastIndex() != lastIndex {
			t.Fatalf("a publisher of epoch %d received %+v, expected a rejection that names run 1, and no new entry", epoch, state)
		}
	}
	c.expectEpoch(1, 1, 1)
}

func TestRecordsBehindAClaimAreNotApplied(t *testing.T) {
	c := startClusterWithoutOrigin(t, nil)
	o := c.startClaimant(1)
	o.sendAndWait(o.buildClaim(1, 0), o.buildPublish(0, 1, 5))
	c.expectEpoch(1, 1, 0)
	o.sendAndWait(o.buildPublish(1, 1, 2))
	c.expectEpoch(1, 1, 2)
	c.origin = &testOrigin{written: 2}
	c.checkAllRecords()
}

func TestClaimIsACompareAndSwap(t *testing.T) {
	c := startClusterWithoutOrigin(t, nil)
	o := c.startClaimant(1)
	o.sendAndWait(o.buildPublish(0, 1, 3), o.buildClaim(1, 2))
	c.expectEpoch(0, 0, 3)
	rival := o.buildClaim(2, 3)
	rival.PreviousEpoch, rival.Holder.RunID = 0, 2
	o.sendAndWait(o.buildClaim(1, 3), rival)
	c.expectEpoch(1, 1, 3)
}

func TestRunningHolderKeepsItsEpoch(t *testing.T) {
	c := startClusterWithoutOrigin(t, nil)
	first, second := c.startClaimant(1), c.startClaimant(2)
	first.sendAndWait(first.buildClaim(1, 0))
	for range 20 {
		first.link.Send(&wire.EpochQuery{RunID: 1})
		second.sendAndWait(second.buildClaim(2, 0))
	}
	c.expectEpoch(1, 1, 0)
	c.Run(holderTimeout)
	second.sendAndWait(second.buildClaim(2, 0))
	c.expectEpoch(2, 2, 0)
	if first.state.Holder.Epoch != 2 {
		t.Fatalf("the former holder received %+v, expected epoch 2", first.state)
	}
	second.link.Close()
	c.Run(time.Millisecond)
	first.sendAndWait(first.buildClaim(3, 0)) // A closed connection needs no timeout.
	c.expectEpoch(3, 1, 0)
}

func TestEpochSurvivesRestartTrimAndSnapshot(t *testing.T) {
	for _, retention := range []time.Duration{time.Second, time.Hour} {
		c := startClusterWithoutOrigin(t, func(options *Options) { options.Retention = retention })
		o := c.startClaimant(1)
		o.sendAndWait(o.buildClaim(1, 0))
		o.sendAndWait(o.buildPublish(1, 1, 3), o.buildClaim(2, 3))
		for _, head := range []keyspace.Index{3, 4} {
			c.Run(3 * time.Second)
			c.restartReplica(2, vfs.NewCrashableMem())
			c.waitUntilReady()
			for rank := range c.servers {
				c.restartReplica(rank, nil)
			}
			c.waitUntilReady()
			c.Run(time.Second)
			c.expectEpoch(2, 1, head)
			for rank, server := range c.servers {
				if headEpoch := server.storage.Applied.GetHeadEpoch(); headEpoch != wire.OriginEpoch(head-2) {
					t.Fatalf("replica %d dates record %d in epoch %d, expected %d", rank, head, headEpoch, head-2)
				}
			}
			o.sendAndWait(o.buildPublish(2, 4, 1))
		}
	}
}

func (c *testCluster) readCheckpointVersion(rank int) byte {
	const frameHeaderBytes = 8
	return storagetest.ReadFile(c.t, c.servers[rank].disk, storage.CheckpointFileName)[frameHeaderBytes]
}

func TestClaimWaitsUntilEveryReplicaIsUpgraded(t *testing.T) {
	c := newCluster(t, 1, 3, nil)
	c.servers[2].versionLimit = wire.OldestVersion
	c.startAll()
	c.waitUntilReady()
	o := c.startClaimant(1)
	o.sendAndWait(o.buildPublish(0, 1, 1), o.buildClaim(1, 1))
	c.expectEpoch(0, 0, 1)
	if o.reply.AcceptsClaims || c.readCheckpointVersion(0) != 1 {
		t.Fatalf("reply is %+v and the checkpoint's version is %d, expected no claims and version 1", o.reply, c.readCheckpointVersion(0))
	}
	c.servers[2].versionLimit = 0
	c.restartReplica(2, nil)
	c.waitUntilReady()
	o.sendAndWait(&wire.EpochQuery{RunID: 1}, o.buildClaim(1, 1))
	c.expectEpoch(1, 1, 1)
	if !o.reply.AcceptsClaims || c.readCheckpointVersion(2) != 2 {
		t.Fatalf("reply is %+v and the checkpoint's version is %d, expected claims and version 2", o.reply, c.readCheckpointVersion(2))
	}
}

func TestOriginOfEarlierReleaseHearsNoCommitOfAnEpoch(t *testing.T) {
	c := startClusterWithoutOrigin(t, nil)
	released := c.startOrigin()
	released.process.VersionLimit = wire.OldestVersion
	released.process.ResetConnections()
	released.writeRecords(1)
	c.waitUntil("record 1 is committed", 2*time.Second, func() bool { return released.committed == 1 })
	released.process.Pause()
	c.Run(holderTimeout)
	o := c.startClaimant(1)
	o.sendAndWait(o.buildClaim(1, 1))
	o.sendAndWait(o.buildPublish(1, 2, 1))
	released.process.Resume()
	released.writeRecords(2)
	if c.Run(2 * time.Second); released.committed != 1 {
		t.Fatalf("the superseded origin was told of index %d, expected 1", released.committed)
	}
	c.expectEpoch(1, 1, 2)
}

func TestNewEpochVoidsProgressReplies(t *testing.T) {
	c := startProgressCluster(t, 1)
	o := c.startClaimant(1)
	o.sendAndWait(o.buildClaim(1, 0))
	var heads []wire.HeadReply
	node := rpc.NewLink(c.startClientProcess("r0"), c.addresses[0], rpc.LinkCallbacks{OnMessage: func(message wire.Message) {
		heads = append(heads, *message.(*wire.HeadReply))
	}})
	c.Run(roundTrip)
	node.Send(&wire.HeadQuery{ID: 1})
	c.Run(roundTrip)
	buildReply := func(epoch wire.OriginEpoch, floors wire.VersionFloors) *wire.ProgressReply {
		return &wire.ProgressReply{ID: o.progressQueryID, Committed: c.servers[0].getOffset(5), VersionFloors: floors, Epoch: epoch}
	}
	floors := wire.VersionFloors{{Family: "price", Version: 6}}
	o.sendAndWait(buildReply(1, floors), o.buildClaim(2, 0))
	o.sendAndWait(o.buildPublish(2, 1, 5), buildReply(1, floors))
	if len(heads) > 0 {
		t.Fatalf("heads are %+v, expected none from the progress of epoch 1", heads)
	}
	if o.sendAndWait(buildReply(2, nil)); len(heads) != 1 {
		t.Fatalf("heads are %+v, expected one from the progress of epoch 2", heads)
	}
}

func TestVersionFloorsWaitForTheirRecords(t *testing.T) {
	c := startProgressCluster(t, 1)
	o := c.startClaimant(1)
	o.sendAndWait(o.buildClaim(1, 0), &wire.HeadQuery{ID: 1})
	o.sendAndWait(&wire.ProgressReply{ID: o.progressQueryID, Committed: c.servers[0].getOffset(5), VersionFloors: wire.VersionFloors{{Version: 6}}, Epoch: 1})
	heads := c.servers[0].heads
	if len(heads.versionFloors) > 0 {
		t.Fatalf("floors are %v before their records are committed, expected none", heads.versionFloors)
	}
	if o.sendAndWait(o.buildPublish(1, 1, 5)); len(heads.versionFloors) != 1 {
		t.Fatalf("floors are %v, expected those of the reply", heads.versionFloors)
	}
}
