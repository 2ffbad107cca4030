package store

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/prefetch"
)

var benchmarkEntryCount = flag.Int("entries", 15_000_000, "entry count of the benchmarks' data set")

const (
	benchmarkPartitionCount keyspace.PartitionCount = 256
	benchmarkVersion        keyspace.Version        = 1 << 30 // four bytes
	requestCount                                    = 1 << 22
	batchSize                                       = 32
)

var (
	familyPrefixes = [...]string{"price:{", "stock:{", "catalog:{"}
	familySizes    = [...]int{32, 16, 256}
	valueBytes     = make([]byte, keyspace.MaxValueBytes)
)

// makeDataSetLookup appends a key to keys and returns its lookup. Value has the
// size of the key's family.
func makeDataSetLookup(keys *[]byte, index int) Lookup {
	start := len(*keys)
	*keys = append(strconv.AppendInt(append(*keys, familyPrefixes[index%3]...), int64(index/3), 10), '}')
	key := (*keys)[start:]
	return Lookup{Key: key, Hash: keyspace.HashKey(key), Partition: benchmarkPartitionCount.LocateKey(key), Value: valueBytes[:familySizes[index%3]]}
}

func makeRequests(drawIndex func() int) []Lookup {
	requests, keys := make([]Lookup, requestCount), make([]byte, 0, requestCount*20)
	for index := range requests {
		requests[index] = makeDataSetLookup(&keys, drawIndex())
	}
	return requests
}

func drawUniform() int { return rand.IntN(*benchmarkEntryCount) }

// drawZipf inverts the continuous approximation of Zipf 0.99, and scatters the ranks.
func drawZipf() int {
	rank := math.Pow(rand.Float64()*(math.Pow(float64(*benchmarkEntryCount), 0.01)-1)+1, 100)
	return int(rank) * 2654435761 % *benchmarkEntryCount
}

func putLookup(s *testStore, lookup *Lookup, version keyspace.Version, mode PutMode) PutResult {
	return s.Put(lookup.Partition, lookup.Hash, &keyspace.Entry{Key: lookup.Key, Value: lookup.Value, Version: version, Kind: keyspace.KindValue}, mode)
}

func loadDataSet(b *testing.B, memoryLimit int64) *testStore {
	return fillWithDataSet(newTestStore(b, memoryLimit, benchmarkPartitionCount))
}

func fillWithDataSet(s *testStore) *testStore {
	keys, lookups := make([]byte, 0, batchSize*32), make([]Lookup, 0, batchSize)
	for start := 0; start < *benchmarkEntryCount; start += batchSize {
		keys, lookups = keys[:0], lookups[:0]
		for index := start; index < min(start+batchSize, *benchmarkEntryCount); index++ {
			lookups = append(lookups, makeDataSetLookup(&keys, index))
		}
		s.Prefetch(lookups)
		for index := range lookups {
			putLookup(s, &lookups[index], benchmarkVersion, PutDemanded)
		}
	}
	return s
}

func readBatch(b *testing.B, s *testStore, lookups []Lookup, buffer []byte) {
	if count, _ := s.GetBatch(lookups, buffer); count != len(lookups) || lookups[count-1].Kind == 0 {
		b.Error("a resident key was not returned")
	}
}

// BenchmarkResident reports the time per key in a store that holds the data set.
func BenchmarkResident(b *testing.B) {
	s := loadDataSet(b, 4<<30)
	stats := s.GetStats()
	b.Logf("%.2f bytes per entry beyond key and value", float64(stats.ResidentBytes-stats.LiveBytes)/float64(stats.EntryCount))
	uniform, zipf := makeRequests(drawUniform), makeRequests(drawZipf)
	runtime.GC()
	measureReads := func(requests []Lookup, size int) func(*testing.B) {
		return func(b *testing.B) {
			lookups, buffer := make([]Lookup, size), make([]byte, 16<<10)
			for index := 0; index < b.N; index += size {
				copy(lookups, requests[index%len(requests):])
				readBatch(b, s, lookups, buffer)
			}
		}
	}
	b.Run("get/uniform/single", measureReads(uniform, 1))
	b.Run("get/uniform/batch", measureReads(uniform, batchSize))
	b.Run("get/zipf/batch", measureReads(zipf, batchSize))
	b.Run("get/cached/batch", measureReads(uniform[:1024], batchSize))
	b.Run("get/zipf/parallel", func(b *testing.B) {
		b.RunParallel(func(iterations *testing.PB) {
			lookups, buffer := make([]Lookup, batchSize), make([]byte, 16<<10)
			for index := rand.IntN(requestCount); iterations.Next(); index++ {
				if index%batchSize == 0 {
					copy(lookups, zipf[index%requestCount:])
					readBatch(b, s, lookups, buffer)
				}
			}
		})
	})
	b.Run("roofline", func(b *testing.B) { measureRoofline(b, s) })
	version := benchmarkVersion
	for _, isPrefetched := range []bool{false, true} {
		b.Run("overwrite/prefetch="+strconv.FormatBool(isPrefetched), func(b *testing.B) {
			for index := range b.N {
				if isPrefetched && index%batchSize == 0 {
					s.Prefetch(uniform[index%requestCount:][:batchSize])
				}
				if version++; putLookup(s, &uniform[index%requestCount], version, PutUpdate) != PutStored {
					b.Fatal("a resident key was not updated")
				}
			}
		})
	}
	b.Run("transfer", func(b *testing.B) { measureTransfer(b, s) })
}

