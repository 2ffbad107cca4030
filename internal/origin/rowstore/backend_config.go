package rowstore

import "github.com/cockroachdb/pebble/v2"

// backendConfigKey holds the backend's settings that are in force in all replicas.
var backendConfigKey = []byte("g")

// localConfigFileName holds the backend's settings as this replica last read them. It is not replicated, and outlasts the database.
const localConfigFileName = "local-config-v1"

// LoadBackendConfig returns the last argument of SaveBackendConfig in any replica, or nil.
func (s *Store) LoadBackendConfig() ([]byte, error) { return readValue(s.pebble, backendConfigKey) }

// SaveBackendConfig stores encoded durably. It may overlap a commit.
func (s *Store) SaveBackendConfig(encoded []byte) error {
	return s.pebble.Set(backendConfigKey, encoded, pebble.Sync)
}

// LoadLocalConfig returns the last argument of SaveLocalConfig, or nil.
func (s *Store) LoadLocalConfig() ([]byte, error) {
	return readOptionalFile(s.pebble.fs, s.pebble.directory, localConfigFileName)
}

// SaveLocalConfig stores encoded durably. It does not need EnableWrites.
func (s *Store) SaveLocalConfig(encoded []byte) error {
	return writeFileAtomically(s.pebble.fs, s.pebble.directory, localConfigFileName, encoded)
}
