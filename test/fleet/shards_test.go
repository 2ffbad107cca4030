package fleet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
)

// Of two shards, the first has item 2 and the second item 1.
const firstShardKey, secondShardKey = "price:{2}", "price:{1}"

func startShardedFleet(t *testing.T, flags ...string) (*operatedFleet, *child) {
	t.Helper()
	f := &operatedFleet{T: t, directory: t.TempDir()}
	var up *child
	up, f.processes = startUp(t, f.directory, slices.Concat([]string{"--shards=2", "--regions=1", "--items=100", "--partitions=8"}, flags)...)
	return f, up
}

func (f *operatedFleet) editConfig(edit func(*config.Fleet)) {
	f.Helper()
	path := filepath.Join(f.directory, config.FileName)
	fleet, err := config.Load(path)
	requireSuccess(f.T, err)
	edit(fleet)
	_, err = fleet.Save(path, "")
	requireSuccess(f.T, err)
}

func TestShardedFleetServesEveryKey(t *testing.T) {
	acquireFleetSlot(t)
	f, _ := startShardedFleet(t, "--gateways-per-region=1")
	gateway, node := f.processes["gateway-r0-0"], f.processes["cache-r0-0"]
	for name, process := range f.processes {
		if (process.Shard == nil) != (process.Role == "gateway") {
			t.Errorf("%s has shard %v, expected one for each role but the gateway", name, process.Shard)
		}
	}
	// The client knows one node, and may not repeat a command.
	cluster := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{node.RESPAddr}, MaxRedirects: -1})
	defer cluster.Close()
	for item := range 20 {
		key := fmt.Sprintf("stock:{%d}", item)
		if state, source := exchangeKey(t, gateway, http.MethodGet, key, ""); state.Version != 1 || source != "local" {
			t.Errorf("%s = %v from %s, expected the preloaded version 1", key, state, source)
		}
		waitUntil(t, "the cluster client writes "+key, func() bool { return cluster.Set(t.Context(), key, key, 0).Err() == nil })
		expectValue(t, gateway, key, key)
		expectValue(t, f.processes[fmt.Sprint("cache-r0-", keyspace.ShardCount(2).LocateKey([]byte(key)))], key, key)
	}
	for _, method := range []string{http.MethodGet, http.MethodPut} {
		if code, body := sendRequest(t, node, method, "/v1/keys/"+secondShardKey, ""); code != http.StatusMisdirectedRequest {
			t.Errorf("%s of another shard's key = %d %q, expected 421", method, code, body)
		}
	}

	for name, process := range f.processes {
		if process.Shard != nil && *process.Shard == 1 {
			f.signalProcess(name, syscall.SIGKILL)
		}
	}
	f.waitForOutput(`(?s)FAILING.*No cache node of shard 1 is ready, so slots 8192-16383 fail.*\n0 +0-8191 +1 ready +6 ready`, "status")
	f.waitForOutput("", "set", firstShardKey, "alive")
	expectValue(t, gateway, firstShardKey, "alive")
	f.expectResult(true, "stays in the fleet", "drain", "cache-r0-0", "--cancel")
	f.expectResult(false, "log-s1-0 is unreachable", "get", secondShardKey)
}

func TestOperatorCommandsOnShards(t *testing.T) {
	acquireFleetSlot(t)
	f, _ := startShardedFleet(t, "--regions=2", "--nodes-per-region=3", "--secure-clients")
	if fleet := f.waitUntilReady(); len(fleet.Processes) != len(f.processes) || len(fleet.Shards) != 2 || fleet.Regions[1].EntryCount != 300 || fleet.GetKeyCount() != 300 {
		t.Fatalf("status = %+v, expected every process, 2 shards and 300 keys", fleet)
	}
	f.waitForOutput(`cache-r1-1 +r1 +1 +ready +4 .*\ncache-r1-2 +r1 +0 +ready +2 `, "status", "--nodes")
	runLodestar(t, "certs", "add-ca", "--dir", f.directory)
	for _, step := range []string{"renew", "remove-old-ca"} {
		runLodestar(t, "certs", step, "--dir", f.directory, "--wait", waitTimeout.String())
	}
	for _, key := range []string{firstShardKey, secondShardKey} {
		f.waitForOutput("", "set", key, "new")
		f.waitForOutput("^new$", "get", key, "--region", "r1")
	}
	f.waitForOutput(`(?s)shard 1\..*cache-r1-1 serves it`, "explain", secondShardKey)
	f.expectResult(false, `belongs to shard 1, which has no cache node named "cache-r0-0"`, "explain", secondShardKey, "--node", "cache-r0-0")

	output := filepath.Join(t.TempDir(), "export")
	f.waitForOutput("(?s)origin-s0.*origin-s1", "export", "--output", output)
	if files, err := os.ReadDir(output); err != nil || len(files) != 8 {
		t.Fatalf("the export has %d files (%v), expected 8", len(files), err)
	}
	f.expectResult(false, "has 4 files, expected none", "export", "--output", output, "--shard=1")
	f.expectResult(false, "partition is 0, expected 4 to 7", "export", "--output", t.TempDir(), "--shard=1", "--only=0")

	output = t.TempDir()
	f.waitForOutput("", "export", "--output", output, "--shard=1")
	startLodestar(t, "install-export", "--export", output, "--data-dir", t.TempDir(), "--shard=0").expectExit("only the shards [1] of 2")
	runLodestar(t, "install-export", "--export", output, "--data-dir", t.TempDir(), "--shard=1")

	f.stopProcess("log-s1-1")
	f.editConfig(func(fleet *config.Fleet) { fleet.Shards[1].LogReplicas[1].Host = "127.0.0.2" })
	f.startProcess("log-s1-1", "--data-dir", t.TempDir())
	f.expectResult(true, `log-s1-1 at 127.0.0.2:\d+ has joined the log`, "replace-log", "log-s1-1")

	f.expectResult(false, "no other ready node", "drain", "cache-r1-1")
	f.expectResult(true, "handed over 2 partitions", "drain", "cache-r0-2")
	for _, name := range []string{"cache-r1-0", "cache-r1-1", "cache-r1-2"} {
		f.expectResult(false, "expected a dead node", "remove-region", "r1")
		f.stopProcess(name)
	}
	f.expectResult(false, "no cache node named", "remove-node", "cache-r1-2", "--shard=1")
	f.expectResult(true, "cache-r1-2 is removed", "remove-node", "cache-r1-2")
	f.expectResult(true, "r1 and its 2 cache nodes are removed", "remove-region", "r1")
	f.expectResult(true, "cache-r1-1 needs no release", "release-name", "cache-r1-1", "--shard=1")
}

