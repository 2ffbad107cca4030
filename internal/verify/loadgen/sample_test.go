package loadgen

import (
	"testing"
	"time"

	"example.com/lodestar/internal/verify/history"
)

func TestLargeRunKeepsEveryWriteAndAShareOfTheHottestReads(t *testing.T) {
	const operationCount = 2300
	for plannedReadCount, expectedReadCount := range map[float64]int{0: operationCount, 200e6: operationCount, 2000e6: operationCount / 10} {
		isSampled := (&Sample{PlannedReadCount: plannedReadCount}).newSelector([]uint64{7})
		readCount := 0
		for millisecond := range operationCount {
			read := history.Operation{Key: history.NewKey(0, 7), Scheduled: time.Duration(millisecond) * time.Millisecond, PageIndex: 1}
			if isSampled(&read) {
				readCount++
			}
			if !isSampled(&history.Operation{Key: read.Key, Scheduled: read.Scheduled, Kind: history.KindSet}) {
				t.Fatalf("a write at %v of %v planned reads is not kept", read.Scheduled, plannedReadCount)
			}
		}
		if readCount != expectedReadCount {
			t.Errorf("%d reads are kept with %v planned, expected %d", readCount, plannedReadCount, expectedReadCount)
		}
	}
}
