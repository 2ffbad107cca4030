package plot

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// Dimensions, in SVG user units.
const (
	wideWidth   = 1200
	narrowWidth = 400
	plotLeft    = 80
	rightMargin = 24
	// minTickSpacing is that of the time axis.
	minTickSpacing = 70
	panelHeight    = 90
	titleHeight    = 38
	axisHeight     = 26
	legendHeight   = 22
	eventHeight    = 16
	// characterWidth is an upper estimate for the labels' font.
	characterWidth = 7
)

const (
	maxEventRows       = 3
	maxLabelCharacters = 44
	// maxNines is the top of the fresh share's scale, which stands for 100%.
	maxNines = 5
)

// regionStyles differ in dashes and width as well as color, so that lines which
// coincide all stay visible. The colors are Okabe and Ito's.
var regionStyles = []stroke{
	{"#56b4e9", "none", 7}, {"#d55e00", "none", 3}, {"#1f2933", "4 12", 1.6},
	{"#009e73", "9 5", 2.2}, {"#cc79a7", "9 4 2 4", 2.2}, {"#e69f00", "16 6", 2.2},
}

var originStyle, budgetStyle = stroke{"#0072b2", "none", 2.2}, stroke{"#b42318", "7 4", 1.6}

// figure is a timeline in SVG coordinates.
type figure struct {
	Width, Height, Left, Right, Bottom float64
	Legend                             []legendEntry
	Panels                             []panel
	TimeTicks                          []tick
	Markers                            []marker

	fromSeconds, toSeconds float64
}

type stroke struct {
	Color, Dashes string
	Width         float64
}

type legendEntry struct {
	X, Y   float64
	Label  string
	Stroke stroke
}

type panel struct {
	Title, Note string
	Top         float64
	Ticks       []tick
	Lines       []line
}

type tick struct {
	Position float64
	Label    string
}

type line struct {
	Name, Path string
	Stroke     stroke
}

// marker is an event. Its Label is empty if there is no room for it.
type marker struct {
	X, Y, LabelX       float64
	Label, Description string
}

func layOutFigure(width float64, timeline *Timeline) *figure {
	f := &figure{Width: width, Left: plotLeft, Right: width - rightMargin, toSeconds: 1}
	if samples := timeline.Samples; len(samples) > 0 {
		f.toSeconds = math.Ceil(samples[len(samples)-1].Seconds)
		f.fromSeconds = min(math.Floor(samples[0].Seconds), f.toSeconds-1)
	}
	f.layOutLegend(timeline.Regions)
	f.layOutMarkers(timeline.Events)
	f.addSharePanel(timeline, "Fresh share", "logarithmic scale",
		[]float64{0, 0.9, 0.99, 0.999, 0.9999, 1}, scaleToNines, func(c ReadCounts) int64 { return c.Fresh })
	f.addSharePanel(timeline, "Local share", "from a node's own memory",
		[]float64{0, 0.25, 0.5, 0.75, 1}, func(share float64) float64 { return share }, func(c ReadCounts) int64 { return c.Local })
	f.addOriginPanel(timeline)
	f.addLoadPanel(timeline)
	f.layOutTimeAxis()
	return f
}

func (f *figure) getX(seconds float64) float64 {
	return roundCoordinate(plotLeft + (seconds-f.fromSeconds)/(f.toSeconds-f.fromSeconds)*(f.Right-plotLeft))
}

// getY converts a fraction of the panel's height.
func (p *panel) getY(fraction float64) float64 {
	return roundCoordinate(p.Top + (1-fraction)*panelHeight)
}

func roundCoordinate(value float64) float64 { return math.Round(value*10) / 10 }

func scaleToNines(share float64) float64 {
	if share >= 1 {
		return 1
	}
	// Any failed read keeps the line visibly below 100%.
	return min(-math.Log10(1-share), maxNines-0.5) / maxNines
}

// shortenLabel returns text within maxLabelCharacters, and its width.
func shortenLabel(text string) (string, float64) {
	characters := []rune(text)
	if len(characters) > maxLabelCharacters {
		characters = append(characters[:maxLabelCharacters-1], '…')
	}
	return string(characters), float64(len(characters) * characterWidth)
}

func (f *figure) layOutLegend(regions []string) {
	const sampleWidth = 56
	x := float64(plotLeft)
	f.Bottom = legendHeight
	for index, region := range regions {
		label, width := shortenLabel(region)
		if x+sampleWidth+width > f.Width {
			x, f.Bottom = plotLeft, f.Bottom+legendHeight
		}
		f.Legend = append(f.Legend, legendEntry{x, f.Bottom - legendHeight/2, label, regionStyles[index%len(regionStyles)]})
		x += sampleWidth + width
	}
}

// layOutMarkers puts each label in the first row in which it overlaps no other.
func (f *figure) layOutMarkers(events []Event) {
	const padding = 5
	var rowEnds [maxEventRows]float64
	rowCount := 1
	for _, event := range events {
		if event.Seconds < f.fromSeconds || event.Seconds > f.toSeconds {
			continue
		}
		label, width := shortenLabel(event.Label)
		m := marker{X: f.getX(event.Seconds), Y: f.Bottom + maxEventRows*eventHeight, Description: event.Label}
		m.LabelX = min(m.X+padding, f.Width-width)
		for row := range rowEnds {
			if rowEnds[row] < m.LabelX-padding {
				m.Label, m.Y = label, f.Bottom+float64(row*eventHeight)
				rowEnds[row], rowCount = m.LabelX+width, max(rowCount, row+1)
				break
			}
		}
		f.Markers = append(f.Markers, m)
	}
	f.Bottom += float64(rowCount * eventHeight)
}

