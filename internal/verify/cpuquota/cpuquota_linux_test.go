package cpuquota

import (
	"context"
	"os/exec"
	"sync"
	"testing"
	"time"
)

// A busy machine gives the process less than its share, and a late signal adds time that only later periods take back.
// So the test waits until both bounds hold.
func TestEnforceBoundsCPUTime(t *testing.T) {
	const coreShare, minUsedTime = 0.1, 5 * maxCredit
	spinner := exec.CommandContext(context.WithoutCancel(t.Context()), "sh", "-c", "while :; do :; done")
	startedAt := time.Now()
	if err := spinner.Start(); err != nil {
		t.Fatal(err)
	}
	var enforcing sync.WaitGroup
	t.Cleanup(func() {
		enforcing.Wait()
		_ = spinner.Process.Kill()
		_ = spinner.Wait()
	})
	enforcing.Go(func() {
		if err := Enforce(t.Context(), spinner.Process.Pid, coreShare, func() {}); err != nil {
			t.Error(err)
		}
	})
	for ; ; time.Sleep(period) {
		usedTime, err := readCPUTime(spinner.Process.Pid)
		limit := time.Duration(2 * coreShare * float64(time.Since(startedAt)))
		if err == nil && usedTime >= minUsedTime && usedTime <= limit {
			return
		}
		if err != nil || time.Since(startedAt) > time.Minute {
			t.Fatalf("CPU time is %v, %v; expected %v to %v", usedTime, err, minUsedTime, limit)
		}
	}
}
