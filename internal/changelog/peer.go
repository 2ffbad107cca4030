package changelog

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// maxPeerBufferedBytes is the unsent output past which Raft messages are dropped.
	maxPeerBufferedBytes = 2 * maxInflightBytes
	// peerTimeoutTicks is the silence after which a peer's status is out of date.
	peerTimeoutTicks = 12
)

// peer is another replica. Each replica sends on the links that it dials.
type peer struct {
	rank int
	// Entries have their own connection, so heartbeats never queue behind them.
	controlLink, entryLink *rpc.Link

	// controlConn and entryConn are this replica's ends of the peer's links.
	controlConn, entryConn rpc.Conn

	// status is the last one received, or nil.
	status *wire.ReplicaStatus
	// hasRefusedClaim is set if a later status came from a replaced host, under an unknown incarnation.
	hasRefusedClaim bool
	// highestClaim is the highest incarnation that the peer has reported as its own.
	highestClaim wire.Incarnation
	// version is that of the connection of the last status, or 0.
	version     wire.Version
	silentTicks int
	// healthyCount is the number of consecutive statuses that reported health.
	healthyCount int
	// leastPosition is the least last position that the peer has reported.
	leastPosition storage.LogPosition
}

func (r *raftDriver) newPeer(rank int) *peer {
	p := &peer{rank: rank}
	ignoreMessage := func(wire.Message) {}
	p.controlLink = rpc.NewLink(r.env, r.options.Replicas[rank], rpc.LinkCallbacks{OnMessage: ignoreMessage, OnConnect: r.handlePeerConnect})
	p.entryLink = rpc.NewLink(r.env, r.options.Replicas[rank], rpc.LinkCallbacks{OnMessage: ignoreMessage, OnDisconnect: func() {
		if r.recovery.isVerified() {
			r.node.ReportUnreachable(uint64(r.storage.Applied.GetMember(rank).ID))
		}
	}})
	return p
}

func (p *peer) isResponsive() bool { return p.status != nil && p.silentTicks <= peerTimeoutTicks }

// isPresent is isResponsive, and also false as soon as the peer's connection has closed.
func (p *peer) isPresent() bool { return p.isResponsive() && p.controlConn != nil }

func (r *raftDriver) hasResponsiveQuorum() bool {
	count, ranks := 1, r.getRequiredRanks()
	for _, p := range r.peers {
		if p.isResponsive() && ranks.contains(p.rank) {
			count++
		}
	}
	return count > ranks.count()/2
}

// findPeer returns nil for this replica's rank and for a rank out of range.
func (r *raftDriver) findPeer(rank int) *peer {
	for _, p := range r.peers {
		if p.rank == rank {
			return p
		}
	}
	return nil
}

// sendIfWritable sends message unless link is disconnected or congested.
func sendIfWritable(link *rpc.Link, message wire.Message) bool {
	return link.GetBufferedBytes() <= maxPeerBufferedBytes && link.Send(message)
}

func (r *raftDriver) sendRaftMessage(message *raftpb.Message) {
	p := r.findPeer(storage.MemberID(message.GetTo()).GetRank())
	if p == nil {
		return
	}
	link := p.controlLink
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgSnap:
		link = p.entryLink
	case raftpb.MsgHeartbeat:
		r.addAcknowledgedPosition(message)
	case raftpb.MsgVote:
		addVoteNonce(message, p)
	default:
	}
	var err error
	if r.buffer, err = (proto.MarshalOptions{}).MarshalAppend(r.buffer[:0], message); err != nil {
		panic(fmt.Sprintf("encode %v: %v", message.GetType(), err))
	}
	// A leader that can send but not receive would hold off an election until its quorum check.
	isMuted := r.isServingLeader() && !r.hasResponsiveQuorum()
	isSent := !isMuted && sendIfWritable(link, &wire.RaftMessage{LogID: r.storage.LogID, Message: r.buffer, Incarnations: r.incarnations.known})
	switch {
	case message.GetType() == raftpb.MsgSnap && isSent:
		r.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	case message.GetType() == raftpb.MsgSnap:
		r.node.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	case message.GetType() == raftpb.MsgApp && !isSent:
		r.node.ReportUnreachable(message.GetTo())
	}
}

