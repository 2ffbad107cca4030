package simulated

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/originlink"
	"example.com/lodestar/internal/network/rpc"
)

var linkAddress = rpc.Address{Region: "r0", HostPort: "client:1"}

// startLink starts a client that keeps a connection to each of replicas.
func startLink(replicas []*harness) {
	var addresses []rpc.Address
	for _, h := range replicas {
		addresses = append(addresses, h.getAddress())
	}
	originlink.New(replicas[0].world.Start(linkAddress), addresses, rpc.LinkCallbacks{OnMessage: func(wire.Message) {}})
}

func isActive(h *harness) bool { return h.origin != nil && h.origin.CheckReady() == nil }

// The active replica keeps its paths to the log. Its only client reaches just the standbys.
func TestOriginThatNoClientReachesHandsOver(t *testing.T) {
	t.Parallel()
	replicas := startReplicas(t, 64)
	startLink(replicas)
	if err := blockActiveReplica(replicas); err != nil {
		t.Fatal(err)
	}
	if replicas[0].world.RunUntil(30*time.Second, func() bool { return isActive(replicas[0]) }) {
		t.Fatal("the origin has returned to the preferred replica, expected it to stay with one that the client reaches")
	}
}

// The client's connection stays open at the active replica, where no packet of it arrives.
func TestOriginThatIsCutOffFromConnectedClientsHandsOver(t *testing.T) {
	t.Parallel()
	replicas := startReplicas(t, 64)
	startLink(replicas)
	replicas[0].world.Run(time.Second)
	requireNoError(t, blockActiveReplica(replicas))
}

func TestOriginWithAnIdleClientStaysActive(t *testing.T) {
	t.Parallel()
	replicas := startReplicas(t, 64)
	first := replicas[0]
	startLink(replicas)
	first.world.Run(time.Second)
	// Only the standbys have this client, and it keeps connecting anew.
	for range 15 {
		client := first.world.Start(rpc.Address{Region: "r0", HostPort: "client:2"})
		originlink.New(client, []rpc.Address{replicas[1].getAddress(), replicas[2].getAddress()}, rpc.LinkCallbacks{OnMessage: func(wire.Message) {}})
		if first.world.RunUntil(time.Second, func() bool { return !isActive(first) }) {
			t.Fatal("the first replica has handed over, expected it to stay active for its idle client")
		}
		client.Kill()
	}
}

// blockActiveReplica drops the client's packets to the first replica, and returns an error unless another takes over.
func blockActiveReplica(replicas []*harness) error {
	first := replicas[0]
	if !isActive(first) {
		first.t.Fatalf("the first replica is not active: %v", first.origin.CheckReady())
	}
	first.world.IsBlocked = func(from, to rpc.Address) bool { return from == linkAddress && to == first.getAddress() }
	if !first.world.RunUntil(15*time.Second, func() bool { return slices.ContainsFunc(replicas[1:], isActive) }) {
		return errors.New("no standby is active after 15s, expected one that the client reaches")
	}
	return nil
}

// The former process has the name of the preferred replica, and its own address in its config file.
func TestFormerProcessOfAMovedReplicaIsNotActivated(t *testing.T) {
	t.Parallel()
	replicas := startReplicas(t, 64)
	moved, former := replicas[0], replicas[0].copyOrigin()
	former.fs, former.options.Address, former.options.LockID = vfs.NewCrashableMem(), "origin:9", 9
	former.options.Replicas = slices.Clone(moved.options.Replicas)
	former.options.Replicas[0].Address = former.getAddress()
	startLink(replicas)
	expectActive := func(expected *harness) {
		t.Helper()
		moved.waitUntil(5*time.Second, "a replica was active", func() bool { return isActive(former) || isActive(expected) })
		if isActive(former) {
			t.Fatal("the former process is active, expected a replica that the client reaches")
		}
	}
	moved.stopOrigin()
	expectActive(replicas[1])

	former.startOrigin()
	former.waitUntilAvailable()
	moved.world.Run(time.Second)
	failed, active := replicas[1], replicas[2]
	failed.stopOrigin()
	expectActive(active)

	// The return names both processes as the successor, and only the former one hears of it at once.
	moved.startOrigin()
	moved.waitUntil(time.Minute, "the return began", func() bool { return !isActive(active) })
	moved.process.Pause()
	moved.world.Run(200 * time.Millisecond)
	moved.process.Resume()
	expectActive(moved)
}
