package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/admin/provision"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/security/pki"
)

const (
	unexpiredFlag   = "--not-after=2999-01-01T00:00:00Z"
	unchangedOutput = "already has its log"
)

// stepLimiter interrupts a command once it has sent remainingCount steps, the last of which gets no reply.
type stepLimiter struct {
	http.RoundTripper
	remainingCount int
	interrupt      context.CancelFunc
	sentSteps      *[]*http.Request
}

func (l *stepLimiter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := l.RoundTripper.RoundTrip(request)
	if request.Method != http.MethodPost || err != nil {
		return response, err
	}
	*l.sentSteps = append(*l.sentSteps, request)
	if l.remainingCount--; l.remainingCount > 0 {
		return response, nil
	}
	l.interrupt()
	return nil, errors.Join(context.Canceled, response.Body.Close())
}

// runInterrupted runs command for at most stepCount steps, and reports whether it has finished.
func (f *emptyFleet) runInterrupted(stepCount int, command func(context.Context, *provision.Coordinator) error) bool {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	operator, err := f.fleet.LoadOperator("")
	requireSuccess(f.t, err)
	operator.HTTPClient.Transport = &stepLimiter{operator.HTTPClient.Transport, stepCount, cancel, &f.sentSteps}
	err = command(ctx, &provision.Coordinator{Client: operator.NewStatusClient(), Progress: progress.NewReporter(io.Discard)})
	if err != nil && !errors.Is(context.Cause(ctx), context.Canceled) {
		f.t.Fatal(err)
	}
	return err == nil
}

// replaySteps delivers the steps of the interrupted commands again, as a network or a paused command may.
func (f *emptyFleet) replaySteps() {
	operator, err := f.fleet.LoadOperator("")
	requireSuccess(f.t, err)
	for _, sent := range f.sentSteps {
		request := sent.Clone(f.t.Context())
		request.Body, err = sent.GetBody()
		requireSuccess(f.t, err)
		if status, reply := fetchReply(operator.HTTPClient, request); status != http.StatusServiceUnavailable || !strings.Contains(reply, "run_id") {
			f.t.Fatalf("a delayed step for %s returned %d %s, expected a refusal of its run_id", request.Host, status, reply)
		}
	}
}

func (f *emptyFleet) bootstrap(ctx context.Context, coordinator *provision.Coordinator) error {
	_, err := coordinator.Bootstrap(ctx, f.fleet, time.Time{})
	return err
}

func TestConcurrentBootstrapsCreateOneLogForEachShard(t *testing.T) {
	acquireFleetSlot(t)
	f := newEmptyFleet(t, emptyFleetOptions{shardCount: 2, originCount: 2, hasSpare: true})
	writerPath := filepath.Join(t.TempDir(), "token")
	writeTextFile(t, writerPath, f.runCommand("credentials", "add", "shop", "--access=write"))
	f.launchMachines(f.machines[1:]...)
	f.startCommand("bootstrap", "--timeout=1s").expectExit("origin-s0: ")
	f.launchMachines(f.machines[0])
	f.startCommand("bootstrap", "--token-file", writerPath).expectExit("403 Forbidden")
	for _, m := range f.selectMachines("origin", "log", "node") {
		f.waitForStatus(m, "GET /readyz", "", http.StatusServiceUnavailable)
	}
	const stepsThroughFirstPrepare = 3
	f.runInterrupted(stepsThroughFirstPrepare, f.bootstrap)
	var lines []string
	for _, command := range []*child{f.startCommand("bootstrap"), f.startCommand("bootstrap"), f.startCommand("bootstrap", unexpiredFlag)} {
		command.expectExit("")
		lines = slices.AppendSeq(lines, strings.Lines(command.stdout.String()))
	}
	lines = slices.DeleteFunc(lines, func(line string) bool { return strings.Contains(line, unchangedOutput) })
	if slices.Sort(lines); len(slices.Compact(lines)) != 2 {
		t.Fatalf("the commands printed %q, expected one log for each of 2 shards", lines)
	}
	f.waitUntilReady()
	for _, key := range []string{"a", "b"} { // one in each shard
		f.runCommand("set", key, "written")
	}
	f.runCommand("budget", "500")
	f.loseVolumes(f.selectMachines("log-s0-0", "origin-s1-1")...)
	f.expectOutput(unchangedOutput, "bootstrap", unexpiredFlag)
	f.waitUntilReady()
	f.expectOutput("budget 500 ", "budget")
	f.expectValue("a", "written")
	f.expectValue("b", "written")

	f.loseVolumes(f.selectMachines("origin-s1", "log-s1", "admission-s1", "node-1")...)
	f.startCommand("bootstrap", unexpiredFlag).expectExit("log-s1-0 has no log, but origin-s0 is bound")
}

