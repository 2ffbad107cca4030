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
func (s *simulation) delayMessages(f fault, senders, receivers []*machine) string {
	delay := drawLogUniform(s.random, 100*time.Millisecond, 1800*time.Millisecond)
	s.impairNetwork(&impairment{senders: senders, receivers: receivers, delay: delay}, f.duration)
	return fmt.Sprintf("%v from %v to %v", delay, senders, receivers)
}

// injectSlowLog lets acknowledgements and fills overtake the records of a node, or
// those of a replica's consumers (floors).
func (s *simulation) injectSlowLog(f fault) string {
	return s.delayMessages(f, s.replicas, []*machine{f.target})
}

// injectSlowFetches lets records overtake fills and chunks (fences and holds).
func (s *simulation) injectSlowFetches(f fault) string {
	return s.delayMessages(f, slices.Concat(s.caches, s.admissions), []*machine{f.target})
}

// injectLogCut lets the proofs of some nodes expire while peers fetch from them (ages).
func (s *simulation) injectLogCut(f fault) string {
	nodes := choose(s.random, []*machine{f.target}, listOthers(s.caches, f.target))
	s.impairNetwork(&impairment{senders: s.replicas, receivers: nodes}, f.duration)
	return fmt.Sprint(nodes)
}

// injectSlowReplay restarts a node, slows its log down once it has read a head,
// and sends it writes that overtake the replay of its snapshot (hidden entries).
func (s *simulation) injectSlowReplay(f fault) string {
	s.slowDownDisk(f, drawLogUniform(s.random, time.Millisecond, 100*time.Millisecond))
	s.restartMachine(f.target, drawUniform(s.random, f.duration/2))
	s.faults.triggers = append(s.faults.triggers, trigger{messageType: new(wire.Subscribe).Type(), sender: f.target, run: func(_, _ *machine) {
		f.duration = s.limitToFaultPhase(f.duration)
		s.recordFault("slow replay", s.injectSlowLog(f))
		for range 4 {
			s.world.Schedule(drawUniform(s.random, f.duration/4), func() {
				if f.target.isRunning() {
					s.sendWithFollowUp(f.target.process.node, s.drawWrite(s.chooseHotKey()))
				}
			})
		}
	}})
	return f.target.String()
}

// injectRestartAmongLaggingPeers offers a node versions below those that it
// returned before its restart (I5).
func (s *simulation) injectRestartAmongLaggingPeers(f fault) string {
	s.world.Schedule(drawUniform(s.random, f.duration/2), func() { s.restartMachine(f.target, 0) })
	return fmt.Sprintf("%v, with %s", f.target, s.delayMessages(f, s.replicas, listOthers(s.caches, f.target)))
}

// injectSlowHandover gives the target new partitions while its fills are in flight (epochs).
func (s *simulation) injectSlowHandover(f fault) string {
	neighbors := filter(s.caches, func(m *machine) bool {
		return m != f.target && m.address.Region == f.target.address.Region && !m.isSpare
	})
	if len(neighbors) == 0 {
		return ""
	}
	leaving := choose(s.random, neighbors...)
	s.world.Schedule(drawUniform(s.random, f.duration/2), func() { s.injectLeave(fault{target: leaving}) })
	return fmt.Sprintf("%v leaves, with %s", leaving, s.injectSlowFetches(f))
}

func listOthers(machines []*machine, excluded *machine) []*machine {
	return filter(machines, func(m *machine) bool { return m != excluded })
}
