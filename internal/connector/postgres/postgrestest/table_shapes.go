package postgrestest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// TableShape is a table for which the planner could read more rows than a query returns. Its columns are id, site, sku, size and quantity.
type TableShape struct {
	Name       string
	KeyColumns []string
	// Where, unless empty, is the filter of the table's family.
	Where string
	// partitioning follows the columns, indexes precedes the rows, and afterRows follows them. In each, @ stands for Name.
	partitioning, indexes, afterRows string
}

// TableShapes has no two equal names.
var TableShapes = []TableShape{
	{Name: "plain", KeyColumns: []string{"id"}, afterRows: "ANALYZE @"},
	{Name: "unanalyzed", KeyColumns: []string{"site", "id"}},
	{Name: "tiny", KeyColumns: []string{"id"}, afterRows: "DELETE FROM @ WHERE id > 5; ANALYZE @"},
	{
		Name: "stale", KeyColumns: []string{"site", "sku", "size"},
		indexes: "CREATE INDEX ON @ (site); CREATE INDEX ON @ (size); INSERT INTO @ VALUES (0, 0, '', 0, 0); ANALYZE @",
	},
	{Name: "dead", KeyColumns: []string{"id"}, indexes: "CREATE INDEX ON @ (quantity)", afterRows: "ANALYZE @; UPDATE @ SET quantity = id + 1; DELETE FROM @ WHERE id % 3 = 0"},
	{
		Name: "competing", KeyColumns: []string{"site", "sku", "size"},
		indexes:   "CREATE INDEX ON @ (site, size); CREATE INDEX ON @ (size, site); CREATE INDEX ON @ USING hash (site); CREATE INDEX ON @ USING brin (sku)",
		afterRows: "UPDATE @ SET site = id, size = id, sku = repeat(md5(sku), 20) WHERE id > 20; UPDATE @ SET site = 1, size = 1 WHERE id <= 20; ANALYZE @",
	},
	{
		Name: "partial", KeyColumns: []string{"id"},
		indexes: "CREATE INDEX ON @ (site) INCLUDE (id, quantity) WHERE id > 0; ANALYZE @",
	},
	{
		Name: "wide", KeyColumns: []string{"size", "id", "sku", "site"},
		indexes: "CREATE INDEX ON @ (size, site); CREATE INDEX ON @ (size, sku, site)", afterRows: "ANALYZE @",
	},
	{
		Name: "mixed", KeyColumns: []string{"site", "sku", "size"},
		indexes:   `CREATE UNIQUE INDEX ON @ (site DESC, size, sku COLLATE "POSIX" DESC); CREATE INDEX ON @ (size, sku COLLATE "POSIX" DESC); CREATE INDEX ON @ (sku COLLATE "POSIX" DESC)`,
		afterRows: "ANALYZE @",
	},
	{
		Name: "nullable", KeyColumns: []string{"site", "sku"}, indexes: "CREATE UNIQUE INDEX ON @ (site, sku text_pattern_ops NULLS FIRST)",
		afterRows: "INSERT INTO @ SELECT id, site, NULL, size, 0 FROM @; ANALYZE @",
	},
	{Name: "hashed", KeyColumns: []string{"id"}, partitioning: buildHashPartitions("@", "id", 64), afterRows: "ANALYZE @"},
	{Name: "hashed_last", KeyColumns: []string{"site", "sku", "id"}, partitioning: buildHashPartitions("@", "id", 16), indexes: "CREATE INDEX ON @ (site, id)", afterRows: "ANALYZE @"},
	{
		Name: "hashed_mixed", KeyColumns: []string{"site", "id"}, partitioning: buildHashPartitions("@", "id", 8),
		indexes: "CREATE UNIQUE INDEX ON @ (site, id DESC); CREATE INDEX ON @ (id)", afterRows: "ANALYZE @",
	},
	{Name: "ranged", KeyColumns: []string{"id"}, partitioning: buildRangePartitions("(MAXVALUE)"), afterRows: "ANALYZE @"},
	{Name: "defaulted", KeyColumns: []string{"id"}, partitioning: buildRangePartitions("(250)") + "; CREATE TABLE @_rest PARTITION OF @ DEFAULT", afterRows: "ANALYZE @"},
	{
		Name: "ranged_hashed", KeyColumns: []string{"id", "site"}, afterRows: "ANALYZE @",
		partitioning: "PARTITION BY RANGE (id); CREATE TABLE @_a PARTITION OF @ FOR VALUES FROM (0) TO (100) " + buildHashPartitions("@_a", "id", 8) +
			"; CREATE TABLE @_b PARTITION OF @ FOR VALUES FROM (100) TO (MAXVALUE) " + buildHashPartitions("@_b", "id", 4),
	},
	{
		Name: "nested", KeyColumns: []string{"id", "site"}, afterRows: "ANALYZE @",
		partitioning: "PARTITION BY LIST (site); CREATE TABLE @_a PARTITION OF @ FOR VALUES IN (0, 2) " + buildHashPartitions("@_a", "id", 8) +
			"; CREATE TABLE @_b PARTITION OF @ FOR VALUES IN (1); CREATE TABLE @_c PARTITION OF @ DEFAULT " + buildHashPartitions("@_c", "site", 4),
	},
}

