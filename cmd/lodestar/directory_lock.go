package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"

	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
)

var errDirectoryInUse = errors.New("another process is using it; stop that process, or choose another --data-dir")

// lockDataDirectory creates a process's directory, and locks it until unlock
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

// describeDirectoryLock identifies the lock that this process holds on path. Without
// Linux's boot ID it returns the zero value, which shows nothing about earlier processes.
func describeDirectoryLock(path string) wire.DirectoryLock {
	var directory syscall.Stat_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if errors.Join(err, syscall.Stat(path, &directory)) != nil {
		return wire.DirectoryLock{}
	}
	return wire.DirectoryLock{ID: xxh3.Hash(fmt.Append(bootID, directory.Dev, directory.Ino)), AcquiredAt: int64(clock.Now())}
}

// lockAddress excludes every other process with address from this network namespace, until unlock is called or the
// process exits. lockID is equal only for processes that exclude each other, whatever their directories. It is 0 without a lock.
func lockAddress(ctx context.Context, address string) (lockID uint64, unlock func()) {
	var namespace syscall.Stat_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if errors.Join(err, syscall.Stat("/proc/self/ns/net", &namespace)) != nil {
		return 0, func() {}
	}
	// The RPC port itself is released before the process's last message. An abstract socket leaves no file.
	socket, err := new(net.ListenConfig).ListenPacket(ctx, "unixgram", fmt.Sprintf("@lodestar-%x", xxh3.HashString(address)))
	if err != nil {
		return 0, func() {}
	}
	return xxh3.Hash(fmt.Append(bootID, namespace.Ino, " ", address)), func() { _ = socket.Close() }
}
