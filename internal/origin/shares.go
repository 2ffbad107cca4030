package origin

import (
	"log/slog"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// shareCount divides evenly among 1, 2, 3, 4 or 6 admission servers.
	shareCount = 12
	// liveTickCount is the silence below which a session shows that the origin
	// itself is reachable.
	liveTickCount = 3
	// takeoverTickCount is the silence after which a session is closed.
	takeoverTickCount = 7
	// resumeTickCount is how long after the first resumption the other shares wait
	// for their holders or their home servers.
	resumeTickCount = 5
	// activeTickCount is the age from which a session's first permits are usable.
	activeTickCount = 11
)

// session is the connection of one admission server.
type session struct {
	conn                      rpc.Conn
	serverIndex, serverCount  int
	regionRank                int
	sentEpoch, confirmedEpoch uint64
	// resizeEpoch is the epoch of the first state with the current permit counts.
	resizeEpoch                   uint64
	silentTickCount, ageTickCount int
	needsState, hasActivePeer     bool
	loan                          loan
}

func (s *session) isHomeOf(shareIndex int) bool { return shareIndex%s.serverCount == s.serverIndex }

type share struct {
	permitCount int
	// hasHadPermits outlives a lowering, since reads of the earlier permits may still arrive.
	hasHadPermits bool
	holder        *session
	// recallEpoch, if not 0, is the epoch of the state that asked the holder to
	// stop using the share.
	recallEpoch uint64
	// wasGranted is set once any session of this run has held the share.
	// isResumed is set until the holder has been told.
	wasGranted, isResumed bool
}

// shareTable assigns shares to sessions by the protocol of wire.ShareQuery. A
// share changes its holder only when no further read of the previous holder can
// be decoded: that session has confirmed the recall, or it is closed.
type shareTable struct {
	shares   []share
	sessions []*session // oldest first
	logger   *slog.Logger
	metrics  *metrics

	// resumableRunID is the previous run, or 0. suspendedRunID is this one, once
	// it has suspended its sessions.
	resumableRunID, suspendedRunID uint64
	// isLimitedToResumed is set while an earlier run may still decode reads. No share is then granted or recalled.
	isLimitedToResumed bool
	// hasNewGrant is set once a share has been granted without a resumption. hasInvalidatedCopies follows it in epoch 0.
	hasNewGrant, hasInvalidatedCopies bool
	// resumeTicksLeft is positive while more holders are expected to resume.
	resumeTicksLeft int
	// moveTicksLeft is positive until the shares that have left a live session for another region are usable.
	moveTicksLeft int
	// budget is sent with each state.
	budget wire.BudgetState
}

// resizeShares divides budget among the shares, and tells every session.
func (t *shareTable) resizeShares(budget int) {
	shares := t.shares
	for index := range shares {
		shares[index].permitCount = budget / len(shares)
		if index < budget%len(shares) {
			shares[index].permitCount++
		}
		shares[index].hasHadPermits = shares[index].hasHadPermits || shares[index].permitCount > 0
	}
	for _, s := range t.sessions {
		t.sendState(s)
		s.resizeEpoch = s.sentEpoch
	}
}

// isResizeConfirmed reports whether every read that is still to be decoded uses
// the current permit counts.
func (t *shareTable) isResizeConfirmed() bool {
	return !slices.ContainsFunc(t.sessions, func(s *session) bool { return s.confirmedEpoch < s.resizeEpoch })
}

// suspendSessions stops all reads, and fixes the holders for the rest of the run.
func (t *shareTable) suspendSessions(runID uint64) {
	t.suspendedRunID = runID
	t.sendStates()
}

func (t *shareTable) sendStates() {
	for _, s := range t.sessions {
		t.sendState(s)
	}
}

// isIdle reports whether every session has no unsent reply and, if it holds a share, has confirmed its state.
func (t *shareTable) isIdle() bool {
	return !slices.ContainsFunc(t.sessions, func(s *session) bool {
		return s.confirmedEpoch < s.sentEpoch && t.countShares(s) > 0 || s.conn.GetBufferedBytes() > 0
	})
}

func (t *shareTable) isResumption(query *wire.ShareQuery) bool {
	return query.SuspendedRunID != 0 && query.SuspendedRunID == t.resumableRunID
}

// resumeShares returns to a new session the shares that the previous run
// suspended, unless another session has held them since.
func (t *shareTable) resumeShares(holder *session, query *wire.ShareQuery) {
	if !t.isResumption(query) {
		return
	}
	for index := range t.shares {
		if current := &t.shares[index]; query.SuspendedShares&(1<<index) != 0 && !current.wasGranted {
			current.holder, current.wasGranted, current.isResumed = holder, true, true
			holder.ageTickCount, t.resumeTicksLeft = activeTickCount, resumeTickCount
		}
	}
}

func (t *shareTable) isHeld(conn rpc.Conn, shareIndex int) bool {
	return shareIndex < len(t.shares) && t.shares[shareIndex].hasHadPermits && t.shares[shareIndex].holder != nil && t.shares[shareIndex].holder.conn == conn
}

func (t *shareTable) findSession(conn rpc.Conn) int {
	return slices.IndexFunc(t.sessions, func(s *session) bool { return s.conn == conn })
}

func (t *shareTable) handleQuery(conn rpc.Conn, query *wire.ShareQuery) {
	index := t.findSession(conn)
	if index < 0 {
		if t.suspendedRunID != 0 {
			return
		}
		if query.ServerIndex < 0 || query.ServerIndex >= query.ServerCount {
			t.logger.Warn("closed a session with an invalid server index", "index", query.ServerIndex, "count", query.ServerCount)
			conn.Close()
			return
		}
		t.sessions = append(t.sessions, &session{conn: conn, serverIndex: query.ServerIndex, serverCount: query.ServerCount, regionRank: query.RegionRank, needsState: true})
		t.resumeShares(t.sessions[len(t.sessions)-1], query)
	} else if sender := t.sessions[index]; query.Epoch == sender.sentEpoch {
		// A session that does not confirm the last state counts as silent, so a
		// recall cannot stay pending.
		sender.confirmedEpoch, sender.silentTickCount = query.Epoch, 0
	}
	t.assignShares()
}

