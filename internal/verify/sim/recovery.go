package sim

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/verify/history"
)

const (
	// recoveryTimeout bounds each stage of recovery. The longest wait in a role is
	// the controller's 10 s for the missing nodes of a new region.
	recoveryTimeout = 20 * time.Second
	// maxLatencyAfterFaults leaves an origin reply fresh on its arrival.
	maxLatencyAfterFaults = time.Second
	pollInterval          = 100 * time.Millisecond
	retryDelay            = 50 * time.Millisecond
)

// checkRecovery checks that, without further faults, every role becomes ready,
// every node acknowledges a write and answers fresh, and every partition warms.
func (s *simulation) checkRecovery() {
	startedAt := s.world.GetElapsed()
	for _, m := range s.machines {
		if m.isRunning() && m.process.isDraining {
			s.stopMachine(m)
		}
		s.startMachine(m)
	}
	if !s.awaitStage("roles are not ready", 0, s.listUnreadyRoles) {
		return
	}
	var probes []*recoveryProbe
	listFailures := func() []string { return s.listFailedProbes(probes) }
	nodes := filter(s.caches, (*machine).isRunning)
	for _, m := range nodes {
		key := choose(s.random, s.clients.hotKeys...)
		probes = append(probes, s.startProbe(m, func() *call { return s.drawWrite(key) }))
	}
	if !s.awaitStage("writes are not acknowledged", 0, listFailures) {
		return
	}
	for _, m := range nodes {
		for _, key := range s.clients.hotKeys {
			probes = append(probes, s.startProbe(m, func() *call { return newRead(key) }), s.startProbe(m, func() *call { return newReadBack(key) }))
		}
	}
	// At worst each probe needs its own origin read, and slow replies hold permits.
	originTime := time.Duration(len(probes)) * (time.Second + min(s.SlowLatency, maxLatencyAfterFaults)) / time.Duration(s.Budget)
	if s.awaitStage("reads are not fresh", originTime, listFailures) {
		s.result.RecoveryDuration = s.world.GetElapsed() - startedAt
		s.awaitStage("requests are unanswered", 0, s.listUnansweredCalls)
		s.awaitStage("partitions are not warm", 0, s.listColdNodes)
		s.awaitStage("the last budget is not in force", 0, s.listWrongBudget)
	}
}

// recoveryProbe repeats an operation on one node until it succeeds.
type recoveryProbe struct {
	machine *machine
	// last is the latest attempt that has finished.
	last history.Operation
}

func (s *simulation) startProbe(m *machine, newCall func() *call) *recoveryProbe {
	probe := &recoveryProbe{machine: m}
	var attempt func()
	attempt = func() {
		if !m.isRunning() {
			return
		}
		c := newCall()
		c.onFinish = func(o *history.Operation) {
			if probe.last = *o; o.Outcome != history.OutcomeOK {
				s.world.Schedule(retryDelay+drawUniform(s.random, retryDelay), attempt)
			}
		}
		m.process.node.startCall(c)
	}
	attempt()
	return probe
}

// listFailedProbes omits the probes of nodes that have finished leaving.
func (s *simulation) listFailedProbes(probes []*recoveryProbe) (problems []string) {
	for _, probe := range probes {
		if probe.last.Outcome != history.OutcomeOK && probe.machine.isRunning() && len(problems) < maxViolationCount {
			problems = append(problems, s.formatOperation(&probe.last))
		}
	}
	return problems
}

func newReadBack(key history.Key) *call {
	c := newStrictRead(key)
	c.Class = history.ClassReadBack
	return c
}

// awaitStage waits until listProblems returns none, and reports whether it did.
func (s *simulation) awaitStage(description string, extraTime time.Duration, listProblems func() []string) bool {
	timeout := recoveryTimeout + extraTime
	isRecovered := s.waitUntil(timeout, pollInterval, func() bool { return len(listProblems()) == 0 })
	if !isRecovered {
		problems := listProblems()
		s.addViolation(fmt.Sprintf("recovery: %s after %v without faults", description, timeout), problems[:min(len(problems), maxViolationCount)]...)
	}
	return isRecovered
}

func (s *simulation) listUnreadyRoles() (problems []string) {
	for _, m := range filter(s.machines, (*machine).isRunning) {
		if err := m.process.checkReady(); err != nil {
			problems = append(problems, fmt.Sprintf("%v: %v", m, err))
		}
	}
	return problems
}

func (s *simulation) listUnansweredCalls() (problems []string) {
	for _, m := range filter(s.caches, (*machine).isRunning) {
		if count := len(m.process.node.calls); count > 0 {
			problems = append(problems, fmt.Sprintf("%v has %d unanswered requests", m, count))
		}
	}
	return problems
}

// listColdNodes returns nothing while the map names a node that is down, because
// a recipient waits for such a donor to return.
func (s *simulation) listColdNodes() (problems []string) {
	for _, m := range filter(s.caches, (*machine).isRunning) {
		layout := m.process.node.GetPlacement()
		for _, node := range layout.Nodes {
			if !s.machinesByName[node.Name].isRunning() {
				return nil
			}
		}
		_, gauges := readMetrics(m.process)
		if count := gauges["lodestar_partitions{restoring}"] + gauges["lodestar_partitions{warming}"]; count > 0 {
			problems = append(problems, fmt.Sprintf("%v has %v partitions that are restoring or warming", m, count))
		}
	}
	return problems
}
