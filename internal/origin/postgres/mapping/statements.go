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

// Statement is SQL with its parameters. Keys and values are always parameters.
type Statement struct {
	Text      string
	Arguments [][]byte
	Types     []uint32
}

// AddText adds a parameter of type text, and returns its placeholder.
func (s *Statement) AddText() string { return s.addArgument(nil, typeText) }

func (s *Statement) addArgument(argument []byte, typeID uint32) string {
	s.Arguments = append(s.Arguments, argument)
	s.Types = append(s.Types, typeID)
	return fmt.Sprint("$", len(s.Arguments))
}

// addKey adds a parameter for each key column, and returns their placeholders.
func (f *Family) addKey(s *Statement, keyTexts []string) (placeholders []string) {
	for index, text := range keyTexts {
		placeholders = append(placeholders, s.addArgument(append([]byte{}, text...), f.Fields[index].baseType.ID))
	}
	return placeholders
}

func (f *Family) buildSelect(condition string) string {
	return "SELECT " + QuoteIdentifiers(ListNames(f.Fields)) + " FROM " + f.TableName + " WHERE " + condition
}

// BuildLookup returns a query for the Fields of the rows with keys, each of which is a result of ParseKey.
func (f *Family) BuildLookup(keys [][]string) (s Statement) {
	arrays := joinFormatted(f.GetKeyFields(), ", ", func(fieldIndex int, field Field) string {
		texts := make([]string, len(keys))
		for index, key := range keys {
			texts[index] = key[fieldIndex]
		}
		return s.addArgument([]byte(FormatArray(texts)), field.baseType.ArrayID)
	})
	format := "(%s) IN (SELECT * FROM unnest(%s))"
	if len(f.template.Columns) == 1 {
		format = "%s = ANY (%s)"
	}
	s.Text = f.buildSelect(fmt.Sprintf(format, QuoteIdentifiers(f.template.Columns), arrays))
	return s
}

// BuildPage returns a query for the Fields of the first rowCount rows whose key columns follow lastKey, unless that is nil.
func (f *Family) BuildPage(lastKey []string, rowCount int) (s Statement) {
	// The order of the index need not be that of the key.
	indexColumns := f.findKeyIndex().Columns
	names := QuoteIdentifiers(indexColumns)
	condition := "(" + names + ") IS NOT NULL"
	if placeholders := f.addKey(&s, lastKey); lastKey != nil {
		condition += " AND (" + names + ") > (" + joinFormatted(indexColumns, ", ", func(_ int, name string) string {
			return placeholders[slices.Index(f.template.Columns, name)]
		}) + ")"
	}
	s.Text = f.buildSelect(fmt.Sprintf("%s ORDER BY %s LIMIT %d", condition, names, rowCount))
	return s
}

// RowWrite is a write that its mapping allows.
type RowWrite struct {
	// Arguments holds the text of each key column, and then that of each of fields.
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
	Existence Statement
	// Change takes all arguments, and returns or affects a row only if it wrote one.
	Change Statement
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
	s.Existence.Text = fmt.Sprintf("EXISTS (SELECT FROM %s AS target WHERE %s)", f.TableName, f.buildValueCondition(f.addKey(&s.Existence, keyTexts)))
	key := f.addKey(&s.Change, keyTexts)
	if write.isDelete {
		s.Change.Text = f.buildDelete(key)
		return s
	}
	values := make([]string, len(write.fields))
	for index, field := range write.fields {
		values[index] = s.Change.addArgument(nil, field.baseType.ID)
	}
	s.Change.Text = f.buildSet(key, write.fields, values)
	return s
}

// ExplainUnwrittenKey says why a SET of a key without a value wrote no row.
func (f *Family) ExplainUnwrittenKey() string {
	if f.Settings.GetWrites() != config.WritesAll {
		return fmt.Sprintf(`%s has no row with this key, and an insert needs the line writes = "all" in its [[origin.postgres.tables]]`, f.TableName)
	}
	return fmt.Sprintf("%s got no row: a unique index equates the key with another row's, or a trigger skipped the insert", f.TableName)
}

func (f *Family) buildKeyCondition(key []string) string {
	return joinFormatted(f.template.Columns, " AND ", func(index int, name string) string {
		return "target." + QuoteIdentifier(name) + " OPERATOR(pg_catalog.=) " + key[index]
	})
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

// buildSet updates first, since a plain upsert fails if another column is NOT NULL. It repeats the
// condition after ON CONFLICT, which matches by an index's collation and so may find another key's row.
func (f *Family) buildSet(key []string, fields []Field, values []string) string {
	assignments := joinFormatted(fields, ", ", func(index int, field Field) string {
		format := "%s = %s"
		if f.isJSON() && field.baseType.isJSON() {
			// A field is null for both SQL's NULL and JSON's null, so it leaves either in place.
			format = "%[1]s = CASE WHEN %[2]s IS NULL AND pg_catalog.json_typeof(pg_catalog.to_json(target.%[1]s)) OPERATOR(pg_catalog.=) 'null' THEN target.%[1]s ELSE %[2]s END"
		}
		return fmt.Sprintf(format, QuoteIdentifier(field.Name), values[index])
	})
	condition := f.buildKeyCondition(key)
	update := fmt.Sprintf("UPDATE %s AS target SET %s WHERE %s", f.TableName, assignments, condition)
	if f.Settings.GetWrites() != config.WritesAll {
		return update
	}
	return fmt.Sprintf(`WITH updated AS (%s RETURNING 1), inserted AS (
	INSERT INTO %s AS target (%s, %s) OVERRIDING SYSTEM VALUE SELECT %s WHERE NOT EXISTS (SELECT FROM updated)
	ON CONFLICT (%[3]s) DO UPDATE SET %[6]s WHERE %[7]s RETURNING 1)
TABLE updated UNION ALL TABLE inserted`,
		update, f.TableName, QuoteIdentifiers(f.template.Columns), QuoteIdentifiers(ListNames(fields)), strings.Join(slices.Concat(key, values), ", "), assignments, condition)
}
