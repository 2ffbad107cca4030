package snapshot

import (
	"syscall"
	_ "unsafe" // for go:linkname

	"github.com/cockroachdb/pebble/v2/vfs"
)

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()

// syncFile flushes file with call, and lets other goroutines run meanwhile. An
// ordinary system call keeps its processor for up to 20 ms.
func syncFile(file vfs.File, call uintptr) error {
	if file.Fd() == vfs.InvalidFd {
		return file.Sync()
	}
	if errno := makeBlockingCall(call, file.Fd()); errno != 0 {
		return errno
	}
	return nil
}

//go:nosplit
func makeBlockingCall(call, descriptor uintptr) syscall.Errno {
	enterBlockingCall()
	_, _, errno := syscall.RawSyscall6(call, descriptor, 0, 0, 0, 0, 0)
	exitCall()
	return errno
}