// Every origin and log replica crashes after each step.
func TestInterruptedCreationsContinue(t *testing.T) {
	acquireFleetSlot(t)
	f := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 1})
	f.launchMachines(f.machines...)
	repeatUntilFinished := func(command func(context.Context, *provision.Coordinator) error) {
		stepCount := 1
		for ; !f.runInterrupted(stepCount, command); stepCount++ {
			f.killMachines(f.selectMachines("origin", "log")...)
			f.launchMachines(f.selectMachines("origin", "log")...)
		}
		if stepCount < 6 {
			t.Fatalf("the command finished within %d steps, expected an interruption after each of at least 5", stepCount)
		}
		f.waitUntilReady()
	}
	repeatUntilFinished(f.bootstrap)
	f.runCommand("set", "a", "written")
	f.loseVolumes(f.selectMachines("log")...)
	repeatUntilFinished(func(ctx context.Context, coordinator *provision.Coordinator) error {
		_, err := coordinator.ReplaceLog(ctx, f.fleet.ListShards()[0], provision.Replacement{FleetBudget: 700})
		if err != nil && strings.Contains(err.Error(), "has a log") { // The previous attempt has taken the last step.
			return nil
		}
		return err
	})
	f.expectValue("a", "written")
	f.expectBudget(700)
}

// Replicas that have served must not become first members again while another still has its plan.
func TestBootstrapRecreatesNoReplicaOfACommittedLog(t *testing.T) {
	acquireFleetSlot(t)
	f := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 1})
	f.launchMachines(f.machines...)
	const stepsThroughOriginCommit = 5
	f.runInterrupted(stepsThroughOriginCommit, f.bootstrap)
	planPath := filepath.Join(f.selectMachines("log-2")[0].directory, "log-plan-v1")
	plan := readTextFile(t, planPath)
	f.runCommand("bootstrap")
	f.waitUntilReady()
	f.runCommand("set", "a", "written")
	f.loseVolumes(f.selectMachines("log")...)
	f.replaySteps()
	writeTextFile(t, planPath, plan)
	f.runCommand("bootstrap", unexpiredFlag)
	for _, m := range f.selectMachines("log-0", "log-1") {
		if _, err := os.Stat(filepath.Join(m.directory, "checkpoint")); !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("%s has a checkpoint (%v), expected it to stay empty", m.Name, err)
		}
	}
}

// Each refusal has one witness fewer than the one before.
func TestBootstrapNeverCreatesASecondLog(t *testing.T) {
	acquireFleetSlot(t)
	f := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 1})
	f.launchMachines(f.machines...)
	f.runCommand("bootstrap")
	f.waitUntilReady()
	for _, loss := range []struct{ prefix, expectedError string }{
		{"log", "origin is bound to log"}, {"origin", "a cache node that has used a log"},
	} {
		f.loseVolumes(f.selectMachines(loss.prefix)...)
		if loss.prefix == "origin" {
			f.loseVolumes(f.selectMachines("admission")...)
		}
		f.startCommand("bootstrap", unexpiredFlag).expectExit(loss.expectedError)
	}
	f.loseVolumes(f.machines...)
	f.startCommand("bootstrap").expectExit("permit of a new fleet is used up")
	f.startCommand("bootstrap", "--not-after=2020-01-01T00:00:00Z").expectExit("which has passed")
	f.startCommand("create-log", "--budget=100").expectExit("no replica of the simulated origin has a complete store")
	f.runCommand("bootstrap", unexpiredFlag)
	f.waitUntilReady()
	f.expectOutput(unchangedOutput, "bootstrap", "--not-after=2020-01-01T00:00:00Z")
	f.loseVolumes(f.selectMachines("node", "log", "origin")...)
	f.startCommand("bootstrap", unexpiredFlag).expectExit("admission-0 has served an origin")
}

