package changelog

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

func TestFirstStartElectsFirstReplica(t *testing.T) {
	for _, replicaCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			c := newCluster(t, 1, replicaCount, nil)
			c.startAll()
			c.waitUntil("all replicas are ready", 600*time.Millisecond, c.areAllReady)
			if !c.servers[0].isServingLeader() {
				t.Fatal("replica 0 is not the leader")
			}
			c.origin = c.startOrigin()
			c.publishRecords(100)
			c.checkAllRecords()
		})
	}
}

func TestCreate(t *testing.T) {
	valid := CreateOptions{LogID: testLogID, Start: 41, PartitionCount: testPartitionCount, ReplicaCount: 1}
	for _, invalid := range []CreateOptions{
		{PartitionCount: 16, ReplicaCount: 1},
		{LogID: 1, PartitionCount: 3, ReplicaCount: 1},
		{LogID: 1, PartitionCount: 16},
		{LogID: 1, PartitionCount: 16, ReplicaIndex: 3, ReplicaCount: 3},
	} {
		if Create(vfs.NewMem(), testDirectory, invalid) == nil {
			t.Errorf("Create(%+v) succeeded, expected an error", invalid)
		}
	}
	c := newCluster(t, 1, 1, nil)
	if err := Create(c.servers[0].disk, testDirectory, valid); !errors.Is(err, os.ErrExist) {
		t.Fatalf("second Create error = %v, expected os.ErrExist", err)
	}
	c.servers[0].disk = vfs.NewCrashableMem()
	requireNoError(t, Create(c.servers[0].disk, testDirectory, valid))
	c.startAll()
	if reply, _ := c.startConsumer(0).readHead(); reply.Head.Index != 41 || reply.TrimPoint != 41 {
		t.Fatalf("reply = %+v, expected head and trim point 41", reply)
	}
}

func TestPublishDropsDuplicatesAndRejectsGaps(t *testing.T) {
	c := startCluster(t, nil)
	publisher, follower := c.startConsumer(0), c.startConsumer(1).startFollowing()
	otherLog := buildPublish(16, 1)
	otherLog.First.LogID++
	for _, step := range []struct {
		name             string
		publish          *wire.Publish
		expectedHead     keyspace.Index
		expectedRejected bool
	}{
		{"first", buildPublish(1, 10), 10, false},
		{"duplicate", buildPublish(1, 5), 10, false},
		{"gap", buildPublish(12, 5), 10, true},
		{"overlap", buildPublish(6, 10), 15, false},
		{"other log", otherLog, 15, true},
		{"several entries", buildPublish(3, 5000), 5002, false},
	} {
		publisher.states = nil
		publisher.link.Send(step.publish)
		c.Run(2 * roundTrip)
		isRejected := slices.ContainsFunc(publisher.states, func(state wire.PublishState) bool { return state.IsRejected })
		if reply, _ := publisher.readHead(); reply.Head.Index != step.expectedHead || isRejected != step.expectedRejected || follower.through != step.expectedHead {
			t.Fatalf("%s: head = %v, follower = %d, isRejected = %v, expected %d and %v", step.name, reply.Head, follower.through, isRejected, step.expectedHead, step.expectedRejected)
		}
	}
	follower.link.Send(buildPublish(5003, 1))
	c.Run(time.Millisecond)
	if len(follower.states) != 1 || follower.states[0].IsLeader || !follower.states[0].IsRejected {
		t.Fatalf("a follower answered %+v, expected one rejection", follower.states)
	}
}

func TestResentRecordsTakeNoSpace(t *testing.T) {
	c := startCluster(t, nil)
	publisher := c.startConsumer(0)
	publish := buildPublish(1, 100)
	for range 10 {
		publisher.link.Send(publish)
		publisher.link.Send(buildPublish(200, 100))
		c.Run(roundTrip / 4)
	}
	if size := c.servers[0].storage.RetainedBytes; size < int64(len(publish.Records)) || size >= 2*int64(len(publish.Records)) {
		t.Fatalf("retainedBytes = %d, expected one copy of %d bytes", size, len(publish.Records))
	}
}

