package existence

import (
	"math/rand/v2"
	"testing"
)

// buildGrownFilter returns a filter that is planned for initialCount keys and holds indexes.
func buildGrownFilter(initialCount int, indexes []int) *Filter {
	filter := New(initialCount)
	for count, index := range indexes {
		if count >= initialCount && filter.GetGrowthBytes() > 0 {
			filter.Grow()
		}
		filter.Add(getHash(index))
	}
	return filter
}

func countContained(filter *Filter, first, end int) (count int) {
	for index := first; index < end; index++ {
		if filter.MayContain(getHash(index)) {
			count++
		}
	}
	return count
}

func TestGrownFilterKeepsFalsePositivesUnderOnePercent(t *testing.T) {
	const keyCount = 220000
	for _, initialCount := range []int{0, keyCount / 100, keyCount / 11} {
		filter := buildGrownFilter(initialCount, rand.New(rand.NewPCG(1, 0)).Perm(keyCount))
		containedCount, falsePositiveCount := countContained(filter, 0, keyCount), countContained(filter, keyCount, 2*keyCount)
		t.Logf("from %d keys: %d false positives in %d, %d bytes", initialCount, falsePositiveCount, keyCount, filter.GetBytes())
		if containedCount != keyCount || falsePositiveCount >= keyCount/100 || filter.GetBytes() > 4*keyCount {
			t.Errorf("from %d keys: %d keys are contained, expected %d, under 1%% false positives and at most 4 bytes per key", initialCount, containedCount, keyCount)
		}
	}
}

func TestPartsOfDifferentCopiesMergeWithoutFalseNegatives(t *testing.T) {
	const keyCount = 50000
	random := rand.New(rand.NewPCG(1, 0))
	// The second copy had no memory to grow.
	copies := []*Filter{buildGrownFilter(3000, random.Perm(keyCount)), New(3000), buildGrownFilter(3000, random.Perm(2*keyCount))}
	for index := range keyCount {
		copies[1].Add(getHash(index))
	}
	var merged *Filter
	partCount := 0
	for cursor := Cursor(0); cursor != EndCursor; partCount++ {
		var data []byte
		data, cursor = copies[partCount%len(copies)].AppendPart(nil, cursor, 300)
		part, err := ParsePart(data)
		if err != nil {
			t.Fatal(err)
		}
		if merged == nil {
			merged = part.NewFilter()
		}
		if !merged.CanMerge(part) || countContained(merged, -2000, -1000) != 1000 {
			t.Fatalf("before part %d, the filter rejects it or excludes a key", partCount)
		}
		merged.Merge(part)
		if merged.CanMerge(part) {
			t.Fatalf("part %d can be merged twice", partCount)
		}
		merged.Add(getHash(-1 - partCount))
	}
	if count := countContained(merged, -partCount, keyCount); count != keyCount+partCount || countContained(merged, -2000, -1000) == 1000 {
		t.Fatalf("the merged filter contains %d keys, expected %d, and to exclude others", count, keyCount+partCount)
	}
}

func TestPartOfFilterWithOtherSizesCannotMerge(t *testing.T) {
	small, _ := ParsePart(encodeFilter(t, New(100)))
	large, _ := ParsePart(encodeFilter(t, New(200)))
	if small.NewFilter().CanMerge(large) {
		t.Fatal("CanMerge = true, expected false")
	}
}
