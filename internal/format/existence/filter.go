// Package existence implements the filter that proves that a key was never
// written. A filter has no false negatives, however many keys it holds.
package existence

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"

	"example.com/lodestar/internal/keyspace"
)

// MaxBytes bounds a filter's size, in memory and encoded.
const MaxBytes = 2 << 20

const (
	formatVersion = 1
	headerBytes   = 8 // format version and block count, 32 bits each
	bitsPerKey    = 13
	wordsPerBlock = 8
	blockBytes    = wordsPerBlock * 8
	maxBlockCount = (MaxBytes - headerBytes) / blockBytes

	// bitMixer is an odd multiplier that makes the bit positions depend on the
	// whole hash, and not on the high bits that select the block.
	bitMixer = 0x9e3779b97f4a7c15
)

// block is one cache line. A key sets one bit in each word.
type block [wordsPerBlock]atomic.Uint64

// Filter is a blocked Bloom filter over key hashes, with about 0.3% false
// positives at its planned key count. Its methods are safe for concurrent use.
type Filter struct{ blocks []block }

// GetSizeBytes returns the memory that a filter needs for keyCount keys. If
// the result is MaxBytes or more, New returns a smaller filter, which has more
// false positives.
func GetSizeBytes(keyCount int) int { return getBlockCount(keyCount) * blockBytes }

func getBlockCount(keyCount int) int {
	const blockBits = blockBytes * 8
	return max(1, (keyCount*bitsPerKey+blockBits-1)/blockBits)
}

// New returns an empty filter that is planned for keyCount keys.
func New(keyCount int) *Filter {
	return &Filter{blocks: make([]block, min(getBlockCount(keyCount), maxBlockCount))}
}

// locateBits returns the block of hash and its bit positions, six bits each
// from the most significant end.
func (f *Filter) locateBits(hash keyspace.Hash) (*block, uint64) {
	index, _ := bits.Mul64(uint64(hash), uint64(len(f.blocks)))
	return &f.blocks[index], uint64(hash) * bitMixer
}

// Add records that the key with hash exists.
func (f *Filter) Add(hash keyspace.Hash) {
	words, positions := f.locateBits(hash)
	for index := range words {
		// Most additions repeat a key; the load keeps the cache line shared.
		if mask := uint64(1) << (positions >> 58); words[index].Load()&mask == 0 {
			words[index].Or(mask)
		}
		positions <<= 6
	}
}

// MayContain returns false only if no Add of hash returned before the call.
func (f *Filter) MayContain(hash keyspace.Hash) bool {
	words, positions := f.locateBits(hash)
	for index := range words {
		if words[index].Load()>>(positions>>58)&1 == 0 {
			return false
		}
		positions <<= 6
	}
	return true
}

// GetBytes returns the memory that the filter occupies.
func (f *Filter) GetBytes() int { return len(f.blocks) * blockBytes }

// AppendBinary implements encoding.BinaryAppender. The encoding contains every
// hash whose Add returned before the call. It has no checksum.
func (f *Filter) AppendBinary(destination []byte) ([]byte, error) {
	destination = slices.Grow(destination, headerBytes+f.GetBytes())
	destination = binary.LittleEndian.AppendUint32(destination, formatVersion)
	destination = binary.LittleEndian.AppendUint32(destination, uint32(len(f.blocks)))
	for blockIndex := range f.blocks {
		for wordIndex := range wordsPerBlock {
			destination = binary.LittleEndian.AppendUint64(destination, f.blocks[blockIndex][wordIndex].Load())
		}
	}
	return destination, nil
}

// Parse decodes the output of AppendBinary. The filter does not alias data.
func Parse(data []byte) (*Filter, error) {
	if len(data) < headerBytes {
		return nil, fmt.Errorf("existence filter has %d bytes, expected at least %d", len(data), headerBytes)
	}
	if version := binary.LittleEndian.Uint32(data); version != formatVersion {
		return nil, fmt.Errorf("existence filter has format version %d, expected %d", version, formatVersion)
	}
	blockCount, data := int(binary.LittleEndian.Uint32(data[4:])), data[headerBytes:]
	if blockCount < 1 || blockCount > maxBlockCount || len(data) != blockCount*blockBytes {
		return nil, fmt.Errorf("existence filter declares %d blocks and has %d bytes, expected 1 to %d blocks of %d bytes",
			blockCount, len(data), maxBlockCount, blockBytes)
	}
	filter := &Filter{blocks: make([]block, blockCount)}
	for index := range blockCount * wordsPerBlock {
		filter.blocks[index/wordsPerBlock][index%wordsPerBlock].Store(binary.LittleEndian.Uint64(data[index*8:]))
	}
	return filter, nil
}
