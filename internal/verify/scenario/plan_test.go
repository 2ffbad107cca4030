package scenario

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

var planNodes = []history.Node{{Name: "a", Region: "r0"}, {Name: "b", Region: "r1"}, {Name: "c", Region: "r1"}, {Name: "d", Region: "r2"}}

func TestShippedPlansAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../deploy/scale/plans/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("Glob = %v, %v, expected the plans", paths, err)
	}
	for _, path := range paths {
		plan, err := LoadPlan(path)
		if err == nil {
			_, err = plan.listFilters(time.Now(), planNodes)
		}
		if err != nil {
			t.Error(err)
		}
	}
}

func TestInvalidPlanNamesTheCause(t *testing.T) {
	const window = "[marks]\nend = 9\n[[windows]]\nfrom = 'start'\n"
	for content, expected := range map[string]string{
		"":                                                   "marks.end is 0",
		"duration = 3":                                       "unknown key duration",
		"[marks]\nend = 9\n[faults]\nkill = 'x'":             `a key of faults is "kill"`,
		window + "to = 'later'":                              `to is "later"`,
		window + "to = 'end+1s'":                             "to is 10s after the start",
		window + "to = 'end'\nkeys = 'hot'":                  "takes no families",
		window + "to = 'end'\nreplied_by = 'r9'":             `selector is "r9"`,
		window + "to = 'end'\nreplied_by = 'r1:x'":           `selector is "r1:x"`,
		window + "to = 'end'\ntargets = ['memory_use < 5%']": `measure is "memory_use"`,
	} {
		plan, err := parsePlan(layer{"plan.toml", []byte(content)})
		if err == nil {
			_, err = plan.listFilters(time.Now(), planNodes)
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q = %v, expected %q", content, err, expected)
		}
	}
}

const mergedPlan = `
marks = { end = 2 }
load = { read_rate = 100 }
[[windows]]
from = "start"
to = "end"
on = "r1:1"
targets = ["fresh >= 99%", "origin_reads == 3", "max_cpu <= 50%"]
`

// newPartResults returns two generators' results of mergedPlan, each with readCount reads of which the last is unsent.
func newPartResults(t *testing.T, start time.Time, readCount int) (parts []*PartResult) {
	plan, err := parsePlan(layer{"plan.toml", []byte(mergedPlan)})
	if err != nil {
		t.Fatal(err)
	}
	filters, _ := plan.listFilters(start, planNodes)
	for index := range 2 {
		h := history.NewSampled(planNodes, history.Sampling{Start: start, Filters: filters})
		for range readCount - 1 {
			h.Append(history.Operation{Region: history.RegionID(index), Outcome: history.OutcomeOK})
		}
		h.Append(history.Operation{Region: history.RegionID(index), Outcome: history.OutcomeUnsent})
		parts = append(parts, &PartResult{
			Format: partResultFormat, Index: index, PlanText: mergedPlan, Tallies: h.GetTallies(),
			PlanRun: PlanRun{Start: start, Nodes: planNodes, Generators: planNodes[:2], LoadScale: 1},
		})
	}
	millis := start.UnixMilli()
	parts[0].Audits = []checker.Audit{{Budget: 10, NowUnixMillis: millis + 5000, ReadsPerMillisecond: [][2]int64{{millis - 9, 5}, {millis + 9, 3}}}}
	return parts
}

func TestMergePartsJudgesAllGenerators(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for name, test := range map[string]struct {
		readCount   int
		busySeconds float64
		modify      func(parts []*PartResult)
		expected    string
	}{
		"passing":          {100, 1, nil, "PASS"},
		"unsent reads":     {99, 1, nil, "MISSED  fresh"},
		"busy node":        {100, 1.1, nil, "MISSED  max_cpu"},
		"load not offered": {100, 1, func(parts []*PartResult) { parts[0].LoadScale = 2 }, "MISSED  the planned load"},
		"wrong bytes":      {100, 1, func(parts []*PartResult) { parts[1].Replies.WrongCount = 1 }, "durability          VIOLATED"},
		"violation":        {100, 1, func(parts []*PartResult) { parts[1].Checked.Verdicts[checker.Strict].ViolationCount = 1 }, "1 promises violated"},
		"over the budget":  {100, 1, func(parts []*PartResult) { parts[0].Audits[0].Budget = 7 }, "budget              VIOLATED"},
		"unchecked keys":   {100, 1, func(parts []*PartResult) { parts[1].Failures = []string{"timeout"} }, "MISSED  every generator"},
		"missing result":   {100, 1, func(parts []*PartResult) { parts[1].Index = 0 }, "one from each of the 2"},
		"two runs":         {100, 1, func(parts []*PartResult) { parts[1].RunID = "other" }, "expected one run"},
	} {
		parts := newPartResults(t, start, test.readCount)
		if test.modify != nil {
			test.modify(parts)
		}
		samples := []CPUSample{{start.Add(-time.Second), 7}, {start.Add(-time.Millisecond), 7}, {start.Add(2 * time.Second), 7 + test.busySeconds}}
		report, err := MergeParts(parts, map[string][]CPUSample{"b": samples})
		var text string
		if err != nil {
			text = err.Error()
		} else if text = report.String(); report.IsPassed != (test.expected == "PASS") {
			t.Errorf("%s: passed = %v", name, report.IsPassed)
		}
		if !strings.Contains(text, test.expected) {
			t.Errorf("%s: result lacks %q:\n%s", name, test.expected, text)
		}
	}
}
