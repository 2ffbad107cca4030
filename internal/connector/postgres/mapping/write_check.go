package mapping

import (
	"fmt"
	"slices"
	"strings"
)

// Rollback is a reason for which a write's own statement fails its transaction. The server
// must decide that, because the commit is sent before any result has been read.
type Rollback string

// The reasons for a Rollback.
const (
	RollbackChangedDefinition Rollback = "the definition of the table has changed"
	RollbackChangedIdentity   Rollback = "the value would change a column that is GENERATED ALWAYS AS IDENTITY"
	RollbackConcurrentDelete  Rollback = "another transaction has deleted or replaced the row"
	RollbackConcurrentInsert  Rollback = "another transaction has inserted the key"
	RollbackEquatedKey        Rollback = "a unique index equates the key with that of another row"
	RollbackExcludedRow       Rollback = "a row that does not match where has the key"
	RollbackLeftFilter        Rollback = "the written row would not match where"
	RollbackExpired           Rollback = "the write has waited past its request timeout"
	RollbackMissingRow        Rollback = "no row has the key"
)

const (
	rollbackPrefix      = "lodestar rolls back a write: "
	codeUndefinedObject = "42704"
)

// buildExpression returns a boolean expression that fails with r in its message. SQL has no function for that, so it reads an unknown setting.
func (r Rollback) buildExpression() string {
	return "pg_catalog.current_setting(" + quoteLiteral(rollbackPrefix+string(r)) + ") IS NULL"
}

// ClockExpression is the server's time in microseconds. It is independent of search_path.
const ClockExpression = "(EXTRACT(epoch FROM pg_catalog.clock_timestamp()) OPERATOR(pg_catalog.*) 1000000)::bigint"

// BuildDeadlineCheck returns an expression that fails once ClockExpression has reached the text parameter deadline, unless that is NULL.
func BuildDeadlineCheck(deadline string) string {
	return "CASE WHEN " + ClockExpression + " OPERATOR(pg_catalog.>=) " + deadline + "::bigint THEN " + RollbackExpired.buildExpression() + " END"
}

// FindRollback returns the Rollback that caused the server's error with the SQLSTATE code and message, or an empty one.
func FindRollback(code, message string) Rollback {
	for _, rollback := range []Rollback{
		RollbackChangedDefinition, RollbackChangedIdentity, RollbackConcurrentDelete, RollbackConcurrentInsert, RollbackEquatedKey, RollbackExpired, RollbackMissingRow,
		RollbackExcludedRow, RollbackLeftFilter,
	} {
		if code == codeUndefinedObject && strings.Contains(message, rollbackPrefix+string(rollback)) {
			return rollback
		}
	}
	return ""
}

// currentRowCondition is false for a catalog row that a committed transaction has replaced. Above
// read committed, the snapshot can precede DDL for whose lock the transaction has waited.
const currentRowCondition = `CASE WHEN xmax = '0' OR pg_catalog.current_setting('transaction_isolation') = 'read committed' THEN true
	ELSE NOT 'committed' = ANY (` + hiddenStatusesQuery + `) END`

// definitionFormat takes the table's OID and name, the ID of the key's index, and the numbers and descriptions of the mapped columns.
const definitionFormat = `pg_catalog.to_regclass(%[2]s)::pg_catalog.oid = '%[1]d'
AND EXISTS (SELECT FROM pg_catalog.pg_class examined WHERE oid = '%[1]d' AND NOT relrowsecurity AND ` + currentRowCondition + `
	AND (relkind = 'p' OR NOT relhassubclass OR NOT EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhparent = '%[1]d')))
AND (EXISTS (SELECT FROM pg_catalog.pg_constraint examined WHERE oid = '%[3]d' AND ` + currentRowCondition + `) OR pg_catalog.pg_table_is_visible('%[3]d') IS NOT NULL)
AND ARRAY(SELECT pg_catalog.concat_ws(' ', attnum, atttypid, atttypmod, attname) FROM pg_catalog.pg_attribute examined
	WHERE attrelid = '%[1]d' AND attnum = ANY ('%[4]s') AND ` + currentRowCondition + `) OPERATOR(pg_catalog.@>) %[5]s`

// coverageFormat continues definitionFormat, with the count of mapped columns and whether the table has no other stored one.
const coverageFormat = `
AND ((SELECT pg_catalog.count(*) FROM pg_catalog.pg_attribute
	WHERE attrelid = '%[1]d' AND attnum OPERATOR(pg_catalog.>) 0 AND NOT attisdropped AND attgenerated = '') = %[6]d) = %[7]t`

// buildDefinitionCondition is true if the table has every property from which the statements of write were built. The
// transaction holds the table's lock by then. Unlike a Stamp, it passes after harmless DDL, and does not visit each partition.
func (f *Family) buildDefinitionCondition(write *RowWrite) string {
	format := definitionFormat
	if write.isDelete && !f.isJSON() {
		format += coverageFormat
	}
	if !write.isDelete && f.canInsert(write.fields) && !f.Table.HasStatementActions {
		format += "\nAND NOT " + strings.ReplaceAll(hasStatementActions, "root.id", "'%[1]d'")
	}
	numbers, columns := make([]uint32, len(f.AllFields)), make([]string, len(f.AllFields))
	for index, field := range f.AllFields {
		numbers[index], columns[index] = uint32(field.Number), fmt.Sprintf("%d %d %d %s", field.Number, field.TypeID, field.Modifier, field.Name)
	}
	return fmt.Sprintf(strings.ReplaceAll(format, " = ", " OPERATOR(pg_catalog.=) "),
		f.Table.ID, quoteLiteral(f.TableName), f.findKeyIndex().ID, FormatNumbers(numbers), quoteLiteral(FormatArray(columns)), len(f.Fields), f.coversRow)
}

// IsDuplicateOfKey reports whether a violation of the named unique index shows that a row with exactly the inserted key exists.
func (f *Family) IsDuplicateOfKey(indexName string) bool {
	if f.filter != nil {
		return false // The row may be outside it.
	}
	for _, index := range f.Table.FindMember(f.Table.ID).Indexes {
		for _, field := range f.GetKeyFields() {
			if ordering := index.Orderings[field.Name]; ordering != nil && !ordering.isExact(field.baseType) {
				return false
			}
		}
	}
	return slices.ContainsFunc(f.Table.Members, func(member Member) bool {
		return slices.ContainsFunc(member.Indexes, func(index Index) bool {
			return (index.Name == indexName || index.Name == QuoteIdentifier(indexName)) && containsAll(index.Columns, f.template.Columns)
		})
	})
}
