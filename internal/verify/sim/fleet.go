package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/changelog"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/origin/simulated"
	"example.com/lodestar/internal/verify/checker"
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
)

// fleet holds the machines of a simulation.
type fleet struct {
	machines                     []*machine
	origin                       *machine
	replicas, admissions, caches []*machine
	machinesByName               map[string]*machine
	// audits holds the audit of each origin process that has ended.
	audits []checker.Audit
	// releases free the memory and goroutines of the processes, after the run.
	releases []func()
}

// machine is what outlives a process: its address, clocks and disk.
type machine struct {
	role    role
	address rpc.Address
	// rank is the machine's index among those of its role.
	rank       int
	clockDrift float64
	wallOffset time.Duration
	disk       *vfs.MemFS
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

func (m *machine) String() string { return m.address.HostPort }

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
	// disturbanceCount rises with each fault that makes the process's timers late.
	disturbanceCount int
	// injectDiskFault, unless it is nil, is called before each disk operation.
	injectDiskFault func(errorfs.Op) error
	// node is nil unless the role is roleCache.
	node *cacheNode
	// originServer is nil unless the role is roleOrigin.
	originServer *simulated.Origin
}

// createFleet creates the machines and their disks, as lodestar up does.
func (s *simulation) createFleet() {
	s.machinesByName = map[string]*machine{}
	s.origin = s.addMachine(roleOrigin, 0, 0)
	for rank := range s.Replicas {
		s.replicas = append(s.replicas, s.addMachine(roleLog, rank, rank%s.Regions))
	}
	for rank := range s.Admissions {
		s.admissions = append(s.admissions, s.addMachine(roleAdmission, rank, 0))
	}
	for rank := range s.Regions * (s.NodesPerRegion + s.SpareNodes) {
		m := s.addMachine(roleCache, rank, rank%s.Regions)
		m.isSpare, m.invalidations = rank >= s.Regions*s.NodesPerRegion, map[history.Key]appliedRecord{}
		s.caches = append(s.caches, m)
	}
	requireNoError(simulated.Create(s.origin.disk, dataDirectory, s.Dataset))
	s.createLog()
	if s.Preload >= 0 {
		s.installExport(s.Preload, s.caches[:s.Regions*s.NodesPerRegion])
	}
}

func (s *simulation) addMachine(r role, rank, regionIndex int) *machine {
	address := rpc.Address{Region: fmt.Sprintf("r%d", regionIndex), HostPort: fmt.Sprintf("%s%d-r%d", r, rank, regionIndex)}
	m := &machine{role: r, rank: rank, address: address, disk: vfs.NewCrashableMem()}
	if s.HasDrift {
		m.clockDrift = choose(s.random, -1., 0, 1) * maxServerDrift
		if r == roleCache {
			m.clockDrift *= maxCacheDrift / maxServerDrift
		}
	}
	s.machines, s.machinesByName[address.HostPort] = append(s.machines, m), m
	return m
}

// createLog binds the stopped origin to a new log on the stopped replicas.
func (s *simulation) createLog() {
	logID := keyspace.NewLogID(s.random.Uint64(), false)
	start, err := rowstore.BindLog(s.origin.disk, dataDirectory, logID)
	requireNoError(err)
	for _, m := range s.replicas {
		m.disk = vfs.NewCrashableMem()
		requireNoError(changelog.Create(m.disk, dataDirectory, changelog.CreateOptions{
			LogID: logID, Start: start, PartitionCount: s.Partitions, ReplicaIndex: m.rank, ReplicaCount: s.Replicas,
		}))
	}
}

// installExport replaces the disks of stopped cache nodes with an offline export
// of a copy of the origin's disk.
func (s *simulation) installExport(preload float64, nodes []*machine) {
	source := cloneSyncedData(s.origin.disk)
	requireNoError(simulated.Export(context.Background(), source, dataDirectory,
		host.ExportOptions{OutputDirectory: exportDirectory, PartitionCount: s.Partitions, Preload: preload}))
	requireNoError(snapshot.Link(source, exportDirectory, dataDirectory))
	for _, m := range nodes {
		m.disk = vfs.NewCrashableMem()
		directory := snapshot.GetDirectory(source, dataDirectory)
		_, err := vfs.Clone(source, m.disk, directory, directory, vfs.CloneSync)
		requireNoError(err)
	}
}

func (s *simulation) startFleet() {
	for _, m := range s.machines {
		s.world.Schedule(drawUniform(s.random, 100*time.Millisecond), func() { s.startMachine(m) })
	}
}

// startMachine starts the role of m, unless m is running or spare.
func (s *simulation) startMachine(m *machine) {
	if m.isRunning() || m.isSpare {
		return
	}
	s.writeTrace("%v starts", m)
	p := &process{Process: s.world.Start(m.address), machine: m, registry: prometheus.NewRegistry()}
	p.ClockDrift = m.clockDrift
	p.GetWorkDuration = func() time.Duration { return drawUniform(s.random, s.DiskLatency/2+m.extraDiskLatency) }
	p.GetCompletionDelay = p.GetWorkDuration
	m.process = p
	switch m.role {
	case roleOrigin:
		s.startOrigin(p)
	case roleLog:
		s.startReplica(p)
	case roleAdmission:
		s.startAdmission(p)
	case roleCache:
		s.startCacheNode(p)
	}
}

// stopMachine kills the process of m, if it has one. Unsynced writes survive.
func (s *simulation) stopMachine(m *machine) {
	p := m.process
	if p == nil {
		return
	}
	s.writeTrace("%v stops", m)
	m.process = nil
	p.Kill()
	for _, callback := range p.onStop {
		callback()
	}
	s.countMetrics(p)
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
