package rowstore

import (
	"errors"
	"log/slog"
	"maps"
	"strings"
	"testing"

	"example.com/lodestar/internal/verify/knownissue"
)

// A copy over an earlier copy was interrupted inside the WAL, before it replaced the checksum file.
func TestUnfinishedCopyWithOutdatedChecksumsIsRefusedUnchanged(t *testing.T) {
	source := createKilledStore(t)
	target := copyDisk(source)
	store, err := openStore(source, testDirectory, Options{Logger: slog.Default()})
	requireNoError(t, err)
	commitRow(t, store, 4)
	requireNoError(t, store.Close())
	databasePath := source.PathJoin(testDirectory, databaseDirectory)
	names, err := source.List(databasePath)
	requireNoError(t, err)
	sourceFiles := readFiles(t, source)
	for _, name := range names {
		content := sourceFiles[name]
		if strings.HasSuffix(name, ".log") {
			content = content[:len(content)/2]
		}
		replaceFile(t, target, target.PathJoin(databasePath, name), content)
	}

	expectedFiles := readFiles(t, target)
	var symptom error
	if store, err := openStore(target, testDirectory, Options{Logger: slog.Default()}); err == nil {
		requireNoError(t, store.Close())
		symptom = errors.New("openStore accepted a truncated WAL, expected a refusal")
	}
	if !maps.Equal(readFiles(t, target), expectedFiles) {
		symptom = errors.Join(symptom, errors.New("openStore changed the directory"))
	}
	knownissue.ExpectFailure(t, symptom)
}
