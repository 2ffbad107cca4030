package sim

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/admission"
	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/changelog"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/placement/follower"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

// wallEpoch is the wall-clock time at which every simulation starts.
var wallEpoch = time.Unix(1_800_000_000, 0)

func (f *fleet) getWallTime(m *machine) time.Time {
	return wallEpoch.Add(m.wallOffset + time.Duration(float64(f.world.GetElapsed())*(1+m.clockDrift)))
}

// exitProcess handles a role's fatal error. Only an injected disk error or change of address excuses one.
func (f *fleet) exitProcess(p *process, cause error) {
	if p.machine.shard.isSupersededByCopy(cause) {
		f.count("origin: superseded")
	} else if !errors.Is(cause, errorfs.ErrInjected) && !p.machine.isDisplacedAfterReturn(f.world.GetElapsed(), cause) {
		f.addViolation(fmt.Sprintf("%v exited: %v", p.machine, cause))
	}
	f.restartMachine(p.machine, 100*time.Millisecond)
}

// originEnv applies capsOriginLatency to the origin. Its share of
// slow replies is fixed at its start, and no other timer of it exceeds maxLatencyAfterFaults.
type originEnv struct {
	rpc.Env
	*environment
}

func (e originEnv) After(delay time.Duration, callback func()) {
	e.Env.After(e.limitOriginLatency(delay), callback)
}

func (e *environment) limitOriginLatency(latency time.Duration) time.Duration {
	if e.capsOriginLatency && !e.isInjectingFaults() {
		return min(latency, maxLatencyAfterFaults)
	}
	return latency
}

func (f *fleet) startOrigin(p *process) {
	m := p.machine
	server, release := f.startOriginHost(p, originEnv{Env: p, environment: f.environment}, host.Options{
		Options: origin.Options{
			Shard: m.shard.Shard, Address: m.address.HostPort, LockID: uint64(keyspace.HashKey([]byte(m.name))),
			Replicas: m.shard.listOriginReplicas(), ReplicaIndex: slices.Index(m.shard.standbys, m) + 1,
			Logs: listAddresses(m.shard.replicas), Budget: f.getFleetBudget(f.Budget),
			Latency: f.OriginLatency, SlowLatency: f.SlowLatency, SlowShare: f.SlowShare,
			OnFatal: func(cause error) { f.exitProcess(p, cause) }, Logger: f.newLogger(m), Registerer: p.registry,
		},
		FS: m.disk, Directory: dataDirectory, InlineLimit: f.InlineLimit, GetWallTime: func() time.Time { return f.getWallTime(m) },
	})
	handler := &originHandler{Host: server, shard: m.shard, unconfirmedReads: map[int64]int64{}}
	p.Listen(handler)
	p.checkReady, p.drainer, p.originServer = handler.checkReady, server, server
	p.onStop = append(p.onStop, func() {
		// Pebble cannot be killed, so it keeps the old disk until it is closed.
		m.disk = cloneSyncedData(m.disk)
		report := handler.getSharedAudit()
		if f.Standbys > 0 {
			m.convertToWorldTime(&report)
		}
		f.recorder.audits = append(f.recorder.audits, checker.Audit{
			Shard: m.shard.GetIndex(), StartedUnixMillis: report.StartedUnixMS, Budget: int64(report.Budget), ReadsTotal: report.ReadsTotal,
			RejectedTotal: report.RejectedTotal, ReadsPerMillisecond: report.ReadsPerMS, BudgetChanges: report.BudgetChanges,
		})
	})
	f.releases = append(f.releases, release)
}

func (f *fleet) startReplica(p *process) {
	m := p.machine
	p.Do(func() {
		replica, err := changelog.NewReplica(p, changelog.Options{
			FS: p.openDisk(), Directory: dataDirectory, Shard: m.shard.Shard, Replicas: listAddresses(m.shard.replicas), ReplicaIndex: m.rank,
			DirectoryLockID: 1, // A machine runs one process at a time, and no replica moves to another.
			GetWallTime:     func() time.Time { return f.getWallTime(m) }, OnFailure: func(cause error) { f.exitProcess(p, cause) },
			Retention: f.Retention, RetentionBytes: f.RetentionBytes, TailBytes: f.TailBytes, HasSpare: f.LogSpares > 0,
			InitialNodes: f.NodesPerRegion, FailureGrace: f.FailureGrace, MaxStale: f.MaxStale, Logger: f.newLogger(m), Registerer: p.registry,
		})
		requireNoError(err)
		p.Listen(replica)
		p.checkReady, p.drainer, p.replica = replica.CheckReady, replica, replica
	})
}

func (f *fleet) startAdmission(p *process) {
	p.Do(func() {
		server, err := admission.NewServer(p, admission.Options{
			Shard: p.machine.shard.Shard, Origins: listAddresses(p.machine.shard.listOrigins()), Servers: listAddresses(p.machine.shard.admissions), ServerIndex: p.machine.rank,
			FamilyWeights: map[string]int{"price": 4, "stock": 4}, Logger: f.newLogger(p.machine), Registerer: p.registry,
		})
		requireNoError(err)
		p.Listen(server)
		p.checkReady, p.drainer = server.CheckReady, server
	})
}

func (f *fleet) startCacheNode(p *process) {
	m := p.machine
	n := &cacheNode{server: f.newServer(p), observer: observer{fetches: map[uint64]observedFetch{}, fetchEndCounts: map[history.Key]int{}}}
	memory, workerCount := f.Memory, max(f.Workers, 1)
	if workerCount > 1 {
		memory.StoreBytes, p.BatchDelay = max(memory.StoreBytes, int64(workerCount)*store.MinMemoryLimit), f.BatchDelay
	}
	p.Do(func() {
		var err error
		n.Node, err = cache.New(observedEnv{Env: p, node: n}, cache.Options{
			Member: m.getMember(), PartitionCount: f.Partitions, Shard: m.shard.Shard,
			Origins: listAddresses(m.shard.listOrigins()), Logs: listAddresses(m.shard.replicas), Admissions: listAddresses(m.shard.admissions),
			Memory: memory, WorkerCount: workerCount, MinParallelRecords: 2, MaxStaleByFamily: map[string]time.Duration{staleFamilies[0]: f.MaxStale},
			RequestTimeout: f.RequestTimeout, TransferRate: f.TransferRate,
			FS: p.openDisk(), DataDirectory: dataDirectory, Logger: f.newLogger(m), Registerer: p.registry,
			SharesMemory: f.KeepsMemory, InheritedMemory: m.keptMemory,
			OnFatal: func(cause error) { f.exitProcess(p, cause) },
		})
		requireNoError(err)
	})
	if m.keptMemory = nil; f.KeepsMemory {
		// After an injected disk error there is no file, and the next process loads the snapshots.
		p.onStop = append(p.onStop, func() { m.keptMemory, _ = n.DetachMemory() })
	}
	protocol := n.serve(n.Node, n.GetShedder())
	var logs [][]rpc.Address
	for _, s := range f.shards {
		logs = append(logs, listAddresses(s.replicas))
	}
	p.Do(func() { protocol.GetShardPlacement = follower.New(p, logs, f.newLogger(m)).GetPlacement })
	protocol.CanAnnounce = func(net.Conn, *auth.Grant) bool { return true }
	p.Listen(n.Node)
	p.node, p.checkReady, p.drainer = n, n.CheckReady, n.Node
	f.releases = append(f.releases, n.Close, func() { _ = m.keptMemory.Close() }) // It accepts a nil or closed file.
}
