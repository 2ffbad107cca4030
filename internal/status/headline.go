package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"example.com/lodestar/internal/security/pki"
)

// successTarget is the share of reads fresh, and of writes acknowledged, below which clients are failing.
const successTarget = 0.9999

// Health is a fleet's condition, from best to worst.
type Health int

// The conditions.
const (
	HealthGood Health = iota
	// HealthImpaired means that the target is met, although a process or a region has a fault.
	HealthImpaired
	// HealthFailing means that the target is missed, that no cache node can serve, that no origin is active, or that the budget was violated.
	HealthFailing
)

// Headline says what clients get now, and why.
type Headline struct {
	Health Health
	// Outcomes has a sentence for reads and one for writes: first at the gateways, if they have traffic, and then at the cache nodes.
	Outcomes []string
	// Causes starts with the faults that others can follow from.
	Causes []string
}

// StatesBySeverity orders the states, best first.
var StatesBySeverity = []State{StateReady, StateWarming, StateDraining, StateNotReady, StateUnreachable}

// FormatName returns the state as words.
func (s State) FormatName() string { return strings.ReplaceAll(string(s), "_", " ") }

// FormatStateCounts returns text such as "2 ready, 1 warming".
func FormatStateCounts(counts map[State]int) string {
	var parts []string
	for _, state := range StatesBySeverity {
		if counts[state] > 0 {
			parts = append(parts, fmt.Sprint(counts[state], " ", state.FormatName()))
		}
	}
	return strings.Join(parts, ", ")
}

// FormatShare rounds down, and prints 0% and 100% only if they are exact.
func FormatShare(part, total uint64) string {
	switch {
	case total == 0:
		return "–"
	case part == 0:
		return "0%"
	case part == total:
		return "100%"
	case part*10_000 < total:
		return "<0.01%"
	default:
		return fmt.Sprintf("%.2f%%", float64(part*10_000/total)/100)
	}
}

// IsBelowTarget reports whether too few of total operations succeeded.
func IsBelowTarget(succeeded, total uint64) bool {
	return float64(succeeded) < successTarget*float64(total)
}

// BuildHeadline describes fleet and its recent traffic.
func BuildHeadline(fleet *Fleet, traffic *Traffic) *Headline {
	h := new(Headline)
	if traffic.Gateways == (Outcomes{}) {
		h.addOutcomes("", traffic.Nodes)
	} else {
		h.addOutcomes(" at gateways", traffic.Gateways)
		h.addOutcomes(" at cache nodes", traffic.Nodes)
	}
	h.addProcessCauses(fleet.Processes)
	h.addReplicaCauses(fleet)
	if fleet.IsSharded() {
		h.addShardCauses(fleet)
	} else {
		h.addOriginCauses("the origin", fleet.GetOrigin())
	}
	h.addRefusalCause(traffic.Refusals)
	h.addInvalidWriteCause(traffic.Nodes.add(traffic.Gateways).Writes)
	h.addRegionCauses(fleet.Regions, traffic)
	if lost := fleet.LostNodes; len(lost) > 0 {
		h.addCause(HealthImpaired, "The fleet has lost %s.", english.Plural(len(lost), "cache node", ""))
	}
	if lost := fleet.LostGateways; len(lost) > 0 {
		h.addCause(HealthImpaired, "The fleet has lost %s.", english.Plural(len(lost), "gateway", ""))
	}
	h.addPendingEdits(fleet)
	h.addStateCounts(fleet.ListAllProcesses())
	return h
}

func (h *Headline) addOutcomes(location string, o Outcomes) {
	r, w := o.Reads, o.Writes
	h.addOutcome("Reads"+location, r.CountAll(), []string{"fresh", "stale", "refused"}, r.CountFresh(), r.Stale, r.Refused)
	h.addOutcome("Writes"+location, w.CountAll(), []string{"acknowledged", "refused", "unknown"}, w.Acknowledged, w.Refused, w.Unknown)
}

// addOutcome describes the first of counts, which is the successes, and each other that is not 0.
func (h *Headline) addOutcome(subject string, total uint64, names []string, counts ...uint64) {
	var parts []string
	for index, count := range counts {
		if count > 0 || index == 0 && total > 0 {
			parts = append(parts, FormatShare(count, total)+" "+names[index])
		}
	}
	h.Outcomes = append(h.Outcomes, subject+": "+cmp.Or(strings.Join(parts, ", "), "no traffic")+".")
	if IsBelowTarget(counts[0], total) {
		h.Health = HealthFailing
	}
}

func (h *Headline) addCause(health Health, format string, arguments ...any) {
	h.Health = max(h.Health, health)
	h.Causes = append(h.Causes, fmt.Sprintf(format, arguments...))
}

