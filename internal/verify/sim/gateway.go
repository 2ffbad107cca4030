package sim

import (
	"net"
	"time"

	fleetconfig "example.com/lodestar/internal/config"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/gateway"
	"example.com/lodestar/internal/router"
	"example.com/lodestar/internal/security/auth"
)

func (f *fleet) startGateway(p *process) {
	m, shedder := p.machine, new(flow.Shedder)
	driver := f.startRouter(p, router.Config{Region: m.address.Region, NeedsEvidence: true, BoundsWrites: true, Timeout: f.RequestTimeout})
	var shards []gateway.ShardAddresses
	for _, s := range f.shards {
		shards = append(shards, gateway.ShardAddresses{Origins: listAddresses(s.listOrigins()), Logs: listAddresses(s.replicas)})
	}
	options := f.makeProxyOptions(p, driver, gateway.PlanMemory(fleetconfig.MinGatewayMemory, 1))
	options.MaxStaleByFamily = map[string]time.Duration{staleFamilies[0]: f.MaxStale}
	var g *gateway.Gateway
	var protocol *native.Server
	p.Do(func() {
		g = gateway.New(p, gateway.Options{
			ProxyOptions: options, Shards: shards, Router: driver.Router, Shedder: shedder, Logger: f.newLogger(m),
			IsAccused: func() bool { return protocol.IsAccused() },
		})
	})
	protocol = f.newServer(p).serve(g, shedder)
	protocol.GetGateways, protocol.CanAnnounce = g.GetGateways, func(net.Conn, *auth.Grant) bool { return true }
	p.checkReady, p.drainer = g.CheckReady, g
}

func (f *fleet) makeProxyOptions(p *process, driver *routerDriver, plan gateway.MemoryPlan) gateway.ProxyOptions {
	options := gateway.ProxyOptions{
		Member: p.machine.getMember(), SelectDispatcher: driver.selectDispatcher, Memory: plan, RequestTimeout: f.RequestTimeout, Registerer: p.registry,
	}
	for _, executor := range driver.executors {
		options.Dispatchers = append(options.Dispatchers, executor)
	}
	return options
}
