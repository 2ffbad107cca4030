package sim

import (
	"fmt"
	"slices"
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

// recoveryChecker checks liveness after the faults.
type recoveryChecker struct {
	*environment
	fleet    *fleet
	clients  *clients
	keys     *keyChooser
	recorder *recorder
	faults   *faultInjector
	scans    []*scanOperator
}

// checkRecovery checks that, without further faults, every role becomes ready,
// every node acknowledges a write and answers fresh, and every partition warms.
func (r *recoveryChecker) checkRecovery() {
	startedAt := r.world.GetElapsed()
	for _, m := range r.fleet.machines {
		if m.isRunning() && m.process.isDraining {
			r.fleet.stopMachine(m)
		}
		r.fleet.startMachine(m)
	}
	if !r.awaitStage("roles are not ready", 0, r.listUnreadyRoles) {
		return
	}
	var probes []*recoveryProbe
	listFailures := func() []string { return r.listFailedProbes(probes) }
	nodes := filter(slices.Concat(r.fleet.listServers(), r.fleet.routedClients), (*machine).isRunning)
	for _, m := range nodes {
		key := choose(r.random, r.keys.listServedKeys(m)...)
		probes = append(probes, r.startProbe(m, func() *call { return r.clients.drawWrite(key) }))
	}
	if !r.awaitStage("writes are not acknowledged", 0, listFailures) {
		return
	}
	for _, m := range nodes {
		for _, key := range r.keys.listServedKeys(m) {
			probes = append(probes, r.startProbe(m, func() *call { return newRead(key) }), r.startProbe(m, func() *call { return newReadBack(key) }))
		}
	}
	if r.awaitStage("reads are not fresh", r.estimateOriginTime(len(probes)), listFailures) {
		r.result.RecoveryDuration = r.world.GetElapsed() - startedAt
		r.awaitStage("requests are unanswered", 0, r.listUnansweredCalls)
		for _, scan := range r.scans {
			r.awaitStage("the scan is not complete", scan.estimateScanDuration(), scan.listUnfinishedNodes)
		}
		r.awaitStage("partitions are not warm", 0, r.listColdNodes)
		r.awaitStage("the last budget is not in force", 0, r.faults.listWrongBudget)
	}
}

// estimateOriginTime allows each read its own origin read, whose slow reply holds a permit.
func (r *recoveryChecker) estimateOriginTime(readCount int) time.Duration {
	return time.Duration(readCount) * (time.Second + r.limitOriginLatency(r.SlowLatency)) / time.Duration(r.Budget)
}

// recoveryProbe repeats an operation on one node until it succeeds.
type recoveryProbe struct {
	machine *machine
	// last is the latest attempt that has finished.
	last history.Operation
}

func (r *recoveryChecker) startProbe(m *machine, newCall func() *call) *recoveryProbe {
	probe := &recoveryProbe{machine: m}
	var attempt func()
	attempt = func() {
		if !m.isRunning() {
			return
		}
		c := newCall()
		c.onFinish = func(o *history.Operation) {
			if probe.last = *o; o.Outcome != history.OutcomeOK {
				r.world.Schedule(retryDelay+drawUniform(r.random, retryDelay), attempt)
			}
		}
		if m.role == roleClient {
			m.process.client.startCalls(c)
		} else {
			m.process.server.startCall(c)
		}
	}
	attempt()
	return probe
}

// listFailedProbes omits the probes of nodes that have finished leaving.
func (r *recoveryChecker) listFailedProbes(probes []*recoveryProbe) (problems []string) {
	for _, probe := range probes {
		if probe.last.Outcome != history.OutcomeOK && probe.machine.isRunning() && len(problems) < maxViolationCount {
			problems = append(problems, r.recorder.formatOperation(&probe.last))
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
func (r *recoveryChecker) awaitStage(description string, extraTime time.Duration, listProblems func() []string) bool {
	timeout := recoveryTimeout + extraTime
	isRecovered := r.waitUntil(timeout, pollInterval, func() bool { return len(listProblems()) == 0 })
	if !isRecovered {
		problems := listProblems()
		r.addViolation(fmt.Sprintf("recovery: %s after %v without faults", description, timeout), problems[:min(len(problems), maxViolationCount)]...)
	}
	return isRecovered
}

func (r *recoveryChecker) listUnreadyRoles() (problems []string) {
	for _, m := range filter(r.fleet.machines, (*machine).isRunning) {
		if err := m.process.checkReady(); err != nil {
			problems = append(problems, fmt.Sprintf("%v: %v", m, err))
		}
	}
	return problems
}

func (r *recoveryChecker) listUnansweredCalls() (problems []string) {
	for _, m := range filter(r.fleet.machines, (*machine).isRunning) {
		if count := len(m.process.calls); count > 0 {
			problems = append(problems, fmt.Sprintf("%v has %d unanswered requests", m, count))
		}
	}
	return problems
}

// listColdNodes returns nothing while the map names a node that is down, because
// a recipient waits for such a donor to return.
func (r *recoveryChecker) listColdNodes() (problems []string) {
	if r.fleet.isMappedNodeDown() {
		return nil
	}
	for _, m := range filter(r.fleet.caches, (*machine).isRunning) {
		_, gauges := readMetrics(m.process)
		if count := gauges["lodestar_partitions{restoring}"] + gauges["lodestar_partitions{warming}"]; count > 0 {
			problems = append(problems, fmt.Sprintf("%v has %v partitions that are restoring or warming", m, count))
		}
	}
	return problems
}

// isMappedNodeDown reports whether the map of a running node names one that is down.
func (f *fleet) isMappedNodeDown() bool {
	for _, m := range filter(f.caches, (*machine).isRunning) {
		for _, node := range m.process.node.GetPlacement().Nodes {
			if !f.machinesByName[node.Name].isRunning() {
				return true
			}
		}
	}
	return false
}
