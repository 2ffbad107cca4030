package changelog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/changelog/storage/storagetest"
)

// Only the missing or truncated file is copied again. testConsumer fails on a stale head.
func TestLogOnUnfinishedCopiesWaitsUntilTheyAreFinished(t *testing.T) {
	for _, name := range []string{storage.CheckpointFileName, storage.SegmentNumber(1).GetFileName()} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			for range 10 {
				c.publishRecords(10)
			}
			c.Run(time.Second)
			contents := make([][]byte, len(c.servers))
			for rank, server := range c.servers {
				// A kill, unlike killReplica's power loss, keeps the unsynced writes.
				disk := server.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: c.Random()})
				contents[rank] = storagetest.ReadFile(t, disk, name)
				storagetest.WriteFile(t, disk, name, contents[rank][:len(contents[rank])/2])
				c.restartReplica(rank, disk)
			}
			c.expectNoHead()
			for rank, server := range c.servers {
				c.killReplica(rank)
				storagetest.WriteFile(t, server.disk, name, contents[rank])
			}
			c.startAll()
			c.waitUntilReady()
			c.checkAllRecords()
		})
	}
}
