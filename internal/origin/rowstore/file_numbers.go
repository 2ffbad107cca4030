package rowstore

import (
	"cmp"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fileNumberFileName holds the highest number of a table file or manifest whose creation has started.
// Pebble ignores a file that its manifest does not list, which either a crash or an unfinished copy may have left.
const fileNumberFileName = "file-number-v1"

// parseTableOrManifestNumber returns 0 for the name of any other file.
func parseTableOrManifestNumber(name string) uint64 {
	if number, isTable := strings.CutSuffix(name, ".sst"); isTable || strings.HasPrefix(name, manifestPrefix) {
		return parseFileNumber(number)
	}
	return 0
}

// fileNumberRecorder maintains fileNumberFileName. It is safe for concurrent use.
type fileNumberRecorder struct {
	fs        vfs.FS
	directory string
	mutex     sync.Mutex // guards highest
	highest   uint64
}

// createFileNumberRecorder replaces the recorded number with the highest in the database.
func (d *database) createFileNumberRecorder() (*fileNumberRecorder, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	r := &fileNumberRecorder{fs: d.fs, directory: d.directory}
	for _, name := range names {
		r.highest = max(r.highest, parseTableOrManifestNumber(name))
	}
	return r, r.saveNumber(r.highest)
}

// recordFile precedes the creation of the file name.
func (r *fileNumberRecorder) recordFile(name string) error {
	number := parseTableOrManifestNumber(name)
	if number == 0 {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if number <= r.highest {
		return nil
	}
	err := r.saveNumber(number)
	if err == nil {
		r.highest = number
	}
	return err
}

func (r *fileNumberRecorder) saveNumber(number uint64) error {
	return writeFileAtomically(r.fs, r.directory, fileNumberFileName, strconv.AppendUint(nil, number, 10))
}

// FindLaterFile returns the name of a file that only a later state of the store can have created, or "". It precedes EnableWrites.
func (s *Store) FindLaterFile() (string, error) {
	d := s.pebble
	content, contentErr := readOptionalFile(d.fs, d.directory, fileNumberFileName)
	manifestName, manifestErr := d.readManifestName()
	names, err := d.fs.List(d.path)
	recorded, _ := strconv.ParseUint(string(content), 10, 64)
	// A release that records no numbers has created a later manifest.
	if err := cmp.Or(contentErr, manifestErr, err); err != nil || recorded < parseFileNumber(manifestName) {
		return "", err
	}
	laterName := ""
	for _, name := range names {
		if parseTableOrManifestNumber(name) > recorded {
			laterName = max(laterName, name) // The order of names is not defined.
		}
	}
	return laterName, nil
}
