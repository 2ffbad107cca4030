package sim

import (
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/verify/testsize"
)

func TestControlTrafficPerNodeIsBounded(t *testing.T) {
	testsize.SkipIfShort(t)
	skipUnderRace(t)
	t.Parallel()
	// The larger fleet is past the size from which dials and idle pings are paced.
	for _, nodeCount := range []int{12, 72} {
		report, err := RunScale(1, nodeCount)
		if err != nil || len(report.Violations) > 0 {
			t.Fatalf("RunScale = %v, %v", report, err)
		}
		if report.MaxOwned-report.MinOwned > 1 || report.Churn.MapCount == 0 {
			t.Errorf("expected a balanced map that changes during churn: %v", report)
		}
		if report.SettledAfter > 2*scalePhaseDuration {
			t.Errorf("SettledAfter = %v, expected at most %v: %v", report.SettledAfter, 2*scalePhaseDuration, report)
		}
		if count := report.Load.Traffic[new(wire.Placement).Type()].Messages; count > 0 {
			t.Errorf("placement messages under load = %d, expected 0: %v", count, report)
		}
	}
}

func TestRunScaleRejectsNodeCount(t *testing.T) {
	for _, nodeCount := range []int{-1, 5, MaxScaleNodes + 1} {
		if _, err := RunScale(1, nodeCount); err == nil {
			t.Errorf("RunScale accepted the node count %d", nodeCount)
		}
	}
}
