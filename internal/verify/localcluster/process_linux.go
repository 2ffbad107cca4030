package localcluster

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes ends a child with its parent, even if that gets SIGKILL.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// SetDiskFull makes every file write of the running process fail with EFBIG,
// through RLIMIT_FSIZE, or lifts that limit.
func (p *Process) SetDiskFull(isFull bool) error {
	if !p.IsRunning() {
		return fmt.Errorf("%s is not running", p.Name)
	}
	pid := p.GetLatestPID()
	var limit unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &limit); err != nil {
		return fmt.Errorf("read RLIMIT_FSIZE of %s: %w", p.Name, err)
	}
	limit.Cur = limit.Max
	if isFull {
		limit.Cur = 0
	}
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil); err != nil {
		return fmt.Errorf("set RLIMIT_FSIZE of %s: %w", p.Name, err)
	}
	return nil
}
