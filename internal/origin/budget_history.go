package origin

import (
	"cmp"

	"example.com/lodestar/internal/format/wire"
)

// budgetHistory is the end of the fleet's ordered history of budget changes, as far as this origin knows it.
//
// A change is an override by an operator's request, or the start of an origin with another configured budget, which
// ends the earlier override. Revisions order the changes. A start's revision is only an upper bound: another origin
// may have started with the same configured budget before, and an override may have followed that.
type budgetHistory struct {
	// configuredBudget is the fleet's since configuredRevision.
	configuredBudget   int
	configuredRevision uint64
	// fleetBudget overrides it, unless it is 0.
	fleetBudget int
	// revision is that of the override. Without one, it is the lowest that an override of configuredBudget can have.
	revision uint64
}

// budgetChange is one entry of the history.
type budgetChange struct {
	revision                      uint64
	fleetBudget, configuredBudget int
	isOverride                    bool
}

func decodeBudgetChange(state wire.BudgetState) budgetChange {
	return budgetChange{
		revision: state.Revision, fleetBudget: state.FleetBudget, configuredBudget: cmp.Or(state.ConfiguredBudget, state.FleetBudget),
		isOverride: state.FleetBudget != state.ConfiguredBudget,
	}
}

func (h *budgetHistory) getFleetBudget() int { return cmp.Or(h.fleetBudget, h.configuredBudget) }

func (h *budgetHistory) getLastRevision() uint64 { return max(h.revision, h.configuredRevision) }

// getState returns the last change, or the zero state for a zero history.
func (h *budgetHistory) getState() wire.BudgetState {
	switch h.fleetBudget {
	case 0:
		return wire.BudgetState{Revision: h.configuredRevision, FleetBudget: h.configuredBudget, ConfiguredBudget: h.configuredBudget}
	case h.configuredBudget:
		return wire.BudgetState{Revision: h.revision, FleetBudget: h.fleetBudget}
	default:
		return wire.BudgetState{Revision: h.revision, FleetBudget: h.fleetBudget, ConfiguredBudget: h.configuredBudget}
	}
}

// isLater reports whether change follows the last one. If the revisions leave that open, the lower budget is the later.
func (h *budgetHistory) isLater(change budgetChange) bool {
	isLower := change.fleetBudget < h.getFleetBudget()
	switch {
	case change.configuredBudget != h.configuredBudget:
		return change.revision > h.getLastRevision() || change.isOverride && isLower && change.revision == h.getLastRevision() && change.revision > 0
	case isLower:
		return change.revision >= h.revision
	default:
		return change.isOverride && change.revision > h.getLastRevision()
	}
}

// appendChange requires isLater(change).
func (h *budgetHistory) appendChange(change budgetChange) {
	if change.configuredBudget != h.configuredBudget {
		// An override from before the previous configured budget stays ended, also if this one is equal to its own.
		*h = budgetHistory{configuredBudget: change.configuredBudget, configuredRevision: change.revision, revision: h.configuredRevision + 1}
	}
	if change.isOverride {
		h.fleetBudget, h.revision = change.fleetBudget, change.revision
	} else {
		h.fleetBudget, h.configuredRevision = 0, max(h.configuredRevision, change.revision)
	}
}
