package rpc_test

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

func TestConnectionNeedsTheOldestVersionAtBothEnds(t *testing.T) {
	const unsupported = wire.OldestVersion - 1
	for _, test := range []struct{ client, server, expected wire.Version }{
		{wire.LatestVersion, wire.LatestVersion, wire.LatestVersion},
		{wire.LatestVersion + 1, wire.LatestVersion, wire.LatestVersion},
		{wire.LatestVersion, wire.LatestVersion + 1, wire.LatestVersion},
		{wire.OldestVersion, wire.LatestVersion, wire.OldestVersion},
		{wire.LatestVersion, wire.OldestVersion, wire.OldestVersion},
		{unsupported, wire.LatestVersion, 0},
		{wire.LatestVersion, unsupported, 0},
		{wire.LatestVersion, 1, 0},
	} {
		world, address := rpctest.NewWorld(1), rpc.Address{HostPort: "server"}
		server, client := world.Start(address), world.Start(rpc.Address{HostPort: "client"})
		server.VersionLimit, client.VersionLimit = test.server, test.client
		var serverVersion, clientVersion wire.Version
		server.Listen(handlerFuncs{closes: make(chan error, 100), onMessage: func(conn rpc.Conn, _ wire.Message) {
			serverVersion = conn.GetVersion()
			conn.Send(&wire.FetchReply{})
		}})
		var link *rpc.Link
		link = rpc.NewLink(client, address, rpc.LinkCallbacks{
			OnConnect: func() { link.Send(&wire.Fetch{}) },
			OnMessage: func(wire.Message) { clientVersion = link.GetVersion() },
		})
		world.Run(time.Second)
		if serverVersion != test.expected || clientVersion != test.expected {
			t.Errorf("the client used version %d and the server %d, expected %+v", clientVersion, serverVersion, test)
		}
	}
}
