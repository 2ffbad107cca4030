package changelog

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

// With one of three voters down, a restarted replica has neither a leader nor every peer to ask (I8). So before it
// stops, it leaves Raft and makes the remaining voter its witness. No later run can be verified without the witness:
//
//   - by every peer's status, because the witness's does not count while it holds the stop;
//   - by a leader, because that needs a quorum of the witness and the third voter, whose first message ends the stop;
//   - by the witness, because it gives the stop to one run only.
//
// The run that gets the stop therefore knows that the record of that stop covers all its promises, however old its
// other files are. journal/decisions/log-redundancy.md has the histories that each rule excludes.
//
// Another process at the witness's address does not show that the witness has ended. It may be hung or cut off, and
// would later form a second quorum with the stopped replica, or with a restored copy. So until that replica has
// confirmation that the stop is no longer held, it helps no successor of the witness to recover, nor accepts one's help.

const (
	// stopLifetime is how long a witness holds a stop. It must cover a reboot of the stopped replica's machine.
	stopLifetime = 5 * time.Minute
	// stopExpiryDelay is the wait for a witness that is never heard again. It allows that one's clock to be 5% slow, and this one's 4% fast.
	stopExpiryDelay = stopLifetime * 11 / 10
)

// ownStop is the state of a replica that has left Raft for its exit.
type ownStop struct {
	record  storage.StopRecord
	witness *peer
	// isSaving is set once the witness holds the stop, and isFinished once the record is durable or has failed.
	isSaving, isFinished bool
}

// witnessState is a replica's memory of another one's stop. It is lost with the process, which only costs time.
type witnessState struct {
	// offer is the ID of the next stop. It is used once, so that a delayed request cannot revive a stop that has ended.
	offer uint64
	wire.WitnessedStop
	// lastStopID is that of the last stop that this run has accepted, or 0.
	lastStopID, stoppedRunID uint64
	acceptedAt               clock.Instant
}

func (r *raftDriver) drawStopID() uint64 { return r.env.Random().Uint64() | 1 }

// hasThreeVoters also requires that no change is pending which could make it four.
func (r *raftDriver) hasThreeVoters() bool {
	ranks := r.getRequiredRanks()
	for rank := range r.options.Replicas {
		if ranks.contains(rank) && !r.storage.Applied.GetMember(rank).IsVoter {
			return false
		}
	}
	return ranks.count() == 3 && r.isVoter() && r.recovery.isCaughtUp() && !r.storage.HasAnyUnappliedChange()
}

// findWitness returns the only other voter that is present, if it can witness this replica's stop, or nil.
func (r *raftDriver) findWitness() (witness *peer) {
	if !r.hasThreeVoters() {
		return nil
	}
	for _, p := range r.peers {
		if r.getRequiredRanks().contains(p.rank) && p.isPresent() {
			if witness != nil {
				return nil
			}
			witness = p
		}
	}
	if witness == nil || witness.version < wire.Version5 || !witness.status.IsCaughtUp ||
		storage.MemberID(witness.status.MemberID) != r.storage.Applied.GetMember(witness.rank).ID {
		return nil
	}
	return witness
}

// advanceStop leaves Raft if a draining replica needs a witness, and saves the record once that holds the stop.
func (r *raftDriver) advanceStop() {
	if r.stop == nil && r.isDraining && r.recovery.isVerified() {
		r.processReadyStates() // brings the storage up to date with this turn's messages
		if witness := r.findWitness(); witness != nil {
			r.leaveRaft(witness)
		}
	}
	if stop := r.stop; stop != nil && !stop.isSaving && stop.witness.status != nil && stop.witness.status.Witnessed.ID == stop.record.ID {
		stop.isSaving = true
		r.storage.SaveStopRecord(&stop.record, func(err error) {
			if stop.isFinished = true; err != nil {
				r.options.Logger.Error("saving the stop record failed; the next start waits for every other replica", "error", err)
			}
		})
	}
}

func (r *raftDriver) leaveRaft(witness *peer) {
	r.options.Logger.Info("a voter is down; making the other one the witness of this stop", "replica_index", witness.rank)
	r.stop = &ownStop{witness: witness, record: storage.StopRecord{
		ID: witness.status.WitnessOffer, WitnessRank: witness.rank, WitnessHostPort: witness.status.HostPort,
		WitnessLockID: witness.status.DirectoryLockID, WitnessAddressLockID: witness.status.AddressLockID,
		Identity: r.storage.Identity, Term: r.storage.CurrentTerm, Position: r.storage.GetLastPosition(),
	}}
	r.recovery.phase, r.leadership = phaseUnverified, leadership{}
	r.listener.broadcastPublishState(false)
	r.broadcastStatus()
}

// getStopID returns the ID of this run's stop or else, until this run is verified, of the previous run's, or 0.
func (r *raftDriver) getStopID() uint64 {
	switch {
	case r.stop != nil:
		return r.stop.record.ID
	case r.recovery.stopRecord != nil:
		return r.recovery.stopRecord.ID
	default:
		return 0
	}
}

