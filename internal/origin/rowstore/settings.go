package rowstore

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

var settingsKey = []byte("s")

// LoadSettings implements origin.SettingsStore.
func (s *Store) LoadSettings() ([]byte, error) { return readValue(s.pebble, settingsKey) }

// SaveSettings implements origin.SettingsStore.
func (s *Store) SaveSettings(encoded []byte) error {
	return s.pebble.saveSettings(encoded)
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
