package hitratio

import (
	"math"
	"math/rand/v2"
	"sort"
)

// trace is a named generator of key numbers. Its sizes scale with the cache's
// capacity in entries.
type trace struct {
	name     string
	generate func(random *rand.Rand, capacity int) []uint64
}

const requestsPerEntry = 100

var traces = []trace{
	{"zipf 0.99, 10x keys", makeZipfTrace(0.99, 10, 1)},
	{"zipf 0.99, 100x keys", makeZipfTrace(0.99, 100, 1)},
	{"zipf 0.8, 10x keys", makeZipfTrace(0.8, 10, 1)},
	{"zipf 0.8, 2x keys", makeZipfTrace(0.8, 2, 1)},
	{"zipf 0.99, 5 shifts", makeZipfTrace(0.99, 10, 5)},
	{"zipf 0.8, 5 shifts", makeZipfTrace(0.8, 10, 5)},
	{"zipf 0.99, 20 shifts", makeZipfTrace(0.99, 10, 20)},
	{"zipf 0.99 with scans", generateScans},
	{"zipf 0.99 with a loop", generateLoop},
	{"newest keys", generateNewest},
}

// newZipf returns a sampler of ranks below keyCount. rand.Zipf needs an exponent above 1.
func newZipf(random *rand.Rand, exponent float64, keyCount int) func() uint64 {
	cumulative, total := make([]float64, keyCount), 0.0
	for rank := range cumulative {
		total += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = total
	}
	return func() uint64 { return uint64(sort.SearchFloat64s(cumulative, random.Float64()*total)) }
}

func makeRequests(capacity int, getKey func(index int) uint64) []uint64 {
	requests := make([]uint64, capacity*requestsPerEntry)
	for index := range requests {
		requests[index] = getKey(index)
	}
	return requests
}

// makeZipfTrace uses disjoint keys in each of phaseCount phases.
func makeZipfTrace(exponent float64, keysPerEntry, phaseCount int) func(*rand.Rand, int) []uint64 {
	return func(random *rand.Rand, capacity int) []uint64 {
		drawRank := newZipf(random, exponent, capacity*keysPerEntry)
		return makeRequests(capacity, func(index int) uint64 {
			return uint64(index*phaseCount/(capacity*requestsPerEntry))<<32 | drawRank()
		})
	}
}

// generateScans interrupts Zipf traffic with ten scans of new keys, each three
// times the capacity.
func generateScans(random *rand.Rand, capacity int) []uint64 {
	drawRank := newZipf(random, 0.99, capacity*10)
	return makeRequests(capacity, func(index int) uint64 {
		if index/capacity%10 >= 7 {
			return 1<<32 | uint64(index)
		}
		return drawRank()
	})
}

// generateLoop makes every third request part of a cycle over three times the capacity.
func generateLoop(random *rand.Rand, capacity int) []uint64 {
	drawRank := newZipf(random, 0.99, capacity*10)
	return makeRequests(capacity, func(index int) uint64 {
		if index%3 == 0 {
			return 1<<32 | uint64(index/3%(3*capacity))
		}
		return drawRank()
	})
}

// generateNewest shifts continuously: a key appears every ten requests, and
// popularity falls with age.
func generateNewest(random *rand.Rand, capacity int) []uint64 {
	drawAge := newZipf(random, 0.8, capacity*10)
	return makeRequests(capacity, func(index int) uint64 { return 1<<32 + uint64(index/10) - drawAge() })
}
