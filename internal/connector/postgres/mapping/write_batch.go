package mapping

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// A batch applies many SETs in one transaction, and orders only those of one row. BatchRules admits
// only writes for which that has the results of their own order. See journal/decisions/postgres-write-batches.md.

const (
	typeTextArray = 1009
	// firstUserObjectID is above the OID of each built-in type.
	firstUserObjectID = 16384
	// maxBatchedMembers bounds the partitions of a batch's table, each of which a statement opens.
	maxBatchedMembers = 64
)

// batchRulesFormat takes the IDs of a table's members, and its own. The languages 12 and 13 are internal and C.
// The dependencies of an index are the columns of its expressions and predicate.
// Above read committed, the snapshot could precede DDL for whose lock the transaction has waited.
const batchRulesFormat = `pg_catalog.json_build_object(
'isAllowed', pg_catalog.current_setting('transaction_isolation') = 'read committed'
	AND NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = ANY (%[1]s) AND NOT tgisinternal)
	AND NOT EXISTS (SELECT FROM pg_catalog.pg_rewrite WHERE ev_class = ANY (%[1]s))
	AND NOT EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhparent = ANY (%[1]s) AND NOT inhrelid = ANY (%[1]s)),
'constrainedNames', ARRAY(SELECT DISTINCT attname FROM pg_catalog.pg_attribute WHERE attrelid = ANY (%[1]s) AND (
	EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE conrelid = attrelid AND contype = 'f' AND attnum = ANY (conkey))
	OR EXISTS (SELECT FROM pg_catalog.pg_index WHERE indrelid = attrelid AND (indisunique OR indisexclusion) AND (attnum = ANY (indkey) OR EXISTS (
		SELECT FROM pg_catalog.pg_depend WHERE classid = 'pg_catalog.pg_class'::pg_catalog.regclass AND objid = indexrelid AND refobjid = attrelid AND refobjsubid = attnum)))
	) ORDER BY 1),
'hasStatefulDefault', EXISTS (SELECT FROM (SELECT tableoid, oid FROM pg_catalog.pg_attrdef WHERE adrelid = '%[2]d'
	UNION ALL SELECT 'pg_catalog.pg_type'::pg_catalog.regclass::pg_catalog.oid, atttypid FROM pg_catalog.pg_attribute WHERE attrelid = '%[2]d') AS source (class_id, id)
	WHERE EXISTS (SELECT FROM pg_catalog.pg_depend WHERE classid = class_id AND objid = id AND (refclassid = 'pg_catalog.pg_operator'::pg_catalog.regclass
		OR (SELECT NOT provolatile = 'i' AND NOT prolang = ANY ('{12,13}') FROM pg_catalog.pg_proc WHERE oid = refobjid AND tableoid = refclassid)) OFFSET 0)),
'lockCount', (WITH locked (id) AS (SELECT pg_catalog.unnest(%[1]s) UNION SELECT confrelid FROM pg_catalog.pg_constraint WHERE conrelid = ANY (%[1]s) AND contype = 'f')
	SELECT pg_catalog.count(*) FROM (SELECT FROM locked UNION ALL SELECT FROM locked, pg_catalog.pg_index WHERE indrelid = id) AS relations),
'referencedIDs', ARRAY(SELECT DISTINCT confrelid::bigint FROM pg_catalog.pg_constraint WHERE conrelid = ANY (%[1]s) AND contype = 'f' ORDER BY 1))`

// BatchRules says which writes to a table commute with those of other rows.
type BatchRules struct {
	// IsAllowed is false if a write could run a trigger or rule, which may depend on any other row and on its transaction.
	IsAllowed bool
	// ConstrainedNames lists the columns of unique indexes, exclusion constraints and foreign keys. A batch changes none in an existing row.
	ConstrainedNames []string
	// HasStatefulDefault is set if the default of a column or its domain uses a user's operator, or a user's function that may read or change other rows. A batch then inserts none.
	HasStatefulDefault bool
	// LockCount is the most relations that a batch locks for the table: its partitions, those that its foreign keys reference, and their indexes.
	LockCount int
	// ReferencedIDs lists the tables of the foreign keys. Whether an insert succeeds depends on their earlier inserts.
	ReferencedIDs []uint32
	// Text is the result of BuildBatchRulesQuery from which these are.
	Text string `json:"-"`
}

// BuildBatchRulesQuery returns a query for ParseBatchRules. It takes no lock on the table, and is independent of search_path.
func (f *Family) BuildBatchRulesQuery() string {
	return "SELECT " + fmt.Sprintf(strings.ReplaceAll(batchRulesFormat, " = ", " OPERATOR(pg_catalog.=) "), quoteLiteral(FormatNumbers(f.Table.ListMemberIDs()))+"::pg_catalog.oid[]", f.Table.ID)
}

