package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/status"
)

const drainPollInterval = 5 * time.Millisecond

// drainer is a role that prepares for its exit.
type drainer interface {
	BeginDrain()
	IsDrained() bool
}

// injectCleanRestart restarts the target as after SIGTERM, mostly without delay.
func (i *faultInjector) injectCleanRestart(f fault) string {
	m, p := f.target, f.target.process
	if p == nil || p.isDraining || p.drainer == nil {
		return ""
	}
	p.isDraining = true
	var poll func()
	poll = func() {
		if !p.drainer.IsDrained() && i.isInjectingFaults() {
			p.After(drainPollInterval, poll)
			return
		}
		i.world.Schedule(0, func() {
			if m.process == p {
				i.fleet.restartMachine(m, max(i.limitToFaultPhase(choose(i.random, 0, 50*time.Millisecond, f.duration)), 0))
			}
		})
	}
	p.Schedule(0, func() {
		p.drainer.BeginDrain()
		poll()
	})
	return m.String()
}

// injectBudgetChange raises the budget, and lowers it when the fault ends. It
// never goes below the configured one, from which recovery's timeout follows.
func (i *faultInjector) injectBudgetChange(f fault) string {
	raised := i.Budget * choose(i.random, 2, 3, 20)
	i.fleet.recorder.highestBudget = max(i.fleet.recorder.highestBudget, raised)
	for _, s := range i.fleet.shards {
		i.requestBudget(s, raised)
		i.world.Schedule(f.duration, func() { i.requestBudget(s, i.Budget) })
	}
	return fmt.Sprintf("to %d and back", raised)
}

// budgetRequests holds the budgets that one shard was given.
type budgetRequests struct {
	// acknowledged is 0 until a change succeeds.
	acknowledged int
	// unacknowledged holds the later requests, and requestCount counts all.
	unacknowledged []int
	requestCount   int
}

func (i *faultInjector) requestBudget(s *shard, budget int) {
	p, requests := cmp.Or(s.findActiveOrigin(), s.origin).process, &i.budgets[s.GetIndex()]
	if p == nil {
		return
	}
	p.Schedule(0, func() {
		// A crash may follow the save and precede the reply.
		requests.unacknowledged = append(requests.unacknowledged, budget)
		requests.requestCount++
		rank := requests.requestCount
		p.originServer.SetBudget(i.getFleetBudget(budget), func(err error) {
			if err == nil {
				i.count("origin: budget changed")
				if firstLater := len(requests.unacknowledged) - (requests.requestCount - rank); firstLater > 0 {
					requests.acknowledged, requests.unacknowledged = budget, requests.unacknowledged[firstLater:]
				}
			}
		})
	})
}

// listWrongBudget reports a budget in force other than the last one that was
// acknowledged, or a later one whose result is unknown.
func (i *faultInjector) listWrongBudget() (problems []string) {
	for index, s := range i.fleet.shards {
		m := s.findActiveOrigin()
		if m == nil {
			return []string{"no origin replica is active"}
		}
		expected := append([]int{cmp.Or(i.budgets[index].acknowledged, i.Budget)}, i.budgets[index].unacknowledged...)
		if budget := m.process.originServer.Audit.GetReport(0).Budget; !slices.Contains(expected, budget) {
			problems = append(problems, fmt.Sprintf("budget in force is %d at %v, expected one of %v", budget, m, expected))
		}
	}
	return problems
}

// injectRemoval cuts nodes off from the log, and removes them as an operator who takes them for dead would.
func (i *faultInjector) injectRemoval(f fault) string {
	nodes := filter(i.chooseGroup(f.target), func(m *machine) bool { return m.role == roleCache })
	i.network.impairNetwork(&impairment{senders: nodes, receivers: i.fleet.replicas}, f.duration)
	var removal status.Removal
	for _, m := range nodes {
		removal.Names = append(removal.Names, m.String())
	}
	for _, m := range filter(i.fleet.replicas, (*machine).isRunning) {
		p := m.process
		p.Schedule(f.duration*3/4, func() {
			if p.replica.RemoveNodes(&removal) == nil {
				i.count("placement: nodes were removed")
			}
		})
	}
	return fmt.Sprint(nodes)
}
