package pgmodel

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os/exec"
	"slices"

	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/localcluster"
)

var failoverRelated = []string{
	"change", "change-many-rows", "stream", "commit-asynchronously", "swap-columns", "truncate", "export", "stop-standby", "switch-over", "fail-over",
	"restart-database", "restart-active-origin", "pause-active-origin", "promote-origin",
}

// replicaActions need origin replicas. None may discard an entry.
var replicaActions = []action{
	newOperatorAction("restart-active-origin", 1, func(r *stepRun) error { return r.replaceActiveOrigin(r.stopProcess, r.startProcess) }, failoverRelated...),
	newOperatorAction("pause-active-origin", 1, func(r *stepRun) error { return r.replaceActiveOrigin(pauseIfRunning, resumeIfPaused) }, failoverRelated...),
	newOperatorAction("cut-off-active-origin", 1, cutOffActiveOrigin, failoverRelated...),
	newOperatorAction("wipe-active-origin", 1, wipeActiveOrigin, failoverRelated...),
	newOperatorAction("promote-origin", 1, promoteOrigin),
}

// drawReplicaPlan alternates between replicaActions and the steps of the grammar, half of which run during a failover.
func drawReplicaPlan(seed uint64) (p plan) {
	random := rand.New(rand.NewPCG(seed, planStream))
	for _, drawn := range drawPlan(random, topLevelStepCount, 0, nil) {
		failover := step{action: findAction(pickOne(random, replicaActions...).name), seed: random.Uint64N(stepSeedCount)}
		if failover.action.isNesting {
			failover.nested = drawPlan(random, random.IntN(3), 1, failover.action.related)
		}
		if p = append(p, failover); random.IntN(2) == 0 {
			p = append(p, drawn)
		}
	}
	return p
}

// fetchStatus returns an empty status if the command fails.
func (s *schedule) fetchStatus() *status.Fleet {
	command := exec.CommandContext(s.ctx, s.fleet.executable, "status", "--json")
	command.Dir = s.fleet.directory
	var fleet status.Fleet
	if output, err := command.Output(); err != nil || json.Unmarshal(output, &fleet) != nil {
		return new(status.Fleet)
	}
	return &fleet
}

// findActiveOrigin returns the replica of s that the status shows as active, or else the first.
func (s *schedule) findActiveOrigin(target *shard) *localcluster.Process {
	fleet := s.fetchStatus()
	for _, replica := range target.origins {
		if slices.ContainsFunc(fleet.Shards, func(listed status.Shard) bool { return listed.ActiveOrigin == replica.Name }) {
			return replica
		}
	}
	return target.origin
}

func pauseIfRunning(process *localcluster.Process) error {
	if !process.IsResponsive() {
		return nil
	}
	return process.Pause()
}

func resumeIfPaused(process *localcluster.Process) error {
	if !process.IsRunning() {
		return nil
	}
	return process.Resume()
}

func (r *stepRun) startProcess(process *localcluster.Process) error {
	return r.fleet.startProcesses(process)
}

// replaceActiveOrigin runs the nested steps while the active replica is disabled. At the top level, the others must serve meanwhile.
func (r *stepRun) replaceActiveOrigin(disable, enable func(*localcluster.Process) error) error {
	if r.isTopLevel() {
		if err := r.awaitReplicas(); err != nil {
			return err
		}
	}
	active := r.findActiveOrigin(r.shard)
	r.logger.Info("disabling an origin replica", "name", active.Name)
	var err error
	r.revealRowsDuring(func() { err = disable(active) })
	if err == nil && r.isTopLevel() {
		r.options.Statistics.addCheckCount("recoveries without the formerly active origin replica", 1)
		err = r.checkRecovery()
	}
	if err != nil {
		return err
	}
	return errors.Join(r.runNested(), enable(active))
}

// awaitReplicas returns once every process is ready, which for a standby means that it can take over.
func (s *schedule) awaitReplicas() error {
	return s.fleet.runCommand(s.ctx, "status", "--wait", (recoveryTimeout * 2 / 3).String())
}

// cutOffActiveOrigin leaves it its clients and its connections to the database, but not the log.
func cutOffActiveOrigin(r *stepRun) error {
	setCount := func(difference int32) func(*localcluster.Process) error {
		return func(process *localcluster.Process) error {
			r.fleet.logProxies[process].stallCount.Add(difference)
			return nil
		}
	}
	return r.replaceActiveOrigin(setCount(1), setCount(-1))
}

// wipeActiveOrigin needs the other replicas' stores, which an enclosing step may have left incomplete.
func wipeActiveOrigin(r *stepRun) error {
	if !r.isTopLevel() {
		return r.replaceActiveOrigin(r.stopProcess, r.startProcess)
	}
	return r.replaceActiveOrigin(func(process *localcluster.Process) error { return r.wipeProcesses(process) }, r.startProcess)
}

func promoteOrigin(r *stepRun) error {
	name := pickOne(r.random, r.shard.origins...).Name
	if !r.isTopLevel() {
		r.recordOutcome("promote "+name, r.fleet.runCommand(r.ctx, "promote-origin", name, "--timeout", "3s"))
		return nil
	}
	if err := r.awaitReplicas(); err != nil {
		return err
	}
	return retryUntilTimeout(r.ctx, recoveryTimeout, func() error { return r.fleet.runCommand(r.ctx, "promote-origin", name) })
}
