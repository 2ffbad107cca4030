package fleet

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestar/internal/admin/operate"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/status"
)

// operatedFleet is a local fleet that a test reaches only through commands.
type operatedFleet struct {
	*testing.T
	directory string
	processes map[string]manifestEntry
}

// tryCommand returns the standard output or, after a failure, the standard error.
func (f *operatedFleet) tryCommand(stdin string, arguments ...string) (output string, isSuccess bool) {
	// The reply timeout suits a busy machine. A test's own flags come later, and win.
	flags := []string{"--dir", f.directory}
	if arguments[0] != "export" {
		flags = append(flags, "--reply-timeout", "20s")
	}
	command := exec.CommandContext(f.Context(), executable, slices.Concat(arguments[:1], flags, arguments[1:])...)
	var stdout, stderr strings.Builder
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &stdout, &stderr
	if command.Run() != nil {
		return stderr.String(), false
	}
	return stdout.String(), true
}

// waitForOutput repeats a command until it succeeds with output that matches pattern.
func (f *operatedFleet) waitForOutput(pattern string, arguments ...string) (output string) {
	f.Helper()
	defer func() {
		if f.Failed() {
			f.Logf("last output:\n%s", output)
		}
	}()
	waitUntil(f.T, fmt.Sprintf("%q prints %q", arguments, pattern), func() (isSuccess bool) {
		output, isSuccess = f.tryCommand("", arguments...)
		return isSuccess && regexp.MustCompile(pattern).MatchString(output)
	})
	return output
}

func (f *operatedFleet) expectResult(expectedSuccess bool, pattern string, arguments ...string) {
	f.Helper()
	if output, isSuccess := f.tryCommand("", arguments...); isSuccess != expectedSuccess || !regexp.MustCompile(pattern).MatchString(output) {
		f.Fatalf("%q has success = %v, expected %v and %q:\n%s", arguments, isSuccess, expectedSuccess, pattern, output)
	}
}

func (f *operatedFleet) decodeOutput(result any, arguments ...string) {
	f.Helper()
	if err := json.Unmarshal([]byte(f.waitForOutput("", arguments...)), result); err != nil {
		f.Fatal(err)
	}
}

func (f *operatedFleet) newStatusClient(replyTimeout time.Duration) *status.Client {
	f.Helper()
	var flags config.OperatorFlags
	flags.Dir = f.directory
	operator, err := flags.Load()
	requireSuccess(f.T, err)
	statusClient := operator.NewStatusClient()
	statusClient.Timeout = replyTimeout
	return statusClient
}

func (f *operatedFleet) waitUntilReady() (fleet *status.Fleet) {
	f.Helper()
	f.decodeOutput(&fleet, "status", "--json", "--wait", waitTimeout.String())
	return fleet
}

func (f *operatedFleet) signalProcess(name string, signal syscall.Signal) {
	f.Helper()
	if err := syscall.Kill(f.processes[name].PID, signal); err != nil {
		f.Fatal(err)
	}
}

func (f *operatedFleet) waitForExit(name string) {
	f.Helper()
	waitUntil(f.T, name+" exits", func() bool { return syscall.Kill(f.processes[name].PID, 0) != nil })
}

func (f *operatedFleet) stopProcess(name string) {
	f.Helper()
	f.signalProcess(name, syscall.SIGTERM)
	f.waitForExit(name)
}

func (f *operatedFleet) startProcess(name string, flags ...string) {
	entry := f.processes[name]
	entry.PID = startChild(f.T, slices.Concat(entry.Argv, flags)...).command.Process.Pid
	f.processes[name] = entry
}

func TestOperatorCommands(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"local": nil, "secured": {"--secure-clients"}} {
		t.Run(name, func(t *testing.T) {
			acquireFleetSlot(t)
			f := &operatedFleet{T: t, directory: t.TempDir()}
			var up *child
			up, f.processes = startUp(t, f.directory, append(flags, "--regions", "2", "--items", "1000", "--preload", "0.5", "--partitions", "8", "--origin-budget", "600")...)
			f.checkStatus()
			f.checkKeyCommands()
			f.checkExplain()
			f.checkCredentials()
			f.checkBudget()
			f.checkExport()
			f.checkHungAndDeadNodes()
			f.checkLogReplacement()
			f.checkDrain()
			up.stopWithSignal(syscall.SIGTERM, "")
			f.expectResult(false, "--reply-timeout is 0s", "status", "--reply-timeout", "0")
			for _, name := range []string{"origin", "log-0", "log-1"} {
				f.stopProcess(name)
			}
			f.expectResult(false, "no process of the fleet answered", "status")
			f.expectResult(true, `r1 +1 draining`, "status", "--seed", f.processes["cache-r1-1"].HTTPAddr)
		})
	}
}

