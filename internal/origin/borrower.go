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

// borrower implements scanner.Permits, by the protocol of wire.PermitQuery.
type borrower struct {
	server *Server
	// isNeeded is set if a scan or an export has asked for permits since the last tick.
	isNeeded bool
}

func (b *borrower) handleLoan(conn rpc.Conn, message *wire.PermitLoan) {
	if index := b.server.shares.findSession(conn); index >= 0 {
		lender := b.server.shares.sessions[index]
		lender.loan.usableCount += int(message.Count)
		if lender.confirmedEpoch != lender.sentEpoch {
			lender.loan.revokePermits()
		}
	}
}

func (b *borrower) GetBudget() int { return b.server.options.Budget }

func (b *borrower) countUsablePermits() (count int) {
	for _, lender := range b.server.shares.sessions {
		count += lender.loan.usableCount
	}
	return count
}

func (b *borrower) BorrowPermits(minCount, count int) {
	b.isNeeded = true
	sessions := b.server.shares.sessions
	divideAmongSessions := func(count int) int { return (count + len(sessions) - 1) / len(sessions) }
	shortfall := minCount - b.countUsablePermits()
	for _, lender := range sessions {
		missingCount := max(divideAmongSessions(count)-lender.loan.usableCount, divideAmongSessions(shortfall))
		if missingCount > 0 && lender.canLend() {
			lender.conn.Send(&wire.PermitQuery{RequestedCount: uint32(missingCount)})
		}
	}
}

func (s *session) canLend() bool {
	return s.silentTickCount < liveTickCount
}

// HasLender reports whether any admission server can lend permits.
func (s *Server) HasLender() bool { return slices.ContainsFunc(s.shares.sessions, (*session).canLend) }

// UsePermits takes each session's oldest permits, which are also those that a return releases. So in
// whichever order concurrent pages end, no permit is released before the audit has counted its read.
func (b *borrower) UsePermits(minCount, maxCount int) (usedCount int, returnPermits func()) {
	if b.countUsablePermits() < minCount || b.server.CheckConfirmed() != nil {
		maxCount = 0
	}
	lenders := slices.Clone(b.server.shares.sessions)
	takenCounts := make([]int, len(lenders))
	for index, lender := range lenders {
		count := min(lender.loan.usableCount, maxCount-usedCount)
		for range count {
			if b.server.options.Auditor.RecordRead(b.server.env.Now(), true) {
				usedCount++
			}
		}
		takenCounts[index] = lender.loan.revokedCount + count
		lender.loan = loan{usableCount: lender.loan.usableCount - count}
	}
	return usedCount, func() {
		for index, lender := range lenders {
			lender.returnPermits(takenCounts[index])
		}
	}
}

func (s *session) returnPermits(count int) {
	if count > 0 {
		s.conn.Send(&wire.PermitQuery{ReturnedCount: uint32(count)})
	}
}

// handleTick returns the unused permits once nothing asks for them.
func (b *borrower) handleTick() {
	if !b.isNeeded {
		for _, lender := range b.server.shares.sessions {
			lender.returnPermits(lender.loan.revokedCount + lender.loan.usableCount)
			lender.loan = loan{}
		}
	}
	b.isNeeded = false
}
