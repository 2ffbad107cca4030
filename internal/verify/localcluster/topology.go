package localcluster

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
)

const (
	logReplicaCount = 3
	// admissionCount is for each region with an origin replica.
	admissionCount = 2
)

// Member is a process before it has addresses.
type Member struct {
	Role         pki.Role
	Name, Region string
	// Shard is the index of the process's shard. It is 0 for a gateway.
	Shard int
}

// ListMembers returns a fleet's processes, with one more cache node for each
// element of addedNodeRegions. Cache nodes come first, so that the first node's
// RESP address is the base port.
func (c Config) ListMembers(addedNodeRegions []string) (members []Member) {
	regions := c.GetRegionNames()
	nodeCounts := map[string]int{}
	addNode := func(region string) {
		members = append(members, Member{pki.RoleCache, fmt.Sprintf("cache-%s-%d", region, nodeCounts[region]), region, nodeCounts[region] % c.Shards})
		nodeCounts[region]++
	}
	for _, region := range regions {
		for range c.NodesPerRegion {
			addNode(region)
		}
	}
	for index := range c.Shards {
		members = append(members, listServerMembers(c.GetShardCount().GetShard(index), regions)...)
	}
	for index := range c.Shards {
		members = append(members, c.listStandbyMembers(c.GetShardCount().GetShard(index), regions)...)
	}
	for _, region := range regions {
		for index := range c.GatewaysPerRegion {
			members = append(members, Member{pki.RoleGateway, fmt.Sprintf("gateway-%s-%d", region, index), region, 0})
		}
	}
	members = append(members, c.listSidecarMembers()...)
	for _, region := range addedNodeRegions {
		addNode(region)
	}
	return members
}

func listServerMembers(shard keyspace.Shard, regions []string) (members []Member) {
	members = append(members, newServerMember(pki.RoleOrigin, shard, 0, regions[0]))
	for index := range logReplicaCount {
		members = append(members, newServerMember(pki.RoleLog, shard, index, regions[index%len(regions)]))
	}
	for index := range admissionCount {
		members = append(members, newServerMember(pki.RoleAdmission, shard, index, regions[0]))
	}
	return members
}

// listStandbyMembers returns the servers that a fleet may gain at a later start. They follow the others, which so keep their ports.
func (c Config) listStandbyMembers(shard keyspace.Shard, regions []string) (members []Member) {
	for rank := 1; rank < c.OriginReplicas; rank++ {
		members = append(members, newServerMember(pki.RoleOrigin, shard, rank, regions[rank]))
		for index := range admissionCount {
			members = append(members, newServerMember(pki.RoleAdmission, shard, rank*admissionCount+index, regions[rank]))
		}
	}
	if c.LogSpare {
		// It stays out of r0, whose loss also takes the preferred leader.
		members = append(members, newServerMember(pki.RoleLog, shard, logReplicaCount, regions[min(logReplicaCount, len(regions)-1)]))
	}
	return members
}

func newServerMember(role pki.Role, shard keyspace.Shard, index int, region string) Member {
	return Member{role, config.FormatServerName(role, shard, index), region, shard.GetIndex()}
}

// GetProcessNames returns the names that a fleet has after a call of
// AddCacheNode for each element of addedNodeRegions.
func (c Config) GetProcessNames(addedNodeRegions []string) (names []string) {
	for _, next := range c.ListMembers(addedNodeRegions) {
		names = append(names, next.Name)
	}
	return names
}

func (f *Fleet) planProcesses() error {
	if count := len(f.shardDatabases); count > 0 && count != f.config.Shards {
		return fmt.Errorf("--shards is %d, expected the %d that --postgres-config lists", f.config.Shards, count)
	}
	for _, next := range f.config.ListMembers(nil) {
		if _, err := f.addProcess(next); err != nil {
			return err
		}
	}
	for _, process := range f.processes {
		process.Argv = f.buildArgv(process)
	}
	return f.writeSettings()
}

// AddCacheNode adds a cache node with an empty disk to region; it joins when the
// caller starts it. AddCacheNode must not run concurrently with itself or Close.
// cluster.json does not list the node.
func (f *Fleet) AddCacheNode(region string) (*Process, error) {
	if !slices.Contains(f.config.GetRegionNames(), region) {
		return nil, fmt.Errorf("region is %q, expected one of %v", region, f.config.GetRegionNames())
	}
	f.addedNodeRegions = append(f.addedNodeRegions, region)
	members := f.config.ListMembers(f.addedNodeRegions)
	node, err := f.addProcess(members[len(members)-1])
	if err != nil {
		return nil, err
	}
	node.Argv = f.buildArgv(node)
	return node, node.WipeDisk()
}

func (f *Fleet) addProcess(next Member) (*Process, error) {
	process := &Process{
		Name: next.Name, Role: next.Role, Region: next.Region, HTTPClient: f.httpClient,
		KeepsMemory: f.config.KeepsMemory && next.Role == pki.RoleCache,
		DataDir:     filepath.Join(f.directory, dataDirectoryName, next.Name),
		LogFile:     filepath.Join(f.directory, logDirectoryName, next.Name+".log"),
	}
	if f.config.Shards > 1 && next.Role != pki.RoleGateway && next.Role != RoleSidecar {
		process.Shard = &next.Shard
	}
	addresses := []*string{&process.HTTPAddr, &process.RPCAddr}
	if next.Role.ServesKeys() {
		addresses = slices.Insert(addresses, 0, &process.RESPAddr)
	}
	if next.Role == RoleSidecar {
		addresses = []*string{&process.RESPAddr, &process.HTTPAddr}
	}
	for _, address := range addresses {
		var err error
		if *address, err = f.ports.allocateAddress(); err != nil {
			return nil, err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.processes = append(f.processes, process)
	return process, nil
}

// isFirstOrigin reports whether process is the origin replica whose store the set-up creates.
func (f *Fleet) isFirstOrigin(process *Process) bool {
	return process.Name == config.FormatServerName(pki.RoleOrigin, f.config.GetShardCount().GetShard(process.GetShardIndex()), 0)
}

func (f *Fleet) buildArgv(process *Process) []string {
	if process.Role == RoleSidecar {
		return f.buildSidecarArgv(process)
	}
	argv := []string{f.executable, string(process.Role), "--config", f.GetConfigPath(), "--data-dir", process.DataDir}
	if !f.isFirstOrigin(process) {
		argv = append(argv, "--name", process.Name)
	}
	if process.Shard != nil && (process.Role == pki.RoleOrigin || process.Role == pki.RoleCache) {
		argv = append(argv, "--shard", strconv.Itoa(*process.Shard))
	}
	if process.Role.ServesKeys() {
		argv = append(argv, "--region", process.Region, "--host", loopbackHost, "--drain-delay", "0s")
		addPort := func(flagName, address string) { argv = append(argv, flagName, strconv.Itoa(getPort(address))) }
		addPort("--resp-port", process.RESPAddr)
		addPort("--http-port", process.HTTPAddr)
		addPort("--rpc-port", process.RPCAddr)
	}
	return argv
}
