package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/scoring"
)

// selectorSpare names the nodes of Scenario.SpareNodes.
const selectorSpare = "spare"

const firstOriginSelector = "origin-0"

// A dynamic selector names a process by its state. It is resolved at its first
// use, and names the same process from then on.
var dynamicSelectors = map[string]struct {
	role    pki.Role
	matches func(first, second localcluster.Metrics) bool
}{
	"log-leader":    {pki.RoleLog, func(_, metrics localcluster.Metrics) bool { return metrics["lodestar_log_is_leader"] == 1 }},
	"log-follower":  {pki.RoleLog, func(_, metrics localcluster.Metrics) bool { return metrics["lodestar_log_is_leader"] == 0 }},
	"origin-active": {pki.RoleOrigin, func(_, metrics localcluster.Metrics) bool { return metrics[activeOriginSeries] == 1 }},
	"donor": {pki.RoleCache, func(first, second localcluster.Metrics) bool {
		return second["lodestar_transfer_sent_bytes_total"] > first["lodestar_transfer_sent_bytes_total"]
	}},
}

func splitSelectors(list string) []string { return strings.Fields(strings.ReplaceAll(list, ",", " ")) }

func (s *Scenario) checkSelectors(list string) error {
	selectors := slices.Concat([]string{"cache", "gateway", "sidecar", "origin", "log", "admission", "log-leader", "log-follower", "origin-active", "donor"},
		s.Fleet.GetRegionNames(), s.Fleet.GetProcessNames(s.SpareNodes))
	for _, member := range s.Fleet.ListMembers(nil) {
		for _, alias := range listAliases(member) {
			if !slices.Contains(selectors, alias) {
				selectors = append(selectors, alias)
			}
		}
	}
	if len(s.SpareNodes) > 0 {
		selectors = append(selectors, selectorSpare)
	}
	return scoring.CheckMembers("process selector", splitSelectors(list), selectors)
}

// listAliases returns the further selectors of a process: that of its whole region, such as all-r0, that of its shard, such as s1,
// and the name that it would have in a fleet of one shard. So log-0 selects that replica of every shard.
// The first origin replica is origin-0, because its own name selects the role.
func listAliases(member localcluster.Member) []string {
	aliases := []string{"all-" + member.Region}
	if member.Role == pki.RoleGateway || member.Role == localcluster.RoleSidecar {
		return aliases
	}
	shardSelector := fmt.Sprint("s", member.Shard)
	name := strings.Replace(member.Name, "-"+shardSelector, "", 1)
	if name == string(pki.RoleOrigin) {
		name = firstOriginSelector
	}
	return append(aliases, shardSelector, name)
}

// selectProcesses resolves a list of selectors. A role selects its processes, and
// a region its cache nodes; both omit a spare node that has never started.
func (r *run) selectProcesses(ctx context.Context, list string) ([]*localcluster.Process, error) {
	if r.fleet == nil {
		return nil, nil
	}
	names := splitSelectors(list)
	for index, selector := range names {
		if _, isDynamic := dynamicSelectors[selector]; isDynamic {
			if err := r.resolveDynamicSelector(ctx, selector); err != nil {
				return nil, err
			}
			names[index] = r.resolvedNames[selector]
		}
	}
	processes := r.fleet.GetProcesses()
	if slices.Contains(names, selectorSpare) {
		for _, spare := range processes[len(processes)-len(r.scenario.SpareNodes):] {
			names = append(names, spare.Name)
		}
	}
	return slices.DeleteFunc(processes, func(process *localcluster.Process) bool {
		isInGroup := slices.Contains(names, string(process.Role)) ||
			process.Role == pki.RoleCache && slices.Contains(names, process.Region)
		for _, alias := range listAliases(localcluster.Member{Role: process.Role, Name: process.Name, Region: process.Region, Shard: process.GetShardIndex()}) {
			isInGroup = isInGroup || slices.Contains(names, alias)
		}
		return !slices.Contains(names, process.Name) && (!isInGroup || process.GetLatestPID() == 0)
	}), nil
}

func (r *run) resolveDynamicSelector(ctx context.Context, name string) error {
	if r.resolvedNames[name] != "" {
		return nil
	}
	selector := dynamicSelectors[name]
	firstMetrics := map[string]localcluster.Metrics{}
	return r.fleet.WaitUntil(ctx, func() error {
		for _, process := range r.fleet.GetProcesses(selector.role) {
			if !process.IsResponsive() {
				continue
			}
			metrics, err := process.ScrapeMetrics(ctx)
			if err != nil {
				continue
			}
			if firstMetrics[process.Name] == nil {
				firstMetrics[process.Name] = metrics
			}
			if selector.matches(firstMetrics[process.Name], metrics) {
				r.resolvedNames[name] = process.Name
				return nil
			}
		}
		return fmt.Errorf("no process is a %s", name)
	})
}
