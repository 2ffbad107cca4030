package postgres

import (
	"log/slog"
	"slices"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/cdc"
)

// trackerSet holds a tracker for each family. It outlives sessions, and does no I/O.
type trackerSet struct {
	logger   *slog.Logger
	trackers []*tableTracker
}

// ensureTracker adds a tracker in phaseUnknown if the family has none.
func (s *trackerSet) ensureTracker(name string) *tableTracker {
	index := slices.IndexFunc(s.trackers, func(t *tableTracker) bool { return t.name == name })
	if index < 0 {
		index, s.trackers = len(s.trackers), append(s.trackers, &tableTracker{name: name})
	}
	return s.trackers[index]
}

func (s *trackerSet) restartFamily(t *tableTracker, scope gapScope) {
	if t.restart(scope); t.problem != nil {
		s.logger.Error("reads and writes of a family are refused until its table is repaired", "family", t.name, "error", t.problem)
	}
}

// DescribeFamilies implements cdc.Connector.
func (c *connector) DescribeFamilies() (descriptions []cdc.FamilyDescription) {
	for _, t := range c.families.trackers {
		descriptions = append(descriptions, t.buildDescription())
	}
	return descriptions
}

// DecodeState implements cdc.Connector.
func (c *connector) DecodeState(encoded []byte) (cdc.State, error) {
	if err := c.settings.refresh(); err != nil {
		return cdc.State{}, err
	}
	c.families.trackers = nil
	for _, table := range c.mappings.Load().families {
		c.families.ensureTracker(table.GetFamily())
	}
	if err := c.lineage.load(); err != nil || encoded == nil {
		return cdc.State{}, err
	}
	var decoded state
	err := wire.Decode(encoded, &decoded)
	for _, saved := range decoded.Families {
		t := c.families.ensureTracker(saved.Name)
		if t.definition = decoded.definitions[saved.Name]; saved.IsReadable {
			t.phase = phaseReadable
		}
	}
	return decoded.State, err
}

// EncodeState implements cdc.Connector.
func (c *connector) EncodeState(saved *cdc.State) []byte {
	definitions := map[string]mapping.Definition{}
	for _, t := range c.families.trackers {
		// The state does not say which labels are new, so a restart is then a gap.
		if t.phase == phaseReadable && t.newLabels == nil || t.phase >= phaseRestarted && t.phase != phaseReadable && t.scope == scopeTable {
			definitions[t.name] = t.definition
		}
	}
	return wire.Append(nil, &state{*saved, definitions})
}
