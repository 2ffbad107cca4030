package cache

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
)

func writeItems(f *testFleet, count int) (keys []string) {
	for item := range count {
		keys = append(keys, fmt.Sprintf("price:{%d}", item))
		f.write(keys[item])
	}
	f.run(time.Second)
	return keys
}

func TestIndependentForwardsShareMessages(t *testing.T) {
	f := startFleet(t, 1)
	keys, node := writeItems(f, 2000), f.nodes["r0-1"]
	arrivals := map[clock.Instant]bool{}
	editMessages(f, func(*wire.Fetch) { arrivals[f.nodes["r0-0"].process.Now()] = true })
	var calls []*call
	for _, key := range keys {
		calls = append(calls, node.get(key))
		f.run(100 * time.Microsecond)
	}
	for _, c := range calls {
		c.expectFresh(1, frontend.SourcePeer)
	}
	if keysPerMessage := len(keys) / len(arrivals); keysPerMessage < 10 {
		t.Errorf("keys per message = %d at 10,000 reads/s, expected at least 10", keysPerMessage)
	}
}

func TestSequentialForwardsAreRarelyDelayed(t *testing.T) {
	f := startFleet(t, 1)
	keys, node := writeItems(f, 2000), f.nodes["r0-1"]
	roundTrip, delayedCount := node.get(keys[0]).wait().latency, 0
	for _, key := range keys[1:] {
		if node.get(key).expectFresh(1, frontend.SourcePeer).latency > roundTrip {
			delayedCount++
		}
	}
	if delayedCount > 5 {
		t.Errorf("%d of %d reads were delayed, expected only those of one trial period", delayedCount, len(keys))
	}
}
