package fill

import (
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestFillAndFetchTablesMatchMaps(t *testing.T) {
	var fills fillTable
	var fetches fetchTable
	expectedFetches := map[string]*fetch{}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 50_000 {
		key := strconv.Itoa(random.IntN(1 + step/10))
		expected := expectedFetches[key]
		if expected == nil {
			if step > 0 && fills.find([]byte(key)) != nil {
				t.Fatalf("found a fill of %q, expected none", key)
			}
			added := &fetch{fill: &Fill{key: []byte(key)}}
			fills.add(added.fill)
			fetches.add(added)
			expectedFetches[key] = added
			continue
		}
		if fetches.take(expected.ID+uint64(len(fetches.slots))<<20) != nil {
			t.Fatal("an unknown ID took the fetch in its slot")
		}
		if fills.find([]byte(key)) != expected.fill || fetches.take(expected.ID) != expected || fetches.take(expected.ID) != nil {
			t.Fatalf("the fill or fetch of %q was not found exactly once", key)
		}
		fills.remove(expected.fill)
		delete(expectedFetches, key)
	}
	if fills.count != len(expectedFetches) || fetches.count != len(expectedFetches) {
		t.Errorf("counts = %d and %d, expected %d", fills.count, fetches.count, len(expectedFetches))
	}
}
