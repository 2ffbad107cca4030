package store

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

// countResidentBytes asks the kernel.
func countResidentBytes(t *testing.T, memory []byte) (byteCount int) {
	states := make([]byte, (len(memory)+os.Getpagesize()-1)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&states[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for _, state := range states {
		byteCount += int(state&1) * os.Getpagesize()
	}
	return byteCount
}

func TestResidentMemoryStaysWithinTheLimitWhileItMovesBetweenSegments(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	s := newFourSegmentStore(t, 64<<20)
	for partition := range testSegmentCount {
		for range 8 {
			s.addEntries(s.limit/8, PutDemanded, partition)
			s.Prefault(keyspace.Partition(partition))
			residentBytes := 0
			for _, measured := range s.segments {
				residentBytes += countResidentBytes(t, measured.data)
			}
			if maxBytes := s.pool.pageCount<<s.pageShift + testSegmentCount*os.Getpagesize(); residentBytes > maxBytes {
				t.Fatalf("%d bytes of pages are resident, expected at most %d", residentBytes, maxBytes)
			}
		}
		s.expectLivePercent(t, partition, 40, 100)
	}
}

// countWritableBytes returns the part of the segments' pages that vm.overcommit_memory=2 and RLIMIT_DATA count.
func countWritableBytes(t *testing.T, segments []*segment) (byteCount int) {
	maps, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(maps)) {
		var start, end int
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions); err != nil || permissions[1] != 'w' {
			continue
		}
		for _, measured := range segments {
			base := int(uintptr(measured.base))
			byteCount += max(min(end, base+len(measured.data))-max(start, base), 0)
		}
	}
	return byteCount
}

func TestWritableMemoryFollowsTheLimitWhileItMovesBetweenSegments(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	s := newFourSegmentStore(t, 64<<20)
	for partition := range testSegmentCount {
		s.addEntries(s.limit, PutDemanded, partition)
		if writableBytes, maxBytes := countWritableBytes(t, s.segments), s.limit*5/4; writableBytes > maxBytes {
			t.Fatalf("%d bytes of pages are writable, expected at most %d", writableBytes, maxBytes)
		}
		s.expectLivePercent(t, partition, 40, 100)
	}
}

func TestSegmentEvictsIfTheKernelRefusesMoreWritableMemory(t *testing.T) {
	const keyCount, valueBytes = 20_000, 1000
	s := newTestStore(t, 64<<20, 1)
	// A shared mapping of a file that is open for reading cannot become writable.
	file, err := os.Open(os.Args[0])
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := unix.MmapPtr(int(file.Fd()), 0, unsafe.Add(s.base, s.writableBytes), hugePageBytes, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		t.Fatal(err)
	}
	if storedCount := putRange(s, 0, keyCount, valueBytes, PutDemanded); storedCount != keyCount || s.GetStats().EvictionCount == 0 {
		t.Fatalf("%d entries were stored with stats %+v, expected %d and evictions", storedCount, s.GetStats(), keyCount)
	}
	checkAllocations(t, s)
}
