package simulated

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin/host"
)

func requirePermits(t *testing.T, servers []*client, expectedCounts ...int) {
	t.Helper()
	for index, server := range servers {
		if permitCount := server.countPermits(); permitCount != expectedCounts[index] {
			t.Fatalf("server %d holds %d permits, expected %d", index, permitCount, expectedCounts[index])
		}
	}
}

func TestSharesSumToBudget(t *testing.T) {
	for budget, expectedCounts := range map[int][]int{1: {1, 0, 0}, 13: {5, 4, 4}, 40_000: {13_334, 13_333, 13_333}} {
		h := startHarness(t, func(options *host.Options) { options.Budget = budget })
		servers := []*client{h.startClient().joinShares(0, 3), h.startClient().joinShares(1, 3), h.startClient().joinShares(2, 3)}
		requirePermits(t, servers, expectedCounts...)
	}
}

func TestSharesMoveAndReturn(t *testing.T) {
	h := startHarness(t, nil)
	survivor, paused := h.startClient().joinShares(0, 2), h.startClient().joinShares(1, 2)
	paused.process.Pause()
	h.waitUntil(time.Second, "the takeover", func() bool { return survivor.countPermits() == 1200 })
	paused.sendRead("sent before the pause, delivered late", 1)
	paused.process.Resume()
	h.world.Run(200 * time.Millisecond)
	requirePermits(t, []*client{survivor, paused}, 600, 600)
	if report := h.origin.Audit.GetReport(0); report.ReadsTotal != 0 || paused.disconnectCount != 1 {
		t.Fatalf("%d reads and %d disconnects, expected the old session to be closed unread", report.ReadsTotal, paused.disconnectCount)
	}

	paused.process.Kill()
	h.waitUntil(10*time.Millisecond, "the takeover", func() bool { return survivor.countPermits() == 1200 })
	restarted := h.startClient().joinShares(1, 2)
	requirePermits(t, []*client{survivor, restarted}, 600, 600)
	if survivor.disconnectCount != 0 {
		t.Fatalf("the survivor was disconnected %d times, expected 0", survivor.disconnectCount)
	}
}

func TestUnreachableOriginMovesNoShare(t *testing.T) {
	h := startHarness(t, nil)
	servers := []*client{h.startClient().joinShares(0, 2), h.startClient().joinShares(1, 2), h.startClient().joinShares(1, 2)}
	for _, server := range servers {
		server.onShareState = func([]wire.Share) { t.Error("a session's shares changed") }
	}
	h.process.Pause()
	h.world.Run(2 * time.Second)
	h.process.Resume()
	h.world.Run(time.Second)
	h.world.IsBlocked = func(_, to rpc.Address) bool { return to == originAddress }
	h.world.Run(2 * time.Second)
	h.world.IsBlocked = nil
	h.world.Run(time.Second)
	requirePermits(t, servers, 600, 600, 0)
}

func TestUnconfirmedRecallClosesSession(t *testing.T) {
	h := startHarness(t, nil)
	unconfirming := h.startClient().joinShares(0, 2)
	unconfirming.onShareState = func([]wire.Share) { unconfirming.query.Epoch = min(unconfirming.query.Epoch, 1) }
	other := h.startClient().joinShares(1, 2)
	h.waitUntil(time.Second, "the grant", func() bool { return other.countPermits() > 0 })
	h.world.Run(time.Millisecond)
	if unconfirming.disconnectCount == 0 {
		t.Fatal("a share was granted while its previous session was open and had not confirmed the recall")
	}
}

func TestInvalidServerIndexClosesSession(t *testing.T) {
	h := startHarness(t, nil)
	for _, c := range []*client{h.startClient().joinShares(0, 0), h.startClient().joinShares(-1, 2), h.startClient().joinShares(2, 2)} {
		if c.disconnectCount == 0 || c.countPermits() != 0 {
			t.Errorf("query %+v got %d permits and %d disconnects", c.query, c.countPermits(), c.disconnectCount)
		}
	}
}

