package postgres

import (
	"sync"
	"time"

	"example.com/lodestar/internal/format/wire"
)

// permitGate keeps the budget at the database itself (I6): a key's permit is
// reusable one window after its query ended. Admission follows the same rule, so
// the gate delays only reads that a closed admission session left in the origin,
// and those of a session's first window, which an earlier session may have used.
type permitGate struct {
	opensAt time.Time

	mutex     sync.Mutex // guards the fields below
	usedCount int
	releases  []permitRelease
}

type permitRelease struct {
	reusableAt time.Time
	count      int
}

func newPermitGate() *permitGate { return &permitGate{opensAt: time.Now().Add(wire.BudgetWindow)} }

// takePermits returns how many of count permits it took.
func (g *permitGate) takePermits(count, budget int) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	if now.Before(g.opensAt) {
		return 0
	}
	for len(g.releases) > 0 && !now.Before(g.releases[0].reusableAt) {
		g.usedCount, g.releases = g.usedCount-g.releases[0].count, g.releases[1:]
	}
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
