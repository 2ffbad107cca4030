package snapshot

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/keyspace"
)

const testDirectory = "/data/snapshot"

var (
	testHeader = Header{Offset: keyspace.Offset{LogID: 7, Index: 42}, Partition: 3, PartitionCount: 16, IsComplete: true}
	testFilter = []byte("filter")
	testBlocks = []string{"block 0", "block 1", "block 2"}
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeSnapshot(fs vfs.FS, directory string, header Header, blocks []string) error {
	writer, err := Create(fs, directory, header, testFilter)
	if err != nil {
		return err
	}
	for _, block := range blocks {
		_ = writer.WriteBlock([]byte(block)) // Commit must report a failure
	}
	return writer.Commit()
}

// readSnapshot returns the blocks before the first error, and io.EOF for a valid file.
func readSnapshot(t testing.TB, fs vfs.FS, directory string) (blocks []string, err error) {
	t.Helper()
	reader, err := Open(fs, directory, testHeader.Partition)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if reader.Header != testHeader || !bytes.Equal(reader.Filter, testFilter) {
		t.Fatalf("header = %+v and filter = %q, expected %+v and %q", reader.Header, reader.Filter, testHeader, testFilter)
	}
	for block := []byte(nil); ; blocks = append(blocks, string(block)) {
		if block, err = reader.ReadBlock(block); err != nil {
			return blocks, err
		}
	}
}

func requireBlocks(t *testing.T, fs vfs.FS, directory string, expected []string) {
	t.Helper()
	if blocks, err := readSnapshot(t, fs, directory); !errors.Is(err, io.EOF) || !slices.Equal(blocks, expected) {
		t.Fatalf("blocks = %q and error = %v, expected %q and io.EOF", blocks, err, expected)
	}
}

func encodeSnapshot(t testing.TB, header Header) []byte {
	fs := vfs.NewMem()
	requireNoError(t, writeSnapshot(fs, testDirectory, header, testBlocks))
	data, err := fs.UnsafeGetFileDataBuffer(getPath(fs, testDirectory, header.Partition))
	requireNoError(t, err)
	return data
}

// requireCorruption checks that data is rejected, and yields no incorrect block first.
func requireCorruption(t *testing.T, data []byte) {
	t.Helper()
	fs := vfs.NewMem()
	path := getPath(fs, testDirectory, testHeader.Partition)
	requireNoError(t, fs.MkdirAll(testDirectory, directoryMode))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(bytes.Clone(data))
	requireNoError(t, errors.Join(err, file.Close()))
	blocks, err := readSnapshot(t, fs, testDirectory)
	if !errors.Is(err, ErrCorrupt) || errors.Is(err, io.EOF) || !strings.Contains(err.Error(), path) || !slices.Equal(blocks, testBlocks[:len(blocks)]) {
		t.Fatalf("file %q: blocks = %q and error = %v, expected valid blocks and ErrCorrupt with the path", data, blocks, err)
	}
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	valid := encodeSnapshot(t, testHeader)
	for index := range valid {
		requireCorruption(t, valid[:index])
		for bit := range 8 {
			data := bytes.Clone(valid)
			data[index] ^= 1 << bit
			requireCorruption(t, data)
		}
	}
	requireCorruption(t, append(valid, 0))
}

func TestMisplacedFramesAreDetected(t *testing.T) {
	splitFrames := func(data []byte) (metadata []byte, frames [][]byte) {
		frameBytes := frameHeaderBytes + len(testBlocks[0])
		start := len(data) - frameHeaderBytes - len(testBlocks)*frameBytes
		return data[:start], slices.Collect(slices.Chunk(data[start:], frameBytes))
	}
	otherOffset, otherPartition := testHeader, testHeader
	otherOffset.Offset.Index++
	otherPartition.Partition++
	metadata, own := splitFrames(encodeSnapshot(t, testHeader))
	_, foreign := splitFrames(encodeSnapshot(t, otherOffset))
	for name, frames := range map[string][][]byte{
		"reordered":     {own[1], own[0], own[2], own[3]},
		"dropped":       {own[0], own[2], own[3]},
		"last dropped":  {own[0], own[1], own[3]},
		"repeated":      {own[0], own[0], own[1], own[2], own[3]},
		"foreign block": {own[0], foreign[1], own[2], own[3]},
		"foreign body":  foreign,
	} {
		t.Run(name, func(t *testing.T) { requireCorruption(t, slices.Concat(metadata, slices.Concat(frames...))) })
	}
	requireCorruption(t, encodeSnapshot(t, otherPartition))
}

func FuzzModifiedFileIsRejected(f *testing.F) {
	valid := encodeSnapshot(f, testHeader)
	f.Add(valid[:len(valid)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		if !bytes.Equal(data, valid) {
			requireCorruption(t, data)
		}
	})
}

// The test fails each file operation in turn, and then cuts the power.
func TestReplacementIsAtomicAndDurable(t *testing.T) {
	oldBlocks := []string{"old"}
	for failureIndex, isCommitted := 0, false; !isCommitted; failureIndex++ {
		memory := vfs.NewCrashableMem()
		requireNoError(t, writeSnapshot(memory, testDirectory, testHeader, oldBlocks))
		operationCount := 0
		faulty := errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount-1 == failureIndex {
				return errorfs.ErrInjected
			}
			return nil
		}))
		isCommitted = writeSnapshot(faulty, testDirectory, testHeader, testBlocks) == nil
		if isCommitted && operationCount > failureIndex {
			t.Fatalf("the failure of operation %d was not reported", failureIndex)
		}
		expected := oldBlocks
		if isCommitted {
			expected = testBlocks
		}
		requireBlocks(t, memory.CrashClone(vfs.CrashCloneCfg{}), testDirectory, expected)
	}
}

