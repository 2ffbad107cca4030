package scenario

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"strconv"
	"time"

	"example.com/lodestar/internal/verify/checker"
)

// budgetChange allows budget origin reads per second from startsAt on.
type budgetChange struct {
	startsAt time.Time
	budget   int
}

// budgetSchedule holds the budgets that the steps have requested, oldest first. Windows
// are scored against it, because the budget in the audit is the origin's own statement.
type budgetSchedule []budgetChange

// computeMean returns the mean budget from start to end. initial applies before the first change.
func (s budgetSchedule) computeMean(initial int, start, end time.Time) int {
	mean, previous := float64(initial), initial
	for _, change := range s {
		share := min(max(end.Sub(change.startsAt).Seconds()/end.Sub(start).Seconds(), 0), 1)
		mean += share * float64(change.budget-previous)
		previous = change.budget
	}
	return int(math.Round(mean))
}

// setBudget runs lodestar budget with the configured budget plus the step's count.
// The higher of the old and the new budget is allowed while the command runs.
func (i *invocation) setBudget(ctx context.Context) error {
	change := budgetChange{startsAt: time.Now(), budget: i.scenario.Fleet.OriginBudget + i.getScaledCount()}
	i.fleetBudget = max(i.fleetBudget, change.budget)
	command := exec.CommandContext(ctx, i.executable, "budget", "--dir", i.directory, "--reply-timeout=20s", strconv.Itoa(change.budget))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("lodestar budget %d: %w: %s", change.budget, err, output)
	}
	if count := len(i.budgets); count > 0 && change.budget < i.budgets[count-1].budget {
		change.startsAt = time.Now()
	}
	i.budgets = append(i.budgets, change)
	i.addedBudget.Store(int64(i.getScaledCount()))
	return i.waitUntil(ctx, func() error {
		if err := i.monitor.fetchAudit(ctx); err != nil {
			return err
		}
		if audited := checker.FindBudget(i.monitor.audits.GetAudits(), time.Now()); audited > int64(change.budget) {
			return fmt.Errorf("the audited budget is %d, expected at most %d", audited, change.budget)
		}
		return nil
	})
}
