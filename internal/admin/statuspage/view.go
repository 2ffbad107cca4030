package statuspage

import (
	"fmt"
	"html/template"
	"maps"
	"slices"
	"time"

	"example.com/lodestar/internal/admin/statuspage/plot"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

const (
	// maxNamedNodes is the largest region whose cache nodes are drawn with their names.
	maxNamedNodes = 12
	// maxListedNames bounds the names in one row of the table of problems.
	maxListedNames = 3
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

// healthStyles reuse the colors of states.
var healthStyles = map[status.Health]stateStyle{
	status.HealthGood:     {status.StateReady, "✓", "OK"},
	status.HealthImpaired: {status.StateWarming, "!", "impaired"},
	status.HealthFailing:  {status.StateUnreachable, "✕", "failing"},
}

func getStateStyle(state status.State) stateStyle {
	if index := slices.IndexFunc(stateStyles, func(style stateStyle) bool { return style.State == state }); index >= 0 {
		return stateStyles[index]
	}
	return stateStyle{status.StateNotReady, "?", string(state)}
}

// view is the input of page.html.tmpl.
type view struct {
	CollectedAt   string
	Headline      *status.Headline
	HeadlineStyle stateStyle
	Figures       []figure
	Legend        []stateStyle
	Regions       []regionView
	// Shards is empty in a fleet of one shard.
	Shards          []shardView
	Selected        *tile
	SelectedFigures []figure
	Problems        []problem
	Families        []familyView
	// HotKeysNote says why HotKeys is empty.
	HotKeys                []hotKeyView
	HotKeysNote            string
	WidePlots, NarrowPlots template.HTML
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

// problem is the processes of one region and role that are in one state other than ready.
type problem struct {
	Region, Reason string
	Role           pki.Role
	Style          stateStyle
	Names          []string
	UnlistedCount  int
}

func buildView(r *recording, selectedName string) *view {
	fleet, traffic, timeline := r.fleet, r.countRecentTraffic(), r.buildTimeline()
	v := &view{
		CollectedAt: time.UnixMilli(fleet.CollectedUnixMS).UTC().Format("15:04:05 UTC"),
		Legend:      stateStyles, WidePlots: plot.RenderSVG(timeline), NarrowPlots: plot.RenderNarrowSVG(timeline),
		Headline: status.BuildHeadline(fleet, traffic), Figures: listFleetFigures(fleet, traffic), Families: listFamilyViews(traffic),
	}
	v.HeadlineStyle = healthStyles[v.Headline.Health]

	if fleet.IsSharded() {
		v.Shards = listShardViews(fleet.Shards)
	}

	regions := map[string]*regionView{}
	for _, region := range fleet.Regions {
		regions[region.Name] = newRegionView(region, traffic, fleet)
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
			v.Selected, v.SelectedFigures = &next, listProcessFigures(&process, fleet.IsSharded())
		}
		if process.State != status.StateReady {
			v.addProblem(&process)
		}
	}
	for _, node := range append(fleet.ListLostNodes(), fleet.ListLostGateways()...) {
		v.addProblem(&node)
	}
	for _, name := range slices.Sorted(maps.Keys(regions)) {
		v.Regions = append(v.Regions, *regions[name])
	}
	return v
}

func listFleetFigures(fleet *status.Fleet, traffic *status.Traffic) []figure {
	var oldestProof *float64
	for _, region := range fleet.Regions {
		if age := region.MaxProofAgeSeconds; age != nil && (oldestProof == nil || *age > *oldestProof) {
			oldestProof = age
		}
	}
	originReads := figure{Name: "Origin reads/s", Value: noValue, Note: "origin unreachable", IsAlarming: true}
	if origin := fleet.GetOrigin(); origin != nil {
		originReads.Value, originReads.Note = formatCount(origin.ReadsLastSecond), "budget "+formatCount(origin.Budget)
		originReads.IsAlarming = origin.IsBudgetNearlyExhausted()
	}
	proof := newProofFigure(oldestProof)
	proof.Name, proof.Note = "Oldest proof", fmt.Sprintf("fresh below %g s", freshness.Bound.Seconds())
	reads := traffic.Nodes.Reads
	var figures []figure
	if count := traffic.Gateways.Reads.CountAll(); count > 0 {
		figures = append(figures, figure{Name: "Reads/s at gateways", Value: formatRate(count, traffic.Duration)})
	}
	return append(figures,
		figure{Name: "Reads/s at nodes", Value: formatRate(reads.CountAll(), traffic.Duration), Note: status.FormatShare(reads.Local, reads.CountAll()) + " local"},
		figure{Name: "Writes/s", Value: formatRate(traffic.Nodes.Writes.CountAll()+traffic.Gateways.Writes.CountAll(), traffic.Duration), Note: "through Lodestar"},
		originReads, proof,
	)
}

func newSuccessFigure(name string, succeeded, total uint64) figure {
	return figure{Name: name, Value: status.FormatShare(succeeded, total), IsAlarming: status.IsBelowTarget(succeeded, total)}
}

func newProofFigure(ageSeconds *float64) figure {
	return figure{Name: "Proof age", Value: formatSeconds(ageSeconds), IsAlarming: ageSeconds != nil && *ageSeconds >= freshness.Bound.Seconds()}
}

func newRegionView(region status.Region, traffic *status.Traffic, fleet *status.Fleet) *regionView {
	reads, writes := traffic.Regions[region.Name].Reads, traffic.Regions[region.Name].Writes
	warmth := newLoadedFigure(region.WarmFraction, region.MaxWarmRemainingSeconds)
	if !fleet.GetOrigins().IsComplete() {
		warmth = figure{Name: "Warm", Value: noValue}
	} else if fleet.GetKeyCount() > 0 {
		warmth.Name = "Warm"
	}
	return &regionView{
		Name: region.Name, StateCounts: status.FormatStateCounts(region.NodeStates), IsCompact: region.NodeCount > maxNamedNodes,
		Figures: append(listGatewayFigures(traffic.GatewayRegions[region.Name], traffic.Duration),
			figure{Name: "Reads/s", Value: formatRate(reads.CountAll(), traffic.Duration)},
			newSuccessFigure("Fresh", reads.CountFresh(), reads.CountAll()),
			figure{Name: "Local", Value: status.FormatShare(reads.Local, reads.CountAll())},
			newSuccessFigure("Writes OK", writes.Acknowledged, writes.CountAll()),
			newProofFigure(region.MaxProofAgeSeconds), warmth,
		),
	}
}

// listGatewayFigures shows what a region's own clients get, whichever region's nodes answer them.
func listGatewayFigures(o status.Outcomes, duration time.Duration) []figure {
	if o == (status.Outcomes{}) {
		return nil
	}
	return []figure{
		{Name: "Gateway reads/s", Value: formatRate(o.Reads.CountAll(), duration)},
		newSuccessFigure("Gateway fresh", o.Reads.CountFresh(), o.Reads.CountAll()),
		newSuccessFigure("Gateway writes", o.Writes.Acknowledged, o.Writes.CountAll()),
	}
}

func newLoadedFigure(fraction float64, remainingSeconds *float64) figure {
	loaded := figure{Name: "Loaded", Value: formatPercent(fraction)}
	if remainingSeconds != nil {
		loaded.Note = formatDuration(*remainingSeconds) + " left"
	}
	return loaded
}

func newTile(process *status.Process, selectedName string) tile {
	t := tile{Name: process.Name, Style: getStateStyle(process.State), IsSelected: process.Name == selectedName}
	switch {
	case process.Log != nil && process.Log.IsLeader:
		t.Note = "leader"
	case process.Origin != nil:
		t.Note = process.Origin.FormatRole()
	case process.Cache != nil && process.State == status.StateWarming:
		t.Note = formatPercent(process.Cache.WarmFraction)
	}
	return t
}

func (v *view) addProblem(process *status.Process) {
	style := getStateStyle(process.State)
	index := slices.IndexFunc(v.Problems, func(p problem) bool { return p.Region == process.Region && p.Role == process.Role && p.Style == style })
	if index < 0 {
		index = len(v.Problems)
		v.Problems = append(v.Problems, problem{Region: process.Region, Role: process.Role, Style: style, Reason: process.Reason})
	}
	if p := &v.Problems[index]; len(p.Names) < maxListedNames {
		p.Names = append(p.Names, process.Name)
	} else {
		p.UnlistedCount++
	}
}
