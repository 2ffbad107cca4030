package mapping

import (
	"fmt"
	"strings"
)

// The planner locks each partition that it cannot rule out by constants. While some are locked,
// the origin asks which keys belong to the others, and looks those up with BuildUnlockedLookup.

// BuildUnlockedCondition returns a query for one value: a condition on the table's columns, which is true for the
// rows of each partition that can be read now. It is NULL if there is none. The query waits for no existing lock.
func (f *Family) BuildUnlockedCondition() string {
	return fmt.Sprintf(`WITH RECURSIVE locked (id) AS MATERIALIZED (
	SELECT coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = relation), relation) FROM pg_locks
	WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
), tree (id) AS (
	SELECT '%d'::oid WHERE '%[1]d' NOT IN (TABLE locked)
	UNION ALL SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = tree.id AND inhrelid NOT IN (TABLE locked))) FROM tree
) SELECT string_agg('(' || coalesce(pg_get_partition_constraintdef(id), 'true') || ')', ' OR ') FROM tree WHERE (SELECT relkind FROM pg_class WHERE oid = id) = 'r'`, f.Table.ID)
}

// BuildKeyRouting returns a query for the index of each of keys that satisfies a result of BuildUnlockedCondition. It reads no row.
// It fails if the partitions depend on another column than the key's. Its first branch gives the columns their collations.
func (f *Family) BuildKeyRouting(keys [][]string, condition string) (s Statement) {
	names, index := QuoteIdentifiers(f.template.Columns), QuoteIdentifier(f.findUnusedName("key_index"))
	s.Text = fmt.Sprintf("SELECT %[1]s - 1 FROM (SELECT %[2]s, 0 AS %[1]s FROM ONLY %[3]s WHERE false UNION ALL SELECT * FROM unnest(%[4]s) WITH ORDINALITY) requested WHERE %[5]s",
		index, names, f.TableName, f.addKeyArrays(&s, keys), condition)
	return s
}

// BuildUnlockedLookup is BuildPrunedLookup, but locks no sub-partition that only a combination of several keys selects. Its planning takes longer for each key.
func (f *Family) BuildUnlockedLookup(keys [][]string, rowCount int) (s Statement) {
	if !f.Table.HasSubpartitions() {
		return f.BuildPrunedLookup(keys, rowCount)
	}
	branches := make([]string, len(keys))
	for index, texts := range keys {
		key := hideValues(f.addKey(&s, texts))
		probe := f.buildProbe(key, f.buildPruningClause(&s, keys[index:index+1]))
		if branches[index] = probe; f.IsList() {
			branches[index] = fmt.Sprintf("SELECT %s FROM (SELECT) requested LEFT JOIN (%s) probe ON true", f.buildListColumns(key), probe)
		}
	}
	limit := f.buildGuardedLimit(len(keys))
	if f.IsList() {
		limit = f.buildGuardedLimit(rowCount, f.buildMemberCountCondition())
	}
	s.Text = f.buildResult("SELECT * FROM ((" + strings.Join(branches, ") UNION ALL (") + ")) branches" + limit)
	return s
}
