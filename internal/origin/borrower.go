package origin

import (
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// maxBorrowedDivisor bounds the unused permits of a scan to a part of the budget, because a new miss cannot get them.
const maxBorrowedDivisor = 10

// loan counts the permits that one session has lent, from the oldest to the newest.
type loan struct {
	// takenCount is returned after the page in progress.
	takenCount int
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
	// isReading is set from UsePermits until ReturnPermits.
	isReading bool
	// isNeeded is set if the scan has asked for permits since the last tick.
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

func (b *borrower) BorrowPermits(count int) {
	b.isNeeded = true
	sessions := b.server.shares.sessions
	count = min(count, b.server.options.Budget/maxBorrowedDivisor)
	for _, lender := range sessions {
		missingCount := max(count/len(sessions), 1) - lender.loan.usableCount
		if missingCount > 0 && lender.silentTickCount < liveTickCount && lender.conn.GetVersion() >= wire.Version2 {
			lender.conn.Send(&wire.PermitQuery{RequestedCount: uint32(missingCount)})
		}
	}
}

func (b *borrower) UsePermits(maxCount int) (usedCount, budget int) {
	b.isReading = true
	for _, lender := range b.server.shares.sessions {
		for range min(lender.loan.usableCount, maxCount-usedCount) {
			if b.server.options.Auditor.RecordRead(b.server.env.Now(), true) {
				usedCount++
			}
		}
		lender.loan = loan{takenCount: lender.loan.revokedCount + lender.loan.usableCount}
	}
	return usedCount, b.server.options.Budget
}

func (b *borrower) ReturnPermits() {
	b.isReading = false
	for _, lender := range b.server.shares.sessions {
		if lender.loan.takenCount > 0 {
			lender.conn.Send(&wire.PermitQuery{ReturnedCount: uint32(lender.loan.takenCount)})
			lender.loan.takenCount = 0
		}
	}
}

// handleTick returns the permits of a scan that has stopped asking for them.
func (b *borrower) handleTick() {
	if !b.isNeeded && !b.isReading {
		b.UsePermits(0)
		b.ReturnPermits()
	}
	b.isNeeded = false
}
