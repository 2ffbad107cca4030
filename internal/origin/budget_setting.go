package origin

import (
	"fmt"

	"example.com/lodestar/internal/format/wire"
)

// localSetting is one replica's Options.Budget, with the revision of its first start with that value. It is not
// replicated: settings.configuredBudget may be another replica's, so it cannot show whether this one's has changed.
type localSetting struct {
	budget   int
	revision uint64
	// isChange is set if the store had another configured budget at that start.
	isChange bool
}

// Code implements wire.Coder.
func (l *localSetting) Code(c *wire.Codec) {
	wire.Int(c, &l.budget)
	wire.Int(c, &l.revision)
	wire.Bool(c, &l.isChange)
}

// loadLocalSetting returns the stored setting, or replaces it if the process has started with another budget. It blocks.
// An origin that has never been a replica stores none, because stored.configuredBudget is its own.
func (s *Server) loadLocalSetting(stored *settings) (localSetting, error) {
	var previous localSetting
	encoded, err := s.options.Settings.LoadLocalBudget()
	if err == nil && encoded != nil {
		err = wire.Decode(encoded, &previous)
	}
	if err != nil || previous.budget == s.configuredBudget {
		return previous, err
	}
	current := localSetting{
		budget:   s.configuredBudget,
		revision: stored.getNextRevision(s.options.StartWallTime),
		isChange: stored.configuredBudget != 0 && stored.configuredBudget != s.configuredBudget,
	}
	if s.options.HasStandbys() || encoded != nil {
		if err := s.options.Settings.SaveLocalBudget(wire.Append(nil, &current)); err != nil {
			return localSetting{}, fmt.Errorf("save this replica's configured budget: %w", err)
		}
	}
	return current, nil
}
