package mapping

import (
	"encoding/binary"
	"fmt"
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
	Arguments [][]byte
	fields    []Field
	isDelete  bool
}

// GetShape returns equal strings for the writes of one family that have equal WriteStatements.
func (w *RowWrite) GetShape() string {
	shape := strconv.AppendBool(nil, w.isDelete)
	for _, field := range w.fields {
		shape = binary.BigEndian.AppendUint16(shape, field.Number)
	}
	return string(shape)
}

// WriteStatements apply one write. They run with the role's search_path, which
// triggers may need, so they qualify each function and operator.
type WriteStatements struct {
	// Existence is an expression that is true if the key has a value. It takes the arguments of the key columns.
	// For a SET it locks the row, and fails if there is none and Change cannot insert one.
	Existence Statement
	// Change takes all arguments, and returns or affects a row only if it wrote one.
	Change Statement
	// Check takes the arguments of the key columns. It fails if the table does not have the definition
	// that Change assumed, and returns a row if a delete has left the key with a value.
	Check Statement
}

// ParseWrite returns an error if the mapping forbids write, or if its key or value fits no row.
func (f *Family) ParseWrite(write *origin.Write) (*RowWrite, error) {
	switch writes := f.Settings.GetWrites(); {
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
	parsed := &RowWrite{isDelete: write.IsDelete}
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
	isUndeleted := "false"
	if write.isDelete {
		s.Existence.Text = fmt.Sprintf("EXISTS (SELECT FROM %s AS target WHERE %s)", f.TableName, f.buildValueCondition(key))
		s.Change.Text, isUndeleted = f.buildDelete(key), s.Existence.Text
	} else {
		withoutRow := "false"
		if !f.canInsert() {
			withoutRow = RollbackMissingRow.buildExpression()
		}
		s.Existence.Text = fmt.Sprintf("COALESCE((SELECT %s FROM %s AS target WHERE %s FOR NO KEY UPDATE), %s)",
			f.buildValueCondition(key), f.TableName, f.buildKeyCondition(key), withoutRow)
		s.Change.Text = f.buildSet(&s.Change, key, write.fields)
	}
	s.Check.Text = fmt.Sprintf("SELECT WHERE (SELECT CASE WHEN %s THEN %s ELSE %s END)",
		f.buildDefinitionCondition(write), isUndeleted, RollbackChangedDefinition.buildExpression())
	return s
}

func (f *Family) canInsert() bool {
	return f.Settings.GetWrites() == config.WritesAll && !slices.ContainsFunc(f.GetKeyFields(), func(field Field) bool { return field.IsAlwaysIdentity })
}

// ExplainUnwrittenKey says why a SET ended in RollbackMissingRow.
func (f *Family) ExplainUnwrittenKey() string {
	if f.Settings.GetWrites() != config.WritesAll {
		return fmt.Sprintf(`%s has no row with this key, and an insert needs the line writes = "all" in its [[origin.postgres.tables]]`, f.TableName)
	}
	return f.TableName + " has no row with this key, and an insert cannot set a key column that is GENERATED ALWAYS AS IDENTITY"
}

// buildValueCondition selects the row of the key, if the key has a value.
func (f *Family) buildValueCondition(key []string) string {
	if f.isJSON() {
		return f.buildKeyCondition(key)
	}
	// IS NOT NULL would be false for a composite value with a NULL field.
	return f.buildKeyCondition(key) + " AND " + QuoteIdentifier(f.Settings.ValueColumn) + " IS DISTINCT FROM NULL"
}

// buildDelete keeps the row if the key can be absent without destroying its other columns.
func (f *Family) buildDelete(key []string) string {
	if f.coversRow || f.isJSON() {
		return fmt.Sprintf("DELETE FROM %s AS target WHERE %s", f.TableName, f.buildKeyCondition(key))
	}
	return fmt.Sprintf("UPDATE %s AS target SET %s = NULL WHERE %s", f.TableName, QuoteIdentifier(f.Settings.ValueColumn), f.buildValueCondition(key))
}

// buildSet inserts only if there is no row: an insert runs defaults and triggers, and checks NOT NULL, even if it then
// conflicts. A conflict therefore rolls the write back. It matches by an index's collation, and so may be with another key's row.
func (f *Family) buildSet(s *Statement, key []string, fields []Field) string {
	values := make([]string, len(fields))
	assignments := joinFormatted(fields, ", ", func(index int, field Field) string {
		name := QuoteIdentifier(field.Name)
		if field.baseType.Output == "interval_out" {
			// A parameter has no modifier, and that of an interval is the unit of a bare number.
			values[index] = fmt.Sprintf("pg_catalog.interval_in(pg_catalog.textout(%s), 0::pg_catalog.oid, %d)", s.AddText(), field.modifier)
		} else {
			values[index] = s.addArgument(nil, field.baseType.ID)
		}
		if !f.hasLossyOutput(&field) {
			return name + " = " + values[index]
		}
		output := "pg_catalog.concat(target." + name + ")"
		if field.baseType.isJSON() {
			output = "pg_catalog.btrim(" + output + `, E' \t\r\n')`
		}
		return fmt.Sprintf("%[1]s = CASE WHEN %[2]s IS NOT NULL AND target.%[1]s IS DISTINCT FROM NULL AND %[3]s OPERATOR(pg_catalog.=) %[2]s THEN target.%[1]s ELSE %[4]s END",
			name, s.AddText(), output, values[index])
	})
	condition := f.buildKeyCondition(key)
	update := fmt.Sprintf("UPDATE %s AS target SET %s WHERE %s", f.TableName, assignments, condition)
	if !f.canInsert() {
		return update
	}
	return fmt.Sprintf(`WITH updated AS (%s RETURNING 1), inserted AS (
	INSERT INTO %s AS target (%s, %s) SELECT %s WHERE NOT EXISTS (SELECT FROM %[2]s AS target WHERE %[7]s)
	ON CONFLICT (%[3]s) DO UPDATE SET %[6]s WHERE CASE WHEN %[7]s THEN %[8]s ELSE %[9]s END RETURNING 1)
TABLE updated UNION ALL TABLE inserted`,
		update, f.TableName, QuoteIdentifiers(f.template.Columns), QuoteIdentifiers(ListNames(fields)), strings.Join(slices.Concat(key, values), ", "), assignments, condition,
		RollbackConcurrentInsert.buildExpression(), RollbackEquatedKey.buildExpression())
}
