package mapping

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin"
)

// RowWrite is a write that its mapping allows.
type RowWrite struct {
	// Arguments holds the text of each key column, and then that of each of fields. A field
	// with a lossy output has a second one: the output for which its stored value is kept, or nil.
	Arguments               [][]byte
	fields                  []Field
	isDelete, isConditional bool
}

// GetShape returns equal strings for the writes of one family that have equal WriteStatements.
func (w *RowWrite) GetShape() string {
	shape := strconv.AppendBool(strconv.AppendBool(nil, w.isDelete), w.isConditional)
	for _, field := range w.fields {
		shape = binary.BigEndian.AppendUint16(shape, field.Number)
	}
	return string(shape)
}

// WriteStatements apply one write. They run with the role's search_path, which
// triggers may need, so they qualify each function and operator.
type WriteStatements struct {
	// Existence is an expression that is true if the key has a value. It takes the arguments of the key columns.
	// It locks the row. Without one, a SET fails unless Change can insert one, and a delete's Change affects no row.
	Existence Statement
	// NoEffect is an expression for a delete, to be evaluated after Existence. It is true if Change will affect no row, and run no trigger or rule.
	NoEffect string
	// Change takes all arguments, and returns or affects a row only if it wrote one.
	Change Statement
	// Undeleted has a Text only for a delete. It takes the arguments of the key columns, and returns a row if the key still has a value.
	Undeleted Statement
	// Check takes the arguments of the key columns. It fails if the table does not have the definition that Change assumed.
	Check Statement
	// Probe and Insert have a Text only if one statement cannot both update and insert, because it would run the actions of both.
	// Probe takes the arguments of the key columns, and locks and returns the row. Without one, Insert replaces Change.
	//
	// A conditional write always has a Probe, for ParseProbedRow, and an Insert if it can insert. BeforeProbe and AfterProbe
	// surround its Probe. AfterProbe takes the arguments of the key columns, and returns first whether its snapshot has the row.
	Probe, Insert, BeforeProbe, AfterProbe Statement
}

// ParseWrite returns an error if the mapping forbids write, or if its key or value fits no row.
func (f *Family) ParseWrite(write *origin.Write) (*RowWrite, error) {
	switch writes := f.Settings.GetWrites(); {
	case f.IsList():
		return nil, fmt.Errorf("family %q is a list, which is read-only: it follows the rows of %s, so insert or delete one of those", f.Settings.GetFamily(), f.TableName)
	case write.IsDelete && writes != config.WritesAll:
		return nil, fmt.Errorf(`DEL is not allowed for family %q: it would change %s, and needs the line writes = "all" in its [[origin.postgres.tables]]; `+
			"a change in SQL needs no DEL", f.Settings.GetFamily(), f.TableName)
	case writes == config.WritesNone:
		return nil, fmt.Errorf(`family %q is read-only: SET needs the line writes = "update" or writes = "all" in its [[origin.postgres.tables]]`, f.Settings.GetFamily())
	}
	keyTexts, err := f.ParseKey(write.Key)
	if err != nil {
		return nil, err
	}
	parsed := &RowWrite{isDelete: write.IsDelete, isConditional: write.Condition != nil}
	for _, text := range keyTexts {
		parsed.Arguments = append(parsed.Arguments, append([]byte{}, text...))
	}
	if write.IsDelete {
		return parsed, nil
	}
	fields, texts, err := f.parseValue(keyTexts, write.Value)
	parsed.fields, parsed.Arguments = fields, append(parsed.Arguments, texts...)
	return parsed, err
}

// BuildWriteStatements returns the statements for any write with the shape of write. Their Arguments are meaningless.
func (f *Family) BuildWriteStatements(write *RowWrite) *WriteStatements {
	s, keyTexts := new(WriteStatements), make([]string, len(f.GetKeyFields()))
	key := f.addKey(&s.Existence, keyTexts)
	f.addKey(&s.Change, keyTexts)
	f.addKey(&s.Check, keyTexts)
	if write.isDelete {
		f.addDeleteStatements(s, key)
	} else {
		withoutRow := "false"
		if !f.canInsert(write.fields) {
			withoutRow = RollbackMissingRow.buildExpression()
		}
		// The lock skips a row that was deleted after the snapshot, which does not show any row that has replaced it.
		s.Existence.Text = fmt.Sprintf("COALESCE((SELECT %s %s FOR NO KEY UPDATE), CASE WHEN EXISTS (SELECT %[2]s) THEN %s ELSE %s END)",
			f.buildValueCondition(key), "FROM "+f.TableName+" AS target WHERE "+f.buildRowCondition(key), RollbackConcurrentDelete.buildExpression(), withoutRow)
		f.addSetStatements(s, key, write)
	}
	if write.isConditional {
		f.addConditionStatements(s, key, write.isDelete)
	}
	s.Check.Text = fmt.Sprintf("SELECT WHERE (SELECT CASE WHEN %s THEN false ELSE %s END)",
		f.buildDefinitionCondition(write), RollbackChangedDefinition.buildExpression())
	return s
}

