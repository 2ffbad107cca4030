package rowstore

import (
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// OpenPebble is pebble.Open with logging. Pebble repeats a failed flush or compaction without end, and
// nothing cancels a call that waits for one. The process therefore exits if one fails while
// Open or a commit waits, as it does if a write to the WAL fails.
func OpenPebble(directory string, options *pebble.Options, logger *slog.Logger) (*pebble.DB, error) {
	return openObservedPebble(directory, options, logger, func(error) {})
}

// openObservedPebble is OpenPebble that passes each failure of a flush or compaction to onError.
func openObservedPebble(directory string, options *pebble.Options, logger *slog.Logger, onError func(error)) (*pebble.DB, error) {
	var isOpen, isStalled atomic.Bool
	options.Logger = pebbleLogger{logger}
	options.EventListener = &pebble.EventListener{
		WriteStallBegin: func(stall pebble.WriteStallBeginInfo) {
			isStalled.Store(true)
			logger.Warn("Pebble stalled writes", "directory", directory, "reason", stall.Reason)
		},
		WriteStallEnd: func() { isStalled.Store(false) },
		BackgroundError: func(err error) {
			if errors.Is(err, errCompactionInterrupted) {
				return
			}
			if !isOpen.Load() || isStalled.Load() {
				options.Logger.Fatalf("cannot write to %s, and writes are blocked: %v", directory, err)
			}
			options.Logger.Errorf("background error: %v", err)
			onError(err)
		},
	}
	defer isOpen.Store(true)
	return pebble.Open(directory, options)
}
