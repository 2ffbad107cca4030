package provision

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
)

func TestSnapshotOfANodeShowsAnOutdatedDirectory(t *testing.T) {
	process := newTestProcess(t)
	requireNoError(t, createOrigin(process.Fleet, process.DataDirectory))
	_, err := bindOrigin(process.Fleet, testPlan.LogID, process.DataDirectory)
	requireNoError(t, err)
	directory := snapshot.GetDirectory(vfs.Default, filepath.Join(process.Fleet.GetDataRoot(), "node"))
	requireNoError(t, vfs.Default.MkdirAll(directory, 0o700))
	for index, expectedError := range []string{"", "a snapshot in " + directory + " has seen index 1"} {
		header := snapshot.Header{Offset: keyspace.Offset{LogID: testPlan.LogID, Index: keyspace.Index(index)}, PartitionCount: process.Fleet.GetPartitionCount()}
		writer, err := snapshot.Create(vfs.Default, directory, header, nil)
		requireNoError(t, err)
		requireNoError(t, writer.Commit())
		expectError(t, new(Replacement).CheckLaterState(process.Fleet, process.DataDirectory, nil), expectedError)
	}
}

// Nothing shows that the second directory is a backup of the first.
func TestLogsOfTwoCopiesShareNoVersion(t *testing.T) {
	var previous keyspace.Index
	for range 2 {
		process := newTestProcess(t)
		requireNoError(t, createOrigin(process.Fleet, process.DataDirectory))
		start, err := CreateLog(t.Context(), process.Fleet, process.DataDirectory, t.TempDir(), 100, false)
		if requireNoError(t, err); start.Index <= previous {
			t.Fatalf("the log starts after index %d, expected more than %d", start.Index, previous)
		}
		repeated, err := bindOrigin(process.Fleet, start.LogID, process.DataDirectory)
		if requireNoError(t, err); repeated.GetStart() != start {
			t.Fatalf("the repeated step starts after %v, expected %v", repeated.GetStart(), start)
		}
		previous = start.Index
	}
}

func TestCopyOfADirectoryNeedsARestore(t *testing.T) {
	process, backup := newTestProcess(t), t.TempDir()
	requireNoError(t, createOrigin(process.Fleet, process.DataDirectory))
	_, err := bindOrigin(process.Fleet, testPlan.LogID, process.DataDirectory)
	requireNoError(t, err)
	// A file's ctime has the resolution of the kernel's tick, so the copy is repeated until that has advanced.
	check := func(directory string) error { return new(Replacement).CheckLaterState(process.Fleet, directory, nil) }
	for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); err = check(backup) {
		requireNoError(t, errors.Join(os.RemoveAll(backup), os.CopyFS(backup, os.DirFS(process.DataDirectory))))
	}
	expectError(t, err, "its files have been copied")
	_, err = LoadBudget(process.Fleet, backup)
	requireNoError(t, err)
	expectError(t, check(backup), "its files have been copied")
	requireNoError(t, (&Replacement{RestoresBackup: true}).CheckLaterState(process.Fleet, backup, nil))

	renamed := filepath.Join(t.TempDir(), "renamed")
	requireNoError(t, os.Rename(process.DataDirectory, renamed))
	requireNoError(t, check(renamed))

	// The copy is the original once it has been written, and a directory of release 5d96ac2b has no marker.
	requireNoError(t, saveBudget(process.Fleet, backup, 100))
	requireNoError(t, check(backup))
	requireNoError(t, errors.Join(os.Remove(filepath.Join(backup, "copy-marker-v1")), os.Remove(filepath.Join(backup, "copy-marker-time-v1"))))
	requireNoError(t, check(backup))
}
