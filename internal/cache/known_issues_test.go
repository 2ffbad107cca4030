package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/cache/coverage"
)

func TestOnlyRegionAnswersFromTheOriginDuringASlowReplay(t *testing.T) {
	f := startFleetWithProduct(t, 1)
	f.run(3 * time.Second)
	node := f.nodes["r0-0"]
	node.process.Do(node.snapshots.RequestRound)
	f.run(time.Second)
	node.process.Kill()
	f.writeUnseen(catalogKey)
	f.stopRecords("r0-0")
	node = f.startNode("r0-0", node.disk)
	f.waitUntil(5*time.Second, "the replay", func() bool {
		return node.isStarted && node.partitions.countPartitions(coverage.StateReplaying) == int(testPartitionCount)
	})
	f.run(500 * time.Millisecond)
	expectKnownRefusal(t, f.nodes["r0-1"].get(priceKey))
}