func (h *Headline) addShardCauses(fleet *Fleet) {
	for _, shard := range fleet.Shards {
		if countServingNodes(shard.NodeStates) == 0 {
			h.addCause(HealthFailing, "No cache node of shard %d is ready, so slots %s fail.", shard.Index, shard.FormatSlots())
		} else if regions := fleet.listRegionsWithoutShard(shard.Index); len(regions) > 0 {
			h.addCause(HealthImpaired, "No cache node of shard %d is ready in %s, whose other nodes refuse slots %s.", shard.Index, strings.Join(regions, ", "), shard.FormatSlots())
		}
		h.addOriginCauses(fmt.Sprint("shard ", shard.Index), shard.Origin)
	}
	if fleet.GetOrigins().HasMixedBudgets() {
		h.addCause(HealthImpaired, "A change of the budget has reached only some shards: repeat lodestar budget.")
	}
}

// addPendingEdits leaves the health as it is, because each rolling restart with an edit passes through this state.
func (h *Headline) addPendingEdits(fleet *Fleet) {
	var names []string
	for _, replica := range fleet.GetProcesses(pki.RoleOrigin) {
		if replica.Origin != nil && replica.Origin.HasPendingEdit {
			names = append(names, replica.Name)
		}
	}
	if len(names) > 0 {
		h.addCause(HealthGood, "Warning: the mappings, unpromotable_standbys or failover in the config file of %s are not in force: "+
			"give every origin replica the same file, and restart the others or run lodestar reload.", strings.Join(names, ", "))
	}
}

func countServingNodes(states map[State]int) int {
	return states[StateReady] + states[StateWarming] + states[StateDraining]
}

func (h *Headline) addOriginCauses(subject string, origin *Origin) {
	if origin == nil {
		return
	}
	if origin.RejectedTotal > 0 {
		h.addCause(HealthFailing, "Budget violated: %s has rejected %s reads.", subject, humanize.Comma(origin.RejectedTotal))
	}
	// Before PostgreSQL 17 that may have no remedy, so it leaves the health as it is.
	if hosts := origin.StandbysWithoutSlot; len(hosts) > 0 {
		h.addCause(HealthGood, "Warning: promoting %s would discard the caches, because it has no synchronized replication slot of %s.", strings.Join(hosts, " or "), subject)
	}
	for _, warning := range slices.Compact(slices.Sorted(slices.Values(origin.StandbyWarnings))) {
		h.addCause(HealthGood, "Warning: %s.", warning)
	}
	if origin.IsBudgetNearlyExhausted() {
		h.addCause(HealthImpaired, "Misses use %d%% of %s's budget.", 100*origin.ReadsLastSecond/int64(max(origin.Budget, 1)), subject)
	}
}

func (h *Headline) addRefusalCause(refusals map[string]uint64) {
	var commonest string
	for _, code := range slices.Sorted(maps.Keys(refusals)) {
		if refusals[code] > refusals[commonest] {
			commonest = code
		}
	}
	if commonest != "" && commonest != "other" {
		h.addCause(HealthGood, "The most frequent refusal is %s.", commonest)
	}
}

// addInvalidWriteCause shows what no share does, such as a privilege that the database lacks.
func (h *Headline) addInvalidWriteCause(writes Writes) {
	if writes.Invalid > writes.CountAll() {
		h.addCause(HealthImpaired, "Most writes get ERR replies, which name the cause.")
	}
}

func (h *Headline) addRegionCauses(regions []Region, traffic *Traffic) {
	servingCount := 0
	var failing []string
	for _, region := range regions {
		servingCount += countServingNodes(region.NodeStates)
		if traffic.Regions[region.Name].isBelowTarget() || traffic.GatewayRegions[region.Name].isBelowTarget() {
			failing = append(failing, region.Name)
		}
	}
	switch {
	case len(regions) == 0:
		h.addCause(HealthFailing, "No cache node is known.")
	case servingCount == 0:
		h.addCause(HealthFailing, "No cache node is ready.")
	case len(failing) > 0 && len(failing) < len(regions):
		h.addCause(HealthFailing, "Requests fail in %s.", strings.Join(failing, ", "))
	}
}

// addProcessCauses gives the reason of the first faulty process, and of the first unreachable one of each later role.
// A later role that is only not ready usually depends on an earlier one.
func (h *Headline) addProcessCauses(processes []Process) {
	var described Process
	for _, process := range processes {
		if process.Reason != "" && process.Role != described.Role && (described.Reason == "" || process.State == StateUnreachable) {
			described = process
			h.addCause(HealthImpaired, "%s is %s: %s.", process.Name, process.State.FormatName(), process.Reason)
		}
	}
}

func (h *Headline) addStateCounts(processes []Process) {
	stateCounts := map[State]int{}
	for _, process := range processes {
		stateCounts[process.State]++
	}
	switch {
	case stateCounts[StateReady] < len(processes):
		h.addCause(HealthImpaired, "%d processes: %s.", len(processes), FormatStateCounts(stateCounts))
	case h.Health == HealthFailing:
		h.addCause(HealthGood, "None of the %d processes reports a fault of its own.", len(processes))
	default:
		h.addCause(HealthGood, "All %d processes are ready.", len(processes))
	}
}
