package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const drainPollInterval = 5 * time.Millisecond

// drainer is a role that prepares for its exit.
type drainer interface {
	BeginDrain()
	IsDrained() bool
}

// injectCleanRestart restarts the target as after SIGTERM, mostly without delay.
func (s *simulation) injectCleanRestart(f fault) string {
	m, p := f.target, f.target.process
	if p == nil || p.isDraining {
		return ""
	}
	p.isDraining = true
	var poll func()
	poll = func() {
		if !p.drainer.IsDrained() && s.isInjectingFaults() {
			p.After(drainPollInterval, poll)
			return
		}
		s.world.Schedule(0, func() {
			if m.process == p {
				s.restartMachine(m, max(s.limitToFaultPhase(choose(s.random, 0, 50*time.Millisecond, f.duration)), 0))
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
func (s *simulation) injectBudgetChange(f fault) string {
	raised := s.Budget * choose(s.random, 2, 3, 20)
	s.requestBudget(raised)
	s.world.Schedule(f.duration, func() { s.requestBudget(s.Budget) })
	return fmt.Sprintf("to %d and back", raised)
}

func (s *simulation) requestBudget(budget int) {
	p := s.origin.process
	if p == nil {
		return
	}
	p.Schedule(0, func() {
		// A crash may follow the save and precede the reply.
		s.faults.unacknowledgedBudgets = append(s.faults.unacknowledgedBudgets, budget)
		p.originServer.SetBudget(budget, func(err error) {
			if err == nil {
				s.count("origin: budget changed")
				index := slices.Index(s.faults.unacknowledgedBudgets, budget)
				s.faults.acknowledgedBudget, s.faults.unacknowledgedBudgets = budget, slices.Delete(s.faults.unacknowledgedBudgets, index, index+1)
			}
		})
	})
}

// listWrongBudget reports a budget in force other than the last one that was
// acknowledged, or one whose result is unknown.
func (s *simulation) listWrongBudget() []string {
	expected := append([]int{cmp.Or(s.faults.acknowledgedBudget, s.Budget)}, s.faults.unacknowledgedBudgets...)
	if budget := s.origin.process.originServer.Audit.GetReport(0).Budget; !slices.Contains(expected, budget) {
		return []string{fmt.Sprintf("budget in force is %d, expected one of %v", budget, expected)}
	}
	return nil
}
