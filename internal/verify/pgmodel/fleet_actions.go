package pgmodel

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
)

// exportTimeout bounds the attempts at one export, which may fail while a fault lasts.
const exportTimeout = 6 * time.Second

var exportRelated = []string{"change", "commit-asynchronously", "restart-database", "stall-connections", "swap-columns", "detach-partition", "fail-over"}

var fleetActions = []action{
	newOperatorAction("export", 4, func(r *stepRun) error { return r.exportAndInstall() }, exportRelated...),
	newOperatorAction("export-standby", 3, func(r *stepRun) error { return r.exportAndInstall("--standby") }, exportRelated...),
	newOperatorAction("restart-origin", 6, func(r *stepRun) error { return r.restartProcess(r.shard.origin) }, "change", "restore", "switch-over", "swap-columns", "set-unlogged", "drop-column"),
	newOperatorAction("restart-log", 1, func(r *stepRun) error { return r.restartProcess(r.shard.log) }, "change", "restart-database", "truncate"),
	newOperatorAction("restart-cache", 2, func(r *stepRun) error { return r.restartProcess(r.drawNodes()[0]) }, "change", "truncate", "alter-type"),
	newOperatorAction("pause-origin", 2, func(r *stepRun) error { return r.pauseProcess(r.shard.origin) }, "change", "switch-over", "swap-columns", "restart-database"),
	newOperatorAction("wipe-cache", 2, wipeCache),
	newOperatorAction("pause-cache", 2, func(r *stepRun) error { return r.pauseProcess(r.drawNodes()[0]) }, "change", "truncate", "change-mapping", "change-many-rows"),
	newOperatorAction("restart-gateway", 2, func(r *stepRun) error { return r.restartProcess(r.fleet.listKeyServers()[0]) }, "change", "truncate", "replace-log"),
	newOperatorAction("wipe-region", 3, wipeRegion, "change", "truncate", "change-many-rows"),
	newOperatorAction("stop-shard", 3, stopShard, "change", "truncate", "change-mapping", "switch-over"),
	newOperatorAction("replace-log", 1, replaceLog).withScope(scopeFleet),
}

// exportAndInstall exports during the nested steps. If that succeeds, some cache nodes restart from the export.
func (r *stepRun) exportAndInstall(flags ...string) error {
	directory := filepath.Join(r.fleet.directory, r.expandTemplate("export-{new}"))
	arguments := slices.Concat([]string{"export", "--output", directory, "--rows-per-second", pickOne(r.random, "200", "1000", "20000")}, flags, r.shard.flags)
	awaitExport := r.startCommand(exportTimeout, func(ctx context.Context) error {
		return errors.Join(os.RemoveAll(directory), r.fleet.runCommand(ctx, arguments...))
	})
	if err := r.runNested(); err != nil {
		return err
	}
	exportErr := awaitExport()
	r.recordOutcome("export", exportErr)
	if exportErr != nil {
		return nil
	}
	nodes := r.drawNodes()
	if err := r.wipeProcesses(nodes...); err != nil {
		return err
	}
	for _, node := range nodes {
		install := append([]string{"install-export", "--export", directory, "--data-dir", node.DataDir}, r.shard.flags...)
		if err := r.fleet.runCommand(r.ctx, install...); err != nil {
			return err
		}
	}
	defer r.sleepPastBound()
	return r.fleet.startProcesses(nodes...)
}

// startCommand repeats attempt in the background until it succeeds or timeout has passed.
func (r *stepRun) startCommand(timeout time.Duration, attempt func(context.Context) error) (awaitResult func() error) {
	result := make(chan error, 1)
	r.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(r.ctx, timeout)
		defer cancel()
		result <- retryUntilTimeout(ctx, timeout, func() error { return attempt(ctx) })
	})
	return func() error { return <-result }
}

// drawNodes returns at least one of the shard's cache nodes.
func (r *stepRun) drawNodes() []*localcluster.Process {
	nodes := slices.Clone(r.shard.nodes)
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[r.random.IntN(len(nodes)):]
}

func (r *stepRun) wipeProcesses(processes ...*localcluster.Process) error {
	err := killProcesses(r.ctx, processes...)
	for _, process := range processes {
		err = errors.Join(err, process.WipeDisk())
	}
	return err
}

