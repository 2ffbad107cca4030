package plot

import (
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestLinesFollowTheSamples(t *testing.T) {
	newSample := func(seconds float64, counts ReadCounts, originReads, budget int64) Sample {
		return Sample{Seconds: seconds, Regions: map[string]ReadCounts{"r0": counts}, OriginReads: originReads, OriginBudget: budget}
	}
	f := layOutFigure(wideWidth, &Timeline{Regions: []string{"r0"}, Samples: []Sample{
		newSample(0, ReadCounts{1000, 1000, 1000}, 0, 400),
		newSample(1, ReadCounts{1000, 990, 500}, 200, 400),
		newSample(2, ReadCounts{}, 0, 0),
		newSample(4, ReadCounts{1000, 0, 0}, 400, 400),
	}})
	for _, test := range []struct {
		panelIndex, lineIndex int
		expectedTicks         [3]string
	}{{0, 0, [3]string{"100%", "99%", "0%"}}, {1, 0, [3]string{"100%", "50%", "0%"}}, {2, 0, [3]string{"400", "400", "400"}}, {2, 1, [3]string{"0", "200", "400"}}} {
		p := f.Panels[test.panelIndex]
		var y [3]float64
		for index, label := range test.expectedTicks {
			y[index] = p.Ticks[slices.IndexFunc(p.Ticks, func(t tick) bool { return t.Label == label })].Position
		}
		expected := fmt.Sprintf("M80 %gh0L354 %gM1176 %gh0", y[0], y[1], y[2])
		if actual := p.Lines[test.lineIndex]; actual.Path != expected {
			t.Errorf("%s, %s: path is %s, expected %s", p.Title, actual.Name, actual.Path, expected)
		}
	}
}

func TestClientReadsAreARate(t *testing.T) {
	p := layOutFigure(wideWidth, &Timeline{Regions: []string{"r0"}, Samples: []Sample{
		{Seconds: 0, DurationSeconds: 2, Regions: map[string]ReadCounts{"r0": {Total: 800}}},
		{Seconds: 1, Regions: map[string]ReadCounts{}},
	}}).Panels[3]
	top := p.Ticks[len(p.Ticks)-1]
	if expected := fmt.Sprintf("M80 %gh0L1176 %g", top.Position, p.Ticks[0].Position); top.Label != "400" || p.Lines[0].Path != expected {
		t.Fatalf("path is %s on a scale to %s, expected %s on a scale to 400", p.Lines[0].Path, top.Label, expected)
	}
}

func TestOneFailedReadIsVisible(t *testing.T) {
	if gap := (scaleToNines(1) - scaleToNines(1-1e-9)) * panelHeight; gap < regionStyles[0].Width {
		t.Fatalf("the line is %v units below 100%%, expected at least its width", gap)
	}
}

func TestEventLabelsNeitherOverlapNorLeaveTheFigure(t *testing.T) {
	timeline := &Timeline{Samples: []Sample{{Seconds: 0}, {Seconds: 60}}}
	for index := range 122 {
		timeline.Events = append(timeline.Events, Event{float64(index) / 2, strings.Repeat("kill ", 1+index%20)})
	}
	markers := layOutFigure(wideWidth, timeline).Markers
	if len(markers) != 121 {
		t.Fatalf("%d markers, expected the 121 events within the samples", len(markers))
	}
	rowEnds := map[float64]float64{}
	for _, m := range slices.DeleteFunc(markers, func(m marker) bool { return m.Label == "" }) {
		_, width := shortenLabel(m.Label)
		if m.LabelX < rowEnds[m.Y] || m.LabelX+width > wideWidth {
			t.Errorf("label of %+v starts before %v or ends after %d", m, rowEnds[m.Y], wideWidth)
		}
		rowEnds[m.Y] = m.LabelX + width
	}
	if len(rowEnds) != maxEventRows {
		t.Errorf("labels use %d rows, expected %d", len(rowEnds), maxEventRows)
	}
}

func TestSVGIsWellFormedAndKeepsNamesAsText(t *testing.T) {
	const name = `</title><script>"&'`
	for _, samples := range [][]Sample{nil, {{}}, {{Regions: map[string]ReadCounts{name: {1, 1, 1}}}, {Seconds: 1}}} {
		svg := string(RenderSVG(&Timeline{Regions: []string{name}, Samples: samples, Events: []Event{{0, name}}}))
		var parsed struct {
			Texts []string `xml:"g>g>text"`
		}
		if err := xml.Unmarshal([]byte(svg), &parsed); err != nil || !slices.Contains(parsed.Texts, name) {
			t.Errorf("legend is %q with error %v, expected %q", parsed.Texts, err, name)
		}
		for _, forbidden := range []string{"<script", "NaN", "Inf", "ZgotmplZ"} {
			if strings.Contains(svg, forbidden) {
				t.Errorf("SVG contains %s:\n%s", forbidden, svg)
			}
		}
	}
}
