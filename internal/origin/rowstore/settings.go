package rowstore

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

var settingsKey = []byte("s")

// LoadSettings implements origin.SettingsStore.
func (s *Store) LoadSettings() ([]byte, error) { return readValue(s.pebble, settingsKey) }

// SaveSettings implements origin.SettingsStore.
func (s *Store) SaveSettings(encoded []byte) error {
	return s.pebble.Set(settingsKey, encoded, pebble.Sync)
}

// AccessSettings calls access with the settings of the stopped origin of shard in directory.
func AccessSettings(fs vfs.FS, directory string, shard keyspace.Shard, access func(origin.SettingsStore) error) error {
	return AccessStore(fs, directory, shard, func(s *Store) error { return access(s) })
}

// AccessStore calls access with the store of the stopped origin of shard in directory.
func AccessStore(fs vfs.FS, directory string, shard keyspace.Shard, access func(*Store) error) error {
	s, err := openStore(fs, directory, Options{Logger: slog.Default()})
	if err != nil {
		return err
	}
	if err = s.logID.CheckShard(shard); err == nil || s.logID == 0 {
		err = access(s)
	}
	return errors.Join(err, s.Close())
}
