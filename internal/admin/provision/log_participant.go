package provision

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog"
	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/daemon"
)

// nodeRedialDuration exceeds the time in which a running cache node reaches a log replica that has started.
const nodeRedialDuration = 2 * time.Second

// LogParticipant takes a log replica's steps. It outlasts the replica's runs.
type LogParticipant struct {
	// isCommitted is set if the last run ended with stepCommit.
	isCommitted bool
}

// PrepareDirectory precedes each run, and holds the lock of the process's data directory.
func (l *LogParticipant) PrepareDirectory(process *daemon.Process) error {
	isCommitted, directory := l.isCommitted, process.DataDirectory
	l.isCommitted = false
	plan, err := loadPlan(directory)
	if err != nil || plan == nil {
		return err
	}
	hasLog, err := storage.HasLogFiles(vfs.Default, directory)
	switch {
	case err != nil:
		return err
	case hasLog: // The replica has joined through a leader.
	case !isCommitted:
		return nil
	default:
		if err := createReplica(directory, plan, process.Self.Index); err != nil {
			return err
		}
		process.Logger.Info("created the log", "start", plan.GetStart())
	}
	return removePlan(directory)
}

// ServeReplica serves Path for one run, which a step may end through stop. The caller calls endRun once the process has stopped serving.
func (l *LogParticipant) ServeReplica(process *daemon.Process, replica *changelog.Replica, stop context.CancelCauseFunc) (endRun func()) {
	directory, startedAt := process.DataDirectory, time.Now()
	p := &participant{process: process, stop: stop}
	p.getState = func() (State, error) {
		plan, planErr := loadPlan(directory)
		hasFiles, filesErr := storage.HasLogFiles(vfs.Default, directory)
		state, err := getStateInTurn(process, func() State {
			return State{
				LogID: replica.GetLogID(), HasSeenLog: replica.HasSeenPlacedNode(), IsReady: replica.CheckReady() == nil,
				SubscribedIndex: replica.GetSubscribedIndex(), HasSeenFollowingNode: replica.HasSeenFollowingNode(),
			}
		})
		state.HasLog, state.IsAwaitingNodes = hasFiles || state.LogID != 0, time.Since(startedAt) < nodeRedialDuration
		if !state.HasLog {
			state.Plan = plan
		}
		return state, errors.Join(planErr, filesErr, err)
	}
	p.takeStep = func(next *step) (Plan, error) {
		state, err := p.getState()
		switch {
		case err != nil:
		case state.HasLog:
			err = retryableError{errors.New("the replica has a log")}
		case next.Kind == stepStage:
			err = stagePlan(process, &state, next)
		case next.Kind == stepCommit && state.Plan != nil && *state.Plan == next.Plan:
			l.isCommitted = true
			p.restartRole()
		default:
			err = newStepError(next)
		}
		return next.Plan, err
	}
	p.registerRoutes()
	return p.endRun
}

// stagePlan stores the plan of next, unless another command has stored a different one since next's has read state.
func stagePlan(process *daemon.Process, state *State, next *step) error {
	if staged := state.getPlannedLogID(); staged != next.PlannedLogID && staged != next.Plan.LogID {
		return retryableError{fmt.Errorf("the replica has the plan of log %016x, expected that of %016x", uint64(staged), uint64(next.PlannedLogID))}
	}
	if err := checkPlan(process, &next.Plan); err != nil {
		return err
	}
	return savePlan(process.DataDirectory, &next.Plan)
}

// checkPlan fails if the origin's config file describes another log than that of process.
func checkPlan(process *daemon.Process, plan *Plan) error {
	fleet := process.Fleet
	if plan.PartitionCount != fleet.GetPartitionCount() || plan.ReplicaCount != len(fleet.Log.Replicas) || process.Self.Index >= plan.ReplicaCount {
		return fmt.Errorf("the origin's config file has %d partitions and %d log replicas, expected the %d and %d of this replica's",
			plan.PartitionCount, plan.ReplicaCount, fleet.Partitions, len(fleet.Log.Replicas))
	}
	return plan.LogID.CheckShard(fleet.GetShard())
}
