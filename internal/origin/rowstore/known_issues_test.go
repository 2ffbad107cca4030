package rowstore

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/verify/knownissue"
)

// The test observes the cause, because the time of the next start's replay depends on the machine.
func TestCrashLeavesFewWritesToReplay(t *testing.T) {
	const commitCount, valueBytes, maxWALBytes = 120, 100_000, 8 << 20
	disk := vfs.NewMem()
	createTestStore(t, disk)
	store, err := openStore(disk, Options{InlineLimit: testInlineLimit, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	defer func() { requireNoError(t, store.Close()) }()
	for index := range commitCount {
		_, err = store.Commit([]origin.Write{{Key: fmt.Append(nil, "price:", index), Value: make([]byte, valueBytes)}}, CommitOptions{})
		requireNoError(t, err)
	}
	var symptom error
	if walBytes := store.pebble.Metrics().WAL.Size; walBytes > maxWALBytes {
		symptom = fmt.Errorf("a start would replay %d bytes of WAL, expected at most %d", walBytes, maxWALBytes)
	}
	knownissue.ExpectFailure(t, symptom)
}
