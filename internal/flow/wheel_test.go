package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
)

func TestDeadlineQueueMatchesAMap(t *testing.T) {
	var queue DeadlineQueue[uint64]
	deadlines, random, now := map[uint64]clock.Instant{}, rand.New(rand.NewPCG(1, 2)), clock.Instant(time.Hour)
	for step := range 5000 {
		id := queue.GetNextID()
		deadlines[id] = now.Add(time.Duration(random.Int64N(int64(8*time.Second))) - time.Second)
		queue.Push(id, deadlines[id])
		takenID := id - random.Uint64N(100)
		_, isExpected := deadlines[takenID]
		if value, isFound := queue.Take(takenID); isFound != isExpected || isFound && value != takenID {
			t.Fatalf("Take(%d) = %d, %v, expected isFound = %v", takenID, value, isFound, isExpected)
		}
		delete(deadlines, takenID)
		now = now.Add(time.Duration(random.Int64N(int64(2 * WheelResolution))))
		if step%1000 == 999 {
			now = now.Add(4 * time.Second) // more than one turn of the wheel
		}
		queue.TakeExpired(now, func(id uint64) {
			if deadline, isPending := deadlines[id]; !isPending || deadline > now {
				t.Fatalf("%d expired at %d, expected that once, from %d", id, now, deadline)
			}
			delete(deadlines, id)
		})
		for id, deadline := range deadlines {
			if deadline <= now {
				t.Fatalf("%d is pending at %d, expected it to expire at %d", id, now, deadline)
			}
		}
	}
	if queue.GetCount() != len(deadlines) {
		t.Errorf("count = %d, expected %d", queue.GetCount(), len(deadlines))
	}
}
