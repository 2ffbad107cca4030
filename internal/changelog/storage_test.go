package changelog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

// openTestStorage opens replica 0 of 3.
func openTestStorage(t testing.TB, disk vfs.FS) (*storage, *rpctest.World, error) {
	world := rpctest.NewWorld(1)
	options := &Options{
		FS: disk, Directory: testDirectory, Replicas: make([]rpc.Address, 3),
		GetWallTime: func() time.Time { return time.Unix(0, 0) }, OnFailure: func(err error) { t.Fatal(err) },
	}
	requireNoError(t, options.validateAndSetDefaults())
	s, err := openStorage(world.Start(rpc.Address{}), options)
	return s, world, err
}

// buildAppend returns count entries from index first. Entry i holds record i-1.
func buildAppend(term, first, count, commit uint64) *raftpb.Message {
	message := &raftpb.Message{Term: new(term), Commit: new(commit)}
	for index := first; index < first+count; index++ {
		record := keyspace.Index(index - 1)
		data := wire.Append(nil, &command{kind: commandRecords, first: record, count: 1, payload: appendTestRecord(nil, record)})
		message.Entries = append(message.Entries, &raftpb.Entry{Term: new(term), Index: new(index), Data: data})
	}
	return message
}

// appendEntries reopens disk and writes one segment.
func appendEntries(t testing.TB, disk vfs.FS, term, first, count, commit uint64) {
	s, world, err := openTestStorage(t, disk)
	requireNoError(t, err)
	requireNoError(t, s.save(buildAppend(term, first, count, commit)))
	s.writer.startBatch()
	world.Run(time.Second)
}

