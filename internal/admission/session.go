package admission

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// maxStalledTickCount is the number of consecutive ticks with a stalled link
	// after which the origin is unavailable. Counting ticks instead of time
	// excludes a pause of this process.
	maxStalledTickCount = 8
	// maxLatencySample keeps an origin pause out of the latency estimate.
	maxLatencySample = time.Second
	// maxReadsPerLease bounds the reads of a key that keeps changing while it is read. Each takes a permit (I6).
	maxReadsPerLease = 3
)

// session is the state of one connection to the origin.
type session struct {
	// epoch is that of the last ShareState, or 0 before the first.
	epoch uint64
	// serverIndex, serverCount and regionRank are those of wire.ShareQuery.
	serverIndex, serverCount, regionRank int
	// logID is the origin's log, or 0 before the first result.
	logID            keyspace.LogID
	stalledTickCount int
	hasActivePeer    bool
	// lentPermits has the share of each permit that a scan holds, oldest first.
	lentPermits []*share
	// loanCredit counts the reads for which no permit has been lent.
	loanCredit int
	// pendingLoanCount is the number of permits to lend before the next read.
	pendingLoanCount int
}

func (s *Server) isOriginAvailable() bool {
	return s.isSuspended() || s.session.epoch > 0 && s.session.stalledTickCount < maxStalledTickCount
}

// isStandby reports whether the servers of a preferred region hold the shares.
func (s *Server) isStandby() bool {
	return s.session.regionRank > 0 && s.permits.heldCount == 0 && s.session.hasActivePeer
}

func (s *Server) startSession() {
	for rank, group := range s.origin.RankAdmissions(s.options.Servers) {
		if index := slices.Index(group, s.options.ServerIndex); index >= 0 {
			s.session.serverIndex, s.session.serverCount, s.session.regionRank = index, len(group), rank
		}
	}
	s.sendShareQuery()
}

func (s *Server) maintainSession() {
	if s.session.stalledTickCount++; s.origin.GetState() != rpc.LinkStalled {
		s.session.stalledTickCount = 0
	}
	s.expireSuspension()
	s.sendShareQuery()
}

func (s *Server) sendShareQuery() {
	s.origin.Send(&wire.ShareQuery{
		ServerIndex: s.session.serverIndex, ServerCount: s.session.serverCount, RegionRank: s.session.regionRank, Epoch: s.session.epoch,
		SuspendedRunID: s.suspension.runID, SuspendedShares: s.permits.getHeldShares(), Budget: s.knownBudget, BudgetOffset: s.knownBudgetOffset,
	})
}

func (s *Server) handleOriginMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.ShareState:
		if s.isSuspended() && s.session.epoch == 0 {
			s.resumeShares(message.Shares)
		}
		s.permits.setShares(s.env.Now(), message.Shares)
		s.session.epoch, s.session.hasActivePeer = message.Epoch, message.HasActivePeer
		if s.knownBudgetOffset = message.BudgetOffset; s.origin.GetVersion() < wire.Version4 {
			s.knownBudget = message.Budget // Such an origin of one shard has no revisions, and recovers a lowering by the offset.
		} else {
			s.knownBudget.Merge(message.Budget)
		}
		if message.SuspendedRunID != 0 {
			s.suspendSession(message.SuspendedRunID)
		}
		s.sendShareQuery()
		s.options.Logger.Info("shares changed", "permits", s.permits.heldCount)
	case *wire.OriginReadReply:
		s.handleReadReply(message)
	case *wire.PermitQuery:
		s.handlePermitQuery(message)
	}
	// The shares have moved to another region. A late reply can queue its lease again after that.
	if s.permits.heldCount == 0 && s.session.regionRank > 0 {
		s.refuseQueuedLeases(refusalNoPermits)
	}
	s.dispatchReads()
}

func (s *Server) handleOriginDisconnect() {
	s.options.Logger.Warn("origin session ended", "origin", s.origin.GetAddress(), "is_suspended", s.isSuspended())
	if s.isSuspended() {
		s.suspension.lent = append(s.suspension.lent, s.session.lentPermits...)
	}
	s.session = session{}
	for _, id := range slices.Sorted(maps.Keys(s.reads)) {
		if lease := s.reads[id]; s.isSuspended() {
			s.keepUnansweredRead(lease)
		} else {
			s.refuseLease(lease, refusalOriginUnavailable, "")
		}
	}
	clear(s.reads)
	s.permits.replaceEstimate(s.env.Now(), s.permits.estimatedCount, s.permits.estimatedCount)
	if !s.isSuspended() {
		s.dropShares()
	}
}

