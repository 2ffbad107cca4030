package fleet

import (
	"context"
	"fmt"
	"testing"

	"example.com/lodestar/client"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
)

func TestSupervisedNodeKeepsItsMemoryOnlyThroughACleanRestart(t *testing.T) {
	acquireFleetSlot(t)
	settings := localcluster.NewConfig()
	settings.Regions, settings.NodesPerRegion, settings.Items, settings.Partitions, settings.BasePort, settings.KeepsMemory = 2, 1, 1000, 8, 0, true
	fleet, err := localcluster.Start(t.Context(), localcluster.Options{Config: settings, Directory: t.TempDir(), Executable: executable})
	requireSuccess(t, err)
	t.Cleanup(func() { _ = fleet.Close() })
	nodes := fleet.GetProcesses(pki.RoleCache)
	node, keptCount := nodes[0], float64(settings.Partitions)
	if store.CheckSharedHugePages() != nil {
		keptCount = 0 // The node must then use anonymous memory.
	}
	writer, err := client.New(t.Context(), client.Options{Addrs: []string{nodes[1].RESPAddr}})
	requireSuccess(t, err)
	defer writer.Close()
	for index, restart := range []struct {
		stop          func(context.Context) error
		wipesDisk     bool
		expectedCount float64
	}{{node.Stop, false, keptCount}, {node.Stop, false, keptCount}, {node.Kill, false, 0}, {node.Stop, true, 0}} {
		requireSuccess(t, restart.stop(t.Context()))
		if restart.wipesDisk {
			requireSuccess(t, node.WipeDisk())
		}
		value := fmt.Sprint("written during restart ", index)
		waitUntil(t, "a write", func() bool {
			_, err := writer.Set(t.Context(), "price:1", []byte(value))
			return err == nil
		})
		requireSuccess(t, node.Start())
		waitUntil(t, "the node is ready", func() bool { return node.CheckReady(t.Context()) == nil })
		expectValue(t, manifestEntry{HTTPAddr: node.HTTPAddr}, "price:1", value)
		metrics, err := node.ScrapeMetrics(t.Context())
		if requireSuccess(t, err); metrics["lodestar_adopted_partitions_total"] != restart.expectedCount {
			t.Fatalf("restart %d adopted %v partitions, expected %v", index, metrics["lodestar_adopted_partitions_total"], restart.expectedCount)
		}
	}
	requireSuccess(t, fleet.CheckUnexpectedExits())
}
