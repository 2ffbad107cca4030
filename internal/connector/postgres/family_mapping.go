package postgres

import (
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/origin/cdc"
)

// familyMapping implements cdc.Mapping.
type familyMapping struct{ *mapping.Family }

// getMapping returns nil if the family's changes are not decoded.
func getMapping(family *cdc.Family) *mapping.Family {
	mapped, _ := family.Mapping.(familyMapping)
	return mapped.Family
}

// GetTableName implements cdc.Mapping.
func (m familyMapping) GetTableName() string { return m.TableName }

// MayRepeatValues implements cdc.Mapping. Without the old row, a change of other columns looks like one of the key.
func (m familyMapping) MayRepeatValues() bool { return !m.CoversRow() && !m.IsList() }

// HasSameTarget implements cdc.Mapping.
func (m familyMapping) HasSameTarget(earlier cdc.Mapping) bool {
	return m.HasKeptSchemaName(earlier.(familyMapping).Family)
}

// GetKeyPattern implements cdc.Mapping. Cache nodes cannot recognize the misspellings of a time.
func (m familyMapping) GetKeyPattern() (existence.KeyPattern, bool) {
	return existence.KeyPattern{Keys: m.Settings.Keys, KeyColumn: m.Settings.KeyColumn}, !m.HasTimeKey()
}
