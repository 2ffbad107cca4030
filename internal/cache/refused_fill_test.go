package cache

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/verify/testsize"
)

func TestReadRefusedAtTheWaiterLimitOccupiesNoFill(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFleet(t, 1)
	f.backend.originLatency = 100 * time.Millisecond
	f.writeUnseen(priceKey)
	f.writeUnseen(catalogKey)
	f.run(time.Second)
	node := f.nodes["r0-0"]
	var waiting *call
	for range node.options.Memory.MaxWaiterCount {
		waiting = node.get(priceKey)
	}
	node.get(catalogKey).expectStatus(frontend.StatusRefused)
	waiting.expectStatus(frontend.StatusOK)
	if count := node.fills.GetCount(); count != 0 {
		t.Errorf("%d fills remain without a waiter or a fetch, expected 0", count)
	}
}