func TestShardsNeverExceedTheFleetsBudget(t *testing.T) {
	acquireFleetSlot(t)
	f, _ := startShardedFleet(t, "--origin-budget=601")
	f.expectResult(true, `^budget 601 .*\nshard 0: budget 301 .*\nshard 1: budget 300 `, "budget")
	f.expectResult(false, "at least 1 for each of the 2 shards", "budget", "1")

	f.stopProcess("origin-s1")
	f.expectResult(false, "(?s)in force in only some shards.*origin-s1", "budget", "100")
	f.startProcess("origin-s1")
	f.waitForOutput(`^budget 100 .*\nshard 0: budget 50 .*\nshard 1: budget 50 `, "budget")

	f.stopProcess("origin-s1")
	f.expectResult(false, "(?s)in force in only some shards.*origin-s1", "budget", "400")
	f.startProcess("origin-s1")
	f.waitForOutput(`^budget 400 .*\nshard 0: budget 200 .*\nshard 1: budget 200 `, "budget")

	// No report raises shard 1 above its part of 601, the last budget that an operator gave it.
	f.stopProcess("origin-s1")
	f.expectResult(false, "(?s)in force in only some shards.*origin-s1", "budget", "800")
	f.startProcess("origin-s1")
	f.waitForOutput(`^budget 700 .*\nshard 0: budget 400 .*\nshard 1: budget 300 `, "budget")
	f.waitForOutput("has reached only some shards", "status")
	f.expectResult(true, `^budget 9,000 reads/s \(configured: 601\)`, "budget", "9000")

	// The part of shard 1 stays 300, and its override must end all the same.
	f.editConfig(func(fleet *config.Fleet) { fleet.Origin.Budget = 600 })
	for _, name := range []string{"origin-s0", "origin-s1"} {
		f.stopProcess(name)
		f.startProcess(name)
	}
	if origin := f.waitUntilReady().GetOrigin(); origin.TargetBudget != 600 {
		t.Errorf("the shards' budgets sum to %d, expected the file's 600", origin.TargetBudget)
	}
}

func TestDataOfAnotherShardIsRefused(t *testing.T) {
	acquireFleetSlot(t)
	f, up := startShardedFleet(t)
	f.waitForOutput("", "set", secondShardKey, "kept")
	up.stopWithSignal(syscall.SIGTERM, "")
	expectRefusal := func(expectedError, name string, flags ...string) {
		t.Helper()
		startChild(t, slices.Concat(f.processes[name].Argv, flags)...).expectExit(expectedError)
	}
	const swapped = "belongs to shard 1 of 2, expected shard 0 of 2"
	expectRefusal(swapped, "origin-s0", "--data-dir", f.processes["origin-s1"].DataDir)
	expectRefusal(swapped, "log-s0-0", "--data-dir", f.processes["log-s1-0"].DataDir)
	expectRefusal("shard is 2, expected 0 to 1", "cache-r0-0", "--shard=2")
	startLodestar(t, "create-log", "--budget=40000", "--dir", f.directory, "--shard=0", "--origin-dir", f.processes["origin-s1"].DataDir, "--output", t.TempDir()).expectExit(swapped)
	startLodestar(t, "export", "--dir", f.directory, "--shard=0", "--data-dir", f.processes["origin-s1"].DataDir, "--output", t.TempDir()).expectExit(swapped)
	startLodestar(t, "origin", "--dir", f.directory).expectExit("--shard is missing, expected 0 to 1")
	startLodestar(t, "up", "--dir", f.directory, "--base-port=0", "--shards=1").expectExit("--shards is 1, but the data in --dir was set up with 2")

	f.editConfig(func(fleet *config.Fleet) { fleet.Shards = fleet.Shards[:1] })
	const recounted = "belongs to shard 0 of 2, expected shard 0 of 1"
	expectRefusal(recounted, "origin-s0")
	expectRefusal(recounted, "log-s0-0", "--name=log-0")

	_, f.processes = startUp(t, f.directory)
	f.waitForOutput("^kept$", "get", secondShardKey)
}