func (t *shareTable) removeSession(conn rpc.Conn) {
	index := t.findSession(conn)
	if index < 0 {
		return
	}
	for shareIndex := range t.shares {
		if held := &t.shares[shareIndex]; held.holder == t.sessions[index] {
			held.holder, held.recallEpoch = nil, 0
		}
	}
	t.sessions = slices.Delete(t.sessions, index, index+1)
	t.assignShares()
}

func (t *shareTable) handleTick() {
	t.resumeTicksLeft = max(t.resumeTicksLeft-1, 0)
	t.moveTicksLeft = max(t.moveTicksLeft-1, 0)
	// If every session is silent, none could use the shares of another.
	if !slices.ContainsFunc(t.sessions, func(s *session) bool { return s.silentTickCount < liveTickCount }) {
		return
	}
	for _, s := range slices.Clone(t.sessions) {
		s.ageTickCount++
		if s.silentTickCount++; s.silentTickCount >= takeoverTickCount {
			t.logger.Warn("closed the session of a silent admission server", "index", s.serverIndex)
			t.metrics.takeovers.Inc()
			s.conn.Close()
			t.removeSession(s.conn)
		}
	}
}

func (t *shareTable) assignShares() {
	t.metrics.sessions.Set(float64(len(t.sessions)))
	if len(t.sessions) == 0 || t.suspendedRunID != 0 {
		return
	}
	candidates := t.listCandidates()
	for index := range t.shares {
		current := &t.shares[index]
		if current.recallEpoch != 0 && current.holder.confirmedEpoch >= current.recallEpoch {
			current.holder, current.recallEpoch = nil, 0
		}
		switch target := t.chooseHolder(index, candidates); {
		case t.isLimitedToResumed:
		case !current.wasGranted && target.regionRank > 0 && target.ageTickCount < liveTickCount: // A nearer server may be about to connect.
		case !current.wasGranted && t.resumeTicksLeft > 0 && !target.isHomeOf(index):
		case current.holder == nil:
			current.holder, current.wasGranted, target.needsState, t.hasNewGrant = target, true, true, true
		case current.holder != target && current.recallEpoch == 0 && t.startMove(index, target):
			current.recallEpoch, current.holder.needsState = current.holder.sentEpoch+1, true
		}
	}
	for _, s := range t.sessions {
		// A server in another region is ready while it has an active peer.
		if s.needsState || s.regionRank > 0 && s.hasActivePeer != t.hasActivePeer(s) {
			t.sendState(s)
		}
	}
}

// startMove reports whether a share may be recalled for target now. A moved share is unusable
// for a window, so the shares change regions in two halves, and misses continue throughout.
func (t *shareTable) startMove(shareIndex int, target *session) bool {
	switch {
	case t.shares[shareIndex].holder.regionRank == target.regionRank:
		return true
	case shareIndex < len(t.shares)/2:
		t.moveTicksLeft = activeTickCount + liveTickCount // The recall takes a round trip.
		return true
	default:
		return t.moveTicksLeft == 0
	}
}

// listCandidates returns the sessions of the preferred region among those that have any.
func (t *shareTable) listCandidates() []*session {
	rank := slices.MinFunc(t.sessions, func(a, b *session) int { return a.regionRank - b.regionRank }).regionRank
	return slices.DeleteFunc(slices.Clone(t.sessions), func(s *session) bool { return s.regionRank != rank })
}

// chooseHolder prefers the oldest session of the share's home server, so that two
// servers with one index do not alternate. Then it prefers the current holder,
// because each move costs a window.
func (t *shareTable) chooseHolder(shareIndex int, candidates []*session) *session {
	for _, s := range candidates {
		if s.isHomeOf(shareIndex) {
			return s
		}
	}
	if holder := t.shares[shareIndex].holder; slices.Contains(candidates, holder) {
		return holder
	}
	return slices.MinFunc(candidates, func(a, b *session) int { return t.countShares(a) - t.countShares(b) })
}

func (t *shareTable) countShares(holder *session) int {
	heldCount := 0
	for _, current := range t.shares {
		if current.holder == holder {
			heldCount++
		}
	}
	return heldCount
}

func (t *shareTable) hasActivePeer(receiver *session) bool {
	return slices.ContainsFunc(t.shares, func(current share) bool {
		return current.holder != nil && current.holder != receiver && current.recallEpoch == 0 && current.permitCount > 0 && current.holder.ageTickCount >= activeTickCount
	})
}

func (t *shareTable) sendState(receiver *session) {
	receiver.sentEpoch++
	receiver.needsState = false
	receiver.loan.revokePermits()
	receiver.hasActivePeer = t.hasActivePeer(receiver)
	state := &wire.ShareState{Epoch: receiver.sentEpoch, HasActivePeer: receiver.hasActivePeer, SuspendedRunID: t.suspendedRunID, Budget: t.budget}
	for index := range t.shares {
		current := &t.shares[index]
		isHeld := current.holder == receiver && current.recallEpoch == 0
		state.Shares = append(state.Shares, wire.Share{PermitCount: current.permitCount, IsHeld: isHeld, IsResumed: isHeld && current.isResumed})
		if current.holder == receiver {
			current.isResumed = false
		}
	}
	receiver.conn.Send(state)
}
