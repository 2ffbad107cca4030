package fleet

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/checker"
)

// manifestEntry repeats the documented shape of cluster.json, so that a renamed field fails.
type manifestEntry struct {
	Name     string   `json:"name"`
	Role     string   `json:"role"`
	Region   string   `json:"region"`
	PID      int      `json:"pid"`
	Argv     []string `json:"argv"`
	DataDir  string   `json:"data_dir"`
	RESPAddr string   `json:"resp_addr"`
	HTTPAddr string   `json:"http_addr"`
	Shard    *int     `json:"shard"`
}

func startUp(t *testing.T, directory string, flags ...string) (*child, map[string]manifestEntry) {
	t.Helper()
	return startUpOfBuild(t, executable, directory, flags...)
}

func startUpOfBuild(t *testing.T, executablePath, directory string, flags ...string) (*child, map[string]manifestEntry) {
	t.Helper()
	up := startChild(t, append([]string{executablePath, "up", "--dir", directory, "--base-port", "0"}, flags...)...)
	return up, waitForManifest(t, up, directory)
}

func waitForManifest(t *testing.T, up *child, directory string) map[string]manifestEntry {
	t.Helper()
	up.waitForOutput("The fleet is ready")
	content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	if err != nil {
		t.Fatal(err)
	}
	var manifest struct{ Processes []manifestEntry }
	if err := json.Unmarshal(content, &manifest); err != nil {
		t.Fatal(err)
	}
	entries := map[string]manifestEntry{}
	for _, entry := range manifest.Processes {
		entries[entry.Name] = entry
	}
	return entries
}

// sendRequest returns status 0 if there is no reply.
func sendRequest(t *testing.T, target manifestEntry, method, path, body string) (status int, content string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+target.HTTPAddr+path, strings.NewReader(body))
	requireSuccess(t, err)
	return fetchReply(http.DefaultClient, request)
}

// fetchUntilOK repeats a request until it returns 200, and returns the body.
func fetchUntilOK(t *testing.T, target manifestEntry, method, path, body string) (content string) {
	t.Helper()
	waitUntil(t, method+" "+path+" returns 200", func() bool {
		var status int
		status, content = sendRequest(t, target, method, path, body)
		return status == http.StatusOK
	})
	return content
}

func expectValue(t *testing.T, node manifestEntry, key, expected string) {
	t.Helper()
	if value := fetchUntilOK(t, node, http.MethodGet, "/v1/keys/"+key+"?strict=true", ""); value != expected {
		t.Fatalf("%s at %s = %q, expected %q", key, node.Name, value, expected)
	}
}

func TestUpAppliesFlagsAndPreloads(t *testing.T) {
	acquireFleetSlot(t)
	up, processes := startUp(t, t.TempDir(), "--regions", "2", "--nodes-per-region", "1", "--items", "1000", "--preload", "0.5",
		"--value-sizes", "price=7", "--origin-budget", "321", "--stale-families", "", "--partitions", "8")
	roleCounts := map[string]int{}
	for _, process := range processes {
		roleCounts[process.Role]++
		if status, body := sendRequest(t, process, http.MethodGet, "/readyz", ""); status != http.StatusOK {
			t.Errorf("%s: /readyz = %d %s, expected 200", process.Name, status, body)
		}
		if (process.RESPAddr != "") != (process.Role == "cache") || !filepath.IsAbs(process.DataDir) || !filepath.IsAbs(process.Argv[0]) {
			t.Errorf("entry = %+v, expected absolute paths, and resp_addr only on a cache node", process)
		}
	}
	if expected := map[string]int{"origin": 1, "log": 3, "admission": 2, "cache": 2}; !maps.Equal(roleCounts, expected) {
		t.Errorf("roleCounts = %v, expected %v", roleCounts, expected)
	}
	for _, read := range []struct {
		path                string
		expectedSize        int
		expectedOriginReads bool
	}{{"/v1/keys/price:%7B499%7D", 7, false}, {"/v1/keys/catalog:%7B500%7D", 256, true}} {
		if value := fetchUntilOK(t, processes["cache-r1-0"], http.MethodGet, read.path, ""); len(value) != read.expectedSize {
			t.Errorf("%s has %d bytes, expected %d", read.path, len(value), read.expectedSize)
		}
		audit, err := checker.FetchAudit(t.Context(), processes["origin"].HTTPAddr, time.Time{})
		if err != nil || audit.Budget != 321 || (audit.ReadsTotal > 0) != read.expectedOriginReads {
			t.Errorf("after %s, audit = %+v, %v; expected budget 321 and origin reads %v", read.path, audit, err, read.expectedOriginReads)
		}
	}
	up.stopWithSignal(syscall.SIGINT, "")
}

