package compatibility

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/lodestar/examples/go/connect"
	"example.com/lodestar/internal/security/pki"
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

// A client that refreshes its slot map dials the nodes in it at once.
func TestSlotMapNamesRestartedNodeOnlyWithItsPortOpen(t *testing.T) {
	t.Parallel()
	f := startFleet(t, false)
	restarted, observer := f.nodes[0], redis.NewClient(&redis.Options{Addr: f.nodes[1].RESPAddr})
	defer observer.Close()
	waitForSlots := func(expectsSlots bool) {
		waitUntil(t, func() error {
			shards, err := observer.ClusterShards(t.Context()).Result()
			hasSlots := slices.ContainsFunc(shards, func(shard redis.ClusterShard) bool {
				return fmt.Sprintf("%s:%d", shard.Nodes[0].Endpoint, shard.Nodes[0].Port) == restarted.RESPAddr
			})
			if err == nil && hasSlots != expectsSlots {
				return fmt.Errorf("%s has slots = %v, expected %v", restarted.Name, hasSlots, expectsSlots)
			}
			return err
		})
	}
	requireNoError(t, restarted.Stop(t.Context()))
	waitForSlots(false)
	// A node's start waits for its first handshake with each peer, and this one does not end.
	peer := f.GetProcesses(pki.RoleAdmission)[0]
	requireNoError(t, peer.Pause())
	defer func() { requireNoError(t, peer.Resume()) }()
	requireNoError(t, restarted.Start())
	waitForSlots(true)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", restarted.RESPAddr)
	requireNoError(t, err)
	requireNoError(t, conn.Close())
}

// slotQueryCounter is a redis.Hook that counts the answered CLUSTER commands.
type slotQueryCounter struct{ count atomic.Int64 }

func (*slotQueryCounter) DialHook(next redis.DialHook) redis.DialHook { return next }

func (*slotQueryCounter) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

func (c *slotQueryCounter) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, command redis.Cmder) error {
		err := next(ctx, command)
		if err == nil && command.Name() == "cluster" {
			c.count.Add(1)
		}
		return err
	}
}

// A client that is idle throughout a drain delay would otherwise send its next read to the stopped node.
func TestIdleGoRedisRefreshesItsSlotMap(t *testing.T) {
	t.Parallel()
	f := startFleet(t, false)
	client := connect.NewGoRedis(connect.Settings{Addresses: f.writer.Addresses, IsCluster: true, Protocol: 3})
	defer client.Close()
	var queries slotQueryCounter
	client.(interface{ OnNewNode(func(*redis.Client)) }).OnNewNode(func(node *redis.Client) { node.AddHook(&queries) })
	waitUntil(t, func() error { return client.Exists(t.Context(), "absent").Err() })
	// The last command may have started one refresh.
	expectedCount := queries.count.Load() + 2
	waitUntil(t, func() error {
		if count := queries.count.Load(); count < expectedCount {
			return fmt.Errorf("the client has fetched its slot map %d times, expected %d", count, expectedCount)
		}
		return nil
	})
}
