package reads

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/bench/load"
)

const (
	backendCount = 20
	gatewayName  = "gateway-r0-0"
	// lightPageRate leaves a proxy idle between pages.
	lightPageRate = 200
)

func init() {
	harness.Register(harness.Benchmark{
		Name: "gateway", Summary: "MGET of 24 through a one-core gateway over 20 nodes, beside twemproxy over 20 Valkeys", Run: compareProxies,
	})
}

func compareProxies(ctx context.Context, env *harness.Env) error {
	reserved, generatorCores, err := env.ReserveCores(ctx, max(len(env.Cores)*3/4, 2))
	if err != nil {
		return err
	}
	b := &testbed{env: env, config: env.NewFleetConfig(), serverCores: reserved[:1], supportCores: reserved[1:], threadCount: min(len(generatorCores), 4)}
	b.config.NodesPerRegion, b.config.GatewaysPerRegion = backendCount, 1
	if flags.Peers {
		if err := b.addTwemproxy(ctx); err != nil {
			return err
		}
	}
	fleet, err := env.StartFleet(ctx, b.config, b.assignCores(b.config, gatewayName))
	if err != nil {
		return err
	}
	// The gateway is not paused between its runs, because it would have to dial its nodes again.
	b.targets = append(b.targets, &target{Server: fleet.GetServer(gatewayName), name: lodestarName, fleet: fleet, keepsRunning: true})

	uniform, zipf := load.NewTrace(b.config.GetDataset(), 0), load.NewTrace(b.config.GetDataset(), harness.ZipfExponent)
	zipfItems, pipelinedPage := zipf.ExpandToItems(), shape{"24 pipelined GETs", load.Get, pageKeyCount}
	for _, row := range []struct {
		request shape
		name    string
		trace   *load.Trace
	}{
		{pageGet, "8 items, Zipf", zipfItems}, {pageGet, "8 items, uniform", uniform.ExpandToItems()},
		{pageGet, "24 items, Zipf", zipf}, {pipelinedPage, "8 items, Zipf", zipfItems},
	} {
		if _, err := b.compareThroughput(ctx, row.request.name+": "+row.name, row.request.makeTraffic(row.trace, 500)); err != nil {
			return err
		}
	}
	return b.compareLightLoad(ctx, uniform.ExpandToItems())
}

// compareLightLoad measures whole pages, so a proxy adds less than these latencies.
func (b *testbed) compareLightLoad(ctx context.Context, trace *load.Trace) error {
	title := fmt.Sprintf("%d pages/s of 8 uncached items", lightPageRate)
	if !strings.Contains(title, flags.Only) {
		return nil
	}
	traffic := pageGet.makeTraffic(trace, 1)
	traffic.RequestRate, traffic.WriteRate = lightPageRate, 0
	var contenders []harness.Contender
	for _, t := range b.targets {
		contenders = append(contenders, harness.Contender{Name: t.name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
			return b.measureLatency(ctx, t, traffic)
		}})
	}
	_, err := b.env.Compare(ctx, title, contenders...)
	return err
}

func (b *testbed) addTwemproxy(ctx context.Context) error {
	path, err := b.env.FindPeerProgram("nutcracker")
	if err != nil {
		return err
	}
	var servers strings.Builder
	for range backendCount {
		valkey, err := b.env.StartValkey(ctx, b.supportCores)
		if err != nil {
			return err
		}
		fmt.Fprintf(&servers, "    - %s:1\n", valkey.Address)
	}
	proxy, err := b.env.StartServer(ctx, "nutcracker", b.serverCores, func(directory, port string) []string {
		configPath := filepath.Join(directory, "pool.yml")
		// nutcracker exits if this has failed.
		_ = os.WriteFile(configPath, fmt.Appendf(nil,
			"pool:\n  listen: 127.0.0.1:%s\n  redis: true\n  hash: murmur\n  hash_tag: \"{}\"\n  distribution: modula\n  servers:\n%s", port, &servers), 0o600)
		return []string{path, "--conf-file", configPath, "--stats-addr", "127.0.0.2", "--stats-port", port}
	})
	if err != nil {
		return err
	}
	b.targets = append(b.targets, &target{Server: proxy, name: "twemproxy", keepsRunning: true})
	return load.Fill(ctx, proxy.Address, load.RESP, b.config.GetDataset())
}
