package storage

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/changelog/storage/storagetest"
)

func readDirectory(t *testing.T, disk vfs.FS) map[string][]byte {
	names, err := disk.List(testDirectory)
	requireNoError(t, err)
	contents := map[string][]byte{}
	for _, name := range names {
		contents[name] = storagetest.ReadFile(t, disk, name)
	}
	return contents
}

// Each file of the source is absent from the copy, cut in half or complete. The copy goes into an empty directory, or over an earlier copy.
func TestUnfinishedCopyIsIgnoredOrEqualsOneOfItsSources(t *testing.T) {
	source := createDisk(t, 0, 3)
	appendEntries(t, source, 2, 2, 4, 5)
	earlierFiles := readDirectory(t, source)
	appendEntries(t, source, 2, 6, 4, 9)
	s, world, err := openTestStorage(t, source)
	requireNoError(t, err)
	s.trimThrough(5)
	requireNoError(t, s.Save(buildAppend(2, 10, 4, 13)))
	s.Writer.StartBatch()
	world.Run(time.Second)
	sourceFiles := readDirectory(t, source)

	for earlierIndex, initialFiles := range map[uint64]map[string][]byte{0: {}, 5: earlierFiles} {
		copies := []map[string][]byte{initialFiles}
		for name, content := range sourceFiles {
			for _, files := range slices.Clone(copies) {
				cut, complete := maps.Clone(files), maps.Clone(files)
				cut[name], complete[name] = content[:len(content)/2], content
				copies = append(copies, cut, complete)
			}
		}
		for copyIndex, files := range copies {
			disk := vfs.NewMem()
			for name, content := range files {
				storagetest.WriteFile(t, disk, name, content)
			}
			opened, _, err := openTestStorage(t, disk)
			requireNoError(t, err)
			lastIndex, isFinished := opened.GetLastIndex(), copyIndex == len(copies)-1
			if lastIndex != 13 && (isFinished || opened.LogID != 0 && lastIndex != earlierIndex) {
				t.Fatalf("the last index is %d, expected 13, or %d or no log if the copy is unfinished:\n%v", lastIndex, earlierIndex, disk)
			}
			if lastIndex != 13 && !maps.EqualFunc(readDirectory(t, disk), files, bytes.Equal) {
				t.Fatalf("Open changed the unfinished copy of %q to\n%v", slices.Sorted(maps.Keys(files)), disk)
			}
		}
	}
}

func TestPowerLossAtAnyWriteKeepsTheLog(t *testing.T) {
	disk := createDisk(t, 0, 3)
	durableIndexes, durableIndex := map[*vfs.MemFS]uint64{}, uint64(1)
	_, world, err := openTestStorage(t, disk)
	requireNoError(t, err)
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			durableIndexes[disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: world.Random()})] = durableIndex
		}
		return nil
	}))
	for range 2 {
		s, world, err := openTestStorage(t, fs)
		requireNoError(t, err)
		for range 3 {
			requireNoError(t, s.Save(buildAppend(2, durableIndex+1, 1, durableIndex+1)))
			s.Writer.StartBatch()
			world.Run(time.Second)
			durableIndex++
			s.ApplyNextEntry()
			s.trimThrough(durableIndex)
		}
	}
	for crashed, expectedIndex := range durableIndexes {
		if s, _, err := openTestStorage(t, crashed); err != nil || s.GetLastIndex() < expectedIndex {
			t.Fatalf("Open returned the error %v or a log without entry %d for\n%v", err, expectedIndex, crashed)
		}
	}
}

// After a failed sync, Linux keeps the pages readable, and reports success for the next sync without writing them.
func TestEntriesOfAFailedSyncAreNotRecovered(t *testing.T) {
	disk, isFailing := createDisk(t, 0, 3), false
	s, world, err := openTestStorage(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing && operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, segmentSuffix) {
			return errorfs.ErrInjected
		}
		return nil
	})))
	requireNoError(t, err)
	var failure error
	s.Writer.onFailure = func(err error) { failure = err }
	for _, first := range []uint64{2, 4} {
		requireNoError(t, s.Save(buildAppend(2, first, 2, 0)))
		s.Writer.StartBatch()
		world.Run(time.Second)
		isFailing = true
	}
	s, _, err = openTestStorage(t, disk)
	requireNoError(t, err)
	if failure == nil || s.GetLastIndex() != 3 {
		t.Fatalf("the failure is %v and the last index is %d, expected an error and 3", failure, s.GetLastIndex())
	}
}

// An earlier release has trimmed every segment, and has left the watermark and the checkpoint's vote as they were.
func TestLogOpensAfterATrimByAnEarlierRelease(t *testing.T) {
	disk := createDisk(t, 0, 3)
	appendEntries(t, disk, 2, 2, 4, 5)
	stored, err := readCheckpoint(disk, testDirectory)
	requireNoError(t, err)
	stored.firstSegment, stored.base.Index = 7, 20
	requireNoError(t, writeCheckpoint(disk, testDirectory, appendFrame(nil, stored)))
	if s, _, err := openTestStorage(t, disk); err != nil || s.GetLastIndex() != 20 {
		t.Fatalf("Open returned the error %v or a log that does not end at entry 20", err)
	}
}
