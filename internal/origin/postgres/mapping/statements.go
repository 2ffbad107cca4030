package mapping

import (
	"fmt"
	"slices"
	"strings"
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

func buildTargetColumn(name string) string { return "target." + QuoteIdentifier(name) }

func (f *Family) buildSelect(condition string) string {
	return "SELECT " + QuoteIdentifiers(ListNames(f.Fields)) + " FROM " + f.TableName + " AS target WHERE " + condition
}

// buildKeyCondition selects the row whose key columns equal the expressions in key, through the key's index.
func (f *Family) buildKeyCondition(key []string) string {
	orderings := f.findKeyIndex().Orderings
	return joinFormatted(f.template.Columns, " AND ", func(index int, name string) string {
		return orderings[name].buildExactEquality(buildTargetColumn(name), key[index])
	})
}

// BuildLookup returns a query for the Fields of the rows with keys, which are distinct results of ParseKey.
// It can also return rows whose keys the index equates with those.
func (f *Family) BuildLookup(keys [][]string) (s Statement) {
	arrays := joinFormatted(f.GetKeyFields(), ", ", func(fieldIndex int, field Field) string {
		texts := make([]string, len(keys))
		for index, key := range keys {
			texts[index] = key[fieldIndex]
		}
		return s.addArgument([]byte(FormatArray(texts)), field.baseType.ArrayID)
	})
	names := f.template.Columns
	if len(names) == 1 {
		// The server plans and locks only the partitions of these keys.
		s.Text = f.buildSelect(f.findKeyIndex().Orderings[names[0]].buildMembership(buildTargetColumn(names[0]), arrays))
		return s
	}
	s.Text = fmt.Sprintf("SELECT found.* FROM unnest(%s) AS requested(%s), LATERAL (%s) found", arrays, QuoteIdentifiers(names), f.buildProbe())
	return s
}

// buildProbe returns a query for the row whose key is in the FROM item requested. Its LIMIT keeps the planner from making it a join, for which
// that may read the whole table. Its order excludes an index on a part of the key, which looks as cheap if most of its values have one row.
func (f *Family) buildProbe() string {
	index := f.findKeyIndex()
	var sortKeys []string
	condition := joinFormatted(index.Columns, " AND ", func(columnIndex int, name string) string {
		ordering, column, value := index.Orderings[name], buildTargetColumn(name), "requested."+QuoteIdentifier(name)
		isInnerColumn := columnIndex > 0 && columnIndex < len(index.Columns)-1
		if isInnerColumn && !f.Table.HasOrderedArraySearch {
			return ordering.buildExactEquality(column, value)
		}
		// An equality would make the column's order redundant. ANY selects a partition too.
		sortKeys = append(sortKeys, f.buildSortKey(name, column))
		array := "ARRAY[" + value + "]"
		membership := column + " = ANY (" + array + ") AND "
		if columnIndex == 0 || isInnerColumn {
			return membership + ordering.buildMembership(column, array)
		}
		// Before PostgreSQL 17, an ordered scan can search for ANY only in the first column.
		return membership + ordering.buildComparison(column, strategyAtLeast, value) + " AND " + ordering.buildComparison(column, strategyAtMost, value)
	})
	return f.buildSelect(condition + " ORDER BY " + strings.Join(sortKeys, ", ") + " LIMIT 1")
}

// BuildPage returns a query for the Fields of the first rowCount rows that follow lastKey, unless that is nil, in the key's index.
// The columns of a UNION do not name their table, so such a query has the Fields again, as NULLs that do.
func (f *Family) BuildPage(lastKey []string, rowCount int) Statement {
	s, isUnion := f.buildPageRows(lastKey, rowCount)
	if isUnion {
		s.Text = f.buildDescribedPage("*", s.Text)
	}
	return s
}

// buildSortKey omits a cast to the column's own type, which would remove a modifier such as that of char(4), and so match no index's order.
func (f *Family) buildSortKey(name, column string) string {
	ordering, typeID := *f.findKeyIndex().Orderings[name], f.Table.findColumn(name).TypeID
	if strings.ReplaceAll(ordering.Type, `"`, "") == "pg_catalog."+f.Table.Types[typeID].Name && f.Table.Types[typeID].BaseID == 0 {
		ordering.Type = ""
	}
	return ordering.buildSortKey(column)
}

func (f *Family) buildKeyOrder(alias string) string {
	index := f.findKeyIndex()
	return " ORDER BY " + joinFormatted(index.Columns, ", ", func(_ int, name string) string {
		return f.buildSortKey(name, alias+"."+QuoteIdentifier(name))
	})
}

// buildDescribedPage selects columns from rowsQuery as "found", and from the table without any row as "described".
func (f *Family) buildDescribedPage(columns, rowsQuery string) string {
	return fmt.Sprintf("SELECT %s FROM (%s) found LEFT JOIN (%s) described ON false%s", columns, rowsQuery, f.buildSelect("false"), f.buildKeyOrder("found"))
}

func (f *Family) buildPageRows(lastKey []string, rowCount int) (s Statement, isUnion bool) {
	index := f.findKeyIndex()
	limit := fmt.Sprint(f.buildKeyOrder("target"), " LIMIT ", rowCount)
	buildRange := func(_ int, condition string) string {
		return f.buildSelect("(" + QuoteIdentifiers(index.Columns) + ") IS NOT NULL AND " + condition + limit)
	}
	conditions := []string{"true"}
	if lastKey != nil {
		conditions = f.buildSuccessorConditions(f.addKey(&s, lastKey))
	}
	if s.Text = joinFormatted(conditions, ") UNION ALL (", buildRange); len(conditions) > 1 {
		s.Text = fmt.Sprintf("SELECT * FROM ((%s)) AS target%s", s.Text, limit)
	}
	return s, len(conditions) > 1
}

// buildSuccessorConditions returns the disjoint ranges of the key's index that follow key. A row
// comparison has one operator, so there is a range for each run of columns that share theirs.
func (f *Family) buildSuccessorConditions(key []string) (conditions []string) {
	index := f.findKeyIndex()
	var equalities, columns, values []string
	for columnIndex, name := range index.Columns {
		ordering, column, value := index.Orderings[name], buildTargetColumn(name), key[slices.Index(f.template.Columns, name)]
		equalities = append(equalities, ordering.buildEquality(column, value))
		columns, values = append(columns, ordering.buildOperand(column)), append(values, ordering.buildOperand(value))
		operator := ordering.getSuccessorOperator()
		if next := columnIndex + 1; next == len(index.Columns) || index.Orderings[index.Columns[next]].getSuccessorOperator() != operator {
			comparison := fmt.Sprintf("(%s) %s (%s)", strings.Join(columns, ", "), operator, strings.Join(values, ", "))
			conditions = append(conditions, strings.Join(slices.Concat(equalities[:next-len(columns)], []string{comparison}), " AND "))
			columns, values = nil, nil
		}
	}
	return conditions
}
