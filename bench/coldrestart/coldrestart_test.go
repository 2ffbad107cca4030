package coldrestart

import (
	"testing"

	"example.com/lodestar/internal/verify/scenario"
	"example.com/lodestar/internal/verify/scoring"
)

func TestSearchReportsOnlyAPassedRate(t *testing.T) {
	for capacity, expectedRate := range map[float64]float64{1: 0, 100: 64, 300: 256, 1e6: 32768} {
		best, err := searchHighestRate(1, 65536, 4, func(readRate float64) (*trial, error) {
			return &trial{readRate: readRate, fleet: scoring.WindowResult{Targets: []scoring.TargetResult{{IsMet: readRate <= capacity}}}}, nil
		})
		if best == nil {
			best = new(trial)
		}
		if err != nil || best.readRate != expectedRate {
			t.Errorf("rate = %v, %v at a capacity of %v, expected %v", best.readRate, err, capacity, expectedRate)
		}
	}
}

func TestScenarioHasTheAssumedRate(t *testing.T) {
	loaded, err := scenario.Load("./scenario.toml", scenario.SizeFull)
	if err != nil {
		t.Fatal(err)
	}
	if loaded.Load.ReadRate != unscaledReadRate || loaded.Fleet.Regions != regionCount {
		t.Errorf("read rate = %v in %d regions, expected %d in %d", loaded.Load.ReadRate, loaded.Fleet.Regions, unscaledReadRate, regionCount)
	}
}
