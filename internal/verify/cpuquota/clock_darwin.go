package cpuquota

import (
	"errors"
	"fmt"
	"time"
)

func readCPUTime(pid int) (time.Duration, error) {
	return 0, fmt.Errorf("read the CPU time of process %d: %w on macOS", pid, errors.ErrUnsupported)
}

func sleepPrecisely(duration time.Duration) { time.Sleep(duration) }
