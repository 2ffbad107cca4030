package cpuquota

import (
	"context"
	"os/exec"
	"testing"
	"time"
)

func TestEnforceBoundsCPUTime(t *testing.T) {
	const coreShare, duration = 0.1, 2 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	spinner := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	if err := spinner.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = spinner.Wait() })
	startedAt := time.Now()
	if err := Enforce(ctx, spinner.Process.Pid, coreShare, func() {}); err != nil {
		t.Fatal(err)
	}
	// A late signal adds time that only later periods take back.
	limit := time.Duration(3 * coreShare * float64(time.Since(startedAt)))
	if usedTime, err := readCPUTime(spinner.Process.Pid); err != nil || usedTime < maxCredit || usedTime > limit {
		t.Errorf("CPU time is %v, %v; expected %v to %v", usedTime, err, maxCredit, limit)
	}
}
