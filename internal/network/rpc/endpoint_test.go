package rpc_test

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

func TestConnectionUsesTheLowerVersionFromItsFirstMessage(t *testing.T) {
	for _, test := range []struct {
		isClientVersion1, isServerVersion1 bool
		expectedVersion                    wire.Version
		expectedCode                       uint8
	}{{false, false, wire.LatestVersion, 7}, {true, false, wire.Version1, 0}, {false, true, wire.Version1, 0}} {
		world, address := rpctest.NewWorld(1), rpc.Address{HostPort: "server"}
		server, client := world.Start(address), world.Start(rpc.Address{HostPort: "client"})
		server.IsVersion1, client.IsVersion1 = test.isServerVersion1, test.isClientVersion1
		var serverVersion, clientVersion wire.Version
		server.Listen(handlerFuncs{onMessage: func(conn rpc.Conn, message wire.Message) {
			serverVersion = conn.GetVersion()
			conn.Send(&wire.FetchReply{ID: message.(*wire.Fetch).ID, RefusalCode: 7})
		}})
		var link *rpc.Link
		var reply wire.FetchReply
		link = rpc.NewLink(client, address, rpc.LinkCallbacks{
			OnConnect: func() {
				clientVersion = link.GetVersion()
				link.Send(&wire.Fetch{ID: 1})
			},
			OnMessage: func(message wire.Message) { reply = *message.(*wire.FetchReply) },
		})
		world.Run(time.Second)
		if serverVersion != test.expectedVersion || clientVersion != test.expectedVersion || reply.ID != 1 || reply.RefusalCode != test.expectedCode {
			t.Errorf("versions = %d and %d, reply = %+v, expected %+v", clientVersion, serverVersion, reply, test)
		}
	}
}
