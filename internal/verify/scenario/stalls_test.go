package scenario

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// recordStalls returns the times of the pauses and resumptions of a process that is down from 5 s to 10 s.
func recordStalls(t *testing.T, seed uint64) (times []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
		defer cancel()
		isUp := func() bool { return time.Since(startedAt)/(5*time.Second) != 1 }
		recordTime := func() error {
			times = append(times, time.Since(startedAt))
			return nil
		}
		if err := repeatStalls(ctx, rand.New(rand.NewPCG(seed, 0)), 0.3, stallTarget{isUp, isUp, recordTime, recordTime}); err != nil {
			t.Fatal(err)
		}
	})
	return times
}

func TestStallsFollowTheSeedAndLeaveTheProcessRunning(t *testing.T) {
	times := recordStalls(t, 1)
	if len(times)%2 != 0 || !slices.Equal(times, recordStalls(t, 1)) || slices.Equal(times, recordStalls(t, 2)) {
		t.Fatalf("times = %v, expected a resumption for each pause, and the same times only for the same seed", times)
	}
	var total time.Duration
	for pair := range slices.Chunk(times, 2) {
		if total += pair[1] - pair[0]; pair[0]/(5*time.Second) == 1 {
			t.Errorf("a stall began at %v, expected none while the process is down", pair[0])
		}
	}
	if total < 24*time.Second || total > 33*time.Second {
		t.Errorf("the stalls took %v, expected about 30%% of 95 s", total)
	}
}
