package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/lodestar/internal/gateway"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/scoring"
)

func (r *run) scoreWindow(ctx context.Context, index int, window *Window) (scoring.WindowResult, error) {
	filter, err := r.buildFilter(ctx, window)
	if err != nil {
		return scoring.WindowResult{}, err
	}
	if !filter.From.Before(filter.To) {
		return scoring.WindowResult{}, fmt.Errorf("its length is %v, expected more than 0", filter.To.Sub(filter.From))
	}
	processes, err := r.selectProcesses(ctx, cmp.Or(window.On, string(pki.RoleCache)))
	if err != nil {
		return scoring.WindowResult{}, err
	}
	fleet := &r.scenario.Fleet
	scored := &scoring.Window{
		Name: window.Name, Filter: filter, Score: r.scoreFilter(index, filter), History: r.history,
		Start: r.marks[markStart], FaultAt: r.marks[markFault], PeakRate: r.peakRate,
		OriginReads:  r.monitor.audits.CountReads(filter.From, filter.To),
		OriginBudget: r.budgets.computeMean(fleet.OriginBudget, filter.From, filter.To),
	}
	if len(window.Regions) > 0 {
		scored.PeakRate *= float64(len(window.Regions)) / float64(fleet.Regions)
	}
	for _, p := range processes {
		observed := r.monitor.observeProcess(p)
		observed.MemoryLimitBytes = int64(fleet.CacheMemory)
		switch p.Role {
		case pki.RoleGateway:
			observed.MemoryLimitBytes = int64(fleet.GatewayMemory)
		case localcluster.RoleSidecar:
			observed.MemoryLimitBytes = gateway.MinSidecarMemory
		}
		scored.Processes = append(scored.Processes, observed)
	}
	targets := window.Checks
	if r.scenario.Size == SizeFull {
		targets = slices.Concat(window.Targets, targets)
	}
	result, err := scored.BuildResult(targets, window.Counters)
	result.Cores = r.monitor.measureCPUUse(filter.From, filter.To)
	return result, err
}

func (r *run) buildFilter(ctx context.Context, window *Window) (history.Filter, error) {
	filter := history.Filter{
		From: r.resolveInstant(window.From), To: r.resolveInstant(window.To),
		Regions: window.Regions, Classes: window.getClasses(), Clients: window.getClientKinds(), MatchKey: r.buildKeyMatcher(window),
	}
	nodes, err := r.selectProcesses(ctx, window.RepliedBy)
	for _, node := range nodes {
		filter.Nodes = append(filter.Nodes, node.Name)
	}
	return filter, err
}

func (w *Window) getClasses() (classes []history.Class) {
	for _, name := range w.Classes {
		classes = append(classes, history.Class(slices.Index(history.ClassNames[:], name)))
	}
	return classes
}

func (w *Window) getClientKinds() (kinds []history.ClientKind) {
	for _, name := range w.Clients {
		kinds = append(kinds, history.ClientKind(slices.Index(history.ClientKindNames[:], name)))
	}
	return kinds
}

// buildKeyMatcher returns nil if window selects all keys.
func (r *run) buildKeyMatcher(window *Window) func(history.Key) bool {
	if len(window.Families)+len(window.Shards) == 0 && window.HottestItems == 0 && window.Keys == "" {
		return nil
	}
	fleet := &r.scenario.Fleet
	hottestItems := map[uint64]bool{}
	for rank := range min(window.HottestItems, fleet.Items) {
		hottestItems[r.generator.GetItem(rank+1)] = true
	}
	// An empty hot_key gives the zero Key, price:{0}, which is the workload's default.
	hotKey, _ := history.ParseKey(r.scenario.Load.HotKey)
	return func(key history.Key) bool {
		isPreloaded := float64(key.Item()) < fleet.Preload*float64(fleet.Items)
		switch {
		case len(window.Families) > 0 && !slices.Contains(window.Families, key.Family()):
			return false
		case len(window.Shards) > 0 && !slices.Contains(window.Shards, key.LocateShard(fleet.GetShardCount())):
			return false
		case window.HottestItems > 0 && !hottestItems[key.Item()]:
			return false
		case window.Keys == keysHot:
			return key == hotKey
		}
		return window.Keys == "" || isPreloaded == (window.Keys == keysPreloaded)
	}
}
