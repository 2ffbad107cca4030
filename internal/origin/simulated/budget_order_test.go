package simulated

import (
	"errors"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
)

// stallDisk delays the blocking work that starts within duration until its end.
func (h *harness) stallDisk(duration time.Duration) {
	end := h.world.GetElapsed() + duration
	h.process.GetWorkDuration = func() time.Duration { return max(end-h.world.GetElapsed(), 0) }
}

// requestBudget does not wait for the reply.
func (h *harness) requestBudget(budget int) {
	h.process.Do(func() { h.origin.SetBudget(budget, func(error) {}) })
}

func (h *harness) getBudgetInForce() int { return h.origin.GetStatus(false).Origin.Budget }

func TestRaiseThatWaitsForTheDiskNeverUndoesALaterLowering(t *testing.T) {
	h := startHarness(t, nil)
	c := h.startClient().joinShares(0, 1)
	c.onShareState = func([]wire.Share) {
		if c.countPermits() > 1200 {
			t.Errorf("the origin granted %d permits of a raise that was not saved, or was replaced", c.countPermits())
		}
	}
	h.stallDisk(5 * time.Second)
	for _, budget := range []int{2000, 3000, 100} {
		h.requestBudget(budget)
		h.world.Run(101 * time.Millisecond)
	}
	c.expectPermitCount(100) // The disk is still stalled.
	c.expectPermitCount(100)
	h.crashOrigin()
	h.startOrigin()
	if budget := h.origin.GetStatus(false).Origin.TargetBudget; budget != 100 {
		t.Errorf("the saved budget is %d, expected 100", budget)
	}
}

func TestOriginWithAStalledDiskAppliesAReportedLowering(t *testing.T) {
	h := newHarness(t, 1)
	peer := h.startPeer(wire.BudgetState{})
	c := h.restartAndExpectPermits(1200)
	h.stallDisk(time.Minute)
	peer.state = wire.BudgetState{Revision: 5, FleetBudget: 100, ConfiguredBudget: 1200}
	c.expectPermitCount(100)
	if actual := h.origin.GetStatus(false).Origin; actual.Budget != 100 || !actual.IsBudgetAwaitingLog {
		t.Errorf("status is %+v, expected a budget of 100 that awaits the log", actual)
	}
}

func TestRevertedConfiguredBudgetOfAPeerEnds(t *testing.T) {
	h := newHarness(t, 1)
	peer := h.startPeer(wire.BudgetState{Revision: 5, FleetBudget: 12, ConfiguredBudget: 12})
	h.restartAndExpectPermits(12).process.Kill()
	c := h.restartAndExpectPermits(12)
	peer.state = wire.BudgetState{Revision: 6, FleetBudget: 1200, ConfiguredBudget: 1200}
	c.expectPermitCount(1200)
}

func TestConfiguredBudgetOfAStartThatNeverReachedTheLogIsNoChange(t *testing.T) {
	h := startHarness(t, nil)
	h.stopOrigin()
	h.log.setLeader(nil)
	h.options.Budget = 12
	h.startOrigin()
	h.world.Run(time.Second)
	h.log.setLeader(h.replicas[0])
	h.options.Budget = 1200
	h.restartAndExpectPermits(1200)
}

// One holder has missed the raise that followed the lowering. The raise may be to the configured budget.
func TestRestoredOriginTakesTheLastOfTwoReports(t *testing.T) {
	for _, raised := range []int{900, 1200} {
		for _, order := range [][]int{{0, 1}, {1, 0}} {
			h := startHarness(t, nil)
			oldDisk, oldHead := h.copyOrigin().fs, h.log.head
			var states []wire.BudgetState
			for _, budget := range []int{100, raised} {
				h.confirmBudget(budget)
				states = append(states, h.origin.GetKnownBudget())
			}
			h.stopOrigin()
			h.world.Run(roundTrip) // The last messages reach the log before its restore.
			h.restoreBackup(oldDisk, oldHead)
			c := h.restartAndExpectPermits(1200)
			for _, index := range order {
				c.link.Send(&states[index])
				h.world.Run(time.Second)
			}
			c.expectPermitCount(raised)
		}
	}
}

// earlierSettings has the types with which 774188c encodes format 2.
type earlierSettings struct {
	budget, configuredBudget, ceiling, fleetBudget int
	revision                                       uint64
}

func (s *earlierSettings) Code(c *wire.Codec) {
	wire.Int(c, new(2))
	wire.Int(c, new(uint64(1)))
	for _, field := range []*int{&s.budget, &s.configuredBudget, &s.ceiling, &s.fleetBudget} {
		wire.Int(c, field)
	}
	wire.Int(c, &s.revision)
	wire.Int(c, new(uint64(0)))
}

// In a fleet of one shard, 774188c changes the stored budget and leaves its history.
func TestRaiseDuringARollbackOutlivesTheUpgrade(t *testing.T) {
	h := startHarness(t, nil)
	h.confirmBudget(100)
	rolledBack := &earlierSettings{budget: 900, configuredBudget: 1200, ceiling: 900, fleetBudget: 100, revision: h.origin.GetKnownBudget().Revision}
	h.world.Run(2 * time.Second)
	requireNoError(t, h.origin.database.SaveSettings(wire.Append(nil, rolledBack)))
	h.restartAndExpectPermits(900)
}