func TestAbortAndOversizedBlockLeaveNoFile(t *testing.T) {
	fs := vfs.NewMem()
	writer, err := Create(fs, testDirectory, testHeader, nil)
	requireNoError(t, err)
	writer.Abort()
	if writer.Commit() == nil {
		t.Error("Commit succeeded after Abort")
	}
	if writeSnapshot(fs, testDirectory, testHeader, []string{strings.Repeat("x", MaxBlockBytes+1)}) == nil {
		t.Error("Commit succeeded after an oversized block")
	}
	if names, err := fs.List(testDirectory); err != nil || len(names) != 0 {
		t.Fatalf("List = %q, %v; expected no file", names, err)
	}
}

func TestLinkedExportIsUnaffectedByTheNode(t *testing.T) {
	for _, fs := range []vfs.FS{vfs.Default, vfs.NewMem()} {
		exportDirectory, dataDirectory := fs.PathJoin(t.TempDir(), "export"), fs.PathJoin(t.TempDir(), "node")
		directory := GetDirectory(fs, dataDirectory)
		requireNoError(t, writeSnapshot(fs, exportDirectory, testHeader, testBlocks))
		requireNoError(t, writeSnapshot(fs, directory, Header{Partition: 9}, nil))
		requireNoError(t, Link(fs, exportDirectory, dataDirectory))
		if _, err := Open(fs, directory, 9); !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("Open of the previous snapshot: error = %v, expected ErrNotExist", err)
		}
		if Link(fs, dataDirectory, dataDirectory) == nil {
			t.Fatal("Link accepted a directory without partition files")
		}
		requireBlocks(t, fs, directory, testBlocks)

		requireNoError(t, writeSnapshot(fs, directory, testHeader, nil))
		requireBlocks(t, fs, directory, nil)
		for range 2 {
			requireNoError(t, Remove(fs, directory, testHeader.Partition))
		}
		if _, err := readSnapshot(t, fs, directory); !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("Open after Remove: error = %v, expected ErrNotExist", err)
		}
		requireBlocks(t, fs, exportDirectory, testBlocks)
	}
}
