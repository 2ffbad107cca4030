package simulated

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/admission"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/originlink"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/network/rpc"
)

// restartUnreachable restarts the first replica where the log reaches it and one of two clients does not, as behind a stale DNS record.
func restartUnreachable(replicas []*harness) {
	first := replicas[0]
	var addresses []rpc.Address
	for _, h := range replicas {
		addresses = append(addresses, h.getAddress())
	}
	for _, name := range []string{"current:1", "stale:1"} {
		originlink.New(first.world.Start(rpc.Address{Region: "r0", HostPort: name}), addresses, rpc.LinkCallbacks{OnMessage: func(wire.Message) {}})
	}
	first.world.Run(time.Second)
	first.stopOrigin()
	replicas[1].waitUntilActive(2 * time.Second)
	first.world.IsBlocked = func(from, to rpc.Address) bool { return from.HostPort == "stale:1" && to == first.getAddress() }
	first.startOrigin()
	first.waitUntilAvailable()
}

func TestOriginReturnsOnlyOnceItsClientsReachThePreferredReplica(t *testing.T) {
	t.Parallel()
	replicas := startReplicas(t, 64)
	first := replicas[0]
	restartUnreachable(replicas)
	if first.world.RunUntil(30*time.Second, func() bool { return first.origin.CheckReady() == nil }) {
		t.Fatal("the origin has returned to a replica that a client does not reach")
	}
	first.healNetwork()
	first.waitUntilActive(10 * time.Second)
}

func TestShutdownHandsOverToAReplicaThatTheClientsReach(t *testing.T) {
	t.Parallel()
	replicas := startReplicas(t, 64)
	restartUnreachable(replicas)
	second := replicas[1]
	second.world.Run(2 * time.Second)
	second.process.Do(second.origin.BeginDrain)
	replicas[2].waitUntilActive(time.Second)
}

func TestMissesDoNotWaitForAnIdlePredecessor(t *testing.T) {
	t.Parallel()
	replicas := startReplicas(t, 64)
	first, address := replicas[0], rpc.Address{Region: "r0", HostPort: "admission:1"}
	process := first.world.Start(address)
	server, err := admission.NewServer(process, admission.Options{
		Origins: []rpc.Address{first.getAddress(), replicas[1].getAddress()}, Servers: []rpc.Address{address},
		Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(),
	})
	requireNoError(t, err)
	process.Listen(server)
	var status wire.FetchStatus
	node := first.world.Start(rpc.Address{Region: "r0", HostPort: "node:1"})
	link := rpc.NewLink(node, address, rpc.LinkCallbacks{OnMessage: func(message wire.Message) { status = message.(*wire.FetchReply).Status }})
	first.world.Run(3 * time.Second)
	first.process.Do(func() { first.origin.Promote("origin-1", func(error) {}) })
	replicas[1].waitUntilActive(time.Second)
	fetch := &wire.Fetch{ID: 1, Key: []byte("price:{1}"), Region: "r0", Mode: wire.FetchOrigin, Timeout: time.Second, Required: keyspace.Offset{LogID: testLogID}}
	node.Do(func() { link.Send(fetch) })
	first.waitUntil(routing.StallMargin/2, "the successor answered a miss", func() bool { return status == wire.FetchHit })
}
