package wire

import "time"

// MaxBudgetRevision is the highest revision that a request may name. JSON numbers are exact up to it.
const MaxBudgetRevision = 1<<53 - 1

// GetNextBudgetRevision returns the revision of a change that follows last. The time orders two changes of which no origin has seen both.
func GetNextBudgetRevision(last uint64, now time.Time) uint64 {
	return max(last+1, uint64(max(now.UnixMilli(), 0)))
}

// BudgetState is the last budget that an operator set. Each process that is connected to an origin keeps it, and reports it on
// each new connection (I6). A log replica reports it in answer to the zero state. Before Version4, only origins exchange this message.
type BudgetState struct {
	// Revision orders the changes of the budget, also across restores and logs. It is 0 before the first change.
	Revision uint64
	// FleetBudget and ConfiguredBudget are for all shards together. They are equal if the change is an origin's start
	// with that configured budget. ConfiguredBudget is 0 instead if a request has set FleetBudget to the configured one.
	FleetBudget, ConfiguredBudget int
}

// Supersedes reports whether m is later than kept. Of two budgets at one revision, the lower one is.
func (m *BudgetState) Supersedes(kept BudgetState) bool {
	return m.FleetBudget > 0 && (kept.FleetBudget == 0 || m.Revision > kept.Revision || m.Revision == kept.Revision && m.FleetBudget < kept.FleetBudget)
}

// Merge replaces m with next, if that supersedes it.
func (m *BudgetState) Merge(next BudgetState) {
	if next.Supersedes(*m) {
		*m = next
	}
}

// Type implements Message.
func (*BudgetState) Type() Type { return typeBudgetState }

// Code implements Coder.
func (m *BudgetState) Code(c *Codec) {
	Int(c, &m.Revision)
	Int(c, &m.FleetBudget)
	Int(c, &m.ConfiguredBudget)
}
