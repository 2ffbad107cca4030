package admission

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/testsize"
)

func startProductionFleet(t *testing.T, seed uint64, budget int) *testFleet {
	f := newTestFleet(t, originProduction, seed, budget)
	f.world.Run(1500 * time.Millisecond)
	return f
}

// setBudget returns once the origin has saved the budget.
func (f *testFleet) setBudget(budget int) {
	f.tb.Helper()
	isDone := false
	f.origin.Do(func() {
		f.originServer.SetBudget(budget, func(err error) {
			if isDone = true; err != nil {
				f.tb.Fatal(err)
			}
		})
	})
	f.world.RunUntil(time.Second, func() bool { return isDone })
}

func (f *testFleet) checkBudgetInUse(expected int) {
	f.tb.Helper()
	if readCount := len(f.listRecentReads(2 * time.Second)); f.budgetInForce != expected || float64(readCount+testServerCount*minBurst) < 1.9*float64(expected) {
		f.tb.Fatalf("budget in force = %d with %d reads in 2 s, expected %d fully used", f.budgetInForce, readCount, expected)
	}
	// A permit's cycle is a little over a second, so 2 s can miss one burst of each server. Two cycles miss none.
	if readCount := len(f.listRecentReads(2100 * time.Millisecond)); readCount < 2*expected {
		f.tb.Fatalf("reads in 2.1 s = %d, expected at least twice the budget of %d", readCount, expected)
	}
}

// stopOrigin drains the origin and ends its process.
func (f *testFleet) stopOrigin() {
	f.tb.Helper()
	f.origin.Do(f.originServer.BeginDrain)
	if !f.world.RunUntil(3*time.Second, f.originServer.IsDrained) {
		f.tb.Fatal("the origin did not drain within 3 s")
	}
	f.origin.Kill()
}

func (f *testFleet) startSaturatingLoad(duration time.Duration) {
	f.startClient("r1").offerUniqueKeys(1500, duration, "price", false)
	f.world.Run(2 * time.Second)
}

func TestChangedBudgetIsUsedAndOutlivesRestart(t *testing.T) {
	f := startProductionFleet(t, 1, 100)
	f.startSaturatingLoad(40 * time.Second)
	for _, budget := range []int{600, 5, 240} {
		f.setBudget(budget)
		f.world.Run(5 * time.Second)
		f.checkBudgetInUse(budget)
	}
	f.startOrigin()
	f.world.Run(4 * time.Second)
	f.checkBudgetInUse(240)

	// A new configured budget is the later decision.
	f.stopOrigin()
	f.budget = 50
	f.startOrigin()
	f.world.Run(4 * time.Second)
	f.checkBudgetInUse(50)
}

func TestLoweringWaitsForDelayedReads(t *testing.T) {
	f := startProductionFleet(t, 1, 600)
	f.startSaturatingLoad(12 * time.Second)
	f.world.IsBlocked = func(_, to rpc.Address) bool { return to == originAddress }
	f.world.Run(300 * time.Millisecond)
	f.setBudget(24)
	if f.world.Run(3 * time.Second); f.budgetInForce != 600 {
		t.Fatalf("budget in force = %d while earlier reads can still arrive, expected 600", f.budgetInForce)
	}
	f.world.IsBlocked = nil
	f.world.Run(5 * time.Second)
	f.checkBudgetInUse(24)
}

func TestRaiseDoesNotReplacePermitsInFlight(t *testing.T) {
	f := startProductionFleet(t, 1, 120)
	f.startSaturatingLoad(12 * time.Second)
	f.world.IsBlocked = func(_, to rpc.Address) bool { return to == originAddress }
	f.world.Run(350 * time.Millisecond)
	f.setBudget(12)
	f.setBudget(120)
	f.world.Run(3 * time.Second)
	f.world.IsBlocked = nil
	f.world.Run(5 * time.Second)
	f.checkBudgetInUse(120)
}

func TestLoweringContinuesAfterRestart(t *testing.T) {
	f := startProductionFleet(t, 1, 600)
	f.startSaturatingLoad(12 * time.Second)
	f.setBudget(24)
	f.stopOrigin()
	var refusal error
	if f.originServer.SetBudget(1, func(err error) { refusal = err }); refusal == nil {
		t.Fatal("a draining origin accepted a budget")
	}
	f.startOrigin()
	f.world.Run(4 * time.Second)
	f.checkBudgetInUse(24)
	if f.startOrigin(); f.budgetInForce != 24 {
		t.Fatalf("budget in force after another restart = %d, expected 24 at once", f.budgetInForce)
	}
}

func TestSecondLoweringRestartsTheWait(t *testing.T) {
	f := startProductionFleet(t, 1, 600)
	f.startSaturatingLoad(12 * time.Second)
	f.setBudget(590)
	f.world.Run(900 * time.Millisecond)
	f.setBudget(24)
	f.world.Run(5 * time.Second)
	f.checkBudgetInUse(24)
}

