// Package gateway serves the keys of a fleet to any number of clients, through one
// router. It owns no partition and has no disk. To its clients it is a node, so it
// enforces I4 for the reads that it merges or answers from copies, and I5 across nodes.
//
// Reads run in the turns of any of the router's dispatchers, in parallel, and share only the history.
// Writes and the links to the log run in the turns of an rpc.Env, which gives them one order. Those
// may enter a turn of the first dispatcher, never the reverse.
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
	SetPlacement(now clock.Instant, next *placement.Map)
	GetPathDelay(now clock.Instant) time.Duration
	SetBatchingMode(batchingMode router.BatchingMode)
	Announce(own native.Gateway)
	GetGateways() []native.Gateway
	IsReady(shardIndex int) bool
	ReachesMostNodes(shardIndex int) bool
}

// Dispatcher is the part of a *router.Executor that a gateway uses.
type Dispatcher interface {
	// Do runs its argument in a turn, and returns after it. The other methods are called in turns.
	Do(func(now clock.Instant))
	Submit(now clock.Instant, operations ...*router.Operation)
	GetNow() clock.Instant
}

// Options configure a Gateway.
type Options struct {
	Member wire.Member
	Shards []ShardAddresses
	Router Router
	// Dispatchers are those of Router. SelectDispatcher returns the index of one for new reads, in any goroutine.
	Dispatchers      []Dispatcher
	SelectDispatcher func() int
	// AttachLoop is needed by a server with event loops.
	AttachLoop     func(index int, requestRound func()) *router.Loop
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

// runFirstTurn runs callback in a turn of the first dispatcher.
func (o *Options) runFirstTurn(callback func(now clock.Instant)) { o.Dispatchers[0].Do(callback) }

// Gateway implements frontend.Node. Its other methods run in turns of its rpc.Env.
type Gateway struct {
	env      rpc.Env
	options  Options
	history  *history
	outcomes *outcomes
	steps    *clock.StepDetector
	// readers is parallel to Options.Dispatchers.
	readers  []*reader
	shards   []shard
	phase    phase
	balancer *balancer
}

// New starts a gateway. It must be called in a turn of env.
func New(env rpc.Env, options Options) *Gateway {
	g := &Gateway{env: env, options: options, outcomes: newOutcomes(&options), steps: env.GetStepDetector()}
	g.history = &history{shardCount: keyspace.ShardCount(len(options.Shards))}
	g.history.copies.limitBytes = options.Memory.CopyBytes
	waiters := &waiterCounts{limit: int(options.Memory.getQueueBytes() / pendingBytes), shardCount: len(options.Shards)}
	for index, dispatcher := range options.Dispatchers {
		g.readers = append(g.readers, &reader{
			dispatcher: dispatcher, history: g.history, outcomes: g.outcomes.forDispatcher(index), steps: g.steps,
			waiters: waiterCounter{shared: waiters}, maxFreeCount: options.Memory.MaxPendingCount / len(options.Dispatchers),
		})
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
	g.options.runFirstTurn(func(now clock.Instant) {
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
	g.submitTo(g.options.SelectDispatcher(), requests)
}

// AttachLoop implements frontend.LoopHost.
func (g *Gateway) AttachLoop(index int, requestRound func()) frontend.Worker {
	return loopWorker{g.options.AttachLoop(index, requestRound), g}
}

type loopWorker struct {
	*router.Loop
	gateway *Gateway
}

func (w loopWorker) Submit(requests ...*frontend.Request) {
	w.gateway.submitTo(w.SelectDispatcher(), requests)
}

func (g *Gateway) submitTo(dispatcherIndex int, requests []*frontend.Request) {
	var writes []*frontend.Request
	g.steps.DetectStep()
	r := g.readers[dispatcherIndex]
	r.dispatcher.Do(func(now clock.Instant) {
		var session *frontend.Session
		var ids [prefetchCount]keyID
		for index, request := range requests {
			if index%prefetchCount == 0 {
				ids = r.identifyRequests(requests[index:min(index+prefetchCount, len(requests))])
			}
			if request.Operation != frontend.OperationRead {
				writes = append(writes, request)
				continue
			}
			if request.Session != session {
				r.submitPage(now)
				session = request.Session
			}
			r.startRead(now, ids[index%prefetchCount], request)
		}
		r.submitPage(now)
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
	hitCount, steppedAt := 0, g.steps.DetectStep()
	for index, key := range keys {
		hash, result := keyspace.HashKey(key), &results[index]
		*result = frontend.Result{KeyHash: uint32(hash)}
		if held := g.history.copies.findCopy(hash, key); held != nil && int64(receivedAt) < held.refreshAt.Load() && held.validAt >= steppedAt {
			result.Status, result.Exists, result.Version, result.Value = frontend.StatusOK, held.exists, held.version, held.value
			hitCount++
		}
	}
	g.outcomes.reads.copyHits.Add(uint64(hitCount))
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
	g.outcomes.reads.refused.Add(uint64(readCount))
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

// IsDrained is true, because a gateway has no state to hand over.
func (g *Gateway) IsDrained() bool { return true }

// HandleMessage implements rpc.Handler. No role connects to a gateway.
func (g *Gateway) HandleMessage(conn rpc.Conn, _ wire.Message) { conn.Close() }

// HandleClose implements rpc.Handler.
func (g *Gateway) HandleClose(rpc.Conn, error) {}
