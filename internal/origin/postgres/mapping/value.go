package mapping

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"
	"time"
	"unicode/utf8"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

func (t *Type) isJSON() bool  { return t.Output == "json_out" || t.Output == "jsonb_out" }
func (t *Type) isBytes() bool { return t.Output == "byteaout" }

// BuildWrite returns the state of a row's key, if it has one. texts is parallel to f.Fields, and nil stands for NULL.
func (f *Family) BuildWrite(texts [][]byte) origin.Write {
	write, last := origin.Write{Key: f.BuildKey(texts)}, len(texts)-1
	switch {
	case write.Key == nil:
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

// parseValue returns the fields, other than the key's, that value sets, and their texts.
func (f *Family) parseValue(keyTexts []string, value []byte) (fields []Field, texts [][]byte, err error) {
	if !f.isJSON() {
		if f.GetValueFields()[0].baseType.isBytes() {
			value = hex.AppendEncode([]byte(`\x`), value)
		}
		return f.GetValueFields(), [][]byte{append([]byte{}, value...)}, nil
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
		delete(object, field.Name)
		text := f.parseJSON(field.baseType, encoded)
		if text == nil && field.IsNotNull && field.baseType.isJSON() {
			text = encoded
		}
		if index >= len(keyTexts) {
			fields, texts = append(fields, field), append(texts, text)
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

// parseJSON is the inverse of appendJSON. PostgreSQL itself reads RFC 3339.
func (f *Family) parseJSON(valueType *Type, encoded json.RawMessage) []byte {
	var text string
	var elements []json.RawMessage
	switch elementType := f.findElementType(valueType); {
	case string(encoded) == "null":
		return nil
	case valueType.isJSON():
		return encoded
	case elementType != nil && json.Unmarshal(encoded, &elements) == nil:
		return []byte(f.formatElements(elementType, elements))
	case json.Unmarshal(encoded, &text) != nil:
		return encoded
	case valueType.ID == typeTimestamp && f.Settings.HasRFC3339Times():
		text, _ = normalizeTime(text, timeLayouts[typeTimestamp]) // PostgreSQL would ignore an offset.
	}
	return append([]byte{}, text...)
}