// stopProcess sends SIGTERM or SIGKILL.
func (r *stepRun) stopProcess(process *localcluster.Process) error {
	stop := pickOne(r.random, process.Stop, process.Kill)
	if !process.IsRunning() {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, recoveryTimeout)
	defer cancel()
	return stop(ctx)
}

// restartProcess runs the nested steps while process is stopped.
func (r *stepRun) restartProcess(process *localcluster.Process) error {
	if err := r.stopProcess(process); err != nil {
		return err
	}
	if err := r.runSteps(r.step.nested); err != nil {
		return err
	}
	return r.fleet.startProcesses(process)
}

func (r *stepRun) pauseProcess(process *localcluster.Process) error {
	if err := errors.Join(r.fleet.startProcesses(process), process.Pause()); err != nil {
		return err
	}
	return errors.Join(r.runNested(), process.Resume())
}

// wipeRegion runs the nested steps while one region has no cache node. Its gateway must use the other region.
func wipeRegion(r *stepRun) error {
	region := r.drawNodes()[0].Region
	nodes := slices.DeleteFunc(r.fleet.listProcesses(pki.RoleCache), func(node *localcluster.Process) bool { return node.Region != region })
	if err := r.wipeProcesses(nodes...); err != nil {
		return err
	}
	if r.isTopLevel() && r.fleet.regionCount > 1 {
		if err := r.checkReadableAtGateways("a region was down", r.target.listKeys(0, firstColdRow)); err != nil {
			return err
		}
	}
	return errors.Join(r.runNested(), r.fleet.startProcesses(nodes...))
}

// stopShard runs the nested steps while a shard is down. The keys of the others must stay readable.
func stopShard(r *stepRun) error {
	processes := slices.Concat(r.shard.origins, []*localcluster.Process{r.shard.log}, r.shard.nodes)
	if err := killProcesses(r.ctx, processes...); err != nil {
		return err
	}
	otherKeys := slices.DeleteFunc(r.target.listKeys(0, firstColdRow), func(key string) bool { return r.fleet.locateKey(key) == r.shard })
	if r.isTopLevel() && len(otherKeys) > 0 {
		if err := r.checkReadableAtGateways("another shard was down", otherKeys); err != nil {
			return err
		}
	}
	return errors.Join(r.runNested(), r.fleet.startProcesses(processes...))
}

// checkReadableAtGateways reads keys of the target strictly.
func (r *stepRun) checkReadableAtGateways(condition string, keys []string) error {
	r.target.readMutex.Lock()
	defer r.target.readMutex.Unlock()
	for _, gateway := range r.client.servers[:len(r.fleet.gateways)] {
		if err := retryUntilTimeout(r.ctx, recoveryTimeout, func() error { return r.client.readKeys(r.ctx, gateway, keys, true) }); err != nil {
			return fmt.Errorf("not isolated: refused for %v while %s: %w", recoveryTimeout, condition, err)
		}
		r.options.Statistics.addCheckCount("keys read while "+condition, len(keys))
	}
	return nil
}

func wipeCache(r *stepRun) error {
	nodes := r.drawNodes()
	return errors.Join(r.wipeProcesses(nodes...), r.fleet.startProcesses(nodes...))
}

// replaceLog recovers from the loss of the log's disk, and possibly of the origin's.
func replaceLog(r *stepRun) error {
	lost := []*localcluster.Process{r.shard.log, r.shard.origin}[:1+r.random.IntN(2)]
	if len(r.shard.origins) > 1 { // The first replica's directory may be incomplete.
		lost = append([]*localcluster.Process{r.shard.log}, r.shard.origins...)
	}
	if err := errors.Join(r.cluster.restoreStandby(r.ctx), killProcesses(r.ctx, r.shard.origin), r.wipeProcesses(lost...)); err != nil {
		return err
	}
	arguments := append([]string{"create-log", "--dir=.", "--budget=40000"}, r.shard.flags...)
	if slices.Contains(lost, r.shard.origin) {
		arguments = append(arguments, "--adopt-slot")
	}
	// An enclosing step may cancel the command's statement.
	if err := retryUntilTimeout(r.ctx, recoveryTimeout, func() error { return r.fleet.runCommand(r.ctx, arguments...) }); err != nil {
		return err
	}
	r.shard.history.recordCreateLog(slices.Contains(lost, r.shard.origin))
	return r.fleet.startProcesses(append([]*localcluster.Process{r.shard.log}, r.shard.origins...)...)
}
