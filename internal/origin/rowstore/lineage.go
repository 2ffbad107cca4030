package rowstore

import "github.com/cockroachdb/pebble/v2"

// lineageKey holds the backend's record of which databases are superseded. Unlike stateKey, it survives Renumber.
var lineageKey = []byte("l")

// LoadLineage returns the last argument of SaveLineage, or nil.
func (s *Store) LoadLineage() ([]byte, error) { return readValue(s.pebble, lineageKey) }

// SaveLineage stores encoded durably. It may overlap a commit.
func (s *Store) SaveLineage(encoded []byte) error {
	return s.pebble.Set(lineageKey, encoded, pebble.Sync)
}
