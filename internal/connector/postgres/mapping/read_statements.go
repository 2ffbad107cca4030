package mapping

import (
	"fmt"
	"slices"
	"strings"
)

// A permit pays for one row that the server reads (I6), so no read may depend on the planner's estimates. Each is
// ordered by all columns of the key's index, on a connection that disables sorts. The only plan is then a scan of
// that index, or of one that starts like it, whose conditions are all index conditions. See journal/decisions/bounded-reads.md.

// UnboundedReadMessage is in the server's error for a read that could have exceeded its permits.
const UnboundedReadMessage = "the index of the key was dropped or is newer than an open transaction, or the partitions have just changed"

// BuildLookup returns a query for the Fields of the rows with keys, which are distinct results of ParseKey.
// It reads at most one row for each, and can also return rows whose keys the index equates with those.
func (f *Family) BuildLookup(keys [][]string) Statement {
	return f.buildRowLookup(keys, len(keys) == 1 || len(f.template.Columns) == 1)
}

// BuildPrunedLookup is BuildLookup, or BuildListLookup with rowCount, but always locks only the partitions of keys. Its planning takes longer for each of those.
func (f *Family) BuildPrunedLookup(keys [][]string, rowCount int) Statement {
	if f.IsList() {
		return f.buildListLookup(keys, rowCount, true)
	}
	return f.buildRowLookup(keys, true)
}

// buildRowLookup shows the planner the keys only in buildPruningClause.
func (f *Family) buildRowLookup(keys [][]string, isPruned bool) (s Statement) {
	names, limit := f.template.Columns, f.buildGuardedLimit(len(keys))
	arrays, pruning := f.addKeyArrays(&s, keys), ""
	if isPruned {
		pruning = f.buildPruningClause(&s, keys)
	}
	if len(names) == 1 {
		// A bare subquery would be a set of rows for ANY.
		membership := f.findKeyIndex().Orderings[names[0]].buildArrayEquality(buildTargetColumn(names[0]), "ANY", "COALESCE((SELECT "+arrays+"))")
		s.Text = f.buildResult(f.buildSelect(membership+pruning) + f.buildKeyOrder("target") + limit)
		return s
	}
	requested := make([]string, len(names))
	for index, name := range names {
		requested[index] = "requested." + QuoteIdentifier(name)
	}
	s.Text = f.buildResult(fmt.Sprintf("SELECT probe.* FROM unnest(%s) AS requested(%s), LATERAL (%s) probe%s", arrays, QuoteIdentifiers(names), f.buildProbe(requested, pruning), limit))
	return s
}

// buildProbe selects the row or the list of the expressions in key. The LIMIT keeps the planner from making it a join, for which that may read the whole table.
func (f *Family) buildProbe(key []string, pruning string) string {
	rowCount := 1
	if f.IsList() {
		rowCount = f.Settings.GetMaxRows() + 1
	}
	return fmt.Sprint(f.buildHiddenSelect(f.buildKeyCondition(key)+pruning), f.buildKeyOrder("target"), " LIMIT ", rowCount)
}

// hideValues changes key to expressions whose values the planner does not know. To estimate a
// comparison with a known value, it may read the first and last rows of each partition.
func hideValues(key []string) []string {
	for index := range key {
		key[index] = "(SELECT " + key[index] + ")"
	}
	return key
}

// findUnusedName returns a name that starts with prefix, and that none of AllFields has.
func (f *Family) findUnusedName(prefix string) string {
	for slices.Contains(ListNames(f.AllFields), prefix) {
		prefix += "_"
	}
	return prefix
}

// addKeyArrays adds an array parameter for each key column, and returns their placeholders.
func (f *Family) addKeyArrays(s *Statement, keys [][]string) string {
	return joinFormatted(f.GetKeyFields(), ", ", func(fieldIndex int, _ Field) string { return f.addKeyArray(s, keys, fieldIndex) })
}

func (f *Family) addKeyArray(s *Statement, keys [][]string, fieldIndex int) string {
	texts := make([]string, len(keys))
	for index, key := range keys {
		texts[index] = key[fieldIndex]
	}
	return s.addArgument([]byte(FormatArray(texts)), f.Fields[fieldIndex].baseType.ArrayID)
}

