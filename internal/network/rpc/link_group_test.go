package rpc_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

// linkFixture is one process with a group of links to remote processes.
type linkFixture struct {
	world   *rpctest.World
	local   *rpctest.Process
	remotes []*rpctest.Process
	links   []*rpc.Link
	// pingTimes and arrivalTimes hold, by remote, when pings and any messages arrived.
	pingTimes    map[rpc.Address][]time.Duration
	arrivalTimes map[rpc.Address]map[time.Duration]int
}

func newLinkFixture(linkCount int, oneWayDelay time.Duration) *linkFixture {
	f := &linkFixture{world: rpctest.NewWorld(1)}
	f.world.GetDelay = func(_, _ rpc.Address) time.Duration { return oneWayDelay }
	f.local = f.world.Start(rpc.Address{Region: "r0", HostPort: "local:1"})
	f.clearArrivals()
	f.world.OnDeliver = func(_, to rpc.Address, _ []byte, message wire.Message) {
		if _, isHello := message.(*wire.Hello); isHello || to.Region == "r0" {
			return
		}
		if _, isPing := message.(*wire.Ping); isPing {
			f.pingTimes[to] = append(f.pingTimes[to], f.world.GetElapsed())
		}
		if f.arrivalTimes[to] == nil {
			f.arrivalTimes[to] = map[time.Duration]int{}
		}
		f.arrivalTimes[to][f.world.GetElapsed()]++
	}
	group := rpc.NewLinkGroup(f.local)
	for index := range linkCount {
		address := rpc.Address{Region: "r1", HostPort: fmt.Sprintf("remote%d:1", index)}
		remote := f.world.Start(address)
		remote.Listen(handlerFuncs{onMessage: func(rpc.Conn, wire.Message) {}, closes: make(chan error, 100)})
		f.remotes, f.links = append(f.remotes, remote), append(f.links, group.NewLink(address, rpc.LinkCallbacks{}))
	}
	return f
}

func (f *linkFixture) clearArrivals() {
	f.pingTimes, f.arrivalTimes = map[rpc.Address][]time.Duration{}, map[rpc.Address]map[time.Duration]int{}
}

func TestLinkGroupPacesDialsUnlessDemanded(t *testing.T) {
	f := newLinkFixture(200, 15*time.Millisecond)
	last := f.links[199]
	if f.world.Run(time.Second); f.world.DialCount > 37 || last.GetState() != rpc.LinkDown {
		t.Fatalf("after 1 s: %d dials and last state %d, expected at most 37 and LinkDown", f.world.DialCount, last.GetState())
	}
	if last.DialNow(); last.GetState() != rpc.LinkStarting {
		t.Fatalf("state after Demand = %d, expected LinkStarting", last.GetState())
	}
	if f.world.Run(100 * time.Millisecond); last.GetState() != rpc.LinkUp {
		t.Fatalf("state 100 ms after Demand = %d, expected LinkUp", last.GetState())
	}
	if f.world.Run(9 * time.Second); f.world.DialCount != 200 {
		t.Fatalf("DialCount after 10 s = %d, expected 200", f.world.DialCount)
	}

	for _, remote := range f.remotes {
		remote.Kill()
	}
	if f.world.Run(10 * time.Second); f.world.DialCount-200 > 217 {
		t.Fatalf("redials in 10 s = %d, expected at most 217", f.world.DialCount-200)
	}
	f.world.Start(last.GetAddress()).Listen(handlerFuncs{closes: make(chan error, 100)})
	for range 40 {
		last.DialNow()
		f.world.Run(10 * time.Millisecond)
	}
	if last.GetState() != rpc.LinkUp {
		t.Fatalf("state of a demanded link 400 ms after the restart = %d, expected LinkUp", last.GetState())
	}
}

func TestLinkGroupPingsEachIdleLinkEveryTenSeconds(t *testing.T) {
	f := newLinkFixture(400, 15*time.Millisecond)
	f.world.Run(30 * time.Second)
	f.clearArrivals()
	f.world.Run(30 * time.Second)
	for _, link := range f.links {
		if times := f.pingTimes[link.GetAddress()]; len(times) != 3 || times[1]-times[0] != 10*time.Second {
			t.Fatalf("pings of %v in 30 s arrived at %v, expected one every 10 s", link.GetAddress(), times)
		}
	}
}

