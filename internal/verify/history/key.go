package history

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
)

// Key stands for the key "family:{item}" without a pointer. A key whose item is
// below the data set's item count is a base key; every other starts absent.
type Key uint64

const familyBits = 2

// NewKey returns the key of item in dataset.Families[familyIndex].
func NewKey(familyIndex int, item uint64) Key { return Key(item<<familyBits | uint64(familyIndex)) }

// ParseKey is the inverse of Key.String.
func ParseKey(text string) (Key, error) {
	family, tag, _ := strings.Cut(text, ":")
	familyIndex := slices.Index(dataset.Families[:], family)
	item, err := strconv.ParseUint(strings.Trim(tag, "{}"), 10, 64-familyBits)
	if familyIndex < 0 || err != nil || NewKey(familyIndex, item).String() != text {
		return 0, fmt.Errorf("key is %q, expected family:{item} with a family in %v and a decimal item", text, dataset.Families)
	}
	return NewKey(familyIndex, item), nil
}

// FamilyIndex returns the index of the key's family in dataset.Families.
func (k Key) FamilyIndex() int { return int(k & (1<<familyBits - 1)) }

// Family returns the name of the key's family.
func (k Key) Family() string { return dataset.Families[k.FamilyIndex()] }

// Item returns the key's item.
func (k Key) Item() uint64 { return uint64(k >> familyBits) }

// Hash returns a well-mixed function of the key. Distinct keys have distinct hashes.
func (k Key) Hash() uint64 {
	product := uint64(k) * 0x9e3779b97f4a7c15
	return (product ^ product>>32) * 0xd6e8feb86659fd93
}

// LocateShard returns the index of the key's shard, in a fleet of count shards.
func (k Key) LocateShard(count keyspace.ShardCount) int {
	if count <= 1 {
		return 0
	}
	return count.LocateKey(k.Append(make([]byte, 0, 32)))
}

// Append appends the key's text to destination.
func (k Key) Append(destination []byte) []byte {
	return dataset.AppendKey(destination, k.FamilyIndex(), k.Item())
}

func (k Key) String() string { return string(k.Append(make([]byte, 0, 32))) }
