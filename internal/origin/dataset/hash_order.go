package dataset

import (
	"iter"
	"slices"

	"example.com/lodestar/internal/keyspace"
)

const (
	// maxRunKeys bounds the keys that are sorted together. Each takes 16 bytes.
	maxRunKeys = 1 << 20

	// A Key holds, from its low bits: the family index, the item, and the high bits of the hash.
	familyBits    = 2
	itemBits      = 40
	hashShift     = familyBits + itemBits
	sortDigitBits = (64 - hashShift) / 2
)

// Key identifies a key of the data set.
type Key uint64

// GetFamilyIndex returns the key's index in Families.
func (k Key) GetFamilyIndex() int { return int(k % (1 << familyBits)) }

// GetItem returns the key's item.
func (k Key) GetItem() uint64 { return uint64(k) >> familyBits % MaxItems }

// ListKeysByHash yields the keys of the items that ListItems yields, in runs that
// are each sorted by the first 22 bits of the key's hash. A cache node loads
// entries fastest in that order, and later scans them fastest too.
func (x *PartitionIndex) ListKeysByHash(partition keyspace.Partition, itemCount uint64) iter.Seq[Key] {
	return func(yield func(Key) bool) {
		// The hash spreads items evenly, so the run rarely grows.
		run := make([]Key, 0, min(itemCount/uint64(x.partitionCount)*uint64(len(Families))*17/16, maxRunKeys))
		yieldRun := func() bool {
			sortByHash(run)
			isStopped := slices.ContainsFunc(run, func(key Key) bool { return !yield(key) })
			run = run[:0]
			return !isStopped
		}
		var text []byte
		for item := range x.ListItems(partition, itemCount) {
			if len(run)+len(Families) > maxRunKeys && !yieldRun() {
				return
			}
			for familyIndex := range Families {
				text = AppendKey(text[:0], familyIndex, item)
				run = append(run, Key(keyspace.HashKey(text)>>hashShift<<hashShift)|Key(item<<familyBits)|Key(familyIndex))
			}
		}
		yieldRun()
	}
}

// sortByHash is a radix sort of two digits.
func sortByHash(keys []Key) {
	const digitCount = 1 << sortDigitBits
	source, destination := keys, make([]Key, len(keys))
	for _, shift := range [...]int{hashShift, hashShift + sortDigitBits} {
		var offsets [digitCount]int
		for _, key := range source {
			offsets[key>>shift%digitCount]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, key := range source {
			offset := &offsets[key>>shift%digitCount]
			destination[*offset] = key
			*offset++
		}
		source, destination = destination, source
	}
}
