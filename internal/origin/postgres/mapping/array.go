package mapping

import (
	"bytes"
	"encoding/json"
)

// findElementType returns the elements' type if values of arrayType are JSON arrays, and otherwise nil.
// An array of JSON values stays text, because its elements could not be told from its dimensions.
func (f *Family) findElementType(arrayType *Type) *Type {
	if arrayType.Output != "array_out" || !f.Settings.HasJSONArrays() {
		return nil
	}
	element := f.Table.getBaseType(arrayType.ElementID)
	if element.isJSON() || element.Output == "array_out" || element.Delimiter != "," {
		return nil
	}
	return element
}

// appendArray appends the output of array_out as JSON.
func (f *Family) appendArray(destination []byte, elementType *Type, text []byte) []byte {
	for len(text) > 0 {
		size := 1
		switch text[0] {
		case '{':
			destination = append(destination, '[')
		case '}':
			destination = append(destination, ']')
		case ',':
			destination = append(destination, ',')
		default:
			var element []byte
			element, size = parseElement(text)
			destination = f.appendJSON(destination, elementType, element)
		}
		text = text[size:]
	}
	return destination
}

// parseElement returns the element with which text starts, or nil for NULL, and its size in text.
func parseElement(text []byte) (element []byte, size int) {
	if text[0] != '"' {
		size = bytes.IndexAny(text, ",}")
		if string(text[:size]) == "NULL" {
			return nil, size
		}
		return text[:size], size
	}
	element = []byte{}
	for size = 1; text[size] != '"'; size++ {
		if text[size] == '\\' {
			size++
		}
		element = append(element, text[size])
	}
	return element, size + 1
}

// formatElements is the inverse of appendArray.
func (f *Family) formatElements(elementType *Type, elements []json.RawMessage) string {
	return "{" + joinFormatted(elements, ",", func(_ int, encoded json.RawMessage) string {
		var nested []json.RawMessage
		switch {
		case string(encoded) == "null":
			return "NULL"
		case json.Unmarshal(encoded, &nested) == nil:
			return f.formatElements(elementType, nested)
		default:
			return quoteElement(string(f.parseJSON(elementType, encoded)))
		}
	}) + "}"
}
