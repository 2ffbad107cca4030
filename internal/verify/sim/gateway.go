package sim

import (
	fleetconfig "example.com/lodestar/internal/config"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/gateway"
	"example.com/lodestar/internal/router"
)

func (f *fleet) startGateway(p *process) {
	m, shedder := p.machine, new(flow.Shedder)
	driver := f.startRouter(p, router.Config{Region: m.address.Region, NeedsEvidence: true, Timeout: f.RequestTimeout})
	var shards []gateway.ShardAddresses
	for _, s := range f.shards {
		shards = append(shards, gateway.ShardAddresses{Origin: s.origin.address, Logs: listAddresses(s.replicas)})
	}
	var dispatchers []gateway.Dispatcher
	for _, executor := range driver.executors {
		dispatchers = append(dispatchers, executor)
	}
	var g *gateway.Gateway
	p.Do(func() {
		g = gateway.New(p, gateway.Options{
			Member: m.getMember(), Shards: shards,
			Router: driver.Router, Dispatchers: dispatchers, SelectDispatcher: driver.selectDispatcher,
			Memory: gateway.PlanMemory(fleetconfig.MinGatewayMemory, 1), RequestTimeout: f.RequestTimeout, Shedder: shedder,
			Logger: f.newLogger(m), Registerer: p.registry,
		})
	})
	f.newServer(p).serve(g, shedder).GetGateways = g.GetGateways
	p.checkReady, p.drainer = g.CheckReady, g
}
