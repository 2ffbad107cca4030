package admission

import (
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

func TestListsPayForTheirRows(t *testing.T) {
	testsize.SkipIfShort(t)
	const budget = 4000
	f := startTestFleet(t, budget)
	f.countListRows = func(key string) int {
		if !strings.HasPrefix(key, "variants:") {
			return 0
		}
		return 1 + int(keyspace.HashKey([]byte(key))%39)
	}
	client := f.startClient("r0")
	for _, family := range []string{"variants", "catalog"} {
		client.offerUniqueKeys(budget, 6*time.Second, family, false)
	}
	client.offerUniqueKeys(budget, 6*time.Second, "price", false)
	f.world.Run(6 * time.Second)
	rowCounts := map[string]float64{}
	for _, key := range f.listRecentReads(4 * time.Second) {
		rowCounts[string(keyspace.GetFamily([]byte(key)))] += float64(max(f.countListRows(key), 1)) / 4 / budget
	}
	checkRange(t, "fraction of the budget that rows take", rowCounts["variants"]+rowCounts["catalog"]+rowCounts["price"], 0.95, 1.02)
	checkRange(t, "fraction that prices take, with weight 4 of 5", rowCounts["price"], 0.75, 0.82)
}
