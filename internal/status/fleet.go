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
	// Shards summarizes the processes by shard. It has at least one element.
	Shards []Shard `json:"shards"`
	// Processes is ordered by role, region and name.
	Processes []Process `json:"processes"`
	// LostNodes is Placement.Lost. Processes and Regions omit them.
	LostNodes []Member `json:"lost_nodes,omitempty"`
	// LostGateways lists those in the Placement.LostGateways of most log replicas, apart from the names that Processes has.
	LostGateways []Member `json:"lost_gateways,omitempty"`
}

// Region summarizes the cache nodes of one region.
type Region struct {
	Name       string        `json:"name"`
	NodeCount  int           `json:"node_count"`
	NodeStates map[State]int `json:"node_states"`
	// LoadedFraction is the part of all partitions that reachable nodes have taken over, from their disks or from other regions.
	// It reaches 1 even if those had no entries.
	LoadedFraction float64 `json:"loaded_fraction"`
	// WarmFraction estimates the part of the whole key space that reachable nodes hold. Without Origin.KeyCount it is LoadedFraction.
	WarmFraction float64 `json:"warm_fraction"`
	// The other fields cover the reachable nodes. A maximum is nil if no node has the value.
	MaxProofAgeSeconds      *float64 `json:"max_proof_age_seconds"`
	MaxLogLagRecords        uint64   `json:"max_log_lag_records"`
	MaxWarmRemainingSeconds *float64 `json:"max_warm_remaining_seconds,omitempty"`
	EntryCount              uint64   `json:"entry_count"`
	StoreBytes              uint64   `json:"store_bytes"`
}

var roleOrder = []pki.Role{pki.RoleOrigin, pki.RoleAdmission, pki.RoleLog, pki.RoleCache, pki.RoleGateway}

// NewFleet orders and summarizes processes. A process that answered at two
// addresses is listed once.
func NewFleet(collectedAt time.Time, processes []Process) *Fleet {
	slices.SortFunc(processes, func(a, b Process) int {
		// The length puts node-2 before node-10.
		return cmp.Or(slices.Index(roleOrder, a.Role)-slices.Index(roleOrder, b.Role), cmp.Compare(a.Region, b.Region),
			len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name), a.Shard-b.Shard, cmp.Compare(b.StartedUnixMS, a.StartedUnixMS))
	})
	processes = slices.CompactFunc(processes, func(a, b Process) bool { return a.Role == b.Role && a.Name == b.Name && a.Shard == b.Shard })
	fleet := &Fleet{FormatVersion: FormatVersion, CollectedUnixMS: collectedAt.UnixMilli(), Regions: []Region{}, Shards: summarizeShards(processes), Processes: processes}
	for nodes := fleet.GetProcesses(pki.RoleCache); len(nodes) > 0; {
		count := 1
		for count < len(nodes) && nodes[count].Region == nodes[0].Region {
			count++
		}
		fleet.Regions, nodes = append(fleet.Regions, summarizeRegion(nodes[:count], fleet.GetKeyCount())), nodes[count:]
	}
	return fleet
}

func summarizeRegion(nodes []Process, keyCount uint64) Region {
	region := Region{Name: nodes[0].Region, NodeCount: len(nodes), NodeStates: map[State]int{}}
	var loadedPartitions, partitionCount float64
	for _, node := range nodes {
		region.NodeStates[node.State]++
		nodePartitionCount := node.AssignedPartitions
		if c := node.Cache; c != nil {
			region.MaxProofAgeSeconds = findMaximum(region.MaxProofAgeSeconds, c.ProofAgeSeconds)
			region.MaxWarmRemainingSeconds = findMaximum(region.MaxWarmRemainingSeconds, c.WarmRemainingSeconds)
			region.MaxLogLagRecords = max(region.MaxLogLagRecords, c.LogLagRecords)
			region.EntryCount += c.EntryCount
			region.StoreBytes += c.StoreBytes
			loadedPartitions += c.WarmFraction * float64(c.FollowedPartitions)
			nodePartitionCount = max(nodePartitionCount, c.FollowedPartitions)
		}
		partitionCount += float64(nodePartitionCount)
	}
	region.LoadedFraction = loadedPartitions / max(partitionCount, 1)
	region.WarmFraction = region.LoadedFraction
	if keyCount > 0 {
		region.WarmFraction = min(region.LoadedFraction, float64(region.EntryCount)/float64(keyCount))
	}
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

// GetKeyCount returns the origins' estimate of their keys, or 0 without one.
func (f *Fleet) GetKeyCount() uint64 {
	if origins := f.GetOrigins(); origins.IsComplete() {
		return origins.Sum().KeyCount
	}
	return 0
}

// GetOrigin returns the sum of the reachable origins, or nil if there is none.
func (f *Fleet) GetOrigin() *Origin { return f.GetOrigins().Sum() }

// ListLostNodes returns LostNodes as unreachable processes.
func (f *Fleet) ListLostNodes() (nodes []Process) {
	for _, member := range f.LostNodes {
		nodes = append(nodes, Process{Member: member, State: StateUnreachable, Reason: "it failed and its partitions have moved: restart it, or run lodestar remove-node"})
	}
	return nodes
}

// ListLostGateways returns LostGateways as unreachable processes.
func (f *Fleet) ListLostGateways() (gateways []Process) {
	for _, member := range f.LostGateways {
		gateways = append(gateways, Process{Member: member, State: StateUnreachable, Reason: "it failed: restart it, or run lodestar remove-node"})
	}
	return gateways
}

// ListAllProcesses returns Processes, and then the lost ones.
func (f *Fleet) ListAllProcesses() []Process {
	return slices.Concat(f.Processes, f.ListLostNodes(), f.ListLostGateways())
}
