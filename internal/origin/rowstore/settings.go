package rowstore

import "github.com/cockroachdb/pebble/v2"

var settingsKey = []byte("s")

// LoadSettings implements origin.SettingsStore.
func (s *Store) LoadSettings() ([]byte, error) { return readValue(s.pebble, settingsKey) }

// SaveSettings implements origin.SettingsStore.
func (s *Store) SaveSettings(encoded []byte) error {
	return s.pebble.Set(settingsKey, encoded, pebble.Sync)
}
