package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage/storagetest"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	testLogID     keyspace.LogID = 0xabc
	testDirectory                = storagetest.Directory
)

func createDisk(t testing.TB, rank, replicaCount int) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	requireNoError(t, Create(disk, testDirectory, Identity{LogID: testLogID, PartitionCount: 16, MemberID: NewMemberID(rank, 1)}, replicaCount, 0))
	return disk
}

func appendTestRecord(destination []byte, index keyspace.Index) []byte {
	entry := keyspace.Entry{Key: make([]byte, 18), Value: make([]byte, 100), Version: keyspace.Version(index), Kind: keyspace.KindValue}
	return wire.AppendRecord(destination, &keyspace.Record{Index: index, Entry: entry})
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
