package simulated

import (
	"testing"
	"time"

	"example.com/lodestar/internal/network/rpc"
)

func TestOriginWithoutTheLogIsUnavailable(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.startOrigin()
	h.waitUntilReady()
	h.world.IsBlocked = func(from, to rpc.Address) bool { return from == h.getAddress() || to == h.getAddress() }
	h.world.Run(12 * time.Second)
	if h.origin.CheckConfirmed() == nil {
		t.Fatal("CheckConfirmed = nil, expected the error with which the origin refuses reads")
	}
	if h.origin.CheckAvailable() == nil {
		t.Fatal("CheckAvailable = nil after 12s without the log, expected an error")
	}
	h.world.IsBlocked = func(_, _ rpc.Address) bool { return false }
	h.world.Run(12 * time.Second)
	if err := h.origin.CheckAvailable(); err != nil {
		t.Fatalf("CheckAvailable = %v after the log's return, expected nil", err)
	}
}
