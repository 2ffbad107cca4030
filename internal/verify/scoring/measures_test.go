package scoring

import (
	"testing"
	"time"

	"example.com/lodestar/internal/verify/history"
)

// newRecordedWindow returns seconds 2 to 6 of a run with 1,000 reads per second,
// whose fault at second 2 refuses every tenth read for one second.
func newRecordedWindow() *Window {
	recorded := history.New([]history.Node{{Name: "node", Region: "r0"}})
	getTime := func(second int) time.Time { return recorded.Start().Add(time.Duration(second) * time.Second) }
	for index := range 6000 {
		scheduled := time.Duration(index) * time.Millisecond
		operation := history.Operation{
			Scheduled: scheduled, Received: scheduled, Key: history.NewKey(0, uint64(index%20)), Node: 1,
			Outcome: history.OutcomeOK, Source: history.SourceOrigin,
		}
		if index/1000 == 2 && index%10 == 9 {
			operation.Outcome = history.OutcomeRefused
		}
		recorded.Append(operation)
	}
	newSample := func(second, pid int, value float64) Sample {
		return Sample{getTime(second), pid, map[string]float64{"events_total": value, CPUSeries: value}}
	}
	window := &Window{
		History: recorded, Start: getTime(0), FaultAt: getTime(2), OriginBudget: 100, OriginReads: 40, PeakRate: 2000,
		Filter: history.Filter{From: getTime(2), To: getTime(6)},
		Processes: []Process{
			{Name: "restarted", Samples: []Sample{newSample(0, 1, 5), newSample(1, 1, 50), newSample(3, 1, 52), newSample(5, 2, 4), newSample(6, 2, 4), newSample(7, 2, 99)}},
			{Name: "steady", Samples: []Sample{newSample(1, 3, 0), newSample(5, 3, 2)}},
			{Name: "idle", Samples: []Sample{newSample(1, 4, 0), newSample(5, 4, 1)}, KernelSamples: []Sample{{getTime(3), 4, map[string]float64{MemorySeries: 110}}}},
		},
	}
	for index := range window.Processes {
		window.Processes[index].MemoryLimitBytes = 100
	}
	window.Score = recorded.Score(window.Filter)
	return window
}

func TestTargetsMeasureTheRecord(t *testing.T) {
	window := newRecordedWindow()
	for _, test := range []struct {
		target, expectedMeasured string
		expectedMet              bool
	}{
		{"fresh >= 97.5%", "97.5000%", true},
		{"fresh > 97.5%", "97.5000%", false},
		{"refused == 0%", "2.5000%", false},
		{"count(refused) == 100", "100", true},
		{"worst_second(fresh) >= 99%", "90.0000%", false},
		{"time_to(fresh, 100%) <= 1s", "1s", true},
		{"time_to(local, 99%) <= 1h", "not reached", false},
		{"decline(fresh) <= 1%", "2.5000%", false},
		{"acknowledged <= 100%", "no such operation was offered", false},
		{"whole_pages >= 0%", "no page was offered", false},
		{"fresh_replies == 0", "3900", false},
		{"origin_reads == 40", "40", true},
		{"origin_use < 10%", "10.0000%", false},
		{"origin_reads_per_key <= 1", "2", false},
		{"miss_use >= 90%", "5.0000%", false},
		{"increase(events_total) == 9", "9", true},
		{"increase(evnets_total) == 0", "restarted has no metric evnets_total", false},
		{"max(events_total) < 53", "52", true},
		{"goodput >= 90%", "48.7500%", false},
		{"fresh_or_shed == 100%", "100.0000%", true},
		{"memory_use <= 100%", "110.0000%", false},
		{"cpu_over_median <= 2", "3", false},
	} {
		var target Target
		if err := target.UnmarshalText([]byte(test.target)); err != nil {
			t.Fatal(err)
		}
		if result := target.Evaluate(window); result.Measured != test.expectedMeasured || result.IsMet != test.expectedMet {
			t.Errorf("%s: measured %q, met %v; expected %q, %v", test.target, result.Measured, result.IsMet, test.expectedMeasured, test.expectedMet)
		}
	}
}

func TestReportCountsEveryKindOfFailure(t *testing.T) {
	report := Report{
		Windows:     []WindowResult{{Targets: []TargetResult{{IsMet: true}, {}}}},
		FinalChecks: []TargetResult{{}},
		Promises:    []PromiseResult{{Holds: true}, {}},
	}
	if violatedCount, missedCount := report.countFailures(); violatedCount != 1 || missedCount != 2 {
		t.Fatalf("countFailures() = %d, %d; expected 1, 2", violatedCount, missedCount)
	}
}
