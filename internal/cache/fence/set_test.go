package fence

import (
	"math"
	"math/rand/v2"
	"testing"

	"example.com/lodestar/internal/keyspace"
)

func TestOverflowedSetAdmitsNoReplacedVersion(t *testing.T) {
	const floor, writeCount = 100, 5 * maxSetKeys
	for _, isRange := range []bool{false, true} {
		set, random := NewSet(floor, 1), rand.New(rand.NewPCG(1, 1))
		if isRange {
			set.LimitToRange(math.MaxUint64 / 4)
		}
		hashes := make([]keyspace.Hash, writeCount)
		for index := range hashes {
			hashes[index] = keyspace.Hash(random.Uint64())
			set.Raise(hashes[index], 2, floor+1+keyspace.Index(index))
		}
		if len(set.versions) > maxSetKeys || !set.CanAdmit(floor+writeCount) || isRange && !set.CanAdmit(floor) {
			t.Errorf("isRange = %v: the set has %d keys and floor %d, expected at most %d keys and a usable floor", isRange, len(set.versions), set.base.Floor, maxSetKeys)
		}
		for index, hash := range hashes {
			if keyFence := set.GetFence(hash); keyFence.Check(1, floor+keyspace.Index(index)) == Admitted {
				t.Fatalf("isRange = %v: the version before write %d is admitted, expected a rejection", isRange, index)
			}
		}
	}
}
