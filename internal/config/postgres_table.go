package config

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/lodestar/internal/config/rowfilter"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/keyspace/keytemplate"
)

// The values of PostgresTable.Writes.
const (
	// WritesNone rejects SET and DEL.
	WritesNone = "none"
	// WritesUpdate lets SET change existing rows.
	WritesUpdate = "update"
	// WritesAll also lets SET insert rows, and allows DEL.
	WritesAll = "all"
)

// The values of PostgresTable.ArrayFormat and PostgresTable.TimeFormat.
const (
	FormatPostgres = "postgres"
	FormatJSON     = "json"
	FormatRFC3339  = "rfc3339"
)

// identifierPattern matches one part of a name, as PostgreSQL's parse_ident does.
const identifierPattern = `\s*("([^"\x00]|"")+"|[A-Za-z_[:^ascii:]][\w$[:^ascii:]]*)\s*`

// tableNamePattern excludes the names that would fail the one query that describes all tables.
var tableNamePattern = regexp.MustCompile(`^` + identifierPattern + `(\.` + identifierPattern + `)*$`)

// PostgresTable maps one key family to a table.
type PostgresTable struct {
	// Keys is the family's keys, with <name> for each key column's value, or * for that of KeyColumn.
	Keys string `toml:"keys"`
	// Table is spelled as in SQL. The columns are spelled as in the catalog.
	Table     string `toml:"table"`
	KeyColumn string `toml:"key_column,omitempty"`
	// ValueColumn is empty if the value is a JSON object of Columns.
	ValueColumn string   `toml:"value_column,omitempty"`
	Columns     []string `toml:"columns,omitempty"`
	Writes      string   `toml:"writes,omitempty"`
	ArrayFormat string   `toml:"array_format,omitempty"`
	TimeFormat  string   `toml:"time_format,omitempty"`
	// List, unless empty, makes the value a list of the keys that this template gives the rows of the key, which are at most MaxRows.
	List    string `toml:"list,omitempty"`
	MaxRows int    `toml:"max_rows,omitempty"`
	// Where is a rowfilter. The key of a row outside it is absent.
	Where string `toml:"where,omitempty"`
}

// GetFamily returns the family of the keys.
func (t *PostgresTable) GetFamily() string {
	family, _, _ := strings.Cut(t.Keys, ":")
	return family
}

// GetWrites returns Writes, or its default.
func (t *PostgresTable) GetWrites() string { return cmp.Or(t.Writes, WritesNone) }

// HasAllColumns reports whether Columns is ["*"].
func (t *PostgresTable) HasAllColumns() bool { return slices.Equal(t.Columns, []string{"*"}) }

// HasJSONArrays reports whether arrays are JSON arrays in a JSON value.
func (t *PostgresTable) HasJSONArrays() bool { return t.ArrayFormat == FormatJSON }

// HasRFC3339Times reports whether timestamps follow RFC 3339 in a JSON value.
func (t *PostgresTable) HasRFC3339Times() bool { return t.TimeFormat == FormatRFC3339 }

// ParseKeys returns the template in Keys.
func (t *PostgresTable) ParseKeys() (*keytemplate.Template, error) {
	return keytemplate.Parse(t.Keys, t.KeyColumn)
}

// ParseWhere returns the filter in Where, or nil if that is empty.
func (t *PostgresTable) ParseWhere() (*rowfilter.Expression, error) {
	if t.Where == "" {
		return nil, nil
	}
	return rowfilter.Parse(t.Where)
}

func (t *PostgresTable) checkSettings(report func(setting, problem string)) {
	if !tableNamePattern.MatchString(t.Table) {
		report("table", fmt.Sprintf("is %q, expected a table's name as in SQL", t.Table))
	}
	template, err := t.ParseKeys()
	if err != nil {
		report("keys", fmt.Sprintf("is %q, %v", t.Keys, err))
	} else if slices.Contains(template.Columns, t.ValueColumn) {
		report("value_column", fmt.Sprintf("is %q, expected a column other than the key's", t.ValueColumn))
	}
	if size := len(t.GetFamily()); size >= keyspace.MaxKeyBytes {
		report("keys", fmt.Sprintf("has a family name of %d bytes, expected less than the %d of a key", size, keyspace.MaxKeyBytes))
	}
	if _, err := t.ParseWhere(); err != nil {
		report("where", fmt.Sprintf("is %.200q: %v", t.Where, err))
	}
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(t.Columns))))
	switch {
	case t.IsList():
		t.checkListSettings(template, report)
	case t.MaxRows != 0:
		report("max_rows", fmt.Sprintf("is %d, expected it only beside list", t.MaxRows))
	case t.ValueColumn == "" && len(t.Columns) == 0:
		report("columns", `is missing: list the columns that clients may read, as in columns = ["title", "price"], or add the line columns = ["*"] for all`)
	case t.ValueColumn != "" && len(t.Columns) > 0:
		report("columns", fmt.Sprintf("is %q, expected either columns or value_column", t.Columns))
	case distinctCount < len(t.Columns) || slices.Contains(t.Columns, "*") && !t.HasAllColumns():
		report("columns", fmt.Sprintf(`is %q, expected each column once, or only "*"`, t.Columns))
	}
	checkChoice := func(setting, value string, choices ...string) {
		if value != "" && !slices.Contains(choices, value) {
			report(setting, fmt.Sprintf("is %q, expected one of %q", value, choices))
		}
	}
	checkChoice("writes", t.Writes, WritesNone, WritesUpdate, WritesAll)
	checkChoice("array_format", t.ArrayFormat, FormatPostgres, FormatJSON)
	checkChoice("time_format", t.TimeFormat, FormatPostgres, FormatRFC3339)
}
