package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// fault holds the arguments of one injection.
type fault struct {
	// other is the remote end of a fault that concerns two machines.
	target, other *machine
	duration      time.Duration
}

// faultKind is one kind of fault.
type faultKind struct {
	name string
	// probability is the share of its draws that are injected. It is low for
	// faults that leave little of the fleet running.
	probability float64
	// roles lists the roles of a valid target, or is nil for all.
	roles []role
	// inject describes what it did, or returns "" if the fault does not apply now.
	inject func(*faultInjector, fault) string
}

var (
	cacheRole   = []role{roleCache}
	originRole  = []role{roleOrigin}
	gatewayRole = []role{roleGateway}
	diskRoles   = []role{roleCache, roleLog}
)

var faultKinds = []faultKind{
	{"kill", 1, nil, (*faultInjector).injectKill},
	{"power loss", 1, nil, (*faultInjector).injectPowerLoss},
	{"power loss during a write", 1, diskRoles, (*faultInjector).injectPowerLossInWrite},
	{"pause", 1, nil, (*faultInjector).injectPause},
	{"suspend", 1, nil, (*faultInjector).injectSuspend},
	{"event loop stall", 1, cacheRole, (*faultInjector).injectStall},
	{"clock step", 0.5, []role{roleCache, roleLog, roleGateway, roleSidecar, roleClient}, (*faultInjector).injectClockStep},
	{"wall clock step", 0.5, []role{roleLog}, (*faultInjector).injectWallClockStep},
	{"partition", 1, nil, (*faultInjector).injectPartition},
	{"delay", 1, nil, (*faultInjector).injectDelay},
	{"slow log delivery", 1, cacheRole, (*faultInjector).injectSlowLog},
	{"slow fetches", 1, cacheRole, (*faultInjector).injectSlowFetches},
	{"cut from the log", 1, cacheRole, (*faultInjector).injectLogCut},
	{"lagging replica", 1, []role{roleLog}, (*faultInjector).injectSlowLog},
	{"restart into a slow replay", 1, cacheRole, (*faultInjector).injectSlowReplay},
	{"restart among lagging peers", 1, cacheRole, (*faultInjector).injectRestartAmongLaggingPeers},
	{"change of owner during slow fetches", 1, cacheRole, (*faultInjector).injectSlowHandover},
	{"connection reset", 1, nil, (*faultInjector).injectReset},
	{"slow disk", 1, nil, (*faultInjector).injectSlowDisk},
	{"disk errors", 0.5, diskRoles, (*faultInjector).injectDiskErrors},
	{"empty disk", 1, diskRoles, (*faultInjector).injectEmptyDisk},
	{"old disk", 1, diskRoles, (*faultInjector).injectOldDisk},
	{"corrupt disk", 0.5, diskRoles, (*faultInjector).injectCorruptDisk},
	{"empty region", 0.5, cacheRole, (*faultInjector).injectEmptyRegion},
	{"restart from an export", 0.3, cacheRole, (*faultInjector).injectExportRestart},
	{"log replacement", 0.3, nil, (*faultInjector).injectLogReplacement},
	{"join", 1, nil, (*faultInjector).injectJoin},
	{"leave", 1, cacheRole, (*faultInjector).injectLeave},
	{"permanent failure", 0.5, cacheRole, (*faultInjector).injectPermanentFailure},
	{"removal of silent nodes", 1, cacheRole, (*faultInjector).injectRemoval},
	{"clean restart", 1, nil, (*faultInjector).injectCleanRestart},
	{"clean restart of the origin", 1, originRole, (*faultInjector).injectCleanRestart},
	{"gateway failover to lagging nodes", 1, gatewayRole, (*faultInjector).injectFailoverToLaggingNodes},
	{"gateway restart among lagging nodes", 1, gatewayRole, (*faultInjector).injectRestartAmongLaggingPeers},
	{"slow replies of aging nodes to a gateway", 1, gatewayRole, (*faultInjector).injectSlowAgingReplies},
	{"gateway cut from the origin", 1, gatewayRole, (*faultInjector).injectOriginCut},
	{"log replacement unseen by a gateway", 0.5, gatewayRole, (*faultInjector).injectUnseenLogReplacement},
	{"budget change", 1, originRole, (*faultInjector).injectBudgetChange},
}

// chooseGroup returns m alone, or with the machines of its role, its region or both.
func (i *faultInjector) chooseGroup(m *machine) []*machine {
	hasRole, hasRegion := drawBool(i.random, 0.5), drawBool(i.random, 0.5)
	if !hasRole && !hasRegion || drawBool(i.random, 0.5) {
		return []*machine{m}
	}
	return filter(i.fleet.machines, func(other *machine) bool {
		return (!hasRole || other.role == m.role) && (!hasRegion || other.address.Region == m.address.Region)
	})
}

func (i *faultInjector) injectKill(f fault) string {
	i.fleet.restartMachine(f.target, f.duration)
	return f.target.String()
}