// startGreedyServer starts one of three admission servers. It uses each permit as
// soon as I6 allows.
func startGreedyServer(h *harness, serverIndex int) *client {
	const window = 1010 * time.Millisecond
	c := h.startClient()
	var grantCounts [16]int
	onResponse := map[uint64]func(){}
	c.onReply = func(message wire.Message) {
		if reply, isRead := message.(*wire.OriginReadReply); isRead {
			onResponse[reply.ID]()
		}
	}
	var schedulePermit func(share, grant int)
	schedulePermit = func(share, grant int) {
		c.process.After(window, func() {
			if grantCounts[share] == grant && share < len(c.shares) && c.shares[share].IsHeld {
				onResponse[c.sendRead("price:{1}", share)] = func() { schedulePermit(share, grant) }
			}
		})
	}
	c.onShareState = func(previous []wire.Share) {
		for index, share := range c.shares {
			if share.IsHeld && (len(previous) == 0 || !previous[index].IsHeld) {
				grantCounts[index]++
				for range share.PermitCount {
					schedulePermit(index, grantCounts[index])
				}
			}
		}
	}
	return c.joinShares(serverIndex, 3)
}

func TestBudgetHoldsUnderFaults(t *testing.T) {
	t.Parallel()
	const budget = 30
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, seed)
			h.options.Budget = budget
			h.world.GetDelay = func(_, _ rpc.Address) time.Duration {
				return time.Duration(h.getRandom().Int64N(int64(40 * time.Millisecond)))
			}
			h.startOrigin()
			servers := []*client{startGreedyServer(h, 0), startGreedyServer(h, 1), startGreedyServer(h, 2)}
			for range 25 {
				index, duration := h.getRandom().IntN(len(servers)), time.Duration(h.getRandom().Int64N(int64(3*time.Second)))
				switch process := servers[index].process; h.getRandom().IntN(4) {
				case 0:
					process.Kill()
					h.world.Run(duration)
					servers[index] = startGreedyServer(h, index)
				case 1:
					process.ResetConnections()
				case 2:
					process = h.process
					fallthrough
				default:
					process.Pause()
					h.world.Run(duration)
					process.Resume()
				}
				h.world.Run(time.Duration(h.getRandom().Int64N(int64(2 * time.Second))))
			}
			h.world.Run(time.Second)
			requirePermits(t, servers, 10, 10, 10)
			if report := h.origin.Audit.GetReport(0); report.RejectedTotal != 0 || report.ReadsTotal < 20*budget {
				t.Fatalf("%d of %d reads were rejected, expected none of at least %d", report.RejectedTotal, report.ReadsTotal, 20*budget)
			}
		})
	}
}

func TestShareOfAnotherRunIsNotResumed(t *testing.T) {
	h := startHarness(t, nil)
	h.stopOrigin()
	h.startOrigin()
	h.waitUntilReady()
	c := h.startClient()
	c.onShareState = func([]wire.Share) {
		if c.shares[0].IsResumed {
			t.Error("share 0 was resumed, although the previous run did not suspend it")
		}
	}
	c.query = &wire.ShareQuery{ServerCount: 1, SuspendedRunID: 2, SuspendedShares: 1} // Run IDs are odd.
	c.sendQuery()
	h.waitUntil(time.Second, "the client had a share state", func() bool { return len(c.shares) > 0 })
}

func TestSharesStayInThePreferredRegionThatHasAServer(t *testing.T) {
	h := startHarness(t, nil)
	var servers []*client
	for _, rank := range []int{2, 1, 1, 0} {
		server := h.startClient()
		server.query = &wire.ShareQuery{ServerIndex: len(servers) % 2, ServerCount: 2, RegionRank: rank}
		rpc.Repeat(server.process, wire.ShareQueryInterval, server.sendQuery)
		servers = append(servers, server)
	}
	h.world.Run(time.Second)
	requirePermits(t, servers, 0, 0, 0, 1200)
	servers[3].process.Pause()
	h.world.Run(time.Second)
	requirePermits(t, servers[:3], 0, 600, 600)
	servers[3].process.Resume()
	h.world.Run(time.Second)
	requirePermits(t, servers, 0, 300, 300, 600)
	h.world.Run(time.Second)
	requirePermits(t, servers, 0, 0, 0, 1200)
}
