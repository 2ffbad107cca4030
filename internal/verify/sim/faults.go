package sim

import (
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
	inject func(*simulation, fault) string
}

var (
	cacheRole = []role{roleCache}
	diskRoles = []role{roleCache, roleLog}
)

var faultKinds = []faultKind{
	{"kill", 1, nil, (*simulation).injectKill},
	{"power loss", 1, nil, (*simulation).injectPowerLoss},
	{"power loss during a write", 1, diskRoles, (*simulation).injectPowerLossInWrite},
	{"pause", 1, nil, (*simulation).injectPause},
	{"suspend", 1, nil, (*simulation).injectSuspend},
	{"event loop stall", 1, cacheRole, (*simulation).injectStall},
	{"clock step", 0.5, diskRoles, (*simulation).injectClockStep},
	{"wall clock step", 0.5, []role{roleLog}, (*simulation).injectWallClockStep},
	{"partition", 1, nil, (*simulation).injectPartition},
	{"delay", 1, nil, (*simulation).injectDelay},
	{"slow log delivery", 1, cacheRole, (*simulation).injectSlowLog},
	{"slow fetches", 1, cacheRole, (*simulation).injectSlowFetches},
	{"cut from the log", 1, cacheRole, (*simulation).injectLogCut},
	{"lagging replica", 1, []role{roleLog}, (*simulation).injectSlowLog},
	{"restart into a slow replay", 1, cacheRole, (*simulation).injectSlowReplay},
	{"restart among lagging peers", 1, cacheRole, (*simulation).injectRestartAmongLaggingPeers},
	{"change of owner during slow fetches", 1, cacheRole, (*simulation).injectSlowHandover},
	{"connection reset", 1, nil, (*simulation).injectReset},
	{"slow disk", 1, nil, (*simulation).injectSlowDisk},
	{"disk errors", 0.5, diskRoles, (*simulation).injectDiskErrors},
	{"empty disk", 1, diskRoles, (*simulation).injectEmptyDisk},
	{"old disk", 1, diskRoles, (*simulation).injectOldDisk},
	{"corrupt disk", 0.5, diskRoles, (*simulation).injectCorruptDisk},
	{"empty region", 0.5, cacheRole, (*simulation).injectEmptyRegion},
	{"restart from an export", 0.3, cacheRole, (*simulation).injectExportRestart},
	{"log replacement", 0.3, nil, (*simulation).injectLogReplacement},
	{"join", 1, nil, (*simulation).injectJoin},
	{"leave", 1, cacheRole, (*simulation).injectLeave},
	{"permanent failure", 0.5, cacheRole, (*simulation).injectPermanentFailure},
	{"clean restart", 1, nil, (*simulation).injectCleanRestart},
	{"clean restart of the origin", 1, []role{roleOrigin}, (*simulation).injectCleanRestart},
	{"budget change", 1, []role{roleOrigin}, (*simulation).injectBudgetChange},
}

// restartMachine kills the process of m, and starts another after downtime.
func (s *simulation) restartMachine(m *machine, downtime time.Duration) {
	s.stopMachine(m)
	s.world.Schedule(downtime, func() { s.startMachine(m) })
}

// chooseGroup returns m alone, or with the machines of its role, its region or both.
func (s *simulation) chooseGroup(m *machine) []*machine {
	hasRole, hasRegion := drawBool(s.random, 0.5), drawBool(s.random, 0.5)
	if !hasRole && !hasRegion || drawBool(s.random, 0.5) {
		return []*machine{m}
	}
	return filter(s.machines, func(other *machine) bool {
		return (!hasRole || other.role == m.role) && (!hasRegion || other.address.Region == m.address.Region)
	})
}

func (s *simulation) injectKill(f fault) string {
	s.restartMachine(f.target, f.duration)
	return f.target.String()
}

func (s *simulation) cutPower(m *machine, downtime time.Duration) {
	s.restartMachine(m, downtime)
	if slices.Contains(diskRoles, m.role) { // the origin loses unsynced writes at every stop
		m.disk = losePower(s.random, m.disk)
	}
}

// injectPowerLoss also blocks the resets that would tell the peers at once.
func (s *simulation) injectPowerLoss(f fault) string {
	group := s.chooseGroup(f.target)
	for _, m := range group {
		s.cutPower(m, f.duration)
	}
	s.impairNetwork(&impairment{senders: group, receivers: s.machines}, f.duration)
	return fmt.Sprint(group)
}

