package gateway

import (
	"errors"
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

func TestAccusedGatewayMovesItsClientsOnlyToPeersWithSpareCapacity(t *testing.T) {
	f := startFixture(t)
	f.isAccused = true
	f.runWithQueue(0, fullWeight/2)
	f.world.Run(time.Second)
	if f.shedCount > 0 || !f.gateway.IsReady() || f.announced.Weight != fullWeight {
		t.Fatalf("%d connections closed at weight %d beside a busy peer, expected none, and a ready gateway", f.shedCount, f.announced.Weight)
	}
	f.runWithQueue(0, fullWeight)
	f.world.Run(time.Second)
	if f.shedCount == 0 || !errors.Is(f.gateway.CheckInRotation(), errStalling) || f.announced.Weight != stallingWeight {
		t.Fatalf("%d connections closed at weight %d with readiness %v, expected some at %d with errStalling", f.shedCount, f.announced.Weight, f.gateway.CheckInRotation(), stallingWeight)
	}
	f.runWithQueue(0, fullWeight/2)
	if f.world.Run(time.Second); f.gateway.IsReady() {
		t.Fatal("the gateway is ready while its busy peer still accuses it, expected errStalling")
	}
	f.isAccused = false
	f.world.Run(2 * tickInterval)
	if !f.gateway.IsReady() || f.announced.Weight != fullWeight {
		t.Errorf("weight = %d and readiness = %v after the verdict, expected %d and nil", f.announced.Weight, f.gateway.CheckReady(), fullWeight)
	}
}

func TestEndpointsFollowOwnVerdictAtOnce(t *testing.T) {
	f := startFixture(t)
	f.runWithQueue(0, fullWeight)
	f.accusedPeers = []wire.Member{f.peers[0].Member}
	f.world.Run(2 * tickInterval)
	if _, endpoints := f.gateway.GetEndpoints(); len(endpoints) != 2 || endpoints[0].Weight != fullWeight || endpoints[1].Weight != stallingWeight {
		t.Errorf("endpoints = %+v, expected this gateway at %d and the peer at %d", endpoints, fullWeight, stallingWeight)
	}
}

func TestOnlyALastingQueueEndsAccusations(t *testing.T) {
	f := startFixture(t)
	if f.runWithQueue(shedDelay/2, stallingWeight); !f.mayAccuse {
		t.Errorf("mayAccuse = false after a queue of %v, expected true", shedDelay/2)
	}
	if f.runWithQueue(shedDelay, stallingWeight); f.mayAccuse {
		t.Error("mayAccuse = true during a lasting queue, expected false")
	}
}