// dropShares refuses every queued waiter: the next grant has no usable permit for a window.
func (s *Server) dropShares() {
	s.permits.setShares(s.env.Now(), nil)
	s.refuseQueuedLeases(refusalOriginUnavailable)
}

func (s *Server) refuseQueuedLeases(cause refusal) {
	for s.queue.root.leaseCount > 0 {
		s.refuseLease(s.queue.getNextLease(), cause, "")
	}
}

// dispatchReads spends the ready permits on queued leases and sets the timer.
func (s *Server) dispatchReads() {
	now := s.env.Now()
	s.permits.advanceTime(now)
	s.session.pendingLoanCount -= s.lendPermits(min(s.session.pendingLoanCount, s.permits.getReadyCount()))
	for s.queue.root.leaseCount > 0 && !s.isSuspended() {
		if dueAt := s.lastReadAt.Add(s.batcher.getHold() / readBatchesPerHold); now != s.lastReadAt && now < dueAt {
			s.scheduleWakeup(dueAt)
			break
		}
		reserve := 0
		if s.queue.normal.leaseCount == 0 {
			reserve = s.permits.getReserve()
		}
		if s.permits.getReadyCount() <= reserve {
			s.permitShortageAt = now
			s.scheduleWakeup(s.permits.getReadyTime(reserve))
			break
		}
		if lease := s.queue.getNextLease(); lease.startBy < now {
			s.refuseLease(lease, s.getExpiryCause(lease), "")
		} else {
			s.sendRead(lease)
			s.shedOvertakenLeases(lease.flow, lease.level)
		}
	}
	if len(s.leases.waiters) > 0 {
		s.scheduleWakeup(s.leases.waiters[0].expiresAt)
	}
}

func (s *Server) sendRead(lease *fillLease) {
	s.queue.removeLease(lease)
	lease.flow.chargeRead()
	lease.readCount++
	s.addLoanCredit()
	lease.share, lease.sentAt = s.permits.takePermit(), s.env.Now()
	s.chargeEstimatedRows(lease)
	s.lastReadID++
	s.lastReadAt = lease.sentAt
	s.reads[s.lastReadID] = lease
	var minAsOf keyspace.Index
	for _, w := range lease.waiters {
		s.leases.extendWait(w)
		minAsOf = max(minAsOf, w.required.Index)
	}
	// A held share implies a connected link, unless the session is suspended.
	s.origin.Send(&wire.OriginRead{ID: s.lastReadID, Share: lease.share.index, Key: []byte(lease.key), MinAsOf: minAsOf})
	s.metrics.originReads.Inc()
}

func (s *Server) handleReadReply(reply *wire.OriginReadReply) {
	now, lease := s.env.Now(), s.reads[reply.ID]
	if lease == nil {
		s.options.Logger.Warn("origin answered a read that is not in flight", "id", reply.ID)
		return
	}
	delete(s.reads, reply.ID)
	if reply.RowCount != 0 || len(s.rowEstimates) > 0 {
		s.recordRowCount(lease, int(reply.RowCount))
	}
	s.permits.releasePermit(now, lease.share)
	lease.share = nil
	if reply.IsInvalidKey {
		s.refuseLease(lease, refusalInvalidKey, reply.Reason)
		return
	}
	if reply.Reason == wire.ReasonRowChanged && lease.readCount < maxReadsPerLease && len(lease.waiters) > 0 && now <= lease.startBy {
		s.queue.pushLease(now, lease)
		return
	}
	if reply.Kind == 0 {
		s.refuseLease(lease, refusalOriginError, reply.Reason)
		return
	}
	s.originLatency += (min(now.Sub(lease.sentAt), maxLatencySample) - s.originLatency) / 16
	s.session.logID = reply.Evidence.LogID
	read := &result{key: lease.key, reply: *reply, sentAt: lease.sentAt, receivedAt: now}
	read.reply.Value = bytes.Clone(reply.Value)
	s.results.addResult(read)
	s.answerWaiters(lease, read)
}

// answerWaiters ends a lease, or queues it again for the waiters that need a
// later read. A waiter gets at most one read that was sent after it arrived.
func (s *Server) answerWaiters(lease *fillLease, read *result) {
	for _, w := range slices.Backward(lease.waiters) {
		switch {
		case read.reachesOffset(w.required):
			s.leases.removeWaiter(w)
			s.sendResult(w.conn, w.id, read)
		case w.hasJoinedInFlight && w.required.LogID == read.reply.Evidence.LogID:
			w.hasJoinedInFlight = false
		default:
			s.refuseWaiter(w, refusalOffset, "")
		}
	}
	if len(lease.waiters) == 0 {
		s.leases.removeLease(lease)
		return
	}
	s.queue.pushLease(s.env.Now(), lease)
}
