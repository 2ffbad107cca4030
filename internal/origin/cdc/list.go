package cdc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/lodestar/internal/format/keylist"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// A list family's key names the rows that share some columns, and its value lists their keys in another family. Without any, it is absent.
// The stream invalidates a list whenever a row joins or leaves it. Queries visit one origin.Write for each row, a list's rows in
// succession: Key is the list's, and Value is from BuildListElement, or nil if the row adds no key. See journal/decisions/lists.md.

// ListLimits describe the queries of a list family. They are zero for any other family.
type ListLimits struct {
	// MaxRowCount is the most rows that a list may have.
	MaxRowCount int
	// Overhead is the most rows that ReadKeys reads beyond those that it visits, for each list that it leaves before its end.
	Overhead int
}

func (f *Family) isList() bool { return f.Mapping != nil && f.Mapping.GetListLimits().MaxRowCount > 0 }

// elementSuffixBytes is the size of the child key's length, with which an element ends.
const elementSuffixBytes = 2

// BuildListElement appends childKey to sortKey, whose bytes order the list. No sortKey is a proper prefix of another.
func BuildListElement(sortKey, childKey []byte) []byte {
	return binary.BigEndian.AppendUint16(append(sortKey, childKey...), uint16(len(childKey)))
}

// ErrListTooLarge means that a list exceeds a limit. It matches origin.ErrInvalidKey, because a retry would not help.
var ErrListTooLarge error = listTooLargeError{}

type listTooLargeError struct{}

func (listTooLargeError) Error() string { return "list too large" }

func (listTooLargeError) Is(target error) bool { return target == origin.ErrInvalidKey }

// listRows holds the rows that one query visited of one list.
type listRows struct {
	// key is nil for rows that no key names.
	key      []byte
	rowCount int
	elements [][]byte
}

// listCollector groups the rows of one query.
type listCollector struct {
	lists    []listRows
	rowCount int
}

func (c *listCollector) addRow(row origin.Write) {
	if len(c.lists) == 0 || !bytes.Equal(c.lists[len(c.lists)-1].key, row.Key) {
		c.lists = append(c.lists, listRows{key: row.Key})
	}
	list := &c.lists[len(c.lists)-1]
	list.rowCount++
	c.rowCount++
	if row.Value != nil {
		list.elements = append(list.elements, row.Value)
	}
}

// getDecided returns the lists whose state is known after a query for at most rowLimit rows: the complete and the oversized ones.
func (c *listCollector) getDecided(rowLimit int, limits ListLimits) []listRows {
	if last := len(c.lists) - 1; c.rowCount >= rowLimit && last >= 0 && c.lists[last].key != nil && c.lists[last].rowCount <= limits.MaxRowCount {
		return c.lists[:last]
	}
	return c.lists
}

// buildState returns an invalidation and ErrListTooLarge for an oversized list.
func (l *listRows) buildState(limits ListLimits) (origin.Write, error) {
	oversized := origin.Write{Key: l.key, IsInvalidation: true}
	if l.rowCount > limits.MaxRowCount {
		return oversized, fmt.Errorf("%w: %q has more than %d rows, which is its family's max_rows", ErrListTooLarge, l.key, limits.MaxRowCount)
	}
	if len(l.elements) == 0 {
		return origin.Write{Key: l.key, IsDelete: true}, nil
	}
	slices.SortFunc(l.elements, bytes.Compare)
	childKeys := make([]string, len(l.elements))
	for index, element := range l.elements {
		end := len(element) - elementSuffixBytes
		childKeys[index] = string(element[end-int(binary.BigEndian.Uint16(element[end:])) : end])
	}
	value := keylist.Encode(slices.Compact(childKeys))
	if len(value) > keyspace.MaxValueBytes {
		return oversized, fmt.Errorf("%w: %q has %d bytes, expected at most %d", ErrListTooLarge, l.key, len(value), keyspace.MaxValueBytes)
	}
	return origin.Write{Key: l.key, Value: value}, nil
}
