package existence

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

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
	Keys      string  `json:"keys"`
	KeyColumn string  `json:"key_column,omitempty"`
	Absence   Absence `json:"absence,omitzero"`
}

// Absence is the version of a family's keys that are not in the filter, and the index of its record. It is zero before the family's first gap.
type Absence struct {
	Version   keyspace.Version `json:"version"`
	WrittenAt keyspace.Index   `json:"written_at"`
}

func (p *KeyPattern) getFamily() string { return string(keyspace.GetFamily([]byte(p.Keys))) }

type scopedFamily struct {
	template *keytemplate.Template
	absence  Absence
}

// Scope is the set of keys for which a filter of an external database was built. It is immutable.
type Scope struct {
	patterns []KeyPattern
	families map[string]scopedFamily
	encoded  string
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
	scope := &Scope{patterns: patterns, families: map[string]scopedFamily{}, encoded: string(encoded)}
	for _, pattern := range patterns {
		template, err := keytemplate.Parse(pattern.Keys, pattern.KeyColumn)
		if err != nil {
			return nil, fmt.Errorf("existence filter has key pattern %q, %w", pattern.Keys, err)
		}
		scope.families[pattern.getFamily()] = scopedFamily{template, pattern.Absence}
	}
	return scope, nil
}

// FindAbsence finds only keys that the origin maps to a row, and cannot reject as invalid.
func (s *Scope) FindAbsence(key []byte) (_ Absence, isFound bool) {
	family, isFound := s.families[string(keyspace.GetFamily(key))]
	return family.absence, isFound && family.template.IsCanonicalKey(key)
}

// ExcludeFamily returns a filter that replaces f, shares its memory and answers no key of family. It returns nil if that would answer no key at all.
func (f *Filter) ExcludeFamily(family string) *Filter {
	if f.Scope == nil || !f.IsComplete() {
		return nil
	}
	patterns := slices.DeleteFunc(slices.Clone(f.Scope.patterns), func(p KeyPattern) bool { return p.getFamily() == family })
	if len(patterns) == 0 {
		return nil
	}
	narrowed := new(Filter)
	narrowed.Scope, _ = NewScope(patterns) // They were parsed before.
	narrowed.layers.Store(f.layers.Load())
	narrowed.setBitCount.Store(f.setBitCount.Load())
	narrowed.mergedEnd.Store(uint32(EndCursor))
	return narrowed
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