func (f *Family) canInsert(fields []Field) bool {
	return f.Settings.GetWrites() == config.WritesAll && !slices.ContainsFunc(slices.Concat(f.GetKeyFields(), fields), func(field Field) bool { return field.IsAlwaysIdentity })
}

// ExplainUnwrittenKey says why a SET ended in RollbackMissingRow.
func (f *Family) ExplainUnwrittenKey() string {
	text := f.TableName + " has no row with this key"
	if f.filter != nil {
		text += " that matches where"
	}
	if f.Settings.GetWrites() != config.WritesAll {
		return text + `, and an insert needs the line writes = "all" in its [[origin.postgres.tables]]`
	}
	return text + ", and an insert cannot set a column that is GENERATED ALWAYS AS IDENTITY"
}

// buildValueCondition selects the row of the key, if the key has a value.
func (f *Family) buildValueCondition(key []string) string {
	if f.isJSON() {
		return f.buildRowCondition(key)
	}
	// IS NOT NULL would be false for a composite value with a NULL field.
	return f.buildRowCondition(key) + " AND " + QuoteIdentifier(f.Settings.ValueColumn) + " IS DISTINCT FROM NULL"
}

// Each statement can have its own snapshot, so a delete keeps the result of its first one in a setting of its transaction.
const (
	recordMissingRow = "pg_catalog.set_config('lodestar.is_row_missing', 'on', true) IS NULL"
	isRowMissing     = "(pg_catalog.current_setting('lodestar.is_row_missing', true) OPERATOR(pg_catalog.=) 'on') IS TRUE"
)

func (f *Family) deletesRow() bool { return f.coversRow || f.isJSON() }

// addDeleteStatements keeps the row if the key can be absent without destroying its other columns.
func (f *Family) addDeleteStatements(s *WriteStatements, key []string) {
	target, hasValue := f.TableName+" AS target", f.buildValueCondition(key)
	change, condition, lockMode := "UPDATE "+target+" SET "+QuoteIdentifier(f.Settings.ValueColumn)+" = NULL", hasValue, "NO KEY UPDATE"
	if f.deletesRow() {
		change, condition, lockMode = "DELETE FROM "+target, f.buildRowCondition(key), "UPDATE"
	}
	s.Existence.Text = fmt.Sprintf("COALESCE((SELECT %s FROM %s WHERE %s FOR %s), %s)", hasValue, target, condition, lockMode, recordMissingRow)
	s.NoEffect = isRowMissing + strings.ReplaceAll(" AND NOT "+hasStatementActions+" AND NOT "+hasDeleteStatementTrigger, "root.id", fmt.Sprintf("'%d'", f.Table.ID))
	s.Change.Text = fmt.Sprintf("%s WHERE %s AND NOT %s", change, condition, isRowMissing)
	s.Undeleted = Statement{Text: fmt.Sprintf("SELECT FROM %s WHERE %s", target, hasValue), Types: s.Check.Types}
}

