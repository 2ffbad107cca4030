package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"strings"
)

var errNoScan = errors.New("lodestar warm is not running, expected an earlier start_scan step")

// scanCommand is a lodestar warm that runs beside the steps.
type scanCommand struct {
	kill context.CancelFunc
	// exited is closed once err is set.
	exited chan struct{}
	err    error
}

// getScaledCount returns the step's count, which is a rate, at the scenario's size.
func (i *invocation) getScaledCount() int {
	if i.scenario.Size == SizeSmall {
		return int(math.Ceil(float64(i.step.Count) * i.scenario.LoadScale))
	}
	return i.step.Count
}

func (i *invocation) startScan(ctx context.Context) error {
	i.stopScan()
	arguments := []string{"warm", "--dir", i.directory}
	if i.step.Count > 0 {
		arguments = append(arguments, fmt.Sprint("--rows-per-second=", i.getScaledCount()))
	}
	ctx, kill := context.WithCancel(context.WithoutCancel(ctx))
	scan := &scanCommand{kill: kill, exited: make(chan struct{})}
	i.scan = scan
	go func() {
		output, err := exec.CommandContext(ctx, i.executable, arguments...).CombinedOutput()
		lines := strings.Split(strings.TrimSpace(string(output)), "\n")
		i.printer.printLine("lodestar warm: %s", lines[len(lines)-1])
		scan.err = err
		close(scan.exited)
	}()
	return nil
}

// stopScan kills the command, if one runs.
func (r *run) stopScan() {
	if r.scan != nil {
		r.scan.kill()
		<-r.scan.exited
		r.scan = nil
	}
}

func (i *invocation) killScan(context.Context) error {
	if i.scan == nil {
		return errNoScan
	}
	i.stopScan()
	return nil
}

func (i *invocation) waitForScan(ctx context.Context) error {
	if i.scan == nil {
		return errNoScan
	}
	select {
	case <-i.scan.exited:
		return i.scan.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
