// Package gateway serves the keys of a fleet to any number of clients, through one
// router. It owns no partition and has no disk. To its clients it is a node, so it
// enforces I4 for the reads that it merges or answers from copies, and I5 across nodes.
//
// It has two sets of turns. Reads run in the router's. The links to the log and the
// origin run in those of an rpc.Env, which may enter the router's, never the reverse.
package gateway

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/prefetch"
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
	Submit(now clock.Instant, operations ...*router.Operation)
	SetPlacement(now clock.Instant, next *placement.Map)
	GetPathDelay(now clock.Instant) time.Duration
	SetBatchingMode(batchingMode router.BatchingMode)
	Announce(own native.Gateway)
	GetGateways() []native.Gateway
	GetNow() clock.Instant
	IsReady(shardIndex int) bool
	ReachesMostNodes(shardIndex int) bool
}

// Options configure a Gateway.
type Options struct {
	Member wire.Member
	Shards []ShardAddresses
	Router Router
	// RunRouterTurn runs its argument in a turn of Router, and returns after it.
	RunRouterTurn  func(func(now clock.Instant))
	Memory         MemoryPlan
	RequestTimeout time.Duration
	// Shedder is that of the process's servers.
	Shedder *flow.Shedder
	// OpenClientPort, unless nil, is called once: when the gateway can serve, or after maxClosedPortDuration.
	OpenClientPort func()
	// ShedClients, unless nil, closes a fraction of the client connections, but at most maxCount. It runs in a turn.
	ShedClients func(fraction float64, maxCount int)
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Gateway implements frontend.Node. Its other methods run in turns of its rpc.Env.
type Gateway struct {
	env      rpc.Env
	options  Options
	history  *history
	outcomes *outcomes
	reader   *reader
	shards   []shard
	phase    phase
	balancer *balancer
}

// New starts a gateway. It must be called in a turn of env.
func New(env rpc.Env, options Options) *Gateway {
	g := &Gateway{env: env, options: options, outcomes: newOutcomes(&options)}
	g.history = &history{shardCount: keyspace.ShardCount(len(options.Shards))}
	g.history.copies.limitBytes = options.Memory.CopyBytes
	g.reader = &reader{
		router: options.Router, history: g.history, outcomes: g.outcomes, steps: env.GetStepDetector(),
		waiterLimit: int(options.Memory.getBacklogBytes() / pendingBytes),
	}
	for index, addresses := range options.Shards {
		w := newWriter(env, &g.options, g.history, g.outcomes, addresses.Origin)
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
	isServing := false
	g.options.RunRouterTurn(func(now clock.Instant) {
		g.history.copies.sweepCopies(now)
		for _, s := range g.shards {
			s.writer.relay.expireIdleSessions(now)
		}
		servedShare, err := g.checkServing()
		g.balancer.handleTick(now, servedShare, err)
		isServing = err == nil
	})
	if isServing {
		g.endStartup()
	}
}

// Submit implements frontend.Node.
func (g *Gateway) Submit(requests ...*frontend.Request) {
	var writes []*frontend.Request
	g.reader.steps.DetectStep()
	g.options.RunRouterTurn(func(now clock.Instant) {
		var session *frontend.Session
		var ids [prefetchCount]keyID
		for index, request := range requests {
			if index%prefetchCount == 0 {
				ids = g.reader.identifyRequests(requests[index:min(index+prefetchCount, len(requests))])
			}
			if request.Operation != frontend.OperationRead {
				writes = append(writes, request)
				continue
			}
			if request.Session != session {
				g.reader.submitPage(now)
				session = request.Session
			}
			g.reader.startRead(now, ids[index%prefetchCount], request)
		}
		g.reader.submitPage(now)
	})
	if len(writes) > 0 {
		g.env.DoRequest(func() { g.startWrites(writes) })
	}
}

func (g *Gateway) startWrites(requests []*frontend.Request) {
	for _, request := range requests {
		g.shards[g.history.shardCount.LocateKey(request.Key)].startWrite(request)
	}
}

// NewLocalReader implements frontend.Node.
func (g *Gateway) NewLocalReader() frontend.LocalReader { return g }

// ReadLocal implements frontend.LocalReader, for any number of goroutines.
func (g *Gateway) ReadLocal(receivedAt clock.Instant, keys [][]byte, results []frontend.Result) int {
	for _, key := range keys {
		prefetch.Object(&g.history.copies.slots[keyspace.HashKey(key)%copySlotCount])
	}
	hitCount, steppedAt := 0, g.reader.steps.DetectStep()
	for index, key := range keys {
		hash, result := keyspace.HashKey(key), &results[index]
		*result = frontend.Result{KeyHash: uint32(hash)}
		if held := g.history.copies.findCopy(hash, key); held != nil && int64(receivedAt) < held.refreshAt.Load() && held.validAt >= steppedAt {
			result.Status, result.Exists, result.Version, result.Value = frontend.StatusOK, held.exists, held.version, held.value
			hitCount++
		}
	}
	g.outcomes.readsBySource[frontend.SourceLocal].Add(float64(hitCount))
	g.outcomes.copyHits.Add(float64(hitCount))
	return len(keys)
}

// GetMember implements frontend.Node. The name includes the address that the process holds
// until it has stopped answering, so no two processes answer under one name (I5).
func (g *Gateway) GetMember() wire.Member {
	member := g.options.Member
	member.Name = g.GetIdentity()
	return member
}

// CountRefusals counts requests that a protocol server has refused by itself. It is safe for concurrent use.
func (g *Gateway) CountRefusals(_ frontend.RefusalCode, readCount, writeCount int) {
	g.outcomes.refusedReads.Add(float64(readCount))
	g.outcomes.writesByStatus[frontend.StatusRefused].Add(float64(writeCount))
}

// GetIdentity implements frontend.Node.
func (g *Gateway) GetIdentity() string { return g.options.Member.GetQualifiedName() }

// GetPlacement implements frontend.Node. A gateway belongs to no shard.
func (g *Gateway) GetPlacement() *placement.Map { return nil }

// GetShardPlacement returns a shard's map, by which clients fall back to the nodes, or nil. It is safe for concurrent use.
func (g *Gateway) GetShardPlacement(shardIndex int) *placement.Map {
	if shardIndex >= len(g.shards) {
		return nil
	}
	return g.shards[shardIndex].log.latestMap.Load()
}

// GetWarmingPartitions implements frontend.Node.
func (g *Gateway) GetWarmingPartitions() frontend.PartitionSet { return "" }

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
	reads, writes := g.outcomes.getCounts()
	process.Identity = g.GetIdentity()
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

// IsDrained is true, because a gateway has no state to hand over.
func (g *Gateway) IsDrained() bool { return true }

// HandleMessage implements rpc.Handler. No role connects to a gateway.
func (g *Gateway) HandleMessage(conn rpc.Conn, _ wire.Message) { conn.Close() }

// HandleClose implements rpc.Handler.
func (g *Gateway) HandleClose(rpc.Conn, error) {}
