package changelog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

// raftDriver is a replica's part in the Raft group: replication, elections, recovery
// and the leader's duties. It knows no client.
type raftDriver struct {
	env      rpc.Env
	options  Options
	metrics  metrics
	storage  *storage.Log
	heads    *headService
	catchUp  *catchUp
	listener driverListener

	// node is nil in phaseUnverified.
	node *raft.RawNode
	// peers holds the other replicas, by ascending rank.
	peers            []*peer
	peerConnectCount uint64
	isFlushScheduled bool
	// buffer is scratch space for one outgoing message.
	buffer []byte

	isDraining     bool
	drainStartedAt clock.Instant
	// successorRank is the peer to which a draining leader last handed over, or -1.
	successorRank int

	// voterID is the replica's member ID while it is a voter, and durableVoterID once its disk says so.
	voterID, durableVoterID storage.MemberID

	recovery     recovery
	incarnations incarnations
	election     election
	leadership   leadership
	origin       originContact
	roster       originRoster
	witness      witnessState
	// stop is nil unless the replica has left Raft for its exit.
	stop *ownStop
}

// driverListener passes a raftDriver's events on to the clients.
type driverListener interface {
	// announceAppliedState runs after each flush.
	announceAppliedState()
	requestDelivery()
	broadcastPublishState(isRejected bool)
}

// Close releases the open files. Call it after the Env has stopped.
func (r *raftDriver) Close() error { return errors.Join(r.saveEndedStop(), r.storage.Writer.Close()) }

// CheckReady returns nil if the replica is a voter, or the spare, that keeps up with a leader.
func (r *raftDriver) CheckReady() error {
	switch {
	case r.isDraining:
		return errors.New("the replica is shutting down")
	case r.storage.LogID == 0:
		return errors.New("the directory holds no log; waiting to join an existing one")
	case !r.recovery.isVerified() && r.findReplacedPeer() != nil:
		return fmt.Errorf("the replica at %s was replaced by one at another address: correct log.replicas, or start it on an empty directory and run lodestar replace-log", r.options.Replicas[r.findReplacedPeer().rank].HostPort)
	case r.recovery.stopRecord != nil:
		return r.describeAwaitedWitness()
	case r.findBlockingPeer() != nil:
		return errors.New("the other replica has lost its disk: run lodestar replace-log with its name")
	case !r.recovery.isVerified():
		return errors.New("waiting for a leader, or for every other replica with the same log.replicas")
	case r.node.BasicStatus().Lead == raft.None:
		return errors.New("the log has no leader")
	case !r.recovery.isCaughtUp() || r.storage.Applied.Term != r.storage.CurrentTerm || r.isLagging():
		return errors.New("catching up with the leader")
	case r.isSpare(r.options.ReplicaIndex) && r.storage.Applied.Spare == storage.Member{ID: r.storage.MemberID} && !r.lacksRegularVoter():
		return nil
	case !r.isVoter() || r.durableVoterID != r.storage.MemberID:
		return errors.New("waiting to become a voter")
	default:
		return nil
	}
}

func (r *raftDriver) isVoter() bool {
	return r.storage.Applied.GetMember(r.options.ReplicaIndex) == storage.Member{ID: r.storage.MemberID, IsVoter: true}
}

// trackPromotion delays readiness until the promotion is durable. A power loss would otherwise leave
// a learner, whose entries protect no record against the next lost disk (I8).
func (r *raftDriver) trackPromotion() {
	if id := r.storage.MemberID; !r.isVoter() {
		r.voterID, r.durableVoterID = 0, 0
	} else if r.voterID != id {
		r.voterID = id
		r.storage.Writer.RunWhenDurable(func() { r.durableVoterID = id })
	}
}

// hasVerifiedLog reports whether the replica holds a prefix of the fleet's log.
func (r *raftDriver) hasVerifiedLog() bool {
	return r.recovery.isVerified() && r.storage.Applied.Index > 0
}

func (r *raftDriver) handleTick() {
	r.origin.handleTick()
	for _, p := range r.peers {
		p.silentTicks++
	}
	if r.recovery.isVerified() {
		r.tickElection()
		r.heads.retryQueries()
		r.scheduleFlush()
	}
}

