package provision

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"example.com/lodestar/internal/fileutil"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/status"
)

// A log is created over the network by a two-phase commit, whose decision is on the origin's disk (I11):
//
//  1. stepPrepare binds one origin replica to a new log. That replica stores the plan, and does not serve while it has one.
//  2. stepStage stores the plan on each log replica, which stays empty.
//  3. stepCommit removes the origin's plan. From here on nothing can be staged, because only stepPrepare returns a plan.
//  4. stepCommit makes each log replica that has the plan a first member of the log.
//
// A replica that loses its disk loses its plan, so no rerun makes it a first member again. Each step names the run
// of the process in which the command read its state before step 1, so a delayed step cannot reach a later run.
// A stored plan may be from a backup, and have been committed since. So each run of the origin draws its own log ID,
// and stepStage names the plan that it replaces, so that a delayed one cannot bring back that of an earlier run.

// Path is where an origin replica, a log replica and an admission server serve their State (GET) and take a step (POST).
const Path = "/v1/log-creation"

const (
	planFileName      = "log-plan-v1"
	maxStepBodyBytes  = 4 << 10
	statusStepRefused = http.StatusConflict
)

// Plan describes a log that is being created.
type Plan struct {
	LogID keyspace.LogID `json:"log_id,string"`
	// Start is the index that the log's first record follows.
	Start          keyspace.Index          `json:"start,string"`
	PartitionCount keyspace.PartitionCount `json:"partition_count"`
	ReplicaCount   int                     `json:"replica_count"`
	// ReplacedLogID is the log of the origin's store before its first plan, or 0.
	ReplacedLogID keyspace.LogID `json:"replaced_log_id,string"`
	// ReplacedEpoch and ReplacedIndex are the store's position in that log.
	ReplacedEpoch uint64         `json:"replaced_epoch"`
	ReplacedIndex keyspace.Index `json:"replaced_index,string"`
}

// GetStart returns the offset that the log's first record follows.
func (p Plan) GetStart() keyspace.Offset { return keyspace.Offset{LogID: p.LogID, Index: p.Start} }

// State is what one process knows about the log of its shard.
type State struct {
	Name string `json:"name"`
	// RunID changes whenever the process opens or closes its data directory.
	RunID string `json:"run_id"`
	// LogID is the log that the process is bound to or holds, or 0.
	LogID keyspace.LogID `json:"log_id,string"`
	// Plan is nil unless the process has one on disk.
	Plan *Plan `json:"plan,omitempty"`
	// HasSeenLog is set if the process, or a cache node that is connected to it, has used a log.
	HasSeenLog bool `json:"has_seen_log"`

	// HasLog is set by a log replica that has a log, or a damaged or incomplete copy of one.
	HasLog  bool `json:"has_log"`
	IsReady bool `json:"is_ready"`
	// IsAwaitingNodes is set by a log replica that cache nodes may not have reached since its start.
	IsAwaitingNodes bool `json:"is_awaiting_nodes"`
	// SubscribedIndex is set by a log replica to the highest that a cache node had applied when it connected.
	SubscribedIndex keyspace.Index `json:"subscribed_index,string"`
	// HasSeenFollowingNode is set by a log replica once a cache node has connected that has run since it followed a log.
	HasSeenFollowingNode bool `json:"has_seen_following_node"`

	// IsHeld is set by an origin replica that does not serve. Only such a replica sets the remaining fields.
	IsHeld bool `json:"is_held"`
	// IsComplete is set if the store is bound to a log, and is no unfinished copy of another replica's.
	IsComplete bool   `json:"is_complete"`
	WasStandby bool   `json:"was_standby"`
	Epoch      uint64 `json:"epoch"`
	// LastIndex is that of the store's last record.
	LastIndex keyspace.Index `json:"last_index,string"`
	// LaterFile is the result of rowstore.Store.FindLaterFile.
	LaterFile string `json:"later_file,omitempty"`
	// IsCopy is the result of rowstore.Store.IsCopy.
	IsCopy bool `json:"is_copy"`
	// ConfigConflict is the result of cdc.Provisioner.DescribeConfigConflict, with origin replicas.
	ConfigConflict string `json:"config_conflict,omitempty"`
}

// isAheadOf orders the complete stores of one log.
func (s *State) isAheadOf(other *State) bool {
	if order := cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.LastIndex, other.LastIndex)); order != 0 {
		return order > 0
	}
	return other.WasStandby && !s.WasStandby
}

// getPlannedLogID returns 0 without a plan.
func (s *State) getPlannedLogID() keyspace.LogID {
	if s.Plan == nil {
		return 0
	}
	return s.Plan.LogID
}

type stepKind string

const (
	// stepHold stops an origin replica's server, and closes its store.
	stepHold stepKind = "hold"
	// stepRelease undoes stepHold.
	stepRelease stepKind = "release"
	stepPrepare stepKind = "prepare"
	// stepDiscard empties an origin replica, which then copies the rows of the prepared one.
	stepDiscard stepKind = "discard"
	stepStage   stepKind = "stage"
	stepCommit  stepKind = "commit"
)

type step struct {
	Kind  stepKind `json:"kind"`
	RunID string   `json:"run_id"`
	// PlannedLogID is that of the plan in the state that the command has read, or 0.
	PlannedLogID keyspace.LogID `json:"planned_log_id,string"`
	// Replacement is nil if stepPrepare creates a fleet's first log.
	Replacement *Replacement `json:"replacement,omitempty"`
	// Plan is that of stepStage and stepCommit.
	Plan Plan `json:"plan"`
}

// Replacement holds the arguments of lodestar create-log.
type Replacement struct {
	FleetBudget int `json:"fleet_budget"`
	// IsAdopting is that of cdc.Provisioner.
	IsAdopting bool `json:"is_adopting"`
	// AcceptsStandby accepts a simulated origin's replica that may lack acknowledged writes.
	AcceptsStandby bool `json:"-"`
	// RestoresBackup accepts a store that is, or may be, outdated: in its rows or, with a database, in its mappings.
	RestoresBackup bool `json:"-"`
}

// retryableError marks the failure of a step that a later attempt may not have.
type retryableError struct{ error }

func (e retryableError) Unwrap() error { return e.error }

// loadPlan returns nil if directory has no plan.
func loadPlan(directory string) (*Plan, error) {
	path := filepath.Join(directory, planFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	plan := new(Plan)
	if err == nil {
		err = json.Unmarshal(content, plan)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return plan, nil
}

func savePlan(directory string, plan *Plan) error {
	content, err := json.Marshal(plan)
	if err != nil {
		return err
	}
	return fileutil.WriteFile(filepath.Join(directory, planFileName), content)
}

func removePlan(directory string) error {
	return fileutil.Remove(filepath.Join(directory, planFileName))
}

// writeReply sends body or err.
func writeReply(writer http.ResponseWriter, body any, err error) {
	if _, isRetryable := errors.AsType[retryableError](err); isRetryable {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	} else if err != nil {
		http.Error(writer, err.Error(), statusStepRefused)
	} else {
		status.WriteJSON(writer, body)
	}
}
