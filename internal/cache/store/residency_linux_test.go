package store

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/lodestar/internal/keyspace"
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
