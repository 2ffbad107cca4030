// Package cache is a cache node. It owns invariants I3 (install.go), I4
// (proof.go), I5 and I7 (log_host.go).
//
// The node is a state machine on an rpc.Env. Only the hit path (local_reader.go)
// runs outside its turns; it reads the store and the fields of atomic type.
package cache

import (
	"fmt"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/filters"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/cache/hotkey"
	"example.com/lodestar/internal/cache/lease"
	"example.com/lodestar/internal/cache/logconsumer"
	"example.com/lodestar/internal/cache/persist"
	"example.com/lodestar/internal/cache/scanclient"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/cache/transfer"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/writelink"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

const (
	// tickInterval is the resolution of deadlines, retries and stall detection.
	// The tick runs only while something is pending.
	tickInterval = flow.WheelResolution
	// hotDecayInterval is the half-life of the read counts of hot keys.
	hotDecayInterval = 500 * time.Millisecond
	// aheadVersionBytes is an upper estimate of the heap of one key in each generation of coverage.AheadVersions.
	aheadVersionBytes = 2 * 40
)

// Node is a cache node. It implements frontend.Node and rpc.Handler.
type Node struct {
	env     rpc.Env
	options Options
	metrics *metrics

	store      *store.Store
	partitions []coverage.Partition
	ahead      coverage.AheadVersions
	hotCopies  hotkey.Table
	placement  atomic.Pointer[placement.Map]
	isReady    atomic.Bool
	// logID is the keyspace.LogID of the partitions' indexes, or 0 while that changes.
	logID   atomic.Uint64
	shedder flow.Shedder

	// isStarted is set once the node has a head read after its start (I5), a map,
	// the lease of its name and its links. Until then, requests wait in earlyRequests,
	// as do the reads whose answer found the lease expired.
	isStarted       bool
	earlyRequests   flow.DeadlineQueue[*frontend.Request]
	isDraining      bool
	drainStartedAt  clock.Instant
	isTickScheduled atomic.Bool
	// batch is scratch space of installEntries.
	batch         transfer.Batch
	lookupBuffer  []byte
	warmUpSamples []warmUpSample

	// discardedThrough is the last record of the last gap at the origin that was counted.
	discardedThrough keyspace.Index

	log         logconsumer.Consumer
	membership  membership
	lease       *lease.Lease
	fills       *fill.Manager
	admissions  []*fill.Peer
	strictReads flow.DeadlineQueue[strictRead]
	readOutage  outage
	writeOutage outage
	// warming is read outside the turns. It is nil while no partition is warming.
	warming   atomic.Pointer[frontend.PartitionSet]
	origin    *writelink.Link
	server    peerServer
	filters   *filters.Set
	recipient *transfer.Recipient
	donor     *transfer.Donor
	pacing    *transfer.Pacing
	snapshots *persist.Writer
	scan      *scanclient.Client
	// receiveBudget is that of the links to nodes and admission. The log's input never waits for it.
	receiveBudget *rpc.ReceiveBudget
	// hasSnapshotGap is set once a snapshot outside the log has been counted as a gap.
	hasSnapshotGap bool
}

// New starts a node. It must be called in a turn of env.
func New(env rpc.Env, options Options) (*Node, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	entries, err := store.New(store.Options{MemoryLimit: options.Memory.StoreBytes, PartitionCount: options.PartitionCount})
	if err != nil {
		return nil, fmt.Errorf("create the store: %w", err)
	}
	n := &Node{env: env, options: options, store: entries, membership: membership{peerLinks: rpc.NewLinkGroup(env)}}
	n.partitions = coverage.NewPartitions(options.PartitionCount, &n.log)
	n.receiveBudget = rpc.NewReceiveBudget(2 * options.Memory.PeerBytes)
	n.ahead.MaxCount = options.Memory.PeerBytes / aheadVersionBytes
	n.metrics = newMetrics(options.Registerer, entries)
	transferHost{n}.connect()
	n.snapshots = n.newSnapshotWriter()
	n.scan = n.newScanClient()
	n.origin = writelink.New(env, rpc.NewLinkGroup(env), options.Origin, n.options.RequestTimeout, writelink.Callbacks{OnSequenced: n.acknowledgeWrite, OnFailure: n.failWrite})
	for _, address := range options.Admissions {
		n.admissions = append(n.admissions, n.connectPeer(address))
	}
	n.fills = n.newFillManager()
	n.lease = lease.New(env, lease.Options{Member: options.Member, MaxStaleByFamily: options.MaxStaleByFamily, Logger: options.Logger})
	n.log.Start(env, logHost{n}, logconsumer.Options{Replicas: options.Logs, Region: options.Member.Region, Logger: options.Logger})
	env.After(maxAcceptDelay, n.acceptClients)
	rpc.Repeat(env, heartbeatInterval, n.sendHeartbeat)
	rpc.Repeat(env, heartbeatInterval, n.confirmName)
	rpc.Repeat(env, hotDecayInterval, func() {
		n.hotCopies.Decay(env.Now().Add(-freshness.Bound))
		n.sampleWarmUp()
	})
	return n, nil
}

// Close releases the store. The node's turns and its readers must have stopped.
func (n *Node) Close() { n.store.Close() }

// GetPlacement implements frontend.Node.
func (n *Node) GetPlacement() *placement.Map { return n.placement.Load() }

// GetMember implements frontend.Node.
func (n *Node) GetMember() wire.Member { return n.options.Member }

// GetIdentity implements frontend.Node.
func (n *Node) GetIdentity() string { return n.options.Member.GetQualifiedName() }

// IsReady implements frontend.Node.
func (n *Node) IsReady() bool { return n.isReady.Load() }

// GetShedder returns the shedder that the node shares with its client servers.
func (n *Node) GetShedder() *flow.Shedder { return &n.shedder }

// Submit implements frontend.Node.
func (n *Node) Submit(requests ...*frontend.Request) {
	n.env.DoRequest(func() {
		queuedAt, isShed := clock.Never, false
		for _, request := range requests {
			// The keys of a page arrive together, and are of no use unless all are answered.
			if readyAt := max(request.ReceivedAt, request.ReadyAt); readyAt != queuedAt {
				queuedAt, isShed = readyAt, n.shouldShed(readyAt)
			}
			if isShed {
				n.refuseRequest(request, fill.ReasonOverloaded)
			} else {
				n.startRequest(request)
			}
		}
	})
}

// shouldShed judges a request by its wait for this turn. The servers have already
// reported the punctual ones to the shedder.
func (n *Node) shouldShed(queuedAt clock.Instant) bool {
	delay := n.env.Now().Sub(queuedAt)
	return delay > flow.TargetQueueDelay && n.shedder.ShouldShed(n.env.Now(), delay)
}

func (n *Node) startRequest(request *frontend.Request) {
	n.scheduleTick()
	switch {
	case !n.options.Shard.ContainsKey(request.Key):
		n.refuseRequest(request, fill.ReasonWrongShard)
	case !n.isStarted:
		n.postponeRequest(request)
	case n.lease.IsNameInUse(request.ReceivedAt):
		n.refuseRequest(request, fill.ReasonNameInUse)
	case n.hasFloorOfOtherLog(request):
		n.refuseRequest(request, fill.ReasonLogReplaced)
	case request.IsFailover && !n.shedder.HasSpareCapacity(n.env.Now()):
		n.refuseRequest(request, fill.ReasonOverloaded)
	case request.Operation == frontend.OperationRead:
		n.startClientRead(request)
	default:
		n.startWrite(request)
	}
}

// postponeRequest holds request until the node has started and has its lease, or until the deadline.
func (n *Node) postponeRequest(request *frontend.Request) {
	if n.earlyRequests.GetCount() >= n.options.Memory.MaxWaiterCount {
		n.refusePostponedRequest(request)
		return
	}
	n.earlyRequests.Push(request, n.getDeadline(request))
	n.scheduleTick()
}

func (n *Node) refusePostponedRequest(request *frontend.Request) {
	if n.isStarted {
		n.refuseRequest(request, fill.ReasonNameExpired)
	} else {
		request.Done(n.makeRefusal(fill.ReasonStarting, 0))
	}
}

func (n *Node) refuseRequest(request *frontend.Request, reason string) {
	if request.Operation == frontend.OperationRead {
		n.refuseWaiter(&fill.Waiter{Request: request}, n.makeRefusal(reason, 0), nil)
	} else {
		n.completeWrite(request, n.makeRefusal(reason, 0))
	}
}

func (n *Node) startEarlyRequests() {
	if n.isStarted {
		n.earlyRequests.TakeAll(n.startRequest)
	}
}

func (n *Node) scheduleTick() {
	if !n.isTickScheduled.Load() {
		n.isTickScheduled.Store(true)
		dueAt := n.env.Now().Add(tickInterval)
		n.env.After(tickInterval, func() { n.tick(dueAt) })
	}
}

func (n *Node) tick(dueAt clock.Instant) {
	now := n.env.Now()
	n.isTickScheduled.Store(false)
	// A late timer shows a queue that the servers do not see, such as that of other nodes' fetches.
	n.shedder.ShouldShed(now, now.Sub(dueAt))
	if !n.isStarted {
		n.updateReadiness()
	}
	n.earlyRequests.TakeExpired(now, n.refusePostponedRequest)
	n.tickStrictReads()
	n.publishWarmingPartitions()
	n.fills.Tick()
	n.origin.HandleTick(now)
	n.server.parkedLookups.TakeExpired(now, n.continueLookup)
	n.donor.ServeRequests()
	n.requestChunks()
	pendingCount := n.earlyRequests.GetCount() + n.strictReads.GetCount() + n.fills.GetCount() + n.origin.GetPendingCount() +
		n.server.parkedLookups.GetCount() + n.donor.CountRequests() + n.recipient.CountTransfers()
	if pendingCount > 0 {
		n.scheduleTick()
	}
}

// locateKey returns the partition of key.
func (n *Node) locateKey(key []byte) *coverage.Partition {
	return &n.partitions[n.options.PartitionCount.LocateKey(key)]
}

// makeOffset returns index as an offset of the current log.
func (n *Node) makeOffset(index keyspace.Index) keyspace.Offset {
	return keyspace.Offset{LogID: n.log.GetID(), Index: index}
}

func (n *Node) hasFloorOfOtherLog(request *frontend.Request) bool {
	return request.Floor != keyspace.Offset{} && request.Floor.LogID != n.log.GetID()
}
