package mapping

import (
	"fmt"
	"slices"
)

// Statement is SQL with its parameters. Keys and values are always parameters.
type Statement struct {
	Text      string
	Arguments [][]byte
	Types     []uint32
}

// AddText adds a parameter of type text, and returns its placeholder.
func (s *Statement) AddText() string { return s.addArgument(nil, typeText) }

func (s *Statement) addArgument(argument []byte, typeID uint32) string {
	s.Arguments = append(s.Arguments, argument)
	s.Types = append(s.Types, typeID)
	return fmt.Sprint("$", len(s.Arguments))
}

// addKey adds a parameter for each key column, and returns their placeholders.
func (f *Family) addKey(s *Statement, keyTexts []string) (placeholders []string) {
	for index, text := range keyTexts {
		placeholders = append(placeholders, s.addArgument(append([]byte{}, text...), f.Fields[index].baseType.ID))
	}
	return placeholders
}

func (f *Family) buildSelect(condition string) string {
	return "SELECT " + QuoteIdentifiers(ListNames(f.Fields)) + " FROM " + f.TableName + " AS target WHERE " + condition
}

// buildOperand returns a column of the index with the collation that a comparison needs to use the index.
func (i *Index) buildOperand(column string) string {
	if collation := i.Collations[column]; collation != "" {
		return QuoteIdentifier(column) + " COLLATE " + collation
	}
	return QuoteIdentifier(column)
}

// BuildLookup returns a query for the Fields of the rows with keys, each of which is a result of ParseKey.
func (f *Family) BuildLookup(keys [][]string) (s Statement) {
	arrays := joinFormatted(f.GetKeyFields(), ", ", func(fieldIndex int, field Field) string {
		texts := make([]string, len(keys))
		for index, key := range keys {
			texts[index] = key[fieldIndex]
		}
		return s.addArgument([]byte(FormatArray(texts)), field.baseType.ArrayID)
	})
	index := f.findKeyIndex()
	if len(f.template.Columns) == 1 {
		s.Text = f.buildSelect(index.buildOperand(f.template.Columns[0]) + " = ANY (" + arrays + ")")
		return s
	}
	condition := joinFormatted(f.template.Columns, " AND ", func(_ int, name string) string {
		return index.buildOperand(name) + " = requested." + QuoteIdentifier(name)
	})
	// OFFSET keeps the planner from making this a join, for which it may read the whole table.
	s.Text = fmt.Sprintf("SELECT found.* FROM unnest(%s) AS requested(%s), LATERAL (%s OFFSET 0) found", arrays, QuoteIdentifiers(f.template.Columns), f.buildSelect(condition))
	return s
}

// BuildPage returns a query for the Fields of the first rowCount rows whose key columns follow lastKey, unless that is nil.
func (f *Family) BuildPage(lastKey []string, rowCount int) (s Statement) {
	// The order of the index need not be that of the key.
	indexColumns := f.findKeyIndex().Columns
	names := QuoteIdentifiers(indexColumns)
	condition := "(" + names + ") IS NOT NULL"
	if placeholders := f.addKey(&s, lastKey); lastKey != nil {
		condition += " AND (" + names + ") > (" + joinFormatted(indexColumns, ", ", func(_ int, name string) string {
			return placeholders[slices.Index(f.template.Columns, name)]
		}) + ")"
	}
	s.Text = f.buildSelect(fmt.Sprintf("%s ORDER BY %s LIMIT %d", condition, names, rowCount))
	return s
}
