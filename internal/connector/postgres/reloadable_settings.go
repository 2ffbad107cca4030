package postgres

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pelletier/go-toml/v2"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/rowstore"
)

// minRevision exceeds every Unix time in microseconds, with which a standby of an earlier release dates its file.
const minRevision = 1 << 62

// reloadableSettings are those that outlast a takeover.
type reloadableSettings struct {
	// Revision rises with each change of the settings in force. It is 0 in those of a config file.
	Revision             int64                  `toml:"revision,omitempty"`
	IsFenced             bool                   `toml:"is_fenced,omitempty"`
	UnpromotableStandbys []string               `toml:"unpromotable_standbys,omitempty"`
	Tables               []config.PostgresTable `toml:"tables"`
}

func copyReloadableSettings(settings *config.Postgres) reloadableSettings {
	return reloadableSettings{IsFenced: settings.IsFenced(), UnpromotableStandbys: slices.Clone(settings.UnpromotableStandbys), Tables: slices.Clone(settings.Tables)}
}

func (s reloadableSettings) encode() []byte {
	encoded, err := toml.Marshal(s)
	if err != nil {
		panic(err) // Each field has a TOML type.
	}
	return encoded
}

func (s reloadableSettings) hasSameValues(other reloadableSettings) bool {
	other.Revision = s.Revision
	return bytes.Equal(s.encode(), other.encode())
}

// settingsStore holds the settings in force, which are replicated, and those of this replica's config file. The file's replace
// the others only at a reload of the active replica, or once every replica has read them. It is safe for concurrent use.
type settingsStore struct {
	store       *rowstore.Store
	logger      *slog.Logger
	hasReplicas bool
	// apply passes the selected settings to the connector.
	apply       func(reloadableSettings)
	pendingEdit atomic.Uint64

	mutex sync.Mutex // guards the fields below
	// history is nil until the first session.
	history *cdc.History
	// stored is decoded from encoded, and is zero if that is nil.
	local, stored reloadableSettings
	encoded       []byte
	hasSaved      bool
}

// replaceLocal takes the settings of the config file. On the active replica they take a new revision even if they are unchanged.
func (s *settingsStore) replaceLocal(settings *config.Postgres, isActive func() bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.loadStored(); err != nil {
		return err
	}
	defer s.applySelected()
	if s.local = copyReloadableSettings(settings); !isActive() {
		return nil
	}
	return s.saveLocalAsStored()
}

// applyEdit reports whether it has put the file's settings in force.
func (s *settingsStore) applyEdit(edit uint64) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if edit != s.pendingEdit.Load() {
		return false, nil
	}
	defer s.applySelected()
	return true, s.saveLocalAsStored()
}

// refresh follows the store, which another replica may have changed.
func (s *settingsStore) refresh() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.encoded
	err := s.loadStored()
	if err == nil && !bytes.Equal(s.encoded, previous) {
		s.applySelected()
	}
	return err
}

// saveSelected precedes each session of the active replica, so that every commit under the selected settings carries them.
func (s *settingsStore) saveSelected(history *cdc.History) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.history == nil && s.hasSaved {
		history.RecordMetadataChange(false)
	}
	switch s.history = history; {
	case s.local.hasSameValues(s.stored):
	case s.isLocalSelected():
		return s.saveLocalAsStored()
	default:
		s.logger.Warn("keeping the mappings, unpromotable_standbys and failover in force, although this replica's config file has others: they apply once every replica has read them, or at lodestar reload")
	}
	return nil
}

func (s *settingsStore) isLocalSelected() bool { return !s.hasReplicas || s.encoded == nil }

func (s *settingsStore) applySelected() {
	selected, edit := s.stored, uint64(0)
	if s.isLocalSelected() {
		selected = s.local
	} else if !s.local.hasSameValues(s.stored) {
		digest := sha256.Sum256(slices.Concat(s.encoded, []byte{0}, s.local.encode()))
		edit = binary.BigEndian.Uint64(digest[:]) | 1
	}
	s.apply(selected)
	s.pendingEdit.Store(edit)
}

func (s *settingsStore) loadStored() error {
	encoded, err := s.store.LoadBackendConfig()
	var stored reloadableSettings
	if err == nil && !bytes.Equal(encoded, s.encoded) {
		if err = toml.Unmarshal(encoded, &stored); err == nil {
			s.stored, s.encoded = stored, encoded
		}
	}
	if err != nil {
		return fmt.Errorf("load the mappings that are in force: %w", err)
	}
	return nil
}

// saveLocalAsStored stores nothing for an origin that has never had replicas.
func (s *settingsStore) saveLocalAsStored() error {
	if !s.hasReplicas && s.encoded == nil {
		return nil
	}
	next := s.local
	next.Revision = max(s.stored.Revision+1, minRevision)
	encoded := next.encode()
	if err := s.store.SaveBackendConfig(encoded); err != nil {
		return fmt.Errorf("%w: %w", cdc.ErrStore, err)
	}
	if s.stored, s.encoded, s.hasSaved = next, encoded, true; s.history != nil {
		s.history.RecordMetadataChange(false)
	}
	return nil
}

// GetPendingEdit implements origin.ReplicatedConfig.
func (c *connector) GetPendingEdit() uint64 { return c.settings.pendingEdit.Load() }

// ApplyEdit implements origin.ReplicatedConfig.
func (c *connector) ApplyEdit(edit uint64) error {
	isApplied, err := c.settings.applyEdit(edit)
	if !isApplied || err != nil {
		return err
	}
	c.logger.Info("applied the mappings, unpromotable_standbys and failover that every replica has read from its config file")
	c.endUnfencedSession()
	return nil
}

// endUnfencedSession ends a session that monitors the standbys although "fenced" has come into force.
func (c *connector) endUnfencedSession() {
	if s := c.session.Load(); s != nil && s.standbys != nil && c.isFenced() {
		s.fail(errBecameFenced)
	}
}

// applySettings is the apply of c.settings.
func (c *connector) applySettings(settings reloadableSettings) {
	policy := *c.standbyPolicy.Load()
	// A replica whose own file asks for the standbys waits for them, whatever is in force.
	policy.unpromotable, policy.isFenced = settings.UnpromotableStandbys, settings.IsFenced && c.config.IsFenced()
	c.standbyPolicy.Store(&policy)
	c.mappings.Store(newMappingSet(settings.Tables))
}