// ParseBatchRules returns the rules of the family's table.
func (f *Family) ParseBatchRules(text string) (*BatchRules, error) {
	rules := &BatchRules{Text: text}
	err := json.Unmarshal([]byte(text), rules)
	isGenerated := func(name string) bool {
		column := f.Table.findColumn(name)
		return column == nil || column.Generation != ""
	}
	if slices.ContainsFunc(rules.ConstrainedNames, isGenerated) || len(f.Table.Members) > maxBatchedMembers {
		rules.IsAllowed = false // A generated column can depend on any other.
	}
	return rules, err
}

// IsReferencing reports whether a foreign key leads to the table of other.
func (r *BatchRules) IsReferencing(other *Family) bool {
	return slices.ContainsFunc(r.ReferencedIDs, func(id uint32) bool { return other.Table.FindMember(id) != nil })
}

// HasSameKeyColumns reports whether equal key arguments of f and other, which have one table, select the same row, and others different ones.
func (f *Family) HasSameKeyColumns(other *Family) bool {
	return slices.Equal(f.template.Columns, other.template.Columns)
}

// CanBatch reports whether BuildBatchStatement takes the shape of write.
func (f *Family) CanBatch(write *RowWrite) bool {
	return !write.isDelete && !write.isConditional && !slices.ContainsFunc(slices.Concat(f.GetKeyFields(), write.fields), func(field Field) bool {
		return field.baseType.ID >= firstUserObjectID && !field.baseType.hasPlainArray()
	})
}

// hasPlainArray is false for an array type, which has no array of its own, and for box, whose delimiter is not the comma.
func (t *Type) hasPlainArray() bool { return t.ArrayID != 0 && t.Delimiter == "," }

// BuildBatchStatement returns a statement for writes with the shape of write and distinct rows. Each parameter is an array of one of their Arguments.
//
// Its first column is the 1-based index of each write that it has applied. It omits one that would change a constrained column,
// whose row another transaction deletes, or that has no row and may not insert one.
func (f *Family) BuildBatchStatement(write *RowWrite, rules *BatchRules, mayInsert bool) (s Statement) {
	var arrays []string
	addArgument := func(typeID uint32) string {
		column := fmt.Sprint("lodestar_argument", len(arrays)+1) // An index's predicate has unqualified names.
		element, arrayID, cast := f.Table.Types[typeID], uint32(typeTextArray), ""
		if element != nil && element.hasPlainArray() {
			arrayID = element.ArrayID
		} else if element != nil {
			cast = "::pg_catalog." + QuoteIdentifier(element.Name)
		}
		arrays = append(arrays, "pg_catalog.unnest("+s.addArgument(nil, arrayID)+") AS "+column)
		return "requested." + column + cast
	}
	var key []string
	for _, field := range f.GetKeyFields() {
		key = append(key, addArgument(field.baseType.ID))
	}
	condition := f.buildRowCondition(key)
	values, assignments, conditions := f.buildAssignments(write.fields, condition, addArgument)
	for index, field := range write.fields {
		if slices.Contains(rules.ConstrainedNames, field.Name) {
			// Not every type has an equality. A row's text also tells NULL from an empty value.
			conditions = append(conditions, fmt.Sprintf(`pg_catalog.concat(ROW(%s)) COLLATE pg_catalog."C" OPERATOR(pg_catalog.=) pg_catalog.concat(ROW(%s))`, buildTargetColumn(field.Name), values[index]))
		}
	}
	requested := fmt.Sprintf("(SELECT %s, pg_catalog.generate_series(1, pg_catalog.cardinality($1)) AS lodestar_number", strings.Join(arrays, ", "))
	update := fmt.Sprintf("UPDATE %s AS target SET %s FROM %s) requested WHERE %s RETURNING requested.lodestar_number, %s",
		f.TableName, assignments, requested, strings.Join(conditions, " AND "), f.buildFilterCheck())
	if s.Text = update; mayInsert && !rules.HasStatefulDefault && f.canInsert(write.fields) {
		s.Text = fmt.Sprintf(`WITH updated AS (%s), missing AS (
	SELECT * FROM %s WHERE (SELECT pg_catalog.count(*) FROM updated) OPERATOR(pg_catalog.<) pg_catalog.cardinality($1)) requested
	WHERE NOT EXISTS (SELECT FROM %s AS target WHERE %s OFFSET 0)
), inserted AS (INSERT INTO %[3]s AS target (%[5]s, %s) SELECT %s FROM missing AS requested RETURNING %s)
SELECT lodestar_number FROM updated UNION ALL SELECT lodestar_number FROM missing`,
			update, requested, f.TableName, condition, QuoteIdentifiers(f.template.Columns), QuoteIdentifiers(ListNames(write.fields)), strings.Join(slices.Concat(key, values), ", "),
			f.buildFilterCheck())
	}
	return s
}

// AppendElement appends an argument, which is nil for NULL, to the text of an array that lacks its closing brace.
func AppendElement(array, argument []byte) []byte {
	if len(array) == 0 {
		array = append(array, '{')
	} else {
		array = append(array, ',')
	}
	if argument == nil {
		return append(array, "NULL"...)
	}
	array = append(array, '"')
	for _, octet := range argument {
		if octet == '"' || octet == '\\' {
			array = append(array, '\\')
		}
		array = append(array, octet)
	}
	return append(array, '"')
}
