package config

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/lodestar/internal/format/keylist"
	"example.com/lodestar/internal/keyspace/keytemplate"
)

// defaultMaxRows applies if PostgresTable.MaxRows is 0.
const defaultMaxRows = 1000

// IsList reports whether the family's values are lists of keys.
func (t *PostgresTable) IsList() bool { return t.List != "" }

// GetMaxRows returns MaxRows, or its default.
func (t *PostgresTable) GetMaxRows() int { return cmp.Or(t.MaxRows, defaultMaxRows) }

// GetMaxRowsByList returns GetMaxRows by the name of each list family.
func (f *Fleet) GetMaxRowsByList() map[string]int {
	rowCounts := map[string]int{}
	if f.Origin.Postgres != nil {
		for _, table := range f.Origin.Postgres.Tables {
			if table.IsList() {
				rowCounts[table.GetFamily()] = table.GetMaxRows()
			}
		}
	}
	return rowCounts
}

// ParseList returns the template in List.
func (t *PostgresTable) ParseList() (*keytemplate.Template, error) {
	return keytemplate.Parse(t.List, "")
}

// checkListSettings takes nil for keys if that setting is invalid.
func (t *PostgresTable) checkListSettings(keys *keytemplate.Template, report func(setting, problem string)) {
	switch children, err := t.ParseList(); {
	case err != nil:
		report("list", fmt.Sprintf(`is %q, expected the children's keys with columns in angle brackets, such as "variant:{<id>}"`, t.List))
	case keys != nil && !slices.ContainsFunc(children.Columns, func(name string) bool { return !slices.Contains(keys.Columns, name) }):
		report("list", fmt.Sprintf("is %q, expected a column that keys lacks", t.List))
	}
	if t.ValueColumn != "" || len(t.Columns) > 0 {
		report("list", "is set beside columns or value_column, expected the children's values in a family of their own")
	}
	if t.GetWrites() != WritesNone {
		report("writes", fmt.Sprintf("is %q, expected %q, because a list is read-only", t.Writes, WritesNone))
	}
	if t.MaxRows < 0 || t.MaxRows > keylist.MaxKeyCount {
		report("max_rows", fmt.Sprintf("is %d, expected 1 to %d", t.MaxRows, keylist.MaxKeyCount))
	}
}
