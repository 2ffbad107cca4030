package main

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

var errDirectoryInUse = errors.New("another process is using it; stop that process, or choose another --data-dir")

// lockDataDirectory creates a cache node's directory, and locks it until unlock
// is called or the process exits. The lock needs no file, so it works on a full disk.
func lockDataDirectory(path string) (unlock func(), err error) {
	if err := os.MkdirAll(path, 0o750); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = directory.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = errDirectoryInUse
		}
		return nil, fmt.Errorf("lock data directory %s: %w", path, err)
	}
	return func() { _ = directory.Close() }, nil
}
