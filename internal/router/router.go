// Package router sends each key of one fleet to a node that can answer it. It batches
// requests, detects failed nodes and regions, and fails over within limits (I9).
//
// A Router has one monitor and any number of Dispatchers. The monitor owns the connections and
// publishes an immutable topology. Each Dispatcher routes its own operations on that topology,
// in parallel with the others. Their batches for one node leave as one message, on one connection.
//
// Both are state machines without I/O: time, input and randomness are arguments. Driver
// runs them over sockets. A write that may have reached a node is never resent (I1).
package router

import (
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/placement"
)

// The defaults of Config.
const (
	DefaultTimeout              = 3 * time.Second
	DefaultMaxPendingKeys       = 1 << 18
	DefaultMaxPendingWriteBytes = 64 << 20
)

// MaxDispatcherCount is the size of a dispatcherSet.
const MaxDispatcherCount = 64

const forever = routing.Forever

// MaxTimeout stands for any longer timeout, whose deadline would overflow a clock.Instant.
const MaxTimeout = time.Duration(forever / 2)

// keyHashTable selects the CRC that processors compute. xxh3 has a stack frame that makes a new goroutine grow its stack.
var keyHashTable = crc32.MakeTable(crc32.Castagnoli)

// Config configures a Router. A zero field selects its default.
type Config struct {
	// Seeds lists RESP addresses from which to learn the fleet. Without any, call SetPlacement.
	Seeds []string
	// Region is that of the first seed that answers, by default.
	Region      string
	Credentials native.Credentials
	// Timeout bounds each operation, to within TickInterval.
	Timeout                              time.Duration
	MaxPendingKeys, MaxPendingWriteBytes int
	// MaxIncompleteReplyBytes bounds the replies over 64 KiB that have arrived in part. A value
	// that does not fit is discarded, and read again. The default is no limit.
	MaxIncompleteReplyBytes int
	// StartupTimeout is how long the caller waits for CheckStartup. The default is DefaultTimeout.
	StartupTimeout time.Duration
	// NeedsEvidence asks for each answer's evidence.
	NeedsEvidence bool
	// BoundsWrites gives each write a deadline in its server's clock. It requires NeedsEvidence.
	BoundsWrites bool
	// UsesGateways sends pages to the region's gateways, if it has any.
	UsesGateways bool
	// DispatcherCount is 1 by default, and at most MaxDispatcherCount. The limits above apply to their sum.
	DispatcherCount int
	Random          *rand.Rand
}

// Statistics holds totals since New, and current counts. They omit the turns in progress.
type Statistics struct {
	MessageCount, StallCount uint64
	attemptCounts
	PendingKeyCount, PendingWriteBytes int
	// BusyLinkCount counts the links that have an open attempt, and StallingLinkCount those that keep stalling.
	LinkCount, ReadyLinkCount, BusyLinkCount, StallingLinkCount int
}

// attemptCounts is the part of Statistics that dispatchers count.
type attemptCounts struct{ ResendCount, HedgeCount, ThrottledCount uint64 }

// Router holds what the dispatchers of one process share. Its methods are safe for concurrent use. A change
// takes effect at the next Advance, so those that make one are called in a turn of any dispatcher.
type Router struct {
	config      Config
	transport   Transport
	dispatchers []*Dispatcher
	// The monitor stores these two. Each of its ticks is followed by one of every active dispatcher.
	topology  atomic.Pointer[topology]
	tickCount atomic.Uint64
	// resumedAt is the clock.Instant of the latest tick that a pause of this process has delayed.
	resumedAt atomic.Int64
	limits    limits

	// mutex guards monitor. It is never held during I/O, the encoding of a batch or a call of a Handler.
	mutex   sync.Mutex
	monitor monitor
}

// New returns a router that starts to connect at the first Advance of a dispatcher.
func New(now clock.Instant, config Config, transport Transport) *Router {
	config.Timeout = min(cmp.Or(config.Timeout, DefaultTimeout), MaxTimeout)
	config.StartupTimeout = cmp.Or(config.StartupTimeout, DefaultTimeout)
	config.MaxPendingKeys = cmp.Or(config.MaxPendingKeys, DefaultMaxPendingKeys)
	config.MaxPendingWriteBytes = cmp.Or(config.MaxPendingWriteBytes, DefaultMaxPendingWriteBytes)
	config.DispatcherCount = min(max(config.DispatcherCount, 1), MaxDispatcherCount)
	if config.Random == nil {
		config.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	}
	r := &Router{config: config, transport: transport}
	r.limits.initialize(&r.config)
	r.monitor.initialize(now, r)
	r.monitor.publishTopology()
	for index := range config.DispatcherCount {
		r.dispatchers = append(r.dispatchers, newDispatcher(now, r, index))
	}
	return r
}

