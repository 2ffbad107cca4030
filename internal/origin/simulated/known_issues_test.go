package simulated

import (
	"errors"
	"testing"
	"time"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/knownissue"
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
	var symptom error
	if h.origin.CheckAvailable() == nil {
		symptom = errors.New("CheckAvailable = nil after 12s without the log, expected an error")
	}
	knownissue.ExpectFailure(t, symptom)
}
