package reads

import (
	"context"
	"fmt"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/bench/load"
)

const (
	// flatZipfExponent leaves most reads to the nodes, because few keys are hot enough for a copy.
	flatZipfExponent   = 0.8
	nodeMessagesMetric = "lodestar_gateway_node_messages_total"
)

var gatewayCoresFlags struct {
	Counts      []int `default:"1,4,8" help:"The gateway's core counts."`
	Connections int   `default:"500" help:"Closed-loop connections per core. Too few leave a core idle while their pages wait for a round."`
}

func init() {
	harness.Register(harness.Benchmark{
		Name: "gateway-cores", Summary: "MGET of 24 through one gateway over 20 nodes, by the gateway's core count", Flags: &gatewayCoresFlags, Run: compareGatewayCores,
	})
}

func compareGatewayCores(ctx context.Context, env *harness.Env) error {
	if _, err := env.GetLodestarPath(ctx); err != nil { // The build uses every core.
		return err
	}
	trace := load.NewTrace(env.NewFleetConfig().GetDataset(), flatZipfExponent).ExpandToItems()
	for _, coreCount := range gatewayCoresFlags.Counts {
		if err := env.RunScoped(func() error { return measureGateway(ctx, env, trace, coreCount) }); err != nil {
			return err
		}
	}
	return nil
}

// measureGateway gives the load generator a third of the other cores, and the nodes the rest.
func measureGateway(ctx context.Context, env *harness.Env, trace *load.Trace, coreCount int) error {
	otherCount := len(env.Cores) - coreCount
	reserved, generatorCores, err := env.ReserveCores(ctx, coreCount+max(otherCount*2/3, 1))
	if err != nil {
		return err
	}
	b := &testbed{env: env, config: env.NewFleetConfig(), serverCores: reserved[:coreCount], supportCores: reserved[coreCount:], threadCount: len(generatorCores)}
	b.config.NodesPerRegion, b.config.GatewaysPerRegion = backendCount, 1
	fleet, err := env.StartFleet(ctx, b.config, b.assignCores(b.config, gatewayName))
	if err != nil {
		return err
	}
	measured := &target{Server: fleet.GetServer(gatewayName), fleet: fleet, keepsRunning: true}
	traffic := pageGet.makeTraffic(trace, gatewayCoresFlags.Connections*coreCount)
	_, err = env.Compare(ctx, fmt.Sprintf("8 items, Zipf %v", flatZipfExponent), harness.Contender{
		Name: fmt.Sprintf("%d-core gateway", coreCount),
		Measure: func(ctx context.Context) ([]harness.Figure, error) {
			s, err := b.runLoad(ctx, measured, traffic)
			messageRate := harness.Figure{Name: "messages/s per node", Value: s.nodeMessageCount / backendCount / s.Elapsed.Seconds()}
			return append(getThroughputFigures(float64(s.KeyCount), s.Elapsed, s.cpuTime), messageRate), err
		},
	})
	return err
}
