package changelog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/changelog/storage/storagetest"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

func (c *testCluster) measureDiskBytes(rank int) (size int) {
	disk := c.servers[rank].disk
	names, err := disk.List(testDirectory)
	requireNoError(c.t, err)
	for _, name := range names {
		size += len(storagetest.ReadFile(c.t, disk, name))
	}
	return size
}

func TestGapBoundaryIsExact(t *testing.T) {
	c := startCluster(t, func(options *Options) { options.Retention = 20 * time.Second })
	c.publishRecords(10) // record 10 is a delete
	c.Run(15 * time.Second)
	c.publishRecords(10)
	c.Run(7 * time.Second)
	checkBoundary := func() {
		t.Helper()
		for rank := range c.servers {
			consumer := c.startConsumer(rank)
			if reply, _ := consumer.readHead(); reply.TrimPoint != 10 || reply.Retention != 20*time.Second {
				t.Fatalf("replica %d: reply = %+v, expected trim point 10", rank, reply)
			}
			for after := keyspace.Index(9); after <= 11; after++ {
				consumer.subscribe(after, listPartitions(1))
				c.Run(10 * time.Millisecond)
				hasGap := consumer.gap != nil && consumer.gap.TrimPoint == keyspace.Offset{LogID: testLogID, Index: 10}
				if hasGap != (after == 9) || hasGap == (consumer.through == 20) {
					t.Fatalf("replica %d, after %d: gap = %+v and through = %d", rank, after, consumer.gap, consumer.through)
				}
			}
		}
	}
	checkBoundary()
	for rank := range c.servers {
		c.restartReplica(rank, nil)
	}
	c.waitUntilReady()
	checkBoundary()
	c.restartReplica(1, vfs.NewCrashableMem())
	c.waitUntilReady()
	checkBoundary()
}

func TestOtherLogGetsGap(t *testing.T) {
	c := startCluster(t, nil)
	consumer := c.startConsumer(1)
	consumer.link.Send(&wire.Subscribe{ID: consumer.subscriptionID, After: keyspace.Offset{LogID: testLogID + 1, Index: 500}, Partitions: listPartitions(1)})
	c.Run(time.Millisecond)
	if consumer.gap == nil || consumer.gap.TrimPoint.LogID != testLogID {
		t.Fatalf("gap = %+v, expected one that names log %x", consumer.gap, testLogID)
	}
}

func TestAgeSurvivesRestartAndFreesDisk(t *testing.T) {
	c := startCluster(t, func(options *Options) { options.Retention = 10 * time.Second })
	c.publishRecords(1000)
	c.Run(time.Second)
	for rank := range c.servers {
		c.killReplica(rank)
	}
	c.Run(10 * time.Second)
	c.startAll()
	startedAt := c.GetElapsed()
	c.waitUntilReady()
	c.Run(time.Second)
	if reply, _ := c.startConsumer(0).readHead(); reply.TrimPoint != 0 {
		t.Fatalf("trim point = %d during the restart grace, expected 0", reply.TrimPoint)
	}
	// The grace is 5 s, and trimming runs each second. Without the stored age it would take 10 s.
	c.Run(startedAt + 6500*time.Millisecond - c.GetElapsed())
	for rank := range c.servers {
		if reply, _ := c.startConsumer(rank).readHead(); reply.TrimPoint != 1000 || c.measureDiskBytes(rank) > 1000 {
			t.Fatalf("replica %d: trim point = %d with %d bytes on disk, expected 1000 and no records", rank, reply.TrimPoint, c.measureDiskBytes(rank))
		}
	}
}

func TestWallClocksDoNotAffectRetention(t *testing.T) {
	for name, test := range map[string]struct {
		// The offsets of each replica's wall clock while the records are published, and afterwards.
		before, after [3]time.Duration
		isRestarted   bool
	}{
		"leader behind":          {before: [3]time.Duration{-time.Hour}, after: [3]time.Duration{-time.Hour}},
		"leader ahead":           {before: [3]time.Duration{time.Hour}, after: [3]time.Duration{time.Hour}},
		"skew across a restart":  {before: [3]time.Duration{0, time.Hour, -time.Hour}, after: [3]time.Duration{0, time.Hour, -time.Hour}, isRestarted: true},
		"steps while running":    {after: [3]time.Duration{time.Hour, time.Hour, -time.Hour}},
		"step back at a restart": {after: [3]time.Duration{-time.Hour, -time.Hour, -time.Hour}, isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			offsets := test.before
			c := startCluster(t, func(options *Options) {
				getTrueTime, rank := options.GetWallTime, options.ReplicaIndex
				options.Retention = 20 * time.Second
				options.GetWallTime = func() time.Time { return getTrueTime().Add(offsets[rank]) }
			})
			c.publishRecords(10)
			c.Run(time.Second)
			offsets = test.after
			if test.isRestarted {
				for rank := range c.servers {
					c.restartReplica(rank, nil)
				}
				c.waitUntilReady()
			}
			for _, expectedTrimPoint := range []keyspace.Index{0, 10} {
				c.Run(12 * time.Second)
				for rank := range c.servers {
					if reply, _ := c.startConsumer(rank).readHead(); reply.TrimPoint != expectedTrimPoint {
						t.Fatalf("replica %d at %v: trim point = %d, expected %d", rank, c.GetElapsed(), reply.TrimPoint, expectedTrimPoint)
					}
				}
			}
		})
	}
}

func TestByteLimitTrimsPastPausedConsumerAndFollower(t *testing.T) {
	const limit = 1 << 20
	c := startCluster(t, func(options *Options) { options.RetentionBytes, options.TailBytes = limit, 64<<10 })
	paused := c.startConsumer(0)
	paused.subscribe(0, listPartitions(1))
	paused.process.Pause()
	c.killReplica(2)
	for range 4 {
		c.publishRecords(10_000)
	}
	c.Run(2 * time.Second)
	if size := c.measureDiskBytes(0); size < limit/2 || size > limit*5/4 {
		t.Fatalf("disk holds %d bytes, expected about %d", size, limit)
	}
	paused.process.Resume()
	c.waitUntil("the consumer gets a gap", time.Second, func() bool { return paused.gap != nil })
	id := c.servers[2].storage.MemberID
	c.startReplica(2)
	c.waitUntilReady()
	consumer := c.startConsumer(2)
	consumer.subscribe(paused.gap.TrimPoint.Index, listPartitions(1))
	c.waitUntil("the follower has every retained record", time.Second, func() bool { return consumer.through == 40_000 })
	if c.servers[2].storage.MemberID != id {
		t.Fatal("a follower with an intact disk changed its member ID")
	}
}

func TestUnreadableEntryBecomesGap(t *testing.T) {
	c := startCluster(t, func(options *Options) { options.RetentionBytes, options.TailBytes = 2<<20, 1 })
	for range 10 {
		c.publishRecords(1000)
	}
	flipMiddleByte(t, c.servers[0].disk, storage.SegmentNumber(2).GetFileName())
	consumer := c.startConsumer(0)
	consumer.subscribe(0, listPartitions(1))
	c.waitUntil("the consumer gets a gap", time.Second, func() bool { return consumer.gap != nil })
	consumer.subscribe(consumer.gap.TrimPoint.Index, listPartitions(1))
	c.waitUntil("the consumer resumes", time.Second, func() bool { return consumer.through == 10_000 })
}
