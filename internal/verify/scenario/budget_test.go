package scenario

import (
	"testing"
	"time"
)

func TestWindowGetsTheMeanOfTheRequestedBudgets(t *testing.T) {
	schedule := budgetSchedule{{time.Unix(10, 0), 1100}, {time.Unix(20, 0), 100}}
	for _, test := range []struct {
		start, end int64
		expected   int
	}{{0, 10, 100}, {5, 15, 600}, {10, 20, 1100}, {19, 29, 200}, {20, 30, 100}, {0, 40, 350}} {
		if mean := schedule.computeMean(100, time.Unix(test.start, 0), time.Unix(test.end, 0)); mean != test.expected {
			t.Errorf("%+v: mean = %d", test, mean)
		}
	}
}
