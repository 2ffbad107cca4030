package changelog

import (
	"fmt"
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

const (
	maxAppendBytes = 1 << 20
	// maxInflightBytes bounds what a follower has not acknowledged. It allows
	// 200 MB/s at a round trip of 80 ms.
	maxInflightBytes    = 16 << 20
	maxInflightMessages = 4096
)

// startNode creates the Raft node from the storage, replacing any earlier one.
func (r *raftDriver) startNode() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.storage.MemberID),
		Storage:                   r.storage,
		Applied:                   r.storage.Applied.Index,
		HeartbeatTick:             heartbeatTicks,
		ElectionTick:              quorumCheckTicks,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		// The replica logs its own transitions. Raft's panics carry their message.
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(fmt.Sprintf("create Raft node: %v", err))
	}
	r.node = node
	r.election = election{formerLeaderRank: -1}
	r.scheduleCampaign(0)
	r.scheduleFlush()
}

// stepNode ignores Raft's errors, which all mean that it dropped the message.
func (r *raftDriver) stepNode(message *raftpb.Message) {
	_ = r.node.Step(message)
	r.scheduleFlush()
}

func (r *raftDriver) scheduleFlush() {
	if !r.isFlushScheduled {
		r.isFlushScheduled = true
		r.env.Defer(r.flush)
	}
}

// flush carries out everything that this turn made Raft decide.
func (r *raftDriver) flush() {
	if r.recovery.isVerified() {
		r.processReadyStates()
		r.trackPromotion()
		r.observeLeader()
		r.updateLeadership()
		r.sendConfirmations()
		r.removeSurplusMember()
		r.advanceRecovery()
		r.heads.answerQueries()
	}
	r.listener.announceAppliedState()
	r.storage.Writer.StartBatch()
	r.isFlushScheduled = false
	if r.recovery.isVerified() && r.node.HasReady() {
		r.scheduleFlush()
	}
}

func (r *raftDriver) processReadyStates() {
	r.submitProposals()
	for r.node.HasReady() {
		ready := r.node.Ready()
		for _, state := range ready.ReadStates {
			r.handleReadState(state)
		}
		// Entries are saved first, so that outgoing messages can refer to the storage.
		for _, message := range ready.Messages {
			if message.GetTo() == raft.LocalAppendThread {
				r.saveEntries(message)
			}
		}
		for _, message := range ready.Messages {
			if message.GetTo() == raft.LocalApplyThread {
				r.applyEntries(message)
			} else if message.GetTo() != raft.LocalAppendThread {
				r.sendRaftMessage(message)
			}
		}
	}
}

// saveEntries tells Raft at once that the storage has the entries, so that a
// slow local disk delays neither applying what a quorum has committed nor
// heads. Votes and acknowledgements, the node's own included, wait for the disk.
func (r *raftDriver) saveEntries(message *raftpb.Message) {
	if err := r.storage.Save(message); err != nil {
		panic(fmt.Sprintf("the leader sent invalid data: %v", err))
	}
	for _, response := range message.GetResponses() {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			r.stepNode(response)
			continue
		}
		r.storage.Writer.RunWhenDurable(func() {
			if storage.MemberID(response.GetTo()) == r.storage.MemberID {
				r.stepNode(response)
			} else {
				r.sendRaftMessage(response)
			}
		})
	}
}

func (r *raftDriver) applyEntries(message *raftpb.Message) {
	hasRejection := false
	for _, committed := range message.GetEntries() {
		previousEpoch := r.storage.Applied.Origin.Epoch
		entry, isRejected := r.storage.ApplyNextEntry()
		if entry.GetIndex() != committed.GetIndex() {
			panic(fmt.Sprintf("applied entry %d, expected %d", entry.GetIndex(), committed.GetIndex()))
		}
		hasRejection = hasRejection || isRejected
		if entry.Kind == storage.CommandRecords {
			r.catchUp.writtenBytes, r.catchUp.writtenAt = r.catchUp.writtenBytes+len(entry.GetData()), r.env.Now()
		}
		if r.storage.Applied.Origin.Epoch != previousEpoch {
			r.handleNewEpoch()
		}
		if change := entry.ConfChange; change != nil {
			r.node.ApplyConfChange(change)
			// Without the commit index, a restart would return to the previous membership.
			r.storage.SaveHardState()
			r.options.Logger.Info("membership changed", "change", change.GetType(), "member", fmt.Sprintf("%x", change.GetNodeId()))
		}
	}
	for _, response := range message.GetResponses() {
		r.stepNode(response)
	}
	if hasRejection && r.isServingLeader() {
		r.listener.broadcastPublishState(true)
	}
}

