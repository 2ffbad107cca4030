package mapping

import (
	"fmt"
	"strings"
)

// containerSyntax is how PostgreSQL's input function finds the parts of an array, range or composite value.
type containerSyntax struct {
	// A part starts after an opening character or a comma, and ends before a closing character or a comma.
	opening, closing string
	// isArray is set if parts can be nested in further braces, if NULL is a word, and if a doubled quote is no escape.
	isArray bool
}

var syntaxByOutput = map[string]containerSyntax{
	"array_out": {"{", "}", true}, "record_out": {"(", ")", false}, "range_out": {"[(", "])", false}, "multirange_out": {"[(", "])", false},
}

// replaceParts returns text, an input of container, with the result of convert for each part that is not NULL or omitted.
// It keeps all other characters, so the server still rejects a malformed value.
func (t *Table) replaceParts(container *Type, text string, convert func(*Type, string) (string, error)) (string, error) {
	syntax, isKnown := syntaxByOutput[container.Output]
	if !isKnown {
		return "", fmt.Errorf("the value has type %s, expected an array, range or composite type", container.Name)
	}
	var result strings.Builder
	depth, partIndex := 0, 0
	for len(text) > 0 {
		size := 1
		switch first := text[:1]; {
		case strings.Contains(syntax.opening, first) && (depth == 0 || syntax.isArray):
			depth++
		case depth == 0 || syntax.isArray && strings.TrimSpace(first) == "":
		case strings.Contains(syntax.closing, first):
			depth--
		case first == ",":
			partIndex++
		default:
			var part string
			part, size = syntax.parsePart(text)
			partTypeID := container.findPartTypeID(partIndex)
			if partTypeID == 0 || syntax.isArray && strings.EqualFold(strings.TrimSpace(text[:size]), "NULL") {
				break
			}
			converted, err := convert(t.getBaseType(partTypeID), part)
			if err != nil {
				return "", err
			}
			if converted != part {
				result.WriteString(`"` + arrayEscaper.Replace(converted) + `"`)
				text = text[size:]
				continue
			}
		}
		result.WriteString(text[:size])
		text = text[size:]
	}
	return result.String(), nil
}

// findPartTypeID returns 0 past the last field of a composite type.
func (t *Type) findPartTypeID(partIndex int) uint32 {
	switch {
	case t.Output != "record_out":
		return t.PartIDs[0]
	case partIndex < len(t.AttributeIDs):
		return t.AttributeIDs[partIndex]
	default:
		return 0
	}
}

// parsePart returns the part with which text starts, without its quotes and escapes, and its size in text.
func (s *containerSyntax) parsePart(text string) (_ string, size int) {
	var part []byte
	for isQuoted := false; size < len(text); size++ {
		character, hasNext := text[size], size+1 < len(text)
		switch {
		case hasNext && (character == '\\' || character == '"' && text[size+1] == '"' && isQuoted && !s.isArray):
			size++
			part = append(part, text[size])
		case character == '"':
			isQuoted = !isQuoted
		case !isQuoted && strings.IndexByte(s.closing+",", character) >= 0:
			return string(part), size
		default:
			part = append(part, character)
		}
	}
	return string(part), size
}
