// Package changelog is the replicated log of writes: one Raft group that orders
// the origin's records, streams them to cache nodes by partition, answers
// linearizable head queries and commits placement maps.
//
// It owns the log's part of I1 (duplicates are dropped and gaps rejected), I4
// (a head comes from ReadIndex), I7 (a gap is explicit), I10 (only the origin
// with the current epoch counts) and all of I8 (a restarted replica does not trust its disk).
package changelog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// tickInterval is the unit of Raft's timers and of the election timer. A
	// paused process misses ticks, so it reads its sockets before it judges its peers.
	tickInterval        = 25 * time.Millisecond
	maintenanceInterval = 100 * time.Millisecond
	trimInterval        = time.Second
)

// Replica is one log server. It implements rpc.Handler, and its methods are
// called in turns of its Env.
type Replica struct {
	*raftDriver
	delivery *delivery

	// The last head and map that the clients were told about.
	announcedHead     keyspace.Index
	announcedMapEpoch uint64

	clients      map[rpc.Conn]*client
	publishers   []*client
	mapFollowers []*client
	gateways     gatewayList
	// knownBudget lets an origin on a restored directory recover a lower budget.
	knownBudget wire.BudgetState
	// hasSeenPlacedNode keeps lodestar bootstrap from taking an empty replica for that of a new fleet (I11).
	hasSeenPlacedNode bool
	// subscribedIndex keeps lodestar create-log from continuing an outdated store.
	subscribedIndex keyspace.Index
	// hasSeenFollowingNode is set by a subscription that names a log, which a report of snapshots does not.
	hasSeenFollowingNode bool
}

// client is the state of one connection from the origin or a cache node.
type client struct {
	conn          rpc.Conn
	subscription  *subscription
	isPublisher   bool
	isCacheNode   bool
	isMapFollower bool
	heartbeatAt   clock.Instant
	// originRunID is from the last EpochQuery, and originHeardAt is the arrival of that or of a Publish.
	originRunID   uint64
	originHeardAt clock.Instant
	// originSentAt and originName are from the last EpochQuery too.
	originSentAt int64
	originName   string
	// commitParts holds the start of a replicated commit, of commitBytes, until its last record arrives.
	commitParts []storage.Command
	commitBytes int
	// commitQuery is nil unless a standby waits for commits.
	commitQuery *wire.CommitQuery

	reportedMapEpoch, sentMapEpoch uint64
}

// isOriginReplica is false for an origin without standbys.
func (c *client) isOriginReplica() bool { return c.originName != "" }

// NewReplica recovers the replica's directory and starts it. It must be called
// in a turn of env, which it blocks while it reads the directory.
func NewReplica(env rpc.Env, options Options) (*Replica, error) {
	if err := options.validateAndSetDefaults(); err != nil {
		return nil, err
	}
	log, err := storage.Open(env, options.getStorageOptions())
	if err != nil {
		return nil, fmt.Errorf("open log in %s: %w", options.Directory, err)
	}
	stopRecord, err := log.ReadStopRecord()
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", log.GetStopRecordPath(), err)
	}
	r := &Replica{clients: map[rpc.Conn]*client{}}
	r.raftDriver = &raftDriver{
		env: env, options: options, metrics: newMetrics(options.Registerer), storage: log,
		heads: newHeadService(env, log, r), listener: r,
		recovery: recovery{runID: env.Random().Uint64(), startedAt: env.Now(), stopRecord: stopRecord, endedStopID: log.ReadEndedStop()},
	}
	r.options.DirectoryLockID = cmp.Or(options.DirectoryLockID, r.recovery.runID|1)
	r.loadIncarnations()
	r.witness.offer = r.drawStopID()
	r.delivery = &delivery{env: env, storage: log, metrics: &r.metrics, hasVerifiedLog: r.hasVerifiedLog, rejectConnection: r.rejectConnection}
	r.delivery.frames = rpc.NewPacer(env, deliveryInterval, r.delivery.deliverToAll)
	r.catchUp = newCatchUp(env, r.resumeReplication, r.delivery.deliverToQueue)
	r.delivery.catchUp = r.catchUp
	log.OnLoad, log.ReadForFollower = r.handleBlockLoad, r.readForFollower
	for rank := range options.Replicas {
		if rank != options.ReplicaIndex {
			r.peers = append(r.peers, r.newPeer(rank))
		}
	}
	rpc.Repeat(env, flow.SampleInterval, func() { r.sampleCatchUp(r.delivery.getQueueShare()) })
	r.roster.holder.silentTicks = -redialTicks
	rpc.Repeat(env, tickInterval, func() {
		r.handleTick()
		r.roster.handleTick()
		r.announceVacancy()
	})
	rpc.Repeat(env, maintenanceInterval, r.performMaintenance)
	rpc.Repeat(env, trimInterval, r.trimLog)
	r.trimLog()
	r.advanceRecovery()
	return r, nil
}

