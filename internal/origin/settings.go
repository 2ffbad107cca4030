package origin

import (
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// Settings have the lowest format version that can hold them, so that an earlier release opens them.
const (
	// historyFormatVersion adds the revisions.
	historyFormatVersion = 2
	// reportFormatVersion allows a last change that differs from the last one at this origin.
	reportFormatVersion = 3
)

// SettingsStore keeps two small records with the origin's data. Its methods block.
type SettingsStore interface {
	// LoadSettings returns nil before the first SaveSettings.
	LoadSettings() ([]byte, error)
	// SaveSettings returns once encoded is durable.
	SaveSettings(encoded []byte) error
	// LoadLocalBudget returns nil before the first SaveLocalBudget in this directory.
	LoadLocalBudget() ([]byte, error)
	// SaveLocalBudget returns once encoded is durable. No other replica receives it.
	SaveLocalBudget(encoded []byte) error
}

// settings is what one run of the origin leaves to the next.
type settings struct {
	// shard is not stored.
	shard keyspace.Shard
	// runID is random, and not 0, for each start.
	runID uint64
	// configuredBudget is the last Options.Budget that has entered the history.
	// That is the fleet's, so that any change of it ends the override in every shard.
	configuredBudget int
	// authorizedBudget is the shard's part of the last budget that an operator gave this origin. No report raises the budget above it.
	authorizedBudget int
	// ceiling is at least the budget in force, and falls only once the log has the lowering.
	ceiling int
	history budgetHistory
}

// getBudget returns the shard's part of the last change, or 0 in zero settings.
func (s *settings) getBudget() int {
	return min(s.shard.GetPart(s.history.getFleetBudget()), s.authorizedBudget)
}

// setConfiguredBudget takes Options.Budget of an origin that first started with it at revision. A later change, by another replica, remains.
func (s *settings) setConfiguredBudget(budget int, revision uint64) {
	change, part := budgetChange{revision: revision, fleetBudget: budget, configuredBudget: budget}, s.shard.GetPart(budget)
	switch {
	case budget == s.configuredBudget:
		// Another shard's start has ended this setting's override, if it had one, so that no longer limits the reports.
		if s.history.fleetBudget == 0 || s.history.configuredBudget != budget {
			s.authorizedBudget = max(s.authorizedBudget, part)
		}
	case s.configuredBudget == 0:
		s.configuredBudget, s.authorizedBudget, s.history = budget, part, budgetHistory{configuredBudget: budget}
	case revision > s.history.getLastRevision():
		if s.configuredBudget, s.authorizedBudget = budget, part; s.history.isLater(change) {
			s.history.appendChange(change)
		}
	case budget == s.history.configuredBudget: // Another shard has reported the same change.
		s.configuredBudget, s.authorizedBudget = budget, max(s.authorizedBudget, part)
	}
}

// setOverride takes an operator's request. It returns false, and changes nothing, if a later change has set another budget.
func (s *settings) setOverride(fleetBudget int, revision uint64) bool {
	change := budgetChange{revision: revision, fleetBudget: fleetBudget, configuredBudget: s.history.configuredBudget, isOverride: true}
	if s.history.isLater(change) {
		s.history.appendChange(change)
	} else if fleetBudget != s.history.getFleetBudget() {
		return false
	}
	s.authorizedBudget = s.shard.GetPart(fleetBudget)
	return true
}

// appendReport takes a holder's state, and reports whether that is a later change.
func (s *settings) appendReport(state wire.BudgetState) bool {
	change := decodeBudgetChange(state)
	if state.FleetBudget == 0 || !s.history.isLater(change) {
		return false
	}
	s.history.appendChange(change)
	return true
}

func (s *settings) getNextRevision(now time.Time) uint64 {
	return wire.GetNextBudgetRevision(s.history.getLastRevision(), now)
}

func (s *settings) getFormatVersion() int {
	switch h := &s.history; {
	case h.configuredBudget != s.configuredBudget || s.shard.GetPart(h.getFleetBudget()) != s.authorizedBudget:
		return reportFormatVersion
	case h.getLastRevision() > 0:
		return historyFormatVersion
	default:
		return 1
	}
}

// Code implements wire.Coder.
func (s *settings) Code(c *wire.Codec) {
	version := s.getFormatVersion()
	if wire.Int(c, &version); version < 1 || version > reportFormatVersion {
		c.Fail("format version is %d, expected 1 to %d", version, reportFormatVersion)
	}
	wire.Int(c, &s.runID)
	wire.Int(c, &s.authorizedBudget)
	wire.Int(c, &s.configuredBudget)
	wire.Int(c, &s.ceiling)
	if version >= historyFormatVersion {
		wire.Int(c, &s.history.fleetBudget)
		wire.Int(c, &s.history.revision)
		wire.Int(c, &s.history.configuredRevision)
	}
	if version >= reportFormatVersion {
		wire.Int(c, &s.history.configuredBudget)
	}
}

// loadSettings returns zero settings of shard if none were saved.
func loadSettings(store SettingsStore, shard keyspace.Shard) (settings, error) {
	loaded := settings{shard: shard}
	encoded, err := store.LoadSettings()
	if err == nil && encoded != nil {
		err = wire.Decode(encoded, &loaded)
	}
	if loaded.history.configuredBudget == 0 {
		loaded.completeHistory()
	}
	return loaded, err
}

// completeHistory follows the decoding of format 1 or 2. Format 1 has only the shard's part of an override. In a
// fleet of one shard, 774188c changes that part in format 2 too, and leaves the history of the change before.
func (s *settings) completeHistory() {
	h := &s.history
	h.configuredBudget = s.configuredBudget
	if s.shard.GetPart(h.getFleetBudget()) == s.authorizedBudget {
		return
	}
	// The highest budget with this part lowers no other shard.
	h.fleetBudget = min(s.authorizedBudget*int(s.shard.GetCount())+s.shard.GetIndex(), config.MaxBudget)
	if revision := h.getLastRevision(); revision > 0 {
		h.revision = revision + 1
	}
}

// LoadStoredBudget returns the shard's part with which a stopped origin starts under configuredBudget, or 0 if it has stored none.
func LoadStoredBudget(store SettingsStore, shard keyspace.Shard, configuredBudget int) (int, error) {
	stored, err := loadSettings(store, shard)
	if stored.configuredBudget != 0 {
		stored.setConfiguredBudget(configuredBudget, stored.history.getLastRevision()+1)
	}
	return stored.getBudget(), err
}

// SetStoredBudget is Server.SetBudget for a stopped origin, which then starts under configuredBudget.
func SetStoredBudget(store SettingsStore, shard keyspace.Shard, configuredBudget, fleetBudget int, now time.Time) error {
	stored, err := loadSettings(store, shard)
	if err != nil {
		return err
	}
	stored.setConfiguredBudget(configuredBudget, stored.getNextRevision(now))
	stored.setOverride(fleetBudget, stored.getNextRevision(now))
	stored.ceiling = max(stored.ceiling, stored.getBudget())
	return store.SaveSettings(wire.Append(nil, &stored))
}
