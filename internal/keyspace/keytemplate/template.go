// Package keytemplate converts between a key and the texts of a row's key columns.
// Each row has at most one key, and each key names at most one row.
package keytemplate

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"

	"example.com/lodestar/internal/keyspace"
)

var columnPattern = regexp.MustCompile(`<([^<>]+)>`)

// Template is a pattern such as "price:{<product_id>}:<currency>".
type Template struct {
	// Columns names the fields, in the key's order.
	Columns []string
	// Literals holds the text before each field, and then the text after the last.
	Literals []string
}

// Parse parses a pattern with <name> for each column or, if starColumn is not empty, with one * for that column.
func Parse(pattern, starColumn string) (*Template, error) {
	t := &Template{Columns: []string{starColumn}, Literals: strings.Split(pattern, "*")}
	if starColumn == "" {
		t = &Template{Literals: columnPattern.Split(pattern, -1)}
		for _, match := range columnPattern.FindAllStringSubmatch(pattern, -1) {
			if slices.Contains(t.Columns, match[1]) {
				return nil, errors.New("expected each column once")
			}
			t.Columns = append(t.Columns, match[1])
		}
		if len(t.Columns) == 0 || strings.ContainsAny(strings.Join(t.Literals, ""), "*<>") {
			return nil, errors.New(`expected columns in angle brackets, such as "price:{<id>}", or one * and key_column`)
		}
	}
	switch {
	case len(t.Literals) != len(t.Columns)+1:
		return nil, errors.New(`expected one * for key_column, such as "price:{*}"`)
	case strings.Index(t.Literals[0], ":") < 1:
		return nil, errors.New(`expected a family and a colon first, such as "price:"`)
	case slices.Contains(t.Literals[:len(t.Columns)], ""):
		return nil, errors.New("expected a separator between two columns")
	default:
		return t, nil
	}
}

// SplitKey returns the fields of key, or nil if it does not match. A field other
// than the last ends at the first occurrence of the literal that follows it.
func (t *Template) SplitKey(key []byte) []string {
	rest, hasPrefix := strings.CutPrefix(string(key), t.Literals[0])
	rest, hasSuffix := strings.CutSuffix(rest, t.Literals[len(t.Columns)])
	if !hasPrefix || !hasSuffix {
		return nil
	}
	fields := make([]string, 0, len(t.Columns))
	for _, separator := range t.Literals[1:len(t.Columns)] {
		field, tail, isFound := strings.Cut(rest, separator)
		if !isFound {
			return nil
		}
		fields, rest = append(fields, field), tail
	}
	return append(fields, rest)
}

// BuildKey is the inverse of SplitKey. It returns nil if a field is nil, if a field
// contains the separator that follows it, or if the key exceeds the size limit.
func (t *Template) BuildKey(fields [][]byte) []byte {
	size := len(t.Literals[0])
	for index, field := range fields {
		size += len(field) + len(t.Literals[index+1])
	}
	if size > keyspace.MaxKeyBytes {
		return nil
	}
	key := append(make([]byte, 0, size), t.Literals[0]...)
	for index, field := range fields {
		start := len(key)
		key = append(append(key, field...), t.Literals[index+1]...)
		if field == nil || index < len(fields)-1 && bytes.Index(key[start:], key[start+len(field):]) < len(field) {
			return nil
		}
	}
	return key
}
