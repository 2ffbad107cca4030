package rowstore

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/verify/testsize"
)

// fullTableFS fails the creation of table files, as a full disk does while Pebble reuses its WAL files.
type fullTableFS struct {
	vfs.FS
	isFull atomic.Bool
}

func (fs *fullTableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.isFull.Load() && strings.HasSuffix(name, ".sst") {
		time.Sleep(10 * time.Millisecond) // Pebble retries without a delay.
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(name, category)
}

func writeToFullDisk(t *testing.T, isFullAtOpen bool) {
	// Under the race detector, all commits together take half a minute.
	watchdog := time.AfterFunc(time.Minute, func() { panic("the store has blocked for a minute, expected an exit") })
	fs := &fullTableFS{FS: vfs.NewMem()}
	createBoundStore(t, fs)
	fs.isFull.Store(isFullAtOpen)
	store, err := Open(fs, "/origin", "test", Options{Logger: slog.Default()})
	if err == nil {
		err = store.EnableWrites()
	}
	fs.isFull.Store(true)
	for index := 0; index < 400 && err == nil; index++ {
		watchdog.Reset(time.Minute)
		_, err = store.Commit([]origin.Write{{Key: []byte("key"), Value: make([]byte, 1<<20)}}, CommitOptions{})
	}
	t.Fatalf("the writes ended with %v, expected an exit", err)
}

func TestFullDiskEndsTheProcessInsteadOfBlocking(t *testing.T) {
	testsize.SkipIfShort(t)
	const phaseVariable = "ROWSTORE_TEST_FULL_DISK_PHASE"
	if phase := os.Getenv(phaseVariable); phase != "" {
		writeToFullDisk(t, phase == "open")
	}
	for _, phase := range []string{"open", "commit"} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
		command.Env = append(os.Environ(), phaseVariable+"="+phase)
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "writes are blocked: ") {
			t.Errorf("phase %s ended with %v, expected exit code 1 and the cause:\n%.500s", phase, err, output)
		}
	}
}
