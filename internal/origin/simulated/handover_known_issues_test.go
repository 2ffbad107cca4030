package simulated

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/originlink"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/knownissue"
)

// The active replica keeps its paths to the log. Its only client reaches just the standbys.
func TestOriginThatNoClientReachesHandsOver(t *testing.T) {
	t.Parallel()
	replicas := startReplicas(t, 64)
	first, clientAddress := replicas[0], rpc.Address{Region: "r0", HostPort: "client:1"}
	var addresses []rpc.Address
	for _, h := range replicas {
		addresses = append(addresses, h.getAddress())
	}
	first.waitUntilActive(time.Second)
	first.world.IsBlocked = func(from, to rpc.Address) bool { return from == clientAddress && to == first.getAddress() }
	originlink.New(first.world.Start(clientAddress), addresses, rpc.LinkCallbacks{OnMessage: func(wire.Message) {}})
	isActive := func(h *harness) bool { return h.origin.CheckReady() == nil }
	var symptom error
	if !first.world.RunUntil(15*time.Second, func() bool { return slices.ContainsFunc(replicas[1:], isActive) }) {
		symptom = errors.New("no standby is active after 15s, expected one that the client reaches")
	}
	knownissue.ExpectFailure(t, symptom)
}
