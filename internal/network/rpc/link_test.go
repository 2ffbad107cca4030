package rpc_test

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

func TestLinkTracksRemoteProcess(t *testing.T) {
	world := rpctest.NewWorld(1)
	remoteAddress := rpc.Address{Region: "r1", HostPort: "remote:1"}
	startRemote := func() *rpctest.Process {
		remote := world.Start(remoteAddress)
		remote.Listen(handlerFuncs{onMessage: func(rpc.Conn, wire.Message) {}, closes: make(chan error, 100)})
		return remote
	}
	remote, local := startRemote(), world.Start(rpc.Address{Region: "r0", HostPort: "local:1"})
	connectCount, disconnectCount := 0, 0
	link := rpc.NewLink(local, remoteAddress, rpc.LinkCallbacks{OnConnect: func() { connectCount++ }, OnDisconnect: func() { disconnectCount++ }})
	expectState := func(after time.Duration, expected rpc.LinkState) {
		t.Helper()
		world.Run(after)
		if state := link.GetState(); state != expected {
			t.Fatalf("state at %v = %d, expected %d", world.GetElapsed(), state, expected)
		}
	}
	expectState(0, rpc.LinkStarting)
	if link.Send(&wire.HeadQuery{}) {
		t.Fatal("Send = true before the connection, expected false")
	}
	expectState(time.Second, rpc.LinkUp)

	remote.Pause()
	link.Send(&wire.HeadQuery{})
	expectState(100*time.Millisecond, rpc.LinkUp)
	expectState(20*time.Millisecond, rpc.LinkStalled)
	remote.Resume()
	expectState(40*time.Millisecond, rpc.LinkUp)

	// A pause of the local process is not a failure of the link.
	link.Send(&wire.HeadQuery{})
	local.Pause()
	world.Run(time.Minute)
	local.Resume()
	expectState(100*time.Millisecond, rpc.LinkUp)

	remote.Kill()
	expectState(40*time.Millisecond, rpc.LinkDown)
	remote = startRemote()
	expectState(400*time.Millisecond, rpc.LinkUp)

	remote.Pause() // an idle link finds this by itself
	expectState(10*time.Second, rpc.LinkDown)
	if connectCount != 2 || disconnectCount != 2 {
		t.Fatalf("connectCount = %d and disconnectCount = %d, expected 2 and 2", connectCount, disconnectCount)
	}
}

func TestLinkMeasuresQueueDelayAboveItsLeastRoundTrip(t *testing.T) {
	world, remoteAddress := rpctest.NewWorld(1), rpc.Address{Region: "r1", HostPort: "remote:1"}
	oneWayDelay := 30 * time.Millisecond
	world.GetDelay = func(_, _ rpc.Address) time.Duration { return oneWayDelay }
	remote := world.Start(remoteAddress)
	remote.Listen(handlerFuncs{closes: make(chan error, 100)})
	link := rpc.NewLink(world.Start(rpc.Address{Region: "r0", HostPort: "local:1"}), remoteAddress, rpc.LinkCallbacks{})
	world.Run(time.Second)
	expectDelay := func(expected time.Duration) {
		t.Helper()
		link.Probe()
		world.Run(500 * time.Millisecond)
		if delay := link.GetQueueDelay(); (delay - expected).Abs() > time.Millisecond {
			t.Fatalf("GetQueueDelay at %v = %v, expected %v", world.GetElapsed(), delay, expected)
		}
	}
	expectDelay(0)
	oneWayDelay = 40 * time.Millisecond
	expectDelay(20 * time.Millisecond)
	world.Run(5 * time.Minute) // the route has changed
	expectDelay(0)
	remote.Pause()
	expectDelay(420 * time.Millisecond)
}
