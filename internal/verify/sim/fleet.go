package sim

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/changelog"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/origin/simulated"
	"example.com/lodestar/internal/verify/history"
)

const (
	dataDirectory   = "/data"
	exportDirectory = "/export"
)

type role string

const (
	roleOrigin    role = "origin"
	roleLog       role = "log"
	roleAdmission role = "admission"
	roleCache     role = "cache"
	roleGateway   role = "gateway"
	roleSidecar   role = "sidecar"
	// roleClient is an application process with a router.
	roleClient role = "client"
)

// fleet holds the machines of a simulation.
type fleet struct {
	*environment
	keys     *keyChooser
	recorder *recorder

	machines                              []*machine
	shards                                []*shard
	origins, replicas, admissions, caches []*machine
	gateways, sidecars, routedClients     []*machine
	machinesByName, machinesByAddress     map[string]*machine
}

// machine is what outlives a process: its address, clocks and disk.
type machine struct {
	role role
	// name is the first address, which a cache node may exchange with another.
	name    string
	address rpc.Address
	// formerAddresses lists those that the machine has given up.
	formerAddresses []rpc.Address
	// movedAt is the elapsed time of the last change of address.
	movedAt time.Duration
	// shard is nil for a gateway and a client.
	shard *shard
	// rank is the machine's index among those of its role and shard.
	rank int
	// historyID is history.NoNode unless the machine is a server.
	historyID  history.NodeID
	clockDrift float64
	wallOffset time.Duration
	// isStalling is true while injectHostStalls pauses the machine's processes.
	isStalling bool
	disk       *vfs.MemFS
	// keptMemory is what the last process of a cache node has left, or nil.
	keptMemory *os.File
	// backup is an earlier state of disk, or nil.
	backup *vfs.MemFS
	// extraDiskLatency is the sum of the active slow-disk faults.
	extraDiskLatency time.Duration
	// isSpare marks a cache node that stays down until it joins.
	isSpare bool
	// process is nil while the machine is down.
	process *process
	// invalidations holds the newest record that a cache node has applied, by key.
	invalidations map[history.Key]appliedRecord
}

func (m *machine) String() string { return m.name }

func (m *machine) getMember() wire.Member {
	return wire.Member{Name: m.String(), Region: m.address.Region, RPCAddr: m.address.HostPort, RESPAddr: m.address.HostPort}
}

func (m *machine) isRunning() bool { return m.process != nil }

func (m *machine) isReady() bool { return m.isRunning() && m.process.checkReady() == nil }

// process is one run of a machine's role.
type process struct {
	*rpctest.Process
	machine    *machine
	registry   *prometheus.Registry
	checkReady func() error
	drainer    drainer
	isDraining bool
	onStop     []func()
	// pauseCount is the number of active pauses, and stallCount that of those
	// which leave the hit path running.
	pauseCount, stallCount int
	// faultCount rises with each fault that makes the process's timers late.
	faultCount int
	// injectDiskFault, unless it is nil, is called before each disk operation.
	injectDiskFault func(errorfs.Op) error
	// calls holds the unfinished calls, by the time at which they were sent.
	calls map[time.Duration]*call
	// server is nil unless the role is roleCache, roleGateway or roleSidecar, and client unless it is roleClient.
	server *server
	client *routedClient
	// node is nil unless the role is roleCache.
	node *cacheNode
	// replica is nil unless the role is roleLog.
	replica *changelog.Replica
	// originServer is nil unless the role is roleOrigin.
	originServer *host.Host
}

// createFleet creates the machines and their disks, as lodestar up does.
func (f *fleet) createFleet() {
	f.machinesByName, f.machinesByAddress = map[string]*machine{}, map[string]*machine{}
	for _, s := range f.shards {
		f.addShardMachines(s)
	}
	for rank := range f.Gateways {
		f.gateways = append(f.gateways, f.addMachine(roleGateway, nil, rank, rank%f.Regions))
	}
	for rank := range f.RoutedClients {
		f.routedClients = append(f.routedClients, f.addMachine(roleClient, nil, rank, rank%f.Regions))
	}
	for rank := range f.Sidecars {
		f.sidecars = append(f.sidecars, f.addMachine(roleSidecar, nil, rank, rank%f.Regions))
	}
	for _, s := range f.shards {
		if f.hasDatabase() {
			f.createDatabase(s)
		} else {
			requireNoError(simulated.Create(s.origin.disk, dataDirectory, f.Dataset))
		}
		f.createLog(s, s.origin)
	}
	if f.Preload >= 0 {
		f.installExports(f.Preload, filter(f.caches, func(m *machine) bool { return !m.isSpare }))
	}
}

func (f *fleet) addShardMachines(s *shard) {
	s.origin = f.addMachine(roleOrigin, s, 0, 0)
	for rank := 1; rank <= f.Standbys; rank++ {
		s.standbys = append(s.standbys, f.addMachine(roleOrigin, s, rank, rank%f.Regions))
	}
	for rank := range f.Replicas + f.LogSpares {
		s.replicas = append(s.replicas, f.addMachine(roleLog, s, rank, rank%f.Regions))
	}
	for rank := range f.Admissions {
		s.admissions = append(s.admissions, f.addMachine(roleAdmission, s, rank, rank%min(f.Standbys+1, f.Regions)))
	}
	for rank := range f.Regions * (f.NodesPerRegion + f.SpareNodes) {
		m := f.addMachine(roleCache, s, rank, rank%f.Regions)
		m.isSpare, m.invalidations = rank >= f.Regions*f.NodesPerRegion, map[history.Key]appliedRecord{}
		s.caches = append(s.caches, m)
	}
	f.origins = append(f.origins, s.listOrigins()...)
	f.replicas, f.admissions, f.caches = append(f.replicas, s.replicas...), append(f.admissions, s.admissions...), append(f.caches, s.caches...)
}