func TestApplyDropsDuplicatesAndRejectsGaps(t *testing.T) {
	for _, test := range []struct {
		first, expectedHead keyspace.Index
		expectedRejected    bool
	}{{1, 10, false}, {6, 10, false}, {7, 11, false}, {11, 15, false}, {12, 10, true}} {
		state := storage.AppliedState{Head: 10}
		isRejected := state.Apply(&storage.CachedEntry{Command: storage.Command{Kind: storage.CommandRecords, First: test.first, Count: 5}})
		if state.Head != test.expectedHead || isRejected != test.expectedRejected {
			t.Errorf("head = %d and isRejected = %v, expected %+v", state.Head, isRejected, test)
		}
	}
}

func TestInvalidMessageClosesConnection(t *testing.T) {
	wrongCount, wrongIndex, truncated := buildPublish(1, 3), buildPublish(2, 3), buildPublish(1, 3)
	wrongCount.Count, wrongIndex.First.Index, truncated.Records = 4, 1, truncated.Records[:200]
	c := startCluster(t, nil)
	for name, message := range map[string]wire.Message{
		"wrong count":            wrongCount,
		"wrong index":            wrongIndex,
		"truncated record":       truncated,
		"partition out of range": &wire.Subscribe{After: keyspace.Offset{LogID: testLogID}, Partitions: []keyspace.Partition{0, 16}},
		"different replica list": &wire.ReplicaStatus{ReplicaIndex: 1, ReplicaCount: 5},
		"unexpected type":        &wire.Gap{},
	} {
		consumer := c.startConsumer(0)
		consumer.link.Send(message)
		c.Run(200 * time.Millisecond)
		if reply, _ := consumer.readHead(); consumer.disconnectCount != 1 || reply.Head.Index != 0 {
			t.Errorf("%s: disconnectCount = %d and head = %v, expected 1 and 0", name, consumer.disconnectCount, reply.Head)
		}
	}
}

func TestCommitTakesOneRoundTrip(t *testing.T) {
	c := startCluster(t, nil)
	follower := c.startConsumer(2).startFollowing()
	c.publishRecords(1)
	c.Run(time.Second)
	c.origin.writeRecords(1000)
	c.waitUntil("the leader commits", roundTrip+3*time.Millisecond, func() bool { return c.origin.committed == 1001 })
	c.waitUntil("a follower delivers", roundTrip/2+deliveryInterval+time.Millisecond, func() bool { return follower.through == 1001 })
}

func TestCommitWaitsForTwoDisks(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(1)
	c.Run(time.Second)
	c.setDiskLatency(0, time.Second)
	c.setDiskLatency(1, time.Second)
	c.origin.writeRecords(1)
	c.Run(900 * time.Millisecond)
	if c.origin.committed != 1 {
		t.Fatal("a record was committed with one durable copy")
	}
	c.waitUntil("the record is committed", 200*time.Millisecond, func() bool { return c.origin.committed == 2 })
}

func TestHeadsDoNotWaitForSlowDisks(t *testing.T) {
	for _, slowRanks := range [][]int{{0}, {1}, {0, 1, 2}} {
		t.Run(fmt.Sprint(slowRanks), func(t *testing.T) {
			c := startCluster(t, nil)
			consumer := c.startConsumer(1).startFollowing()
			for _, rank := range slowRanks {
				c.setDiskLatency(rank, 1500*time.Millisecond)
			}
			term := c.servers[0].storage.CurrentTerm
			c.origin.startLoad(5)
			c.Run(6 * time.Second)
			if age, limit := consumer.getMaxProofAge(), 110*time.Millisecond+2*roundTrip; age > limit || c.servers[0].storage.CurrentTerm != term || consumer.through == 0 {
				t.Fatalf("proof age = %v, term = %d, through = %d; expected at most %v, term %d and progress", age, c.servers[0].storage.CurrentTerm, consumer.through, limit, term)
			}
		})
	}
}