func TestCreateLogContinuesFromTheLastActiveReplica(t *testing.T) {
	acquireFleetSlot(t)
	f := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 3, hasSpare: true})
	f.launchMachines(f.machines...)
	f.runCommand("bootstrap")
	f.waitUntilReady()
	f.startCommand("create-log", "--budget=900").expectExit("log-0 has a log")
	first := f.machines[0]
	f.killMachines(first)
	waitUntil(t, "another replica takes writes", func() bool {
		set := f.startCommand("set", "a", "after the failover")
		<-set.exited
		return set.command.ProcessState.Success()
	})
	f.loseVolumes(f.selectMachines("log")...)
	f.launchMachines(first)
	f.startCommand("create-log").expectExit("--budget is missing")
	f.runCommand("create-log", "--budget=900")
	f.waitUntilReady()
	f.expectValue("a", "after the failover")
	f.expectBudget(900)

	f.runCommand("promote-origin", "origin-2")
	f.loseVolumes(f.selectMachines("log", "origin-2")...)
	f.startCommand("create-log", "--budget=800").expectExit("--accept-standby")
	f.startCommand("create-log", "--budget=800", "--restore-backup").expectExit("add --accept-standby")
	f.runCommand("create-log", "--budget=800", "--accept-standby")
	f.waitUntilReady()
	f.expectValue("a", "after the failover")
}

func TestBootstrapRefusesADatabaseThatAFleetHasUsed(t *testing.T) {
	acquireFleetSlot(t)
	server := postgrestest.StartForTest(t)
	executeSQL(t, server, "CREATE TABLE products (id bigint PRIMARY KEY, price int); INSERT INTO products VALUES (1, 10)")
	const format = "[origin.postgres]\nurl = %q\ntables = [{keys = 'price:{*}', table = 'products', key_column = 'id', value_column = 'price'}]\n"
	f := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 2, originSettings: fmt.Sprintf(format, server.GetURL())})
	f.runCommand("postgres-setup", "--apply")
	f.launchMachines(f.machines...)
	f.runCommand("bootstrap")
	f.waitUntilReady()
	f.expectValue("price:{1}", "10")

	f.loseVolumes(f.selectMachines(string(pki.RoleLog))...)
	executeSQL(t, server, "UPDATE products SET price = 11")
	f.runCommand("create-log", "--budget=300")
	f.waitUntilReady()
	f.expectValue("price:{1}", "11")

	f.loseVolumes(f.machines...)
	executeSQL(t, server, "UPDATE products SET price = 12")
	f.startCommand("bootstrap", unexpiredFlag).expectExit("a fleet has used this database")
	f.startCommand("create-log", "--budget=200").expectExit("repeat with --adopt-slot")
	f.runCommand("create-log", "--budget=200", "--adopt-slot")
	f.waitUntilReady()
	f.expectValue("price:{1}", "12")
	f.expectBudget(200)
}

func TestOriginWithoutAStoreGivesCommandsItsReason(t *testing.T) {
	f := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 1})
	token, origin := f.runCommand("credentials", "add", "admin", "--access=admin"), f.machines[0]
	f.launchMachines(origin)
	f.waitForStatus(origin, "GET /readyz", "", http.StatusServiceUnavailable)
	if code, body := f.sendRequest(origin, "POST /v1/warm", strings.TrimSpace(token)); code != http.StatusServiceUnavailable || !strings.Contains(body, "lodestar bootstrap") {
		t.Errorf("the reply is %d %q, expected 503 with the reason", code, body)
	}
}
