package cache

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The sample is an empty filter of format version 3, for the keys "price:{<id>}".
func TestFilterKeepsItsScopeInTransfersAndSnapshots(t *testing.T) {
	f := startFleet(t, 2)
	sample, err := os.ReadFile("testdata/scoped_filter.bin")
	f.requireNoError(err)
	disk := vfs.NewMem()
	f.saveSnapshot(disk, pricePartition, f.backend.getHead(), sample, nil)
	f.waitUntil(time.Second, "the donor", f.startNode("r1-0", disk).isWarm)
	node := f.startNode("r0-0", vfs.NewMem())
	f.run(3 * time.Second)
	node = f.startNode("r0-0", node.disk)
	f.waitUntil(time.Second, "the restored node", node.isWarm)
	node.get(priceKey).expectAbsent(0)
	f.expectOriginReads(0)
	node.get(catalogKey).expectAbsent(0)
	f.expectOriginReads(1)
}
