package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const clockID = unix.CLOCK_BOOTTIME

// readClock makes a raw call, because unix.ClockGettime would wake the Go
// runtime's monitor thread; see package rawsocket.
func readClock(reading *unix.Timespec) error {
	// The conversion in the argument list keeps reading alive and in place during the call.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(reading)), 0); errno != 0 {
		return errno
	}
	return nil
}
