package mapping

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// OutputSettings make a value's text the same whether it is decoded, read or exported. A session with any settings reads that text as the same value.
var OutputSettings = map[string]string{"datestyle": "ISO, MDY", "intervalstyle": "postgres", "timezone": "UTC", "extra_float_digits": "3", "bytea_output": "hex"}

// typeBytea is the OID of that built-in type.
const typeBytea = 17

// pairedSurrogatesPattern matches a JSON string in which each escaped surrogate is part of a pair.
var pairedSurrogatesPattern = regexp.MustCompile(`^(?i:[^\\]|\\[^u]|\\u[^d]|\\ud[0-7]|\\ud[89ab]..\\ud[c-f])*$`)

func (t *Type) isJSON() bool  { return t.Output == "json_out" || t.Output == "jsonb_out" }
func (t *Type) isBytes() bool { return t.Output == "byteaout" }

// BuildWrite returns the state of a row's key, if it has one. texts is parallel to f.Fields or a result of GetTexts, and nil stands for NULL.
func (f *Family) BuildWrite(texts [][]byte) origin.Write {
	if f.IsList() {
		return f.buildListRow(texts)
	}
	write, last := origin.Write{Key: f.BuildKey(texts)}, len(f.Fields)-1
	switch {
	case write.Key == nil:
	case f.IsExcluded(texts):
		write.IsDelete = true
	case slices.ContainsFunc(texts, func(text []byte) bool { return string(text) == SkippedText }):
		write.IsInvalidation = true
	case f.isJSON():
		write.Value = f.buildObject(texts)
	case texts[last] == nil:
		write.IsDelete = true
	case f.Fields[last].baseType.isBytes():
		write.Value, _ = hex.AppendDecode(nil, bytes.TrimPrefix(texts[last], []byte(`\x`))) // The origin's sessions select hex.
	default:
		write.Value = bytes.Clone(texts[last])
	}
	if len(write.Value) > keyspace.MaxValueBytes {
		write.Value, write.IsInvalidation = nil, true
	}
	return write
}

func (f *Family) buildObject(texts [][]byte) []byte {
	object := []byte{'{'}
	for _, index := range f.objectIndexes {
		if len(object) > 1 {
			object = append(object, ',')
		}
		object = append(appendString(object, f.Fields[index].Name), ':')
		object = f.appendJSON(object, f.Fields[index].baseType, texts[index])
	}
	return append(object, '}')
}

func (f *Family) appendJSON(destination []byte, valueType *Type, text []byte) []byte {
	if text == nil {
		return append(destination, "null"...)
	}
	switch valueType.Output {
	case "boolout":
		return strconv.AppendBool(destination, string(text) == "t")
	case "json_out", "jsonb_out":
		return append(destination, text...)
	case "int2out", "int4out", "int8out", "float4out", "float8out", "numeric_out":
		if json.Valid(text) { // NaN and Infinity are not.
			return append(destination, text...)
		}
	case "timestamp_out", "timestamptz_out":
		if f.Settings.HasRFC3339Times() {
			return appendString(destination, formatRFC3339(string(text), timeLayouts[valueType.ID]))
		}
	case "array_out":
		// An array whose lower bound is not 1 starts with its bounds, which JSON cannot hold.
		if elementType := f.findElementType(valueType); elementType != nil && text[0] == '{' {
			return f.appendArray(destination, elementType, text)
		}
	}
	return appendString(destination, string(text))
}

// formatRFC3339 returns text itself if it is infinite or outside the years 1 to 9999.
func formatRFC3339(text, layout string) string {
	parsed, err := time.Parse(layout, text)
	if err != nil {
		return text
	}
	return parsed.UTC().Format(time.RFC3339Nano)
}

func appendString(destination []byte, text string) []byte {
	quoted, _ := json.Marshal(text) // A string always encodes.
	return append(destination, quoted...)
}

