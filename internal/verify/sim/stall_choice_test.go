package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/stall"
	"example.com/lodestar/internal/verify/testsize"
)

// gatewayShares counts the reads of one region's clients by the gateway that answered.
type gatewayShares struct {
	counts map[history.NodeID]int
	// slowCount counts those that took longer than routing.StallMargin.
	total, slowCount int
}

func (g *gatewayShares) getShare(m *machine) float64 {
	return float64(g.counts[m.historyID]) / float64(g.total)
}

// measureShares offers pages to clients for duration.
func (s *simulation) measureShares(clients []*machine, duration time.Duration) *gatewayShares {
	shares := &gatewayShares{counts: map[history.NodeID]int{}}
	for endsAt := s.world.GetElapsed() + duration; s.world.GetElapsed() < endsAt; s.world.Run(drawInterval(s.random, stallPageRate/3)) {
		read := newRead(history.NewKey(0, s.drawItem()))
		read.onFinish = func(o *history.Operation) {
			shares.counts[o.Node]++
			if shares.total++; o.Received-o.Sent > routing.StallMargin {
				shares.slowCount++
			}
		}
		choose(s.random, clients...).process.client.startCalls(read)
	}
	return shares
}

// stallUntil pauses m repeatedly, and calls onStall as each pause that a ping can detect ends.
func (s *simulation) stallUntil(m *machine, endsAt time.Duration, onStall func()) {
	running, stalled := stall.DrawCycle(s.random, stall.DefaultShare)
	s.faults.pauseProcess(fault{target: m, duration: stalled})
	if stalled > 2*routing.StallMargin {
		s.world.Schedule(stalled, onStall)
	}
	if s.world.GetElapsed()+stalled+running < endsAt {
		s.world.Schedule(stalled+running, func() { s.stallUntil(m, endsAt, onStall) })
	}
}

func checkGatewayChoice(t *testing.T, s *simulation) {
	if !s.awaitWarmFleet() {
		return
	}
	isInRegion := func(m *machine) bool { return m.rank%s.Regions == 1 }
	clients, gateways := filter(s.fleet.routedClients, isInRegion), filter(s.fleet.gateways, isInRegion)
	stalling, before := gateways[0], s.measureShares(clients, 4*time.Second)

	startedAt, longStallCount := s.world.GetElapsed(), 0
	s.stallUntil(stalling, startedAt+stallDuration, func() { longStallCount++ })
	for stalling.isReady() && longStallCount <= 2 && s.world.GetElapsed() < startedAt+stallDuration/2 {
		s.measureShares(clients, 10*time.Millisecond)
	}
	verdictTime := s.world.GetElapsed() - startedAt
	if stalling.isReady() {
		t.Errorf("%v is ready after %d stalls of over %v, expected at most 2", stalling, longStallCount, 2*routing.StallMargin)
	}
	s.measureShares(clients, freshTimeout)
	during := s.measureShares(clients, startedAt+stallDuration-s.world.GetElapsed())
	s.measureShares(clients, 2*routing.StallMemory+2*time.Second)
	after := s.measureShares(clients, 4*time.Second)

	busiestShare := max(during.getShare(gateways[1]), during.getShare(gateways[2]))
	t.Logf("verdict after %v; share before %.3f, during %.3f, after %.3f; busiest other %.3f; slow reads %.3f",
		verdictTime.Round(time.Millisecond), before.getShare(stalling), during.getShare(stalling), after.getShare(stalling), busiestShare, float64(during.slowCount)/float64(during.total))
	if during.getShare(stalling) > 0.02 || busiestShare > 0.7 || after.getShare(stalling) < 0.75*before.getShare(stalling) {
		t.Error("expected a share of at most 0.02 during the stalls, at most 0.7 for each other gateway, and three quarters of the earlier share afterwards")
	}
}

func TestStallingGatewayLosesAndRegainsItsReads(t *testing.T) {
	skipUnderRace(t)
	testsize.SkipIfShort(t)
	for seed := *firstStallSeed; seed < *firstStallSeed+*stallSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := newStallSimulation(seed, 2).execute(func(s *simulation) { checkGatewayChoice(t, s) }); len(result.Violations) > 0 {
				t.Error(result)
			}
		})
	}
}
