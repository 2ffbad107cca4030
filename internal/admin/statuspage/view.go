package statuspage

import (
	"fmt"
	"html/template"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/admin/status"
	"example.com/lodestar/internal/admin/statuspage/plot"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/security/pki"
)

const (
	// maxNamedNodes is the largest region whose cache nodes are drawn with their names.
	maxNamedNodes = 12
	// maxListedNames bounds the names in one row of the table of problems.
	maxListedNames = 3
	freshTarget    = 0.9999
)

// stateStyle shows a state by a symbol and a name, as well as by the color of its class.
type stateStyle struct {
	State        status.State
	Symbol, Name string
}

var stateStyles = []stateStyle{
	{status.StateReady, "✓", "ready"},
	{status.StateWarming, "↑", "warming"},
	{status.StateDraining, "↓", "draining"},
	{status.StateNotReady, "!", "not ready"},
	{status.StateUnreachable, "✕", "unreachable"},
}

func getStateStyle(state status.State) stateStyle {
	if index := slices.IndexFunc(stateStyles, func(style stateStyle) bool { return style.State == state }); index >= 0 {
		return stateStyles[index]
	}
	return stateStyle{status.StateNotReady, "?", string(state)}
}

// view is the input of page.html.tmpl.
type view struct {
	Headline, CollectedAt string
	HeadlineStyle         stateStyle
	Figures               []figure
	Legend                []stateStyle
	Regions               []regionView
	Selected              *tile
	SelectedFigures       []figure
	Problems              []problem
	Plots                 template.HTML
}

type figure struct {
	Name, Value, Note string
	IsAlarming        bool
}

type regionView struct {
	Name, StateCounts string
	Figures           []figure
	Nodes, Servers    []tile
	IsCompact         bool
}

type tile struct {
	Name, Note string
	Style      stateStyle
	IsSelected bool
}

// problem is the processes of one region that are in one state other than ready.
type problem struct {
	Region, Reason string
	Style          stateStyle
	Names          []string
	UnlistedCount  int
}

func buildView(r *recording, selectedName string) *view {
	fleet := r.fleet
	v := &view{
		CollectedAt: time.UnixMilli(fleet.CollectedUnixMS).UTC().Format("15:04:05 UTC"),
		Legend:      stateStyles, Plots: plot.RenderSVG(r.buildTimeline()),
	}
	counts, seconds := r.countRecentReads()
	v.Figures = listFleetFigures(fleet, counts, seconds)
	v.Headline, v.HeadlineStyle = describeFleet(fleet)

	regions := map[string]*regionView{}
	for _, region := range fleet.Regions {
		regions[region.Name] = newRegionView(region, counts[region.Name], seconds)
	}
	for _, process := range fleet.Processes {
		if regions[process.Region] == nil {
			regions[process.Region] = &regionView{Name: process.Region, StateCounts: "no cache nodes"}
		}
		region, next := regions[process.Region], newTile(&process, selectedName)
		if process.Role == pki.RoleCache {
			region.Nodes = append(region.Nodes, next)
		} else {
			region.Servers = append(region.Servers, next)
		}
		if next.IsSelected {
			v.Selected, v.SelectedFigures = &next, listProcessFigures(&process)
		}
		if process.State != status.StateReady {
			v.addProblem(&process)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(regions)) {
		v.Regions = append(v.Regions, *regions[name])
	}
	return v
}

func describeFleet(fleet *status.Fleet) (string, stateStyle) {
	if origin := fleet.GetOrigin(); origin != nil && origin.RejectedTotal > 0 {
		return fmt.Sprintf("Budget violated: the origin has rejected %s reads", formatCount(origin.RejectedTotal)), getStateStyle(status.StateUnreachable)
	}
	stateCounts := map[status.State]int{}
	for _, process := range fleet.Processes {
		stateCounts[process.State]++
	}
	worst := stateStyles[0]
	for _, style := range stateStyles {
		if stateCounts[style.State] > 0 {
			worst = style
		}
	}
	switch {
	case worst.State == status.StateReady && len(fleet.Regions) == 0:
		return "No cache node has joined", getStateStyle(status.StateNotReady)
	case stateCounts[status.StateReady] == len(fleet.Processes):
		return fmt.Sprintf("All %d processes are ready", len(fleet.Processes)), worst
	default:
		return fmt.Sprintf("%d processes: %s", len(fleet.Processes), formatStateCounts(stateCounts)), worst
	}
}

func formatStateCounts(counts map[status.State]int) string {
	var parts []string
	for _, style := range stateStyles {
		if count := counts[style.State]; count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", count, style.Name))
		}
	}
	return strings.Join(parts, ", ")
}

