package simulated

import (
	"os"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// mockPeer is the origin of another shard, in a distant region.
type mockPeer struct {
	env   rpc.Env
	state wire.BudgetState
	// received is the last state that the origin sent.
	received   wire.BudgetState
	extraDelay time.Duration
}

func (*mockPeer) HandleClose(rpc.Conn, error) {}

func (p *mockPeer) HandleMessage(conn rpc.Conn, message wire.Message) {
	p.received = *message.(*wire.BudgetState)
	p.env.After(200*time.Millisecond+p.extraDelay, func() { conn.Send(&p.state) })
}

func (h *harness) startPeer(state wire.BudgetState) *mockPeer {
	h.options.Peers = []rpc.Address{{Region: "r0", HostPort: "peer:1"}}
	process := h.world.Start(h.options.Peers[0])
	peer := &mockPeer{env: process, state: state}
	process.Listen(peer)
	return peer
}

// restartAndExpectPermits checks every grant of a new run.
func (h *harness) restartAndExpectPermits(expected int) *client {
	h.t.Helper()
	h.stopOrigin()
	h.startOrigin()
	h.waitUntilReady()
	c, peakCount := h.startClient(), 0
	c.onShareState = func([]wire.Share) { peakCount = max(peakCount, c.countPermits()) }
	c.joinShares(0, 1)
	if h.world.Run(time.Second); peakCount != expected || c.countPermits() != expected {
		h.t.Fatalf("the origin granted up to %d permits and then %d, expected %d", peakCount, c.countPermits(), expected)
	}
	return c
}

func TestOriginAppliesAReductionThatItMissed(t *testing.T) {
	h := newHarness(t, 1)
	peer := h.startPeer(wire.BudgetState{Revision: 5, FleetBudget: 200, ConfiguredBudget: 1200})
	c := h.restartAndExpectPermits(200)
	for _, step := range []struct {
		revision         uint64
		budget, expected int
	}{{4, 50, 200}, {6, 900, 900}, {5, 200, 900}, {7, 9000, 1200}, {8, 100, 100}} {
		peer.state.Revision, peer.state.FleetBudget = step.revision, step.budget
		if h.world.Run(time.Second); c.countPermits() != step.expected {
			t.Fatalf("%+v: the session has %d permits", step, c.countPermits())
		}
	}
	c.process.Kill()

	// A later change of the configured budget ends the override, unless that was set under the new one.
	h.options.Budget = 2400
	h.restartAndExpectPermits(2400).process.Kill()
	peer.state.ConfiguredBudget = 2400
	h.restartAndExpectPermits(100).process.Kill()

	h.world.Start(h.options.Peers[0]).Kill()
	h.restartAndExpectPermits(100)
}

// The peer's start with the same configured budget says nothing about the override, which may have followed this origin's.
func TestStartOfAPeerDoesNotEndAnOverride(t *testing.T) {
	h := newHarness(t, 1)
	peer := h.startPeer(wire.BudgetState{Revision: 5, FleetBudget: 200, ConfiguredBudget: 1200})
	c := h.restartAndExpectPermits(200)
	peer.state = wire.BudgetState{Revision: 6, FleetBudget: 1200, ConfiguredBudget: 1200}
	c.expectPermitCount(200)
}

func TestStartingOriginWaitsForADistantPeer(t *testing.T) {
	h := newHarness(t, 1)
	peer := h.startPeer(wire.BudgetState{Revision: 5, FleetBudget: 200, ConfiguredBudget: 1200})
	peer.extraDelay = 600 * time.Millisecond
	h.restartAndExpectPermits(200)
}

func TestSettingsOfFormatVersion2Load(t *testing.T) {
	h := startSecondShard(t, 1200)
	sample, err := os.ReadFile("testdata/settings-v2")
	requireNoError(t, err)
	requireNoError(t, h.origin.database.SaveSettings(sample))
	peer := h.startPeer(wire.BudgetState{})
	h.restartAndExpectPermits(100)
	if expected := (wire.BudgetState{Revision: 1_800_000_000_000, FleetBudget: 200, ConfiguredBudget: 1200}); peer.received != expected {
		t.Errorf("the origin sent %+v, expected %+v", peer.received, expected)
	}
}
