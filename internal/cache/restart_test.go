package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/service"
)

// restartIntoSlowRestore restarts a node that has a snapshot, and keeps it restoring.
func (f *testFleet) restartIntoSlowRestore(name string) {
	node := f.nodes[name]
	node.process.Do(node.requestSnapshot)
	f.run(time.Second)
	node.process.Kill()
	node = f.startNode(name, node.disk)
	node.process.GetWorkDuration = func() time.Duration { return time.Minute }
	f.waitUntil(2*time.Second, "the start", func() bool { return node.isStarted })
	f.run(500 * time.Millisecond)
}

func TestRestoringOwnerDelaysOnlyKeysThatItMayHold(t *testing.T) {
	f := startFleet(t, 2)
	f.run(3 * time.Second)
	f.restartIntoSlowRestore("r0-0")
	for index, name := range []string{"r0-0", "r0-1", "r1-0", "r1-1"} {
		key := "price:{" + name + "}"
		f.writeUnseen(key)
		f.nodes[name].get(key).expectFresh(1, service.SourceOrigin)
		f.expectOriginReads(index + 1)
	}

	// With no warm owner left, the restoring one may hold the only copy.
	f.nodes["r1-0"].process.Kill()
	f.writeUnseen(priceKey)
	for _, name := range []string{"r0-0", "r1-1"} {
		f.nodes[name].get(priceKey).expectStatus(service.StatusRefused)
	}
	f.expectOriginReads(4)
}
