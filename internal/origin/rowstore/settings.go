package rowstore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

var settingsKey = []byte("s")

// pendingSettingsFileName holds the settings that were saved while the database was read-only. They
// follow the SHA-256 of those that they replace, so any later settings in the database supersede them.
// The file starts with the SHA-256 of its remainder.
const pendingSettingsFileName = "pending-settings-v1"

// localBudgetFileName holds this replica's configured budget, after its SHA-256. It is not replicated, and outlasts the database.
const localBudgetFileName = "local-budget-v1"

// LoadSettings implements origin.SettingsStore.
func (s *Store) LoadSettings() ([]byte, error) {
	stored, storedErr := readValue(s.pebble, settingsKey)
	content, err := readOptionalFile(s.pebble.fs, s.pebble.directory, pendingSettingsFileName)
	if content != nil && err == nil {
		if !hasValidDigest(content) {
			return nil, fmt.Errorf("%s in %s is incomplete or damaged: finish copying it, or remove it and set the budget again", pendingSettingsFileName, s.pebble.directory)
		}
		content = content[sha256.Size:]
	}
	if pending, isCurrent := bytes.CutPrefix(content, computeDigest(stored)); isCurrent {
		stored = pending
	}
	return stored, errors.Join(storedErr, err)
}

// SaveSettings implements origin.SettingsStore. It does not need EnableWrites.
func (s *Store) SaveSettings(encoded []byte) error {
	fs, directory := s.pebble.fs, s.pebble.directory
	if s.IsWritable() {
		if err := s.pebble.saveSettings(encoded); err != nil {
			return err
		}
		return fs.RemoveAll(fs.PathJoin(directory, pendingSettingsFileName))
	}
	stored, err := readValue(s.pebble, settingsKey)
	if err != nil {
		return err
	}
	content := append(computeDigest(stored), encoded...)
	return writeFileAtomically(fs, directory, pendingSettingsFileName, append(computeDigest(content), content...))
}

// LoadLocalBudget implements origin.SettingsStore.
func (s *Store) LoadLocalBudget() ([]byte, error) {
	content, err := readOptionalFile(s.pebble.fs, s.pebble.directory, localBudgetFileName)
	if content == nil || err != nil {
		return nil, err
	}
	if !hasValidDigest(content) {
		return nil, fmt.Errorf("%s in %s is incomplete or damaged: finish copying it, or remove it and set the budget again", localBudgetFileName, s.pebble.directory)
	}
	return content[sha256.Size:], nil
}

// SaveLocalBudget implements origin.SettingsStore. It does not need EnableWrites.
func (s *Store) SaveLocalBudget(encoded []byte) error {
	return writeFileAtomically(s.pebble.fs, s.pebble.directory, localBudgetFileName, append(computeDigest(encoded), encoded...))
}

// hasValidDigest reports whether content starts with the SHA-256 of its remainder.
func hasValidDigest(content []byte) bool {
	return len(content) >= sha256.Size && bytes.HasPrefix(content, computeDigest(content[sha256.Size:]))
}

// AccessSettings calls access with the settings of the stopped origin of shard in directory.
func AccessSettings(fs vfs.FS, directory string, shard keyspace.Shard, access func(origin.SettingsStore) error) error {
	return AccessStore(fs, directory, shard, func(s *Store) error { return access(s) })
}

// AccessStore calls access with the store of the stopped origin of shard in directory.
func AccessStore(fs vfs.FS, directory string, shard keyspace.Shard, access func(*Store) error) error {
	return ReadStore(fs, directory, shard, func(s *Store) error {
		if err := s.EnableWrites(); err != nil {
			return err
		}
		return access(s)
	})
}

// ReadStore is AccessStore with a read-only store.
func ReadStore(fs vfs.FS, directory string, shard keyspace.Shard, access func(*Store) error) error {
	s, err := openReadOnlyStore(fs, directory, Options{Logger: slog.Default()})
	if err != nil {
		return err
	}
	if err = s.logID.CheckShard(shard); err == nil || s.logID == 0 {
		err = access(s)
	}
	return errors.Join(err, s.Close())
}
