package provision

import (
	"path/filepath"
	"testing"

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
