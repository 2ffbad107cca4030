package affinity

import (
	"errors"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ListCores returns the cores on which the process pid may run.
func ListCores(pid int) ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &set); err != nil {
		return nil, fmt.Errorf("read the cores of process %d: %w", pid, err)
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// SetCores confines every thread of the process pid to cores.
func SetCores(pid int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	// A thread inherits the cores of its creator, which a pass may not have reached yet.
	confined := map[int]bool{}
	for previousCount := -1; len(confined) > previousCount; {
		previousCount = len(confined)
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return fmt.Errorf("list the threads of process %d: %w", pid, err)
		}
		for _, thread := range threads {
			confined[thread.PID] = true
			if err := unix.SchedSetaffinity(thread.PID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("confine process %d to cores %v: %w", pid, cores, err)
			}
		}
	}
	return nil
}