// addSetStatements inserts only if there is no row: an insert runs defaults and triggers, and checks NOT NULL, even if it then
// conflicts. A conflict therefore rolls the write back. It matches by an index's collation, and so may be with another key's row.
func (f *Family) addSetStatements(s *WriteStatements, key []string, write *RowWrite) {
	fields, condition, keyNames := write.fields, f.buildRowCondition(key), QuoteIdentifiers(f.template.Columns)
	values, assignments, updateConditions := f.buildAssignments(fields, condition, func(typeID uint32) string { return s.Change.addArgument(nil, typeID) })
	update := fmt.Sprintf("UPDATE %s AS target SET %s WHERE %s", f.TableName, assignments, strings.Join(updateConditions, " AND "))
	insert := fmt.Sprintf("INSERT INTO %s AS target (%s, %s) SELECT %s", f.TableName, keyNames, QuoteIdentifiers(ListNames(fields)), strings.Join(slices.Concat(key, values), ", "))
	row := fmt.Sprintf("SELECT FROM %s AS target WHERE %s", f.TableName, condition)
	returning := "" // A rule may not support RETURNING.
	if f.filter != nil {
		returning = " RETURNING " + f.buildFilterCheck()
	}
	switch {
	case !f.canInsert(fields):
		s.Change.Text = update + returning
	case f.Table.HasStatementActions || write.isConditional:
		s.Change.Text = update + returning
		s.Probe = Statement{Text: row + " FOR NO KEY UPDATE", Types: s.Change.Types[:len(key)]}
		s.Insert = Statement{Text: insert + returning, Types: s.Change.Types}
	default:
		arbiter := "(" + keyNames + ")"
		if f.partialIndex != nil {
			arbiter += " WHERE " + f.partialIndex.Predicate.condition.String()
		}
		s.Change.Text = fmt.Sprintf(`WITH updated AS (%[1]s RETURNING %[2]s), inserted AS (
	%[3]s WHERE NOT EXISTS (%s)
	ON CONFLICT %s DO UPDATE SET %s WHERE CASE WHEN %s THEN %s WHEN %s THEN %s ELSE %s END RETURNING %[2]s)
TABLE updated UNION ALL TABLE inserted`,
			update, f.buildFilterCheck(), insert, row, arbiter, assignments, condition, RollbackConcurrentInsert.buildExpression(),
			f.buildKeyCondition(key), RollbackExcludedRow.buildExpression(), RollbackEquatedKey.buildExpression())
	}
}

// buildAssignments returns the new value of each field, and the SET list and the conditions of an UPDATE of the row that
// condition selects. addArgument returns an expression for the next of a RowWrite's Arguments.
func (f *Family) buildAssignments(fields []Field, condition string, addArgument func(typeID uint32) string) (values []string, assignments string, updateConditions []string) {
	hasAssignableField := slices.ContainsFunc(fields, func(field Field) bool { return !field.IsAlwaysIdentity })
	var clauses []string
	values, updateConditions = make([]string, len(fields)), []string{condition}
	for index, field := range fields {
		name := QuoteIdentifier(field.Name)
		if field.baseType.Output == "interval_out" {
			// A parameter has no modifier, and that of an interval is the unit of a bare number.
			values[index] = fmt.Sprintf("pg_catalog.interval_in(pg_catalog.textout(%s), 0::pg_catalog.oid, %d)", addArgument(typeText), field.modifier)
		} else {
			values[index] = addArgument(field.baseType.ID)
		}
		switch {
		case field.IsAlwaysIdentity && hasAssignableField: // PostgreSQL rejects even the assignment of its current value.
			updateConditions = append(updateConditions, fmt.Sprintf("CASE WHEN %s AND (target.%s OPERATOR(pg_catalog.=) %s) IS NOT TRUE THEN (SELECT %s) ELSE true END",
				condition, name, values[index], RollbackChangedIdentity.buildExpression()))
		case !f.hasLossyOutput(&field):
			clauses = append(clauses, name+" = "+values[index])
		default:
			clauses = append(clauses, fmt.Sprintf("%[1]s = CASE WHEN %[2]s IS NOT NULL AND target.%[1]s IS DISTINCT FROM NULL AND %[3]s OPERATOR(pg_catalog.=) %[2]s THEN target.%[1]s ELSE %[4]s END",
				name, addArgument(typeText), field.buildOutput(), values[index]))
		}
	}
	return values, strings.Join(clauses, ", "), updateConditions
}

// buildOutput returns an expression for the text that a read returns for the field's stored value.
func (f *Field) buildOutput() string {
	output := "pg_catalog.concat(" + buildTargetColumn(f.Name) + ")"
	switch {
	case f.baseType.isJSON():
		return "pg_catalog.btrim(" + output + `, E' \t\r\n')`
	case len(f.baseType.PartIDs) == 0:
		return output
	}
	// The text of the other parts depends on the session's settings, which triggers need, so OutputSettings apply to this value alone.
	var saved, applied, restored []string
	for _, name := range slices.Sorted(maps.Keys(OutputSettings)) {
		saved = append(saved, fmt.Sprintf("pg_catalog.current_setting('%s') AS %[1]s", name))
		applied = append(applied, fmt.Sprintf("pg_catalog.set_config('%s', '%s', true)", name, OutputSettings[name]))
		restored = append(restored, fmt.Sprintf("pg_catalog.set_config('%s', saved.%[1]s, true)", name))
	}
	return fmt.Sprintf("(SELECT (ARRAY[%s])[%d] FROM (SELECT %s OFFSET 0) saved)",
		strings.Join(slices.Concat(applied, []string{output}, restored), ", "), len(applied)+1, strings.Join(saved, ", "))
}