// A copy from before the raise would report the earlier budget as in force while the original still reads.
func TestRaiseAppliesOnceTheLogRefusesEarlierCopies(t *testing.T) {
	h := startHarness(t, nil)
	oldDisk, c := h.copyOrigin().fs, h.startClient().joinShares(0, 1)
	h.log.dropCount = 1 << 20
	h.requestBudget(2400)
	c.expectPermitCount(1200)
	h.log.dropCount = 0
	c.expectPermitCount(2400)
	h.stopOrigin()
	h.fs = oldDisk
	h.startOrigin()
	if h.world.Run(time.Second); !errors.Is(h.failure, origin.ErrBehindLog) {
		t.Errorf("the copy's failure is %v, expected ErrBehindLog", h.failure)
	}
}

func TestCopyPutsALowerBudgetInForceAfterItsPredecessorsReads(t *testing.T) {
	first := startRaftHarness(t)
	reader, second := first.startClient().joinShares(0, 1), first.copyOrigin()
	second.options.Budget = 100
	second.startOrigin()
	if first.world.Run(5 * time.Second); second.getBudgetInForce() != 1200 {
		t.Fatalf("the waiting copy's budget in force is %d, expected the running origin's 1200", second.getBudgetInForce())
	}
	first.cutFromLog()
	first.replicaProcesses[0].ResetConnectionsTo(first.getAddress())
	var lastReadAt time.Duration
	for startedAt := first.world.GetElapsed(); second.getBudgetInForce() != 100; first.world.Run(10 * time.Millisecond) {
		if reader.readKey("price:{1}").Kind != 0 {
			lastReadAt = first.world.GetElapsed()
		}
		if first.world.GetElapsed()-startedAt > 5*time.Second {
			t.Fatal("the lower budget is not in force after 5 s")
		}
	}
	if elapsed := first.world.GetElapsed() - lastReadAt; lastReadAt == 0 || elapsed < time.Second {
		t.Errorf("the lower budget is in force %v after the predecessor's last read at %v, expected at least 1 s", elapsed, lastReadAt)
	}
}

// A standby's configured budget dates from its start, not from its activation.
func TestFailoverKeepsAChangeThatFollowedTheStandbysStart(t *testing.T) {
	for name, test := range map[string]struct {
		isChangedLater bool
		expected       int
	}{"later change": {true, 100}, "no later change": {false, 2400}} {
		t.Run(name, func(t *testing.T) {
			replicas := startReplicas(t, 64)
			first, standby := replicas[0], replicas[1]
			standby.stopOrigin()
			standby.options.Budget = 2400
			standby.startOrigin()
			standby.waitUntilAvailable()
			if test.isChangedLater {
				first.confirmBudget(100)
			}
			first.world.Run(2 * time.Second)
			first.stopOrigin()
			standby.waitUntilActive(2 * time.Second)
			standby.awaitPermits().expectPermitCount(test.expected)
		})
	}
}

// A standby may have taken over with the higher budget.
func TestReplicaWithoutTheLogDoesNotPutALoweringInForce(t *testing.T) {
	first := startReplicas(t, 64)[0]
	c := first.awaitPermits()
	first.cutFromLog()
	first.requestBudget(100)
	if c.expectPermitCount(100); first.getBudgetInForce() != 1200 {
		t.Errorf("the budget in force is %d, expected 1200", first.getBudgetInForce())
	}
}

// The copy names the run that suspended the shares, of which the next run has granted some to another server.
func TestCopyInEpoch0IsRefusedOnceItsSharesHaveMoved(t *testing.T) {
	h, restartReplica := newRaftHarness(t)
	for index := range h.replicas {
		restartReplica(index, wire.OldestVersion)
	}
	h.world.Run(time.Second)
	h.takeOver()
	h.stopOrigin()
	oldDisk := h.copyOrigin().fs
	h.takeOver()
	if h.startClient().joinShares(0, 1).expectPermitCount(1200); h.origin.GetEpoch() != 0 {
		t.Fatalf("the epoch is %d, expected 0", h.origin.GetEpoch())
	}
	h.stopOrigin()
	h.fs = oldDisk
	h.startOrigin()
	if h.world.Run(time.Second); !errors.Is(h.failure, origin.ErrBehindLog) {
		t.Errorf("the copy's failure is %v, expected ErrBehindLog", h.failure)
	}
}

// The standby has started before the change of the setting, by any clock but its own.
func TestFailoverToAnOutdatedSettingKeepsTheLowerBudget(t *testing.T) {
	for _, clockError := range []time.Duration{0, time.Hour} {
		replicas := startReplicas(t, 64)
		first, standby := replicas[0], replicas[1]
		standby.stopOrigin()
		standby.options.GetWallTime = func() time.Time { return first.options.GetWallTime().Add(clockError) }
		standby.startOrigin()
		standby.waitUntilAvailable()
		first.stopOrigin()
		standby.waitUntilActive(2 * time.Second)
		first.options.Budget = 100
		first.startOrigin()
		first.waitUntilActive(15 * time.Second)
		first.world.Run(2 * time.Second)
		first.stopOrigin()
		standby.waitUntilActive(2 * time.Second)
		standby.awaitPermits().expectPermitCount(100)
	}
}
