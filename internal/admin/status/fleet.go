package status

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestar/internal/security/pki"
)

// Fleet is the status of every process.
type Fleet struct {
	FormatVersion   int   `json:"format_version"`
	CollectedUnixMS int64 `json:"collected_unix_ms"`
	// Regions summarizes the cache nodes, by region name.
	Regions []Region `json:"regions"`
	// Processes is ordered by role, region and name.
	Processes []Process `json:"processes"`
}

// Region summarizes the cache nodes of one region.
type Region struct {
	Name       string        `json:"name"`
	NodeCount  int           `json:"node_count"`
	NodeStates map[State]int `json:"node_states"`
	// The other fields cover the reachable nodes. A maximum is nil if no node has the value.
	MaxProofAgeSeconds      *float64 `json:"max_proof_age_seconds"`
	MaxLogLagRecords        uint64   `json:"max_log_lag_records"`
	WarmFraction            float64  `json:"warm_fraction"`
	MaxWarmRemainingSeconds *float64 `json:"max_warm_remaining_seconds,omitempty"`
	EntryCount              uint64   `json:"entry_count"`
	StoreBytes              uint64   `json:"store_bytes"`
}

var roleOrder = []pki.Role{pki.RoleOrigin, pki.RoleAdmission, pki.RoleLog, pki.RoleCache}

// NewFleet orders and summarizes processes. A process that answered at two
// addresses is listed once.
func NewFleet(collectedAt time.Time, processes []Process) *Fleet {
	slices.SortFunc(processes, func(a, b Process) int {
		// The length puts node-2 before node-10.
		return cmp.Or(slices.Index(roleOrder, a.Role)-slices.Index(roleOrder, b.Role), cmp.Compare(a.Region, b.Region),
			len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name), cmp.Compare(b.StartedUnixMS, a.StartedUnixMS))
	})
	processes = slices.CompactFunc(processes, func(a, b Process) bool { return a.Role == b.Role && a.Name == b.Name })
	fleet := &Fleet{FormatVersion: FormatVersion, CollectedUnixMS: collectedAt.UnixMilli(), Regions: []Region{}, Processes: processes}
	for nodes := fleet.GetProcesses(pki.RoleCache); len(nodes) > 0; {
		count := 1
		for count < len(nodes) && nodes[count].Region == nodes[0].Region {
			count++
		}
		fleet.Regions, nodes = append(fleet.Regions, summarizeRegion(nodes[:count])), nodes[count:]
	}
	return fleet
}

func summarizeRegion(nodes []Process) Region {
	region := Region{Name: nodes[0].Region, NodeCount: len(nodes), NodeStates: map[State]int{}}
	var warmPartitions, followedPartitions float64
	for _, node := range nodes {
		region.NodeStates[node.State]++
		if c := node.Cache; c != nil {
			region.MaxProofAgeSeconds = findMaximum(region.MaxProofAgeSeconds, c.ProofAgeSeconds)
			region.MaxWarmRemainingSeconds = findMaximum(region.MaxWarmRemainingSeconds, c.WarmRemainingSeconds)
			region.MaxLogLagRecords = max(region.MaxLogLagRecords, c.LogLagRecords)
			region.EntryCount += c.EntryCount
			region.StoreBytes += c.StoreBytes
			warmPartitions += c.WarmFraction * float64(c.FollowedPartitions)
			followedPartitions += float64(c.FollowedPartitions)
		}
	}
	region.WarmFraction = warmPartitions / max(followedPartitions, 1)
	return region
}

func findMaximum(a, b *float64) *float64 {
	if a == nil || b != nil && *b > *a {
		return b
	}
	return a
}

// GetProcesses returns the processes of one role.
func (f *Fleet) GetProcesses(role pki.Role) []Process {
	return slices.DeleteFunc(slices.Clone(f.Processes), func(process Process) bool { return process.Role != role })
}

// GetOrigin returns the origin's section, or nil if the origin is unreachable.
func (f *Fleet) GetOrigin() *Origin {
	for _, process := range f.Processes {
		if process.Origin != nil {
			return process.Origin
		}
	}
	return nil
}

// CountReadsSince returns, by region name, the client reads between previous and
// f. It omits a node that either lacks, unless the node has started in between.
func (f *Fleet) CountReadsSince(previous *Fleet) map[string]Reads {
	earlierNodes := map[string]Process{}
	for _, node := range previous.GetProcesses(pki.RoleCache) {
		earlierNodes[node.Name] = node
	}
	elapsed := time.Duration(f.CollectedUnixMS-previous.CollectedUnixMS) * time.Millisecond
	counts := map[string]Reads{}
	for _, node := range f.Processes {
		switch earlier := earlierNodes[node.Name]; {
		case node.Cache == nil:
		case earlier.Cache != nil && earlier.StartedUnixMS == node.StartedUnixMS:
			counts[node.Region] = counts[node.Region].Add(node.Cache.Reads.Subtract(earlier.Cache.Reads))
		case earlier.Cache != nil || node.UptimeSeconds <= elapsed.Seconds():
			counts[node.Region] = counts[node.Region].Add(node.Cache.Reads)
		}
	}
	return counts
}
