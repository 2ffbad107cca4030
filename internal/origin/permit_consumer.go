package origin

import (
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// loan counts the unused permits that one session has lent, from the oldest to the newest.
type loan struct {
	// revokedCount may belong to shares that the session has lost, or to a higher budget.
	revokedCount int
	// usableCount was lent under the last state that was sent.
	usableCount int
}

func (l *loan) revokePermits() {
	l.revokedCount += l.usableCount
	l.usableCount = 0
}

// permitConsumer implements scanner.Permits, by the protocol of wire.PermitQuery.
type permitConsumer struct {
	server *Server
	// isNeeded is set if a scan or an export has asked for permits since the last tick.
	isNeeded bool
}

func (b *permitConsumer) handleLoan(conn rpc.Conn, message *wire.PermitLoan) {
	if index := b.server.shares.findSession(conn); index >= 0 {
		provider := b.server.shares.sessions[index]
		provider.loan.usableCount += int(message.Count)
		if provider.confirmedEpoch != provider.sentEpoch {
			provider.loan.revokePermits()
		}
	}
}

func (b *permitConsumer) GetBudget() int { return b.server.options.Budget }

func (b *permitConsumer) countUsablePermits() (count int) {
	for _, provider := range b.server.shares.sessions {
		count += provider.loan.usableCount
	}
	return count
}

func (b *permitConsumer) AcquirePermits(minCount, count int) {
	b.isNeeded = true
	// A standby admission server has no permits. With a part of each request left to it, the pages of a scan would not grow.
	sessions := slices.DeleteFunc(slices.Clone(b.server.shares.sessions), func(provider *session) bool {
		return !slices.ContainsFunc(b.server.shares.shares, func(held share) bool { return held.holder == provider })
	})
	divideAmongSessions := func(count int) int { return (count + len(sessions) - 1) / len(sessions) }
	shortfall := minCount - b.countUsablePermits()
	for _, provider := range sessions {
		missingCount := max(divideAmongSessions(count)-provider.loan.usableCount, divideAmongSessions(shortfall))
		if missingCount > 0 && provider.canProvidePermits() {
			provider.conn.Send(&wire.PermitQuery{RequestedCount: uint32(missingCount)})
		}
	}
}

func (s *session) canProvidePermits() bool {
	return s.silentTickCount < liveTickCount
}

// HasPermitProvider reports whether any admission server can lend permits.
func (s *Server) HasPermitProvider() bool {
	return slices.ContainsFunc(s.shares.sessions, (*session).canProvidePermits)
}

// UsePermits takes each session's oldest permits, which are also those that a return releases. So in
// whichever order concurrent pages end, no permit is released before the audit has counted its read.
func (b *permitConsumer) UsePermits(minCount, maxCount int) (usedCount int, returnPermits func()) {
	if b.countUsablePermits() < minCount || b.server.CheckConfirmed() != nil {
		maxCount = 0
	}
	providers := slices.Clone(b.server.shares.sessions)
	takenCounts := make([]int, len(providers))
	for index, provider := range providers {
		count := min(provider.loan.usableCount, maxCount-usedCount)
		for range count {
			if b.server.options.Auditor.RecordRead(b.server.env.Now(), true) {
				usedCount++
			}
		}
		takenCounts[index] = provider.loan.revokedCount + count
		provider.loan = loan{usableCount: provider.loan.usableCount - count}
	}
	return usedCount, func() {
		for index, provider := range providers {
			provider.returnPermits(takenCounts[index])
		}
	}
}

func (s *session) returnPermits(count int) {
	if count > 0 {
		s.conn.Send(&wire.PermitQuery{ReturnedCount: uint32(count)})
	}
}

// handleTick returns the unused permits once nothing asks for them.
func (b *permitConsumer) handleTick() {
	if !b.isNeeded {
		for _, provider := range b.server.shares.sessions {
			provider.returnPermits(provider.loan.revokedCount + provider.loan.usableCount)
			provider.loan = loan{}
		}
	}
	b.isNeeded = false
}