func TestLaterEntryReplacesSuffix(t *testing.T) {
	disk := createDisk(t, testLogID, 0, 3)
	appendEntries(t, disk, 2, 2, 5, 3)
	appendEntries(t, disk, 3, 4, 1, 3)
	s, _, err := openTestStorage(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	requireNoError(t, err)
	if last := s.getLastPosition(); last != (logPosition{term: 3, index: 4}) || s.applied.head != 2 || s.term != 3 {
		t.Fatalf("last = %+v, head = %d, term = %d; expected entry 4 of term 3 and head 2", last, s.applied.head, s.term)
	}
}

func TestTornTailKeepsPrefixAndAcceptsAppends(t *testing.T) {
	original, name := createDisk(t, testLogID, 0, 3), segmentNumber(1).getFileName()
	appendEntries(t, original, 2, 2, 3, 0)
	intact, _, err := openTestStorage(t, original)
	requireNoError(t, err)
	data := readFile(t, original, name)
	for size := range data {
		expectedIndex := uint64(1)
		for _, info := range intact.entries {
			if int(info.position.offset+info.size) <= size {
				expectedIndex++
			}
		}
		for _, tail := range [][]byte{nil, make([]byte, 300), bytes.Repeat([]byte{0xee}, 300)} {
			if len(tail) > 0 && data[size] == tail[0] {
				continue // the tail could complete the frame
			}
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			writeFile(t, disk, name, append(data[:size:size], tail...))
			appendEntries(t, disk, 3, expectedIndex+1, 1, 0)
			s, _, err := openTestStorage(t, disk)
			requireNoError(t, err)
			if last := s.getLastPosition(); last != (logPosition{term: 3, index: expectedIndex + 1}) {
				t.Fatalf("size %d, tail %d: last = %+v, expected entry %d of term 3", size, len(tail), last, expectedIndex+1)
			}
		}
	}
}

func TestEveryCorruptByteIsDetected(t *testing.T) {
	original := createDisk(t, testLogID, 0, 3)
	appendEntries(t, original, 2, 2, 2, 0)
	appendEntries(t, original, 2, 4, 2, 0)
	for _, name := range []string{checkpointFileName, segmentNumber(1).getFileName()} {
		for offset := range readFile(t, original, name) {
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			data := readFile(t, disk, name)
			data[offset] ^= 1
			writeFile(t, disk, name, data)
			s, _, err := openTestStorage(t, disk)
			if err != nil || s.logID != 0 || s.getLastIndex() != 0 {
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
	newerFormat := createDisk(t, testLogID, 0, 3)
	data := readFile(t, newerFormat, checkpointFileName)
	data[frameHeaderBytes]++
	writeFile(t, newerFormat, checkpointFileName, sealFrames(data))
	unreadable := createDisk(t, testLogID, 0, 3)
	appendEntries(t, unreadable, 2, 2, 2, 0)
	for expected, disk := range map[string]vfs.FS{
		"format version is 2":           newerFormat,
		"replica index 1 of 3 replicas": createDisk(t, testLogID, 1, 3),
		"replica index 0 of 5 replicas": createDisk(t, testLogID, 0, 5),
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
		readFile(t, disk, checkpointFileName)
	}
}

func TestFailedWriteIsNeverAcknowledged(t *testing.T) {
	var failure error
	isFailing := false
	c := newCluster(t, 1, 1, func(options *Options) {
		options.OnFailure = func(err error) { failure = err }
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFailing && op.Kind == errorfs.OpFileWrite {
				isFailing = false
				return errorfs.ErrInjected
			}
			return nil
		}))
	})
	c.startAll()
	c.origin = c.startOrigin()
	c.publishRecords(1)
	isFailing = true
	c.origin.startLoad(1)
	c.Run(time.Second)
	if failure == nil || c.origin.committed != 1 {
		t.Fatalf("failure = %v and committed = %d, expected an error and 1", failure, c.origin.committed)
	}
}

// FuzzOpenStorage checks that arbitrary files cause no panic, and that whatever
// opens is consistent and opens the same way again.
func FuzzOpenStorage(f *testing.F) {
	original := createDisk(f, testLogID, 0, 3)
	appendEntries(f, original, 2, 2, 3, 2)
	appendEntries(f, original, 3, 4, 2, 4)
	names := []string{checkpointFileName, segmentNumber(1).getFileName(), segmentNumber(2).getFileName()}
	f.Add(readFile(f, original, names[0]), readFile(f, original, names[1]), readFile(f, original, names[2]))
	f.Fuzz(func(t *testing.T, checkpointData, firstSegment, secondSegment []byte) {
		disk := vfs.NewMem()
		for index, data := range [][]byte{checkpointData, firstSegment, secondSegment} {
			writeFile(t, disk, names[index], sealFrames(data))
		}
		s, _, err := openTestStorage(t, disk)
		if err != nil {
			return // another replica's directory or another format version
		}
		if s.base.index > s.applied.index || s.applied.index != s.commit || s.commit > s.getLastIndex() || s.base.head > s.applied.head {
			t.Fatalf("base = %+v, applied = %+v, commit = %d, last index = %d", s.base, s.applied, s.commit, s.getLastIndex())
		}
		for index, info := range s.entries {
			target := block{first: s.base.index + 1 + uint64(index), position: info.position, size: int(info.size)}
			if entries, err := s.readBlock(target, []entryInfo{info}); err == nil && !bytes.Equal(entries[0].GetData(), info.cached.GetData()) {
				t.Fatalf("entry %d differs between the scan and a block read", target.first)
			}
		}
		reopened, _, err := openTestStorage(t, disk)
		if err != nil || reopened.getLastPosition() != s.getLastPosition() || reopened.applied.head != s.applied.head {
			t.Fatalf("reopening gave a different log, with error %v", err)
		}
	})
}

// FuzzSplitPublish checks that an accepted Publish becomes commands that hold exactly its records.
func FuzzSplitPublish(f *testing.F) {
	f.Add(uint64(7), uint32(3), buildPublish(7, 3).Records)
	f.Add(uint64(1), uint32(700), buildPublish(1, 700).Records)
	f.Fuzz(func(t *testing.T, first uint64, count uint32, records []byte) {
		commands, err := splitPublish(&wire.Publish{First: keyspace.Offset{Index: keyspace.Index(first)}, Count: count, Records: records})
		if err != nil {
			return
		}
		var joined []byte
		next := keyspace.Index(first)
		for _, part := range commands {
			entry, err := decodeEntry(&raftpb.Entry{Data: wire.Append(nil, &part)}, 3)
			requireNoError(t, err)
			requireNoError(t, entry.buildDirectory())
			if entry.first != next || entry.count > 1 && len(entry.payload) > maxEntryBytes {
				t.Fatalf("command starts at %d with %d bytes, expected %d and at most %d", entry.first, len(entry.payload), next, maxEntryBytes)
			}
			joined, next = append(joined, entry.payload...), next+keyspace.Index(entry.count)
		}
		if !bytes.Equal(joined, records) {
			t.Fatalf("commands hold %d bytes, expected %d", len(joined), len(records))
		}
	})
}

// After a trim, the first segment may start with replaced entries that are past the trim point.
func TestReplacedEntriesBeforeTrimPointAreSkipped(t *testing.T) {
	disk := createDisk(t, testLogID, 0, 3)
	appendEntries(t, disk, 2, 2, 4, 2)
	s, world, err := openTestStorage(t, disk)
	requireNoError(t, err)
	requireNoError(t, s.save(buildAppend(2, 6, 2, 2)))
	requireNoError(t, s.save(buildAppend(3, 3, 2, 2)))
	s.writer.startBatch()
	world.Run(time.Second)
	s.trimThrough(2)
	s.writer.startBatch()
	world.Run(time.Second)
	s, _, err = openTestStorage(t, disk)
	requireNoError(t, err)
	if last := s.getLastPosition(); last != (logPosition{term: 3, index: 4}) || s.firstSegment != 2 {
		t.Fatalf("last = %+v and firstSegment = %d, expected entry 4 of term 3 and segment 2", last, s.firstSegment)
	}
}
