package rowstore

import "github.com/cockroachdb/pebble/v2"

// backendConfigKey holds the backend's settings that are in force in all replicas.
var backendConfigKey = []byte("g")

// LoadBackendConfig returns the last argument of SaveBackendConfig in any replica, or nil.
func (s *Store) LoadBackendConfig() ([]byte, error) { return readValue(s.pebble, backendConfigKey) }

// SaveBackendConfig stores encoded durably. It may overlap a commit.
func (s *Store) SaveBackendConfig(encoded []byte) error {
	return s.pebble.Set(backendConfigKey, encoded, pebble.Sync)
}
