package changelog

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

var seedCount = flag.Uint64("seeds", 12, "number of seeds that each random fault test runs")

// faultInjector stays within the fault model of I8: a disk is lost or replaced
// by an old copy only when the previous such loss has been repaired.
type faultInjector struct {
	*testCluster
	oldDisks [][]*vfs.MemFS
	// repairIndex is the first record that was written after the last disk loss.
	isDiskLost  bool
	repairIndex keyspace.Index
}

// TestRandomFaults asserts that no head is stale and no record is wrong (both
// in testConsumer), that no committed record is lost, and that the log recovers.
func TestRandomFaults(t *testing.T) { runSeeds(t, false) }

func TestRandomFaultsWithDuplicateMessages(t *testing.T) { runSeeds(t, true) }

func runSeeds(t *testing.T, isDuplicating bool) {
	t.Parallel()
	for seed := range testsize.ChooseCount(*seedCount, 1) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			replicaCount := 3
			if seed%6 >= 4 {
				replicaCount = 5
			}
			runRandomFaults(t, seed, replicaCount, isDuplicating)
		})
	}
}

func TestRandomFaultsWithTwoReplicas(t *testing.T) {
	t.Parallel()
	for seed := range testsize.ChooseCount(*seedCount, 1) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, 2, seed%4 >= 2)
		})
	}
}

// TestRandomFaultsWithCleanStops adds long outages of one replica, clean stops, and restores of their directories. Odd pairs of seeds have a spare.
func TestRandomFaultsWithCleanStops(t *testing.T) {
	t.Parallel()
	for seed := range testsize.ChooseCount(2**seedCount, 1) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runFaults(t, seed, 3, seed%8 >= 4, seed%4 >= 2, (*faultInjector).injectFaultDuringOutage)
		})
	}
}

// TestRandomFaultsWithReboots gives every start another directory lock. A third of the seeds have five replicas, and a third a spare.
func TestRandomFaultsWithReboots(t *testing.T) {
	t.Parallel()
	for seed := range testsize.ChooseCount(*seedCount, 1) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runFaults(t, seed, []int{3, 3, 5}[seed%3], seed%4 >= 2, seed%3 == 1, func(f *faultInjector) {
				f.injectFault()
				for _, server := range f.servers {
					server.directoryLockID = 0
				}
			})
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64, replicaCount int, isDuplicating bool) {
	runFaults(t, seed, replicaCount, isDuplicating, false, (*faultInjector).injectFault)
}

func runFaults(t *testing.T, seed uint64, replicaCount int, isDuplicating, hasSpare bool, injectFault func(*faultInjector)) {
	isTrimming := seed%2 == 1
	c := newCluster(t, seed, replicaCount, func(options *Options) {
		options.RetentionBytes, options.TailBytes = 4<<20, 8<<10
		if isTrimming {
			options.Retention, options.RetentionBytes = 2*time.Second, 64<<10
		}
	})
	if hasSpare {
		c.addSpare()
	}
	c.isDuplicating, c.isReplaceLogRunning = isDuplicating, replicaCount == 2
	c.GetDelay = func(from, to rpc.Address) time.Duration {
		switch {
		case from.Region == to.Region:
			return 100 * time.Microsecond
		case c.Random().IntN(1000) == 0:
			return time.Duration(c.Random().Int64N(int64(400 * time.Millisecond)))
		default:
			return 15*time.Millisecond + time.Duration(c.Random().Int64N(int64(25*time.Millisecond)))
		}
	}
	c.startAll()
	c.waitUntilReady()
	c.origin = c.startOrigin()
	stopLoad := c.origin.startLoad(2)
	var consumers []*testConsumer
	for rank := range c.servers {
		consumer := c.startConsumer(rank).startFollowing()
		consumers = append(consumers, consumer)
		rpc.Repeat(consumer.process, 100*time.Millisecond, func() {
			if consumer.gap != nil && isTrimming {
				consumer.subscribe(consumer.gap.TrimPoint.Index, consumer.partitions)
			}
		})
	}
	injector := &faultInjector{testCluster: c, oldDisks: make([][]*vfs.MemFS, len(c.servers))}
	for c.GetElapsed() < 40*time.Second {
		injectFault(injector)
		c.Run(time.Duration(c.Random().ExpFloat64() * float64(500*time.Millisecond)))
	}
	injector.endFaults()
	c.waitUntilReady()
	stopLoad()
	c.publishRecords(1)
	for rank, consumer := range consumers {
		c.waitUntil(fmt.Sprintf("consumer %d has the head and every record", rank), 10*time.Second, func() bool {
			return consumer.through == c.origin.written && consumer.lastReply != nil && consumer.lastReply.Head.Index == c.origin.written
		})
	}
	if !isTrimming {
		c.checkAllRecords()
	}
	c.waitUntil("replica 0 leads", 15*time.Second, c.servers[0].isServingLeader)
}

