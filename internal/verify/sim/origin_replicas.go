package sim

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/connector/memory"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
)

// withStandbys gives each origin of c further replicas.
func (c config) withStandbys(seed uint64) config {
	r := rand.New(rand.NewPCG(seed, 3))
	c.Standbys, c.FaultDuration = choose(r, 1, 2, 2), choose(r, 6*time.Second, 9*time.Second, 14*time.Second)
	c.Admissions, c.WriteRate = max(c.Admissions, choose(r, 1, 3)), max(c.WriteRate, choose(r, 2., 20))
	if drawBool(r, 0.5) { // Only then may the active replica lose its disk.
		c.Retention, c.RetentionBytes = 15*time.Minute, 0
	}
	// The model of TRUNCATE withholds records by index, at which a successor may commit others.
	c.HasDiscards = false
	return c
}

func (s *shard) listOrigins() []*machine { return slices.Concat([]*machine{s.origin}, s.standbys) }

func (s *shard) listOriginReplicas() (replicas []origin.ReplicaAddress) {
	for _, m := range s.listOrigins() {
		replicas = append(replicas, origin.ReplicaAddress{Name: m.name, Address: m.address})
	}
	return replicas
}

func (s *shard) observeEpoch(message wire.Message) {
	switch message := message.(type) {
	case *wire.PublishState:
		s.lastEpoch = max(s.lastEpoch, message.Holder.Epoch)
	case *wire.EpochReply:
		s.lastEpoch = max(s.lastEpoch, message.Holder.Epoch)
	}
}

// findActiveOrigin returns the replica that holds the last epoch, or nil. A single origin need not be running.
func (s *shard) findActiveOrigin() *machine {
	if len(s.standbys) == 0 {
		return s.origin
	}
	for _, m := range filter(s.listOrigins(), (*machine).isRunning) {
		if server := m.process.originServer; server.CheckReady() == nil && wire.OriginEpoch(server.GetStatus(false).Origin.Epoch) >= s.lastEpoch {
			return m
		}
	}
	return nil
}

// checkReady accepts a standby that could take over.
func (h *originHandler) checkReady() error {
	if h.CheckNotStandby() != nil {
		return h.CheckAvailable()
	}
	return h.CheckReady()
}

// convertToWorldTime removes the drift of m's clock from its audit, so that the replicas' audits can be summed.
// RejectedTotal still judges each on its own clock.
func (m *machine) convertToWorldTime(report *host.AuditReport) {
	convertTime := func(unixMS int64) int64 {
		return wallEpoch.UnixMilli() + int64(float64(unixMS-wallEpoch.UnixMilli())/(1+m.clockDrift))
	}
	var counts, changes [][2]int64
	for _, count := range report.ReadsPerMS {
		if unixMS := convertTime(count[0]); len(counts) > 0 && counts[len(counts)-1][0] == unixMS {
			counts[len(counts)-1][1] += count[1]
		} else {
			counts = append(counts, [2]int64{unixMS, count[1]})
		}
	}
	for _, change := range report.BudgetChanges {
		changes = append(changes, [2]int64{convertTime(change[0]), change[1]})
	}
	report.ReadsPerMS, report.BudgetChanges = counts, changes
}

// failoverFaultKinds get the active replica as their target, or any other.
var failoverFaultKinds = []faultKind{
	{"kill of an origin replica", 1, originRole, (*faultInjector).injectKill},
	{"pause of an origin replica", 1, originRole, (*faultInjector).injectPause},
	{"clean restart of an origin replica", 1, originRole, (*faultInjector).injectCleanRestart},
	{"origin replica cut from the log", 1, originRole, (*faultInjector).injectReplicaCut},
	{"origin replica cut from the log after a reset", 1, originRole, (*faultInjector).injectReplicaReset},
	{"loss of an origin replica's region", 0.5, originRole, (*faultInjector).injectRegionLoss},
	{"empty disk of an origin replica", 1, originRole, func(i *faultInjector, f fault) string { return i.replaceOriginDisk(f, vfs.NewCrashableMem()) }},
	{"old disk of an origin replica", 1, originRole, (*faultInjector).injectOldOriginDisk},
	{"promotion", 1, originRole, (*faultInjector).injectPromotion},
}

func (i *faultInjector) startFailovers() {
	enabled := append(filter(failoverFaultKinds, func(faultKind) bool { return drawBool(i.random, 0.4) }), choose(i.random, failoverFaultKinds...))
	i.repeatDuringFaults(choose(i.random, 0.4, 1, 2), func() {
		s, kind := choose(i.random, i.fleet.shards...), choose(i.random, enabled...)
		if target := choose(i.random, s.listOrigins()...); drawBool(i.random, kind.probability) {
			i.injectFault(kind, choose(i.random, target, cmp.Or(s.findActiveOrigin(), target)), choose(i.random, i.fleet.machines...))
		}
	})
	i.repeatDuringFaults(1, func() {
		if m := choose(i.random, i.fleet.origins...); m.backup == nil || drawBool(i.random, 0.3) {
			m.backup = cloneSyncedData(m.disk)
		}
	})
}

