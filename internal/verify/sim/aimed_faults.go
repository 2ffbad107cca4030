package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
)

// The faults of this file are combinations that random ones seldom produce. Each
// is aimed at one rule of the cache node.

// delayMessages delays one direction for the duration of f, by less than a proof's lifetime.
func (i *faultInjector) delayMessages(f fault, senders, receivers []*machine) string {
	delay := drawLogUniform(i.random, 100*time.Millisecond, 1800*time.Millisecond)
	i.network.impairNetwork(&impairment{senders: senders, receivers: receivers, delay: delay}, f.duration)
	return fmt.Sprintf("%v from %v to %v", delay, senders, receivers)
}

// injectSlowLog lets acknowledgements and fills overtake the records of a node, or
// those of a replica's consumers (floors).
func (i *faultInjector) injectSlowLog(f fault) string {
	return i.delayMessages(f, i.fleet.replicas, []*machine{f.target})
}

// injectSlowFetches lets records overtake fills and chunks (fences and holds).
func (i *faultInjector) injectSlowFetches(f fault) string {
	return i.delayMessages(f, slices.Concat(i.fleet.caches, i.fleet.admissions), []*machine{f.target})
}

// injectLogCut lets the proofs of some nodes expire while peers fetch from them (ages).
func (i *faultInjector) injectLogCut(f fault) string {
	nodes := choose(i.random, []*machine{f.target}, listOthers(i.fleet.caches, f.target))
	i.network.impairNetwork(&impairment{senders: i.fleet.replicas, receivers: nodes}, f.duration)
	return fmt.Sprint(nodes)
}

// injectSlowReplay restarts a node, slows its log down once it has read a head,
// and sends it writes that overtake the replay of its snapshot (hidden entries).
func (i *faultInjector) injectSlowReplay(f fault) string {
	i.slowDownDisk(f, drawLogUniform(i.random, time.Millisecond, 100*time.Millisecond))
	i.fleet.restartMachine(f.target, drawUniform(i.random, f.duration/2))
	i.triggers = append(i.triggers, trigger{messageType: new(wire.Subscribe).Type(), sender: f.target, run: func(_, _ *machine) {
		f.duration = i.limitToFaultPhase(f.duration)
		i.recordFault("slow replay", i.injectSlowLog(f))
		for range 4 {
			i.world.Schedule(drawUniform(i.random, f.duration/4), func() {
				if f.target.isRunning() {
					i.clients.sendWithFollowUp(f.target.process.node, i.clients.drawWrite(i.keys.chooseHotKey()))
				}
			})
		}
	}})
	return f.target.String()
}

// injectRestartAmongLaggingPeers offers a node versions below those that it
// returned before its restart (I5).
func (i *faultInjector) injectRestartAmongLaggingPeers(f fault) string {
	i.world.Schedule(drawUniform(i.random, f.duration/2), func() { i.fleet.restartMachine(f.target, 0) })
	return fmt.Sprintf("%v, with %s", f.target, i.delayMessages(f, i.fleet.replicas, listOthers(i.fleet.caches, f.target)))
}

// injectSlowHandover gives the target new partitions while its fills are in flight (epochs).
func (i *faultInjector) injectSlowHandover(f fault) string {
	neighbors := filter(i.fleet.caches, func(m *machine) bool {
		return m != f.target && m.address.Region == f.target.address.Region && !m.isSpare
	})
	if len(neighbors) == 0 {
		return ""
	}
	leaving := choose(i.random, neighbors...)
	i.world.Schedule(drawUniform(i.random, f.duration/2), func() { i.injectLeave(fault{target: leaving}) })
	return fmt.Sprintf("%v leaves, with %s", leaving, i.injectSlowFetches(f))
}

func listOthers(machines []*machine, excluded *machine) []*machine {
	return filter(machines, func(m *machine) bool { return m != excluded })
}
