package pgmodel

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
)

const loopbackHost = "127.0.0.1"

// layout is the size of a fleet. Each shard has one log replica and admission server, and all share the database.
type layout struct {
	shardCount, regionCount int
	// nodeCount is the number of cache nodes of each shard in each region.
	nodeCount int
	// standbyCount is the number of each origin's further replicas.
	standbyCount int
	// hasGateways adds one gateway to each region.
	hasGateways bool
}

var minimalLayout = layout{shardCount: 1, regionCount: 1, nodeCount: 1}

func drawLayout(random *rand.Rand) layout {
	return pickOne(random, minimalLayout,
		layout{shardCount: 1, regionCount: 1, nodeCount: 2, hasGateways: true},
		layout{shardCount: 1, regionCount: 2, nodeCount: 1, hasGateways: true},
		layout{shardCount: 1, regionCount: 2, nodeCount: 2},
		layout{shardCount: 2, regionCount: 1, nodeCount: 1, hasGateways: true},
		layout{shardCount: 2, regionCount: 2, nodeCount: 1, hasGateways: true})
}

// shard is the processes that serve one range of slots.
type shard struct {
	// flags select the shard in a command.
	flags []string
	// slot names the replication slot and the publication.
	slot string
	// origin is the first of origins.
	origin, log    *localcluster.Process
	origins, nodes []*localcluster.Process
	history        historyTracker
}

// fleetBuilder adds processes and their settings to a fleet.
type fleetBuilder struct {
	*fleet
	regions   []string
	freePorts []int
	err       error
}

func newFleet(executable, directory string, l layout) (*fleet, error) {
	const serversPerShard, maxPortsPerProcess = 3, 3
	maxProcessCount := l.shardCount*(serversPerShard+l.standbyCount+l.regionCount*l.nodeCount) + l.regionCount
	ports, releasePorts, err := localcluster.ReservePorts(maxProcessCount*maxPortsPerProcess, directory)
	if err != nil {
		return nil, err
	}
	b := fleetBuilder{fleet: &fleet{layout: l, executable: executable, directory: directory, releasePorts: releasePorts, logProxies: map[*localcluster.Process]*logProxy{}}, freePorts: ports}
	for index := range l.regionCount {
		b.regions = append(b.regions, fmt.Sprint("r", index))
	}
	b.postgresSettings = map[string]any{}
	b.originSettings = map[string]any{"postgres": b.postgresSettings}
	b.settings = map[string]any{
		"regions": b.regions, "origin": b.originSettings,
		"cache":   map[string]any{"initial_nodes": l.shardCount * l.nodeCount, "hosts": []string{loopbackHost}},
		"clients": map[string]any{"tls": false, "require_credentials": false},
	}
	b.addShards()
	if l.hasGateways {
		b.settings["gateway"] = map[string]any{"hosts": []string{loopbackHost}}
		for _, region := range b.regions {
			b.gateways = append(b.gateways, b.addKeyServer(pki.RoleGateway, "gateway-"+region, region))
		}
	}
	return b.fleet, b.err
}

func (b *fleetBuilder) addShards() {
	if b.shardCount == 1 {
		servers := b.addShard("")
		if b.standbyCount == 0 {
			b.originSettings["server"] = servers["origin"]
		} else {
			b.originSettings["replicas"] = servers["origin_replicas"]
		}
		b.settings["log"] = map[string]any{"replicas": servers["log_replicas"]}
		b.settings["admission"] = map[string]any{"servers": servers["admission_servers"]}
		return
	}
	var shards []map[string]any
	for index := range b.shardCount {
		shards = append(shards, b.addShard(fmt.Sprint("-s", index), "--shard", strconv.Itoa(index)))
	}
	b.settings["shards"] = shards
}

// addShard returns an element of the config file's shards. suffix follows the role in the names of the processes.
func (b *fleetBuilder) addShard(suffix string, flags ...string) map[string]any {
	s := &shard{flags: flags, slot: "lodestar" + strings.ReplaceAll(suffix, "-", "_")}
	b.shards = append(b.shards, s)
	logName, admissionName := "log"+suffix+"-0", "admission"+suffix+"-0"
	s.origin = b.addProcess(pki.RoleOrigin, "origin"+suffix, flags...)
	s.log = b.addProcess(pki.RoleLog, logName, "--name", logName)
	b.addProcess(pki.RoleAdmission, admissionName, "--name", admissionName)
	for _, region := range b.regions {
		for index := range b.nodeCount {
			s.nodes = append(s.nodes, b.addKeyServer(pki.RoleCache, fmt.Sprintf("cache%s-%s-%d", suffix, region, index), region, flags...))
		}
	}
	logServer := b.allocateServer()
	servers := map[string]any{"log_replicas": []any{logServer}, "admission_servers": []any{b.allocateServer()}}
	if s.origins = append(s.origins, s.origin); b.standbyCount == 0 {
		servers["origin"] = b.allocateServer()
	} else {
		servers["origin_replicas"] = b.addStandbys(s, logServer)
	}
	return servers
}

// addStandbys returns the servers of all of the origin's replicas.
func (b *fleetBuilder) addStandbys(s *shard, logServer map[string]any) (servers []any) {
	for index := range b.standbyCount {
		name := fmt.Sprint(s.origin.Name, "-", index+1)
		s.origins = append(s.origins, b.addProcess(pki.RoleOrigin, name, "--name", name))
	}
	for _, replica := range s.origins {
		servers, b.err = append(servers, b.allocateServer()), errors.Join(b.err, b.addLogProxy(replica, logServer))
	}
	return servers
}

func (b *fleetBuilder) allocateServer() map[string]any {
	return map[string]any{"region": b.regions[0], "host": loopbackHost, "http_port": b.takePort(), "rpc_port": b.takePort()}
}

func (b *fleetBuilder) takePort() int {
	port := b.freePorts[0]
	b.freePorts = b.freePorts[1:]
	return port
}

// addKeyServer adds a cache node or a gateway.
func (b *fleetBuilder) addKeyServer(role pki.Role, name, region string, flags ...string) *localcluster.Process {
	respPort := strconv.Itoa(b.takePort())
	arguments := []string{
		"--name", name, "--region", region, "--host", loopbackHost, "--drain-delay", "0s",
		"--resp-port", respPort, "--http-port", strconv.Itoa(b.takePort()), "--rpc-port", strconv.Itoa(b.takePort()),
	}
	process := b.addProcess(role, name, append(arguments, flags...)...)
	process.Region = region
	process.RESPAddr = loopbackHost + ":" + respPort
	return process
}

func (b *fleetBuilder) addProcess(role pki.Role, name string, arguments ...string) *localcluster.Process {
	process := &localcluster.Process{
		Name: name, Role: role, Argv: append([]string{b.executable, string(role), "--config", b.getConfigPath()}, arguments...),
		DataDir: filepath.Join(b.directory, "data", name), LogFile: filepath.Join(b.directory, name+".log"),
	}
	b.processes = append(b.processes, process)
	return process
}
