package status

import (
	"context"
	"slices"
	"time"

	"example.com/lodestar/internal/security/pki"
)

// maxPlacementCacheSeeds is how many cache nodes of a shard among the seeds are asked for
// their map. They stand in for the log replicas when those are all down.
const maxPlacementCacheSeeds = 3

// Collect returns the status of the seeds and of every cache node and gateway that one of
// them lists. Each process is asked once, as soon as its address is known, so
// unreachable processes delay the result by one timeout together.
func Collect(ctx context.Context, client *Client) *Fleet {
	collectedAt := time.Now()
	results := make(chan Process)
	members := map[string]Member{}
	startFetch := func(member Member, needsPlacement bool) {
		known, isKnown := members[member.HTTPAddr]
		if known.Name == "" {
			members[member.HTTPAddr] = member
		}
		if !isKnown {
			go func() { results <- client.fetchAtAddress(ctx, member, needsPlacement) }()
		}
	}
	cacheSeedCounts := map[int]int{}
	for _, seed := range client.Seeds {
		if seed.Role == pki.RoleCache {
			cacheSeedCounts[seed.Shard]++
		}
		startFetch(seed, seed.Role != pki.RoleCache || cacheSeedCounts[seed.Shard] <= maxPlacementCacheSeeds)
	}
	var processes []Process
	expectedMembers := slices.Clone(client.Seeds)
	latestByShard := map[int]Placement{}
	lostGateways := lostGatewayReports{byName: map[string][]Member{}}
	for len(processes) < len(members) {
		process := <-results
		if process.Placement != nil && process.Placement.Epoch > latestByShard[process.Shard].Epoch {
			latestByShard[process.Shard] = *process.Placement
			for _, node := range process.Placement.Nodes {
				startFetch(node, false)
			}
		}
		if process.Placement != nil {
			expectedMembers = append(expectedMembers, process.Placement.Gateways...)
			for _, gateway := range process.Placement.Gateways {
				startFetch(gateway, false)
			}
			lostGateways.addReport(&process)
		}
		process.Placement = nil
		processes = append(processes, process)
	}
	for index := range processes {
		process := &processes[index]
		// A map names an unreachable seed that was given by its address alone.
		if process.State == StateUnreachable && members[process.HTTPAddr].Name != "" {
			process.Member = members[process.HTTPAddr]
		}
	}
	for _, latest := range latestByShard {
		expectedMembers = append(expectedMembers, latest.Nodes...)
	}
	processes = appendDisplacedProcesses(processes, expectedMembers)
	for index := range processes {
		if process := &processes[index]; process.Role == pki.RoleCache {
			process.AssignedPartitions = latestByShard[process.Shard].OwnedPartitions[process.Name]
		}
	}
	fleet := NewFleet(collectedAt, processes)
	for _, shard := range fleet.Shards {
		fleet.LostNodes = append(fleet.LostNodes, latestByShard[shard.Index].Lost...)
	}
	fleet.LostGateways = lostGateways.listAgreed(fleet.GetProcesses(pki.RoleGateway))
	return fleet
}

// appendDisplacedProcesses adds the members whose address belongs to another of processes.
func appendDisplacedProcesses(processes []Process, members []Member) []Process {
	indexesByAddress := map[string][]int{}
	for index, process := range processes {
		indexesByAddress[process.HTTPAddr] = []int{index}
	}
	for _, member := range members {
		indexes := indexesByAddress[member.HTTPAddr]
		if !slices.ContainsFunc(indexes, func(index int) bool { return member.matchesProcess(&processes[index]) }) {
			indexesByAddress[member.HTTPAddr] = append(indexes, len(processes))
			processes = append(processes, newDisplacedProcess(member, &processes[indexes[0]]))
		}
	}
	return processes
}