func TestLinkGroupBoundsBatches(t *testing.T) {
	for _, test := range []struct {
		linkCount                     int
		oneWayDelay, minBatchInterval time.Duration
		expectedRate                  int
	}{
		{2, 15 * time.Millisecond, 0, 400},
		{20, 15 * time.Millisecond, 0, 1000},
		{50, 40 * time.Millisecond, 0, 2000},
		{1, time.Millisecond, 0, 1000},
		{1, time.Millisecond, 20 * time.Millisecond, 50},
	} {
		f := newLinkFixture(test.linkCount, test.oneWayDelay)
		f.world.Run(3 * time.Second)
		for step := range 1500 {
			if step == 500 {
				f.clearArrivals()
			}
			f.local.Do(func() {
				for _, link := range f.links {
					link.SetMinBatchInterval(test.minBatchInterval)
					link.SendBatched(&wire.HeadQuery{})
					link.Probe()
				}
			})
			f.world.Run(time.Millisecond)
		}
		writeCount, messageCount := 0, 0
		for address, counts := range f.arrivalTimes {
			writeCount, messageCount = writeCount+len(counts), messageCount-len(f.pingTimes[address])
			for _, count := range counts {
				messageCount += count
			}
		}
		if writeCount != test.expectedRate || messageCount != 1000*test.linkCount {
			t.Errorf("%+v: %d messages in %d writes per second, expected %d in %d", test, messageCount, writeCount, 1000*test.linkCount, test.expectedRate)
		}
	}
}

func TestLinkDropsItsBatchWithTheConnection(t *testing.T) {
	f := newLinkFixture(1, time.Millisecond)
	link := f.links[0]
	link.SetMinBatchInterval(500 * time.Millisecond)
	f.world.Run(time.Second)
	f.local.Do(func() { link.SendBatched(&wire.HeadQuery{}) })
	f.world.Run(10 * time.Millisecond)
	f.local.Do(func() { link.SendBatched(&wire.HeadQuery{}) })
	link.Reset()
	if link.SendBatched(&wire.HeadQuery{}) {
		t.Fatal("SendBatched = true without a connection, expected false")
	}
	f.clearArrivals()
	f.world.Run(time.Second)
	if address := link.GetAddress(); link.GetState() != rpc.LinkUp || len(f.arrivalTimes[address]) != 1 || len(f.pingTimes[address]) != 1 {
		t.Fatalf("arrivals on the next connection = %v, expected only its first ping", f.arrivalTimes[address])
	}
}

func TestRepliesReplacePingsUntilThePeerFallsSilent(t *testing.T) {
	const requestInterval = 50 * time.Millisecond
	f := newLinkFixture(0, 15*time.Millisecond)
	address := rpc.Address{Region: "r1", HostPort: "server:1"}
	server := f.world.Start(address)
	server.Listen(handlerFuncs{onMessage: func(conn rpc.Conn, _ wire.Message) { conn.Send(&wire.HeadReply{}) }, closes: make(chan error, 1)})
	link := rpc.NewLink(f.world.Start(rpc.Address{Region: "r0", HostPort: "client:1"}), address, rpc.LinkCallbacks{OnMessage: func(wire.Message) {}})
	link.SetRequestInterval(requestInterval)
	sendRequests := func(count int) {
		for range count {
			link.Send(&wire.HeadQuery{})
			f.world.Run(requestInterval)
		}
	}
	sendRequests(20)
	f.clearArrivals()
	sendRequests(100)
	if pingCount := len(f.pingTimes[address]); pingCount != 5 || link.GetState() != rpc.LinkUp {
		t.Fatalf("pingCount = %d in 5 s and state = %v, expected 5 and LinkUp", pingCount, link.GetState())
	}
	f.world.IsBlocked = func(_, to rpc.Address) bool { return to == address }
	if sendRequests(4); link.GetState() != rpc.LinkStalled {
		t.Fatalf("state = %v after 4 unanswered requests, expected LinkStalled", link.GetState())
	}
}

func TestSlowRequestCausesFewPings(t *testing.T) {
	f := newLinkFixture(1, time.Millisecond)
	f.world.Run(time.Second)
	f.clearArrivals()
	link, sentAt := f.links[0], f.local.Now()
	link.Send(&wire.HeadQuery{})
	for range 100 {
		link.ProbeForRequest(sentAt)
		f.world.Run(10 * time.Millisecond)
	}
	if pingCount := len(f.pingTimes[link.GetAddress()]); pingCount != 5 {
		t.Fatalf("pingCount = %d in 1 s, expected 5", pingCount)
	}
}
