package storage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/changelog/storage/storagetest"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

// openTestStorage opens replica 0 of 3.
func openTestStorage(t testing.TB, disk vfs.FS) (*Log, *rpctest.World, error) {
	world := rpctest.NewWorld(1)
	options := &Options{
		FS: disk, Directory: testDirectory, ReplicaCount: 3, Retention: 15 * time.Minute, RetentionBytes: 8 << 30, TailBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler),
		GetWallTime: func() time.Time { return time.Unix(0, 0) }, OnFailure: func(err error) { t.Fatal(err) },
	}
	s, err := Open(world.Start(rpc.Address{}), options)
	return s, world, err
}

// buildAppend returns count entries from index first. Entry i holds record i-1.
func buildAppend(term, first, count, commit uint64) *raftpb.Message {
	message := &raftpb.Message{Term: new(term), Commit: new(commit)}
	for index := first; index < first+count; index++ {
		record := keyspace.Index(index - 1)
		data := wire.Append(nil, &Command{Kind: CommandRecords, First: record, Count: 1, Payload: appendTestRecord(nil, record)})
		message.Entries = append(message.Entries, &raftpb.Entry{Term: new(term), Index: new(index), Data: data})
	}
	return message
}

// appendEntries reopens disk and writes one segment.
func appendEntries(t testing.TB, disk vfs.FS, term, first, count, commit uint64) {
	s, world, err := openTestStorage(t, disk)
	requireNoError(t, err)
	requireNoError(t, s.Save(buildAppend(term, first, count, commit)))
	s.Writer.StartBatch()
	world.Run(time.Second)
}

func TestLaterEntryReplacesSuffix(t *testing.T) {
	disk := createDisk(t, 0, 3)
	appendEntries(t, disk, 2, 2, 5, 3)
	appendEntries(t, disk, 3, 4, 1, 3)
	s, _, err := openTestStorage(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	requireNoError(t, err)
	if last := s.GetLastPosition(); last != (LogPosition{Term: 3, Index: 4}) || s.Applied.Head != 2 || s.CurrentTerm != 3 {
		t.Fatalf("last = %+v, head = %d, term = %d; expected entry 4 of term 3 and head 2", last, s.Applied.Head, s.CurrentTerm)
	}
}

func TestTornTailKeepsPrefixAndAcceptsAppends(t *testing.T) {
	original, name := createDisk(t, 0, 3), SegmentNumber(1).GetFileName()
	appendEntries(t, original, 2, 2, 3, 0)
	intact, _, err := openTestStorage(t, original)
	requireNoError(t, err)
	data := storagetest.ReadFile(t, original, name)
	for size := range data {
		expectedIndex := uint64(1)
		for _, info := range intact.entries {
			if int(info.position.offset+info.Size) <= size {
				expectedIndex++
			}
		}
		for _, tail := range [][]byte{nil, make([]byte, 300), bytes.Repeat([]byte{0xee}, 300)} {
			if len(tail) > 0 && data[size] == tail[0] {
				continue // the tail could complete the frame
			}
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			storagetest.WriteFile(t, disk, name, append(data[:size:size], tail...))
			appendEntries(t, disk, 3, expectedIndex+1, 1, 0)
			s, _, err := openTestStorage(t, disk)
			requireNoError(t, err)
			if last := s.GetLastPosition(); last != (LogPosition{Term: 3, Index: expectedIndex + 1}) {
				t.Fatalf("size %d, tail %d: last = %+v, expected entry %d of term 3", size, len(tail), last, expectedIndex+1)
			}
		}
	}
}

func TestEveryCorruptByteIsDetected(t *testing.T) {
	original := createDisk(t, 0, 3)
	appendEntries(t, original, 2, 2, 2, 0)
	appendEntries(t, original, 2, 4, 2, 0)
	for _, name := range []string{CheckpointFileName, SegmentNumber(1).GetFileName()} {
		for offset := range storagetest.ReadFile(t, original, name) {
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			data := storagetest.ReadFile(t, disk, name)
			data[offset] ^= 1
			storagetest.WriteFile(t, disk, name, data)
			s, _, err := openTestStorage(t, disk)
			if err != nil || s.LogID != 0 || s.GetLastIndex() != 0 {
				t.Fatalf("%s, offset %d: error = %v, expected the log to be discarded", name, offset, err)
			}
		}
	}
}

// sealFrames gives the frames of data valid checksums, so that a mutation reaches the decoders.
func sealFrames(data []byte) []byte {
	data = bytes.Clone(data)
	for remainder := data; ; {
		size, err := getFrameSize(remainder)
		if err != nil || size > len(remainder) {
			return data
		}
		binary.LittleEndian.PutUint32(remainder[4:], crc32.Checksum(remainder[frameHeaderBytes:size], checksumTable))
		remainder = remainder[size:]
	}
}

func TestUnusableDirectoryIsReportedAndKept(t *testing.T) {
	newerFormat := createDisk(t, 0, 3)
	data := storagetest.ReadFile(t, newerFormat, CheckpointFileName)
	data[frameHeaderBytes] = commitFormatVersion + 1
	storagetest.WriteFile(t, newerFormat, CheckpointFileName, sealFrames(data))
	unreadable := createDisk(t, 0, 3)
	appendEntries(t, unreadable, 2, 2, 2, 0)
	for expected, disk := range map[string]vfs.FS{
		"format version is 4":           newerFormat,
		"replica index 1 of 3 replicas": createDisk(t, 1, 3),
		"replica index 0 of 5 replicas": createDisk(t, 0, 5),
		"injected error": errorfs.Wrap(unreadable, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead && strings.HasSuffix(op.Path, segmentSuffix) {
				return errorfs.ErrInjected
			}
			return nil
		})),
	} {
		if _, _, err := openTestStorage(t, disk); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one with %q", err, expected)
		}
		storagetest.ReadFile(t, disk, CheckpointFileName)
	}
}

