package affinity

import (
	"errors"
	"fmt"
)

// ListCores fails, because macOS has no CPU affinity.
func ListCores(pid int) ([]int, error) {
	return nil, fmt.Errorf("read the cores of process %d: %w on macOS", pid, errors.ErrUnsupported)
}

// SetCores fails, because macOS has no CPU affinity.
func SetCores(pid int, cores []int) error {
	return fmt.Errorf("confine process %d to cores %v: %w on macOS", pid, cores, errors.ErrUnsupported)
}
