package flow

import (
	"math"
	"math/bits"

	"example.com/lodestar/internal/keyspace"
)

// A key's counters share one block, which is one cache line.
const (
	countersPerKey    = 4
	countersPerColumn = 8
)

type block [countersPerKey][countersPerColumn]uint16

// Sketch is a count-min sketch with conservative update.
type Sketch struct {
	blocks      []block
	decayCursor int
}

// NewSketch returns a sketch of blockCount blocks of 64 bytes.
func NewSketch(blockCount int) *Sketch { return &Sketch{blocks: make([]block, blockCount)} }

// AddReads adds readCount to a key's count and returns the new estimate.
func (s *Sketch) AddReads(hash keyspace.Hash, readCount uint32) uint16 {
	// The low bits of hash select the admission server, so they are not uniform there.
	index, _ := bits.Mul64(uint64(hash), uint64(len(s.blocks)))
	var counters [countersPerKey]*uint16
	least := uint16(math.MaxUint16)
	for column := range counters {
		counters[column] = &s.blocks[index][column][hash>>(16+8*column)%countersPerColumn]
		least = min(least, *counters[column])
	}
	estimate := uint16(min(uint64(least)+uint64(readCount), math.MaxUint16))
	for _, counter := range counters {
		*counter = max(*counter, estimate)
	}
	return estimate
}

// DecayBlocks halves the counters of the next blockCount blocks, so that no call
// has to visit the whole sketch.
func (s *Sketch) DecayBlocks(blockCount int) {
	for range blockCount {
		next := &s.blocks[s.decayCursor]
		s.decayCursor = (s.decayCursor + 1) % len(s.blocks)
		if *next == (block{}) {
			continue
		}
		for column := range next {
			for row := range next[column] {
				next[column][row] /= 2
			}
		}
	}
}