// injectReplicaCut leaves the target its clients, so it keeps taking writes and reads.
func (i *faultInjector) injectReplicaCut(f fault) string {
	logs, targets := f.target.shard.replicas, []*machine{f.target}
	i.network.impairNetwork(&impairment{senders: logs, receivers: targets}, f.duration)
	i.network.impairNetwork(&impairment{senders: targets, receivers: logs}, f.duration)
	return f.target.String()
}

// injectReplicaReset also lets the log see the connections close, so a successor claims soonest.
func (i *faultInjector) injectReplicaReset(f fault) string {
	for _, m := range filter(f.target.shard.replicas, (*machine).isRunning) {
		m.process.ResetConnectionsTo(f.target.address)
	}
	return i.injectReplicaCut(f)
}

func (i *faultInjector) injectRegionLoss(f fault) string {
	group := filter(i.fleet.machines, func(m *machine) bool { return m.address.Region == f.target.address.Region })
	for _, m := range group {
		i.cutPower(m, f.duration)
	}
	i.network.impairNetwork(&impairment{senders: group, receivers: i.fleet.machines}, f.duration)
	return f.target.address.Region
}

func (i *faultInjector) injectOldOriginDisk(f fault) string {
	if f.target.backup == nil {
		return ""
	}
	return i.replaceOriginDisk(f, cloneSyncedData(f.target.backup))
}

// replaceOriginDisk restarts the target on disk, if another store can reach the log's head without the target's.
func (i *faultInjector) replaceOriginDisk(f fault, disk *vfs.MemFS) string {
	s := f.target.shard
	active, keepsAllRecords := s.findActiveOrigin(), i.Retention > time.Minute && i.RetentionBytes == 0
	hasSurvivor := slices.ContainsFunc(s.listOrigins(), func(m *machine) bool {
		return m != f.target && (m == active || keepsAllRecords && m.isReady() && m.process.originServer.CheckNotStandby() != nil)
	})
	if !hasSurvivor || s.isOriginRepairing {
		return ""
	}
	i.fleet.restartMachine(f.target, f.duration)
	f.target.disk, s.isOriginRepairing = disk, true
	i.awaitOriginRepair(f.target)
	if f.target == active {
		i.count("origin replicas: the active one lost its disk")
	}
	return f.target.String()
}

func (i *faultInjector) awaitOriginRepair(m *machine) {
	i.world.Schedule(pollInterval, func() {
		if m.shard.isOriginRepairing = !m.isReady(); m.shard.isOriginRepairing {
			i.awaitOriginRepair(m)
		}
	})
}

func (i *faultInjector) injectPromotion(f fault) string {
	active, promoted := f.target.shard.findActiveOrigin(), choose(i.random, f.target.shard.listOrigins()...)
	if active == nil {
		return ""
	}
	p := active.process
	p.Schedule(0, func() {
		p.originServer.Promote(promoted.name, func(err error) {
			if err == nil && promoted != active {
				i.count("origin replicas: promoted")
			}
		})
	})
	return promoted.String()
}

// checkStores requires that the replicas of each origin have the same rows and state at the same index.
func (r *recoveryChecker) checkStores() {
	for _, s := range r.fleet.shards {
		var disks []*vfs.MemFS
		isLevel := r.world.RunUntil(recoveryTimeout, func() bool {
			active := s.findActiveOrigin()
			return active != nil && !slices.ContainsFunc(s.listOrigins(), func(m *machine) bool {
				return !m.isReady() || m.process.originServer.GetSequenced() != active.process.originServer.GetCommitted().Index
			})
		})
		if !isLevel {
			r.addViolation(fmt.Sprintf("recovery: the origin's replicas are at different indexes after %v without faults", recoveryTimeout), r.listUnreadyRoles()...)
			return
		}
		for _, m := range s.listOrigins() {
			disks = append(disks, cloneSyncedData(m.disk))
		}
		expectedIndex, expected := r.describeStore(disks[0])
		for rank, disk := range disks[1:] {
			// A commit may be durable and not yet published.
			if index, rows := r.describeStore(disk); index == expectedIndex {
				if r.count("checked: equal stores"); !slices.Equal(rows, expected) {
					isShared := func(row string) bool { return slices.Contains(rows, row) && slices.Contains(expected, row) }
					r.addViolation(fmt.Sprintf("the stores of %v and %v differ at index %d", s.origin, s.standbys[rank], index), slices.DeleteFunc(slices.Concat(expected, rows), isShared)...)
				}
			}
		}
	}
}

func (r *recoveryChecker) describeStore(disk *vfs.MemFS) (_ keyspace.Index, rows []string) {
	kind := "simulated"
	if r.hasDatabase() {
		kind = memory.StoreKind
	}
	store, err := rowstore.Open(disk, dataDirectory, kind, rowstore.Options{Logger: slog.New(slog.DiscardHandler)})
	requireNoError(err)
	defer func() { requireNoError(store.Close()) }()
	requireNoError(store.ScanRowsAfter(nil, func(_, key []byte, row origin.Row) error {
		rows = append(rows, fmt.Sprintf("%s: kind %d, index %d, value %x", key, row.Kind, row.Index, keyspace.HashKey(row.Value)))
		return nil
	}))
	state, err := store.LoadState()
	requireNoError(err)
	return store.GetCommitted(), append(rows, fmt.Sprintf("state %x", state))
}
