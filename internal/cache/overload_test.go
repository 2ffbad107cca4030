package cache

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

func TestSlowOriginReadFillsTheCacheUnderItsFence(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	f.writeUnseen(catalogKey)
	f.run(time.Second)
	f.backend.originLatency = 5 * time.Second
	owner := f.nodes["r0-0"]
	for range 2 {
		owner.get(priceKey)
		owner.get(catalogKey).expectStatus(frontend.StatusRefused)
	}
	f.writeUnseen(catalogKey)
	f.run(4 * time.Second)
	f.expectOriginReads(2)
	f.backend.originLatency = 0
	owner.get(priceKey).expectFresh(1, frontend.SourceLocal)
	owner.get(catalogKey).expectFresh(2, frontend.SourceOrigin)
}

// countFetches reads each key once within a second, and returns the fetches that the fleet sent.
func (n *testNode) countFetches(keys []string, onStep func()) (fetchCount int) {
	editMessages(n.fleet, func(*wire.Fetch) { fetchCount++ })
	for step := range 100 {
		onStep()
		for _, key := range keys[step*len(keys)/100 : (step+1)*len(keys)/100] {
			n.get(key)
		}
		n.fleet.run(10 * time.Millisecond)
	}
	return fetchCount
}

func TestOverloadedRegionGetsFewLookupsAndCausesNoOriginRead(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFleet(t, 2)
	keys, overloaded := f.cacheElsewhere(3000), f.nodes["r1-0"]
	delayRequests := func() {
		for range 10 {
			overloaded.GetShedder().ShouldShed(overloaded.process.Now(), time.Second)
		}
	}
	f.nodes["r0-0"].countFetches(nil, delayRequests)
	if fetchCount := f.nodes["r0-0"].countFetches(keys, delayRequests); fetchCount > len(keys)/4 {
		t.Errorf("lookups = %d, expected at most %d", fetchCount, len(keys)/4)
	}
	f.expectOriginReads(len(keys))
	f.run(2 * time.Second)
	f.nodes["r0-0"].get(keys[0]).expectFresh(1, frontend.SourcePeer)
}

func TestReadsWithoutAnyHeadAskEachOwnerOnce(t *testing.T) {
	f := startFleet(t, 3)
	keys := writeItems(f, 3000)
	f.backend.withoutHeads = []string{"r0-0", "r1-0", "r2-0"}
	f.run(2 * time.Second)
	if fetchCount := f.nodes["r0-0"].countFetches(keys, func() {}); fetchCount > 2*len(keys) {
		t.Errorf("lookups = %d for %d reads, expected at most two each", fetchCount, len(keys))
	}
	f.expectOriginReads(0)
}

func TestExhaustedBudgetEndsEveryWaitWithinTheLatencyTarget(t *testing.T) {
	f := startFleet(t, 1)
	f.writeUnseen(priceKey)
	owner := f.nodes["r0-0"]
	f.backend.originLatency = 900 * time.Millisecond
	queued := owner.get(priceKey)
	f.run(10 * time.Millisecond)
	f.backend.originLatency, f.backend.refusesFetches = 0, true
	owner.get(catalogKey).expectStatus(frontend.StatusRefused)
	queued.expectStatus(frontend.StatusRefused)
	if queued.Code != frontend.RefusalOverBudget || queued.latency > flow.MaxQueueDelay {
		t.Errorf("result = %+v after %v, expected a refusal for the budget within %v", queued.Result, queued.latency, flow.MaxQueueDelay)
	}
	f.run(time.Second)
	owner.get(priceKey).expectFresh(1, frontend.SourceLocal)
}

// unreadConn is the connection of a peer that reads nothing.
type unreadConn struct {
	rpc.Conn
	bufferedBytes int
}

func (c *unreadConn) Send(message wire.Message) {
	c.bufferedBytes += len(wire.AppendFrame(nil, message))
}
func (c *unreadConn) Close()                { c.bufferedBytes = 0 }
func (c *unreadConn) GetBufferedBytes() int { return c.bufferedBytes }

func (*unreadConn) GetVersion() wire.Version { return wire.LatestVersion }

func TestUnsentRepliesOfAllPeersShareOneLimit(t *testing.T) {
	const peerCount, valueBytes = 39, 512 << 10
	f := startFleet(t, 1)
	f.backend.commit(catalogKey, make([]byte, valueBytes))
	f.run(time.Second)
	owner, totalBytes := f.nodes["r0-0"], 0
	for range peerCount {
		conn := new(unreadConn)
		owner.process.Do(func() {
			for range 20 {
				owner.HandleMessage(conn, &wire.Fetch{Mode: wire.FetchForward, Key: []byte(catalogKey), Required: f.backend.getHead(), Timeout: time.Second})
			}
		})
		totalBytes += conn.bufferedBytes
	}
	if limit := 2*owner.options.Memory.PeerBytes + valueBytes; totalBytes < valueBytes || totalBytes > limit {
		t.Errorf("unsent bytes = %d, expected %d to %d", totalBytes, valueBytes, limit)
	}
	f.run(unreadReplyTimeout)
	f.nodes["r0-1"].get(catalogKey).expectStatus(frontend.StatusOK)
}

func TestUnsentChunksOfAllRecipientsShareOneLimit(t *testing.T) {
	const recipientCount, valueBytes = 39, 512 << 10
	f := startFleet(t, 1)
	incompressible := make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	f.backend.commit(priceKey, incompressible)
	f.run(time.Second)
	donor, conns := f.nodes["r0-0"], make([]unreadConn, recipientCount)
	request := wire.TransferRequest{Partition: pricePartition, Required: f.backend.getHead(), Tier: wire.TierAll, MaxBytes: valueBytes}
	totalBytes := 0
	for index := range conns {
		donor.process.Do(func() { donor.HandleMessage(&conns[index], &request) })
		f.run(40 * time.Millisecond)
		totalBytes += conns[index].bufferedBytes
	}
	if limit := donor.options.Memory.PeerBytes + 2*valueBytes; totalBytes < valueBytes || totalBytes > limit {
		t.Errorf("unsent bytes = %d, expected %d to %d", totalBytes, valueBytes, limit)
	}
	f.run(unreadReplyTimeout)
	next := new(unreadConn)
	for range 2 {
		donor.process.Do(func() { donor.HandleMessage(next, &request) })
	}
	if f.run(40 * time.Millisecond); next.bufferedBytes < valueBytes {
		t.Errorf("a later recipient got %d bytes, expected a chunk of %d", next.bufferedBytes, valueBytes)
	}
}

func TestSilenceOfAnOverloadedPeerCausesNoOriginRead(t *testing.T) {
	f := startFleet(t, 2)
	keys, overloaded := f.cacheElsewhere(101), f.nodes["r1-0"]
	f.nodes["r0-0"].countFetches(keys[1:], func() {
		for range 10 {
			overloaded.GetShedder().ShouldShed(overloaded.process.Now(), time.Second)
		}
	})
	overloaded.process.Pause()
	for range 20 {
		f.nodes["r0-0"].get(keys[0]).expectStatus(frontend.StatusRefused)
		f.run(100 * time.Millisecond)
	}
	f.expectOriginReads(len(keys))
}
