// Package changelog is the replicated log of writes: one Raft group that orders
// the origin's records, streams them to cache nodes by partition, answers
// linearizable head queries and commits placement maps.
//
// It owns the log's part of I1 (duplicates are dropped and gaps rejected), I4
// (a head comes from ReadIndex), I7 (a gap is explicit) and all of I8 (a
// restarted replica does not trust its disk).
package changelog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/lodestar/internal/clock"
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
	env     rpc.Env
	options Options
	metrics metrics
	storage *storage
	// node is nil until the replica has verified its disk against its peers.
	node *raft.RawNode
	// peers holds the other replicas, by ascending rank.
	peers            []*peer
	isFlushScheduled bool
	// buffer is scratch space for one outgoing message.
	buffer []byte
	// The last head and map that flush told the clients about.
	announcedHead     keyspace.Index
	announcedMapEpoch uint64

	isDraining     bool
	drainStartedAt clock.Instant
	// successorRank is the peer to which a draining leader last handed over, or -1.
	successorRank int

	recovery   recovery
	election   election
	leadership leadership
	origin     originContact
	heads      headQueue
	progress   progressQueue
	delivery   pacer
	catchUp    catchUp

	clients       map[rpc.Conn]*client
	subscriptions []*subscription
	publishers    []*client
	mapFollowers  []*client
	gateways      gatewayList
}

// client is the state of one connection from the origin or a cache node.
type client struct {
	conn          rpc.Conn
	subscription  *subscription
	isPublisher   bool
	isCacheNode   bool
	isMapFollower bool
	heartbeatAt   clock.Instant

	reportedMapEpoch, sentMapEpoch uint64
}

// NewReplica recovers the replica's directory and starts it. It must be called
// in a turn of env, which it blocks while it reads the directory.
func NewReplica(env rpc.Env, options Options) (*Replica, error) {
	if err := options.validateAndSetDefaults(); err != nil {
		return nil, err
	}
	r := &Replica{env: env, options: options, clients: map[rpc.Conn]*client{}}
	var err error
	if r.storage, err = openStorage(env, &r.options); err != nil {
		return nil, fmt.Errorf("open log in %s: %w", options.Directory, err)
	}
	r.metrics = newMetrics(options.Registerer)
	r.storage.onLoad = r.handleBlockLoad
	r.recovery.runID = env.Random().Uint64()
	r.heads.rounds = newPacer(env, headRoundInterval, r.startHeadRound)
	r.progress.rounds = newPacer(env, progressRoundInterval, r.startProgressRound)
	r.delivery = newPacer(env, deliveryInterval, r.deliverToAll)
	for rank := range options.Replicas {
		if rank != options.ReplicaIndex {
			r.peers = append(r.peers, r.newPeer(rank))
		}
	}
	r.startCatchUp()
	rpc.Repeat(env, tickInterval, r.handleTick)
	rpc.Repeat(env, maintenanceInterval, r.performMaintenance)
	rpc.Repeat(env, trimInterval, r.trimLog)
	r.trimLog()
	r.advanceRecovery()
	return r, nil
}

// Close releases the open segment. Call it after the Env has stopped.
func (r *Replica) Close() error { return r.storage.writer.closeFile() }

// CheckReady returns nil if the replica is a caught-up voter with a leader.
func (r *Replica) CheckReady() error {
	switch {
	case r.isDraining:
		return errors.New("the replica is shutting down")
	case r.storage.logID == 0:
		return errors.New("the directory holds no log; waiting to join an existing one")
	case r.node == nil && r.findReplacedPeer() != nil:
		return fmt.Errorf("the replica at %s was replaced by one at another address: correct log.replicas, or empty its directory to move back", r.findReplacedPeer().status.HostPort)
	case r.node == nil:
		return errors.New("waiting for a leader, or for every other replica with the same log.replicas")
	case r.node.BasicStatus().Lead == raft.None:
		return errors.New("the log has no leader")
	case !r.recovery.isCaughtUp || r.storage.applied.term != r.storage.term:
		return errors.New("catching up with the leader")
	case !r.isVoter():
		return errors.New("waiting to become a voter")
	default:
		return nil
	}
}

// HandleMessage implements rpc.Handler.
func (r *Replica) HandleMessage(conn rpc.Conn, message wire.Message) {
	var err error
	switch message := message.(type) {
	case *wire.HeadQuery:
		r.handleHeadQuery(r.getClient(conn), message.ID)
	case *wire.StartupQuery:
		c := r.getClient(conn)
		r.awaitHead(func() { r.sendHead(c, 0) })
	case *wire.ProgressReply:
		r.handleProgressReply(message)
	case *wire.Subscribe:
		r.handleSubscribe(r.getClient(conn), message)
	case *wire.Publish:
		err = r.handlePublish(r.getClient(conn), message)
	case *wire.Heartbeat:
		r.handleHeartbeat(r.getClient(conn), message)
	case *wire.GatewayHeartbeat:
		r.gateways.recordHeartbeat(r.env.Now(), message)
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
	}
	closed := r.clients[conn]
	if closed == nil {
		return
	}
	delete(r.clients, conn)
	r.endSubscription(closed)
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
	return keyspace.Offset{LogID: r.storage.logID, Index: index}
}

func (r *Replica) isVoter() bool {
	return r.storage.applied.members[r.options.ReplicaIndex] == member{id: r.storage.memberID, isVoter: true}
}

// hasVerifiedLog reports whether the replica holds a prefix of the fleet's log.
func (r *Replica) hasVerifiedLog() bool { return r.node != nil && r.storage.applied.index > 0 }

func (r *Replica) handleTick() {
	r.origin.handleTick()
	for _, p := range r.peers {
		p.silentTicks++
	}
	if r.node != nil {
		r.tickElection()
		r.retryHeadQueries()
		r.scheduleFlush()
	}
}

func (r *Replica) performMaintenance() {
	r.broadcastStatus()
	r.delivery.request()
	if r.isServingLeader() && r.isDraining {
		r.handOverLeadership()
	} else if r.isServingLeader() {
		r.tickController()
		r.repairMembership()
		r.transferLeadership()
		r.scheduleFlush()
	}
}

func (r *Replica) trimLog() {
	r.storage.trimExpiredEntries()
	r.scheduleFlush()
}

// handleBlockLoad resumes the consumers and followers that waited for the disk.
func (r *Replica) handleBlockLoad() {
	r.delivery.request()
	r.resumeSubscriptions()
	r.resumeReplication()
	r.scheduleFlush()
}