func (f *operatedFleet) checkStatus() {
	fleet := f.waitUntilReady()
	if len(fleet.Processes) != len(f.processes) || len(fleet.Regions) != 2 || fleet.Regions[1].EntryCount != 1500 || fleet.Regions[1].MaxProofAgeSeconds == nil {
		f.Fatalf("status = %+v, expected every process, and 1500 proved entries in each region", fleet)
	}
	f.waitForOutput(`(?s)r1 +2 ready +\d+ms +0 +100% +1,500 .*budget 600 reads/s, 0 used.*leader, head 0`, "status")
	f.waitForOutput(`cache-r1-1 +r1 +ready +4 `, "status", "--nodes")
}

func (f *operatedFleet) checkKeyCommands() {
	for _, key := range []string{"price:{1}", "a/../b?c#d e%", "..", "\xff\xfe", "-dash"} {
		f.waitForOutput(`^\d+\n$`, "set", "--", key, "v\xff"+key)
		if value := f.waitForOutput("", "get", "--region", "r1", "--", key); value != "v\xff"+key {
			f.Fatalf("value of %q = %q", key, value)
		}
	}
	const binaryValue = "a\x00b\n"
	waitUntil(f.T, "set --stdin succeeds", func() bool {
		_, isSuccess := f.tryCommand(binaryValue, "set", "k", "--stdin")
		return isSuccess
	})
	var result operate.KeyResult
	if f.decodeOutput(&result, "get", "k", "--json", "--node", "cache-r0-1"); string(result.Value) != binaryValue || result.Node != "cache-r0-1" || result.State != "fresh" {
		f.Fatalf("result = %+v, expected %q from cache-r0-1", result, binaryValue)
	}
	f.waitForOutput(`^\d+\n$`, "set", "k", "")
	f.waitForOutput(`"exists": true,(?s).*"value_base64": ""`, "get", "k", "--json")
	version := strings.TrimSpace(f.waitForOutput(`^\d+\n$`, "del", "k"))
	f.waitForOutput(`"exists": false`, "get", "k", "--json", "--min-version", version)
	waitUntil(f.T, "get reports the absent key", func() bool {
		output, isSuccess := f.tryCommand("", "get", "k")
		return !isSuccess && strings.Contains(output, `"k" is absent, at version `+version)
	})
	f.expectResult(false, "either a value or --stdin", "set", "k")
	for _, arguments := range [][]string{{"set", ""}, {"set", "", "value"}, {"get", ""}, {"del", ""}} {
		f.expectResult(false, "the key is empty", arguments...)
	}
	f.expectResult(false, "1025", "get", strings.Repeat("k", 1025))
	f.expectResult(false, `no cache node named "x"`, "get", "k", "--node", "x")
	f.expectResult(false, `region "r9" has none`, "get", "k", "--region", "r9")
}

func (f *operatedFleet) checkExplain() {
	const coldKey = "stock:{900}"
	f.waitForOutput(`(?s)r0 +cache-r0-\d +warm +\d+ms +1 +16 bytes.*A read at cache-r1-\d:\n  cache-r1-\d serves it: version 1`, "explain", "stock:{2}")
	f.waitForOutput(`never been written`, "explain", "no such key")
	var explanation operate.Explanation
	f.decodeOutput(&explanation, "explain", coldKey, "--json")
	otherNode := map[string]string{"cache-r0-0": "cache-r0-1", "cache-r0-1": "cache-r0-0"}[explanation.Owners[0].Name]
	readCount := f.waitUntilReady().GetOrigin().ReadsTotal
	f.waitForOutput(`(?s)not resident.*forwards to cache-r0.*asks cache-r1-\d: it answers warm_miss.*asks admission-\d.*reads the origin`, "explain", coldKey, "--node", otherNode)
	if laterCount := f.waitUntilReady().GetOrigin().ReadsTotal; laterCount != readCount {
		f.Fatalf("origin reads rose from %d to %d during explain", readCount, laterCount)
	}
	f.waitForOutput("", "get", coldKey, "--node", otherNode)
	f.waitForOutput(`(?s)forwards to cache-r0.*serves it: version 1`, "explain", coldKey, "--node", otherNode)
}

func (f *operatedFleet) checkCredentials() {
	tokenPath := filepath.Join(f.TempDir(), "token")
	if err := os.WriteFile(tokenPath, []byte("not-a-token-of-this-fleet"), 0o600); err != nil {
		f.Fatal(err)
	}
	for _, arguments := range [][]string{{"budget", "1"}, {"drain", "cache-r0-0"}, {"replace-log", "log-0", "--timeout", "3s"}, {"export", "--output", f.TempDir()}} {
		f.expectResult(false, "401", append(arguments, "--token-file", tokenPath)...)
	}
	runLodestar(f.T, "credentials", "add", "reader", "--access", "read", "--password-file", tokenPath, "--dir", f.directory)
	waitUntil(f.T, "replace-log stops at a refusal of its token", func() bool {
		output, isSuccess := f.tryCommand("", "replace-log", "log-0", "--timeout", "3s", "--token-file", tokenPath)
		return !isSuccess && strings.Contains(output, "has read access, expected admin") && !strings.Contains(output, "config file")
	})
}

