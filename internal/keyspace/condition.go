package keyspace

import (
	"crypto/sha256"
	"slices"

	"github.com/zeebo/xxh3"
)

// MaxConditionTags bounds Condition.Tags.
const MaxConditionTags = 16

// ConditionKind is what a Condition requires of a key. The values cross the wire, so they do not change.
type ConditionKind uint8

// The kinds.
const (
	// ConditionAbsent requires that the key have no value.
	ConditionAbsent ConditionKind = iota + 1
	// ConditionPresent requires that it have one.
	ConditionPresent
	// ConditionEqual requires a value with the Digest.
	ConditionEqual
	// ConditionMatch requires a value with one of the Tags.
	ConditionMatch
	// ConditionNoneMatch is the negation of ConditionMatch.
	ConditionNoneMatch
)

// EntityTag identifies a value at a version. It has a hash, because a fleet that is created again reuses versions.
type EntityTag struct {
	Version   Version
	ValueHash uint64
}

// MakeEntityTag returns the tag of a read's result.
func MakeEntityTag(version Version, value []byte) EntityTag {
	return EntityTag{Version: version, ValueHash: xxh3.Hash(value)}
}

// Condition restricts a write to some states of its key. It is immutable. It holds
// no value, so a conditional write needs no more memory than any other on its way to the origin.
type Condition struct {
	Kind ConditionKind
	// Digest is the SHA-256 of the expected value.
	Digest [sha256.Size]byte
	Tags   []EntityTag
}

// NewEqualCondition returns the condition that the key's value is exactly expected.
func NewEqualCondition(expected []byte) *Condition {
	return &Condition{Kind: ConditionEqual, Digest: sha256.Sum256(expected)}
}

// AllowsDelete reports whether c is met only by a key that has a value, as the condition of a delete must be.
func (c *Condition) AllowsDelete() bool {
	return c.Kind != ConditionAbsent && c.Kind != ConditionNoneMatch
}

// NeedsVersion reports whether IsMet depends on its version argument.
func (c *Condition) NeedsVersion(kind Kind, value []byte) bool {
	if len(c.Tags) == 0 || kind != KindValue {
		return false
	}
	hash := MakeEntityTag(0, value).ValueHash
	return slices.ContainsFunc(c.Tags, func(tag EntityTag) bool { return tag.ValueHash == hash })
}

// IsMet takes the key's state. KindInvalidated stands for a value above MaxValueBytes, which equals no other.
func (c *Condition) IsMet(kind Kind, value []byte, version Version) bool {
	switch c.Kind {
	case ConditionAbsent:
		return kind == KindAbsent
	case ConditionPresent:
		return kind != KindAbsent
	case ConditionEqual:
		return kind == KindValue && sha256.Sum256(value) == c.Digest
	default:
		isMatch := kind == KindValue && slices.Contains(c.Tags, MakeEntityTag(version, value))
		return isMatch == (c.Kind == ConditionMatch)
	}
}
