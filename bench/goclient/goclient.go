// Package goclient compares the CPU time per key of the Go client and of rueidis,
// on the same Lodestar nodes.
package goclient

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/redis/rueidis"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/client"
	"example.com/lodestar/internal/verify/loadgen/schedule"
	"example.com/lodestar/internal/verify/localcluster"
)

var flags struct {
	Cores int `default:"1" help:"Cores of the measured client."`
}

func init() {
	harness.Register(harness.Benchmark{Name: "goclient", Summary: "the Go client's CPU time per key, beside rueidis", Flags: &flags, Run: runBenchmark})
}

// workloads have key rates that both clients sustain on one core.
var workloads = []workload{
	{name: "single keys", keysPerCall: 1, keyRate: 50_000},
	{name: "pages of 24 keys", keysPerCall: pageKeyCount, keyRate: 240_000},
}

func runBenchmark(ctx context.Context, env *harness.Env) error {
	for _, nodeCount := range []int{1, 4} {
		if err := env.RunScoped(func() error { return compareClients(ctx, env, nodeCount) }); err != nil {
			return err
		}
	}
	return nil
}

func compareClients(ctx context.Context, env *harness.Env, nodeCount int) error {
	config := env.NewFleetConfig()
	config.NodesPerRegion = nodeCount
	fleet, err := startFleet(ctx, env, config, flags.Cores)
	if err != nil {
		return err
	}
	addresses := []string{fleet.GetServer("cache-r0-0").Address}
	own, err := client.New(ctx, client.Options{Addrs: addresses})
	if err != nil {
		return err
	}
	defer own.Close()
	// With one node, rueidis sends a page as one MGET, which is its cheapest form.
	peer, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: addresses, DisableCache: true, ForceSingleClient: nodeCount == 1})
	if err != nil {
		return err
	}
	defer peer.Close()
	// rueidis recommends a flush delay to save CPU time, and one connection batches the most.
	delayedPeer, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: addresses, DisableCache: true, ForceSingleClient: nodeCount == 1, MaxFlushDelay: time.Millisecond, PipelineMultiplex: -1,
	})
	if err != nil {
		return err
	}
	defer delayedPeer.Close()

	for _, w := range workloads {
		calls := drawCalls(config.GetDataset(), w.keysPerCall)
		newContender := func(name string, read readFunc) harness.Contender {
			return harness.Contender{Name: name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
				before := harness.GetCPUTime(os.Getpid())
				result, err := schedule.MeasureOpenLoop(ctx, float64(w.keyRate/w.keysPerCall), env.Duration, func(callIndex int64) error {
					return read(ctx, &calls[callIndex%int64(len(calls))])
				})
				cpuTime := harness.GetCPUTime(os.Getpid()) - before
				return []harness.Figure{
					{Name: "CPU per key, ns", Value: float64(cpuTime) / float64(result.CallCount*int64(w.keysPerCall))},
					{Name: "p50, ms", Value: result.Latencies.GetQuantile(500).Seconds() * 1000},
					{Name: "p99, ms", Value: result.Latencies.GetQuantile(990).Seconds() * 1000},
				}, err
			}}
		}
		_, err := env.Compare(ctx, fmt.Sprintf("%d keys/s in %s, %d nodes", w.keyRate, w.name, nodeCount),
			newContender("Go client", func(ctx context.Context, c *call) error { return readWithGoClient(ctx, own, c) }),
			newContender("rueidis", func(ctx context.Context, c *call) error { return readWithRueidis(ctx, peer, c) }),
			newContender("rueidis, 1 ms flush delay", func(ctx context.Context, c *call) error { return readWithRueidis(ctx, delayedPeer, c) }),
			newContender("no client: the load generator alone", func(context.Context, *call) error { return nil }),
		)
		if err != nil {
			return err
		}
	}
	return nil
}

// startFleet leaves this process on coreCount cores that the fleet does not use.
func startFleet(ctx context.Context, env *harness.Env, config localcluster.Config, coreCount int) (fleet *harness.Fleet, err error) {
	serverCount := len(env.Cores) - coreCount
	_, err = env.GetLodestarPath(ctx) // The build uses every core.
	if err != nil {
		return nil, err
	}
	serverCores, _, err := env.ReserveCores(ctx, serverCount)
	if err != nil {
		return nil, err
	}
	coresByName := map[string]harness.Cores{}
	for _, member := range config.ListMembers(nil) {
		coresByName[member.Name] = serverCores
	}
	return env.StartFleet(ctx, config, coresByName)
}

func readWithGoClient(ctx context.Context, own *client.Client, c *call) error {
	if len(c.keys) == 1 {
		result, err := own.Get(ctx, c.keys[0])
		return c.checkValue(0, string(result.Value) == c.values[0], err)
	}
	results, err := own.MGet(ctx, c.keys)
	for index := 0; err == nil && index < len(results); index++ {
		err = c.checkValue(index, string(results[index].Value) == c.values[index], nil)
	}
	return err
}

func readWithRueidis(ctx context.Context, peer rueidis.Client, c *call) error {
	if len(c.keys) == 1 {
		value, err := peer.Do(ctx, peer.B().Get().Key(c.keys[0]).Build()).ToString()
		return c.checkValue(0, value == c.values[0], err)
	}
	if peer.Mode() == rueidis.ClientModeCluster {
		// The keys of an item share a slot, so each item is one MGET.
		commands := make(rueidis.Commands, 0, len(c.keys)/familyCount)
		for keys := range slices.Chunk(c.keys, familyCount) {
			commands = append(commands, peer.B().Mget().Key(keys...).Build())
		}
		for item, result := range peer.DoMulti(ctx, commands...) {
			replies, err := result.ToArray()
			if err = c.checkReplies(item*familyCount, familyCount, replies, err); err != nil {
				return err
			}
		}
		return nil
	}
	replies, err := peer.Do(ctx, peer.B().Mget().Key(c.keys...).Build()).ToArray()
	return c.checkReplies(0, len(c.keys), replies, err)
}

func (c *call) checkReplies(first, count int, replies []rueidis.RedisMessage, err error) error {
	if err == nil && len(replies) != count {
		return fmt.Errorf("reply count is %d, expected %d", len(replies), count)
	}
	for index := 0; err == nil && index < count; index++ {
		var value string
		value, err = replies[index].ToString()
		err = c.checkValue(first+index, value == c.values[first+index], err)
	}
	return err
}