func (i *faultInjector) cutPower(m *machine, downtime time.Duration) {
	i.fleet.restartMachine(m, downtime)
	if slices.Contains(diskRoles, m.role) { // the origin loses unsynced writes at every stop
		m.disk = losePower(i.random, m.disk)
	}
}

// injectPowerLoss also blocks the resets that would tell the peers at once.
func (i *faultInjector) injectPowerLoss(f fault) string {
	group := i.chooseGroup(f.target)
	for _, m := range group {
		i.cutPower(m, f.duration)
	}
	i.network.impairNetwork(&impairment{senders: group, receivers: i.fleet.machines}, f.duration)
	return fmt.Sprint(group)
}

func (i *faultInjector) injectPowerLossInWrite(f fault) string {
	p, remainingCount := f.target.process, 1+i.random.IntN(10)
	if p == nil {
		return ""
	}
	p.injectDiskFault = func(operation errorfs.Op) error {
		if remainingCount--; remainingCount == 0 && i.isInjectingFaults() {
			i.recordFault("power loss before a disk operation", fmt.Sprintf("%v %s", f.target, operation.Path))
			i.cutPower(f.target, i.limitToFaultPhase(f.duration))
		}
		return nil
	}
	return fmt.Sprintf("%v, within %d disk operations", f.target, remainingCount)
}

// pauseProcess stops the turns of the target, and reports whether it was running.
func (i *faultInjector) pauseProcess(f fault) bool {
	p := f.target.process
	if p == nil {
		return false
	}
	p.pauseCount++
	p.faultCount++
	p.Pause()
	i.world.Schedule(f.duration, func() {
		if p.pauseCount--; p.pauseCount == 0 {
			p.faultCount++
			p.Resume()
		}
	})
	return true
}

func (i *faultInjector) injectPause(f fault) string {
	if !i.pauseProcess(f) {
		return ""
	}
	return f.target.String()
}

func (i *faultInjector) injectSuspend(f fault) string {
	if p := f.target.process; p == nil || p.pauseCount > 0 {
		return ""
	}
	f.target.process.DelayTimers(f.duration)
	return i.injectPause(f)
}

func (i *faultInjector) injectStall(f fault) string {
	p := f.target.process
	if !i.pauseProcess(f) {
		return ""
	}
	p.stallCount++
	i.world.Schedule(f.duration, func() { p.stallCount-- })
	return f.target.String()
}

// injectClockStep never targets admission or the origin: I6 assumes that their
// clocks advance at nearly the same rate.
func (i *faultInjector) injectClockStep(f fault) string {
	p := f.target.process
	if p == nil {
		return ""
	}
	p.faultCount++
	p.StepClock(f.duration)
	return f.target.String()
}

func (i *faultInjector) injectWallClockStep(f fault) string {
	f.target.wallOffset = choose(i.random, -time.Hour, -f.duration, 0, f.duration, time.Hour)
	return fmt.Sprintf("%v to an offset of %v", f.target, f.target.wallOffset)
}

// impairGroups impairs one or both directions between the target's group and other machines.
func (i *faultInjector) impairGroups(f fault, delay time.Duration) string {
	first, second := i.chooseGroup(f.target), i.chooseGroup(f.other)
	if drawBool(i.random, 0.5) {
		second = filter(i.fleet.machines, func(m *machine) bool { return !slices.Contains(first, m) })
	}
	if drawBool(i.random, 0.5) {
		first, second = second, first
	}
	i.network.impairNetwork(&impairment{senders: first, receivers: second, delay: delay}, f.duration)
	if drawBool(i.random, 0.6) {
		return fmt.Sprintf("from %v to %v", first, second)
	}
	i.network.impairNetwork(&impairment{senders: second, receivers: first, delay: delay}, f.duration)
	return fmt.Sprintf("between %v and %v", first, second)
}

func (i *faultInjector) injectPartition(f fault) string { return i.impairGroups(f, 0) }

func (i *faultInjector) injectDelay(f fault) string {
	delay := drawLogUniform(i.random, 10*time.Millisecond, 3*time.Second)
	return fmt.Sprintf("%v %s", delay, i.impairGroups(f, delay))
}

func (i *faultInjector) injectReset(f fault) string {
	switch {
	case !f.target.isRunning():
		return ""
	case drawBool(i.random, 0.3):
		f.target.process.ResetConnections()
		return f.target.String()
	default:
		f.target.process.ResetConnectionsTo(f.other.address)
		return fmt.Sprintf("between %v and %v", f.target, f.other)
	}
}

// slowDownDisk also applies to a process that starts during the fault.
func (i *faultInjector) slowDownDisk(f fault, latency time.Duration) {
	f.target.extraDiskLatency += latency
	i.world.Schedule(f.duration, func() { f.target.extraDiskLatency -= latency })
}

