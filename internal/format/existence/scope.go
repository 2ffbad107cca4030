package existence

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/keyspace/keytemplate"
)

// scopedFormat precedes an encoding in another format. Its header is the format and
// the size of the JSON array of KeyPattern that follows.
const (
	scopedFormat      = 3
	scopedHeaderBytes = 8
)

// KeyPattern holds the arguments of keytemplate.Parse for one family.
type KeyPattern struct {
	Keys      string `json:"keys"`
	KeyColumn string `json:"key_column,omitempty"`
}

// Scope is the set of keys for which a filter of an external database was built. It is immutable.
type Scope struct {
	templatesByFamily map[string]*keytemplate.Template
	encoded           string
}

// NewScope returns the scope of these families.
func NewScope(patterns []KeyPattern) (*Scope, error) {
	encoded, err := json.Marshal(patterns)
	if err != nil {
		return nil, err
	}
	return parseScope(encoded)
}

func parseScope(encoded []byte) (*Scope, error) {
	var patterns []KeyPattern
	if err := json.Unmarshal(encoded, &patterns); err != nil {
		return nil, fmt.Errorf("existence filter has invalid key patterns: %w", err)
	}
	scope := &Scope{templatesByFamily: map[string]*keytemplate.Template{}, encoded: string(encoded)}
	for _, pattern := range patterns {
		template, err := keytemplate.Parse(pattern.Keys, pattern.KeyColumn)
		if err != nil {
			return nil, fmt.Errorf("existence filter has key pattern %q, %w", pattern.Keys, err)
		}
		scope.templatesByFamily[string(keyspace.GetFamily([]byte(pattern.Keys)))] = template
	}
	return scope, nil
}

// ContainsKey is true only for keys that the origin maps to a row, and cannot reject as invalid.
func (s *Scope) ContainsKey(key []byte) bool {
	template := s.templatesByFamily[string(keyspace.GetFamily(key))]
	return template != nil && template.IsCanonicalKey(key)
}

// isEqual accepts nil scopes.
func (s *Scope) isEqual(other *Scope) bool {
	return s == other || s != nil && other != nil && s.encoded == other.encoded
}

// appendScope appends nothing if scope is nil.
func appendScope(destination []byte, scope *Scope) []byte {
	if scope == nil {
		return destination
	}
	destination = binary.LittleEndian.AppendUint32(destination, scopedFormat)
	return append(binary.LittleEndian.AppendUint32(destination, uint32(len(scope.encoded))), scope.encoded...)
}

// cutScope is the inverse of appendScope.
func cutScope(data []byte) (_ *Scope, remainder []byte, _ error) {
	if len(data) < scopedHeaderBytes || binary.LittleEndian.Uint32(data) != scopedFormat {
		return nil, data, nil
	}
	size, data := int(binary.LittleEndian.Uint32(data[4:])), data[scopedHeaderBytes:]
	if size > len(data) {
		return nil, nil, fmt.Errorf("existence filter declares %d bytes of key patterns, expected at most %d", size, len(data))
	}
	scope, err := parseScope(data[:size])
	return scope, data[size:], err
}