func (f *operatedFleet) checkBudget() {
	f.expectResult(false, "budget is 0, expected 1 to", "budget", "0")
	f.expectResult(true, `^budget 2,400 reads/s \(configured: 600\)`, "budget", "2400")
	f.expectResult(true, `^budget 24 reads/s \(configured: 600\)`, "budget", "24")
	f.stopProcess("origin")
	f.expectResult(false, "origin is unreachable", "budget")
	f.startProcess("origin")
	f.waitForOutput(`(?s)budget 24 reads/s.*admission-0 .* 12 permits.*admission-1 .* 12 permits`, "status")
	f.waitForOutput("", "get", "stock:{901}")
}

func (f *operatedFleet) checkExport() {
	output := filepath.Join(f.TempDir(), "export")
	f.expectResult(true, "", "budget", "40000") // Each row takes a permit.
	f.waitForOutput("The export is in", "export", "--output", output)
	if files, err := os.ReadDir(output); err != nil || len(files) != 8 {
		f.Fatalf("the export has %d files (%v), expected 8", len(files), err)
	}
	f.expectResult(false, "expected none", "export", "--output", output)
}

func (f *operatedFleet) checkHungAndDeadNodes() {
	f.signalProcess("cache-r1-0", syscall.SIGSTOP)
	f.signalProcess("log-2", syscall.SIGSTOP)
	f.stopProcess("cache-r1-1")
	f.waitForOutput(`(?s)r0 +2 ready.*r1 +2 unreachable.*log-2 .*no reply within 1s.*cache-r1-0 .*no reply within 1s.*cache-r1-1 .*refused`, "status", "--reply-timeout", "1s")
	f.waitForOutput(`(?s)r1 +cache-r1-\d +unreachable.*cache-r0-\d serves it`, "explain", "stock:{2}", "--reply-timeout", "1s")
	f.waitForOutput("", "get", "stock:{2}")
	f.expectResult(false, "a dead node needs no drain", "drain", "cache-r1-1")
	f.expectResult(false, "timeout after 2s", "status", "--wait", "2s", "--reply-timeout", "200ms")
	f.expectResult(false, "needs every other replica, but log-.* is unreachable", "replace-log", "log-1", "--reply-timeout", "1s")
	f.signalProcess("cache-r1-0", syscall.SIGCONT)
	f.signalProcess("log-2", syscall.SIGCONT)
	f.startProcess("cache-r1-1", "--drain-delay", "1h")
	f.waitUntilReady()
}

// checkLogReplacement moves the leader's replica to another loopback address.
func (f *operatedFleet) checkLogReplacement() {
	f.expectResult(false, "expected log-0 to log-2", "replace-log", "log-3")
	path := filepath.Join(f.directory, "lodestar.toml")
	content, err := os.ReadFile(path)
	if err != nil {
		f.Fatal(err)
	}
	_, httpPort, _ := net.SplitHostPort(f.processes["log-0"].HTTPAddr)
	hostPattern := regexp.MustCompile(`127\.0\.0\.1(["'],?\s+http_port = ` + httpPort + `)`)
	if err := os.WriteFile(path, hostPattern.ReplaceAll(content, []byte("127.0.0.2$1")), 0o600); err != nil || !hostPattern.Match(content) {
		f.Fatalf("cannot move log-0 (%v) in:\n%s", err, content)
	}
	waitUntil(f.T, "replace-log asks to stop the old replica", func() bool {
		output, isSuccess := f.tryCommand("", "replace-log", "log-0", "--timeout", "1s")
		return !isSuccess && strings.Contains(output, "log-0 still runs at 127.0.0.1")
	})
	f.stopProcess("log-0")
	f.startProcess("log-0", "--data-dir", f.TempDir())
	f.expectResult(true, `log-0 at 127.0.0.2:\d+ has joined the log and caught up`, "replace-log", "log-0")

	// A write now needs the new replica, and the origin's path to it.
	f.waitForOutput(`log-0 .*leader`, "status")
	f.stopProcess("log-1")
	f.waitForOutput("", "set", "price:{3}", "after the move")
	f.waitForOutput("^after the move$", "get", "price:{3}", "--region", "r1")
	f.startProcess("log-1")
	f.waitUntilReady()
}

func (f *operatedFleet) checkDrain() {
	f.expectResult(false, "not a cache node", "drain", "log-1")
	f.expectResult(true, "stays in the fleet", "drain", "cache-r1-0", "--cancel")
	f.expectResult(true, `^cache-r1-0 has handed over 4 partitions and exited`, "drain", "cache-r1-0")
	f.waitForExit("cache-r1-0")
	f.waitForOutput(`cache-r1-1 +r1 +ready +8 .* 100% +1,5`, "status", "--nodes")
	f.expectResult(false, "no other ready node", "drain", "cache-r1-1")

	// During its drain delay, a node is not ready and still answers.
	f.signalProcess("cache-r1-1", syscall.SIGTERM)
	f.waitForOutput(`r1 +1 draining`, "status")
	f.waitForOutput("^after the move$", "get", "price:{3}", "--node", "cache-r1-1")
}