func listFleetFigures(fleet *status.Fleet, regionCounts map[string]plot.ReadCounts, seconds float64) []figure {
	var counts plot.ReadCounts
	var oldestProof *float64
	for _, region := range fleet.Regions {
		counts = counts.Add(regionCounts[region.Name])
		if age := region.MaxProofAgeSeconds; age != nil && (oldestProof == nil || *age > *oldestProof) {
			oldestProof = age
		}
	}
	originReads := figure{Name: "Origin reads/s", Value: noValue, Note: "origin unreachable", IsAlarming: true}
	if origin := fleet.GetOrigin(); origin != nil {
		originReads.Value, originReads.Note = formatCount(origin.ReadsLastSecond), "budget "+formatCount(origin.Budget)
		originReads.IsAlarming = origin.ReadsLastSecond*10 >= int64(origin.Budget)*9
	}
	figures := listReadFigures(counts, seconds)
	figures[0].Note, figures[1].Note, figures[2].Note = "target 99.99%", "from a node's own memory", "at reachable nodes"
	proof := newProofFigure(oldestProof)
	proof.Name, proof.Note = "Oldest proof", fmt.Sprintf("fresh below %g s", freshness.Bound.Seconds())
	return append(figures, originReads, proof)
}

func listReadFigures(counts plot.ReadCounts, seconds float64) []figure {
	rate := noValue
	if seconds > 0 {
		rate = formatCount(int64(float64(counts.Total) / seconds))
	}
	return []figure{
		{Name: "Fresh", Value: formatShare(counts.Fresh, counts.Total), IsAlarming: float64(counts.Fresh) < freshTarget*float64(counts.Total)},
		{Name: "Local", Value: formatShare(counts.Local, counts.Total)},
		{Name: "Reads/s", Value: rate},
	}
}

func newProofFigure(ageSeconds *float64) figure {
	return figure{Name: "Proof age", Value: formatSeconds(ageSeconds), IsAlarming: ageSeconds != nil && *ageSeconds >= freshness.Bound.Seconds()}
}

func newRegionView(region status.Region, counts plot.ReadCounts, seconds float64) *regionView {
	warmth := newWarmFigure(region.WarmFraction, region.MaxWarmRemainingSeconds)
	if region.NodeStates[status.StateUnreachable] == region.NodeCount {
		warmth.Value = noValue
	}
	return &regionView{
		Name: region.Name, StateCounts: formatStateCounts(region.NodeStates), IsCompact: region.NodeCount > maxNamedNodes,
		Figures: append(listReadFigures(counts, seconds), newProofFigure(region.MaxProofAgeSeconds), warmth),
	}
}

func newWarmFigure(fraction float64, remainingSeconds *float64) figure {
	warmth := figure{Name: "Warm", Value: formatPercent(fraction)}
	if remainingSeconds != nil {
		warmth.Note = formatDuration(*remainingSeconds) + " left"
	}
	return warmth
}

func newTile(process *status.Process, selectedName string) tile {
	t := tile{Name: process.Name, Style: getStateStyle(process.State), IsSelected: process.Name == selectedName}
	if process.Log != nil && process.Log.IsLeader {
		t.Note = "leader"
	} else if process.Cache != nil && process.State == status.StateWarming {
		t.Note = formatPercent(process.Cache.WarmFraction)
	}
	return t
}

func (v *view) addProblem(process *status.Process) {
	style := getStateStyle(process.State)
	index := slices.IndexFunc(v.Problems, func(p problem) bool { return p.Region == process.Region && p.Style == style })
	if index < 0 {
		index = len(v.Problems)
		v.Problems = append(v.Problems, problem{Region: process.Region, Style: style, Reason: process.Reason})
	}
	if p := &v.Problems[index]; len(p.Names) < maxListedNames {
		p.Names = append(p.Names, process.Name)
	} else {
		p.UnlistedCount++
	}
}
