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
// and those that need the permits of an earlier session or process.
type permitGate struct {
	mutex     sync.Mutex // guards the fields below
	usedCount int
	releases  []permitRelease
}

type permitRelease struct {
	reusableAt time.Time
	count      int
}

// releaseAll is called between sessions, once no earlier query can still run.
func (g *permitGate) releaseAll() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.expireReleases()
	g.releases = []permitRelease{{reusableAt: time.Now().Add(wire.BudgetWindow), count: g.usedCount}}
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

// takePermits returns how many of count permits it took.
func (g *permitGate) takePermits(count, budget int) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.expireReleases()
	count = max(min(count, budget-g.usedCount), 0)
	g.usedCount += count
	return count
}

// releasePermits is called once the database has answered the query of count keys.
func (g *permitGate) releasePermits(count int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.releases = append(g.releases, permitRelease{reusableAt: time.Now().Add(wire.BudgetWindow), count: count})
}
