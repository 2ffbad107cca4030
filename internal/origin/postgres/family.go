package postgres

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// The OIDs of the types that a key column may have.
const (
	typeBigint   = 20
	typeSmallint = 21
	typeInteger  = 23
	typeText     = 25
	typeVarchar  = 1043
	typeUUID     = 2950
	// varcharHeaderBytes is what a type modifier adds to the declared length.
	varcharHeaderBytes = 4
)

var (
	keyTypes    = []uint32{typeBigint, typeSmallint, typeInteger, typeText, typeVarchar, typeUUID}
	bitsByType  = map[uint32]int{typeSmallint: 16, typeInteger: 32, typeBigint: 64}
	uuidPattern = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
)

// column is one row of columnsQuery.
type column struct {
	Name, TypeName string
	// Output names the type's output function, which a domain shares with its base type.
	Output string
	// NameType, unless empty, is a type within the column's that prints another object's name.
	NameType                               string
	Type                                   uint32
	Number                                 uint16
	Modifier                               int
	IsGenerated, IsUnique, IsDeterministic bool
	CanSelect, IsVirtual                   bool
	// tupleIndex is the column's index in a decoded tuple, as of the schema's snapshot.
	tupleIndex int
}

// family converts between the keys and values of one family and the rows of its table.
type family struct {
	// prefix and suffix surround the key column's text in a key.
	prefix, suffix string
	tableID        uint32
	// table is qualified and quoted.
	table string
	// columns starts with the key column. The value is the second, or all of them as JSON.
	columns []column
	isJSON  bool
	// tupleSize is the number of columns in a decoded tuple.
	tupleSize int
	// coversRow is true if the table has no other column that holds data.
	coversRow bool
}

// parseKey returns the key column's text. Each row has one key: other spellings,
// such as 042, are errors, because no record would ever invalidate them.
func (f *family) parseKey(key []byte) (string, error) {
	text, hasPrefix := strings.CutPrefix(string(key), f.prefix)
	text, hasSuffix := strings.CutSuffix(text, f.suffix)
	if !hasPrefix || !hasSuffix {
		return "", fmt.Errorf("key is %q, expected the form %s*%s", key, f.prefix, f.suffix)
	}
	if keyColumn := &f.columns[0]; !keyColumn.isCanonical(text) {
		return "", fmt.Errorf("key has %q, expected a value of type %s as PostgreSQL prints it", text, keyColumn.TypeName)
	}
	return text, nil
}

func (c *column) isCanonical(text string) bool {
	if bitCount, isInteger := bitsByType[c.Type]; isInteger {
		number, err := strconv.ParseInt(text, 10, bitCount)
		return err == nil && strconv.FormatInt(number, 10) == text
	}
	if c.Type == typeUUID {
		return uuidPattern.MatchString(text)
	}
	// PostgreSQL would cut trailing spaces to fit, and so write another key.
	isTooLong := c.Modifier >= varcharHeaderBytes && utf8.RuneCountInString(text) > c.Modifier-varcharHeaderBytes
	return utf8.ValidString(text) && !strings.Contains(text, "\x00") && !isTooLong
}

// buildKey returns the key of the row whose key column is text, or nil if no client can name the row.
func (f *family) buildKey(text []byte) []byte {
	keySize := len(f.prefix) + len(text) + len(f.suffix)
	if text == nil || keySize > keyspace.MaxKeyBytes {
		return nil
	}
	return append(append(append(make([]byte, 0, keySize), f.prefix...), text...), f.suffix...)
}

// buildWrite returns the state of a row's key, if it has one. texts is parallel to f.columns, and nil stands for NULL.
func (f *family) buildWrite(texts [][]byte) origin.Write {
	write := origin.Write{Key: f.buildKey(texts[0])}
	switch {
	case write.Key == nil:
	case f.isJSON:
		write.Value = f.buildObject(texts)
	case texts[1] == nil:
		write.IsDelete = true
	case f.columns[1].Output == "byteaout":
		write.Value, _ = hex.AppendDecode(nil, bytes.TrimPrefix(texts[1], []byte(`\x`))) // sessionSettings select hex.
	default:
		write.Value = bytes.Clone(texts[1])
	}
	if len(write.Value) > keyspace.MaxValueBytes {
		write.Value, write.IsOversized = nil, true
	}
	return write
}

