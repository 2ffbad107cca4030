package report

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/admin/statuspage/plot"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

func TestTimelineCountsEachSecond(t *testing.T) {
	operations := history.New([]history.Node{{Name: "a", Region: "r0"}})
	from := operations.Start().Add(time.Second)
	addRead := func(scheduled, latency time.Duration, source history.Source) {
		operations.Append(history.Operation{Scheduled: time.Second + scheduled, Received: time.Second + scheduled + latency, Node: 1, Outcome: history.OutcomeOK, Source: source})
	}
	addRead(-time.Millisecond, 0, history.SourceLocal)
	addRead(999*time.Millisecond, 0, history.SourceLocal)
	addRead(time.Second, 0, history.SourceOrigin)
	addRead(time.Second, time.Second, history.SourceLocal)
	audits := checker.NewAuditCollector()
	audits.AddAudit(checker.Audit{
		Budget: 50, BudgetChanges: [][2]int64{{0, 80}, {8500, 50}}, NowUnixMillis: 9000, ReadsPerMillisecond: [][2]int64{{7500, 3}, {8500, 4}},
	}, from.Add(2*time.Second), from.Add(2*time.Second))

	expected := []plot.Sample{
		{Seconds: 0.5, Regions: map[string]plot.ReadCounts{"r0": {Total: 1, Fresh: 1, Local: 1}}, OriginReads: 3, OriginBudget: 80},
		{Seconds: 1.5, Regions: map[string]plot.ReadCounts{"r0": {Total: 2, Fresh: 1}}, OriginReads: 4, OriginBudget: 50},
	}
	timeline, to := &plot.Timeline{Regions: operations.Regions()}, from.Add(2500*time.Millisecond)
	var scores []history.Score
	for _, region := range timeline.Regions {
		scores = append(scores, operations.Score(history.Filter{From: from, To: to, Regions: []string{region}}))
	}
	AddSamples(timeline, scores, audits, from, to)
	if samples := timeline.Samples; !reflect.DeepEqual(samples, expected) {
		t.Fatalf("samples are %+v, expected %+v", samples, expected)
	}
}

func TestFileIsSelfContainedAndKeepsTextAsText(t *testing.T) {
	const text = "<script>"
	timeline := &plot.Timeline{Regions: []string{text}, Samples: []plot.Sample{{}, {Seconds: 9}}, Events: []plot.Event{{Seconds: 5, Label: text}}}
	path := filepath.Join(t.TempDir(), "report.html")
	if err := WriteFile(path, Document{Title: text, Subtitle: text, Timeline: timeline, Text: text}); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(string(content), string(plot.RenderSVG(timeline))) || regexp.MustCompile(`<script|src=|href=|url\(`).Match(content) {
		t.Fatalf("expected the plots, and no script or reference:\n%s", content)
	}
}
