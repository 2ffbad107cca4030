package keyspace

import (
	"fmt"
	"strconv"
	"strings"
)

// Version rises with each write of a key. Version 0 means never written.
// Versions of different keys are unrelated, and so are versions and indexes.
type Version uint64

// LogID identifies one log. It is random and never 0.
type LogID uint64

const (
	progressTagMask LogID = 0xffff << 48
	progressTag     LogID = 0xe57e << 48
	replacementBit  LogID = 1 << 47
)

// NewLogID makes the ID of a fleet's only log from random bits.
func NewLogID(random uint64, needsProgress bool) LogID {
	id := LogID(random|1) &^ replacementBit
	switch {
	case needsProgress:
		return id&^progressTagMask | progressTag
	case id.NeedsProgress():
		return id &^ progressTagMask
	default:
		return id
	}
}

// NeedsProgress reports whether applications also write the log's origin directly,
// so that a head must cover the origin's progress (I4). It is part of the ID, so
// that no replica's configuration or lost disk can omit the rule.
func (id LogID) NeedsProgress() bool { return id&progressTagMask == progressTag }

// AsReplacement turns an ID from NewLogID into that of a log that succeeds another.
func (id LogID) AsReplacement() LogID { return id | replacementBit }

// IsReplacement reports whether an earlier log may have granted name leases. In an ID of an earlier release it is random.
func (id LogID) IsReplacement() bool { return id&replacementBit != 0 }

// The ID of a fleet's only log is odd. Any other is even, and its next bits hold its Shard.
const shardMask LogID = 1<<(1+2*shardIndexBits) - 1

// WithShard turns an ID from NewLogID into that of shard's log.
func (id LogID) WithShard(shard Shard) LogID {
	if shard.IsWhole() {
		return id
	}
	return id&^shardMask | LogID(shard)<<1
}

// GetShard returns the shard whose records the log holds. It is part of the ID, so that every data
// directory, snapshot, head and piece of evidence says for which keys it is valid.
func (id LogID) GetShard() Shard {
	if shard := Shard(id & shardMask >> 1); id%2 == 0 && shard.IsValid() {
		return shard
	}
	return 0
}

// CheckShard returns an error unless the log is that of expected.
func (id LogID) CheckShard(expected Shard) error {
	if shard := id.GetShard(); shard != expected {
		return fmt.Errorf("log %016x belongs to %v, expected %v: check the data directory and the order of [[shards]], whose number is fixed by lodestar init", uint64(id), shard, expected)
	}
	return nil
}

// Index is a record's position in one log. It is the origin's publish
// sequence, so indexes are contiguous.
type Index uint64

// Offset is a position in a named log. Offsets are ordered only within one LogID.
type Offset struct {
	LogID LogID
	Index Index
}

func (o Offset) String() string { return fmt.Sprintf("%016x/%d", uint64(o.LogID), o.Index) }

// UnmarshalText parses the form that String returns.
func (o *Offset) UnmarshalText(text []byte) error {
	logIDText, indexText, _ := strings.Cut(string(text), "/")
	logID, logIDError := strconv.ParseUint(logIDText, 16, 64)
	index, indexError := strconv.ParseUint(indexText, 10, 64)
	if logIDError != nil || indexError != nil || len(logIDText) != 16 || logID == 0 {
		return fmt.Errorf("offset is %q, expected a nonzero log ID of 16 hexadecimal digits, a slash and an index", text)
	}
	*o = Offset{LogID: LogID(logID), Index: Index(index)}
	return nil
}

// Kind says what is known about a key at a version.
type Kind uint8

// The kinds of an entry or record.
const (
	// KindValue means that the key has Value.
	KindValue Kind = iota + 1
	// KindAbsent means that the key was deleted or, at version 0, never written.
	KindAbsent
	// KindInvalidated means that the version exists and its content is unknown.
	KindInvalidated
	// KindDiscarded is a record that says that keys of its slot may have changed without a record. Its key is
	// their family, or empty for all families, and its version is above theirs. Earlier releases discard all families.
	KindDiscarded
)

// Entry is one key's state at one version.
type Entry struct {
	Key     []byte
	Value   []byte
	Version Version
	Kind    Kind
}

// Record is one write in the log.
type Record struct {
	Entry
	Index Index
	Slot  Slot
}