func (r *raftDriver) handleRaftMessage(conn rpc.Conn, envelope *wire.RaftMessage) error {
	if !r.recovery.isVerified() || envelope.LogID != r.storage.LogID {
		return nil
	}
	message := new(raftpb.Message)
	if err := proto.Unmarshal(envelope.Message, message); err != nil {
		return fmt.Errorf("decode Raft message: %w", err)
	}
	sender := r.findPeer(storage.MemberID(message.GetFrom()).GetRank())
	if storage.MemberID(message.GetTo()) != r.storage.MemberID || sender != nil && !r.acceptIncarnations(sender, envelope.LogID, envelope.Incarnations) {
		return nil
	}
	r.endWitnessedStop(storage.MemberID(message.GetFrom()).GetRank())
	switch message.GetType() {
	case raftpb.MsgApp:
		if sender != nil {
			sender.entryConn = conn
		}
	case raftpb.MsgHeartbeat:
		if !r.checkAcknowledgedEntries(message) {
			return nil
		}
	case raftpb.MsgSnap:
		r.addSelfToSnapshot(message.GetSnapshot())
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !r.canVoteFor(message) {
			return nil
		}
		// A request of an earlier release has neither incarnations nor a nonce.
		if message.GetType() == raftpb.MsgVote && len(envelope.Incarnations) > 0 && r.isOutdatedVoteRequest(message) {
			return nil
		}
	case raftpb.MsgReadIndex:
		if r.mayReadStaleIndex() {
			return nil
		}
	case raftpb.MsgTimeoutNow:
		if !r.recovery.isCaughtUp() {
			return nil
		}
	default:
	}
	r.stepNode(message)
	r.observeMessage(message)
	return nil
}

// addSelfToSnapshot lets a new member restore a snapshot from before it was
// added, which Raft would refuse. The entry that adds it as a learner follows
// in the log, and applying that a second time changes nothing.
func (r *raftDriver) addSelfToSnapshot(snapshot *raftpb.Snapshot) {
	id, state := uint64(r.storage.MemberID), snapshot.GetMetadata().GetConfState()
	if state != nil && !slices.Contains(state.GetVoters(), id) && !slices.Contains(state.GetLearners(), id) {
		state.Learners = append(state.Learners, id)
	}
}

// getProgress returns the leader's view of a member, or the zero value.
func (r *raftDriver) getProgress(id storage.MemberID) (progress tracker.Progress) {
	r.node.WithProgress(func(visitedID uint64, _ raft.ProgressType, visited tracker.Progress) {
		if storage.MemberID(visitedID) == id {
			progress = visited
		}
	})
	return progress
}

// resumeReplication prompts Raft to send the entries that waited for a load or for their rate.
// A heartbeat response without a context does that, and confirms no read.
func (r *raftDriver) resumeReplication() {
	if !r.isServingLeader() {
		return
	}
	for _, p := range r.peers {
		id := r.storage.Applied.GetMember(p.rank).ID
		for previousNext := uint64(0); p.isResponsive(); {
			progress := r.getProgress(id)
			next := progress.Next
			if progress.State != tracker.StateReplicate || progress.MsgAppFlowPaused || next == previousNext ||
				next <= r.storage.Base.Index || next > r.storage.Applied.Index || r.storage.GetInfo(next).IsLoading {
				break
			}
			if r.catchUp.isFollowerBehind && r.catchUp.mustWait(&r.catchUp.followers) {
				return
			}
			previousNext = next
			r.stepNode(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(id)), Term: new(r.storage.CurrentTerm)})
		}
	}
}
