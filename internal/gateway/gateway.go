// Package gateway serves the keys of a fleet to any number of clients, through one
// router. It owns no partition and has no disk. To its clients it is a node, so it
// enforces I4 for the reads that it merges or answers from copies, and I5 across nodes.
// A Gateway is a role of the fleet. A Sidecar is the same proxy with only a client's access.
//
// Reads run in the turns of any of the router's dispatchers, in parallel, and share only the history.
// Writes and the links to the log run in the turns of an rpc.Env, which gives them one order. Those
// may enter a turn of the first dispatcher, never the reverse.
package gateway

import (
	"log/slog"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/router"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

const (
	tickInterval = 50 * time.Millisecond
	// A client tries another gateway after a refused connection, but not after a refused read.
	maxClosedPortDuration = 3 * time.Second
)

// Router is the part of a *router.Router that a gateway uses.
type Router interface {
	SetPlacement(now clock.Instant, next *placement.Map)
	GetPathDelay(now clock.Instant) time.Duration
	SetBatchingMode(batchingMode router.BatchingMode)
	Announce(own native.Gateway)
	GetGateways() []native.Gateway
	JudgePeers(isAccused, hasCapacity bool) (accused []wire.Member)
	IsReady(shardIndex int) bool
	ReachesMostNodes(shardIndex int) bool
}

// Options configure a Gateway.
type Options struct {
	ProxyOptions
	Shards []ShardAddresses
	Router Router
	// Shedder is that of the process's servers.
	Shedder *flow.Shedder
	// OpenClientPort, unless nil, is called once: when the gateway can serve, or after maxClosedPortDuration.
	OpenClientPort func()
	// IsAccused, unless nil, reports whether other gateways find that this one keeps stalling. It runs in a turn.
	IsAccused func() bool
	// ShedClients, unless nil, closes a fraction of the client connections, but at most maxCount. It runs in a turn.
	ShedClients func(fraction float64, maxCount int)
	Logger      *slog.Logger
}

// Gateway implements frontend.Node. Its other methods run in turns of its rpc.Env.
type Gateway struct {
	*proxy
	env      rpc.Env
	options  Options
	shards   []shard
	phase    phase
	balancer *balancer
}

// New starts a gateway. It must be called in a turn of env.
func New(env rpc.Env, options Options) *Gateway {
	g := &Gateway{env: env, options: options}
	g.proxy = newProxy(&g.options.ProxyOptions, "lodestar_gateway", keyspace.ShardCount(len(options.Shards)), env.GetStepDetector())
	g.submitWrites = func(writes []*frontend.Request) { g.env.DoRequest(func() { g.startWrites(writes) }) }
	for index, addresses := range options.Shards {
		w := newWriter(env, &g.options, g.history, g.outcomes, addresses.Origins)
		g.shards = append(g.shards, shard{writer: w, log: newLogClient(env, &g.options, g.history, index)})
	}
	g.balancer = newBalancer(&g.options, g.GetMember())
	rpc.Repeat(env, tickInterval, g.handleTick)
	env.After(maxClosedPortDuration, g.endStartup)
	return g
}

func (g *Gateway) handleTick() {
	for _, s := range g.shards {
		s.writer.handleTick()
	}
	g.options.runFirstTurn(func(now clock.Instant) {
		for _, s := range g.shards {
			s.writer.relay.expireIdleSessions(now)
		}
		servedShare, err := g.checkServing()
		if err == nil {
			g.endStartup() // The port opens before a weight sends clients to it.
		}
		g.balancer.handleTick(now, servedShare, err)
	})
}

func (g *Gateway) startWrites(requests []*frontend.Request) {
	for _, request := range requests {
		g.shards[g.history.shardCount.LocateKey(request.Key)].startWrite(request)
	}
}

// GetShardPlacement returns a shard's map, by which clients fall back to the nodes, or nil. It is safe for concurrent use.
func (g *Gateway) GetShardPlacement(shardIndex int) *placement.Map {
	if shardIndex >= len(g.shards) {
		return nil
	}
	return g.shards[shardIndex].log.latestMap.Load()
}

// IsReady implements frontend.Node.
func (g *Gateway) IsReady() bool { return g.CheckReady() == nil }

// CheckReady returns why new clients should use another gateway, or nil. It is safe for concurrent use.
func (g *Gateway) CheckReady() error { return g.balancer.view.Load().readiness }

// GetGateways lists the gateways of all regions, this one included. It is safe for concurrent use.
func (g *Gateway) GetGateways() []native.Gateway { return g.balancer.view.Load().gateways }

// GetEndpoints lists this region's gateways for cluster clients. The epoch rises with each change.
func (g *Gateway) GetEndpoints() (epoch uint64, endpoints []frontend.Endpoint) {
	view := g.balancer.view.Load()
	for _, listed := range view.gateways {
		if listed.Member.Region == g.options.Member.Region {
			endpoints = append(endpoints, frontend.Endpoint{Name: listed.Member.Name, RESPAddr: listed.Member.RESPAddr, Weight: int(listed.Weight)})
		}
	}
	return view.epoch, endpoints
}

// SetLogReplicas changes the addresses of one shard's log replicas, but not their number.
func (g *Gateway) SetLogReplicas(shardIndex int, addresses []rpc.Address) {
	for index, link := range g.shards[shardIndex].log.links {
		link.SetAddress(addresses[index])
	}
}

// GetStatus implements status.Reporter.
func (g *Gateway) GetStatus(bool) status.Process {
	process := status.NewProcess(pki.RoleGateway, g.CheckReady(), g.phase == phaseStopping)
	process.Identity = g.GetIdentity()
	reads, writes := g.outcomes.sumReads(), g.outcomes.sumWrites()
	process.Gateway = &status.Gateway{RESPAddr: g.options.Member.RESPAddr, Reads: reads, Writes: writes}
	return process
}

// BeginDrain tells clients to use other gateways. This one keeps serving.
func (g *Gateway) BeginDrain() {
	g.phase = phaseStopping
	for _, s := range g.shards {
		s.log.isStopping = true
		s.log.sendHeartbeats()
	}
	g.handleTick()
}

// Leave makes the log's replicas forget this gateway, so that its exit is not reported as a failure.
func (g *Gateway) Leave(onLeft func()) {
	g.env.Do(func() {
		for _, s := range g.shards {
			s.log.isLeaving = true
		}
		onLeft()
	})
}

// IsDrained is true, because a gateway has no state to hand over.
func (g *Gateway) IsDrained() bool { return true }

// HandleMessage implements rpc.Handler. No role connects to a gateway.
func (g *Gateway) HandleMessage(conn rpc.Conn, _ wire.Message) { conn.Close() }

// HandleClose implements rpc.Handler.
func (g *Gateway) HandleClose(rpc.Conn, error) {}
