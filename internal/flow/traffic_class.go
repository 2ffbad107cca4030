package flow

import (
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
)

// A trafficClass is paced while it sheds more than minShedShare of its input.
const minShedShare = 1.0 / 8

// trafficClass is the part of a Shedder for home requests, or that for failover requests.
type trafficClass struct {
	// acceptedBytes is the accepted input since the start of the inputLimiter's period. It needs no lock.
	acceptedBytes atomic.Int64
	inputLimiter  inputLimiter

	// The counts describe the current loadPeriod.
	observedBytes, shedBytes int
	// isPaced and excessShare follow from the previous one.
	isPaced bool
	// excessShare is the part of the input that was shed, and that exceeds what was accepted before the pace began.
	excessShare float64
}

// shouldShedInput records input, and reports whether it is overdue or exceeds the pace.
func (l *trafficClass) shouldShedInput(now clock.Instant, in input, allowedDelay time.Duration, isOverdue bool) bool {
	l.inputLimiter.recordDelay(in.queueDelay, in.size)
	if now.Sub(l.inputLimiter.periodStart) >= inputPeriod {
		l.inputLimiter.endPeriod(now, l.isPaced, l.acceptedBytes.Swap(0), allowedDelay)
	}
	isShed := isOverdue || l.isPaced && !l.inputLimiter.takeTokens(now, in.class, in.size, allowedDelay)
	l.recordDecision(in.size, isShed)
	if !isShed {
		l.acceptedBytes.Add(int64(in.size))
	}
	return isShed
}

func (l *trafficClass) recordDecision(size int, isShed bool) {
	l.observedBytes += size
	if isShed {
		l.shedBytes += size
	}
}

func (l *trafficClass) endPeriod() {
	offeredBytes := float64(max(l.observedBytes, 1))
	shedShare := float64(l.shedBytes) / offeredBytes
	l.isPaced = shedShare > minShedShare
	l.excessShare = min(shedShare, 1-l.inputLimiter.unpacedRate*loadPeriod.Seconds()/offeredBytes)
	l.resetCounts()
}

func (l *trafficClass) resetCounts() { l.observedBytes, l.shedBytes = 0, 0 }
