package cpuquota

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// readCPUTime reads the clock whose ID clock_getcpuclockid(3) returns for pid.
func readCPUTime(pid int) (time.Duration, error) {
	const schedulerClock = 2
	var reading unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &reading); err != nil {
		return 0, fmt.Errorf("read the CPU time of process %d: %w", pid, err)
	}
	return time.Duration(reading.Nano()), nil
}

// sleepPrecisely avoids time.Sleep, which rounds up to a millisecond in an idle process.
func sleepPrecisely(duration time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(max(duration, 0)))), nil) // A signal only ends it early.
}