func (f *family) buildObject(texts [][]byte) []byte {
	object := []byte{'{'}
	for index, text := range texts {
		if index > 0 {
			object = append(object, ',')
		}
		object = append(appendString(object, f.columns[index].Name), ':')
		object = f.columns[index].appendJSON(object, text)
	}
	return append(object, '}')
}

func (c *column) isJSON() bool { return c.Output == "json_out" || c.Output == "jsonb_out" }

func (c *column) appendJSON(destination, text []byte) []byte {
	if text == nil {
		return append(destination, "null"...)
	}
	switch c.Output {
	case "boolout":
		return strconv.AppendBool(destination, string(text) == "t")
	case "json_out", "jsonb_out":
		return append(destination, text...)
	case "int2out", "int4out", "int8out", "float4out", "float8out", "numeric_out":
		if json.Valid(text) { // NaN and Infinity are not.
			return append(destination, text...)
		}
	}
	return appendString(destination, string(text))
}

func appendString(destination []byte, text string) []byte {
	quoted, _ := json.Marshal(text) // A string always encodes.
	return append(destination, quoted...)
}

// parseValue returns the columns, other than the key's, that value sets, and their texts.
func (f *family) parseValue(keyText string, value []byte) (columns []column, texts [][]byte, err error) {
	if !f.isJSON {
		if f.columns[1].Output == "byteaout" {
			value = hex.AppendEncode([]byte(`\x`), value)
		}
		return f.columns[1:], [][]byte{append([]byte{}, value...)}, nil
	}
	var fields map[string]json.RawMessage
	if !utf8.Valid(value) || json.Unmarshal(value, &fields) != nil {
		return nil, nil, fmt.Errorf("the value is not a JSON object, expected one with columns of %s", f.table)
	}
	for index, current := range f.columns {
		field, isPresent := fields[current.Name]
		delete(fields, current.Name)
		switch text := current.parseJSON(field); {
		case !isPresent:
		case index > 0:
			columns, texts = append(columns, current), append(texts, text)
		case string(text) != keyText:
			return nil, nil, fmt.Errorf("field %q is %s, expected the key's %s", current.Name, field, keyText)
		}
	}
	for name := range fields {
		return nil, nil, fmt.Errorf("field %q is not a writable column of %s", name, f.table)
	}
	if len(columns) == 0 {
		return nil, nil, fmt.Errorf("the value has no field but the key, expected at least one column of %s", f.table)
	}
	return columns, texts, nil
}

// parseJSON is the inverse of appendJSON.
func (c *column) parseJSON(field json.RawMessage) []byte {
	var text string
	switch {
	case string(field) == "null":
		return nil
	case !c.isJSON() && json.Unmarshal(field, &text) == nil:
		return append([]byte{}, text...)
	default:
		return slices.Clone(field)
	}
}

func joinNames(columns []column) string {
	names := make([]string, len(columns))
	for index, current := range columns {
		names[index] = quoteIdentifier(current.Name)
	}
	return strings.Join(names, ", ")
}

func (f *family) getKeyName() string { return quoteIdentifier(f.columns[0].Name) }

// checkFields returns an error if a name in buildSelect's statement has resolved to another
// table or column. Such a rename can be reverted before any fingerprint sees it.
func (f *family) checkFields(fields []pgconn.FieldDescription) error {
	for index, field := range fields {
		if field.TableOID != f.tableID || field.TableAttributeNumber != f.columns[index].Number {
			return fmt.Errorf("%w: %q of %s names another column than before", errSchemaChanged, field.Name, f.table)
		}
	}
	return nil
}

// buildSelect returns a statement whose rows buildWrite accepts.
func (f *family) buildSelect(condition string) string {
	return "SELECT " + joinNames(f.columns) + " FROM " + f.table + " WHERE " + f.getKeyName() + " " + condition
}