func (f *faultInjector) injectFault() {
	random := f.Random()
	rank, other := random.IntN(len(f.servers)), random.IntN(len(f.servers))
	server := f.servers[rank]
	f.oldDisks[other] = append(f.oldDisks[other], f.copyDisk(other))
	kind := random.IntN(12)
	f.t.Logf("%v: fault kind %d, replicas %d and %d", f.GetElapsed(), kind, rank, other)
	switch kind {
	case 0:
		f.killReplica(rank)
	case 1:
		f.restartReplica(rank, nil)
	case 2:
		server.process.Pause()
	case 3:
		if rank != other {
			f.blocked[[2]string{f.addresses[rank].Region, f.addresses[other].Region}] = true
		}
	case 4:
		for other := range f.servers {
			f.setBlocked(rank, other, rank != other)
		}
	case 5:
		server.process.ResetConnections()
	case 6:
		f.setDiskLatency(rank, time.Duration(random.Int64N(int64(500*time.Millisecond))))
	case 7, 8:
		f.loseDisk(rank)
	case 9:
		for other := range f.servers {
			f.restartReplica(other, nil)
		}
	default:
		f.endFaults()
		f.Run(time.Duration(random.Int64N(int64(2 * time.Second))))
	}
}

func (f *faultInjector) injectFaultDuringOutage() {
	random := f.Random()
	rank := random.IntN(len(f.servers))
	switch kind := random.IntN(8); kind {
	case 0:
		f.endFaults()
		f.Run(2 * time.Second)
		if f.killReplica(rank); random.IntN(2) == 0 {
			f.startReplica(rank)
			f.Run(time.Second)
			f.servers[rank].process.Pause()
		}
		f.Run(time.Duration(random.Int64N(int64(time.Second))) + time.Duration(random.IntN(2)*deadPeerTicks)*tickInterval)
	case 1, 2, 3:
		if !f.servers[rank].isRunning {
			return
		}
		f.t.Logf("%v: replica %d stops", f.GetElapsed(), rank)
		f.stopReplica(rank)
		f.oldDisks[rank] = []*vfs.MemFS{f.copyDisk(rank)}
		if kind > 1 {
			f.startReplica(rank)
		}
	case 4:
		f.loseDisk(rank)
	default:
		f.injectFault()
	}
}

func (f *faultInjector) loseDisk(rank int) {
	if !f.isRepaired() {
		return
	}
	disk := vfs.NewCrashableMem()
	if copies := f.oldDisks[rank]; len(copies) > 0 && f.Random().IntN(3) > 0 {
		disk = copies[f.Random().IntN(len(copies))].CrashClone(vfs.CrashCloneCfg{})
	}
	f.t.Logf("replica %d loses its disk", rank)
	f.restartReplica(rank, disk)
	f.isDiskLost, f.repairIndex = true, f.origin.written+1
}

// isRepaired reports whether every replica durably holds the current
// membership and a record that was written after the last disk loss.
func (f *faultInjector) isRepaired() bool {
	if !f.isDiskLost {
		return true
	}
	for _, server := range f.servers {
		s := server.storage
		required := s.FindEntry(f.repairIndex - 1)
		if count := len(s.StateChanges); count > 0 {
			required = max(required, s.StateChanges[count-1].Index)
		}
		// An entry written well after required carries a commit index past it.
		if required += 100; required > s.Applied.Index || required > s.Base.Index && !s.IsReleasable(required) {
			return false
		}
	}
	f.isDiskLost = !f.areAllReady()
	return !f.isDiskLost
}

func (f *faultInjector) endFaults() {
	clear(f.blocked)
	f.startAll()
	for rank, server := range f.servers {
		server.process.Resume()
		f.setDiskLatency(rank, time.Millisecond)
	}
}

func TestFailedWriteIsNeverAcknowledged(t *testing.T) {
	var failure error
	isFailing := false
	c := newCluster(t, 1, 1, func(options *Options) {
		options.OnFailure = func(err error) { failure = err }
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFailing && op.Kind == errorfs.OpFileWrite {
				isFailing = false
				return errorfs.ErrInjected
			}
			return nil
		}))
	})
	c.startAll()
	c.origin = c.startOrigin()
	c.publishRecords(1)
	isFailing = true
	c.origin.startLoad(1)
	c.Run(time.Second)
	if failure == nil || c.origin.committed != 1 {
		t.Fatalf("failure = %v and committed = %d, expected an error and 1", failure, c.origin.committed)
	}
}
