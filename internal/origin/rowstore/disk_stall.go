package rowstore

import (
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// diskStallThreshold is the duration from which an operation on the disk is a stall. A write has timed out by then.
	diskStallThreshold = time.Second
	// DiskCheckInterval is the period at which Pebble looks for stalls, and repeats each report. Pebble does not export it.
	DiskCheckInterval = 2 * time.Second
)

// MonitorDisk has onStall called, in other goroutines, for as long as a write, sync or directory operation of the
// database is stalled. It precedes EnableWrites. Pebble does this by itself only if its options name no file system.
func (s *Store) MonitorDisk(onStall func(vfs.DiskSlowInfo)) { s.pebble.onDiskStall = onStall }

// addHealthChecks is applied last, so that a sync's duration includes that of its checksum.
func (d *database) addHealthChecks(fs vfs.FS) (vfs.FS, io.Closer) {
	if d.onDiskStall == nil {
		return fs, nil
	}
	return vfs.WithDiskHealthChecks(fs, diskStallThreshold, nil, d.onDiskStall)
}
