package simulated

import "github.com/cockroachdb/pebble/v2"

var settingsKey = []byte("s")

// LoadSettings implements origin.SettingsStore.
func (d *Database) LoadSettings() ([]byte, error) { return readValue(d.pebble, settingsKey) }

// SaveSettings implements origin.SettingsStore.
func (d *Database) SaveSettings(encoded []byte) error {
	return d.pebble.Set(settingsKey, encoded, pebble.Sync)
}
