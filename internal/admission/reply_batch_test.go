package admission

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

const largeFleetSize = 400

// startLargeFleet returns clients that have each sent a Fetch to both servers.
func startLargeFleet(t *testing.T, budget int) (*testFleet, []*testClient) {
	f := startTestFleet(t, budget)
	var clients []*testClient
	for index := range largeFleetSize {
		clients = append(clients, f.startClient(fmt.Sprint("r", index%3)))
		for key := range 8 {
			clients[index].fetchKey(fmt.Sprint("first:", key))
		}
	}
	f.world.Run(2 * time.Second)
	return f, clients
}

func TestLargeFleetInOverloadGetsFewPackets(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const budget, seconds, fetchInterval, fetchesPerBatch = 40_000, 3, 100 * time.Millisecond, 30
	f, clients := startLargeFleet(t, budget)
	// The messages that arrive on one route at one instant were one write.
	server, writeCounts, arrivals := getServerAddress(0), map[bool]int{}, map[rpc.Address]time.Duration{}
	f.world.OnDeliver = func(from, to rpc.Address, _ []byte, message wire.Message) {
		if from == server && message.Type() != new(wire.Pong).Type() && arrivals[to] != f.world.GetElapsed() {
			arrivals[to] = f.world.GetElapsed()
			writeCounts[to == originAddress]++
		}
	}
	var slowest time.Duration
	for index, c := range clients {
		c.onReply = func(answered *request) { slowest = max(slowest, answered.getLatency()) }
		for at := fetchInterval * time.Duration(index) / largeFleetSize; at < seconds*time.Second; at += fetchInterval {
			f.world.Schedule(at, func() {
				for range fetchesPerBatch {
					c.fetchKey(fmt.Sprint("price:", index, ":", c.lastID))
				}
			})
		}
	}
	f.world.Run(seconds * time.Second)
	if utilization := f.getUtilization(2 * time.Second); utilization < 0.97 {
		t.Errorf("utilization = %v, expected at least 0.97", utilization)
	}
	if toNodes, toOrigin := writeCounts[false]/seconds, writeCounts[true]/seconds; toNodes > 6500 || toOrigin > 300 {
		t.Errorf("writes per second = %d to nodes and %d to the origin, expected at most 6500 and 300", toNodes, toOrigin)
	}
	f.world.Run(2 * time.Second)
	for _, c := range clients {
		if len(c.pending) > 0 || slowest > testTimeout+maxReplyMargin {
			t.Fatalf("unanswered fetches = %d and slowest reply = %v, expected 0 and at most %v", len(c.pending), slowest, testTimeout+maxReplyMargin)
		}
	}
	f.checkIdle()
}

func TestLargeFleetAnswersALoneMissAtOnce(t *testing.T) {
	f, clients := startLargeFleet(t, 40_000)
	lone := clients[0].fetchKey("price:1")
	f.world.Run(time.Second)
	f.checkHit(lone, 2*time.Millisecond)
}

func TestDrainWaitsForHeldReplies(t *testing.T) {
	f, clients := startLargeFleet(t, 40_000)
	server := f.servers[0]
	server.BeginDrain()
	for _, c := range clients {
		c.links[0].Send(&wire.Fetch{ID: 0, Mode: wire.FetchOrigin})
		c.pending[0] = &request{}
	}
	f.world.RunUntil(time.Second, func() bool { return len(server.batcher.holding) > 0 })
	if len(server.batcher.holding) == 0 || server.IsDrained() {
		t.Fatalf("holding = %d and IsDrained = %v, expected held replies that delay the exit", len(server.batcher.holding), server.IsDrained())
	}
	f.world.Run(maxReplyMargin)
	if !server.IsDrained() {
		t.Fatalf("IsDrained = false after %v, expected true", maxReplyMargin)
	}
}