// buildHiddenSelect is buildSelect for a condition with equalities. The planner drops a column that equals a constant from
// an ORDER BY, and then accepts an index without it. Here it sees the equalities only in the first branch, after that step.
func (f *Family) buildHiddenSelect(condition string) string {
	names, flag := ListNames(f.AllFields), f.findUnusedName("is_empty")
	return fmt.Sprintf("SELECT %[1]s FROM (SELECT %[1]s%[5]s, false AS %[2]s FROM %[3]s UNION ALL SELECT %[1]s%[5]s, true FROM ONLY %[3]s WHERE false) AS target WHERE target.%[2]s OR %[4]s",
		QuoteIdentifiers(names), flag, f.TableName, f.buildPartitionGuard()+condition+f.buildPredicateClause(flag), f.buildGuardColumn())
}

// buildDescribed selects columns from rowsQuery as "found", and from the table without any row as "described".
// An expression, or a column of a UNION, does not name its table, so a query has the first of the Fields again, as a NULL that does.
func (f *Family) buildDescribed(columns, rowsQuery string) string {
	return fmt.Sprintf("SELECT %s FROM (%s) found LEFT JOIN (SELECT %s FROM ONLY %s WHERE false) described ON false",
		columns, rowsQuery, QuoteIdentifier(f.Fields[0].Name), f.TableName)
}

// BuildDescription returns the query that precedes each read in its transaction. It has AllFields and no row, and locks their definitions.
func (f *Family) BuildDescription() string {
	text := fmt.Sprintf("SELECT %s FROM ONLY %s WHERE false", QuoteIdentifiers(ListNames(f.AllFields)), f.TableName)
	if f.findKeyIndex().ChecksXmin || f.Table.IsPartitioned() {
		// The read's own guard has a later snapshot than its planner, for which an index may have been unusable, or a sub-partition still attached.
		text += f.buildGuardedLimit(1)
	}
	return text
}

// mayFailAttachedIndexesCondition does not know which of m's indexes on the columns of keyIndex is the attached one.
func (m *Member) mayFailAttachedIndexesCondition(keyIndex *Index) bool {
	return slices.ContainsFunc(m.listIndexesLike(keyIndex), func(index Index) bool {
		return slices.Equal(index.Columns, keyIndex.Columns) && (index.ChecksXmin || !slices.Equal(index.Options, keyIndex.Options))
	})
}

// listPartitionIndexConditions returns the conditions that replace buildAttachedIndexesCondition for the partitions of exemptIDs.
func (f *Family) listPartitionIndexConditions() (conditions []string, exemptIDs []uint32) {
	keyIndex := f.findKeyIndex()
	for _, member := range f.Table.Members {
		if member.ID == f.Table.ID || !member.IsPartition || !member.mayFailAttachedIndexesCondition(keyIndex) {
			continue
		}
		exemptIDs = append(exemptIDs, member.ID)
		// Only a partition with partitions may have no such index, and the planner reads those.
		if index := member.findIndexInOrderOf(keyIndex); index != nil {
			conditions = append(conditions, buildUsableIndexCondition(fmt.Sprintf("'%d'", member.ID), index))
		}
	}
	return conditions, exemptIDs
}

// buildAttachedIndexesCondition is true if each partition but those of exemptIDs has the directions of key_index in its attached index,
// which it cannot drop. PostgreSQL requires only the same columns, operator families and collations of that index.
// The condition covers partitions that f does not know. Unlike pg_partition_tree, it locks none.
func (f *Family) buildAttachedIndexesCondition(exemptIDs []uint32) string {
	return fmt.Sprintf("NOT EXISTS (WITH RECURSIVE tree (id) AS (SELECT key_index.indexrelid"+
		" UNION ALL SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = id)) FROM tree)"+
		" SELECT FROM tree WHERE id <> key_index.indexrelid AND (SELECT (indoption <> key_index.indoption OR indcheckxmin) AND indrelid <> ALL ('%s'::oid[]) OR %s"+
		" FROM pg_index WHERE indexrelid = id))", FormatNumbers(exemptIDs), f.buildSubpartitionCheck())
}

// buildGuardedLimit returns a LIMIT that fails, before any row is read, if the planner could not use the key's index, or if one of conditions is false.
func (f *Family) buildGuardedLimit(rowCount int, conditions ...string) string {
	partitionConditions, exemptIDs := f.listPartitionIndexConditions()
	var keyIndexConditions []string
	if f.Table.IsPartitioned() {
		keyIndexConditions = append(keyIndexConditions, f.buildAttachedIndexesCondition(exemptIDs))
	}
	conditions = append(conditions, buildUsableIndexCondition(quoteLiteral(f.TableName)+"::regclass", f.findKeyIndex(), keyIndexConditions...))
	conditions = append(conditions, partitionConditions...)
	return fmt.Sprintf(" LIMIT (SELECT CASE WHEN %s THEN %d ELSE current_setting('%s')::int END)", strings.Join(conditions, " AND "), rowCount, UnboundedReadMessage)
}

