package compatibility

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/localcluster"
)

// A standalone client has one address, so only a cluster client can leave a node
// that stops. It must either refresh its slot map during the drain delay or retry
// a read, and node-redis does neither.
func TestRollingRestartFailsNoReadOfClusterClients(t *testing.T) {
	t.Parallel()
	f := startFleet(t, false)
	restart := func(node *localcluster.Process, downtime time.Duration) {
		requireNoError(t, node.Stop(t.Context()))
		time.Sleep(downtime)
		requireNoError(t, node.Start())
		requireNoError(t, f.WaitUntilReady(t.Context(), []*localcluster.Process{node}))
	}
	restartedNodes := f.nodes[:2]
	for _, node := range restartedNodes {
		node.Argv = append(node.Argv, "--drain-delay", "3s") // the default outside a local fleet
		restart(node, 0)
	}

	var started, ended sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer ended.Wait()
	defer stop()
	for _, v := range slices.Concat(
		listVariants([]string{"go-redis", "rueidis"}, profileDocumented), listVariants([]string{"rueidis", "redis-py", "ioredis"}, profileDefault),
	) {
		if !v.IsCluster {
			continue
		}
		started.Add(1)
		markStarted := sync.OnceFunc(started.Done)
		ended.Go(func() {
			defer markStarted()
			t.Run(v.String(), func(t *testing.T) {
				client := startDriver(t, v, f.writer)
				for index := 0; ctx.Err() == nil; index++ {
					if value, err := client("get", fmt.Sprintf("absent:{%d}", index%100)); err != nil || value != nil {
						t.Errorf("read %d = %v, %v, expected nil", index, value, err)
					}
					markStarted()
					time.Sleep(10 * time.Millisecond)
				}
			})
		})
	}
	started.Wait()
	for _, node := range restartedNodes {
		restart(node, 2*time.Second)
	}
}
