package operate

import "time"

// progressTimer measures the time in which a scan has made no lasting progress.
// A repeated pass counts as progress unless it is lost too.
type progressTimer struct {
	restartCount   int
	last, furthest [4]uint64
	// advancedAt is when a count last rose, and furthestAt when one last passed its maximum.
	advancedAt, furthestAt time.Time
}

func newProgressTimer(now time.Time) *progressTimer {
	return &progressTimer{advancedAt: now, furthestAt: now}
}

// observeCounts records the counts of a round, and returns the time without progress.
func (t *progressTimer) observeCounts(now time.Time, counts warmCounts) time.Duration {
	// A node counts in its step and in all earlier ones, so each of these falls only when work is lost.
	done, saving, copying := uint64(counts.doneNodeCount), uint64(counts.savingNodeCount), uint64(counts.copyingNodeCount)
	current := [...]uint64{counts.RowCount, done, done + saving, done + saving + copying}
	hasLostWork := counts.RestartCount != t.restartCount
	for index, count := range current {
		hasLostWork = hasLostWork || count < t.last[index]
		if count > t.last[index] {
			t.advancedAt = now
		}
		if count > t.furthest[index] {
			t.furthest[index], t.furthestAt = count, now
		}
	}
	if hasLostWork {
		t.advancedAt = t.furthestAt
	}
	t.last, t.restartCount = current, counts.RestartCount
	return now.Sub(t.advancedAt)
}
