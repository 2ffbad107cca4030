package simulated

import (
	"testing"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
)

func TestUnansweredReadsAreBoundedInBytes(t *testing.T) {
	const readCount, maxHeldCount = 100, 64
	h := startHarness(t, func(options *host.Options) { options.Latency = 300 * time.Millisecond })
	c := h.startClient().joinShares(0, 1)
	c.writeKey("large", make([]byte, 1<<20))
	// The second round shows that the first has released its memory.
	for round := range 2 {
		var ids []uint64
		for range readCount {
			ids = append(ids, c.sendRead("large", 0))
		}
		if reply := c.readKey("price:{1}"); reply.Kind != keyspace.KindValue {
			t.Fatalf("round %d: the read of a small value was refused: %s", round, reply.Reason)
		}
		heldCount := 0
		for _, id := range ids {
			if c.waitForRead(id).Reason != origin.ErrReadMemory.Error() {
				heldCount++
			}
		}
		if heldCount != maxHeldCount {
			t.Fatalf("round %d: the origin held %d values of 1 MiB, expected %d", round, heldCount, maxHeldCount)
		}
	}
}