func TestHeadRoundsAreSharedAndOverlap(t *testing.T) {
	c := startCluster(t, nil)
	consumer, earlierRoundCount := c.startConsumer(0), c.servers[0].heads.reads.lastRound
	for range 200 {
		consumer.queryHead()
		c.Run(200 * time.Microsecond)
	}
	c.Run(roundTrip + headRoundInterval + time.Millisecond)
	if roundCount := c.servers[0].heads.reads.lastRound - earlierRoundCount; consumer.replyCount != 200 || roundCount > 10 {
		t.Fatalf("replyCount = %d after %d rounds, expected 200 after at most 10", consumer.replyCount, roundCount)
	}
}

func TestLiveFramesArePacedAndPrecedeHeads(t *testing.T) {
	c := startCluster(t, nil)
	busy, sparse := c.startConsumer(0), c.startConsumer(0)
	busy.subscribe(0, listPartitions(1))
	sparse.subscribe(0, []keyspace.Partition{3})
	rpc.Repeat(c.origin.process, time.Millisecond, func() { c.origin.writeRecords(1) })
	for c.GetElapsed() < 2*time.Second {
		if reply, _ := sparse.readHead(); sparse.through != reply.Head.Index {
			t.Fatalf("through = %d at a reply with head %v", sparse.through, reply.Head)
		}
	}
	if limit := int(c.GetElapsed() / deliveryInterval); busy.frameCount > limit || busy.through < 1000 {
		t.Fatalf("frameCount = %d through %d, expected at most %d frames and 1000 records or more", busy.frameCount, busy.through, limit)
	}
}

func TestIdleSubscriptionReportsProgress(t *testing.T) {
	c := startCluster(t, nil)
	consumer := c.startConsumer(1)
	consumer.subscribe(0, []keyspace.Partition{testPartitionCount.GetPartition(getTestSlot(1)) ^ 1})
	c.waitUntil("an empty log reports progress", time.Millisecond, func() bool { return consumer.frameCount == 1 })
	c.publishRecords(1)
	c.waitUntil("an idle partition reports progress", 200*time.Millisecond, func() bool { return consumer.through == 1 })
}

func TestSubscriptionAheadOfReplicaWaitsAndEmptyOneEnds(t *testing.T) {
	c := startCluster(t, nil)
	consumer := c.startConsumer(1)
	consumer.subscribe(50, listPartitions(2))
	c.publishRecords(20)
	c.Run(time.Second)
	if consumer.frameCount != 0 || consumer.gap != nil {
		t.Fatalf("frameCount = %d and gap = %v, expected neither", consumer.frameCount, consumer.gap)
	}
	c.publishRecords(80)
	c.waitUntil("the records arrive", time.Second, func() bool { return consumer.through == 100 })
	consumer.link.Send(&wire.Subscribe{ID: 99})
	c.publishRecords(80)
	c.Run(time.Second)
	if consumer.through != 100 {
		t.Fatalf("through = %d after the subscription ended, expected 100", consumer.through)
	}
}

func TestPausedConsumerReplaysFromDisk(t *testing.T) {
	c := startCluster(t, func(options *Options) { options.TailBytes = 256 << 10 })
	paused, live := c.startConsumer(0), c.startConsumer(0)
	paused.subscribe(0, listPartitions(2))
	live.subscribe(0, listPartitions(16))
	paused.process.Pause()
	for range 6 {
		c.publishRecords(10_000)
	}
	c.Run(100 * time.Millisecond)
	server := c.servers[0]
	if buffered := server.delivery.subscriptions[0].client.conn.GetBufferedBytes(); buffered > maxConsumerBufferedBytes+256<<10 || live.through != 60_000 {
		t.Fatalf("buffered = %d and live.through = %d, expected backpressure and 60000", buffered, live.through)
	}
	paused.process.Resume()
	c.waitUntil("the consumer catches up", 200*time.Millisecond, func() bool { return paused.through == 60_000 })
	if paused.maxFrameBytes > 256<<10 || len(server.storage.Blocks) == 0 {
		t.Fatalf("maxFrameBytes = %d after %d block loads, expected at most 256 KiB and some loads", paused.maxFrameBytes, len(server.storage.Blocks))
	}
}

