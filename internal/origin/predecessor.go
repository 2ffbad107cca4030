package origin

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/format/wire"
)

// StoredHolder is what the holder of an epoch leaves in the store, and in each replicated commit, for its successor.
type StoredHolder struct {
	Epoch wire.OriginEpoch
	// LockID is Options.LockID.
	LockID uint64
	// HasStandbys selects its read lease.
	HasStandbys bool
	// MayPredecessorRead is set until its own wait has ended.
	MayPredecessorRead bool
}

// Code implements wire.Coder.
func (h *StoredHolder) Code(c *wire.Codec) {
	wire.Int(c, &h.Epoch)
	wire.Int(c, &h.LockID)
	wire.Bool(c, &h.HasStandbys)
	wire.Bool(c, &h.MayPredecessorRead)
}

// getWait returns for how long after a claim the holders through previous may read (I6). Their last confirmations
// precede the claim. Only the directory's lock shows that one has ended: a name or an address can move while it runs.
func (h *StoredHolder) getWait(previous wire.OriginEpoch, lockID uint64) time.Duration {
	switch {
	case previous == 0:
		return 0
	case h.Epoch != previous || h.MayPredecessorRead:
		return wire.MaxUnconfirmedAge
	case h.LockID == lockID && lockID != 0:
		return 0
	default:
		return wire.GetReadLease(h.HasStandbys)
	}
}

func (p *publisher) describeHolder() StoredHolder {
	options := &p.server.options
	return StoredHolder{Epoch: p.epoch.granted, LockID: options.LockID, HasStandbys: options.HasStandbys(), MayPredecessorRead: p.epoch.predecessorWait > 0}
}

// mayPredecessorRead reports whether an earlier holder could still use the budget.
func (p *publisher) mayPredecessorRead() bool {
	return p.server.env.Now().Sub(p.epoch.grantedAt) < p.epoch.predecessorWait
}

// isOnlyReader is false until the log has shown whether there is a predecessor.
func (s *Server) isOnlyReader() bool {
	return s.publisher.isVerified && !s.publisher.mayPredecessorRead()
}

// invalidateResumableCopies applies in epoch 0, in which the log names no previous run. Once this run has
// granted a share anew, a copy from before it must not start: it would resume that share for its earlier holder.
func (s *Server) invalidateResumableCopies() {
	if t := s.shares; s.publisher.epoch.granted == 0 && t.resumableRunID != 0 && t.hasNewGrant && !t.hasInvalidatedCopies {
		t.hasInvalidatedCopies = true
		s.requestBudgetRecord()
	}
}

// finishPredecessorWait saves that the wait has ended, so that the next holder does not repeat it.
func (p *publisher) finishPredecessorWait() {
	s := p.server
	if p.epoch.predecessorWait == 0 || p.epoch.held != p.epoch.granted || p.mayPredecessorRead() || s.drain.isStarted {
		return
	}
	p.epoch.predecessorWait = 0
	holder := p.describeHolder()
	var err error
	s.env.Go(func() { err = s.options.Epochs.SaveEpoch(holder) }, func() {
		if err != nil {
			s.fail(fmt.Errorf("save epoch %d: %w", holder.Epoch, err))
		} else if s.options.HasStandbys() {
			s.requestBudgetRecord()
		}
	})
}
