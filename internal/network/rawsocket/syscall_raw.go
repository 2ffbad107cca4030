//go:build linux && !race

package rawsocket

import (
	"syscall"
	"unsafe"
)

// Read is read(2) on a non-blocking descriptor. The size is 0 after an error.
func Read(descriptor int, destination []byte) (int, syscall.Errno) {
	return transferBytes(syscall.SYS_READ, descriptor, destination)
}

// Write is write(2) on a non-blocking descriptor. The size is 0 after an error.
func Write(descriptor int, data []byte) (int, syscall.Errno) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

func transferBytes(call uintptr, descriptor int, data []byte) (int, syscall.Errno) {
	// The conversion in the argument list keeps data alive and in place during the call.
	size, _, errno := syscall.RawSyscall(call, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(size), 0
}