// updateWitness takes a peer's status: a request to hold its stop, or that of a later run, which gets the stop or ends it.
func (r *raftDriver) updateWitness(p *peer) {
	w, status := &r.witness, p.status
	switch {
	case status.IsStopped && status.StopID == w.offer && r.hasThreeVoters() && rankSet(status.RequiredRanks) == r.getRequiredRanks():
		*w = witnessState{
			offer: r.drawStopID(), WitnessedStop: wire.WitnessedStop{ID: status.StopID, ReplicaIndex: p.rank},
			lastStopID: status.StopID, stoppedRunID: status.RunID, acceptedAt: r.env.Now(),
		}
	case w.ID != 0 && w.NextRunID == 0 && r.hasStopExpired():
		w.WitnessedStop = wire.WitnessedStop{}
	case w.ID == 0 || w.ReplicaIndex != p.rank || status.RunID == w.stoppedRunID || status.RunID == w.NextRunID:
		return
	case w.NextRunID == 0 && status.StopID == w.ID:
		w.NextRunID = status.RunID
	default:
		w.WitnessedStop = wire.WitnessedStop{}
	}
	r.broadcastStatus()
}

// hasStopExpired also counts a forward step of the wall clock, which may make up for a pause that Now has omitted.
func (r *raftDriver) hasStopExpired() bool {
	return r.env.Now().Sub(r.witness.acceptedAt) >= stopLifetime || r.env.GetStepDetector().GetSteppedAt() >= r.witness.acceptedAt
}

// endWitnessedStop must precede each Raft message from rank. With a third voter, a leader could confirm a run.
func (r *raftDriver) endWitnessedStop(rank int) {
	if w := &r.witness; w.ID != 0 && rank != w.ReplicaIndex && r.getRequiredRanks().contains(rank) {
		w.WitnessedStop = wire.WitnessedStop{}
	}
}

// isHoldingStop reports whether witnessed could still be given to a run of the replica at rank.
func isHoldingStop(witnessed wire.WitnessedStop, rank int) bool {
	return witnessed.ID != 0 && witnessed.ReplicaIndex == rank && witnessed.NextRunID == 0
}

// verifyByWitness verifies this run if the witness p has given it the stop of the previous one.
func (r *raftDriver) verifyByWitness(p *peer) {
	record := r.recovery.stopRecord
	if record == nil || p.status.Witnessed != (wire.WitnessedStop{ID: record.ID, ReplicaIndex: r.options.ReplicaIndex, NextRunID: r.recovery.runID}) {
		return
	}
	r.options.Logger.Info("the witness confirms that no run has followed the last stop", "replica_index", p.rank)
	r.recovery.confirmedPosition = &record.Position
	r.finishVerification(record.Term)
}

// isAwaitingWitness reports whether a run at rank may hold the stop of this run or of the previous one.
func (r *raftDriver) isAwaitingWitness(rank int) bool {
	record := r.recovery.stopRecord
	if r.stop != nil {
		record = &r.stop.record
	}
	return record != nil && record.WitnessRank == rank
}

// checkWitnessStatus discards the stop record if the status of p proves that no run holds that stop.
func (r *raftDriver) checkWitnessStatus(p *peer) {
	record := r.recovery.stopRecord
	if record == nil || record.WitnessRank != p.rank || isHoldingStop(p.status.Witnessed, r.options.ReplicaIndex) {
		return
	}
	switch {
	case p.status.EndedStopID == record.ID:
		r.discardStopRecord("the witness has exited")
	case record.WitnessLockID != 0 && p.status.DirectoryLockID == record.WitnessLockID:
		r.discardStopRecord("the holder of the witness's directory lock does not hold the stop")
	case record.WitnessAddressLockID != 0 && p.status.AddressLockID == record.WitnessAddressLockID:
		r.discardStopRecord("the holder of the witness's address lock does not hold the stop")
	case record.WitnessLockID == 0 && p.status.HostPort == record.WitnessHostPort:
		r.discardStopRecord("the record is of an earlier release, whose witness leaves no record of its end")
	}
}

// expireStopRecord counts from the start of this run, which followed the witness's acceptance of the stop.
func (r *raftDriver) expireStopRecord() {
	if record := r.recovery.stopRecord; record != nil && record.WitnessLockID != 0 && r.env.Now().Sub(r.recovery.startedAt) >= stopExpiryDelay {
		r.discardStopRecord("the stop has expired at its witness")
		r.advanceRecovery()
	}
}

func (r *raftDriver) discardStopRecord(reason string) {
	r.options.Logger.Info("no witness can confirm the last stop; waiting for every other replica", "reason", reason)
	r.recovery.stopRecord = nil
	r.storage.RemoveStopRecord()
	r.broadcastStatus()
}

// saveEndedStop must follow the last message of this run.
func (r *raftDriver) saveEndedStop() error {
	if r.witness.lastStopID == 0 {
		return nil
	}
	return r.storage.SaveEndedStop(r.witness.lastStopID)
}

// describeAwaitedWitness requires a stop record.
func (r *raftDriver) describeAwaitedWitness() error {
	return fmt.Errorf("waiting up to %v from the start for the process at %s that witnessed this replica's stop: if it can never run again, remove %s and restart this replica",
		stopExpiryDelay, r.recovery.stopRecord.WitnessHostPort, r.storage.GetStopRecordPath())
}
