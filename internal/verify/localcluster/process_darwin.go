package localcluster

import (
	"errors"
	"fmt"
	"syscall"
)

func newProcessAttributes() *syscall.SysProcAttr { return nil }

// SetDiskFull is unsupported: macOS cannot change another process's limits.
func (p *Process) SetDiskFull(bool) error {
	return fmt.Errorf("fill the disk of %s: %w on macOS", p.Name, errors.ErrUnsupported)
}
