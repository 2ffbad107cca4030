package scanner

import (
	"testing"

	"example.com/lodestar/internal/clock"
)

func TestPagePermitsCoverTheOverhead(t *testing.T) {
	for _, test := range []struct {
		size                                        PageSize
		budget, expectedMinCount, expectedFullCount int
	}{
		{PageSize{MaxRowCount: 4096}, 1, 1, 4096},
		{PageSize{MaxRowCount: 4096, RowsPerSecond: 200}, 1000, 1, 20},
		{PageSize{MaxRowCount: 4096, Overhead: 63}, 40_000, 504, 4159},
		{PageSize{MaxRowCount: 4096, Overhead: 15}, 1000, 100, 4111},
		{PageSize{MaxRowCount: 4096, Overhead: 63}, 1000, 126, 4159},
		{PageSize{MaxRowCount: 4096, Overhead: 499}, 1000, 500, 4595},
		{PageSize{MaxRowCount: 2, Overhead: 63}, 40_000, 65, 65},
		{PageSize{MaxRowCount: 4096, Overhead: 63, RowsPerSecond: 200}, 40_000, 263, 263},
	} {
		if minCount, fullCount := test.size.countPermits(test.budget); minCount != test.expectedMinCount || fullCount != test.expectedFullCount {
			t.Errorf("%+v gives from %d to %d permits", test, minCount, fullCount)
		}
		if err := CheckOverhead(test.size.Overhead, test.budget); err != nil {
			t.Errorf("%+v gives the error %v, expected none", test, err)
		}
	}
}

// scarcePermits lends only what the test adds to availableCount.
type scarcePermits struct{ availableCount int }

func (*scarcePermits) GetBudget() int          { return 1000 }
func (*scarcePermits) AcquirePermits(_, _ int) {}

func (p *scarcePermits) UsePermits(minCount, maxCount int) (usedCount int, returnPermits func()) {
	if p.availableCount >= minCount {
		usedCount = min(p.availableCount, maxCount)
	}
	p.availableCount -= usedCount
	return usedCount, func() {}
}

func TestLimitersShareScarcePermitsWhateverTheirOverheads(t *testing.T) {
	const stepCount, tolerance = 2000, 200
	permits := new(scarcePermits)
	s := New(nil, Options{Permits: permits})
	limiters, sizes := []*Limiter{s.NewLimiter(), s.NewLimiter()}, []PageSize{{MaxRowCount: 4096}, {MaxRowCount: 4096, Overhead: 63}}
	var now clock.Instant
	takePermits := func(limiterCount int) (counts [2]int) {
		for range stepCount {
			now = now.Add(tickInterval)
			permits.availableCount++
			for index, limiter := range limiters[:limiterCount] {
				count, _ := limiter.TakePermits(now, sizes[index])
				counts[index] += count
			}
		}
		return counts
	}
	// Neither the time without the second limiter, nor its last refusal, may count for it afterwards.
	for range 2 {
		if counts := takePermits(1); counts[0] < stepCount-tolerance {
			t.Errorf("one limiter took %d permits, expected about %d", counts[0], stepCount)
		}
		if counts := takePermits(2); min(counts[0], counts[1]) < stepCount/2-tolerance {
			t.Errorf("two limiters took %v permits, expected about %d each", counts, stepCount/2)
		}
	}
}