// HandleMessage implements rpc.Handler.
func (r *Replica) HandleMessage(conn rpc.Conn, message wire.Message) {
	var err error
	switch message := message.(type) {
	case *wire.HeadQuery:
		c, id := r.getClient(conn), message.ID
		r.heads.awaitHeadAndProgress(func(lagging wire.LaggingFamilies) { r.sendHead(c, id, lagging) })
	case *wire.StartupQuery:
		c := r.getClient(conn)
		r.heads.awaitHead(func() { r.sendHead(c, 0, nil) })
	case *wire.EpochQuery:
		r.handleEpochQuery(r.getClient(conn), message)
	case *wire.EpochClaim:
		r.handleEpochClaim(r.getClient(conn), message)
	case *wire.CommitQuery:
		c := r.getClient(conn)
		c.commitQuery = message
		r.answerCommitQuery(c)
	case *wire.ProgressReply:
		r.heads.handleProgressReply(message)
	case *wire.BudgetState:
		if r.knownBudget.Merge(*message); message.FleetBudget == 0 {
			conn.Send(&r.knownBudget)
		}
	case *wire.Subscribe:
		r.subscribedIndex = max(r.subscribedIndex, message.After.Index)
		r.hasSeenFollowingNode = r.hasSeenFollowingNode || message.After.LogID != 0
		r.delivery.handleSubscribe(r.getClient(conn), message)
	case *wire.Publish:
		err = r.handlePublish(r.getClient(conn), message)
	case *wire.Heartbeat:
		r.hasSeenPlacedNode = r.hasSeenPlacedNode || message.MapEpoch > 0
		r.handleHeartbeat(r.getClient(conn), message)
	case *wire.GatewayHeartbeat:
		r.gateways.recordHeartbeat(r.env.Now(), message)
		r.followPlacement(r.getClient(conn))
	case *wire.PlacementQuery:
		r.followPlacement(r.getClient(conn))
	case *wire.RelayedHeartbeat:
		r.recordHeartbeat(&message.Heartbeat)
	case *wire.RaftMessage:
		err = r.handleRaftMessage(conn, message)
	case *wire.ReplicaStatus:
		err = r.handleStatus(conn, message)
	case *wire.Confirmation:
		err = r.handleConfirmation(message)
	default:
		err = fmt.Errorf("a log replica does not handle %T", message)
	}
	if err != nil {
		r.rejectConnection(conn, err)
	}
}

// HandleClose implements rpc.Handler.
func (r *Replica) HandleClose(conn rpc.Conn, _ error) {
	for _, p := range r.peers {
		if conn == p.controlConn || conn == p.entryConn {
			r.suspectLeader(p.rank)
		}
		if conn == p.controlConn {
			p.controlConn = nil
		}
	}
	closed := r.clients[conn]
	if closed == nil {
		return
	}
	delete(r.clients, conn)
	r.roster.recordClose(closed.originName, r.isHolder(closed))
	r.delivery.endSubscription(closed)
	isClosed := func(c *client) bool { return c == closed }
	r.publishers = slices.DeleteFunc(r.publishers, isClosed)
	r.mapFollowers = slices.DeleteFunc(r.mapFollowers, isClosed)
}

func (r *Replica) rejectConnection(conn rpc.Conn, cause error) {
	r.options.Logger.Warn("closing a connection after an invalid message", "error", cause)
	conn.Close()
	r.HandleClose(conn, cause)
}

func (r *Replica) getClient(conn rpc.Conn) *client {
	if r.clients[conn] == nil {
		r.clients[conn] = &client{conn: conn}
	}
	return r.clients[conn]
}

func (r *Replica) getOffset(index keyspace.Index) keyspace.Offset {
	return keyspace.Offset{LogID: r.storage.LogID, Index: index}
}

// handleBlockLoad resumes the consumers and followers that waited for the disk.
func (r *Replica) handleBlockLoad() {
	r.requestDelivery()
	r.delivery.resumeSubscriptions()
	r.answerCommitQueries()
	r.resumeReplication()
	r.scheduleFlush()
}

func (r *Replica) sendHead(c *client, id uint64, lagging wire.LaggingFamilies) {
	// A head renews the lease of the node's name, so the map must precede it (I5).
	r.sendPlacement(c)
	if r.lacksPlacement(c) {
		return
	}
	r.delivery.deliverBeforeHead(c)
	r.metrics.headQueries.Inc()
	c.conn.Send(&wire.HeadReply{
		ID: id, Head: r.getOffset(r.storage.Applied.Head), TrimPoint: r.storage.Base.Head, Retention: r.options.Retention, LaggingFamilies: lagging,
		VersionFloors: r.heads.versionFloors,
	})
}

func (r *Replica) countSubscriptions() int { return len(r.delivery.subscriptions) }

func (r *Replica) requestDelivery() { r.delivery.frames.Request() }

func (r *Replica) announceAppliedState() {
	if r.storage.Applied.Head != r.announcedHead {
		r.announcedHead = r.storage.Applied.Head
		r.delivery.frames.Request()
		if r.isServingLeader() {
			r.broadcastPublishState(false)
		}
	}
	if r.storage.Applied.MapEpoch != r.announcedMapEpoch {
		r.announcedMapEpoch = r.storage.Applied.MapEpoch
		for _, c := range r.mapFollowers {
			r.sendPlacement(c)
		}
	}
	r.answerCommitQueries()
	r.updateGauges()
}
