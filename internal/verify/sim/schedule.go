package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/history"
)

// triggerMessages are the messages after which a fault may wait to strike, so that
// it falls between the steps of a protocol.
var triggerMessages = []wire.Message{
	&wire.Fetch{}, &wire.FetchReply{}, &wire.TransferRequest{}, &wire.TransferChunk{}, &wire.Subscribe{}, &wire.Gap{},
	&wire.Placement{}, &wire.Write{}, &wire.WriteReply{}, &wire.OriginRead{}, &wire.ShareState{}, &wire.Publish{}, &wire.Confirmation{},
}

// faultInjector draws the faults and applies them.
type faultInjector struct {
	*environment
	fleet   *fleet
	network *network
	clients *clients
	keys    *keyChooser

	// enabled is this seed's subset of faultKinds.
	enabled  []faultKind
	triggers []trigger
	// isLogRepairing is true from the loss of a replica's data until all replicas
	// have recovered. The log tolerates one such loss at a time.
	isLogRepairing bool
	// budgets is indexed by shard.
	budgets []budgetRequests
}

// trigger waits for one message, and runs before its receiver handles it.
type trigger struct {
	messageType wire.Type
	// sender is nil if the message may come from any machine.
	sender *machine
	run    func(sender, receiver *machine)
}

// runFaultSchedule runs load and faults together. Most seeds first let the fleet start.
func (i *faultInjector) runFaultSchedule() {
	if drawBool(i.random, 0.85) {
		i.waitUntil(recoveryTimeout, pollInterval, func() bool { return areAllReady(i.fleet.machines) })
	} else {
		i.world.Run(pollInterval)
	}
	kinds := faultKinds
	if i.Shards > 1 {
		kinds = slices.Concat(faultKinds, shardFaultKinds)
	}
	hasStalls := i.HasStalls && len(i.enabled) == 0
	for len(i.enabled) == 0 {
		share := choose(i.random, 0.15, 0.3, 0.6)
		i.enabled = filter(kinds, func(kind faultKind) bool { return len(i.listTargets(kind)) > 0 && drawBool(i.random, share) })
	}
	if hasStalls {
		i.enabled = append(i.enabled, stallFaultKinds...)
	}
	if i.ReusesAddresses {
		i.enabled = append(i.enabled, addressFaultKinds...)
	}
	i.faultsEndAt = i.world.GetElapsed() + i.FaultDuration
	i.clients.startLoad()
	i.repeatDuringFaults(i.FaultRate, i.drawFault)
	if i.hasDatabase() {
		i.repeatDuringFaults(i.Database.TransactionRate, i.clients.runTransaction)
		enabled := append(filter(databaseFaultKinds, func(faultKind) bool { return drawBool(i.random, 0.4) }), choose(i.random, databaseFaultKinds...))
		i.repeatDuringFaults(i.FaultRate/2, func() {
			if kind := choose(i.random, enabled...); drawBool(i.random, kind.probability) {
				i.injectFault(kind, choose(i.random, i.fleet.origins...), choose(i.random, i.fleet.machines...))
			}
		})
	}
	if i.Standbys > 0 {
		i.startFailovers()
	}
	if i.HasDiscards {
		i.repeatDuringFaults(truncationRate, i.requestTruncation)
	}
	i.repeatDuringFaults(2, func() {
		if m := choose(i.random, choose(i.random, i.fleet.replicas, i.fleet.caches)...); m.backup == nil || drawBool(i.random, 0.3) {
			m.backup = cloneSyncedData(m.disk)
		}
	})
	i.world.Run(i.FaultDuration)
}

func (i *faultInjector) drawFault() {
	kind := choose(i.random, i.enabled...)
	switch {
	case !drawBool(i.random, kind.probability):
	case drawBool(i.random, 0.35):
		i.triggers = append(i.triggers, trigger{messageType: choose(i.random, triggerMessages...).Type(), run: func(target, other *machine) {
			if drawBool(i.random, 0.5) {
				target, other = other, target
			}
			i.world.Schedule(choose(i.random, 0, drawUniform(i.random, i.RegionDelay)), func() { i.injectFault(kind, target, other) })
		}})
	default:
		group := choose(i.random, i.fleet.caches, i.fleet.caches, i.fleet.caches, i.fleet.replicas, i.fleet.replicas, i.fleet.admissions, i.fleet.origins)
		if i.Gateways > 0 && drawBool(i.random, 0.25) {
			group = i.fleet.gateways
		}
		if i.Sidecars > 0 && drawBool(i.random, 0.25) {
			group = i.fleet.sidecars
		}
		i.injectFault(kind, choose(i.random, group...), choose(i.random, i.fleet.machines...))
	}
}

func (i *faultInjector) fireTrigger(message wire.Message, from, to rpc.Address) {
	index := slices.IndexFunc(i.triggers, func(t trigger) bool {
		return t.messageType == message.Type() && (t.sender == nil || t.sender.address == from)
	})
	if index >= 0 && i.isInjectingFaults() {
		run := i.triggers[index].run
		i.triggers = slices.Delete(i.triggers, index, index+1)
		run(i.fleet.machinesByAddress[from.HostPort], i.fleet.machinesByAddress[to.HostPort])
	}
}

// injectFault applies kind. A target whose role it does not suit is replaced.
func (i *faultInjector) injectFault(kind faultKind, target, other *machine) {
	if !i.isInjectingFaults() {
		return
	}
	if kind.roles != nil && !slices.Contains(kind.roles, target.role) {
		target = choose(i.random, i.listTargets(kind)...)
	}
	// Half of the faults last about as long as a proof, or longer.
	duration := choose(i.random, drawLogUniform(i.random, 2*time.Millisecond, 2*time.Second), time.Second+drawUniform(i.random, 3*time.Second))
	f := fault{target: target, other: other, duration: i.limitToFaultPhase(duration)}
	if details := kind.inject(i, f); details != "" {
		i.recordFault(kind.name, fmt.Sprintf("%s (%v)", details, f.duration.Round(time.Microsecond)))
	}
	if target.historyID != history.NoNode {
		i.clients.focusNode = target
	}
	// Faults cluster: the next one hits the same pair during this one or its recovery.
	if drawBool(i.random, 0.3) {
		next := choose(i.random, i.enabled...)
		delay := choose(i.random, 0, f.duration) + drawLogUniform(i.random, time.Millisecond, 500*time.Millisecond)
		if drawBool(i.random, next.probability) {
			i.world.Schedule(delay, func() { i.injectFault(next, choose(i.random, target, target, other), other) })
		}
	}
}

func (i *faultInjector) recordFault(name, details string) {
	i.count("fault: " + name)
	i.writeTrace("FAULT %s: %s", name, details)
	i.result.Faults = append(i.result.Faults, fmt.Sprintf("%s %s: %s", i.formatTime(), name, details))
}

func (i *faultInjector) listTargets(kind faultKind) []*machine {
	return filter(i.fleet.machines, func(m *machine) bool { return kind.roles == nil || slices.Contains(kind.roles, m.role) })
}
