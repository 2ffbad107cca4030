package changelog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

// recordsPerTick is 150,000 records or 19 MB per second with startLoad.
const recordsPerTick = 1500

// sendQueue is the first-in, first-out queue through which a machine sends everything.
type sendQueue struct{ idleAt, maxDelay time.Duration }

func (c *testCluster) limitSendRate(rank int, bytesPerSecond float64) *sendQueue {
	queue := new(sendQueue)
	c.GetSendDelay = func(from rpc.Address, byteCount int) time.Duration {
		if from != c.addresses[rank] {
			return 0
		}
		queue.idleAt = max(queue.idleAt, c.GetElapsed()) + time.Duration(float64(byteCount)/bytesPerSecond*float64(time.Second))
		queue.maxDelay = max(queue.maxDelay, queue.idleAt-c.GetElapsed())
		return queue.idleAt - c.GetElapsed()
	}
	return queue
}

func (c *testCluster) setIsolated(rank int, isIsolated bool) {
	for other := range c.servers {
		if other != rank {
			c.setBlocked(rank, other, isIsolated)
		}
	}
}

// isCurrent reports whether index is within 200 ms of the writes.
func (c *testCluster) isCurrent(index keyspace.Index) bool {
	return index+20*recordsPerTick >= c.origin.written
}

// startClusterWithQueue returns under load, with replica 2 isolated and 57 MB behind.
func startClusterWithQueue(t *testing.T) (c *testCluster, stopLoad func()) {
	c = startCluster(t, func(options *Options) {
		// A disk that can crash copies a whole segment at each sync.
		disk := vfs.NewMem()
		_, err := vfs.Clone(options.FS, disk, testDirectory, testDirectory)
		requireNoError(t, err)
		options.FS, options.TailBytes = disk, 16<<20
	})
	c.setIsolated(2, true)
	stopLoad = c.origin.startLoad(recordsPerTick)
	c.Run(3 * time.Second)
	return c, stopLoad
}

func TestCatchUpKeepsTheLeadersQueueShort(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	c, _ := startClusterWithQueue(t)
	var consumers []*testConsumer
	for range 4 {
		consumers = append(consumers, c.startConsumer(0))
	}
	queue, term := c.limitSendRate(0, 110e6), c.servers[0].storage.CurrentTerm
	c.setIsolated(2, false)
	for index, consumer := range consumers {
		consumer.subscribe(0, listPartitions(1)[4*index:][:4])
	}
	c.waitUntil("all readers have caught up", 5*time.Second, func() bool {
		isCurrent := c.isCurrent(c.servers[2].storage.Applied.Head)
		for _, consumer := range consumers {
			isCurrent = isCurrent && c.isCurrent(consumer.through)
		}
		return isCurrent
	})
	c.Run(500 * time.Millisecond)
	t.Logf("longest queue delay %v at %v", queue.maxDelay, c.GetElapsed())
	if queue.maxDelay > 100*time.Millisecond || c.servers[0].storage.CurrentTerm != term {
		t.Fatalf("the longest queue delay is %v and the term %d, expected at most 100ms and %d", queue.maxDelay, c.servers[0].storage.CurrentTerm, term)
	}
	if c.servers[0].catchUp.isFollowerBehind || c.servers[0].delivery.subscriptions[0].isBehind {
		t.Fatal("a reader that has caught up is still paced")
	}
}

// addDelay makes everything that replica 0 sends late by delay, whatever its rates.
func (c *testCluster) addDelay(delay time.Duration) {
	c.GetSendDelay = func(from rpc.Address, _ int) time.Duration {
		if from != c.addresses[0] {
			return 0
		}
		return delay
	}
}

// startSlowCatchUp returns once replica 2 is catching up at the least rate.
func startSlowCatchUp(t *testing.T) *testCluster {
	c, _ := startClusterWithQueue(t)
	c.setIsolated(2, false)
	c.waitUntil("the follower is paced", 2*time.Second, func() bool { return c.servers[0].catchUp.isFollowerBehind })
	c.addDelay(2 * catchUpTargetDelay)
	c.Run(300 * time.Millisecond)
	return c
}

