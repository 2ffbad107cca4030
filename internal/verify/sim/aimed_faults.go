package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/verify/checker"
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
					i.clients.sendWithFollowUp(f.target.process.server, i.clients.drawWrite(i.keys.chooseHotKey()))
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
	neighbors := filter(f.target.shard.caches, func(m *machine) bool {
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

// injectFailoverToLaggingNodes lets a gateway read from one current node, and then only from lagging ones (floors).
func (i *faultInjector) injectFailoverToLaggingNodes(f fault) string {
	current := choose(i.random, filter(i.fleet.caches, func(m *machine) bool { return m.address.Region == f.target.address.Region })...)
	delay := drawUniform(i.random, f.duration/2)
	i.world.Schedule(delay, func() { i.fleet.restartMachine(current, f.duration-delay) })
	return fmt.Sprintf("%v dies after %v, with %s", current, delay, i.delayMessages(f, i.fleet.replicas, listOthers(i.fleet.caches, current)))
}

// injectOriginCut makes a gateway relay its writes through nodes, while earlier direct ones are delayed.
func (i *faultInjector) injectOriginCut(f fault) string {
	i.network.impairNetwork(&impairment{senders: []*machine{f.target}, receivers: i.fleet.shards[0].listOrigins()}, f.duration)
	return f.target.String()
}

// injectUnseenLogReplacement gives a gateway evidence from a log of which it has no head.
func (i *faultInjector) injectUnseenLogReplacement(f fault) string {
	i.network.impairNetwork(&impairment{senders: i.fleet.replicas, receivers: []*machine{f.target, choose(i.random, i.fleet.caches...)}}, f.duration)
	i.injectLogReplacement(f)
	return f.target.String()
}

// injectSlowAgingReplies lets the nodes' proofs run out while their answers travel to a gateway (ages).
func (i *faultInjector) injectSlowAgingReplies(f fault) string {
	f.duration = i.limitToFaultPhase(max(f.duration, 2*checker.StalenessBound))
	i.network.impairNetwork(&impairment{senders: i.fleet.replicas, receivers: i.fleet.caches}, f.duration)
	delay := 200*time.Millisecond + drawUniform(i.random, 600*time.Millisecond)
	i.network.impairNetwork(&impairment{senders: i.fleet.caches, receivers: []*machine{f.target}, delay: delay}, f.duration)
	return fmt.Sprintf("%v by %v for %v", f.target, delay, f.duration)
}
