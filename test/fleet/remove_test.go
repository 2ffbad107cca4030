package fleet

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestar/internal/status"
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

func TestReleaseNameRefusesAReachableFormerHolder(t *testing.T) {
	acquireFleetSlot(t)
	const name = "cache-r0-0"
	f := &operatedFleet{T: t, directory: t.TempDir()}
	_, f.processes = startUp(t, f.directory, "--regions", "1", "--nodes-per-region", "3", "--items", "100", "--partitions", "8", "--failure-grace", "1s")
	f.waitUntilReady()
	f.signalProcess(name, syscall.SIGSTOP)
	f.waitForOutput(name+" is removed", "remove-node", name, "--reply-timeout", "2s")
	f.expectResult(false, "still reaches "+name, "release-name", name)

	statusClient := f.newStatusClient(20 * time.Second)
	node := status.Member{HTTPAddr: f.processes["cache-r0-1"].HTTPAddr}
	holders := statusClient.FetchProcess(t.Context(), node, true).Placement.Holders
	holder := holders[slices.IndexFunc(holders, func(holder status.NameHolder) bool { return holder.Name == name })]
	for holderName, isListed := range map[string]bool{name: true, "unlisted": false} {
		var probe status.HolderProbe
		holder.Name = holderName
		err := statusClient.Call(t.Context(), http.MethodPost, node.HTTPAddr, status.HolderProbePath, holder, &probe)
		if probe.IsReachable != isListed || (err == nil) != isListed {
			t.Errorf("a node's probe of %+v = %+v with error %v, expected a connection only to a holder in its map", holder, probe, err)
		}
	}

	f.signalProcess(name, syscall.SIGKILL)
	f.waitForExit(name)
	f.expectResult(true, name+" needs no release", "release-name", name)
}

func TestReleaseNameRefusesASecondMoveFromALiveHolder(t *testing.T) {
	acquireFleetSlot(t)
	const name = "cache-r0-0"
	f := &operatedFleet{T: t, directory: t.TempDir()}
	_, f.processes = startUp(t, f.directory, "--regions", "1", "--nodes-per-region", "1", "--items", "100", "--partitions", "8")
	f.waitUntilReady()
	f.signalProcess(name, syscall.SIGKILL)
	f.waitForExit(name)
	f.startProcess(name, "--host", "127.0.0.2", "--data-dir", t.TempDir())
	f.waitUntilReady()
	f.expectResult(true, name+" needs no release", "release-name", name)

	f.startProcess(name, "--host", "127.0.0.3", "--data-dir", t.TempDir())
	waitUntil(t, "release-name names the live holder", func() bool {
		output, isSuccess := f.tryCommand("", "release-name", name)
		return !isSuccess && strings.Contains(output, "still reaches "+name)
	})
}
