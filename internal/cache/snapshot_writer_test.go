package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestSnapshotRoundSkipsUnfollowedPartitionsWithoutFiles(t *testing.T) {
	f := startFleet(t, 1)
	removalCount := 0
	node := f.startNode("r0-1", errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove {
			removalCount++
		}
		return nil
	})))
	f.waitUntil(2*time.Minute, "a snapshot round", func() bool { return testutil.ToFloat64(node.metrics.snapshotRounds) > 0 })
	if removalCount != 0 {
		t.Fatalf("a node without partitions or files attempted %d removals, expected 0", removalCount)
	}
}
