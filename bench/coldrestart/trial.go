package coldrestart

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/verify/scoring"
)

const (
	regionCount = 3
	// unscaledReadRate is the scenario's key reads per second at --load-scale 1.
	unscaledReadRate = 180_000
)

//go:embed scenario.toml
var scenarioText []byte

// trial is one cold restart at a fixed load.
type trial struct {
	readRate float64
	// restarted and killed cover the clients of r1, from the restart and from the
	// kill. fleet covers all clients and cache nodes from the restart.
	restarted, fleet, killed scoring.WindowResult
}

func (t *trial) isPassed() bool {
	return !slices.ContainsFunc(slices.Concat(t.restarted.Targets, t.fleet.Targets, t.killed.Targets), func(target scoring.TargetResult) bool { return !target.IsMet })
}

// getNodeCoresUsed returns the cache nodes' CPU time per second, from the window's last target.
func (t *trial) getNodeCoresUsed() float64 {
	cpuSeconds := t.fleet.Targets[len(t.fleet.Targets)-1].Value
	if cpuSeconds == nil {
		return math.NaN()
	}
	return *cpuSeconds / (t.fleet.ToSeconds - t.fleet.FromSeconds)
}

func (t *trial) String() string {
	return fmt.Sprintf("%.0f keys/s: passed %v; r1 fresh %s from the restart, %s from the kill, local after %s; "+
		"all regions fresh %s, writes %s, %d reads sent late; nodes used %.2f cores",
		t.readRate, t.isPassed(), t.restarted.Targets[0].Measured, t.killed.Targets[0].Measured, t.restarted.Targets[1].Measured,
		t.fleet.Targets[0].Measured, t.fleet.Targets[1].Measured, t.fleet.SentLate, t.getNodeCoresUsed())
}

// runTrial runs `lodestar verify` of executable, so each version is measured
// with its own client. It returns an error if a promise is violated.
func runTrial(ctx context.Context, env *harness.Env, executable string, nodeCores harness.Cores, readRate float64) (result *trial, err error) {
	err = env.RunScoped(func() error {
		command, err := prepareCommand(ctx, env, executable, nodeCores)
		if err != nil {
			return err
		}
		command.Args = append(command.Args, "--json", fmt.Sprintf("--load-scale=%g", readRate/unscaledReadRate), fmt.Sprintf("--items=%d", flags.Items))
		if env.Profiling {
			command.Args = append(command.Args, "--profiling")
		}
		var progress bytes.Buffer
		command.Stderr = &progress
		// The command also fails when a target is missed, so the report decides.
		output, runError := command.Output()
		var report scoring.Report
		if err := json.Unmarshal(output, &report); err != nil || len(report.Windows) < 3 {
			return fmt.Errorf("%s verify gave no report: %w\n%s", executable, errors.Join(runError, err), &progress)
		}
		for _, promise := range report.Promises {
			if !promise.Holds {
				return fmt.Errorf("%s violated a promise at %.0f keys/s: %s", executable, readRate, promise.Detail)
			}
		}
		result = &trial{readRate: readRate, restarted: report.Windows[0], fleet: report.Windows[1], killed: report.Windows[2]}
		return nil
	})
	return result, err
}

// prepareCommand returns a verify command whose cache nodes start on nodeCores,
// each region on one of them.
//
// verify starts its fleet from the path of its own executable. The command
// therefore opens a copy of executable, renames a script that pins the nodes
// over it, and then runs the open file.
func prepareCommand(ctx context.Context, env *harness.Env, executable string, nodeCores harness.Cores) (*exec.Cmd, error) {
	directory, err := env.MakeDirectory()
	if err != nil {
		return nil, err
	}
	coresByName := map[string]harness.Cores{}
	for region := range regionCount {
		coresByName[fmt.Sprintf("cache-r%d-*", region)] = harness.Cores{nodeCores[region%len(nodeCores)]}
	}
	launcher, err := harness.WriteLauncher(directory, executable, coresByName)
	err = errors.Join(err, os.WriteFile(filepath.Join(directory, "cold-restart.toml"), scenarioText, 0o600))
	command := exec.CommandContext(ctx, "sh", "-ec",
		`cp "$1" lodestar; exec 3<lodestar; mv "$2" lodestar; shift 2; exec /proc/self/fd/3 "$@"`,
		"sh", executable, launcher, "verify", "--scenario=./cold-restart.toml")
	command.Dir, command.Env = directory, append(os.Environ(), "TMPDIR="+directory)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command, err
}
