package mapping

import "fmt"

// CountPartitions returns the number of tables that hold the family's rows.
func (f *Family) CountPartitions() (count int) {
	for _, member := range f.Table.Members {
		if member.Kind == kindOrdinary {
			count++
		}
	}
	return max(count, 1)
}

// BuildSample returns a query for the key fields of at most rowCount random rows. It looks for rows at random addresses,
// in each partition, so its cost does not depend on the table's size. About half of the addresses have none.
//
// Three in four are within one and a half times the rows that the statistics give a block. The
// others can be any that a block may have, so that wrong statistics hide no row.
func (f *Family) BuildSample(rowCount int) string {
	return fmt.Sprintf(`SELECT %s FROM %s WHERE ctid = ANY (ARRAY(
		SELECT format('(%%s,%%s)', floor(random() * block_count)::bigint,
			CASE WHEN block_rows > 0 AND random() < 0.75 THEN 1 + floor(random() * least(1.5 * block_rows, max_rows)) ELSE floor(max_rows ^ random()) END::int)::tid
		FROM (SELECT coalesce(max(pg_relation_size(oid)), 0) / current_setting('block_size')::int AS block_count, max(reltuples / nullif(relpages, 0)) AS block_rows,
			current_setting('block_size')::int / 28 AS max_rows FROM pg_class WHERE oid = ANY ('%s'::oid[]) AND relkind = '%s') sizes, generate_series(1, %d))) LIMIT %d`,
		QuoteIdentifiers(ListNames(f.GetKeyFields())), f.TableName, FormatNumbers(f.Table.ListMemberIDs()), kindOrdinary, max(rowCount/f.CountPartitions(), 1), rowCount)
}