func TestCatchUpGainsOnTheWritesDespiteAConstantDelay(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	c := startSlowCatchUp(t)
	consumer := c.startConsumer(0)
	consumer.subscribe(0, listPartitions(1))
	c.Run(100 * time.Millisecond)
	starts := []keyspace.Index{c.servers[2].storage.Applied.Head, consumer.through}
	c.Run(time.Second)
	for index, end := range []keyspace.Index{c.servers[2].storage.Applied.Head, consumer.through} {
		// The least rates are 1.25 times the writes plus 4 MiB/s, and 1.5 times plus 8 MiB/s.
		expected := []float64{1.47, 1.94}[index]
		if factor := float64(end-starts[index]) / (100 * recordsPerTick); factor < expected-0.2 || factor > expected+0.2 {
			t.Fatalf("reader %d advanced %.2f times as fast as the writes, expected %.2f ± 0.2", index, factor, expected)
		}
	}
	c.waitUntil("both readers have caught up", 8*time.Second, func() bool {
		return c.isCurrent(c.servers[2].storage.Applied.Head) && c.isCurrent(consumer.through)
	})
}

func TestFollowerThatTheQuorumNeedsIsNotPaced(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		injectFault func(*testCluster)
		timeout     time.Duration
	}{
		"other follower is killed":     {func(c *testCluster) { c.killReplica(1) }, 400 * time.Millisecond},
		"other follower's disk stalls": {func(c *testCluster) { c.setDiskLatency(1, time.Minute) }, maxCommitDelay + 200*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSlowCatchUp(t)
			test.injectFault(c)
			c.waitUntil("pacing ends", test.timeout, func() bool { return !c.servers[0].catchUp.isFollowerBehind })
			written := c.origin.written
			c.waitUntil("the writes are committed", time.Second, func() bool { return c.origin.committed >= written })
		})
	}
}

func TestIdleLogDoesNotPace(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	c, stopLoad := startClusterWithQueue(t)
	stopLoad()
	c.Run(time.Second)
	consumer := c.startConsumer(0)
	consumer.subscribe(0, listPartitions(1))
	c.waitUntil("the replay ends", 300*time.Millisecond, func() bool { return consumer.through == c.origin.written })
}

func TestStalledLogIsNotIdle(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	c, _ := startClusterWithQueue(t)
	c.killReplica(1)
	c.Run(time.Second)
	consumer := c.startConsumer(0)
	consumer.subscribe(0, listPartitions(1))
	if c.Run(300 * time.Millisecond); consumer.through == 0 || consumer.through > c.origin.committed/4 {
		t.Fatalf("the consumer has %d of %d records after 300ms, expected a paced start", consumer.through, c.origin.committed)
	}
}

func TestLeadershipReturnsOnlyToAReplicaWithoutAQueueInTransit(t *testing.T) {
	c := startCluster(t, nil)
	c.origin.startLoad(10)
	c.killReplica(0)
	c.waitUntil("replica 1 leads", 2*time.Second, c.servers[1].isServingLeader)
	c.startReplica(0)
	c.setDiskLatency(0, 4*maxHandoverLag)
	if c.RunUntil(10*time.Second, func() bool { return !c.servers[1].isServingLeader() }) {
		t.Fatal("replica 1 handed over to a replica whose acknowledgements are late")
	}
	c.setDiskLatency(0, time.Millisecond)
	c.waitUntil("replica 0 leads", 2*time.Second, c.servers[0].isServingLeader)
}

func TestLiveFrameRateIsBoundedWithManySubscriptions(t *testing.T) {
	const consumerCount, duration = 135, time.Second
	c := startCluster(t, nil)
	var consumers []*testConsumer
	for range consumerCount {
		consumers = append(consumers, c.startConsumer(0))
		consumers[len(consumers)-1].subscribe(0, listPartitions(1))
	}
	rpc.Repeat(c.origin.process, time.Millisecond, func() { c.origin.writeRecords(1) })
	c.Run(duration)
	limit := int(duration/(consumerCount*deliveryIntervalPerSubscription)) + 2
	if first := consumers[0]; first.frameCount > limit || first.through < 900 {
		t.Fatalf("frameCount = %d through %d, expected at most %d frames and 900 records or more", first.frameCount, first.through, limit)
	}
}
