package changelog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The earlier log's claims are higher, because the clocks were set back before its replacement. testCluster fails if a replica exits.
func TestDiskOfAnEarlierLogSupersedesNoReplica(t *testing.T) {
	earlier := newCluster(t, 1, 5, func(options *Options) {
		options.GetWallTime = func() time.Time { return time.Unix(1_900_000_000, 0) }
	})
	for rank, server := range earlier.servers {
		server.disk, server.directoryLockID = createDisk(t, testLogID+1, rank, len(earlier.servers)), uint64(100+rank)
	}
	earlier.startAll()
	earlier.waitUntilReady()
	for name, restartOthers := range map[string]func(*testCluster){
		"alone":                   func(*testCluster) {},
		"beside an empty replica": func(c *testCluster) { c.restartReplica(3, vfs.NewCrashableMem()) },
		"beside rebooted replicas": func(c *testCluster) {
			for _, rank := range []int{0, 2, 3} {
				c.rebootReplica(rank)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, len(earlier.servers), nil)
			c.startAll()
			c.waitUntilReady()
			c.origin = c.startOrigin()
			c.publishRecords(10)
			c.restartReplica(1, earlier.copyDisk(1))
			restartOthers(c)
			c.waitUntilReady()
			c.restartReplica(1, nil) // Its directory must not have kept those claims.
			c.waitUntilReady()
			c.publishRecords(10)
			c.checkAllRecords()
		})
	}
}
