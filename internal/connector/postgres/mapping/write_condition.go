package mapping

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestar/internal/origin"
)

// A condition is about the bytes that a read returns, so the origin evaluates it, on a row that the write's transaction has locked.

// readSettings make a write's session print values as that of a read does.
var readSettings = func() map[string]string {
	settings := maps.Clone(OutputSettings)
	settings["search_path"], settings["constraint_exclusion"] = "pg_catalog, pg_temp", "off"
	return settings
}()

// formatReadSettings joins format, with the name and the value of each of readSettings.
func formatReadSettings(format string) string {
	return joinFormatted(slices.Sorted(maps.Keys(readSettings)), ", ", func(_ int, name string) string {
		return strings.NewReplacer("NAME", name, "VALUE", readSettings[name]).Replace(format)
	})
}

// addConditionStatements replaces the Probe by one that returns the row.
func (f *Family) addConditionStatements(s *WriteStatements, key []string, isDelete bool) {
	types, lockMode := s.Check.Types, "NO KEY UPDATE"
	if isDelete && f.deletesRow() {
		lockMode = "UPDATE" // An upgrade could deadlock.
	}
	row := "FROM " + f.TableName + " AS target WHERE " + f.buildRowCondition(key)
	s.BeforeProbe.Text = "SELECT " + formatReadSettings(
		"pg_catalog.set_config('lodestar.saved_NAME', pg_catalog.current_setting('NAME'), true), pg_catalog.set_config('NAME', 'VALUE', true)")
	// The writer reuses a prepared statement with the same text, which fails once a column of its result has another type.
	s.Probe = Statement{Types: types, Text: fmt.Sprintf("SELECT %s, found.xmin FROM (SELECT %s, xmin %s FOR %s) found /* %d */",
		f.buildResultColumns(), QuoteIdentifiers(ListNames(f.AllFields)), row, lockMode, f.Definition.content)}
	s.AfterProbe = Statement{Types: types, Text: "SELECT EXISTS (SELECT " + row + "), " + formatReadSettings(
		"pg_catalog.set_config('NAME', pg_catalog.current_setting('lodestar.saved_NAME'), true)")}
}

// ParseProbedRow takes the row of a conditional write's Probe, and modifies it. It returns the key's
// state, and the low 32 bits of the ID of the transaction or subtransaction that wrote the row.
func (f *Family) ParseProbedRow(columns [][]byte) (state origin.Write, writerID uint32, _ error) {
	id, err := strconv.ParseUint(string(columns[len(columns)-1]), 10, 32)
	return f.BuildWrite(f.GetTexts(columns)), uint32(id), err
}
