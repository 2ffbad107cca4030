package flow

import (
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
)

// A lane is paced while it sheds more than minShedShare of its input.
const minShedShare = 1.0 / 8

// lane is the part of a Shedder for home requests, or that for failover requests.
type lane struct {
	// acceptedBytes is the accepted input since the start of the intake's period. It needs no lock.
	acceptedBytes atomic.Int64
	intake        intake

	// The counts describe the current loadPeriod.
	observedBytes, shedBytes int
	// isPaced and excessShare follow from the previous one.
	isPaced bool
	// excessShare is the part of the input that was shed, and that exceeds what was accepted before the pace began.
	excessShare float64
}

// shouldShedInput records input, and reports whether it is overdue or exceeds the pace.
func (l *lane) shouldShedInput(now clock.Instant, in input, allowedDelay time.Duration, isOverdue bool) bool {
	l.intake.recordDelay(in.queueDelay, in.size)
	if now.Sub(l.intake.periodStart) >= intakePeriod {
		l.intake.endPeriod(now, l.isPaced, l.acceptedBytes.Swap(0), allowedDelay)
	}
	isShed := isOverdue || l.isPaced && !l.intake.takeTokens(now, in.class, in.size, allowedDelay)
	l.recordVerdict(in.size, isShed)
	if !isShed {
		l.acceptedBytes.Add(int64(in.size))
	}
	return isShed
}

func (l *lane) recordVerdict(size int, isShed bool) {
	l.observedBytes += size
	if isShed {
		l.shedBytes += size
	}
}

func (l *lane) endPeriod() {
	offeredBytes := float64(max(l.observedBytes, 1))
	shedShare := float64(l.shedBytes) / offeredBytes
	l.isPaced = shedShare > minShedShare
	l.excessShare = min(shedShare, 1-l.intake.unpacedRate*loadPeriod.Seconds()/offeredBytes)
	l.resetCounts()
}

func (l *lane) resetCounts() { l.observedBytes, l.shedBytes = 0, 0 }
