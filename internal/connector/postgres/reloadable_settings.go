package postgres

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/rowstore"
)

// reloadableSettings are those that outlast a takeover.
type reloadableSettings struct {
	// Revision orders the edits of all replicas. It is the Unix time in microseconds at which a replica
	// first read the edit, raised above every revision that the replica had. It is 0 if no edit is known.
	Revision             int64                  `toml:"revision,omitempty"`
	IsFenced             bool                   `toml:"is_fenced,omitempty"`
	UnpromotableStandbys []string               `toml:"unpromotable_standbys,omitempty"`
	Tables               []config.PostgresTable `toml:"tables"`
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

// settingsStore selects between the settings that the active replica has put in force and those of this replica's config file.
// The later revision wins, so a takeover undoes no change. It is safe for concurrent use.
type settingsStore struct {
	store       *rowstore.Store
	logger      *slog.Logger
	hasReplicas bool
	getWallTime func() time.Time
	// apply passes the selected settings to the connector.
	apply func(reloadableSettings)

	mutex sync.Mutex // guards the fields below
	// history is nil until the first session.
	history *cdc.History
	// stored is decoded from encoded, and is zero if that is nil.
	local, stored reloadableSettings
	encoded       []byte
}

// loadLocal takes the settings with which the process has started.
func (s *settingsStore) loadLocal(settings *config.Postgres) error {
	if err := s.loadPreviousLocal(); err != nil {
		return err
	}
	return s.replaceLocal(settings, func() bool { return false })
}

func (s *settingsStore) loadPreviousLocal() error {
	encoded, err := s.store.LoadLocalConfig()
	if err != nil {
		return fmt.Errorf("load the mappings of the previous start: %w", err)
	}
	if err := toml.Unmarshal(encoded, &s.local); err != nil {
		s.logger.Warn("ignoring the damaged record of the previous start's mappings", "error", err)
		s.local = reloadableSettings{}
	}
	return nil
}

// buildLocal returns the successor of s.local for a config file with settings.
func (s *settingsStore) buildLocal(settings *config.Postgres, appliesNow bool) reloadableSettings {
	next := reloadableSettings{s.local.Revision, settings.IsFenced(), slices.Clone(settings.UnpromotableStandbys), slices.Clone(settings.Tables)}
	// The file of a replica with an empty directory may be of any age.
	if appliesNow || len(s.local.Tables) > 0 && !next.hasSameValues(s.local) {
		next.Revision = max(s.getWallTime().UnixMicro(), s.local.Revision+1, s.stored.Revision+1)
	}
	return next
}

// replaceLocal takes the settings of the config file. On the active replica they count as an edit even if they are unchanged.
func (s *settingsStore) replaceLocal(settings *config.Postgres, isActive func() bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.loadStored(); err != nil {
		return err
	}
	appliesNow := isActive()
	next := s.buildLocal(settings, appliesNow)
	if encoded := next.encode(); s.hasReplicas && !bytes.Equal(encoded, s.local.encode()) {
		if err := s.store.SaveLocalConfig(encoded); err != nil {
			return fmt.Errorf("save the mappings of the config file: %w", err)
		}
	}
	if s.local = next; appliesNow && s.history != nil {
		if err := s.saveLocalAsStored(); err != nil {
			return err
		}
	}
	s.applySelected()
	return nil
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
	if s.history = history; s.isLocalSelected() {
		return s.saveLocalAsStored()
	}
	if !s.local.hasSameValues(s.stored) {
		s.logger.Warn("keeping the mappings, unpromotable_standbys and failover that were in force, although this replica last read others from its config file: correct the file, and run lodestar reload")
	}
	return nil
}

func (s *settingsStore) isLocalSelected() bool {
	return !s.hasReplicas || s.encoded == nil || s.local.Revision > s.stored.Revision
}

func (s *settingsStore) applySelected() {
	selected := s.stored
	if s.isLocalSelected() {
		selected = s.local
	}
	s.apply(selected)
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

// saveLocalAsStored keeps the edit's revision, so an edit that another replica has read since still applies at that one's takeover.
func (s *settingsStore) saveLocalAsStored() error {
	next := s.local
	next.Revision = max(next.Revision, s.stored.Revision) // A single origin's file applies whatever its revision.
	encoded := next.encode()
	if !s.hasReplicas && s.encoded == nil || bytes.Equal(encoded, s.encoded) {
		return nil
	}
	if err := s.store.SaveBackendConfig(encoded); err != nil {
		return fmt.Errorf("%w: %w", cdc.ErrStore, err)
	}
	s.stored, s.encoded = next, encoded
	s.history.RecordMetadataChange(false)
	return nil
}

// applySettings is the apply of c.settings.
func (c *connector) applySettings(settings reloadableSettings) {
	policy := *c.standbyPolicy.Load()
	// A replica whose own file asks for the standbys waits for them, whatever is in force.
	policy.unpromotable, policy.isFenced = settings.UnpromotableStandbys, settings.IsFenced && c.config.IsFenced()
	c.standbyPolicy.Store(&policy)
	c.mappings.Store(newMappingSet(settings.Tables))
}
