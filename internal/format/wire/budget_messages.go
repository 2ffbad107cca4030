package wire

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
