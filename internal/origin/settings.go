package origin

import (
	"cmp"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// historyFormatVersion adds budgetHistory. Settings without one have version 1.
const historyFormatVersion = 2

// SettingsStore keeps one small record with the origin's data. Its methods block.
type SettingsStore interface {
	// LoadSettings returns nil before the first SaveSettings.
	LoadSettings() ([]byte, error)
	// SaveSettings returns once encoded is durable.
	SaveSettings(encoded []byte) error
}

// settings is what one run of the origin leaves to the next.
type settings struct {
	// runID is random, and not 0, for each start.
	runID uint64
	// budget is the shard's part of the last one that was set, while Options.Budget was configuredBudget.
	// That is the fleet's, so that any change of it ends the override in every shard.
	budget, configuredBudget int
	// ceiling is at least the budget in force, and falls only once the log has the lowering.
	ceiling int
	budgetHistory
}

// Code implements wire.Coder.
func (s *settings) Code(c *wire.Codec) {
	version := 1
	if s.budgetHistory != (budgetHistory{}) {
		version = historyFormatVersion
	}
	if wire.Int(c, &version); version < 1 || version > historyFormatVersion {
		c.Fail("format version is %d, expected 1 to %d", version, historyFormatVersion)
	}
	wire.Int(c, &s.runID)
	wire.Int(c, &s.budget)
	wire.Int(c, &s.configuredBudget)
	wire.Int(c, &s.ceiling)
	if version >= historyFormatVersion {
		wire.Int(c, &s.fleetBudget)
		wire.Int(c, &s.revision)
		wire.Int(c, &s.configuredRevision)
	}
}

// getFleetState returns the budget of all shards together, whether it was configured or set at run time.
func (s *settings) getFleetState(shard keyspace.Shard) wire.BudgetState {
	state := wire.BudgetState{Revision: max(s.revision, s.configuredRevision), FleetBudget: s.budget, ConfiguredBudget: s.configuredBudget}
	if shard.GetCount() > 1 {
		state.FleetBudget = cmp.Or(s.fleetBudget, s.configuredBudget)
	}
	return state
}

// budgetHistory orders the budget against those that other processes report. Release 774188c keeps none in a fleet of one shard.
type budgetHistory struct {
	// fleetBudget was set at revision. It is 0 while the configured budget applies, and revision is then the previous configuredRevision.
	fleetBudget int
	revision    uint64
	// configuredRevision is that of the last change of the configured budget, or 0.
	configuredRevision uint64
}

// getNextRevision uses the time to order two changes of which no origin has seen both.
func (h *budgetHistory) getNextRevision(now time.Time) uint64 {
	return max(h.revision+1, h.configuredRevision+1, uint64(max(now.UnixMilli(), 0)))
}

// loadSettings returns zero settings if none were saved.
func loadSettings(store SettingsStore) (loaded settings, _ error) {
	encoded, err := store.LoadSettings()
	if err == nil && encoded != nil {
		err = wire.Decode(encoded, &loaded)
	}
	return loaded, err
}

// LoadStoredBudget returns the shard's part with which a stopped origin starts under configuredBudget, or 0 if it has stored none.
func LoadStoredBudget(store SettingsStore, shard keyspace.Shard, configuredBudget int) (int, error) {
	stored, err := loadSettings(store)
	if stored.budget != 0 && stored.configuredBudget != configuredBudget {
		return shard.GetPart(configuredBudget), err
	}
	return stored.budget, err
}

// SetStoredBudget is Server.SetBudget for a stopped origin, which then starts under configuredBudget.
func SetStoredBudget(store SettingsStore, shard keyspace.Shard, configuredBudget, fleetBudget int, now time.Time) error {
	stored, err := loadSettings(store)
	if err != nil {
		return err
	}
	stored.budget, stored.configuredBudget = shard.GetPart(fleetBudget), configuredBudget
	stored.ceiling = max(stored.ceiling, stored.budget)
	stored.fleetBudget, stored.revision = fleetBudget, stored.getNextRevision(now)
	return store.SaveSettings(wire.Append(nil, &stored))
}
