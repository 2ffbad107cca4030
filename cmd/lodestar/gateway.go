package main

import (
	"context"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/daemon/heaplimit"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/gateway"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/router"
	"example.com/lodestar/internal/security/pki"
)

const (
	// tokenReloadInterval is the period at which a gateway reads its token for the cache nodes.
	tokenReloadInterval = time.Second
	// minShedConnectionAge spaces the reconnections of a client that keeps returning.
	minShedConnectionAge = time.Second
)

type gatewayCommand struct {
	keyServerFlags `embed:""`
}

// Run serves until ctx ends, and then drains.
func (c *gatewayCommand) Run(ctx context.Context) error {
	fleet, err := c.LoadFleet()
	if err != nil {
		return err
	}
	member, err := c.buildMember(fleet)
	if err != nil {
		return err
	}
	token, err := fleet.GetSecrets().ReadGatewayToken()
	if err != nil {
		return err
	}
	memoryBytes, err := fleet.ResolveMemory(pki.RoleGateway)
	if err != nil {
		return err
	}
	plan := gateway.PlanMemory(memoryBytes, runtime.GOMAXPROCS(0))
	rpc.LimitIdleBuffers(plan.WriteBytes)
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), config.ComputeMaxThreadCount(memoryBytes)))
	process, err := c.startProcess(fleet, pki.RoleGateway, member, plan.ClientBytes)
	if err != nil {
		return err
	}
	instanceID, unlockInstance := lockInstance(ctx, member)
	defer unlockInstance()
	logResources(process, memoryBytes)
	defer heaplimit.Enforce(func() int64 { return plan.HeapBytes }, heaplimit.MaxExcessBytes, nil, func(excessBytes int64) {
		process.Logger.Warn("the live heap needs more than its share of gateway.memory", "share_bytes", plan.HeapBytes, "excess_bytes", excessBytes)
	})()
	driver := router.NewDriver(
		router.Config{
			Region: c.Region, Credentials: native.Credentials{Password: token}, NeedsEvidence: true, BoundsWrites: true, MaxIncompleteReplyBytes: plan.ReplyBytes,
			Timeout: fleet.Cache.RequestTimeout.Duration, MaxPendingKeys: plan.MaxPendingCount, MaxPendingWriteBytes: plan.WriteBytes, DispatcherCount: plan.DispatcherCount,
		},
		router.DriverOptions{Dial: process.DialStream, GetTLSConfig: process.GetClientPortTLSConfig})
	defer driver.Close()
	registerRouterMetrics(process.Registry, driver)
	go reloadToken(ctx, process, driver, token)

	server, shedder := newKeyServer(ctx, process, &c.keyServerFlags), new(flow.Shedder)
	proxyOptions := gateway.ProxyOptions{
		Member: member, InstanceID: instanceID, Memory: plan, RequestTimeout: fleet.Cache.RequestTimeout.Duration, MaxStaleByFamily: fleet.GetMaxStaleByFamily(),
		Registerer: process.Registry, Traffic: process.Traffic,
	}
	proxyOptions.SetDriver(driver)
	var node *gateway.Gateway
	process.Loop.Do(func() {
		node = gateway.New(process.Loop, gateway.Options{
			ProxyOptions: proxyOptions, Shards: listShardAddresses(fleet), Router: driver.Router,
			Shedder: shedder, OpenClientPort: server.openClientPort, Logger: process.Logger,
			IsAccused: func() bool { return server.native.IsAccused() },
			ShedClients: func(fraction float64, maxCount int) {
				server.resp.ShedConnections(min(int(fraction*float64(server.resp.GetConnectionCount())), maxCount), minShedConnectionAge)
			},
		})
		server.attachNode(node, plan.TLSBytes, resp.Options{
			Shedder: shedder, CountRefusals: node.CountRefusals, GetStatistics: node.GetStatistics, GetEndpoints: node.GetEndpoints, ShardCount: keyspace.ShardCount(len(fleet.ListShards())),
			MaxPendingReads: plan.MaxPendingCount,
		})
		server.native.GetGateways, server.native.GetShardPlacement = node.GetGateways, node.GetShardPlacement
	})
	process.HandleAllLogReplicas(func(shardIndex int, addresses []rpc.Address) error {
		node.SetLogReplicas(shardIndex, addresses)
		return nil
	})
	return server.serve(ctx, node, node.CheckInRotation)
}

func registerRouterMetrics(registerer prometheus.Registerer, driver *router.Driver) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lodestar_gateway_dispatchers", Help: "Dispatchers that take new reads. It follows the load, up to the number of cores."},
		func() float64 { return float64(driver.CountActiveExecutors()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "lodestar_gateway_node_messages_total", Help: "Messages sent to cache nodes, pings included."},
		func() float64 { return float64(driver.Router.GetStatistics().MessageCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "lodestar_gateway_hedges_total", Help: "Late key reads that were also sent to a second node."},
		func() float64 { return float64(driver.Router.GetStatistics().HedgeCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lodestar_gateway_stalling_processes", Help: "Cache nodes and gateways that this gateway finds to keep stalling."},
		func() float64 { return float64(driver.Router.GetStatistics().StallingLinkCount) })
}

func listShardAddresses(fleet *config.Fleet) (shards []gateway.ShardAddresses) {
	for _, shard := range fleet.ListShards() {
		shards = append(shards, gateway.ShardAddresses{Origins: shard.ListRPCAddresses(pki.RoleOrigin), Logs: shard.ListRPCAddresses(pki.RoleLog)})
	}
	return shards
}

// reloadToken follows a rotation of the token until ctx ends.
func reloadToken(ctx context.Context, process *daemon.Process, driver *router.Driver, token string) {
	for clock.Sleep(ctx, tokenReloadInterval) == nil {
		next, err := process.Fleet.GetSecrets().ReadGatewayToken()
		if err != nil {
			process.Logger.Error("cannot read the gateway's token; the previous one stays in use", "error", err)
		} else if next != token {
			token = next
			driver.Do(func(clock.Instant) { driver.Router.SetCredentials(native.Credentials{Password: token}) })
		}
	}
}
