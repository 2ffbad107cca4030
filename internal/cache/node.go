// Package cache is a cache node. It owns invariants I3 (install.go), I4
// (proof.go), I5 and I7 (log_host.go).
//
// The node is a state machine on an rpc.Env. Within a turn, its workers do bulk work in parallel (workers.go).
// Only the hit path (local_reader.go) runs outside the turns; it reads the store and the fields of atomic type.
package cache

import (
	"cmp"
	"fmt"
	"time"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/lease"
	"example.com/lodestar/internal/cache/logconsumer"
	"example.com/lodestar/internal/cache/persist"
	"example.com/lodestar/internal/cache/rewarm"
	"example.com/lodestar/internal/cache/scanclient"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/writelink"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

const (
	// tickInterval is the resolution of deadlines, retries and stall detection.
	// The tick runs only while something is pending.
	tickInterval = flow.WheelResolution
	// warmUpSampleInterval is the period of warmer.sampleWarmUp.
	warmUpSampleInterval = 500 * time.Millisecond
)

// Node is a cache node. It passes events to its parts, and decides what concerns them
// all: placement, readiness and draining. It implements frontend.Node and rpc.Handler.
type Node struct {
	*services
	membership *membership
	partitions *partitionSet
	fills      *fill.Manager
	responder  *responder
	reads      *readHandler
	writes     *writeHandler
	server     *peerServer
	warmer     *warmer
	restorer   *restorer
	snapshots  *persist.Writer
	memory     sharedMemory

	admissions []*fill.Peer
	// receiveLimit is that of the links to nodes and admission. The log's input never waits for it.
	receiveLimit *rpc.ReceiveLimit

	isDraining     bool
	drainStartedAt clock.Instant
}

// New starts a node. It must be called in a turn of env.
func New(env rpc.Env, options Options) (*Node, error) {
	options.WorkerCount = cmp.Or(options.WorkerCount, 1)
	if err := options.validate(); err != nil {
		return nil, err
	}
	memory, entries, err := openStore(&options)
	if err != nil {
		return nil, fmt.Errorf("create the store: %w", err)
	}
	n := &Node{memory: memory, services: &services{env: env, options: options, metrics: newMetrics(options.Registerer, entries)}}
	n.onTick, n.receiveLimit = n.tick, rpc.NewReceiveLimit(2*options.Memory.PeerBytes)
	n.createParts(entries)
	n.lease = lease.New(env, lease.Options{Member: options.Member, MaxStaleByFamily: options.MaxStaleByFamily, Logger: options.Logger})
	n.log.Start(env, logHost{n}, logconsumer.Options{Replicas: options.Logs, Region: options.Member.Region, Logger: options.Logger})
	env.After(maxAcceptDelay, n.acceptClients)
	rpc.Repeat(env, heartbeatInterval, n.sendHeartbeat)
	rpc.Repeat(env, heartbeatInterval, n.membership.confirmName)
	rpc.Repeat(env, warmUpSampleInterval, n.warmer.sampleWarmUp)
	if options.WorkerCount > 1 {
		n.partitions.rebalanceMemory()
	}
	return n, nil
}

func (n *Node) createParts(entries *store.Store) {
	shared, o := n.services, &n.options
	partitions := newPartitionSet(shared, entries)
	n.partitions, n.responder = partitions, &responder{services: shared}
	n.membership = &membership{services: shared, peerLinks: rpc.NewLinkGroup(n.env), connectPeer: n.connectPeer}
	n.writes = &writeHandler{services: shared, partitions: partitions, responder: n.responder}
	n.writes.origin = writelink.New(n.env, o.Origins, o.RequestTimeout, writelink.Callbacks{
		OnSequenced: n.writes.acknowledgeWrite, OnFailure: n.writes.failWrite, OnConnect: n.rankAdmissions,
	})
	for _, address := range o.Admissions {
		n.admissions = append(n.admissions, n.connectPeer(address))
	}
	n.fills = n.newFillManager()
	n.rankAdmissions()
	partitions.rewarmer = rewarm.New(n.env, rewarm.Options{
		Store: entries, Fills: n.fills, PartitionCount: o.PartitionCount, MaxFillCount: o.Memory.MaxRewarmCount, Logger: o.Logger, Registerer: o.Registerer,
	})
	n.reads = &readHandler{services: shared, partitions: partitions, fills: n.fills, responder: n.responder}
	n.server = &peerServer{services: shared, partitions: partitions, fills: n.fills, responder: n.responder, reads: n.reads}
	n.warmer = &warmer{services: shared, membership: n.membership, partitions: partitions, fills: n.fills, checkReady: n.CheckReady}
	n.restorer = &restorer{services: shared, membership: n.membership, partitions: partitions, fills: n.fills, warmer: n.warmer}
	n.snapshots = n.restorer.newSnapshotWriter()
	n.warmer.snapshots = n.snapshots
	n.warmer.connect(n.receiveLimit)
	partitions.fills, partitions.recipient, partitions.scan, partitions.snapshots = n.fills, n.warmer.recipient, n.warmer.scan, n.snapshots
}

// rankAdmissions sends misses to the region of the active origin replica.
func (n *Node) rankAdmissions() {
	n.fills.SetAdmissionGroups(n.writes.origin.RankAdmissions(n.options.Admissions))
}

func (n *Node) newFillManager() *fill.Manager {
	o, m, s := &n.options, n.metrics, n.partitions
	return fill.NewManager(n.env, &n.log, fill.Options{
		Entries: s, Responder: n.responder, Topology: n.membership, ScheduleTick: n.scheduleTick,
		Region: o.Member.Region, PartitionCount: o.PartitionCount, Partitions: s.byID, Store: s.store, HotCopies: s.hotCopies,
		Owners: &n.membership.owners, PeerLinks: n.membership.peerLinks,
		Shedder: &n.shedder, Admissions: n.admissions, Origin: n.writes.origin.Link, RequestTimeout: o.RequestTimeout,
		MaxFillCount: o.Memory.MaxFillCount, MaxWaiterCount: o.Memory.MaxWaiterCount, PeerBytes: o.Memory.PeerBytes,
		Metrics: fill.Metrics{
			RejectedByFence: m.fillsRejectedByFence, RejectedByFloor: m.fillsRejectedByFloor, Expired: m.fillsExpired,
			OriginFetches: m.originFetches, LimitedMisses: m.limitedMisses,
		},
	})
}

// Close releases the store. The node's turns and its readers must have stopped.
func (n *Node) Close() {
	n.partitions.store.Close()
	n.memory.closeFile()
}

// GetPlacement implements frontend.Node.
func (n *Node) GetPlacement() *placement.Map { return n.membership.GetPlacement() }

// GetMember implements frontend.Node.
func (n *Node) GetMember() wire.Member { return n.options.Member }

// GetIdentity implements frontend.Node.
func (n *Node) GetIdentity() string { return n.options.Member.FormatIdentity(n.options.InstanceID) }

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
				n.responder.refuseRequest(request, fill.ReasonOverloaded)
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
		n.responder.refuseRequest(request, fill.ReasonWrongShard)
	case !n.isStarted:
		n.responder.postponeRequest(request)
	case n.lease.IsNameInUse(request.ReceivedAt):
		n.responder.refuseRequest(request, fill.ReasonNameInUse)
	case n.hasFloorOfOtherLog(request):
		n.responder.refuseRequest(request, fill.ReasonLogReplaced)
	case request.IsFailover && !n.shedder.HasSpareCapacity(n.env.Now()):
		n.responder.refuseRequest(request, fill.ReasonOverloaded)
	case request.Operation == frontend.OperationRead:
		n.reads.startClientRead(request)
	default:
		n.writes.startWrite(request)
	}
}

