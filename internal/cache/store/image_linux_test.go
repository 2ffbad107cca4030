package store

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

func makeSharedOptions(t testing.TB, limit int64, partitionCount keyspace.PartitionCount, segmentCount int) Options {
	file, err := CreateSharedFile()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return Options{MemoryLimit: limit, PartitionCount: partitionCount, SegmentCount: segmentCount, File: file}
}

func adoptStore(t testing.TB, options Options, image *Image) *testStore {
	t.Helper()
	s, err := Adopt(options, image)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return &testStore{s, s.segments[0], &s.common}
}

func TestAdoptedStoreMatchesMap(t *testing.T) {
	t.Parallel()
	for seed := range testsize.ChooseCount(uint64(6), 1) {
		random, segmentCount := rand.New(rand.NewPCG(seed, 1)), 3-int(seed%2)*2
		options := makeSharedOptions(t, MinMemoryLimit*int64(segmentCount), 16, segmentCount)
		m := &model{t: t, random: random, store: newSegmentedStore(t, options), memoryLimit: options.MemoryLimit, keyCount: 20_000, entries: map[string]*keyspace.Entry{}}
		evictionCount := int64(0)
		for range 10 {
			m.maxValueSize = 512 << random.IntN(6)
			for step := range 2000 {
				if m.applyPut(); step%20 == 0 {
					m.applyGetBatch()
					m.store.Rebalance()
				}
			}
			m.applyDrop() // Its cells are not all free yet.
			m.checkContents()
			evictionCount += m.observedCount
			m.store, m.observedCount, m.rejectionCount = adoptStore(t, options, m.store.Detach()), 0, 0
			m.checkContents()
		}
		if checkAllocations(t, m.store); evictionCount == 0 {
			t.Fatalf("seed %d evicted nothing", seed)
		}
	}
}

func TestAdoptedStoreFreesDroppedPartitions(t *testing.T) {
	options := makeSharedOptions(t, 16<<20, 1, 1)
	s := newSegmentedStore(t, options)
	putRange(s, 0, 50_000, 100, PutDemanded)
	s.Drop(0)
	if s = adoptStore(t, options, s.Detach()); readRange(s, 0, 50_000) != 0 {
		t.Fatal("a dropped entry is resident")
	}
	checkAllocations(t, s)
}

func TestAdoptRejectsAnotherLayout(t *testing.T) {
	for name, edit := range map[string]func(*Options, *Image){
		"limit":           func(o *Options, _ *Image) { o.MemoryLimit++ },
		"partition count": func(o *Options, _ *Image) { o.PartitionCount *= 2 },
		"segment count":   func(o *Options, _ *Image) { o.SegmentCount++ },
		"version":         func(_ *Options, image *Image) { image.Layout.Version++ },
	} {
		options := makeSharedOptions(t, 16<<20, 4, 2)
		image := newSegmentedStore(t, options).Detach()
		edit(&options, image)
		if _, err := Adopt(options, image); err == nil || !strings.Contains(err.Error(), "layout") {
			t.Errorf("with another %s, error = %v, expected one about the layout", name, err)
		}
	}
}

func TestAdoptEvictsWhatExceedsItsPool(t *testing.T) {
	options := makeSharedOptions(t, 16<<20, 1, 1)
	s := newSegmentedStore(t, options)
	s.pool.freeCount.Add(20) // as in a build with less fixed memory
	putRange(s, 0, 30_000, 1000, PutDemanded)
	if s = adoptStore(t, options, s.Detach()); s.pool.getFreeCount() != 0 || s.GetStats().EvictionCount == 0 {
		t.Fatalf("%d pages are free with stats %+v, expected 0 and evictions", s.pool.getFreeCount(), s.GetStats())
	}
	checkAllocations(t, s)
}

func TestLayoutMatchesItsVersion(t *testing.T) {
	const expected = "1:775e7abddcd3acab"
	options := makeSharedOptions(t, 16<<20, 4, 1)
	s := newSegmentedStore(t, options)
	for index := range 4000 {
		key := append(makeKey(index%3000), strings.Repeat("k", index%3000%150)...)
		entry := makeEntry(key, keyspace.Version(index)<<(index%50), index*index%1500)
		if index%7 == 0 {
			entry.Kind, entry.Value = keyspace.KindAbsent, nil
		}
		putEntry(s, entry, PutSpeculative+PutMode(index%4))
	}
	image, digest := s.Detach(), sha256.New()
	if _, err := io.Copy(digest, io.NewSectionReader(options.File, 0, math.MaxInt64)); err != nil {
		t.Fatal(err)
	}
	fmt.Fprintf(digest, "%+v %+v", image.Segments[0].Tables, image.Segments[0].Classes)
	if actual := fmt.Sprintf("%d:%.8x", layoutVersion, digest.Sum(nil)); actual != expected {
		t.Fatalf("layout version and digest are %q, expected %q; if the format has changed, raise layoutVersion before you update this test", actual, expected)
	}
}

func TestSharedFileStaysWithinTheLimitWhileMemoryMovesBetweenSegments(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	options := makeSharedOptions(t, 64<<20, testSegmentCount, testSegmentCount)
	s := tagPartitions(newSegmentedStore(t, options))
	for partition := range testSegmentCount {
		for range 8 {
			s.addEntries(s.limit/8, PutDemanded, partition)
			s.Prefault(keyspace.Partition(partition))
			var status unix.Stat_t
			if err := unix.Fstat(int(options.File.Fd()), &status); err != nil || status.Blocks*512 > options.MemoryLimit {
				t.Fatalf("the file has %d bytes of memory and error %v, expected at most %d", status.Blocks*512, err, options.MemoryLimit)
			}
		}
		s.expectLivePercent(t, partition, 40, 100)
	}
}

// The kernel may lack a free huge page, so the test checks the requests and not their result.
func TestSharedPagesAreCollapsedAsTheyAreTouched(t *testing.T) {
	s := newSegmentedStore(t, makeSharedOptions(t, 256<<20, 1, 1))
	putRange(s, 0, 30_000, 1000, PutDemanded)
	if expected := roundUp(s.arena.touchedPageCount<<s.pageShift, hugePageBytes); s.arena.collapsedBytes != expected {
		t.Fatalf("collapsedBytes = %d, expected %d", s.arena.collapsedBytes, expected)
	}
}
