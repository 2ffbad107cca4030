package wire

// DirectoryLock describes a process's exclusive lock on its data directory.
type DirectoryLock struct {
	// ID identifies the directory and the kernel that enforces the lock, or is 0.
	// A copy of the directory, or the same disk on another machine, has another ID.
	ID uint64
	// AcquiredAt is a reading of that kernel's clock, which orders the lock's holders.
	AcquiredAt int64
}
