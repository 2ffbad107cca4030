package origin

import (
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// ErrSuperseded marks the failure of an origin that another one has replaced (I10).
var ErrSuperseded = errors.New("the origin is superseded")

// ErrBehindLog marks the failure of an origin whose store lacks records of the log (I8).
var ErrBehindLog = errors.New("the origin is behind the log")

var errUnconfirmed = errors.New("the log has not confirmed the origin's epoch recently")

// EpochStore keeps the last epoch of the origin's data. Its methods block.
type EpochStore interface {
	// LoadEpoch returns zero values before the first SaveEpoch. A standby has both from the commits that it has followed.
	LoadEpoch() (wire.OriginEpoch, StoredHolder, error)
	// SaveEpoch follows OutboxStore.EnableWrites, and returns once holder and its epoch are durable, atomically. It may overlap a commit.
	SaveEpoch(holder StoredHolder) error
}

// epochState enforces the origin's half of I10. A run claims one epoch, saves it, and only then
// publishes. So a store holds the log's records of every epoch through the one that it has saved.
type epochState struct {
	// stored is the epoch that the previous run saved, or that of the last followed commit.
	stored wire.OriginEpoch
	// held is this run's epoch. It is 0 until that is saved, and while the log accepts no claims.
	held wire.OriginEpoch
	// granted is this run's epoch from the moment at which the log reports it.
	granted wire.OriginEpoch
	// confirmedAt is the last instant at which the store is known to have held every record of the log.
	confirmedAt clock.Instant
	// claimed is the highest epoch that this run has claimed, first at claimedAt.
	claimed   wire.OriginEpoch
	claimedAt clock.Instant
	// previousHolder has the epoch that this run is claiming.
	previousHolder wire.EpochHolder
	// predecessorWait is the time after grantedAt for which an earlier holder may read. It is 0 once that has passed.
	predecessorWait time.Duration
	grantedAt       clock.Instant
}

func (p *publisher) getRunID() uint64 { return p.server.runID }

// getUnconfirmedAge returns for how long before at another origin may have been publishing.
func (p *publisher) getUnconfirmedAge(at clock.Instant) time.Duration {
	if p.epoch.granted == 0 {
		return 0
	}
	return max(at.Sub(p.epoch.confirmedAt), 0)
}

// CheckConfirmed is CheckReady, and also fails for an origin that may be superseded without knowing it.
func (s *Server) CheckConfirmed() error {
	err := s.CheckReady()
	if err == nil && s.publisher.getUnconfirmedAge(s.env.Now()) >= wire.GetReadLease(s.options.HasStandbys()) {
		return errUnconfirmed
	}
	return err
}

// observeHolder takes a holder that the log has committed, and reports whether that is this run or none.
// It ends the run if another origin has claimed an epoch since this one started to act.
func (p *publisher) observeHolder(holder wire.EpochHolder) (isCurrent bool) {
	e := &p.epoch
	if election := p.server.election; election != nil && holder.Epoch > election.holder.Epoch {
		election.holder = holder
	}
	switch {
	case holder.RunID == p.getRunID() && holder.Epoch > e.previousHolder.Epoch: // A lagging replica may report an earlier claim of this run.
		if e.granted == 0 {
			// A deposed leader's replies may have followed the claim, and a successor's too.
			e.grantedAt, e.confirmedAt = p.server.env.Now(), min(e.confirmedAt, e.claimedAt)
			if holder.Epoch != e.claimed {
				e.confirmedAt = clock.Never
			}
		}
		e.granted = holder.Epoch
		p.activateServer()
		p.finishPredecessorWait()
	case holder.Epoch > e.granted && (e.granted > 0 || p.isActivating || p.isVerified):
		p.server.endRun(fmt.Errorf("%w: the origin at %s has claimed epoch %d, and this one had epoch %d", ErrSuperseded, holder.Address, holder.Epoch, e.granted))
	}
	return holder.Epoch == e.granted
}

func (p *publisher) handleEpochReply(r *replica, reply *wire.EpochReply) {
	s, e := p.server, &p.epoch
	if !p.checkReplyLog(reply) {
		return
	}
	isCurrent := p.observeHolder(reply.Holder)
	if s.failure != nil || s.env.hasEnded || e.granted > 0 && !isCurrent {
		return
	}
	if !reply.IsProvisional {
		r.unconfirmedTickCount = 0
	}
	if s.election != nil {
		s.election.handleReply(r, reply)
	}
	if e.granted == 0 && !p.verifyHead(reply.Head, reply.HeadEpoch, reply.Holder) {
		return
	}
	if !reply.IsProvisional || e.granted == 0 {
		e.confirmedAt = max(e.confirmedAt, clock.Instant(reply.SentAt))
	}
	if isCurrent {
		p.advanceSequenced(reply.Head.Index)
		s.reader.releaseHeldReads()
	}
	switch {
	case e.granted > 0:
	case s.isStandby() && reply.AcceptsClaims:
		s.election.tryClaim()
	case reply.AcceptsClaims:
		p.claimEpoch(reply)
	case s.options.ReplicaIndex == 0 && (s.follower == nil || s.follower.isComplete()): // The log fences no origin yet, so no other replica may act.
		p.activateServer()
	}
}

// checkReplyLog reports whether reply is usable. It fails the server if the replicas serve another log.
func (p *publisher) checkReplyLog(reply *wire.EpochReply) (isUsable bool) {
	// A claim that succeeds shows that the state was current. Nothing else may follow from a provisional reply.
	if reply.IsProvisional {
		return p.epoch.granted == 0 && reply.Head.LogID == p.logID && reply.Head.Index >= p.startTrimPoint
	}
	var err error
	if p.logID == 0 { // The directory was empty.
		p.logID, err = reply.Head.LogID, reply.Head.LogID.CheckShard(p.server.options.Shard)
	} else if reply.Head.LogID != p.logID {
		err = p.checkLogOffset(reply.Head)
	}
	if err != nil {
		p.server.fail(err)
	}
	return err == nil
}

// hasRecordsThrough reports whether the store holds the log's records through a head.
func (p *publisher) hasRecordsThrough(head keyspace.Index, headEpoch wire.OriginEpoch) bool {
	return head <= p.committed && headEpoch <= p.epoch.stored
}

// verifyHead takes a linearizable head, and fails the server unless the store holds the log's records through it.
// A standby may lack some, since it follows the log.
func (p *publisher) verifyHead(head keyspace.Offset, headEpoch wire.OriginEpoch, holder wire.EpochHolder) (isMatch bool) {
	err := p.checkLogOffset(head)
	switch {
	case p.server.isStandby() && head.Index >= p.startTrimPoint && !p.hasRecordsThrough(head.Index, headEpoch):
		return false
	case err == nil && headEpoch > p.epoch.stored:
		// The store's records at those indexes, if it has any, were never acknowledged.
		err = fmt.Errorf("%w: this directory is of epoch %d, and the log has records of epoch %d that it lacks; the origin at %s claimed the last epoch. "+
			"Start the origin on its current directory or, if that is lost, create a new log", ErrSuperseded, p.epoch.stored, headEpoch, holder.Address)
	case err == nil && head.Index < p.startTrimPoint:
		err = fmt.Errorf("the log's head is %v, but the log had committed index %d: it has lost records, so create a new log", head, p.startTrimPoint)
	}
	if err != nil {
		p.server.fail(err)
		return false
	}
	p.verifiedHead = max(p.verifiedHead, head.Index)
	return true
}

func (p *publisher) claimEpoch(reply *wire.EpochReply) {
	claim := &wire.EpochClaim{
		Holder:        wire.EpochHolder{Epoch: max(reply.Holder.Epoch, p.epoch.stored) + 1, RunID: p.getRunID(), Address: p.server.options.Address},
		PreviousEpoch: reply.Holder.Epoch, MaxHead: reply.Head,
	}
	// Only the records of the store's own epoch may be committed between the head and the claim.
	if reply.Holder.Epoch <= p.epoch.stored {
		claim.MaxHead.Index = p.committed
	}
	if claim.Holder.Epoch > p.epoch.claimed {
		p.epoch.claimed, p.epoch.claimedAt = claim.Holder.Epoch, p.server.env.Now()
	}
	if reply.Holder.Epoch >= p.epoch.previousHolder.Epoch { // No claim on an earlier holder can succeed.
		p.epoch.previousHolder = reply.Holder
	}
	for _, r := range p.replicas {
		if r.link.GetVersion() >= wire.Version4 {
			r.link.Send(claim)
		}
	}
}

// activateServer makes the store writable and saves the granted epoch, unless that is done or in progress.
func (p *publisher) activateServer() {
	s, epoch := p.server, p.epoch.granted
	// The next tick's reply repeats the call.
	if p.isActivating || p.isVerified && p.epoch.held == epoch || s.budget.isSaving || s.follower != nil && !s.follower.stop() {
		return
	}
	if err := p.prepareActivation(); err != nil {
		s.fail(err)
		return
	}
	p.isActivating = true
	s.enableWrites(p.describeHolder(), func() {
		p.isActivating, p.isVerified, p.epoch.held = false, true, epoch
		s.options.Logger.Info("origin is ready", "epoch", epoch, "head", p.verifiedHead, "committed", p.committed)
		p.advanceSequenced(p.verifiedHead)
		for _, r := range p.replicas {
			r.isLeader = false // Its next state rewinds it.
			p.queryState(r)
		}
		if s.election != nil {
			s.election.handleActivation()
		}
		s.announceRole()
	})
}

// prepareActivation reads what the previous holder has left in the store, which blocks.
func (p *publisher) prepareActivation() error {
	s := p.server
	_, stored, err := s.options.Epochs.LoadEpoch()
	if err != nil {
		return err
	}
	p.epoch.predecessorWait = stored.getWait(p.epoch.previousHolder.Epoch, s.options.LockID) // A pending lowering waits for it.
	if s.isStandby() {
		if err := s.loadBudget(); err != nil {
			return err
		}
		s.election.startReplicating()
	}
	if p.epoch.previousHolder.Epoch > 0 {
		s.shares.resumableRunID = p.epoch.previousHolder.RunID
	}
	return nil
}

// describeStart says what a server that is not yet verified waits for.
func (p *publisher) describeStart() error {
	if holder := p.epoch.previousHolder; holder.Epoch > 0 && p.epoch.granted == 0 {
		return fmt.Errorf("origin is claiming an epoch, which waits while the holder of epoch %d at %s is running", holder.Epoch, holder.Address)
	}
	return errStarting
}