// FuzzOpenStorage checks that arbitrary files cause no panic, and that whatever
// opens is consistent and opens the same way again.
func FuzzOpenStorage(f *testing.F) {
	original := createDisk(f, 0, 3)
	appendEntries(f, original, 2, 2, 3, 2)
	appendEntries(f, original, 3, 4, 2, 4)
	names := []string{CheckpointFileName, SegmentNumber(1).GetFileName(), SegmentNumber(2).GetFileName()}
	f.Add(storagetest.ReadFile(f, original, names[0]), storagetest.ReadFile(f, original, names[1]), storagetest.ReadFile(f, original, names[2]))
	f.Fuzz(func(t *testing.T, checkpointData, firstSegment, secondSegment []byte) {
		disk := vfs.NewMem()
		storagetest.WriteFile(t, disk, watermarkFileName, appendFrame(nil, &watermark{lastSegment: math.MaxUint32})) // It rejects no input.
		for index, data := range [][]byte{checkpointData, firstSegment, secondSegment} {
			storagetest.WriteFile(t, disk, names[index], sealFrames(data))
		}
		s, _, err := openTestStorage(t, disk)
		if err != nil {
			return // another replica's directory or another format version
		}
		if s.Base.Index > s.Applied.Index || s.Applied.Index != s.Commit || s.Commit > s.GetLastIndex() || s.Base.Head > s.Applied.Head {
			t.Fatalf("base = %+v, applied = %+v, commit = %d, last index = %d", s.Base, s.Applied, s.Commit, s.GetLastIndex())
		}
		for index, info := range s.entries {
			target := block{first: s.Base.Index + 1 + uint64(index), position: info.position, size: int(info.Size)}
			if entries, err := s.readBlock(target, []EntryInfo{info}); err == nil && !bytes.Equal(entries[0].GetData(), info.Cached.GetData()) {
				t.Fatalf("entry %d differs between the scan and a block read", target.first)
			}
		}
		reopened, _, err := openTestStorage(t, disk)
		if err != nil || reopened.GetLastPosition() != s.GetLastPosition() || reopened.Applied.Head != s.Applied.Head {
			t.Fatalf("reopening gave a different log, with error %v", err)
		}
	})
}

// After a trim, the first segment may start with replaced entries that are past the trim point.
func TestReplacedEntriesBeforeTrimPointAreSkipped(t *testing.T) {
	disk := createDisk(t, 0, 3)
	appendEntries(t, disk, 2, 2, 4, 2)
	s, world, err := openTestStorage(t, disk)
	requireNoError(t, err)
	requireNoError(t, s.Save(buildAppend(2, 6, 2, 2)))
	requireNoError(t, s.Save(buildAppend(3, 3, 2, 2)))
	s.Writer.StartBatch()
	world.Run(time.Second)
	s.trimThrough(2)
	s.Writer.StartBatch()
	world.Run(time.Second)
	s, _, err = openTestStorage(t, disk)
	requireNoError(t, err)
	if last := s.GetLastPosition(); last != (LogPosition{Term: 3, Index: 4}) || s.firstSegment != 2 {
		t.Fatalf("last = %+v and firstSegment = %d, expected entry 4 of term 3 and segment 2", last, s.firstSegment)
	}
}
