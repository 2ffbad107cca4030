package gateway

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/router"
)

func (f *fixture) runWithQueue(duration time.Duration, peerWeight uint16) {
	f.peers = []native.Gateway{{Member: wire.Member{Name: "peer", Region: "r0", RESPAddr: "peer"}, Weight: peerWeight}}
	for range duration / (10 * time.Millisecond) {
		f.shedder.ShouldShed(f.GetNow(), 300*time.Millisecond)
		f.world.Run(10 * time.Millisecond)
	}
}

func TestConnectionsCloseSlowlyAndOnlyForAPeerWithSpareCapacity(t *testing.T) {
	f := startFixture(t)
	for range 5 {
		f.runWithQueue(300*time.Millisecond, fullWeight)
		if f.batchingMode != router.BatchingQueueing {
			t.Fatalf("batchingMode = %d during a queue, expected BatchingQueueing", f.batchingMode)
		}
		f.world.Run(4 * time.Second)
	}
	if f.shedCount > 0 || f.batchingMode != router.BatchingGateway {
		t.Fatalf("%d connections closed and batchingMode = %d after brief queues, expected none and BatchingGateway", f.shedCount, f.batchingMode)
	}
	f.runWithQueue(10*time.Second, fullWeight*3/4)
	if f.shedCount > 0 || !f.gateway.IsReady() {
		t.Fatalf("%d connections closed and readiness = %v while the peer has queues too, expected none and nil", f.shedCount, f.gateway.CheckReady())
	}
	f.runWithQueue(10*time.Second, fullWeight)
	if f.shedCount == 0 || f.shedCount > 500 {
		t.Errorf("%d connections closed in 10 s, expected 1 to 500", f.shedCount)
	}
}

func TestRecurringDelayOutsideTheProcessMovesClients(t *testing.T) {
	f := startFixture(t)
	f.runWithQueue(0, fullWeight)
	for range 15 {
		f.pathDelay = 100 * time.Millisecond
		f.world.Run(300 * time.Millisecond)
		f.pathDelay = 0
		f.world.Run(700 * time.Millisecond)
	}
	if f.shedCount == 0 || f.gateway.IsReady() {
		t.Errorf("%d connections closed at weight %d, expected some, and a gateway that is not ready", f.shedCount, f.announced.Weight)
	}
}
