package simulated

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
)

func (h *harness) restartWithBudget(budget int) {
	h.stopOrigin()
	h.options.Budget = budget
	h.startOrigin()
	h.waitUntilAvailable()
}

func (h *harness) crashAndRestartReplica() {
	h.crashOrigin()
	h.startOrigin()
	h.waitUntilAvailable()
}

// The lowering is in the middle of a rolling change of the configured budget, so the replicated one differs from the standby's.
func TestRestartWithAnUnchangedSettingKeepsALowering(t *testing.T) {
	for name, changedIndex := range map[string]int{"standby has the old setting": 0, "standby has the new setting": 1} {
		t.Run(name, func(t *testing.T) {
			replicas := startReplicas(t, 64)
			first, standby := replicas[0], replicas[1]
			replicas[changedIndex].restartWithBudget(900)
			first.waitUntilActive(15 * time.Second)
			first.confirmBudget(100)
			first.world.Run(2 * time.Second)
			standby.crashAndRestartReplica()
			first.stopOrigin()
			standby.waitUntilActive(2 * time.Second)
			standby.awaitPermits().expectPermitCount(100)
		})
	}
}

func TestStandbysChangedSettingOutlivesItsRestart(t *testing.T) {
	replicas := startReplicas(t, 64)
	first, standby := replicas[0], replicas[1]
	first.confirmBudget(100)
	first.world.Run(2 * time.Second)
	standby.restartWithBudget(2400)
	standby.crashAndRestartReplica()
	first.stopOrigin()
	standby.waitUntilActive(2 * time.Second)
	standby.awaitPermits().expectPermitCount(2400)
}

// Only the standby ever had the higher setting, so no other replica's file changes.
func TestRestartEndsARaiseThatAStandbyHasReverted(t *testing.T) {
	replicas := startReplicas(t, 64)
	first, standby := replicas[0], replicas[1]
	original := first.options.Budget
	standby.restartWithBudget(2 * original)
	first.stopOrigin()
	standby.waitUntilActive(2 * time.Second)
	standby.awaitPermits().expectPermitCount(2 * original)
	first.startOrigin()
	first.waitUntilActive(30 * time.Second)
	standby.stopOrigin()
	first.restartWithBudget(original)
	first.waitUntilActive(15 * time.Second)
	first.awaitPermits().expectPermitCount(original)
}

// The replicated setting is the standby's, so the first replica's restart renews its own lower one.
func TestRenewedSettingYieldsToALoweringThatTheShardMissed(t *testing.T) {
	for name, isWiped := range map[string]bool{"restart": false, "empty directory": true} {
		t.Run(name, func(t *testing.T) {
			replicas := startReplicas(t, 64)
			first, standby := replicas[0], replicas[1]
			raised := 2 * first.options.Budget
			standby.restartWithBudget(raised)
			first.stopOrigin()
			standby.waitUntilActive(2 * time.Second)
			standby.awaitPermits().expectPermitCount(raised)
			first.startPeer(wire.BudgetState{Revision: standby.origin.GetKnownBudget().Revision + 500, FleetBudget: 100, ConfiguredBudget: raised})
			if first.world.Run(time.Second); isWiped {
				first.fs = vfs.NewCrashableMem()
			}
			first.startOrigin()
			first.waitUntilActive(30 * time.Second)
			first.awaitPermits().expectPermitCount(100)
		})
	}
}

// The peer starts with a lower setting, an override follows, and the peer's setting is reverted.
func TestStartAuthorizesItsSettingOnceAPeerHasEndedTheOverride(t *testing.T) {
	for name, isRevertedFirst := range map[string]bool{"report before the start": true, "report after the start": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			peer := h.startPeer(wire.BudgetState{Revision: 5, FleetBudget: 200, ConfiguredBudget: 200})
			c := h.restartAndExpectPermits(200)
			h.confirmBudget(50)
			reverted := wire.BudgetState{Revision: h.origin.GetKnownBudget().Revision + 1, FleetBudget: 1200, ConfiguredBudget: 1200}
			if isRevertedFirst {
				peer.state = reverted
			}
			c.expectPermitCount(50) // A report alone never exceeds the operator's last budget.
			c.process.Kill()
			if isRevertedFirst {
				h.restartAndExpectPermits(1200)
				return
			}
			c = h.restartAndExpectPermits(50)
			peer.state = reverted
			c.expectPermitCount(1200)
		})
	}
}

func TestSuccessorStartsWithAConfirmedLoweringInForce(t *testing.T) {
	replicas := startReplicas(t, 64)
	first, standby := replicas[0], replicas[1]
	first.requestBudget(100)
	first.waitUntil(3*time.Second, "the lowering was confirmed", func() bool {
		actual := first.origin.GetStatus(false).Origin
		return actual.Budget == 100 && !actual.IsBudgetAwaitingLog
	})
	first.crashOrigin()
	if standby.waitUntilActive(5 * time.Second); standby.getBudgetInForce() != 100 {
		t.Errorf("the successor's budget in force is %d, expected 100", standby.getBudgetInForce())
	}
}
