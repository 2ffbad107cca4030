package router

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
)

// Each dispatcher in use costs a wake-up per round and per input, so a driver uses only as many as its load needs.
// One is the first, whose results need no forwarding. More are the others, which leaves the first its time for input.

const (
	// spreadPeriod covers several rounds.
	spreadPeriod = 5 * TickInterval
	// Dispatchers are in turns for 1/busyDivisor of the time at most, unless all are in use. Their callers then rarely wait.
	busyDivisor = 3
)

// CountDispatchers returns one for each processor and, if those are several, one for input.
func CountDispatchers(processorCount int) int {
	if processorCount == 1 {
		return 1
	}
	return processorCount + 1
}

// spread is the number of dispatchers that take new pages.
type spread struct {
	// width is at most 1 while only the first dispatcher does.
	width           atomic.Int64
	periodStartedAt atomic.Int64
}

// CountActiveExecutors returns the number of executors among which SelectExecutor selects.
func (d *Driver) CountActiveExecutors() int { return max(int(d.spread.width.Load()), 1) }

// SelectExecutor returns the executor for a new page. It prefers one that is not in a turn.
func (d *Driver) SelectExecutor() *Executor {
	width := d.CountActiveExecutors()
	if width == 1 {
		return d.Executors[0]
	}
	candidates, start := d.Executors[1:][:width], rand.IntN(width)
	for offset := range width {
		if e := candidates[(start+offset)%width]; !e.isInTurn.Load() {
			return e
		}
	}
	return candidates[start]
}

// recordTurn follows a turn of e that began at startedAt.
func (d *Driver) recordTurn(e *Executor, startedAt clock.Instant) {
	if len(d.Executors) == 1 {
		return
	}
	now := d.options.Now()
	e.busyTime.Add(int64(now.Sub(startedAt)))
	periodStartedAt := d.spread.periodStartedAt.Load()
	if elapsed := now.Sub(clock.Instant(periodStartedAt)); elapsed >= spreadPeriod && d.spread.periodStartedAt.CompareAndSwap(periodStartedAt, int64(now)) {
		d.updateSpread(elapsed)
	}
}

func (d *Driver) updateSpread(elapsed time.Duration) {
	var busyTime int64
	for _, e := range d.Executors {
		busyTime += e.busyTime.Swap(0)
	}
	d.spread.width.Store(min(busyTime*busyDivisor/int64(elapsed)+1, int64(len(d.Executors)-1)))
}
