package mapping

import "fmt"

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

func buildTargetColumn(name string) string { return "target." + QuoteIdentifier(name) }

func (f *Family) buildSelect(condition string) string {
	if f.partialIndex != nil {
		return f.buildHiddenSelect(condition)
	}
	return "SELECT " + QuoteIdentifiers(ListNames(f.AllFields)) + " FROM " + f.TableName + " AS target WHERE " + f.buildPartitionGuard() + condition
}

// buildKeyCondition selects the row whose key columns equal the expressions in key, through the key's index.
func (f *Family) buildKeyCondition(key []string) string {
	orderings := f.findKeyIndex().Orderings
	return joinFormatted(f.template.Columns, " AND ", func(index int, name string) string {
		return orderings[name].buildExactEquality(buildTargetColumn(name), key[index])
	})
}
