package wire

import "example.com/lodestar/internal/keyspace"

// BudgetState carries the last budget that an operator set, between the origins of
// two shards (I6). An origin that does not know it accepts no connection from another origin.
type BudgetState struct {
	// Revision orders the changes of the budget. It is 0 if none overrides ConfiguredBudget.
	Revision uint64
	// FleetBudget and ConfiguredBudget are for all shards together.
	FleetBudget, ConfiguredBudget int
}

// Type implements Message.
func (*BudgetState) Type() Type { return typeBudgetState }

// Code implements Coder.
func (m *BudgetState) Code(c *Codec) {
	Int(c, &m.Revision)
	Int(c, &m.FleetBudget)
	Int(c, &m.ConfiguredBudget)
}

// BudgetCheckpoint is an origin's budget as an admission server keeps it between sessions. A run of the
// origin that starts before Committed has a restored directory, whose budget is older than this one (I6).
type BudgetCheckpoint struct {
	State BudgetState
	// Committed is durable in the origin. It passes each lowering once that has a record.
	Committed keyspace.Offset
}

// Code implements Coder.
func (b *BudgetCheckpoint) Code(c *Codec) {
	b.State.Code(c)
	Offset(c, &b.Committed)
}
