package pgmodel

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"example.com/lodestar/internal/verify/localcluster"
)

// exportTimeout bounds the attempts at one export, which may fail while a fault lasts.
const exportTimeout = 6 * time.Second

var exportRelated = []string{"change", "commit-asynchronously", "restart-database", "stall-connections", "swap-columns", "detach-partition", "fail-over"}

var fleetActions = []action{
	newOperatorAction("export", 4, func(r *stepRun) error { return r.exportAndInstall() }, exportRelated...),
	newOperatorAction("export-standby", 3, func(r *stepRun) error { return r.exportAndInstall("--standby") }, exportRelated...),
	newOperatorAction("restart-origin", 6, func(r *stepRun) error { return r.restartProcess(r.fleet.origin) }, "change", "restore", "switch-over", "swap-columns", "set-unlogged", "drop-column"),
	newOperatorAction("restart-log", 1, func(r *stepRun) error { return r.restartProcess(r.fleet.log) }, "change", "restart-database", "truncate"),
	newOperatorAction("restart-cache", 2, func(r *stepRun) error { return r.restartProcess(r.fleet.cache) }, "change", "truncate", "alter-type"),
	newOperatorAction("pause-origin", 2, pauseOrigin, "change", "switch-over", "swap-columns", "restart-database"),
	newOperatorAction("wipe-cache", 2, wipeCache),
	newOperatorAction("replace-log", 1, replaceLog),
}

// exportAndInstall exports during the nested steps. If that succeeds, the cache node restarts from the export.
func (r *stepRun) exportAndInstall(flags ...string) error {
	directory := filepath.Join(r.fleet.directory, r.expandTemplate("export-{new}"))
	arguments := append([]string{"export", "--output", directory, "--rows-per-second", pickOne(r.random, "200", "1000", "20000")}, flags...)
	ctx, cancel := context.WithTimeout(r.ctx, exportTimeout)
	defer cancel()
	result := make(chan error, 1)
	r.goroutines.Go(func() {
		result <- retryUntilTimeout(ctx, exportTimeout, func() error {
			return errors.Join(os.RemoveAll(directory), r.fleet.runCommand(ctx, arguments...))
		})
	})
	if err := r.runNested(); err != nil {
		return err
	}
	exportErr := <-result
	r.recordOutcome("export", exportErr)
	if exportErr != nil {
		return nil
	}
	if err := r.wipeProcesses(r.fleet.cache); err != nil {
		return err
	}
	if err := r.fleet.runCommand(r.ctx, "install-export", "--export", directory, "--data-dir", r.fleet.cache.DataDir); err != nil {
		return err
	}
	defer r.sleepPastBound()
	return r.fleet.startProcesses(r.fleet.cache)
}

func (r *stepRun) wipeProcesses(processes ...*localcluster.Process) error {
	err := killProcesses(r.ctx, processes...)
	for _, process := range processes {
		err = errors.Join(err, process.WipeDisk())
	}
	return err
}

// restartProcess runs the nested steps while process is stopped, by SIGTERM or SIGKILL.
func (r *stepRun) restartProcess(process *localcluster.Process) error {
	stop := pickOne(r.random, process.Stop, process.Kill)
	if process.IsRunning() {
		ctx, cancel := context.WithTimeout(r.ctx, recoveryTimeout)
		defer cancel()
		if err := stop(ctx); err != nil {
			return err
		}
	}
	if err := r.runSteps(r.step.nested); err != nil {
		return err
	}
	return r.fleet.startProcesses(process)
}

func pauseOrigin(r *stepRun) error {
	origin := r.fleet.origin
	if err := errors.Join(r.fleet.startProcesses(origin), origin.Pause()); err != nil {
		return err
	}
	return errors.Join(r.runNested(), origin.Resume())
}

func wipeCache(r *stepRun) error {
	return errors.Join(r.wipeProcesses(r.fleet.cache), r.fleet.startProcesses(r.fleet.cache))
}

// replaceLog recovers from the loss of the log's disk, and possibly of the origin's.
func replaceLog(r *stepRun) error {
	f := r.fleet
	lost := []*localcluster.Process{f.log, f.origin}[:1+r.random.IntN(2)]
	if err := errors.Join(r.cluster.restoreStandby(r.ctx), killProcesses(r.ctx, f.origin), r.wipeProcesses(lost...)); err != nil {
		return err
	}
	// An enclosing step may cancel the command's statement.
	if err := retryUntilTimeout(r.ctx, recoveryTimeout, func() error { return f.runCommand(r.ctx, "create-log") }); err != nil {
		return err
	}
	return f.startProcesses(f.log, f.origin)
}