func (s *simulation) injectPowerLossInWrite(f fault) string {
	p, remainingCount := f.target.process, 1+s.random.IntN(10)
	if p == nil {
		return ""
	}
	p.injectDiskFault = func(operation errorfs.Op) error {
		if remainingCount--; remainingCount == 0 && s.isInjectingFaults() {
			s.recordFault("power loss before a disk operation", fmt.Sprintf("%v %s", f.target, operation.Path))
			s.cutPower(f.target, s.limitToFaultPhase(f.duration))
		}
		return nil
	}
	return fmt.Sprintf("%v, within %d disk operations", f.target, remainingCount)
}

// pauseProcess stops the turns of the target, and reports whether it was running.
func (s *simulation) pauseProcess(f fault) bool {
	p := f.target.process
	if p == nil {
		return false
	}
	p.pauseCount++
	p.disturbanceCount++
	p.Pause()
	s.world.Schedule(f.duration, func() {
		if p.pauseCount--; p.pauseCount == 0 {
			p.disturbanceCount++
			p.Resume()
		}
	})
	return true
}

func (s *simulation) injectPause(f fault) string {
	if !s.pauseProcess(f) {
		return ""
	}
	return f.target.String()
}

func (s *simulation) injectSuspend(f fault) string {
	if p := f.target.process; p == nil || p.pauseCount > 0 {
		return ""
	}
	f.target.process.DelayTimers(f.duration)
	return s.injectPause(f)
}

func (s *simulation) injectStall(f fault) string {
	p := f.target.process
	if !s.pauseProcess(f) {
		return ""
	}
	p.stallCount++
	s.world.Schedule(f.duration, func() { p.stallCount-- })
	return f.target.String()
}

// injectClockStep never targets admission or the origin: I6 assumes that their
// clocks advance at nearly the same rate.
func (s *simulation) injectClockStep(f fault) string {
	p := f.target.process
	if p == nil {
		return ""
	}
	p.disturbanceCount++
	p.StepClock(f.duration)
	return f.target.String()
}

func (s *simulation) injectWallClockStep(f fault) string {
	f.target.wallOffset = choose(s.random, -time.Hour, -f.duration, 0, f.duration, time.Hour)
	return fmt.Sprintf("%v to an offset of %v", f.target, f.target.wallOffset)
}

// impairGroups impairs one or both directions between the target's group and other machines.
func (s *simulation) impairGroups(f fault, delay time.Duration) string {
	first, second := s.chooseGroup(f.target), s.chooseGroup(f.other)
	if drawBool(s.random, 0.5) {
		second = filter(s.machines, func(m *machine) bool { return !slices.Contains(first, m) })
	}
	if drawBool(s.random, 0.5) {
		first, second = second, first
	}
	s.impairNetwork(&impairment{senders: first, receivers: second, delay: delay}, f.duration)
	if drawBool(s.random, 0.6) {
		return fmt.Sprintf("from %v to %v", first, second)
	}
	s.impairNetwork(&impairment{senders: second, receivers: first, delay: delay}, f.duration)
	return fmt.Sprintf("between %v and %v", first, second)
}

func (s *simulation) injectPartition(f fault) string { return s.impairGroups(f, 0) }

func (s *simulation) injectDelay(f fault) string {
	delay := drawLogUniform(s.random, 10*time.Millisecond, 3*time.Second)
	return fmt.Sprintf("%v %s", delay, s.impairGroups(f, delay))
}

func (s *simulation) injectReset(f fault) string {
	switch {
	case !f.target.isRunning():
		return ""
	case drawBool(s.random, 0.3):
		f.target.process.ResetConnections()
		return f.target.String()
	default:
		f.target.process.ResetConnectionsTo(f.other.address)
		return fmt.Sprintf("between %v and %v", f.target, f.other)
	}
}

// slowDownDisk also applies to a process that starts during the fault.
func (s *simulation) slowDownDisk(f fault, latency time.Duration) {
	f.target.extraDiskLatency += latency
	s.world.Schedule(f.duration, func() { f.target.extraDiskLatency -= latency })
}

func (s *simulation) injectSlowDisk(f fault) string {
	latency := drawLogUniform(s.random, 10*time.Millisecond, 500*time.Millisecond)
	s.slowDownDisk(f, latency)
	return fmt.Sprintf("%v by %v", f.target, latency)
}