// parseValue returns the fields, other than the key's, that value sets, and their part of RowWrite.Arguments.
func (f *Family) parseValue(keyTexts []string, value []byte) (fields []Field, texts [][]byte, err error) {
	if !f.isJSON() {
		if f.GetValueFields()[0].baseType.isBytes() {
			value = hex.AppendEncode([]byte(`\x`), value)
		}
		text, err := f.convertTimesToUTC(f.GetValueFields()[0].baseType, string(value))
		if err != nil {
			return nil, nil, err
		}
		texts = [][]byte{append([]byte{}, text...)}
		if f.hasLossyOutput(&f.GetValueFields()[0]) {
			texts = append(texts, texts[0])
		}
		return f.GetValueFields(), texts, nil
	}
	var object map[string]json.RawMessage
	if !utf8.Valid(value) || json.Unmarshal(value, &object) != nil {
		return nil, nil, fmt.Errorf("the value is not a JSON object, expected one with columns of %s", f.TableName)
	}
	for _, index := range f.objectIndexes {
		field := f.Fields[index]
		encoded, isPresent := object[field.Name]
		if !isPresent {
			continue
		}
		if field.Generation != "" {
			return nil, nil, fmt.Errorf("field %q is a generated column of %s, expected a value without it", field.Name, f.TableName)
		}
		delete(object, field.Name)
		text, err := f.parseJSON(field.baseType, encoded)
		if err != nil {
			return nil, nil, fmt.Errorf("field %q: %w", field.Name, err)
		}
		if text == nil && field.IsNotNull && field.baseType.isJSON() {
			text = encoded
		}
		if index >= len(keyTexts) {
			fields, texts = append(fields, field), append(texts, text)
			if f.hasLossyOutput(&field) {
				texts = append(texts, field.getUnchangedOutput(text))
			}
		} else if spelling, _ := field.normalizeText(string(text)); spelling != keyTexts[index] {
			return nil, nil, fmt.Errorf("field %q is %s, expected the key's %s", field.Name, encoded, keyTexts[index])
		}
	}
	for name := range object {
		return nil, nil, fmt.Errorf("field %q is not a writable column of %s", name, f.TableName)
	}
	if len(fields) == 0 {
		return nil, nil, fmt.Errorf("the value has no field but the key, expected at least one column of %s", f.TableName)
	}
	return fields, texts, nil
}

// hasLossyOutput reports whether different stored values of field are read as the same one, which a write must then leave in place.
// xml_out omits a declaration and a newline. A field of a JSON value has no surrounding white space, and is null for SQL's NULL too.
func (f *Family) hasLossyOutput(field *Field) bool {
	return f.isJSON() && field.baseType.isJSON() || slices.ContainsFunc(f.Table.appendTypes(nil, field.TypeID), func(t *Type) bool { return t.Output == "xml_out" })
}

// getUnchangedOutput returns the output of the stored values that a field of a JSON value with text stands for, or nil if it stands for only one.
func (f *Field) getUnchangedOutput(text []byte) []byte {
	switch {
	case text == nil && f.baseType.isJSON():
		return []byte("null")
	case f.baseType.Output == "jsonb_out":
		return nil
	default:
		return text
	}
}

// parseJSON is the inverse of appendJSON.
func (f *Family) parseJSON(valueType *Type, encoded json.RawMessage) ([]byte, error) {
	switch elementType := f.findElementType(valueType); {
	case string(encoded) == "null":
		return nil, nil
	case elementType != nil && encoded[0] == '[':
		return f.formatElements(elementType, encoded, 1)
	case valueType.isJSON():
		return encoded, nil
	}
	text, err := string(encoded), error(nil)
	if encoded[0] == '"' {
		err = json.Unmarshal(encoded, &text)
	}
	if encoded[0] == '"' && strings.ContainsRune(text, utf8.RuneError) && !pairedSurrogatesPattern.Match(encoded) {
		return nil, fmt.Errorf("the string %.100s has an unpaired surrogate, expected Unicode text", encoded)
	}
	if err == nil {
		text, err = f.convertTimesToUTC(valueType, text)
	}
	return append([]byte{}, text...), err
}
