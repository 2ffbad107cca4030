package rowstore

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/origin"
)

func TestSlowCommitIsLoggedWithItsCause(t *testing.T) {
	var isSlow atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".log") && isSlow.Swap(false) {
			time.Sleep(2 * slowCommitDuration)
		}
		return nil
	}))
	createTestStore(t, disk)
	store := openTestStore(t, disk)
	var output bytes.Buffer
	store.logger = slog.New(slog.NewJSONHandler(&output, nil))

	isSlow.Store(true)
	_, err := store.Commit([]origin.Write{{Key: []byte("key")}}, CommitOptions{})
	requireNoError(t, err)

	var record struct {
		Duration time.Duration
		SyncWait time.Duration `json:"sync_wait"`
	}
	if err := json.Unmarshal(output.Bytes(), &record); err != nil || record.Duration < 2*slowCommitDuration || record.SyncWait == 0 {
		t.Fatalf("log = %q with error %v, expected one record with a sync_wait and a duration of at least %v", output.String(), err, 2*slowCommitDuration)
	}
}