func (i *faultInjector) injectSlowDisk(f fault) string {
	latency := drawLogUniform(i.random, 10*time.Millisecond, 500*time.Millisecond)
	i.slowDownDisk(f, latency)
	return fmt.Sprintf("%v by %v", f.target, latency)
}

func (i *faultInjector) injectDiskErrors(f fault) string {
	p := f.target.process
	if p == nil {
		return ""
	}
	endsAt := i.world.GetElapsed() + f.duration
	p.injectDiskFault = func(errorfs.Op) error {
		if i.world.GetElapsed() < endsAt && drawBool(i.random, 0.2) {
			return errorfs.ErrInjected
		}
		return nil
	}
	return f.target.String()
}

// replaceDisk restarts the target on disk, unless the log could not survive that.
func (i *faultInjector) replaceDisk(f fault, disk *vfs.MemFS) string {
	if f.target.role == roleLog {
		if i.isLogRepairing || i.Replicas < 3 {
			return ""
		}
		i.isLogRepairing = true
		i.awaitLogRepair(0)
	}
	i.fleet.restartMachine(f.target, f.duration)
	f.target.disk = disk
	return f.target.String()
}

// awaitLogRepair ends the repair once all replicas have been ready for long
// enough that the entries they received are durable.
func (i *faultInjector) awaitLogRepair(readyPollCount int) {
	i.world.Schedule(pollInterval, func() {
		isImpaired := slices.ContainsFunc(i.fleet.replicas, func(m *machine) bool { return !m.isReady() || m.process.pauseCount > 0 || m.extraDiskLatency > 0 })
		switch {
		case isImpaired:
			i.awaitLogRepair(0)
		case readyPollCount < 5:
			i.awaitLogRepair(readyPollCount + 1)
		default:
			i.isLogRepairing = false
		}
	})
}

func (i *faultInjector) injectEmptyDisk(f fault) string {
	return i.replaceDisk(f, vfs.NewCrashableMem())
}

func (i *faultInjector) injectOldDisk(f fault) string {
	if f.target.backup == nil {
		return ""
	}
	return i.replaceDisk(f, cloneSyncedData(f.target.backup))
}

func (i *faultInjector) injectCorruptDisk(f fault) string {
	disk := cloneSyncedData(f.target.disk)
	corruptFile(i.random, disk)
	return i.replaceDisk(f, disk)
}

func (i *faultInjector) injectEmptyRegion(f fault) string {
	for _, m := range i.fleet.caches {
		if m.address.Region == f.target.address.Region {
			i.injectEmptyDisk(fault{target: m, duration: drawUniform(i.random, f.duration)})
		}
	}
	return f.target.address.Region
}

func (i *faultInjector) injectExportRestart(f fault) string {
	if i.hasDatabase() || slices.ContainsFunc(i.fleet.shards, func(s *shard) bool { return s.findActiveOrigin() == nil }) {
		return ""
	}
	nodes := filter(i.chooseGroup(f.target), func(m *machine) bool { return m.role == roleCache })
	for _, m := range nodes {
		i.fleet.restartMachine(m, drawUniform(i.random, f.duration))
	}
	preload := choose(i.random, 0, 0.5, 1)
	i.fleet.installExports(preload, nodes)
	return fmt.Sprintf("%v with preload %v", nodes, preload)
}

func (i *faultInjector) injectLogReplacement(f fault) string {
	s := cmp.Or(f.target.shard, i.fleet.shards[0])
	source := s.findActiveOrigin()
	if source == nil {
		return ""
	}
	for _, m := range slices.Concat(s.listOrigins(), s.replicas) {
		i.fleet.restartMachine(m, drawUniform(i.random, f.duration/4))
	}
	i.fleet.createLog(s, source)
	return fmt.Sprint(s.replicas)
}

func (i *faultInjector) injectJoin(fault) string {
	spares := filter(i.fleet.caches, func(m *machine) bool { return m.isSpare && !m.isRunning() })
	if len(spares) == 0 {
		return ""
	}
	m := choose(i.random, spares...)
	m.isSpare = false
	i.fleet.startMachine(m)
	return m.String()
}

// retireMachine makes m spare, unless it is its shard's last cache node.
func (i *faultInjector) retireMachine(m *machine) bool {
	if m.isSpare || len(filter(m.shard.caches, func(other *machine) bool { return !other.isSpare })) == 1 {
		return false
	}
	m.isSpare = true
	return true
}

func (i *faultInjector) injectLeave(f fault) string {
	p := f.target.process
	if p == nil || !i.retireMachine(f.target) {
		return ""
	}
	p.node.Leave(func() {
		i.world.Schedule(0, func() {
			if f.target.process == p {
				i.count("placement: a node handed over its partitions and left")
				i.fleet.stopMachine(f.target)
			}
		})
	})
	return f.target.String()
}

func (i *faultInjector) injectPermanentFailure(f fault) string {
	if !i.retireMachine(f.target) {
		return ""
	}
	i.fleet.stopMachine(f.target)
	return f.target.String()
}
