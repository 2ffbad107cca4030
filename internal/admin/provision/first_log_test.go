package provision

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/auth"
)

var testPlan = Plan{LogID: keyspace.NewLogID(1, false), PartitionCount: 8, ReplicaCount: 3}

func newTestProcess(t *testing.T) *daemon.Process {
	path := filepath.Join(t.TempDir(), config.FileName)
	requireNoError(t, os.WriteFile(path, []byte(`regions = ["us"]
partitions = 8
origin = { server = { region = "us", host = "10.0.0.1" }, simulated.items = 10 }
log.replicas = [{ region = "us", host = "10.0.0.1" }, { region = "us", host = "10.0.0.2" }, { region = "us", host = "10.0.0.3" }]
admission.servers = [{ region = "us", host = "10.0.0.1" }]
`), 0o600))
	fleet, err := config.Load(path)
	requireNoError(t, err)
	return &daemon.Process{
		Fleet: fleet.ListShards()[0], DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		Mux: http.NewServeMux(), Authenticator: auth.NewAuthenticator(auth.AccessAdmin),
	}
}

// newProbe returns the probe of a shard whose processes are empty, except for those in statesByName.
func newProbe(t *testing.T, statesByName map[string]State) *shardProbe {
	probe := &shardProbe{fleet: newTestProcess(t).Fleet}
	for _, process := range probe.fleet.ListServers() {
		probe.members = append(probe.members, &member{process: process, state: statesByName[process.Name]})
	}
	return probe
}

func newHeldOrigin(process *daemon.Process) *heldOrigin {
	return &heldOrigin{participant: participant{process: process, stop: func(error) {}}}
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
}

func TestEachRecordOfALogForbidsABootstrap(t *testing.T) {
	unexpired := permit{notAfter: time.Now().Add(time.Hour)}
	for expected, states := range map[string]map[string]State{
		"":                                   nil,
		"origin is bound to log":             {"origin": {LogID: testPlan.LogID}},
		"which no origin replica has":        {"log-2": {Plan: &testPlan}},
		"a cache node that has used a log":   {"log-1": {HasSeenLog: true}},
		"admission-0 has served an origin":   {"admission-0": {HasSeenLog: true}},
		"log-0 has just started":             {"log-0": {IsAwaitingNodes: true}},
		"an interrupted lodestar create-log": {"origin": {Plan: &Plan{LogID: testPlan.LogID.AsReplacement()}}},
	} {
		shards := []*shardProbe{newProbe(t, states)}
		expectError(t, checkBootstrap(shards, shards, unexpired), expected)
	}
	shards := []*shardProbe{newProbe(t, nil), newProbe(t, map[string]State{"log-1": {HasLog: true}})}
	expectError(t, checkBootstrap(shards, shards[:1], unexpired), "log-1 has a log")
	shards[0].members[1].err = errors.New("no reply")
	expectError(t, checkBootstrap(shards[:1], shards[:1], unexpired), "no reply")
}

func TestBootstrapNeedsAnUnusedPermit(t *testing.T) {
	shards, file := []*shardProbe{newProbe(t, nil)}, permit{path: filepath.Join(t.TempDir(), "permit")}
	requireNoError(t, os.WriteFile(file.path, nil, 0o600))
	expectError(t, checkBootstrap(shards, shards, file), "")
	expectError(t, checkBootstrap(shards, shards, permit{file.path, time.Now().Add(-time.Second)}), "which has passed")
	requireNoError(t, file.consumePermit())
	expectError(t, checkBootstrap(shards, shards, file), "used up")
}

func TestOnlyAReplicaWithACommittedPlanBecomesAFirstMember(t *testing.T) {
	for _, test := range []struct {
		origin        State
		expectedCount int
	}{
		{State{LogID: testPlan.LogID}, 1}, {State{LogID: testPlan.LogID, Plan: &testPlan}, 0}, {State{LogID: keyspace.NewLogID(2, false)}, 0},
	} {
		if members := newProbe(t, map[string]State{"origin": test.origin, "log-1": {Plan: &testPlan}}).listCommittedMembers(); len(members) != test.expectedCount {
			t.Errorf("with the origin in state %+v, %d replicas are to be committed, expected %d", test.origin, len(members), test.expectedCount)
		}
	}
	process := newTestProcess(t)
	requireNoError(t, savePlan(process.DataDirectory, &testPlan))
	for _, isCommitted := range []bool{false, true} {
		requireNoError(t, (&LogParticipant{isCommitted}).PrepareDirectory(process))
		if hasLog, err := storage.HasLogFiles(vfs.Default, process.DataDirectory); err != nil || hasLog != isCommitted {
			t.Fatalf("hasLog = %v (%v), expected %v", hasLog, err, isCommitted)
		}
	}
}

func TestStepForAnEarlierRunIsNotTaken(t *testing.T) {
	stepCount := 0
	p := &participant{process: newTestProcess(t), takeStep: func(*step) (Plan, error) { stepCount++; return Plan{}, nil }}
	p.registerRoutes()
	for expectedCount, runID := range []string{"earlier", p.runID} {
		body := strings.NewReader(fmt.Sprintf(`{"kind": "stage", "run_id": %q}`, runID))
		if p.process.Mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, Path, body)); stepCount != expectedCount {
			t.Fatalf("stepCount = %d after run_id %q, expected %d", stepCount, runID, expectedCount)
		}
	}
}

// A crash has ended the first stepPrepare after each of its writes in turn.
func TestOriginHandsOutOnePlanUntilItsCommit(t *testing.T) {
	for writeCount := range 4 {
		process := newTestProcess(t)
		fleet, directory := process.Fleet, process.DataDirectory
		for _, write := range []func() error{
			func() error { return createOrigin(fleet, directory) },
			func() error { return savePlan(directory, &Plan{LogID: testPlan.LogID}) },
			func() error { _, err := bindOrigin(fleet, testPlan.LogID, directory); return err },
		}[:writeCount] {
			requireNoError(t, write())
		}
		held := newHeldOrigin(process)
		plan, err := held.applyStep(t.Context(), &step{Kind: stepPrepare})
		requireNoError(t, err)
		if repeated, err := held.applyStep(t.Context(), &step{Kind: stepPrepare}); err != nil || repeated != plan || plan.LogID == testPlan.LogID {
			t.Fatalf("the plans after %d writes are %+v and %+v (%v), expected one with another log ID than the stored", writeCount, plan, repeated, err)
		}
		expected := testPlan
		if expected.LogID = plan.LogID; plan != expected {
			t.Fatalf("plan = %+v after %d writes, expected %+v", plan, writeCount, expected)
		}
		if reason, err := new(OriginParticipant).FindHoldReason(process); reason == nil || err != nil {
			t.Fatalf("the prepared origin would serve (%v)", err)
		}
		_, err = held.applyStep(t.Context(), &step{Kind: stepDiscard})
		expectError(t, err, "expected a step")
		_, err = held.applyStep(t.Context(), &step{Kind: stepCommit, Plan: plan})
		requireNoError(t, err)
		_, err = held.applyStep(t.Context(), &step{Kind: stepPrepare})
		expectError(t, err, "expected an empty directory")
	}
}
