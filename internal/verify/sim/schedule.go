package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// triggerMessages are the messages after which a fault may wait to strike, so that
// it falls between the steps of a protocol.
var triggerMessages = []wire.Message{
	&wire.Fetch{}, &wire.FetchReply{}, &wire.TransferRequest{}, &wire.TransferChunk{}, &wire.Subscribe{}, &wire.Gap{},
	&wire.Placement{}, &wire.Write{}, &wire.WriteReply{}, &wire.OriginRead{}, &wire.ShareState{}, &wire.Publish{}, &wire.Confirmation{},
}

// faults is the state of the fault phase.
type faults struct {
	endsAt time.Duration
	// enabled is this seed's subset of faultKinds.
	enabled  []faultKind
	triggers []trigger
	// isLogRepairing is true from the loss of a replica's data until all replicas
	// have recovered. The log tolerates one such loss at a time.
	isLogRepairing bool
	// acknowledgedBudget is 0 until a change of the budget succeeds.
	acknowledgedBudget    int
	unacknowledgedBudgets []int
}

// trigger waits for one message, and runs before its receiver handles it.
type trigger struct {
	messageType wire.Type
	// sender is nil if the message may come from any machine.
	sender *machine
	run    func(sender, receiver *machine)
}

// runFaultSchedule runs load and faults together. Most seeds first let the fleet start.
func (s *simulation) runFaultSchedule() {
	if drawBool(s.random, 0.85) {
		s.waitUntil(recoveryTimeout, pollInterval, func() bool { return areAllReady(s.machines) })
	} else {
		s.world.Run(pollInterval)
	}
	for len(s.faults.enabled) == 0 {
		share := choose(s.random, 0.15, 0.3, 0.6)
		s.faults.enabled = filter(faultKinds, func(faultKind) bool { return drawBool(s.random, share) })
	}
	s.faults.endsAt = s.world.GetElapsed() + s.FaultDuration
	s.startLoad()
	s.repeatDuringFaults(s.FaultRate, s.drawFault)
	s.repeatDuringFaults(2, func() {
		if m := choose(s.random, choose(s.random, s.replicas, s.caches)...); m.backup == nil || drawBool(s.random, 0.3) {
			m.backup = cloneSyncedData(m.disk)
		}
	})
	s.world.Run(s.FaultDuration)
}

func (s *simulation) isInjectingFaults() bool { return s.world.GetElapsed() < s.faults.endsAt }

// limitToFaultPhase shortens duration so that it ends with the fault phase.
func (s *simulation) limitToFaultPhase(duration time.Duration) time.Duration {
	return min(duration, s.faults.endsAt-s.world.GetElapsed())
}

func (s *simulation) drawFault() {
	kind := choose(s.random, s.faults.enabled...)
	switch {
	case !drawBool(s.random, kind.probability):
	case drawBool(s.random, 0.35):
		s.faults.triggers = append(s.faults.triggers, trigger{messageType: choose(s.random, triggerMessages...).Type(), run: func(target, other *machine) {
			if drawBool(s.random, 0.5) {
				target, other = other, target
			}
			s.world.Schedule(choose(s.random, 0, drawUniform(s.random, s.RegionDelay)), func() { s.injectFault(kind, target, other) })
		}})
	default:
		group := choose(s.random, s.caches, s.caches, s.caches, s.replicas, s.replicas, s.admissions, []*machine{s.origin})
		s.injectFault(kind, choose(s.random, group...), choose(s.random, s.machines...))
	}
}

func (s *simulation) fireTrigger(message wire.Message, from, to rpc.Address) {
	index := slices.IndexFunc(s.faults.triggers, func(t trigger) bool {
		return t.messageType == message.Type() && (t.sender == nil || t.sender.address == from)
	})
	if index >= 0 && s.isInjectingFaults() {
		run := s.faults.triggers[index].run
		s.faults.triggers = slices.Delete(s.faults.triggers, index, index+1)
		run(s.machinesByName[from.HostPort], s.machinesByName[to.HostPort])
	}
}

// injectFault applies kind. A target whose role it does not suit is replaced.
func (s *simulation) injectFault(kind faultKind, target, other *machine) {
	if !s.isInjectingFaults() {
		return
	}
	if kind.roles != nil && !slices.Contains(kind.roles, target.role) {
		target = choose(s.random, filter(s.machines, func(m *machine) bool { return slices.Contains(kind.roles, m.role) })...)
	}
	// Half of the faults last about as long as a proof, or longer.
	duration := choose(s.random, drawLogUniform(s.random, 2*time.Millisecond, 2*time.Second), time.Second+drawUniform(s.random, 3*time.Second))
	f := fault{target: target, other: other, duration: s.limitToFaultPhase(duration)}
	if details := kind.inject(s, f); details != "" {
		s.recordFault(kind.name, fmt.Sprintf("%s (%v)", details, f.duration.Round(time.Microsecond)))
	}
	if target.role == roleCache {
		s.clients.focusNode = target
	}
	// Faults cluster: the next one hits the same pair during this one or its recovery.
	if drawBool(s.random, 0.3) {
		next := choose(s.random, s.faults.enabled...)
		delay := choose(s.random, 0, f.duration) + drawLogUniform(s.random, time.Millisecond, 500*time.Millisecond)
		if drawBool(s.random, next.probability) {
			s.world.Schedule(delay, func() { s.injectFault(next, choose(s.random, target, target, other), other) })
		}
	}
}

func (s *simulation) recordFault(name, details string) {
	s.count("fault: " + name)
	s.writeTrace("FAULT %s: %s", name, details)
	s.result.Faults = append(s.result.Faults, fmt.Sprintf("%s %s: %s", s.formatTime(), name, details))
}
