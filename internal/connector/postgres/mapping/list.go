package mapping

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace/keytemplate"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// The Fields of a list family are the parent's columns, and then the other columns of the children's keys. Its key's index starts with the former.

const listIndexCost = "the build reads the table twice and blocks no write. The index takes disk space and an entry for each insert"

// childKeys names the rows of a list family.
type childKeys struct {
	template *keytemplate.Template
	// fieldIndexes holds the index in Fields of each column of template.
	fieldIndexes []int
	// index is nil if the table has none for the list.
	index *Index
}

// IsList reports whether the family's values are lists of keys.
func (f *Family) IsList() bool { return f.children != nil }

// listMembershipColumns returns the columns of the children's keys and of the filter, or nil if settings describe no valid list.
func listMembershipColumns(settings *config.PostgresTable) []string {
	template, err := settings.ParseList()
	if err != nil {
		return nil
	}
	filter, _ := settings.ParseWhere() // NewFamily reports the error.
	return mergeNames(template.Columns, filter.ListColumns())
}

// addChildFields takes a function that returns a column's index in Fields.
func (f *Family) addChildFields(problems *Problems, addField func(name string) int) {
	template, err := f.Settings.ParseList()
	if problems.Require(err == nil, "", "list is %q, %v", f.Settings.List, err); err != nil {
		return
	}
	f.children = &childKeys{template: template}
	for _, name := range template.Columns {
		f.children.fieldIndexes = append(f.children.fieldIndexes, addField(name))
	}
}

func (f *Family) listChildFields() (fields []Field) {
	for _, index := range f.children.fieldIndexes {
		fields = append(fields, f.Fields[index])
	}
	return fields
}

// findListIndex returns an index that keeps the rows of each list together, or nil. It prefers a partial one, in which the rows outside the filter take no permit.
func (f *Family) findListIndex() *Index {
	parents, root := f.GetKeyFields(), f.Table.FindMember(f.Table.ID)
	for _, index := range slices.Concat(root.listAllPartialIndexes(), root.listAllIndexes()) {
		isUnordered := func(field Field) bool {
			return !slices.Contains(index.Columns[:len(parents)], field.Name) || !index.Orderings[field.Name].isExact(field.baseType)
		}
		if !index.IsUnordered && len(index.Columns) >= len(parents) && !slices.ContainsFunc(parents, isUnordered) && (index.Predicate == nil || f.impliesPredicate(&index)) {
			return &index
		}
	}
	return nil
}

// checkChildFields is the part of checkFields for a list. It selects the index.
func (f *Family) checkChildFields(problems *Problems) {
	f.checkKeyFields(problems, f.listChildFields(), f.children.template)
	if f.children.index = f.findListIndex(); f.children.index != nil && f.children.index.Predicate != nil {
		f.partialIndex = f.children.index
	}
}

func (f *Family) checkListIndex(problems *Problems) {
	if !f.IsList() || f.children.index != nil {
		return
	}
	columns := QuoteIdentifiers(f.template.Columns)
	problem := Problem{Description: fmt.Sprintf("%s has no B-tree index that starts with (%s) in the columns' own collations, which a list of that key needs", f.TableName, columns)}
	if f.Table.FindMember(f.Table.ID).Kind == kindOrdinary { // PostgreSQL builds no partitioned index concurrently.
		problem.Statement, problem.Cost, problem.IsConcurrent = fmt.Sprintf("CREATE INDEX CONCURRENTLY ON %s (%s)", f.TableName, columns), listIndexCost, true
	}
	problems.Add(problem)
}

// GetListLimits implements cdc.Mapping. A merge of partitions reads one row ahead in each but one.
func (f *Family) GetListLimits() cdc.ListLimits {
	if !f.IsList() {
		return cdc.ListLimits{}
	}
	return cdc.ListLimits{MaxRowCount: f.Settings.GetMaxRows(), Overhead: max(len(f.Table.Members)-2, 0)}
}

// BuildListLookup returns a query for the rows of the lists with keys, as cdc.KeyQuery describes them. It reads at most rowCount, and GetListLimits().Overhead.
func (f *Family) BuildListLookup(keys [][]string, rowCount int) Statement {
	return f.buildListLookup(keys, rowCount, false)
}

func (f *Family) buildListLookup(keys [][]string, rowCount int, isPruned bool) (s Statement) {
	parents, arrays := f.template.Columns, f.addKeyArrays(&s, keys)
	requested := make([]string, len(parents))
	for index := range parents {
		requested[index] = fmt.Sprint("requested.key_", index)
	}
	var pruning string
	if isPruned {
		pruning = f.buildPruningClause(&s, keys)
	}
	aliases := joinFormatted(parents, ", ", func(index int, _ string) string { return fmt.Sprint("key_", index) })
	s.Text = f.buildResult(fmt.Sprintf("SELECT %s FROM unnest(%s) WITH ORDINALITY AS requested(%s, number) LEFT JOIN LATERAL (%s) probe ON true ORDER BY requested.number%s",
		f.buildListColumns(requested), arrays, aliases, f.buildProbe(requested, pruning), f.buildGuardedLimit(rowCount, f.buildMemberCountCondition())))
	return s
}

// buildListColumns returns AllFields of the list of the expressions in key, from the FROM item "probe".
func (f *Family) buildListColumns(key []string) string {
	return joinFormatted(f.AllFields, ", ", func(index int, field Field) string {
		if index < len(key) {
			return key[index] + " AS " + QuoteIdentifier(field.Name)
		}
		return "probe." + QuoteIdentifier(field.Name)
	})
}

// buildMemberCountCondition is true if the table has no more partitions than GetListLimits assumes. It locks none.
func (f *Family) buildMemberCountCondition() string {
	if !f.Table.IsPartitioned() {
		return "true"
	}
	return fmt.Sprintf("(WITH RECURSIVE tree (id) AS (SELECT '%d'::oid UNION ALL SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = id)) FROM tree)"+
		" SELECT count(*) <= %d FROM tree)", f.Table.ID, len(f.Table.Members))
}

// buildListRow is BuildWrite for one row of a list. Its Value is nil if the row is outside the filter, or no client can name it.
func (f *Family) buildListRow(texts [][]byte) origin.Write {
	row := origin.Write{Key: f.BuildKey(texts)}
	if f.IsExcluded(texts) || slices.ContainsFunc(texts, func(text []byte) bool { return string(text) == SkippedText }) {
		return row
	}
	var sortKey []byte
	columns := make([][]byte, len(f.children.fieldIndexes))
	for index, fieldIndex := range f.children.fieldIndexes {
		columns[index] = f.Fields[fieldIndex].trimPadding(texts[fieldIndex])
		sortKey = f.Fields[fieldIndex].appendSortKey(sortKey, columns[index])
	}
	if childKey := f.children.template.BuildKey(columns); childKey != nil {
		row.Value = cdc.BuildListElement(sortKey, childKey)
	}
	return row
}

// trimPadding returns the part of text that a key has.
func (f *Field) trimPadding(text []byte) []byte {
	if !f.IsPadded() {
		return text
	}
	return text[:len(bytes.TrimRight(text, " "))] // TrimRight alone would turn a blank value into NULL.
}

// appendSortKey orders integers by value, and anything else by the bytes of its text, which never include 0.
func (f *Field) appendSortKey(sortKey, text []byte) []byte {
	if bitsByType[f.baseType.ID] == 0 {
		return append(append(sortKey, text...), 0)
	}
	number, _ := strconv.ParseInt(string(text), 10, 64) // Only NULL fails, and that row has no key.
	return binary.BigEndian.AppendUint64(sortKey, uint64(number)^1<<63)
}
