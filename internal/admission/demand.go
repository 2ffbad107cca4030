package admission

import (
	"math/bits"
	"time"
)

const (
	// demandBlockCount makes the sketch of recent demand 4 MiB.
	demandBlockCount = 1 << 16
	demandHalfLife   = 20 * time.Second
	// decayedBlocksPerTick covers the sketch once per demandHalfLife.
	decayedBlocksPerTick = int(demandBlockCount * tickInterval / demandHalfLife)

	// levelCount is the number of demand levels: four for each doubling.
	levelCount = 64
)

// getDemandLevel maps demand to a level below levelCount. Demands below 8 have
// a level each.
func getDemandLevel(demand uint16) int {
	shift := max(0, bits.Len16(demand)-3)
	return 4*shift + int(demand>>shift)
}