func (n *Node) startEarlyRequests() {
	if n.isStarted {
		n.responder.earlyRequests.TakeAll(n.startRequest)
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
	n.responder.earlyRequests.TakeExpired(now, n.responder.refusePostponedRequest)
	n.reads.tickStrictReads()
	n.warmer.publishWarmingPartitions()
	n.fills.Tick()
	n.writes.origin.HandleTick(now)
	n.server.parkedLookups.TakeExpired(now, n.server.continueLookup)
	n.warmer.donor.ServeRequests()
	n.warmer.requestChunks()
	pendingCount := n.responder.earlyRequests.GetCount() + n.reads.strictReads.GetCount() + n.fills.GetCount() + n.writes.origin.GetPendingCount() +
		n.server.parkedLookups.GetCount() + n.warmer.donor.CountRequests() + n.warmer.recipient.CountTransfers()
	if pendingCount > 0 {
		n.scheduleTick()
	}
}

// HandleMessage implements rpc.Handler.
func (n *Node) HandleMessage(conn rpc.Conn, message wire.Message) {
	switch message := message.(type) {
	case *wire.Fetch:
		n.server.handleFetch(conn, message)
	case *wire.NameQuery:
		n.lease.HandleQuery(conn, message)
	case *wire.NameRevocation:
		n.lease.HandleRevocation(message)
	case *wire.TransferRequest:
		n.warmer.donor.HandleRequest(conn, message)
		n.scheduleTick()
	default:
		n.options.Logger.Warn("closed a connection that sent a message for another role", "message_type", message.Type())
		conn.Close()
	}
}

// HandleClose implements rpc.Handler. The requests of conn end by themselves.
func (n *Node) HandleClose(conn rpc.Conn, _ error) {
	n.responder.pendingQueue.removeConn(conn)
	n.warmer.chunkQueue.removeConn(conn)
}

// NewLocalReader implements frontend.Node.
func (n *Node) NewLocalReader() frontend.LocalReader {
	reader := n.partitions.newLocalReader(n.metrics.readsBySource[frontend.SourceLocal])
	reader.traffic = n.options.Traffic
	return reader
}

// GetScanClient returns the receiver of the origin's scans. Its methods run in turns.
func (n *Node) GetScanClient() *scanclient.Client { return n.warmer.scan }

// AnswerFetches implements rpc.FetchServer.
func (n *Node) AnswerFetches(receivedAt clock.Instant, messages []wire.Message, output rpc.Output) []wire.Message {
	return n.server.answerFetches(receivedAt, messages, output)
}

// GetWarmingPartitions implements frontend.Node.
func (n *Node) GetWarmingPartitions() frontend.PartitionSet { return n.warmer.getWarmingPartitions() }

// ShrinkStore moves byteCount of the store's memory to the heap's share, or as much as the store can release.
func (n *Node) ShrinkStore(byteCount int64) {
	for byteCount > 0 {
		releasedBytes := n.partitions.releaseStoreMemory(n.options.Memory.TLSBytes)
		if releasedBytes == 0 {
			return
		}
		byteCount -= int64(releasedBytes)
	}
}
