package rowstore

import (
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// OpenPebble is pebble.Open with logging. Pebble repeats a failed flush or compaction without end, and
// nothing cancels a call that waits for one. The process therefore exits if one fails while
// Open or a commit waits, as it does if a write to the WAL fails.
func OpenPebble(directory string, options *pebble.Options, logger *slog.Logger) (*pebble.DB, error) {
	var isOpen, isStalled atomic.Bool
	options.Logger = pebbleLogger{logger}
	options.EventListener = &pebble.EventListener{
		WriteStallBegin: func(stall pebble.WriteStallBeginInfo) {
			isStalled.Store(true)
			logger.Warn("Pebble stalled writes", "directory", directory, "reason", stall.Reason)
		},
		WriteStallEnd: func() { isStalled.Store(false) },
		BackgroundError: func(err error) {
			if !isOpen.Load() || isStalled.Load() {
				options.Logger.Fatalf("cannot write to %s, and writes are blocked: %v", directory, err)
			}
			options.Logger.Errorf("background error: %v", err)
		},
	}
	defer isOpen.Store(true)
	return pebble.Open(directory, options)
}
