package pgmodel

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

// These stand for values that are not text.
const (
	valueAbsent = "(nil)"
	// valueUndefined means that the table or a column is missing, or that the key has two rows. No reply equals it.
	valueUndefined = "(undefined)"
)

const (
	codeSyntaxError = "42601"
	// generatedPrefix starts the name of each generated column, which a JSON value omits.
	generatedPrefix = "generated_"
	// writerColumn is the transaction that wrote a row.
	writerColumn = generatedPrefix + "writer"
)

func getErrorCode(err error) string {
	if failure, isFailure := errors.AsType[*pgconn.PgError](err); isFailure {
		return failure.Code
	}
	return ""
}

// sample is the content of a table as SQL shows it. It derives values from the rules
// in docs/connectors/postgres.md, and shares no code with the origin.
type sample struct {
	startedAt time.Time
	table     *tableSchema
	fields    []pgconn.FieldDescription
	// rows holds the rows of each ordinal. It is nil if the table or a key column is missing.
	rows [][]row
	// keyTexts holds the key columns of every row.
	keyTexts [][]string
}

// row holds the text of each column, or nil for NULL.
type row [][]byte

// getFilterColumn names the result of an element of filters in a sample.
func getFilterColumn(filter string) string {
	return fmt.Sprint(generatedPrefix, "filter_", slices.Index(filters, filter))
}

// takeSample reads the table. It leaves the connection's transaction usable if the table is missing.
func takeSample(ctx context.Context, conn *pgconn.PgConn, table *tableSchema) (*sample, error) {
	s := &sample{startedAt: time.Now(), table: table}
	// A view has no xmin.
	writer, err := queryText(ctx, conn, "SELECT CASE relkind WHEN 'v' THEN 'random()' ELSE 'xmin' END FROM pg_class WHERE oid = to_regclass('"+table.name+"')")
	if err != nil || writer == "" {
		return s, err
	}
	columns := "*"
	for _, filter := range filters {
		columns += ", (" + filter + ") IS TRUE AS " + getFilterColumn(filter)
	}
	reader := conn.ExecParams(ctx, "SELECT "+columns+", "+writer+" AS "+writerColumn+" FROM "+table.name, nil, nil, nil, nil)
	s.fields = slices.Clone(reader.FieldDescriptions())
	result := reader.Read()
	keyIndexes := s.findColumns(table.listKeyNames())
	if result.Err != nil || keyIndexes == nil {
		return s, result.Err
	}
	rowsByKey := map[string][]row{}
	for _, current := range result.Rows {
		var texts []string
		for _, index := range keyIndexes {
			texts = append(texts, string(current[index]))
		}
		s.keyTexts = append(s.keyTexts, texts)
		key := strings.Join(texts, "\x00")
		rowsByKey[key] = append(rowsByKey[key], current)
	}
	for ordinal := range rowCount {
		s.rows = append(s.rows, rowsByKey[strings.Join(table.listKeyTexts(ordinal), "\x00")])
	}
	return s, nil
}

// findColumns returns the index of each name, or nil if one is missing.
func (s *sample) findColumns(names []string) (indexes []int) {
	for _, name := range names {
		previousCount := len(indexes)
		for index, field := range s.fields {
			if field.Name == name || name == "*" && !strings.HasPrefix(field.Name, generatedPrefix) {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) == previousCount {
			return nil
		}
	}
	return indexes
}

// listValues returns the family's value for each ordinal.
func (s *sample) listValues(f family) []string {
	indexes := s.findColumns([]string{f.valueColumn})
	if f.valueColumn == "" {
		indexes = s.findColumns(f.columns)
	}
	filterIndexes := s.findColumns([]string{getFilterColumn(f.filter)})
	values := make([]string, rowCount)
	for ordinal := range values {
		switch {
		case f.isList:
			values[ordinal] = s.formatList(ordinal)
		case s.rows == nil || indexes == nil || len(s.rows[ordinal]) > 1:
			values[ordinal] = valueUndefined
		case len(s.rows[ordinal]) == 0, f.filter != "" && string(s.rows[ordinal][0][filterIndexes[0]]) != "t":
			values[ordinal] = valueAbsent
		case f.valueColumn == "":
			values[ordinal] = s.formatObject(f, s.rows[ordinal][0], indexes)
		default:
			values[ordinal] = formatColumn(s.rows[ordinal][0][indexes[0]], s.fields[indexes[0]].DataTypeOID)
		}
	}
	return values
}

func formatColumn(text []byte, typeID uint32) string {
	if text == nil {
		return valueAbsent
	}
	if typeID == pgtype.ByteaOID {
		text, _ = hex.AppendDecode(nil, text[len(`\x`):]) // The session's bytea_output is hex.
	}
	return string(text)
}

func (s *sample) formatObject(f family, current row, indexes []int) string {
	object := map[string]any{}
	for _, index := range indexes {
		field := &s.fields[index]
		object[field.Name] = convertField(current[index], field.DataTypeOID)
		if text, isText := object[field.Name].(string); isText && f.hasJSONFormats && field.Name == "c" {
			object[field.Name] = applyJSONFormats(text, s.table.extraType.sqlType)
		}
	}
	return encodeJSON(object)
}

func convertField(text []byte, typeID uint32) any {
	if text == nil {
		return nil
	}
	switch typeID {
	case pgtype.BoolOID:
		return string(text) == "t"
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float8OID, pgtype.NumericOID:
		return json.Number(text)
	case pgtype.JSONBOID:
		return decodeJSON(string(text))
	default:
		return string(text)
	}
}

// applyJSONFormats converts the values of extraTypes, whose array elements need no quotes.
func applyJSONFormats(text, sqlType string) any {
	switch sqlType {
	case "timestamptz":
		return strings.NewReplacer(" ", "T", "+00", "Z").Replace(text)
	case "integer[]":
		return decodeJSON(strings.NewReplacer("{", "[", "}", "]", "NULL", "null").Replace(text))
	case "{name}_label[]":
		return strings.Split(strings.Trim(text, "{}"), ",")
	default:
		return text
	}
}

// decodeJSON keeps the digits of numbers. It returns invalid text as a string.
func decodeJSON(text string) (value any) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if decoder.Decode(&value) != nil || decoder.More() {
		return text
	}
	return value
}

// encodeJSON sorts the fields of objects, so that equal values have equal text.
func encodeJSON(value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(text)
}
