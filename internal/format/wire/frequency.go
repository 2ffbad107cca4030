package wire

import "example.com/lodestar/internal/keyspace"

// Frequency ranks an entry by how often a cache node has had it read, on a logarithmic scale
// from 0, for not lately, to 15. Chunks and snapshots of format 2 keep it in the
// high bits of the entry's kind, so it takes no space.
type Frequency uint8

const (
	frequencyShift = 4
	kindMask       = 1<<frequencyShift - 1
)

// SetFrequency replaces the frequency of the first entry of data.
func SetFrequency(data []byte, frequency Frequency) {
	data[0] = data[0]&kindMask | byte(frequency)<<frequencyShift
}

// ParseRankedEntry decodes the first entry of data, which may have a frequency. entry.Key and entry.Value alias data.
func ParseRankedEntry(data []byte, entry *keyspace.Entry) (remainder []byte, _ Frequency, err error) {
	if remainder, err = parseEntry(data, entry, kindMask, keyspace.KindInvalidated); err != nil {
		return nil, 0, err
	}
	return remainder, Frequency(data[0] >> frequencyShift), nil
}

// Tier selects entries by their rank in frequency.
type Tier uint8

// The tiers.
const (
	// TierAll is every entry.
	TierAll Tier = iota
	// TierHottest is the most read 1/128 of the entries.
	TierHottest
	// TierHot is the rest of the most read 1/32.
	TierHot
	// TierBothHot is TierHottest and TierHot.
	TierBothHot
)
