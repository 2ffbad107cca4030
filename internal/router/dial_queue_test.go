package router

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
)

func TestClientWithoutAGatewayDialsAFewNodesAtATime(t *testing.T) {
	const nodeCount, clientCount = 64, 40
	firstDialed := map[string]int{}
	for seed := range uint64(clientCount) {
		f := new(fixture)
		f.startRouter(clock.Instant(time.Hour), Config{Region: "r0", UsesGateways: true, Random: rand.New(rand.NewPCG(seed, 1))})
		f.SetPlacement(f.now, makeRegionMap(nodeCount))
		if f.runFor(10 * TickInterval); len(f.sockets) != maxFirstDialCount {
			t.Fatalf("dial count = %d before any handshake has ended, expected %d", len(f.sockets), maxFirstDialCount)
		}
		for _, socket := range f.sockets {
			firstDialed[socket.connection.link.member.Name]++
		}
		f.sockets[0].connection.HandleClose(f.now, io.EOF)
		if f.runFor(TickInterval); len(f.sockets) <= maxFirstDialCount {
			t.Fatalf("dial count = %d after a failed dial, expected another", len(f.sockets))
		}
		for index := 1; index < len(f.sockets); index++ {
			hello := native.Hello{Member: f.sockets[index].connection.link.member, Status: native.Status{IsReady: true}}
			f.sockets[index].connection.HandleInput(f.now, native.AppendFrame([]byte(native.UpgradeReply), native.TypeHello, &hello))
		}
		if count := f.GetStatistics().ReadyLinkCount; count < nodeCount-1 {
			t.Fatalf("ready link count = %d, expected each handshake to start the next without a tick, up to %d", count, nodeCount-1)
		}
	}
	if len(firstDialed) < nodeCount*3/4 {
		t.Errorf("%d clients started with %d different nodes, expected most of the %d", clientCount, len(firstDialed), nodeCount)
	}
}

func TestSilentShardDoesNotDelayTheDialsToAnother(t *testing.T) {
	const shardCount = keyspace.ShardCount(2)
	f := new(fixture)
	f.startRouter(clock.Instant(time.Hour), Config{Region: "r0", UsesGateways: true})
	for index := range int(shardCount) {
		placementMap := makeRegionMap(2 * maxFirstDialCount)
		placementMap.Shard = shardCount.GetShard(index)
		f.SetPlacement(f.now, placementMap)
	}
	if expected := int(shardCount) * maxFirstDialCount; len(f.sockets) != expected {
		t.Errorf("dial count = %d, expected %d", len(f.sockets), expected)
	}
}
