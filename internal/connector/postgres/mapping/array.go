package mapping

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// maxArrayDimensions is PostgreSQL's limit.
const maxArrayDimensions = 6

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

// formatElements is the inverse of appendArray. encoded is a JSON array, and dimension is 1 unless that is nested.
func (f *Family) formatElements(elementType *Type, encoded json.RawMessage, dimension int) ([]byte, error) {
	if dimension > maxArrayDimensions {
		return nil, fmt.Errorf("the array has %d or more dimensions, expected at most %d", dimension, maxArrayDimensions)
	}
	var elements []json.RawMessage
	if err := json.Unmarshal(encoded, &elements); err != nil {
		return nil, err
	}
	array := []byte{'{'}
	for index, element := range elements {
		var text []byte
		var err error
		switch {
		case string(element) == "null":
			text = []byte("NULL")
		case element[0] == '[':
			text, err = f.formatElements(elementType, element, dimension+1)
		default:
			text, err = f.parseJSON(elementType, element)
			text = []byte(quoteElement(string(text)))
		}
		if err != nil {
			return nil, err
		}
		if index > 0 {
			array = append(array, ',')
		}
		array = append(array, text...)
	}
	return append(array, '}'), nil
}