func TestUpResumesStoredData(t *testing.T) {
	acquireFleetSlot(t)
	directory := t.TempDir()
	// An interrupted set-up leaves a staging directory.
	if err := os.MkdirAll(filepath.Join(directory, "data.incomplete", "log-0", "partial"), 0o700); err != nil {
		t.Fatal(err)
	}
	up, processes := startUp(t, directory, "--nodes-per-region", "1", "--items", "1000", "--partitions", "8")
	fetchUntilOK(t, processes["cache-r0-0"], http.MethodPut, "/v1/keys/greeting", "hello")
	startLodestar(t, "up", "--dir", directory, "--base-port", "0").expectExit("in use by another fleet")
	if _, err := os.Stat(filepath.Join(directory, "cluster.json")); err != nil {
		t.Fatalf("the second up disturbed cluster.json: %v", err)
	}
	up.stopWithSignal(syscall.SIGTERM, "")
	if _, err := os.Stat(filepath.Join(directory, "cluster.json")); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("stat of cluster.json after the stop = %v, expected it to be absent", err)
	}

	startLodestar(t, "up", "--dir", directory, "--base-port", "0", "--items", "100000").
		expectExit("--items is 100000, but the data in --dir was set up with 1000")
	up, processes = startUp(t, directory)
	if len(processes) != 9 {
		t.Errorf("process count = %d, expected the stored layout's 9", len(processes))
	}
	expectValue(t, processes["cache-r2-0"], "greeting", "hello")
	up.stopWithSignal(syscall.SIGTERM, "")
}

// A name that moves to another address normally waits for max_stale before it answers catalog keys.
func TestUpResumesAtOtherPortsWithoutAWait(t *testing.T) {
	acquireFleetSlot(t)
	directory := t.TempDir()
	up, processes := startUp(t, directory, "--regions", "1", "--nodes-per-region", "1", "--items", "1000", "--partitions", "8")
	fetchUntilOK(t, processes["cache-r0-0"], http.MethodPut, "/v1/keys/catalog:new", "hello")
	up.stopWithSignal(syscall.SIGTERM, "")

	occupant, err := net.Listen("tcp", processes["cache-r0-0"].HTTPAddr)
	requireSuccess(t, err)
	defer occupant.Close()
	up, processes = startUp(t, directory)
	expectValue(t, processes["cache-r0-0"], "catalog:new", "hello")
	up.stopWithSignal(syscall.SIGTERM, "")
}