func TestLargestRecordsAreDelivered(t *testing.T) {
	c := startCluster(t, func(options *Options) { options.TailBytes = 1 })
	publish := &wire.Publish{First: keyspace.Offset{LogID: testLogID, Index: 1}, Count: 7}
	for index := range keyspace.Index(7) {
		publish.Records = wire.AppendRecord(publish.Records, &keyspace.Record{Index: index + 1, Entry: keyspace.Entry{
			Kind: keyspace.KindValue, Key: make([]byte, keyspace.MaxKeyBytes), Value: make([]byte, keyspace.MaxValueBytes),
		}})
	}
	var received []byte
	var link *rpc.Link
	link = rpc.NewLink(c.startClientProcess("r0"), c.addresses[0], rpc.LinkCallbacks{
		OnConnect: func() {
			link.Send(publish)
			link.Send(&wire.Subscribe{After: keyspace.Offset{LogID: testLogID}, Partitions: []keyspace.Partition{0}})
		},
		OnMessage: func(message wire.Message) {
			if records, isRecords := message.(*wire.Records); isRecords {
				received = append(received, records.Records...)
			}
		},
	})
	c.Run(time.Second)
	if !slices.Equal(received, publish.Records) {
		t.Fatalf("received %d bytes, expected the %d that were published", len(received), len(publish.Records))
	}
}

func TestPlacementIsRelayedPushedAndKept(t *testing.T) {
	c := startCluster(t, func(options *Options) { options.Retention = time.Second })
	node := c.startConsumer(1)
	heartbeat := &wire.Heartbeat{Member: wire.Member{Name: "cache-0", Region: "r1", RPCAddr: "cache:1", RESPAddr: "cache:2", HTTPAddr: "cache:3"}}
	rpc.Repeat(node.process, 250*time.Millisecond, func() { node.link.Send(heartbeat) })
	c.Run(5 * time.Second)
	var current placement.Map
	for _, encoded := range node.placements {
		previousEpoch := current.Epoch
		requireNoError(t, wire.Decode(encoded, &current))
		if current.Epoch <= previousEpoch {
			t.Fatalf("received epoch %d after %d", current.Epoch, previousEpoch)
		}
	}
	if current.FindRegion("r1") == nil {
		t.Fatalf("map = %+v, expected an assignment for r1", current)
	}
	// The map's entry is trimmed, so it must survive in a snapshot and in a checkpoint.
	c.restartReplica(2, vfs.NewCrashableMem())
	c.waitUntilReady()
	for rank := range c.servers {
		c.restartReplica(rank, nil)
	}
	c.waitUntilReady()
	for rank := range c.servers {
		newcomer := c.startConsumer(rank)
		newcomer.link.Send(heartbeat)
		c.Run(time.Millisecond)
		if len(newcomer.placements) != 1 || !slices.Equal(newcomer.placements[0], node.placements[len(node.placements)-1]) {
			t.Fatalf("replica %d sent %d maps, expected the current one at once", rank, len(newcomer.placements))
		}
	}
}

// A head renews the lease of a node's name, so it must not overtake a map.
func TestMapPrecedesHead(t *testing.T) {
	c := startCluster(t, nil)
	node, replica := c.startConsumer(1), c.servers[1]
	node.link.Send(&wire.Heartbeat{Member: wire.Member{Name: "cache-0", Region: "r1"}})
	c.waitUntil("the first map arrives", time.Second, func() bool { return len(node.placements) == 1 })
	replica.process.Do(func() {
		replica.storage.Applied.MapEpoch++ // The flush that applies a map answers heads first.
		replica.announcedMapEpoch++
	})
	if node.readHead(); len(node.placements) != 2 {
		t.Fatalf("%d maps arrived before the head, expected 2", len(node.placements))
	}
}
