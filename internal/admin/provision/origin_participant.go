package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestar/internal/connector"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// holdTimeout ends the hold of a command that has stopped or refused before it prepared a log.
const holdTimeout = time.Minute

// OriginParticipant takes an origin replica's steps. It outlasts the replica's runs.
type OriginParticipant struct {
	// isHeld is set if the last run ended with stepHold.
	isHeld bool
}

// FindHoldReason precedes each run. It returns nil if the origin may open its store, or else the argument of ServeHeld.
func (o *OriginParticipant) FindHoldReason(process *daemon.Process) (reason, err error) {
	plan, err := loadPlan(process.DataDirectory)
	switch {
	case plan != nil:
		return fmt.Errorf("lodestar %s has not finished: run it again if it has stopped", getCommandName(plan)), nil
	case o.isHeld:
		return errors.New("lodestar bootstrap or create-log is running"), err
	default:
		return nil, err
	}
}

func getCommandName(plan *Plan) string {
	if plan.LogID.IsReplacement() {
		return "create-log"
	}
	return "bootstrap"
}

// ServeOrigin serves Path for a run of server, which a step may end through stop. The caller calls endRun once the process has stopped serving.
func (o *OriginParticipant) ServeOrigin(process *daemon.Process, server *origin.Server, stop context.CancelCauseFunc) (endRun func()) {
	p := &participant{process: process, stop: stop}
	p.getState = func() (State, error) {
		return getStateInTurn(process, func() State { return State{LogID: server.GetLogID()} })
	}
	p.takeStep = func(next *step) (Plan, error) {
		if next.Kind != stepHold {
			return Plan{}, newStepError(next)
		}
		o.isHeld = true
		p.restartRole()
		return Plan{}, nil
	}
	p.registerRoutes()
	return p.endRun
}

// ServeHeld is a run in which the origin has no server, and is not ready for reason.
func (o *OriginParticipant) ServeHeld(ctx context.Context, process *daemon.Process, reason error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	held := &heldOrigin{participant: participant{process: process, stop: stop}}
	held.getState = held.readState
	held.takeStep = func(next *step) (Plan, error) { return held.applyStep(ctx, next) }
	held.registerRoutes()
	defer held.endRun()
	if o.isHeld {
		o.isHeld = false
		defer time.AfterFunc(holdTimeout, func() {
			held.endRun()
			stop(ErrRestart)
		}).Stop()
	}
	process.Logger.Warn("waiting for a log", "reason", reason)
	report := status.NewProcess(pki.RoleOrigin, reason, false)
	report.Origin = new(status.Origin)
	return process.ServeWithoutRole(ctx, report)
}

// heldOrigin is an origin replica whose store is closed between steps.
type heldOrigin struct {
	participant
	// hasDrawnPlan is set once this run has stored a plan.
	hasDrawnPlan bool
}

func (h *heldOrigin) readState() (State, error) {
	state, err := readStoreState(h.process.Fleet, h.process.DataDirectory)
	state.IsHeld = true
	if err == nil || errors.Is(err, rowstore.ErrNoDatabase) {
		state.Plan, err = loadPlan(h.process.DataDirectory)
	}
	return state, err
}

func (h *heldOrigin) applyStep(ctx context.Context, next *step) (plan Plan, _ error) {
	directory := h.process.DataDirectory
	state, err := h.readState()
	switch {
	case err != nil:
		return plan, err
	case next.Kind == stepPrepare:
		return h.prepareLog(ctx, &state, next.Replacement)
	case next.Kind == stepRelease && state.Plan == nil:
	case next.Kind == stepDiscard && state.Plan == nil:
		h.process.Logger.Warn("emptying the store, which another origin replica's replaces")
		err = rowstore.Remove(directory)
	case next.Kind == stepCommit && state.Plan != nil && state.Plan.LogID == next.Plan.LogID && state.LogID == next.Plan.LogID:
		h.process.Logger.Info("bound to a new log", "start", next.Plan.GetStart())
		err = removePlan(directory)
	default:
		return plan, newStepError(next)
	}
	if err == nil {
		h.restartRole()
	}
	return next.Plan, err
}

// prepareLog returns the same plan throughout a run. It replaces that of an earlier run, which a backup may have brought back after its commit.
func (h *heldOrigin) prepareLog(ctx context.Context, state *State, replacement *Replacement) (_ Plan, err error) {
	fleet, directory := h.process.Fleet, h.process.DataDirectory
	if replacement != nil {
		if err := origin.CheckFleetBudget(replacement.FleetBudget, fleet.GetShard().GetCount()); err != nil {
			return Plan{}, err
		}
	}
	plan := cmp.Or(state.Plan, &Plan{ReplacedLogID: state.LogID, ReplacedEpoch: state.Epoch, ReplacedIndex: state.LastIndex})
	switch {
	case state.Plan != nil && plan.LogID.IsReplacement() != (replacement != nil):
		err = fmt.Errorf("lodestar %s has not finished: run it again", getCommandName(plan))
	case state.Plan == nil || !h.hasDrawnPlan:
		if plan.LogID, err = h.prepareStore(ctx, state, replacement); err == nil {
			err = savePlan(directory, plan)
		}
		h.hasDrawnPlan = err == nil
	case replacement != nil:
		err = saveBudget(fleet, directory, replacement.FleetBudget)
	}
	if err != nil {
		return Plan{}, err
	}
	return bindOrigin(fleet, plan.LogID, directory)
}

// prepareStore returns the ID of the log that the store is then ready for.
func (h *heldOrigin) prepareStore(ctx context.Context, state *State, replacement *Replacement) (keyspace.LogID, error) {
	fleet, directory := h.process.Fleet, h.process.DataDirectory
	if replacement == nil && state.Plan != nil { // The store was created before the plan.
		return drawLogID(fleet), nil
	}
	if replacement == nil && state.LogID != 0 {
		return 0, fmt.Errorf("the origin is bound to log %016x, expected an empty directory", uint64(state.LogID))
	}
	if !state.IsComplete {
		if err := rowstore.Remove(directory); err != nil {
			return 0, err
		}
	}
	if replacement != nil {
		return drawLogID(fleet).AsReplacement(), prepareReplacement(ctx, fleet, directory, replacement.FleetBudget, replacement.IsAdopting)
	}
	if provisioner := connector.FindProvisioner(&fleet.Origin); provisioner != nil {
		if err := provisioner.CheckUnclaimed(ctx); errors.Is(err, cdc.ErrClaimed) {
			return 0, err
		} else if err != nil {
			return 0, retryableError{err}
		}
	}
	return drawLogID(fleet), createOrigin(fleet, directory)
}