func TestArgvRestartsEachRole(t *testing.T) {
	acquireFleetSlot(t)
	up, processes := startUp(t, t.TempDir(), "--nodes-per-region", "1", "--items", "1000", "--partitions", "8")
	fetchUntilOK(t, processes["cache-r0-0"], http.MethodPut, "/v1/keys/greeting", "hello")
	for _, name := range []string{"cache-r1-0", "log-1", "admission-0", "origin"} {
		process := processes[name]
		if err := syscall.Kill(process.PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		waitUntil(t, name+" is reaped", func() bool { return syscall.Kill(process.PID, 0) != nil })
		if name != "origin" {
			if err := errors.Join(os.RemoveAll(process.DataDir), os.Mkdir(process.DataDir, 0o700)); err != nil {
				t.Fatal(err)
			}
		}
		// If up had restarted the process, this one could not bind its ports.
		restarted := startChild(t, process.Argv...)
		fetchUntilOK(t, process, http.MethodGet, "/readyz", "")
		expectValue(t, processes["cache-r1-0"], "greeting", "hello")
		if restarted.hasExited() || up.hasExited() {
			t.Fatalf("%s or up exited:\n%s%s", name, &restarted.stderr, &up.stderr)
		}
	}
	// A paused child must not block the stop.
	if err := syscall.Kill(processes["cache-r2-0"].PID, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	up.stopWithSignal(syscall.SIGTERM, "")
}

func TestCreateLogReplacesALostLog(t *testing.T) {
	acquireFleetSlot(t)
	directory := t.TempDir()
	up, processes := startUp(t, directory, "--nodes-per-region", "1", "--items", "1000", "--partitions", "8")
	fetchUntilOK(t, processes["cache-r0-0"], http.MethodPut, "/v1/keys/price:%7B1%7D", "before")
	startLodestar(t, "create-log", "--budget=40000", "--dir", directory, "--output", t.TempDir()).expectExit("must be stopped")
	up.stopWithSignal(syscall.SIGTERM, "")

	logDirectories := []string{processes["log-0"].DataDir, processes["log-1"].DataDir, processes["log-2"].DataDir}
	startLodestar(t, "create-log", "--budget=40000", "--dir", directory).expectExit("is not empty")
	for _, logDirectory := range logDirectories {
		if err := os.RemoveAll(logDirectory); err != nil {
			t.Fatal(err)
		}
	}
	startLodestar(t, "create-log", "--budget=40000", "--dir", directory).expectExit("")
	up, processes = startUp(t, directory)
	expectValue(t, processes["cache-r1-0"], "price:%7B1%7D", "before")
	fetchUntilOK(t, processes["cache-r0-0"], http.MethodPut, "/v1/keys/price:%7B1%7D", "after")
	expectValue(t, processes["cache-r1-0"], "price:%7B1%7D", "after")
	expectQualifiedName(t, processes["cache-r1-0"].RESPAddr, "price:{1}", "cache-r1-0")
	up.stopWithSignal(syscall.SIGTERM, "")
}

func TestUpRejectsBadInput(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	_, busyPort, _ := net.SplitHostPort(listener.Addr().String())
	for flags, expectedError := range map[string]string{
		"--base-port " + busyPort:    "address already in use",
		"--base-port 70000":          "--base-port is 70000",
		"--regions 0":                "--regions is 0",
		"--nodes-per-region 0":       "--nodes-per-region is 0",
		"--partitions 100":           "--partitions is 100",
		"--preload 1.5":              "--preload is 1.5",
		"--preload NaN":              "--preload is NaN",
		"--items many":               "--items",
		"--value-sizes colour=3":     `value size is "colour=3"`,
		"--value-sizes price=2e9":    `value size is "price=2e9"`,
		"--origin-budget 0":          "--origin-budget is 0",
		"--origin-latency 5":         `duration is "5"`,
		"--origin-slow-share 2":      "--origin-slow-share is 2",
		"--cache-memory 1MiB":        "--cache-memory is 1048576",
		"--transfer-rate 1":          "--transfer-rate is 1",
		"--log-retention 0s":         "--log-retention is 0s",
		"--log-inline-limit several": `size is "several"`,
		"--region-rtt=-1ms":          "--region-rtt is -1ms",
		"--colour":                   "unknown flag --colour",
	} {
		arguments := append([]string{"up", "--dir", t.TempDir(), "--base-port", "0"}, strings.Fields(flags)...)
		startLodestar(t, arguments...).expectExit(expectedError)
	}

	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "data"), 0o700); err != nil {
		t.Fatal(err)
	}
	startLodestar(t, "up", "--dir", directory, "--base-port", "0").expectExit("is not the data of a fleet")
}
