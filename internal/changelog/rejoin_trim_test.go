package changelog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

// The leader's link carries 2.4 times the writes: one copy for each follower, and a little more.
func TestRejoiningReplicaOvertakesTrimPoint(t *testing.T) {
	testsize.SkipIfShort(t)
	const delay = 150 * time.Millisecond
	c := startCluster(t, func(options *Options) {
		disk := vfs.NewMem()
		_, err := vfs.Clone(options.FS, disk, testDirectory, testDirectory)
		requireNoError(t, err)
		options.FS, options.TailBytes, options.RetentionBytes = disk, 4<<20, 32<<20
	})
	c.GetDelay = func(from, to rpc.Address) time.Duration {
		if from.Region == to.Region {
			return 100 * time.Microsecond
		}
		return delay
	}
	c.setIsolated(2, true)
	c.origin.startLoad(recordsPerTick / 2)
	c.Run(6 * time.Second)
	c.limitSendRate(0, 2.4*9.5e6)
	c.setIsolated(2, false)
	c.waitUntil("replica 2 is ready", 40*time.Second, func() bool { return c.servers[2].CheckReady() == nil })
}
