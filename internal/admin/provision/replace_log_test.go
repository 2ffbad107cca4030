package provision

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
)

// origin-1 was unreachable when create-log continued from origin, and has returned with its store.
func TestStoreOfAnEarlierLogIsNotSelectedForItsHigherEpoch(t *testing.T) {
	shard := &shardProbe{fleet: new(config.Fleet), members: []*member{
		{process: config.Process{Name: "origin", Role: pki.RoleOrigin}, state: State{LogID: 8, IsComplete: true, Epoch: 2}},
		{process: config.Process{Name: "origin-1", Role: pki.RoleOrigin}, state: State{LogID: 7, IsComplete: true, Epoch: 5}},
	}}
	for _, acceptsStandby := range []bool{false, true} {
		if source, err := selectSource(shard, acceptsStandby); !strings.Contains(fmt.Sprint(err), "stores of different logs") {
			t.Errorf("selectSource(acceptsStandby=%v) = %+v, %v, expected a refusal", acceptsStandby, source, err)
		}
	}
}

func TestSourceIsTheStoreThatIsFurthestAhead(t *testing.T) {
	newStore := func(epoch uint64, lastIndex keyspace.Index, wasStandby bool) State {
		return State{LogID: 7, IsComplete: true, Epoch: epoch, LastIndex: lastIndex, WasStandby: wasStandby}
	}
	prepared := State{LogID: 8, IsComplete: true, Plan: &Plan{LogID: 8, ReplacedLogID: 7, ReplacedEpoch: 2, ReplacedIndex: 9}}
	for name, test := range map[string]struct {
		states                      []State
		acceptsStandby              bool
		expectedName, expectedError string
	}{
		"the active replica":           {[]State{newStore(2, 9, true), newStore(2, 9, false)}, false, "1", ""},
		"a deposed replica's outbox":   {[]State{newStore(1, 20, false), newStore(2, 9, false)}, false, "1", ""},
		"a rolled-back active replica": {[]State{newStore(2, 5, false), newStore(2, 9, true)}, false, "", "1 has the latest store, but was a standby"},
		"the same, accepted":           {[]State{newStore(2, 5, false), newStore(2, 9, true)}, true, "1", ""},
		"a lagging standby":            {[]State{{}, newStore(2, 5, true), newStore(2, 9, true)}, true, "2", ""},
		"an interrupted command":       {[]State{newStore(2, 9, true), prepared, {}}, false, "1", ""},
		"a later store has returned":   {[]State{newStore(2, 10, false), prepared}, true, "", "that of 0 is further ahead"},
		"a backup of a committed plan": {[]State{prepared, {LogID: 8, IsComplete: true}}, true, "", "stores of different logs"},
		"the same, after another log":  {[]State{prepared, {LogID: 9, IsComplete: true}}, true, "", "stores of different logs"},
	} {
		t.Run(name, func(t *testing.T) {
			shard := &shardProbe{fleet: new(config.Fleet)}
			for index, state := range test.states {
				shard.members = append(shard.members, &member{process: config.Process{Name: fmt.Sprint(index), Role: pki.RoleOrigin}, state: state})
			}
			source, err := selectSource(shard, test.acceptsStandby)
			if expectError(t, err, test.expectedError); err == nil && source.process.Name != test.expectedName {
				t.Errorf("the source is %s, expected %s", source.process.Name, test.expectedName)
			}
		})
	}
}

func TestBackupOfAPreparedOriginGetsAnotherLog(t *testing.T) {
	process, backup := newTestProcess(t), newTestProcess(t)
	requireNoError(t, createOrigin(process.Fleet, process.DataDirectory))
	_, err := bindOrigin(process.Fleet, testPlan.LogID, process.DataDirectory)
	requireNoError(t, err)
	prepare := &step{Kind: stepPrepare, Replacement: &Replacement{FleetBudget: 100}}
	committed, err := newHeldOrigin(process).applyStep(t.Context(), prepare)
	requireNoError(t, err)
	requireNoError(t, os.CopyFS(backup.DataDirectory, os.DirFS(process.DataDirectory)))

	held := newHeldOrigin(backup)
	restored, err := held.applyStep(t.Context(), prepare)
	requireNoError(t, err)
	state, err := held.readState()
	requireNoError(t, err)
	if restored.LogID == committed.LogID || state.LogID != restored.LogID || state.Plan.ReplacedLogID != testPlan.LogID {
		t.Errorf("the backup has the state %+v and the plan %+v, expected another log than %+v, in place of %v", state, state.Plan, committed, testPlan.LogID)
	}
}

func TestDelayedStepStagesNoPlanOfAnEarlierRun(t *testing.T) {
	process, later := newTestProcess(t), testPlan
	later.LogID = keyspace.NewLogID(2, false)
	stage := func(plannedLogID keyspace.LogID, plan Plan) error {
		staged, err := loadPlan(process.DataDirectory)
		requireNoError(t, err)
		return stagePlan(process, &State{Plan: staged}, &step{Kind: stepStage, PlannedLogID: plannedLogID, Plan: plan})
	}
	requireNoError(t, stage(0, testPlan))
	requireNoError(t, stage(testPlan.LogID, later))
	requireNoError(t, stage(0, later))
	expectError(t, stage(0, testPlan), "has the plan of log")
	expectError(t, stage(testPlan.LogID, testPlan), "has the plan of log")
}

func TestOutdatedSourceNeedsARestore(t *testing.T) {
	for name, test := range map[string]struct {
		source, log   State
		replacement   Replacement
		expectedError string
	}{
		"a current store":            {State{LastIndex: 5}, State{SubscribedIndex: 5, HasSeenFollowingNode: true}, Replacement{}, ""},
		"only a restarted node":      {State{LastIndex: 5}, State{SubscribedIndex: 5}, Replacement{}, "nothing shows that the store of origin is current"},
		"a copy":                     {State{LastIndex: 5, IsCopy: true}, State{SubscribedIndex: 5, HasSeenFollowingNode: true}, Replacement{}, "its files have been copied"},
		"a node is ahead":            {State{LastIndex: 5}, State{SubscribedIndex: 6}, Replacement{}, "a cache node has seen index 6"},
		"no standby to accept":       {State{LastIndex: 5}, State{SubscribedIndex: 6}, Replacement{AcceptsStandby: true}, "--restore-backup"},
		"nodes have not reconnected": {State{LastIndex: 5}, State{IsAwaitingNodes: true}, Replacement{}, "has just started"},
		"an unfinished copy":         {State{LaterFile: "000009.sst"}, State{}, Replacement{}, "000009.sst"},
		"a restore":                  {State{LaterFile: "000009.sst", IsCopy: true}, State{SubscribedIndex: 6}, Replacement{RestoresBackup: true}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			source := &member{process: config.Process{Name: "origin", Role: pki.RoleOrigin}, state: test.source}
			shard := &shardProbe{fleet: new(config.Fleet), members: []*member{source, {process: config.Process{Role: pki.RoleLog}, state: test.log}}}
			expectError(t, checkSource(shard, source, &test.replacement), test.expectedError)
		})
	}
}
