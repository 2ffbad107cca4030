//go:build !linux || race

package rawsocket

import (
	"errors"
	"syscall"
)

// macOS has no raw system calls, and the race detector learns of a socket's
// synchronization only from package syscall.

// Read is read(2) on a non-blocking descriptor. The size is 0 after an error.
func Read(descriptor int, destination []byte) (int, syscall.Errno) {
	return convertResult(syscall.Read(descriptor, destination))
}

// Write is write(2) on a non-blocking descriptor. The size is 0 after an error.
func Write(descriptor int, data []byte) (int, syscall.Errno) {
	return convertResult(syscall.Write(descriptor, data))
}

func convertResult(size int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return max(size, 0), errno
}
