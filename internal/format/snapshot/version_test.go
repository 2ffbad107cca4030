package snapshot

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Nodes of an earlier release load the exports of an origin that was upgraded before them.
func TestOnlyAFileWithFrequenciesHasTheLaterFormat(t *testing.T) {
	for expectedVersion, hasFrequencies := range map[byte]bool{1: false, 2: true} {
		fs, header := vfs.NewMem(), Header{PartitionCount: 1, HasFrequencies: hasFrequencies}
		writer, err := Create(fs, "/snapshots", header, nil)
		if err == nil {
			err = writer.Commit()
		}
		if err != nil {
			t.Fatal(err)
		}
		reader, err := Open(fs, "/snapshots", 0)
		if err != nil {
			t.Fatal(err)
		}
		var version [1]byte
		if _, err := reader.file.ReadAt(version[:], int64(len(magic))); err != nil || version[0] != expectedVersion || reader.Header != header {
			t.Errorf("version %d, header %+v, error %v; expected version %d and header %+v", version[0], reader.Header, err, expectedVersion, header)
		}
	}
}
