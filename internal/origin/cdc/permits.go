package cdc

import (
	"math"
	"sync"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/task"
)

// AllPermits exceeds any budget.
const AllPermits = math.MaxInt32

// PermitGate keeps the budget at the database itself (I6): a key's permit is
// reusable one window after its query ended. Admission follows the same rule, so
// the gate delays only reads that a closed admission session left in the origin,
// and those that need the permits of an earlier session, process or budget.
type PermitGate struct {
	scheduler task.Scheduler
	mutex     sync.Mutex // guards the fields below
	budget    int
	usedCount int
	// exportCount is the part of usedCount that belongs to a running query of an export, which outlives the sessions.
	exportCount int
	releases    []permitRelease
	// isSuspended is set while the log may have a count of the permits in use.
	isSuspended bool
}

type permitRelease struct {
	reusableAt time.Time
	count      int
}

func (g *PermitGate) setBudget(budget int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.budget = budget
}

// resetUsedCount is called at an activation, with the permits that the predecessor may have left in use. It suspends queries.
func (g *PermitGate) resetUsedCount(usedCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.usedCount, g.releases, g.isSuspended = usedCount, nil, true
}

// suspendQueries grants no permit until resumeQueries. It returns the permits that are not reusable yet.
func (g *PermitGate) suspendQueries() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.expireReleases()
	g.isSuspended = true
	return g.usedCount
}

func (g *PermitGate) resumeQueries() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isSuspended = false
}

// isWithinBudget takes into account that without a session, the permits in use are not those of running queries.
func (g *PermitGate) isWithinBudget(hasSession bool) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.expireReleases()
	return g.usedCount <= g.budget || !hasSession && g.exportCount == 0
}

// releaseAll is called between sessions, once no earlier query can still run.
func (g *PermitGate) releaseAll() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.expireReleases()
	g.releases = []permitRelease{{reusableAt: g.scheduler.Now().Add(wire.BudgetWindow), count: g.usedCount - g.exportCount}}
}

// GetUsedCount returns the permits that are not reusable yet.
func (g *PermitGate) GetUsedCount() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.expireReleases()
	return g.usedCount
}

func (g *PermitGate) expireReleases() {
	for now := g.scheduler.Now(); len(g.releases) > 0 && !now.Before(g.releases[0].reusableAt); g.releases = g.releases[1:] {
		g.usedCount -= g.releases[0].count
	}
}

func (g *PermitGate) getBudget() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.budget
}

// TakePermits returns how many of count permits it took.
func (g *PermitGate) TakePermits(count int) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.takePermitsLocked(count)
}

func (g *PermitGate) takePermitsLocked(count int) int {
	if g.expireReleases(); g.isSuspended {
		return 0
	}
	count = max(min(count, g.budget-g.usedCount), 0)
	g.usedCount += count
	return count
}

// ReleasePermits is called once the database has answered the query of count keys.
func (g *PermitGate) ReleasePermits(count int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.releases = append(g.releases, permitRelease{reusableAt: g.scheduler.Now().Add(wire.BudgetWindow), count: count})
}

// returnUnusedPermits takes permits for which the database has read nothing. They are reusable at once.
func (g *PermitGate) returnUnusedPermits(count int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.usedCount -= count
}

// takeExportPermits is TakePermits for the one query of an export.
func (g *PermitGate) takeExportPermits(count int) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.exportCount = g.takePermitsLocked(count)
	return g.exportCount
}

// releaseExportPermits is called once that query has ended.
func (g *PermitGate) releaseExportPermits() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.releases = append(g.releases, permitRelease{reusableAt: g.scheduler.Now().Add(wire.BudgetWindow), count: g.exportCount})
	g.exportCount = 0
}
