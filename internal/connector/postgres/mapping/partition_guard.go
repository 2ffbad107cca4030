package mapping

import (
	"fmt"
	"slices"
)

// A read holds a lock on its table, which DETACH CONCURRENTLY awaits, but none on a sub-partitioned parent until it is planned.
// Its plan can thus include a table that was detached meanwhile, whose indexes no guard in the LIMIT sees.

// HasSubpartitions reports whether a partition of t is partitioned. Reads of such a table need the column tableoid.
func (t *Table) HasSubpartitions() bool {
	return slices.ContainsFunc(t.Members, func(member Member) bool { return member.ID != t.ID && member.Kind == kindPartitioned })
}

// buildPartitionGuard returns what precedes a read's conditions on "target". It fails at the first row of a table that is no partition by now.
// The server evaluates a scan's cheapest filter first, and of equal ones the earliest. A subscript costs nothing, unlike any operator or function.
func (f *Family) buildPartitionGuard() string {
	if !f.Table.HasSubpartitions() {
		return ""
	}
	return fmt.Sprintf("CASE WHEN (WITH RECURSIVE tree (id) AS (SELECT %s::regclass::oid UNION ALL SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = id)) FROM tree)"+
		" SELECT jsonb_object_agg(id::int4, true) FROM tree)[target.tableoid::int4] IS NULL THEN (SELECT current_setting('%s')::boolean) ELSE true END AND ",
		quoteLiteral(f.TableName), UnboundedReadMessage)
}

// buildGuardColumn returns what a subquery named "target" appends to its columns for buildPartitionGuard.
func (f *Family) buildGuardColumn() string {
	if f.Table.HasSubpartitions() {
		return ", tableoid"
	}
	return ""
}

// buildSubpartitionCheck is part of a condition on an attached index's row of pg_index. It is true for a sub-partitioned parent, which has no file, if the read has no buildPartitionGuard.
func (f *Family) buildSubpartitionCheck() string {
	if f.Table.HasSubpartitions() {
		return "false"
	}
	return "pg_relation_filenode(indrelid) IS NULL"
}
