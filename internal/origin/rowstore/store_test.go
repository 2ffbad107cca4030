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
	"golang.org/x/sync/errgroup"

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

// An inactive replica asks while its follower commits.
func TestConcurrentCommitIsNotTakenForAnEarlierRelease(t *testing.T) {
	fs := vfs.NewMem()
	createTestStore(t, fs)
	store := openTestStore(t, fs)
	var commits errgroup.Group
	var isFinished atomic.Bool
	commits.Go(func() (err error) {
		defer isFinished.Store(true)
		for index := 0; index < 2000 && err == nil; index++ {
			_, err = store.Commit(nil, CommitOptions{State: []byte{byte(index)}})
		}
		return err
	})
	for !isFinished.Load() {
		if isOutdated, err := store.HasStateOfEarlierRelease(); isOutdated || err != nil {
			t.Errorf("HasStateOfEarlierRelease = %v, %v, expected false", isOutdated, err)
			break
		}
	}
	requireNoError(t, commits.Wait())
}
