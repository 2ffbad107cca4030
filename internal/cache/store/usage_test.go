package store

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

func deleteKey(s *testStore, index int) {
	putEntry(s, &keyspace.Entry{Key: makeKey(index), Version: 2, Kind: keyspace.KindAbsent}, PutSpeculative)
}

func TestTombstonesDoNotDisplaceValues(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const liveCount = 20000
	for _, readCount := range []int{0, 1} {
		s := newTestStore(t, 4<<20, 4)
		putRange(s, 0, liveCount, 100, PutSpeculative)
		for index := liveCount; index < 11*liveCount; index++ {
			putRange(s, index, index+1, 100, PutSpeculative)
			readRange(s, index, index+readCount)
			deleteKey(s, index)
			if index%10 == 0 {
				putEntry(s, makeEntry(makeKey(index/10%liveCount), keyspace.Version(index), 100+index%7), PutSpeculative)
			}
			readRange(s, index, index+readCount)
		}
		if hitCount := readRange(s, 0, liveCount); hitCount < liveCount*999/1000 || s.GetStats().EvictionCount < liveCount {
			t.Errorf("with %d reads per tombstone, %d of %d values remain and stats = %+v, expected 99.9%% and evictions", readCount, hitCount, liveCount, s.GetStats())
		}
	}
}

func TestFrequentlyReadTombstoneSurvivesChurn(t *testing.T) {
	s := newTestStore(t, MinMemoryLimit, 4)
	deleteKey(s, 0)
	readRange(s, 0, 1)
	readRange(s, 0, 1)
	for index := range 200000 {
		deleteKey(s, 1+index)
	}
	if entry := getEntry(s, makeKey(0)); entry.Kind != keyspace.KindAbsent {
		t.Fatalf("entry = %+v, expected the tombstone", entry)
	}
}

// measureHotScan applies readsPerEntry reads per entry at Zipf exponent 1, with a write per 40 reads. The hottest
// key is first. It returns the percentages of those reads and of the entries that a hot scan then covers.
func measureHotScan(t testing.TB, s *testStore, first, readsPerEntry int) (readPercent, entryPercent float64) {
	entryCount, random := int(s.GetStats().EntryCount), rand.New(rand.NewPCG(1, uint64(first)))
	logRange := math.Log(float64(entryCount + 1))
	for readIndex := range entryCount * readsPerEntry {
		index := (first + int(math.Exp(random.Float64()*logRange)) - 1) % entryCount
		readRange(s, index, index+1)
		if readIndex%40 == 0 {
			putRange(s, index, index+1, 0, PutUpdate)
		}
	}
	entries := scanPartition(t, s, 0, wire.TierBothHot, 1<<20)
	for _, entry := range entries {
		index, _ := strconv.Atoi(string(entry.Key[len("key:"):]))
		rank := float64(1 + (index-first+entryCount)%entryCount)
		readPercent += 100 * math.Log1p(1/rank) / logRange
	}
	return readPercent, 100 * float64(len(entries)) / float64(entryCount)
}

func TestHotScanFollowsPopularityInAStoreThatNeverEvicts(t *testing.T) {
	testsize.SkipIfShort(t)
	const entryCount = 8000
	s := newTestStore(t, 8<<20, 1)
	putRange(s, 0, entryCount, 0, PutSpeculative)
	for _, first := range []int{0, entryCount / 2} {
		readPercent, entryPercent := measureHotScan(t, s, first, 200)
		idealPercent := 100 * math.Log(1+entryPercent/100*entryCount) / math.Log(1+entryCount)
		if readPercent < idealPercent-3 {
			t.Errorf("with key %d hottest, the hot scan covers %.1f%% of the reads, expected within 3 points of %.1f%%", first, readPercent, idealPercent)
		}
	}
}

// A node of the reference fleet serves about 4 reads per entry in an hour, and 90 in a day.
func BenchmarkHotScanCoverage(b *testing.B) {
	for _, readsPerEntry := range []int{4, 90} {
		b.Run(strconv.Itoa(readsPerEntry), func(b *testing.B) {
			for b.Loop() {
				s := newTestStore(b, 64<<20, 1)
				putRange(s, 0, 300_000, 0, PutSpeculative)
				readPercent, entryPercent := measureHotScan(b, s, 0, readsPerEntry)
				b.ReportMetric(readPercent, "%reads")
				b.ReportMetric(entryPercent, "%entries")
			}
		})
	}
}

func TestDrawFrequencyMatchesRealReads(t *testing.T) {
	const entryCount, readsPerEntry = 4000, 100
	s, random := newTestStore(t, 8<<20, 1), rand.New(rand.NewPCG(1, 2))
	putRange(s, 0, entryCount, 0, PutSpeculative)
	for range entryCount * readsPerEntry {
		index := random.IntN(entryCount)
		readRange(s, index, index+1)
	}
	data, _, _ := s.Scan(0, 0, wire.TierAll, math.MaxInt32, nil)
	var difference float64
	for range entryCount {
		var frequency wire.Frequency
		data, frequency, _ = wire.ParseRankedEntry(data, new(keyspace.Entry)) // an error shows in the mean
		difference += (float64(frequency) - float64(DrawFrequency(readsPerEntry))) / entryCount
	}
	// The standard error is about 0.02.
	if math.Abs(difference) > 0.15 {
		t.Fatalf("the mean frequencies differ by %.2f, expected at most 0.15", difference)
	}
}
