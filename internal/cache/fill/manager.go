// Package fill fetches the keys that a cache node cannot answer from memory: from its
// region's owner, then from other regions, then through admission. It bounds that work,
// so that it cannot sustain an overload (I9).
package fill

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/logconsumer"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
	"example.com/lodestar/internal/network/originlink"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

// ReplyMargin is the part of a timeout that is left for the tick and the reply.
const ReplyMargin = 3 * flow.WheelResolution

// Entries holds the node's entries, and the one install path (I3).
type Entries interface {
	// ObserveLocal returns what the entries say about key. The value is valid until its next call.
	// An invalidated key is not resident, but has a Version.
	ObserveLocal(p *coverage.Partition, hash keyspace.Hash, key []byte) (Observation, bool)
	// GetInvalidatedVersion returns the version of a recent invalidation of the key with hash, resident or not, or 0.
	GetInvalidatedVersion(p *coverage.Partition, hash keyspace.Hash) keyspace.Version
	// Install and InstallRecord raise the fence of the key's fill, and Offer it what that admits.
	Install(p *coverage.Partition, o *Observation, guard fence.Fence, mode store.PutMode)
	InstallRecord(p *coverage.Partition, hash keyspace.Hash, entry *keyspace.Entry, index keyspace.Index)
	StoreCopy(p *coverage.Partition, a *Answer)
}

// Responder ends the reads that wait.
type Responder interface {
	AnswerWaiter(w *Waiter, a *Answer)
	// RefuseWaiter may return lastKnown, unless it is nil, marked-stale.
	RefuseWaiter(w *Waiter, refusal frontend.Result, lastKnown *Answer)
	MakeRefusal(reason string, retryAfter time.Duration) frontend.Result
}

// Topology describes the other nodes.
type Topology interface {
	GetPlacement() *placement.Map
	GetPeerName(p *Peer) string
	// SelectRelay returns a usable node, of this region if there is one, or nil. spread selects among them.
	SelectRelay(spread uint64, isUsable func(*Peer) bool) *Peer
}

// Options configures a Manager.
type Options struct {
	Entries   Entries
	Responder Responder
	Topology  Topology
	// ScheduleTick follows the start of a fill.
	ScheduleTick func()

	Region         string
	PartitionCount keyspace.PartitionCount
	Partitions     []coverage.Partition
	Store          *store.Store
	HotCopies      *nearcache.Cache
	Shedder        *flow.Shedder
	// Owners follows the node's map. PeerLinks holds the links to the other nodes.
	Owners    *routing.Owners[Peer]
	PeerLinks *rpc.LinkGroup
	// Admissions is in the same order on every node.
	Admissions []*Peer
	// Origin is the node's link to the active origin replica.
	Origin *originlink.Link

	RequestTimeout               time.Duration
	MaxFillCount, MaxWaiterCount int
	// PeerBytes bounds the unsent fetches to one peer.
	PeerBytes int
	Metrics   Metrics
}

// Metrics are a Manager's counters.
type Metrics struct {
	RejectedByFence, RejectedByFloor, Expired prometheus.Counter
	OriginFetches, LimitedMisses              prometheus.Counter
}

// Manager holds a node's fills. Its methods run in turns. A parallel section may call Find, and HoldInvalidation for a key without a fill.
type Manager struct {
	env        rpc.Env
	log        *logconsumer.Consumer
	options    Options
	partitions []partition
	// admissionGroups holds indexes of Options.Admissions, in the order in which misses try the groups.
	admissionGroups [][]int

	// fills coalesces reads by key. timers holds the same fills, and the finished ones that still have a fetch.
	fills     fillTable
	timers    flow.Wheel[*Fill]
	freeFills []*Fill
	// fillsBehindLog wait for the log to reach an index that a waiter requires.
	fillsBehindLog fillSet
	waiterCount    int

	fetches fetchTable
	// awaitedPeers have had a fetch in flight since the last tick.
	awaitedPeers []*Peer
	// rounds bounds the rounds after a fill's first.
	rounds   flow.RetryLimit
	overload overload
	// loadSink keeps the compiler from removing the loads of prefetchFills.
	loadSink int
}

// partition adds the state of a partition's fills.
type partition struct {
	*coverage.Partition
	fillCount int
	// holders are the fills that hold back an invalidation, in index order.
	holders []*Fill
	refill  refill
}

func (p *partition) setHolders(holders []*Fill) {
	p.holders, p.HeldFrom = holders, 0
	if len(holders) > 0 {
		p.HeldFrom = holders[0].held.firstIndex
	}
}

// NewManager returns a manager. The node calls Tick every flow.WheelResolution while GetCount is above 0.
func NewManager(env rpc.Env, log *logconsumer.Consumer, options Options) *Manager {
	m := &Manager{env: env, log: log, options: options, partitions: make([]partition, len(options.Partitions))}
	for index := range m.partitions {
		m.partitions[index].Partition = &options.Partitions[index]
	}
	m.rounds = flow.RetryLimit{Share: roundsPerRead, Reserve: float64(options.MaxFillCount)}
	return m
}

// GetCount returns the number of fills that have a waiter or a fetch.
func (m *Manager) GetCount() int { return m.timers.GetCount() }

// GetFetchCount returns the number of fetches in flight.
func (m *Manager) GetFetchCount() int { return m.fetches.count }

// GetWaiterCount returns the number of reads that wait.
func (m *Manager) GetWaiterCount() int { return m.waiterCount }

// RefuseAll ends every fill, and refuses its waiters.
func (m *Manager) RefuseAll(reason string) {
	for _, f := range m.timers.ListValues() {
		if f.state.isActive() {
			m.refuseWaiters(f, f.demand.lastDeadline, m.options.Responder.MakeRefusal(reason, 0), nil)
			m.finishFill(f)
		}
	}
}

func (m *Manager) locateKey(key []byte) *partition {
	return &m.partitions[m.options.PartitionCount.LocateKey(key)]
}

func (m *Manager) makeOffset(index keyspace.Index) keyspace.Offset {
	return keyspace.Offset{LogID: m.log.GetID(), Index: index}
}