func (s *simulation) injectDiskErrors(f fault) string {
	p := f.target.process
	if p == nil {
		return ""
	}
	endsAt := s.world.GetElapsed() + f.duration
	p.injectDiskFault = func(errorfs.Op) error {
		if s.world.GetElapsed() < endsAt && drawBool(s.random, 0.2) {
			return errorfs.ErrInjected
		}
		return nil
	}
	return f.target.String()
}

// replaceDisk restarts the target on disk, unless the log could not survive that.
func (s *simulation) replaceDisk(f fault, disk *vfs.MemFS) string {
	if f.target.role == roleLog {
		if s.faults.isLogRepairing || s.Replicas < 3 {
			return ""
		}
		s.faults.isLogRepairing = true
		s.awaitLogRepair(0)
	}
	s.restartMachine(f.target, f.duration)
	f.target.disk = disk
	return f.target.String()
}

// awaitLogRepair ends the repair once all replicas have been ready for long
// enough that the entries they received are durable.
func (s *simulation) awaitLogRepair(readyPollCount int) {
	s.world.Schedule(pollInterval, func() {
		isImpaired := slices.ContainsFunc(s.replicas, func(m *machine) bool { return !m.isReady() || m.process.pauseCount > 0 || m.extraDiskLatency > 0 })
		switch {
		case isImpaired:
			s.awaitLogRepair(0)
		case readyPollCount < 5:
			s.awaitLogRepair(readyPollCount + 1)
		default:
			s.faults.isLogRepairing = false
		}
	})
}

func (s *simulation) injectEmptyDisk(f fault) string { return s.replaceDisk(f, vfs.NewCrashableMem()) }

func (s *simulation) injectOldDisk(f fault) string {
	if f.target.backup == nil {
		return ""
	}
	return s.replaceDisk(f, cloneSyncedData(f.target.backup))
}

func (s *simulation) injectCorruptDisk(f fault) string {
	disk := cloneSyncedData(f.target.disk)
	corruptFile(s.random, disk)
	return s.replaceDisk(f, disk)
}

func (s *simulation) injectEmptyRegion(f fault) string {
	for _, m := range s.caches {
		if m.address.Region == f.target.address.Region {
			s.injectEmptyDisk(fault{target: m, duration: drawUniform(s.random, f.duration)})
		}
	}
	return f.target.address.Region
}

func (s *simulation) injectExportRestart(f fault) string {
	nodes := filter(s.chooseGroup(f.target), func(m *machine) bool { return m.role == roleCache })
	for _, m := range nodes {
		s.restartMachine(m, drawUniform(s.random, f.duration))
	}
	preload := choose(s.random, 0, 0.5, 1)
	s.installExport(preload, nodes)
	return fmt.Sprintf("%v with preload %v", nodes, preload)
}

func (s *simulation) injectLogReplacement(f fault) string {
	for _, m := range append([]*machine{s.origin}, s.replicas...) {
		s.restartMachine(m, drawUniform(s.random, f.duration/4))
	}
	s.createLog()
	return "all replicas"
}

func (s *simulation) injectJoin(fault) string {
	spares := filter(s.caches, func(m *machine) bool { return m.isSpare && !m.isRunning() })
	if len(spares) == 0 {
		return ""
	}
	m := choose(s.random, spares...)
	m.isSpare = false
	s.startMachine(m)
	return m.String()
}

// retireMachine makes m spare, unless it is the fleet's last cache node.
func (s *simulation) retireMachine(m *machine) bool {
	if m.isSpare || len(filter(s.caches, func(other *machine) bool { return !other.isSpare })) == 1 {
		return false
	}
	m.isSpare = true
	return true
}

func (s *simulation) injectLeave(f fault) string {
	p := f.target.process
	if p == nil || !s.retireMachine(f.target) {
		return ""
	}
	p.node.Leave(func() {
		s.world.Schedule(0, func() {
			if f.target.process == p {
				s.count("placement: a node handed over its partitions and left")
				s.stopMachine(f.target)
			}
		})
	})
	return f.target.String()
}

func (s *simulation) injectPermanentFailure(f fault) string {
	if !s.retireMachine(f.target) {
		return ""
	}
	s.stopMachine(f.target)
	return f.target.String()
}
