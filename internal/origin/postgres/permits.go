package postgres

import (
	"math"
	"sync"
	"time"

	"example.com/lodestar/internal/format/wire"
)

// allPermits exceeds any budget.
const allPermits = math.MaxInt32

// permitGate keeps the budget at the database itself (I6): a key's permit is
// reusable one window after its query ended. Admission follows the same rule, so
// the gate delays only reads that a closed admission session left in the origin,
// and those that need the permits of an earlier session, process or budget.
type permitGate struct {
	mutex     sync.Mutex // guards the fields below
	budget    int
	usedCount int
	// exportCount is the part of usedCount that belongs to a running query of an export, which outlives the sessions.
	exportCount int
	releases    []permitRelease
}

type permitRelease struct {
	reusableAt time.Time
	count      int
}

// SetBudget implements origin.ExternalBackend.
func (b *backend) SetBudget(budget int) {
	b.permits.mutex.Lock()
	defer b.permits.mutex.Unlock()
	b.permits.budget = budget
}

// IsWithinBudget implements origin.ExternalBackend. Without a session, the permits in use are not those of running queries.
func (b *backend) IsWithinBudget() bool {
	hasSession := b.session.Load() != nil
	b.permits.mutex.Lock()
	defer b.permits.mutex.Unlock()
	b.permits.expireReleases()
	return b.permits.usedCount <= b.permits.budget || !hasSession && b.permits.exportCount == 0
}

// releaseAll is called between sessions, once no earlier query can still run.
func (g *permitGate) releaseAll() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.expireReleases()
	g.releases = []permitRelease{{reusableAt: time.Now().Add(wire.BudgetWindow), count: g.usedCount - g.exportCount}}
}

func (g *permitGate) getUsedCount() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.expireReleases()
	return g.usedCount
}

func (g *permitGate) expireReleases() {
	for now := time.Now(); len(g.releases) > 0 && !now.Before(g.releases[0].reusableAt); g.releases = g.releases[1:] {
		g.usedCount -= g.releases[0].count
	}
}

func (g *permitGate) getBudget() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.budget
}

// takePermits returns how many of count permits it took.
func (g *permitGate) takePermits(count int) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.takePermitsLocked(count)
}

func (g *permitGate) takePermitsLocked(count int) int {
	g.expireReleases()
	count = max(min(count, g.budget-g.usedCount), 0)
	g.usedCount += count
	return count
}

// releasePermits is called once the database has answered the query of count keys.
func (g *permitGate) releasePermits(count int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.releases = append(g.releases, permitRelease{reusableAt: time.Now().Add(wire.BudgetWindow), count: count})
}

// takeExportPermits is takePermits for the one query of an export.
func (g *permitGate) takeExportPermits(count int) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.exportCount = g.takePermitsLocked(count)
	return g.exportCount
}

// releaseExportPermits is called once that query has ended.
func (g *permitGate) releaseExportPermits() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.releases = append(g.releases, permitRelease{reusableAt: time.Now().Add(wire.BudgetWindow), count: g.exportCount})
	g.exportCount = 0
}