// buildUsableIndexCondition takes a negative age for that of a frozen row whose xmin has wrapped around.
// Each of conditions must hold too, for the index's row key_index of pg_index.
func buildUsableIndexCondition(tableID string, index *Index, conditions ...string) string {
	columns := joinFormatted(index.Columns, " AND ", func(columnIndex int, name string) string {
		return fmt.Sprintf("pg_get_indexdef(indexrelid, %d, false) = quote_ident(%s)", columnIndex+1, quoteLiteral(name))
	})
	return fmt.Sprintf("EXISTS (SELECT FROM pg_index key_index WHERE indrelid = %s AND indisvalid AND %s AND %s = %s AND %s"+
		" AND (NOT indcheckxmin OR age(xmin) NOT BETWEEN 0 AND age(pg_snapshot_xmin(pg_current_snapshot())::xid)))", tableID, index.buildPredicateCheck(), indexSignature, quoteLiteral(index.Signature),
		strings.Join(append([]string{columns}, conditions...), " AND "))
}

// BuildPage returns a query for the Fields of the first rowCount rows that follow lastKey, unless that is nil, in the key's index.
// It reads those, and the overhead that CountPageOverhead finds in its plan.
func (f *Family) BuildPage(lastKey []string, rowCount int) Statement {
	s := f.buildPageRows(lastKey, rowCount)
	s.Text = f.buildResult(s.Text) + f.buildKeyOrder("found")
	return s
}

// buildSortKey omits a cast to the column's own type, which would remove a modifier such as that of char(4), and so match no index's order.
func (f *Family) buildSortKey(name, column string) string {
	ordering, typeID := *f.findKeyIndex().Orderings[name], f.Table.findColumn(name).TypeID
	if ordering.hasBuiltInType(f.Table.Types[typeID].Name) && f.Table.Types[typeID].BaseID == 0 {
		ordering.Type = ""
	}
	return ordering.buildSortKey(column)
}

// listOrderedColumns returns the key's columns in the order of its index. That of a list may have further ones.
func (f *Family) listOrderedColumns() []string {
	return f.findKeyIndex().Columns[:len(f.template.Columns)]
}

func (f *Family) buildKeyOrder(alias string) string {
	return " ORDER BY " + joinFormatted(f.listOrderedColumns(), ", ", func(_ int, name string) string {
		return f.buildSortKey(name, alias+"."+QuoteIdentifier(name))
	})
}

func (f *Family) buildPageRows(lastKey []string, rowCount int) (s Statement) {
	order, hasKey := f.buildKeyOrder("target"), "("+QuoteIdentifiers(f.template.Columns)+") IS NOT NULL"
	conditions := []string{"true"}
	if lastKey != nil {
		conditions = f.buildSuccessorConditions(hideValues(f.addKey(&s, lastKey)))
	}
	s.Text = f.buildSelect(hasKey + " AND " + conditions[0])
	if len(conditions) > 1 {
		ranges := joinFormatted(conditions, ") UNION ALL (", func(_ int, condition string) string {
			return fmt.Sprint(f.buildHiddenSelect(hasKey+" AND "+condition), order, " LIMIT ", rowCount)
		})
		s.Text = "SELECT * FROM ((" + ranges + ")) AS target"
	}
	s.Text += order + f.buildGuardedLimit(rowCount, f.buildSamePartitionsCondition())
	return s
}

// buildSuccessorConditions returns the disjoint ranges of the key's index that follow key. A row
// comparison has one operator, so there is a range for each run of columns that share theirs.
func (f *Family) buildSuccessorConditions(key []string) (conditions []string) {
	index, names := f.findKeyIndex(), f.listOrderedColumns()
	var equalities, columns, values []string
	for columnIndex, name := range names {
		ordering, column, value := index.Orderings[name], buildTargetColumn(name), key[slices.Index(f.template.Columns, name)]
		equalities = append(equalities, ordering.buildEquality(column, value))
		columns, values = append(columns, ordering.buildOperand(column)), append(values, ordering.buildOperand(value))
		operator := ordering.getSuccessorOperator()
		if next := columnIndex + 1; next == len(names) || index.Orderings[names[next]].getSuccessorOperator() != operator {
			comparison := fmt.Sprintf("(%s) %s (%s)", strings.Join(columns, ", "), operator, strings.Join(values, ", "))
			conditions = append(conditions, strings.Join(slices.Concat(equalities[:next-len(columns)], []string{comparison}), " AND "))
			columns, values = nil, nil
		}
	}
	return conditions
}
