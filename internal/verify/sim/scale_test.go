package sim

import (
	"testing"

	"example.com/lodestar/internal/wire"
)

func TestControlTrafficPerNodeIsBounded(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	// The larger fleet is past the size from which dials and idle pings are paced.
	for _, nodeCount := range []int{12, 90} {
		report, err := RunScale(1, nodeCount)
		if err != nil || len(report.Violations) > 0 {
			t.Fatalf("RunScale = %v, %v", report, err)
		}
		// Each STRICT read may add a head query, and they are less than a quarter of the reads.
		maxRate := 10 + scaleReadRate/4/float64(nodeCount)
		if rate := report.getRate(report.Load.Traffic[new(wire.HeadQuery).Type()].Messages); rate > maxRate {
			t.Errorf("head queries per node and second under load = %v, expected at most %v", rate, maxRate)
		}
		if report.MaxOwned-report.MinOwned > 1 || report.Churn.MapCount == 0 {
			t.Errorf("expected a balanced map that changes during churn: %v", report)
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