// deletedRows gives each key three further rows, with a NULL size, of which the statistics know nothing.
const deletedRows = "ANALYZE @; INSERT INTO @ SELECT id, site, sku, NULL, 0 FROM @, generate_series(1, 3)"

// AllTableShapes continues TableShapes with tables whose families have filters. Each partial index has a competitor with all rows.
var AllTableShapes = slices.Concat(TableShapes, []TableShape{
	{Name: "filtered", KeyColumns: []string{"id"}, Where: "site = 3 AND quantity > 100", indexes: "CREATE INDEX ON @ (id) WHERE site = 3; CREATE INDEX ON @ (site, id)", afterRows: "ANALYZE @"},
	{
		Name: "soft_deleted", KeyColumns: []string{"sku"}, Where: "size IS NOT NULL AND site < 3",
		indexes: "CREATE INDEX ON @ (sku); CREATE UNIQUE INDEX ON @ (sku) INCLUDE (id, site, quantity) WITH (fillfactor = 10) WHERE size IS NOT NULL", afterRows: deletedRows,
	},
	{
		Name: "soft_deleted_hashed", KeyColumns: []string{"site", "id"}, Where: "size IN (0, 1)", partitioning: buildHashPartitions("@", "id", 4),
		indexes: "CREATE INDEX ON @ (site, id DESC) INCLUDE (size, quantity); CREATE UNIQUE INDEX ON @ (site, id DESC) WHERE size IN (0, 1)", afterRows: deletedRows,
	},
})

func buildHashPartitions(table, column string, count int) string {
	text := "PARTITION BY HASH (" + column + ")"
	for index := range count {
		text += fmt.Sprintf("; CREATE TABLE %s_%d PARTITION OF %[1]s FOR VALUES WITH (modulus %[3]d, remainder %[2]d)", table, index, count)
	}
	return text
}

func buildRangePartitions(end string) string {
	text := "PARTITION BY RANGE (id)"
	for start := 0; start < 200; start += 10 {
		text += fmt.Sprintf("; CREATE TABLE @_%d PARTITION OF @ FOR VALUES FROM (%[1]d) TO (%d)", start, start+10)
	}
	return text + "; CREATE TABLE @_200 PARTITION OF @ FOR VALUES FROM (200) TO " + end
}

// BuildSchema returns the statements that create the table with about rowCount rows. Autovacuum should be off, or it changes the statistics.
func (s *TableShape) BuildSchema(rowCount int) string {
	key := "ALTER TABLE @ ADD PRIMARY KEY (" + strings.Join(s.KeyColumns, ", ") + ")"
	if strings.Contains(s.indexes, "UNIQUE") {
		key = `DO 'DECLARE member regclass; BEGIN FOR member IN SELECT ''@''::regclass UNION SELECT relid FROM pg_partition_tree(''@'') LOOP
			EXECUTE format(''ALTER TABLE %s REPLICA IDENTITY FULL'', member); END LOOP; END'`
	}
	return strings.ReplaceAll(strings.Join([]string{
		"CREATE TABLE @ (id int, site int, sku text, size int, quantity int) " + s.partitioning, key, s.indexes,
		fmt.Sprintf("INSERT INTO @ SELECT id, id %% 7, id, id %% 2, id FROM generate_series(1, %d) id", rowCount), s.afterRows, "",
	}, ";"), "@", s.Name)
}

// GetKeyTemplate returns the keys setting of the table's family.
func (s *TableShape) GetKeyTemplate() string {
	return s.Name + ":<" + strings.Join(s.KeyColumns, ">:<") + ">"
}

// BuildContentQuery returns a query for a JSON object from each key to its value, which is the text of quantity.
func (s *TableShape) BuildContentQuery() string {
	columns := strings.Join(s.KeyColumns, ", ")
	return fmt.Sprintf("SELECT json_object_agg(concat_ws(':', '%[1]s', %[2]s), quantity::text) FROM %[1]s WHERE (%[2]s) IS NOT NULL AND (%s)", s.Name, columns, cmp.Or(s.Where, "true"))
}

// HasDeadRows reports whether the table's indexes have entries of rows that no query sees.
func (s *TableShape) HasDeadRows() bool {
	return strings.Contains(s.afterRows, "UPDATE") || strings.Contains(s.afterRows, "DELETE")
}
