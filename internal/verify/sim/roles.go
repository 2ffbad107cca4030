package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/admission"
	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/changelog"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/simulated"
	"example.com/lodestar/internal/verify/checker"
)

// wallEpoch is the wall-clock time at which every simulation starts.
var wallEpoch = time.Unix(1_800_000_000, 0)

func (s *simulation) getWallTime(m *machine) time.Time {
	return wallEpoch.Add(m.wallOffset + time.Duration(float64(s.world.GetElapsed())*(1+m.clockDrift)))
}

// exitProcess handles a role's fatal error. Only an injected disk error excuses one.
func (s *simulation) exitProcess(p *process, cause error) {
	if !errors.Is(cause, errorfs.ErrInjected) {
		s.addViolation(fmt.Sprintf("%v exited: %v", p.machine, cause))
	}
	s.restartMachine(p.machine, 100*time.Millisecond)
}

// originEnv ends the origin's slow replies with the other faults. Its share of
// slow replies is fixed at its start, and no other timer of it exceeds maxLatencyAfterFaults.
type originEnv struct {
	rpc.Env
	simulation *simulation
}

func (e originEnv) After(delay time.Duration, callback func()) {
	if !e.simulation.isInjectingFaults() {
		delay = min(delay, maxLatencyAfterFaults)
	}
	e.Env.After(delay, callback)
}

func (s *simulation) startOrigin(p *process) {
	m := p.machine
	server, err := simulated.Start(originEnv{Env: p, simulation: s}, host.Options{
		Options: origin.Options{
			Logs: listAddresses(s.replicas), Budget: s.Budget, Latency: s.OriginLatency, SlowLatency: s.SlowLatency, SlowShare: s.SlowShare,
			OnFatal: func(cause error) { s.exitProcess(p, cause) }, Logger: s.newLogger(m), Registerer: p.registry,
		},
		FS: m.disk, Directory: dataDirectory, InlineLimit: s.InlineLimit, StartedAt: s.getWallTime(m),
	})
	requireNoError(err)
	p.Listen(server)
	p.checkReady, p.drainer, p.originServer = server.CheckReady, server, server
	p.onStop = append(p.onStop, func() {
		// Pebble cannot be killed, so it keeps the old disk until it is closed.
		m.disk = cloneSyncedData(m.disk)
		report := server.Audit.GetReport(0)
		s.audits = append(s.audits, checker.Audit{
			StartedUnixMillis: report.StartedUnixMS, Budget: int64(report.Budget), ReadsTotal: report.ReadsTotal,
			RejectedTotal: report.RejectedTotal, ReadsPerMillisecond: report.ReadsPerMS, BudgetChanges: report.BudgetChanges,
		})
	})
	s.releases = append(s.releases, func() { _ = server.Close() })
}

func (s *simulation) startReplica(p *process) {
	m := p.machine
	p.Do(func() {
		replica, err := changelog.NewReplica(p, changelog.Options{
			FS: p.openDisk(), Directory: dataDirectory, Replicas: listAddresses(s.replicas), ReplicaIndex: m.rank,
			GetWallTime: func() time.Time { return s.getWallTime(m) }, OnFailure: func(cause error) { s.exitProcess(p, cause) },
			Retention: s.Retention, RetentionBytes: s.RetentionBytes, TailBytes: s.TailBytes,
			InitialNodes: s.NodesPerRegion, FailureGrace: s.FailureGrace, MaxStale: s.MaxStale, Logger: s.newLogger(m), Registerer: p.registry,
		})
		requireNoError(err)
		p.Listen(replica)
		p.checkReady, p.drainer = replica.CheckReady, replica
	})
}

func (s *simulation) startAdmission(p *process) {
	p.Do(func() {
		server, err := admission.NewServer(p, admission.Options{
			Origin: s.origin.address, ServerIndex: p.machine.rank, ServerCount: s.Admissions,
			FamilyWeights: map[string]int{"price": 4, "stock": 4}, Logger: s.newLogger(p.machine), Registerer: p.registry,
		})
		requireNoError(err)
		p.Listen(server)
		p.checkReady, p.drainer = server.CheckReady, server
	})
}

func (s *simulation) startCacheNode(p *process) {
	m := p.machine
	n := newCacheNode(s, p)
	p.Do(func() {
		var err error
		n.Node, err = cache.New(observedEnv{Env: p, node: n}, cache.Options{
			Member:         wire.Member{Name: m.String(), Region: m.address.Region, RPCAddr: m.address.HostPort},
			PartitionCount: s.Partitions, Origin: s.origin.address, Logs: listAddresses(s.replicas), Admissions: listAddresses(s.admissions),
			Memory: s.Memory, MaxStaleByFamily: map[string]time.Duration{staleFamilies[0]: s.MaxStale},
			RequestTimeout: s.RequestTimeout, TransferRate: s.TransferRate,
			FS: p.openDisk(), DataDirectory: dataDirectory, Logger: s.newLogger(m), Registerer: p.registry,
			OnFatal: func(cause error) { s.exitProcess(p, cause) },
		})
		requireNoError(err)
	})
	n.reader = n.NewLocalReader()
	p.Listen(n.Node)
	p.node, p.checkReady, p.drainer = n, n.CheckReady, n.Node
	p.onStop = append(p.onStop, n.abandonCalls)
	s.releases = append(s.releases, n.Close)
}
