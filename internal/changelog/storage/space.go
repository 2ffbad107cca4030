package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// reserveFileName holds space for the checkpoint without which a full disk could not be trimmed.
	reserveFileName = "reserve"
	reserveBytes    = 4 << 20
	// maxBytesPerFreeByte keeps a quarter of the log's space free, for the
	// trimmed part of the first segment and for the writes in progress.
	maxBytesPerFreeByte = 3
)

// measureSpaceLimit returns the size to which the disk's free space limits the log,
// or Options.RetentionBytes if that is less or the free space is unknown. It blocks.
func measureSpaceLimit(options *Options) int64 {
	usage, err := options.FS.GetDiskUsage(options.Directory)
	if err != nil || usage.AvailBytes > uint64(options.RetentionBytes) {
		return options.RetentionBytes
	}
	return min(max(int64(usage.AvailBytes)*maxBytesPerFreeByte, reserveBytes), options.RetentionBytes)
}

// setSizeLimit takes the result of measureSpaceLimit. A limit below Options.RetentionBytes
// applies at once, because the disk could fill before the next periodic trim.
func (s *Log) setSizeLimit(limitBytes int64) {
	s.limitBytes = limitBytes
	s.Writer.segmentBytes = uint32(min(max(limitBytes/8, minSegmentBytes), maxSegmentBytes))
	if limitBytes < s.options.RetentionBytes && s.RetainedBytes > limitBytes {
		if !s.hasReportedLowSpace {
			s.hasReportedLowSpace = true
			s.options.Logger.Warn("the disk is too small for log.retention_bytes; trimming earlier", "limit_bytes", limitBytes)
		}
		s.TrimExpiredEntries()
	}
}

// releaseReserve removes the reserve if the disk is nearly full. It blocks.
func releaseReserve(options *Options) error {
	if usage, err := options.FS.GetDiskUsage(options.Directory); err == nil && usage.AvailBytes < reserveBytes {
		return options.FS.RemoveAll(options.FS.PathJoin(options.Directory, reserveFileName))
	}
	return nil
}

// createReserve allocates the reserve if the disk has room for it. It blocks.
func createReserve(options *Options) {
	if usage, err := options.FS.GetDiskUsage(options.Directory); err != nil || usage.AvailBytes < 2*reserveBytes {
		return
	}
	file, err := options.FS.OpenReadWrite(options.FS.PathJoin(options.Directory, reserveFileName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, reserveBytes), file.Close())
	}
	if err != nil {
		options.Logger.Warn("cannot reserve disk space; the replica may be unable to start on a full disk", "error", err)
	}
}