func TestMissesWaitForRestartingOrigin(t *testing.T) {
	f := startProductionFleet(t, 1, 1200)
	client, answerCount := f.startClient("r1"), 0
	client.onReply = func(answered *request) {
		answerCount++
		f.checkHit(answered, 700*time.Millisecond)
	}
	client.offerUniqueKeys(500, 6*time.Second, "price", false)
	for range 2 {
		f.world.Run(2 * time.Second)
		f.stopOrigin()
		f.world.Run(400 * time.Millisecond)
		f.startOrigin()
	}
	if f.world.Run(4 * time.Second); answerCount != int(client.lastID) {
		t.Fatalf("%d of %d fetches were answered", answerCount, client.lastID)
	}
	f.checkIdle()
}

// The next run may be a copy that has taken the address of a paused origin, which could still execute the read.
func TestUnansweredReadKeepsItsPermitForTheSingleOriginsLease(t *testing.T) {
	f := startProductionFleet(t, 1, 1200)
	f.setLatency(time.Minute)
	f.startClient("r0").fetchKey("a")
	f.world.Run(10 * time.Millisecond)
	f.stopOrigin()
	f.setLatency(time.Millisecond)
	f.startOrigin()
	f.world.Run(wire.MaxUnconfirmedAge + 900*time.Millisecond)
	freeCount := 0
	for _, server := range f.servers {
		freeCount += server.permits.freeCount
	}
	if freeCount != f.budget-1 {
		t.Fatalf("freeCount = %d within a second of the lease's end, expected %d", freeCount, f.budget-1)
	}
	f.world.Run(2 * time.Second)
	f.checkIdle()
}

func TestStoppedOriginIsRefusedAtOnceAfterSuspension(t *testing.T) {
	f := startProductionFleet(t, 1, 1200)
	client := f.startClient("r0")
	f.stopOrigin()
	waiting := client.fetchKey("a")
	f.world.Run(maxSuspension + 100*time.Millisecond)
	f.checkRefusal(waiting, refusalOriginUnavailable, testTimeout)
	refused := client.fetchKey("a")
	f.world.Run(time.Second)
	f.checkRefusal(refused, refusalOriginUnavailable, localRoundTrip)
}

// Server 0 is cut off from the origin's drain until another server has used its shares.
func TestShareThatMovedIsNotResumed(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		f := startProductionFleet(t, 1, 120)
		f.startSaturatingLoad(12 * time.Second)
		f.stopOrigin()
		f.world.Run(10 * time.Millisecond)
		f.processes[0].Pause()
		f.startOrigin()
		f.world.Run(3 * time.Second)
		if f.processes[1].Kill(); restartsAgain {
			f.startOrigin()
		}
		f.processes[0].Resume()
		f.world.Run(5 * time.Second)
		f.checkBudgetInUse(120)
	}
}

func TestDrainingAndJoiningServersDecline(t *testing.T) {
	f := startProductionFleet(t, 1, 1200)
	client := f.startClient("r0")
	fetchFromFirstServer := func(key string) *request {
		client.lastID++
		sent := &request{Fetch: wire.Fetch{ID: client.lastID, Mode: wire.FetchOrigin, Key: []byte(key), Timeout: 2 * time.Second}, sentAt: f.world.GetElapsed()}
		sent.Required.LogID, client.pending[sent.ID] = testLogID, sent
		client.process.Do(func() { client.links[0].Send(&sent.Fetch) })
		f.world.Run(10 * time.Millisecond)
		return sent
	}
	f.setLatency(100 * time.Millisecond)
	held := fetchFromFirstServer("held")
	if f.servers[0].BeginDrain(); f.servers[0].IsDrained() {
		t.Fatal("a server with a waiter is drained")
	}
	f.checkRefusal(fetchFromFirstServer("late"), refusalDraining, localRoundTrip)
	f.world.RunUntil(time.Second, f.servers[0].IsDrained)
	f.world.Run(10 * time.Millisecond)
	f.checkHit(held, time.Second)

	f.startServer(0)
	f.world.Run(500 * time.Millisecond)
	declined := fetchFromFirstServer("early")
	if f.checkRefusal(declined, refusalNoPermits, localRoundTrip); declined.reply.Status != wire.FetchDeclined {
		t.Fatalf("status = %d, expected FetchDeclined", declined.reply.Status)
	}
}

func TestBudgetChangesAndRestartsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range testsize.ChooseCount(20, 2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := startProductionFleet(t, seed, 100)
			random, blockedUntil := f.world.Random(), map[[2]rpc.Address]time.Duration{}
			f.world.IsBlocked = func(from, to rpc.Address) bool { return f.world.GetElapsed() < blockedUntil[[2]rpc.Address{from, to}] }
			f.startClient("r1").offerUniqueKeys(500, 40*time.Second, "price", false)
			for f.world.GetElapsed() < 25*time.Second {
				f.world.Run(time.Duration(random.Int64N(int64(1500 * time.Millisecond))))
				switch random.IntN(4) {
				case 0:
					f.applyRandomFault(blockedUntil)
				case 1:
					f.origin.Resume()
					f.stopOrigin()
					f.startOrigin()
				default:
					f.origin.Do(func() { f.originServer.SetBudget(1+random.IntN(1+random.IntN(300)), func(error) {}) })
				}
			}
			f.setLatency(time.Millisecond)
			f.world.Run(32*time.Second - f.world.GetElapsed())
			f.setBudget(100)
			f.world.Run(5 * time.Second)
			f.checkBudgetInUse(100)
			f.world.Run(8 * time.Second)
			f.checkIdle()
		})
	}
}