// measureRoofline moves the bytes of a uniform batched read with no other work:
// one random index line, and one random cell that is copied.
func measureRoofline(b *testing.B, s *testStore) {
	size, buffer := uint64(s.arena.touchedPageCount<<s.pageShift), make([]byte, 512)
	cellSizes := [...]int{54, 38, 280}
	random := rand.NewPCG(1, 0)
	var buckets, cells [batchSize]prefetch.Range
	for start := 0; start < b.N; start += batchSize {
		for index := range cells {
			draw := random.Uint64()
			buckets[index].Address = unsafe.Add(s.base, draw>>32*size>>32)
			cells[index] = prefetch.Range{Address: unsafe.Add(s.base, draw&math.MaxUint32*size>>32), Size: cellSizes[(start+index)%3]}
		}
		prefetch.FirstLines(buckets[:])
		prefetch.Prefixes(cells[:])
		for _, cell := range cells {
			copy(buffer, getBytes(cell.Address, cell.Size))
		}
	}
}

// measureTransfer copies every partition to an empty store, in hash order.
func measureTransfer(b *testing.B, donor *testStore) {
	var scanTime, putTime time.Duration
	var data []byte
	var entry keyspace.Entry
	for range b.N {
		receiver := newTestStore(b, 4<<30, benchmarkPartitionCount)
		for partition := range keyspace.Partition(benchmarkPartitionCount) {
			for cursor, isLast := keyspace.Hash(0), false; !isLast; {
				start := time.Now()
				data, cursor, isLast = donor.Scan(partition, cursor, wire.TierAll, 256<<10, data[:0])
				scanTime += time.Since(start)
				start = time.Now()
				for remaining := data; len(remaining) > 0; {
					remaining, _, _ = wire.ParseRankedEntry(remaining, &entry) // an error shows in the count
					receiver.Put(partition, keyspace.HashKey(entry.Key), &entry, PutSpeculative)
				}
				putTime += time.Since(start)
			}
		}
		if count := receiver.GetStats().EntryCount; count != int64(*benchmarkEntryCount) {
			b.Fatalf("the receiver has %d entries, expected %d", count, *benchmarkEntryCount)
		}
		receiver.Close()
	}
	b.ReportMetric(float64(scanTime)/float64(b.N**benchmarkEntryCount), "scan-ns/entry")
	b.ReportMetric(float64(putTime)/float64(b.N**benchmarkEntryCount), "put-ns/entry")
}

// BenchmarkLoad includes building and hashing the keys. At 1 GiB half the Puts evict.
func BenchmarkLoad(b *testing.B) {
	for _, gibibytes := range []int{4, 1} {
		b.Run(strconv.Itoa(gibibytes)+"GiB", func(b *testing.B) {
			for range b.N {
				loadDataSet(b, int64(gibibytes)<<30).Close()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N**benchmarkEntryCount), "ns/entry")
		})
	}
}

// BenchmarkVariedOverwrites writes ten times the data set to a full store, with
// sizes from 0.5 to 1.5 times each family's. It then writes 1 MiB values.
func BenchmarkVariedOverwrites(b *testing.B) {
	memoryLimit := int64(*benchmarkEntryCount) * 120
	s := loadDataSet(b, memoryLimit)
	var key []byte
	var batchTimes, largeTimes []time.Duration
	version, start := benchmarkVersion, time.Now()
	b.ResetTimer()
	for index := range 10 * *benchmarkEntryCount * b.N {
		key = key[:0]
		lookup := makeDataSetLookup(&key, drawUniform())
		lookup.Value = valueBytes[:len(lookup.Value)/2+rand.IntN(len(lookup.Value)+1)]
		version++
		putLookup(s, &lookup, version, PutDemanded)
		if index%batchSize == 0 {
			now := time.Now()
			batchTimes, start = append(batchTimes, now.Sub(start)), now
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(10**benchmarkEntryCount*b.N), "ns/put")
	b.ReportMetric(100*float64(s.GetStats().LiveBytes)/float64(memoryLimit), "live-%")
	largeCount := 0
	for index := range 100 {
		start := time.Now()
		if putEntry(s, &keyspace.Entry{Key: makeKey(index), Value: valueBytes, Kind: keyspace.KindValue}, PutDemanded) == PutStored {
			largeCount++
		}
		largeTimes = append(largeTimes, time.Since(start))
	}
	b.ReportMetric(float64(largeCount), "stored-%/1MiB-put")
	slices.Sort(batchTimes)
	b.ReportMetric(float64(batchTimes[len(batchTimes)*9999/10000].Microseconds()), "p99.99-µs/32puts")
	b.ReportMetric(float64(slices.Max(largeTimes).Microseconds()), "max-µs/1MiB-put")
}

func BenchmarkNew(b *testing.B) {
	for b.Loop() {
		s, err := New(Options{MemoryLimit: 64 << 20, PartitionCount: benchmarkPartitionCount})
		if err != nil {
			b.Fatal(err)
		}
		s.Close()
	}
}
