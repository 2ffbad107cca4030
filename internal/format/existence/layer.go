package existence

import (
	"math/bits"
	"sync/atomic"

	"example.com/lodestar/internal/keyspace"
)

const (
	wordsPerBlock = 8
	blockBytes    = wordsPerBlock * 8
	blockBits     = blockBytes * 8

	// bitMixer is an odd multiplier that makes the bit positions depend on the
	// whole hash, and not on the high bits that select the block.
	bitMixer = 0x9e3779b97f4a7c15
)

// block is one cache line. A key sets one bit in each word.
type block [wordsPerBlock]atomic.Uint64

// layer is a blocked Bloom filter. A higher hash never has an earlier block.
type layer []block

// locateBits returns the block of hash and its bit positions, six bits each
// from the most significant end.
func (l layer) locateBits(hash keyspace.Hash) (*block, uint64) {
	index, _ := bits.Mul64(uint64(hash), uint64(len(l)))
	return &l[index], uint64(hash) * bitMixer
}

// addHash returns the number of bits that it has set.
func (l layer) addHash(hash keyspace.Hash) (setCount int64) {
	words, positions := l.locateBits(hash)
	for index := range words {
		setCount += setBits(&words[index], 1<<(positions>>58))
		positions <<= 6
	}
	return setCount
}

// setBits returns how many bits of mask were clear. Most additions repeat a key,
// and the load keeps their cache line shared.
func setBits(word *atomic.Uint64, mask uint64) (setCount int64) {
	if mask&^word.Load() == 0 {
		return 0
	}
	return int64(bits.OnesCount64(mask &^ word.Or(mask)))
}

func (l layer) mayContain(hash keyspace.Hash) bool {
	words, positions := l.locateBits(hash)
	for index := range words {
		if words[index].Load()>>(positions>>58)&1 == 0 {
			return false
		}
		positions <<= 6
	}
	return true
}
