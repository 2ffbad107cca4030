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

var errUnconfirmed = fmt.Errorf("the log has not confirmed the origin's epoch for %v", wire.MaxUnconfirmedAge)

// EpochStore keeps the last epoch of the origin's data. Its methods block.
type EpochStore interface {
	// LoadEpoch returns 0 before the first SaveEpoch.
	LoadEpoch() (epoch wire.OriginEpoch, mayPredecessorRead bool, _ error)
	// SaveEpoch follows OutboxStore.EnableWrites, and returns once both arguments are durable, atomically. It may overlap a commit.
	SaveEpoch(epoch wire.OriginEpoch, mayPredecessorRead bool) error
}

// epochState enforces the origin's half of I10. A run claims one epoch, saves it, and only then
// publishes. So a store holds the log's records of every epoch through the one that it has saved.
type epochState struct {
	// stored is the epoch that the previous run saved.
	stored wire.OriginEpoch
	// held is this run's epoch. It is 0 until that is saved, and while the log accepts no claims.
	held wire.OriginEpoch
	// granted is this run's epoch from the moment at which the log reports it.
	granted wire.OriginEpoch
	// confirmedAt is the last instant at which the store is known to have held every record of the log.
	confirmedAt clock.Instant
	// previousHolder has the epoch that this run is claiming.
	previousHolder wire.EpochHolder
	// hasRemotePredecessor is set until the wait for a holder at another address has ended. The store keeps it for the next run.
	hasRemotePredecessor bool
	grantedAt            clock.Instant
}

func (p *publisher) getRunID() uint64 { return p.server.budget.settings.runID }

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
	if err == nil && s.publisher.getUnconfirmedAge(s.env.Now()) >= wire.MaxUnconfirmedAge {
		return errUnconfirmed
	}
	return err
}

// mayPredecessorRead reports whether the previous holder could still use the budget (I6). Its last confirmation precedes the grant.
func (p *publisher) mayPredecessorRead() bool {
	return p.epoch.hasRemotePredecessor && p.server.env.Now().Sub(p.epoch.grantedAt) < wire.MaxUnconfirmedAge
}

// finishPredecessorWait saves that the wait has ended, so that the next run does not repeat it.
func (p *publisher) finishPredecessorWait() {
	s, epoch := p.server, p.epoch.held
	if !p.epoch.hasRemotePredecessor || epoch != p.epoch.granted || p.mayPredecessorRead() || s.drain.isStarted {
		return
	}
	p.epoch.hasRemotePredecessor = false
	var err error
	s.env.Go(func() { err = s.options.Epochs.SaveEpoch(epoch, false) }, func() {
		if err != nil {
			s.fail(fmt.Errorf("save epoch %d: %w", epoch, err))
		}
	})
}

// observeHolder takes a holder that the log has committed, and reports whether that is this run or none.
// It fails the server if another origin has claimed an epoch since this one started to act.
func (p *publisher) observeHolder(holder wire.EpochHolder) (isCurrent bool) {
	e := &p.epoch
	switch {
	case holder.RunID == p.getRunID():
		if e.granted == 0 {
			e.grantedAt = p.server.env.Now()
		}
		e.granted = holder.Epoch
		p.activateServer()
		p.finishPredecessorWait()
	case holder.Epoch > e.granted && (e.granted > 0 || p.isActivating || p.isVerified):
		p.server.fail(fmt.Errorf("%w: the origin at %s has claimed epoch %d, and this one had epoch %d", ErrSuperseded, holder.Address, holder.Epoch, e.granted))
	}
	return holder.Epoch == e.granted
}

func (p *publisher) handleEpochReply(reply *wire.EpochReply) {
	e := &p.epoch
	// A claim that succeeds shows that the state was current. Nothing else may follow from a provisional reply.
	if reply.IsProvisional && (e.granted > 0 || reply.Head.LogID != p.logID || reply.Head.Index < p.startTrimPoint) {
		return
	}
	if reply.Head.LogID != p.logID {
		p.server.fail(p.checkLogOffset(reply.Head))
		return
	}
	isCurrent := p.observeHolder(reply.Holder)
	if p.server.failure != nil || e.granted > 0 && !isCurrent {
		return
	}
	if e.granted == 0 && !p.verifyHead(reply.Head, reply.HeadEpoch, reply.Holder) {
		return
	}
	e.confirmedAt = max(e.confirmedAt, clock.Instant(reply.SentAt))
	if isCurrent {
		p.advanceSequenced(reply.Head.Index)
	}
	switch {
	case e.granted > 0:
	case reply.AcceptsClaims:
		p.claimEpoch(reply)
	default:
		p.activateServer()
	}
}

// verifyHead takes a linearizable head, and fails the server unless the store holds the log's records through it.
func (p *publisher) verifyHead(head keyspace.Offset, headEpoch wire.OriginEpoch, holder wire.EpochHolder) (isMatch bool) {
	err := p.checkLogOffset(head)
	switch {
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
	p.epoch.previousHolder = reply.Holder
	// A holder that ended before it saved its epoch may have had a predecessor to wait for.
	if reply.Holder.Epoch > p.epoch.stored || reply.Holder.Epoch > 0 && reply.Holder.Address != claim.Holder.Address {
		p.epoch.hasRemotePredecessor = true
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
	if p.isActivating || p.isVerified && p.epoch.held == epoch || s.budget.isSaving { // The next tick's reply repeats the call.
		return
	}
	p.isActivating = true
	s.enableWrites(epoch, func() {
		p.isActivating, p.isVerified, p.epoch.held = false, true, epoch
		s.options.Logger.Info("origin is ready", "epoch", epoch, "head", p.verifiedHead, "committed", p.committed)
		s.metrics.epoch.Set(float64(epoch))
		p.advanceSequenced(p.verifiedHead)
		for _, r := range p.replicas {
			r.isLeader = false // Its next state rewinds it.
			p.queryState(r)
		}
	})
}

// describeStart says what a server that is not yet verified waits for.
func (p *publisher) describeStart() error {
	if holder := p.epoch.previousHolder; holder.Epoch > 0 && p.epoch.granted == 0 {
		return fmt.Errorf("origin is claiming an epoch, which waits while the holder of epoch %d at %s is running", holder.Epoch, holder.Address)
	}
	return errStarting
}