// GetDispatchers returns the dispatchers. The first one receives the input of all connections.
func (r *Router) GetDispatchers() []*Dispatcher { return r.dispatchers }

// lockMonitor is followed by unlockMonitor. The turns of different dispatchers read the clock in any order.
func (r *Router) lockMonitor(now clock.Instant) *monitor {
	r.mutex.Lock()
	r.monitor.now = max(r.monitor.now, now)
	return &r.monitor
}

func (r *Router) unlockMonitor() {
	r.monitor.publishTopology()
	r.mutex.Unlock()
}

// Close closes the connections. From its next Advance on, a dispatcher fails its pending and all later operations.
func (r *Router) Close(now clock.Instant) {
	defer r.unlockMonitor()
	r.lockMonitor(now).close()
}

// SetPlacement replaces the map of one shard. It opens links to the nodes that
// joined, and retires those of the nodes that left once they have answered.
func (r *Router) SetPlacement(now clock.Instant, placementMap *placement.Map) {
	defer r.unlockMonitor()
	r.lockMonitor(now).setPlacement(placementMap)
}

// SetCredentials replaces Config.Credentials. The router then replaces its
// connections a few at a time, each after its last reply.
func (r *Router) SetCredentials(credentials native.Credentials) {
	defer r.unlockMonitor()
	m := r.lockMonitor(clock.Never)
	m.credentials = credentials
	m.resumeTicks()
}

// SetBatchingMode takes effect at the next tick.
func (r *Router) SetBatchingMode(batchingMode BatchingMode) {
	defer r.unlockMonitor()
	r.lockMonitor(clock.Never).batchingMode = batchingMode
}

// Announce enters gateway in the directory of every node, with the pings that follow.
func (r *Router) Announce(gateway native.Gateway) {
	defer r.unlockMonitor()
	r.lockMonitor(clock.Never).announce(gateway)
}

// CheckStartup reports whether the first query of the seeds, and the connection attempts after it, have ended.
func (r *Router) CheckStartup() (hasEnded bool, err error) {
	defer r.unlockMonitor()
	return r.lockMonitor(clock.Never).checkStartup()
}

// GetGateways returns the latest directory. The caller must not modify it.
func (r *Router) GetGateways() []native.Gateway {
	defer r.unlockMonitor()
	return r.lockMonitor(clock.Never).gateways.directory
}

// GetPathDelay returns the median queue delay of the pings to the warm nodes in use, or 0 if those are
// few. It includes this machine's queues outside the process, as on a host that withholds its CPU time.
func (r *Router) GetPathDelay(now clock.Instant) time.Duration {
	defer r.unlockMonitor()
	return r.lockMonitor(now).getPathDelay()
}

// HasPlacement reports whether the router has the map of any shard.
func (r *Router) HasPlacement() bool {
	defer r.unlockMonitor()
	return r.lockMonitor(clock.Never).hasPlacement()
}

// GetShardCount returns 1 until the router has a map.
func (r *Router) GetShardCount() keyspace.ShardCount { return r.topology.Load().shardCount }

// IsReady reports whether a gateway, or a node of the shard with this index, is ready.
func (r *Router) IsReady(shardIndex int) bool {
	defer r.unlockMonitor()
	m := r.lockMonitor(clock.Never)
	return shardIndex < int(m.shardCount) && m.hasLink(m.shards[shardIndex], healthReady)
}

// ReachesMostNodes reports whether over half of the nodes of the shard with this index answer, ready or not.
func (r *Router) ReachesMostNodes(shardIndex int) bool {
	defer r.unlockMonitor()
	m := r.lockMonitor(clock.Never)
	return shardIndex < int(m.shardCount) && 2*m.shards[shardIndex].linkCounts[healthResponsive] > len(m.shards[shardIndex].nodeLinks)
}

// GetStatistics returns the router's counts.
func (r *Router) GetStatistics() Statistics {
	pending := r.limits.getPending()
	defer r.unlockMonitor()
	statistics := r.lockMonitor(clock.Never).getStatistics()
	statistics.PendingKeyCount, statistics.PendingWriteBytes = pending.keyCount, pending.writeBytes
	return statistics
}
