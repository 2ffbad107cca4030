package main

import (
	"syscall"
	"testing"
)

func TestRemoveDeadNodesAndRegion(t *testing.T) {
	acquireFleetSlot(t)
	f := &operatedFleet{T: t, directory: t.TempDir()}
	_, f.processes = startUp(t, f.directory, "--regions", "2", "--nodes-per-region", "3", "--items", "100", "--partitions", "8", "--failure-grace", "1s")
	f.waitUntilReady()
	f.expectResult(false, "expected a dead node", "remove-node", "cache-r1-0")
	f.expectResult(false, `no cache node named "typo"`, "remove-node", "typo")
	f.expectResult(false, `no cache node in region "r9"`, "remove-region", "r9")
	f.expectResult(false, "expected a dead node", "release-name", "cache-r1-0")
	f.expectResult(false, `no cache node named "typo"`, "release-name", "typo")

	f.signalProcess("cache-r1-0", syscall.SIGKILL)
	f.waitForOutput(`(?s)lost 1 cache node.*\ncache-r1-0 `, "status")
	f.expectResult(false, "expected a dead node", "remove-region", "r1")
	f.expectResult(true, "cache-r1-0 is removed", "remove-node", "cache-r1-0")
	f.expectResult(true, "cache-r1-0 needs no release", "release-name", "cache-r1-0")

	f.signalProcess("cache-r1-1", syscall.SIGKILL)
	f.signalProcess("cache-r1-2", syscall.SIGKILL)
	f.expectResult(true, "r1 and its 2 cache nodes are removed", "remove-region", "r1")
	waitUntil(t, "the status has one region and no lost node", func() bool {
		fleet := f.waitUntilReady()
		return len(fleet.Regions) == 1 && len(fleet.LostNodes) == 0
	})
}