func (f *figure) addPanel(title, note string) *panel {
	f.Panels = append(f.Panels, panel{Title: title, Note: note, Top: f.Bottom + titleHeight})
	f.Bottom += titleHeight + panelHeight
	return &f.Panels[len(f.Panels)-1]
}

// buildPath joins the samples that have a fraction. A lone sample becomes a dot.
func (f *figure) buildPath(p *panel, samples []Sample, getFraction func(*Sample) (float64, bool)) string {
	var path strings.Builder
	format := "M%g %gh0"
	for index := range samples {
		fraction, exists := getFraction(&samples[index])
		if !exists {
			format = "M%g %gh0"
			continue
		}
		fmt.Fprintf(&path, format, f.getX(samples[index].Seconds), p.getY(fraction))
		format = "L%g %g"
	}
	return path.String()
}

func (f *figure) addSharePanel(timeline *Timeline, title, note string, tickShares []float64, scale func(float64) float64, getPart func(ReadCounts) int64) {
	p := f.addPanel(title, note)
	for _, share := range tickShares {
		p.Ticks = append(p.Ticks, tick{p.getY(scale(share)), fmt.Sprintf("%.4g%%", share*100)})
	}
	for index, region := range timeline.Regions {
		path := f.buildPath(p, timeline.Samples, func(sample *Sample) (float64, bool) {
			counts := sample.Regions[region]
			return scale(float64(getPart(counts)) / float64(counts.Total)), counts.Total > 0
		})
		p.Lines = append(p.Lines, line{region, path, f.Legend[index].Stroke})
	}
}

func (f *figure) addOriginPanel(timeline *Timeline) {
	var peakReads, peakBudget int64
	for _, sample := range timeline.Samples {
		peakReads, peakBudget = max(peakReads, sample.OriginReads), max(peakBudget, sample.OriginBudget)
	}
	p := f.addPanel("Origin reads/s", "peak "+humanize.Comma(peakReads)+"; budget dashed")
	top := p.addCountTicks(float64(max(peakReads, peakBudget)))
	addLine := func(name string, style stroke, getValue func(*Sample) int64) {
		p.Lines = append(p.Lines, line{name, f.buildPath(p, timeline.Samples, func(sample *Sample) (float64, bool) {
			return float64(getValue(sample)) / top, sample.OriginBudget > 0
		}), style})
	}
	addLine("budget", budgetStyle, func(sample *Sample) int64 { return sample.OriginBudget })
	addLine("origin reads", originStyle, func(sample *Sample) int64 { return sample.OriginReads })
}

// addLoadPanel shows what the shares cannot: clients that move between regions.
func (f *figure) addLoadPanel(timeline *Timeline) {
	getRate := func(sample *Sample, region string) float64 {
		return float64(sample.Regions[region].Total) / cmp.Or(sample.DurationSeconds, 1)
	}
	var peakRate float64
	for index := range timeline.Samples {
		for _, region := range timeline.Regions {
			peakRate = max(peakRate, getRate(&timeline.Samples[index], region))
		}
	}
	p := f.addPanel("Client reads/s", "")
	top := p.addCountTicks(peakRate)
	for index, region := range timeline.Regions {
		path := f.buildPath(p, timeline.Samples, func(sample *Sample) (float64, bool) { return getRate(sample, region) / top, sample.Regions != nil })
		p.Lines = append(p.Lines, line{region, path, f.Legend[index].Stroke})
	}
}

// addCountTicks adds a linear scale that includes peak, and returns its top.
func (p *panel) addCountTicks(peak float64) float64 {
	step := findTickStep(peak, 4)
	top := max(math.Ceil(peak/step), 1) * step
	for value := 0.0; value <= top; value += step {
		p.Ticks = append(p.Ticks, tick{p.getY(value / top), humanize.Comma(int64(value))})
	}
	return top
}

// layOutTimeAxis labels the end "now" if the timeline counts up to 0.
func (f *figure) layOutTimeAxis() {
	step := findTickStep(f.toSeconds-f.fromSeconds, min((f.Right-f.Left)/minTickSpacing, 12))
	for index := int(math.Ceil(f.fromSeconds / step)); float64(index)*step <= f.toSeconds; index++ {
		seconds := float64(index) * step
		label := fmt.Sprintf("%.0f s", seconds)
		if index == 0 && f.toSeconds == 0 {
			label = "now"
		}
		f.TimeTicks = append(f.TimeTicks, tick{f.getX(seconds), label})
	}
	f.Height = f.Bottom + axisHeight
}

// findTickStep returns the least of 1, 2, 5, 10, 20, ... that divides span into at most maxCount steps.
func findTickStep(span, maxCount float64) float64 {
	for magnitude := 1.0; ; magnitude *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if span <= factor*magnitude*maxCount {
				return factor * magnitude
			}
		}
	}
}
