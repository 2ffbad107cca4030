package rawsocket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PollEvents is epoll_wait(2) with a timeout of 0, so it never blocks. The count is 0 after an error.
func PollEvents(descriptor int, events []unix.EpollEvent) (int, syscall.Errno) {
	// The conversion in the argument list keeps events alive and in place during the call.
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(events))), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}