func (f *fleet) addMachine(r role, s *shard, rank, regionIndex int) *machine {
	address := rpc.Address{Region: fmt.Sprintf("r%d", regionIndex), HostPort: fmt.Sprintf("%s%d-r%d", r, rank, regionIndex)}
	if s != nil && !s.IsWhole() {
		address.HostPort += fmt.Sprint("-s", s.GetIndex())
	}
	m := &machine{role: r, name: address.HostPort, shard: s, rank: rank, address: address, disk: vfs.NewCrashableMem()}
	if f.HasDrift {
		m.clockDrift = choose(f.random, -1., 0, 1) * maxServerDrift
		if r == roleCache || r == roleGateway || r == roleSidecar {
			m.clockDrift *= maxCacheDrift / maxServerDrift
		}
	}
	f.machines, f.machinesByName[m.name], f.machinesByAddress[address.HostPort] = append(f.machines, m), m, m
	return m
}

// createLog binds the stopped origin on source to a new log on the stopped replicas. The other origin replicas start empty.
func (f *fleet) createLog(s *shard, source *machine) {
	logID := keyspace.NewLogID(f.random.Uint64(), f.hasDatabase()).WithShard(s.Shard)
	if s.hasLog {
		logID = logID.AsReplacement()
	}
	s.hasLog = true
	start, err := rowstore.BindLog(source.disk, dataDirectory, logID)
	requireNoError(err)
	for _, m := range s.listOrigins() {
		if m.backup = nil; m != source {
			m.disk = vfs.NewCrashableMem()
		}
	}
	for _, m := range s.replicas[:f.Replicas] {
		m.disk = vfs.NewCrashableMem()
		requireNoError(changelog.Create(m.disk, dataDirectory, changelog.CreateOptions{
			LogID: logID, Start: start, PartitionCount: f.Partitions, ReplicaIndex: m.rank, ReplicaCount: f.Replicas,
		}))
	}
}

// installExports replaces the disks of stopped cache nodes with an offline export
// of a copy of their origin's disk.
func (f *fleet) installExports(preload float64, nodes []*machine) {
	for _, s := range f.shards {
		f.installExport(s, preload, filter(nodes, func(m *machine) bool { return m.shard == s }))
	}
}

func (f *fleet) installExport(s *shard, preload float64, nodes []*machine) {
	source := cloneSyncedData(cmp.Or(s.findActiveOrigin(), s.origin).disk)
	requireNoError(simulated.Export(context.Background(), source, dataDirectory,
		host.ExportOptions{OutputDirectory: exportDirectory, PartitionCount: f.Partitions, Preload: preload, Shard: s.Shard}))
	requireNoError(snapshot.Link(source, exportDirectory, dataDirectory))
	for _, m := range nodes {
		m.disk = vfs.NewCrashableMem()
		directory := snapshot.GetDirectory(source, dataDirectory)
		_, err := vfs.Clone(source, m.disk, directory, directory, vfs.CloneSync)
		requireNoError(err)
	}
}

func (f *fleet) startFleet() {
	for _, m := range f.machines {
		f.world.Schedule(drawUniform(f.random, 100*time.Millisecond), func() { f.startMachine(m) })
	}
}

// startMachine starts the role of m, unless m is running or spare.
func (f *fleet) startMachine(m *machine) {
	if m.isRunning() || m.isSpare {
		return
	}
	f.writeTrace("%v starts", m)
	p := &process{Process: f.world.Start(m.address), machine: m, registry: prometheus.NewRegistry()}
	p.ClockDrift = m.clockDrift
	p.GetWorkDuration = func() time.Duration { return drawUniform(f.random, f.DiskLatency/2+m.extraDiskLatency) }
	p.GetCompletionDelay = p.GetWorkDuration
	m.process = p
	switch m.role {
	case roleOrigin:
		f.startOrigin(p)
	case roleLog:
		f.startReplica(p)
	case roleAdmission:
		f.startAdmission(p)
	case roleCache:
		f.startCacheNode(p)
	case roleGateway:
		f.startGateway(p)
	case roleSidecar:
		f.startSidecar(p)
	case roleClient:
		f.startRoutedClient(p)
	}
}

// stopMachine kills the process of m, if it has one. Unsynced writes survive.
func (f *fleet) stopMachine(m *machine) {
	p := m.process
	if p == nil {
		return
	}
	f.writeTrace("%v stops", m)
	m.process = nil
	p.Kill()
	for _, callback := range p.onStop {
		callback()
	}
	f.countMetrics(p)
}

func areAllReady(machines []*machine) bool {
	return !slices.ContainsFunc(machines, func(m *machine) bool { return !m.isSpare && !m.isReady() })
}

func listAddresses(machines []*machine) []rpc.Address {
	addresses := make([]rpc.Address, len(machines))
	for index, m := range machines {
		addresses[index] = m.address
	}
	return addresses
}

// restartMachine kills the process of m, and starts another after downtime.
func (f *fleet) restartMachine(m *machine, downtime time.Duration) {
	f.stopMachine(m)
	f.world.Schedule(downtime, func() { f.startMachine(m) })
}

func (f *fleet) listServers() []*machine { return slices.Concat(f.caches, f.gateways, f.sidecars) }