func (r *raftDriver) performMaintenance() {
	r.expireStopRecord()
	r.advanceStop()
	r.broadcastStatus()
	r.listener.requestDelivery()
	if r.recovery.isVerified() {
		r.measureHealth()
	}
	if r.isServingLeader() && r.isDraining {
		r.handOverLeadership()
	} else if r.isServingLeader() {
		r.tickController()
		r.removeSurplusMember()
		r.repairMembership()
		r.transferLeadership()
		r.scheduleFlush()
	}
}

func (r *raftDriver) trimLog() {
	r.storage.NeededAfter = r.roster.findNeededPosition(r.storage.Base.Head, &r.storage.Applied.Origin)
	r.storage.TrimExpiredEntries()
	r.scheduleFlush()
}

func (r *raftDriver) startController() {
	var committed *placement.Map
	if r.storage.Applied.MapEpoch > 0 {
		committed = new(placement.Map)
		if err := wire.Decode(r.storage.Applied.EncodedMap, committed); err != nil {
			panic(fmt.Sprintf("committed map of epoch %d: %v", r.storage.Applied.MapEpoch, err))
		}
	}
	r.leadership.controller = placement.NewController(placement.ControllerOptions{
		PartitionCount: r.storage.PartitionCount, Shard: r.options.Shard, InitialNodes: r.options.InitialNodes, FailureGrace: r.options.FailureGrace,
		MaxStale: r.options.MaxStale, LockedNodes: r.options.LockedNodes, IsReplacementLog: r.storage.LogID.IsReplacement(),
	}, committed, r.env.Now())
}

func (r *raftDriver) tickController() {
	r.leadership.controller.HandleCommit(r.env.Now(), r.storage.Applied.MapEpoch)
	if next := r.leadership.controller.Tick(r.env.Now()); next != nil {
		r.propose(storage.Command{Kind: storage.CommandPlacement, Epoch: next.Epoch, Payload: wire.Append(nil, next)})
	}
}

// propose queues next, so that the proposals of a turn share one message per follower.
func (r *raftDriver) propose(next storage.Command) {
	const maxHeaderBytes = 80
	data := wire.Append(make([]byte, 0, maxHeaderBytes+len(next.Payload)+len(next.Supplement)), &next)
	r.leadership.proposals = append(r.leadership.proposals, &raftpb.Entry{Data: data})
	r.scheduleFlush()
}

// submitProposals needs no error path. Raft drops proposals only when
// leadership ends, and updateLeadership reports that.
func (r *raftDriver) submitProposals() {
	if proposals := r.leadership.proposals; len(proposals) > 0 {
		r.leadership.proposals = nil
		r.stepNode(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(r.storage.MemberID)), Entries: proposals})
	}
}

// mayReadStaleIndex reports whether a ReadIndex must wait. Raft gives a sole voter its commit index at once,
// even before it has committed an entry of its term. After a restart that index may be behind.
// A log of two replicas has a sole voter while one rejoins.
func (r *raftDriver) mayReadStaleIndex() bool {
	return len(r.peers) <= 1 && r.storage.Applied.Term != r.node.BasicStatus().GetTerm()
}

func (r *raftDriver) requestReadIndex(round uint64) bool {
	if !r.recovery.isVerified() || r.mayReadStaleIndex() {
		return false
	}
	// The run ID keeps a reply to an earlier run from confirming a round of this one.
	requestContext := binary.LittleEndian.AppendUint64(nil, r.recovery.runID)
	r.node.ReadIndex(binary.LittleEndian.AppendUint64(requestContext, round))
	r.scheduleFlush()
	return true
}

func (r *raftDriver) handleReadState(state raft.ReadState) {
	if len(state.RequestCtx) != 16 || binary.LittleEndian.Uint64(state.RequestCtx) != r.recovery.runID {
		return
	}
	r.heads.handleReadIndex(binary.LittleEndian.Uint64(state.RequestCtx[8:]), state.Index)
}
