// Package keylist is the format of a list family's value: a JSON array of the children's keys.
package keylist

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"example.com/lodestar/internal/keyspace"
)

// MaxKeyCount is the longest list. With the list's own key, its children fit in one request.
const MaxKeyCount = keyspace.MaxKeysPerCommand - 1

var errNotAList = errors.New("the key's value is not a list, expected a JSON array of keys")

// Encode returns the value of a list with keys, which are UTF-8.
func Encode(keys []string) []byte {
	var value bytes.Buffer
	encoder := json.NewEncoder(&value)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(keys) // Strings always encode.
	return bytes.TrimSuffix(value.Bytes(), []byte("\n"))
}

// Decode returns the children of a key that was read as a list. An absent key has none. A request may name each result.
func Decode(value []byte, exists bool) (keys []string, _ error) {
	if exists && (json.Unmarshal(value, &keys) != nil || keys == nil) {
		return nil, errNotAList
	}
	if len(keys) > MaxKeyCount {
		return nil, &keyspace.LimitError{Quantity: "list length", Size: len(keys), Limit: MaxKeyCount}
	}
	for _, key := range keys {
		if key == "" {
			return nil, errNotAList
		}
		if err := keyspace.CheckKeySize(len(key)); err != nil {
			return nil, fmt.Errorf("a child of the list: %w", err)
		}
	}
	return keys, nil
}