func (r *raftDriver) broadcastStatus() {
	last := r.storage.GetLastPosition()
	status := &wire.ReplicaStatus{
		ReplicaIndex: r.options.ReplicaIndex, ReplicaCount: r.options.countRegularReplicas(), RunID: r.recovery.runID,
		HostPort: r.options.Replicas[r.options.ReplicaIndex].HostPort, ReplicaList: r.formatReplicaList(),
		LogID: r.storage.LogID, MemberID: uint64(r.storage.MemberID),
		Term: r.storage.CurrentTerm, LastTerm: last.Term, LastIndex: last.Index,
		IsVerified: r.recovery.isVerified(), IsCaughtUp: r.recovery.isCaughtUp(), IsVoter: r.isVoter(),
		IsHealthy: r.CheckReady() == nil && !r.isDiskSlow(),
		IsLeader:  r.recovery.isVerified() && r.node.BasicStatus().RaftState == raft.StateLeader,
		HasOrigin: r.origin.isSteady(), HasSlowWrites: r.hasSlowWrites(),
		SpareHostPort: r.getSpareHostPort(), RequiredRanks: uint64(r.getRequiredRanks()),
		WitnessOffer: r.witness.offer, IsStopped: r.stop != nil, StopID: r.getStopID(), Witnessed: r.witness.WitnessedStop,
		DirectoryLockID: r.options.DirectoryLockID, AddressLockID: r.options.AddressLockID, EndedStopID: r.recovery.endedStopID,
		Incarnations: r.incarnations.known, UnsavedRanks: uint64(r.getUnsavedRanks()), VoteNonce: r.getVoteNonce(),
		AppliedTerm: r.storage.Applied.Term, AppliedIndex: r.storage.Applied.Index,
		UnappliedChangeIndex: r.storage.GetLastUnappliedChangeIndex(), SparePartners: uint64(r.getSparePartners()),
	}
	for _, p := range r.peers {
		status.IsAwaitingWitness = r.isAwaitingWitness(p.rank)
		// An earlier release would count the status of a witness.
		if p.controlLink.GetVersion() >= wire.Version4 || !isHoldingStop(status.Witnessed, p.rank) {
			sendIfWritable(p.controlLink, status)
		}
	}
}

func (r *raftDriver) handleStatus(conn rpc.Conn, status *wire.ReplicaStatus) error {
	p := r.findPeer(status.ReplicaIndex)
	if p == nil || status.ReplicaCount != r.options.countRegularReplicas() || status.MemberID != 0 && storage.MemberID(status.MemberID).GetRank() != p.rank {
		return fmt.Errorf("replica lists differ: a peer has index %d of %d, and this replica has index %d of %d",
			status.ReplicaIndex, status.ReplicaCount, r.options.ReplicaIndex, r.options.countRegularReplicas())
	}
	// A replaced host would report a position that misses its replacement's acknowledgements (I8).
	if expected := r.options.Replicas[p.rank].HostPort; status.HostPort != expected {
		return fmt.Errorf("replica %d runs at %q, expected %q: stop the replaced one, or run lodestar replace-log", p.rank, status.HostPort, expected)
	}
	if p.hasRefusedClaim = r.isClaimOfReplacedHost(status); p.hasRefusedClaim {
		return nil
	}
	// Before a peer has fenced this replica's former process, its position may miss that one's acknowledgements.
	if !r.acceptIncarnations(p, status.LogID, status.Incarnations) || r.isStarting() && !r.isAcknowledgedBy(status, r.options.ReplicaIndex) {
		return nil
	}
	// A learner's entries count towards no commit, and it could not be elected to spread them.
	var position storage.LogPosition
	if status.LogID == r.storage.LogID && status.IsVoter {
		position = storage.LogPosition{Term: status.LastTerm, Index: status.LastIndex}
	}
	if p.status == nil || position.Compare(p.leastPosition) < 0 {
		p.leastPosition = position
	}
	if !p.isResponsive() || !status.IsHealthy {
		p.healthyCount = 0
	}
	if status.IsHealthy {
		p.healthyCount++
	}
	p.status, p.version, p.controlConn, p.silentTicks = status, conn.GetVersion(), conn, 0
	if !status.IsLeader && (status.Term >= r.storage.CurrentTerm || !status.IsVerified) {
		r.suspectLeader(p.rank)
	}
	if !status.IsVerified && r.isServingLeader() && r.isFormerProcessFenced(p) {
		r.requestConfirmation(p)
	}
	r.adoptCommit(status)
	r.updateWitness(p)
	r.verifyByWitness(p)
	r.checkWitnessStatus(p)
	r.advanceStop()
	r.advanceRecovery()
	return nil
}
