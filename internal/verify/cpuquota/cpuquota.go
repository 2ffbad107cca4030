// Package cpuquota limits the CPU time of another process without privileges or
// cgroups. It stops the process with SIGSTOP whenever its quota is used up.
package cpuquota

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

const (
	// period is about the longest time for which a busy process stays stopped.
	period = 10 * time.Millisecond
	// maxCredit bounds the unused CPU time that carries over. A process that has more
	// than a period of credit is not stopped.
	maxCredit = 2 * period
)

// Enforce limits the process pid to coreShare of one core, until ctx ends or the
// process exits. It calls onStart once the limit applies. It may leave the process stopped.
func Enforce(ctx context.Context, pid int, coreShare float64, onStart func()) error {
	if !(coreShare > 0 && coreShare <= 1) {
		return fmt.Errorf("share of a core is %v, expected above 0 and at most 1", coreShare)
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	chargedTime, err := readCPUTime(pid)
	if err != nil {
		return err
	}
	onStart()
	var credit time.Duration
	for previous := time.Now(); ctx.Err() == nil && err == nil; {
		now := time.Now()
		var usedTime time.Duration
		usedTime, err = readCPUTime(pid)
		credit = min(credit+time.Duration(coreShare*float64(now.Sub(previous)))-(usedTime-chargedTime), maxCredit)
		previous, chargedTime = now, usedTime
		err = errors.Join(err, spendCredit(process, credit))
		sleepPrecisely(period - time.Since(now))
	}
	if errors.Is(process.Signal(syscall.Signal(0)), os.ErrProcessDone) {
		return nil
	}
	return err
}

// spendCredit lets process run for credit, or leaves it running if that is a whole period.
func spendCredit(process *os.Process, credit time.Duration) error {
	if credit > 0 {
		if err := process.Signal(syscall.SIGCONT); err != nil || credit >= period {
			return err
		}
		sleepPrecisely(credit)
	}
	return process.Signal(syscall.SIGSTOP)
}
