package fleet

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/verify/testsize"
)

const waitTimeout = 2 * time.Minute

var (
	// executable is a build of cmd/lodestar, without the race detector.
	executable string
	// fleetSlots bounds the fleets that run at once. A fleet under load uses about one core.
	fleetSlots = make(chan struct{}, min(max(runtime.GOMAXPROCS(0)*2/3, 2), 10))
)

func TestMain(m *testing.M) {
	if err := buildAndRunTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRunTests(m *testing.M) error {
	directory, err := os.MkdirTemp("", "lodestar-test-")
	if err != nil {
		return err
	}
	executable = filepath.Join(directory, "lodestar")
	if output, err := exec.Command("go", "build", "-o", executable, "example.com/lodestar/cmd/lodestar").CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	m.Run()
	return os.RemoveAll(directory)
}

// trackSources makes a change to the executable's sources invalidate this package's cached results.
// go test records the directories that a test opens, but not those that TestMain or a child opens.
var trackSources = sync.OnceValue(func() (err error) {
	for _, path := range []string{"../../client", "../../cmd", "../../internal", "../../go.mod"} {
		err = errors.Join(err, filepath.WalkDir(path, func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return err
})

func TestExecutableFitsItsShareOfCacheMemory(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("resident pages are read from /proc")
	}
	acquireFleetSlot(t)
	directory := t.TempDir()
	up, processes := startUp(t, directory, "--regions", "1", "--gateways-per-region", "1", "--items", "1000", "--preload", "0.5", "--cache-memory", "60MiB")
	runLodestar(t, "warm", "--dir", directory, "--rows-per-second", "100000")
	runLodestar(t, "status", "--dir", directory)
	for _, name := range []string{"cache-r0-0", "gateway-r0-0"} {
		for item := 0; item < 1000; item += 100 {
			key := fmt.Sprintf("price:%%7B%d%%7D", item)
			fetchUntilOK(t, processes[name], http.MethodGet, "/v1/keys/"+key, "")
			fetchUntilOK(t, processes[name], http.MethodPut, "/v1/keys/"+key, name)
			expectValue(t, processes[name], key, name)
		}
		fetchUntilOK(t, processes[name], http.MethodGet, "/metrics", "")
		checkResidentExecutable(t, name, processes[name].PID)
	}
	up.stopWithSignal(syscall.SIGINT, "")
}

// checkResidentExecutable needs /proc, so it checks only on Linux.
func checkResidentExecutable(t *testing.T, name string, pid int) {
	t.Helper()
	if runtime.GOOS != "linux" {
		return
	}
	process, err := procfs.NewProc(pid)
	requireSuccess(t, err)
	status, err := process.NewStatus()
	requireSuccess(t, err)
	// The last third is for code that these requests do not run.
	if limitBytes := uint64(cache.ExecutableBytes * 2 / 3); status.RssFile > limitBytes {
		t.Errorf("%s has %d resident bytes of mapped files, expected at most %d", name, status.RssFile, limitBytes)
	}
	t.Logf("%s: %d resident bytes of mapped files", name, status.RssFile)
}

// acquireFleetSlot skips the test with -short. Otherwise it waits until another fleet may run.
func acquireFleetSlot(t *testing.T) {
	t.Helper()
	testsize.SkipIfShort(t)
	acquireShortFleetSlot(t)
}

// acquireShortFleetSlot is acquireFleetSlot for the few tests that also run with -short.
func acquireShortFleetSlot(t *testing.T) {
	t.Helper()
	t.Parallel()
	requireSuccess(t, trackSources())
	fleetSlots <- struct{}{}
	t.Cleanup(func() { <-fleetSlots })
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", waitTimeout, description)
		}
	}
}

// outputBuffer can be read while a process writes to it.
type outputBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *outputBuffer) Write(output []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(output)
}

func (b *outputBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// child is a process that leads its own process group, and has its own TMPDIR.
type child struct {
	t                  *testing.T
	command            *exec.Cmd
	stdout, stderr     outputBuffer
	temporaryDirectory string
	exited             chan struct{}
}

func startChild(t *testing.T, argv ...string) *child {
	t.Helper()
	requireSuccess(t, trackSources())
	c := &child{t: t, command: exec.Command(argv[0], argv[1:]...), temporaryDirectory: t.TempDir(), exited: make(chan struct{})}
	c.command.Stdout, c.command.Stderr = &c.stdout, &c.stderr
	c.command.Env = append(os.Environ(), "TMPDIR="+c.temporaryDirectory)
	c.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := c.command.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = c.command.Wait()
		close(c.exited)
	}()
	t.Cleanup(func() {
		if !c.hasExited() {
			_ = syscall.Kill(-c.command.Process.Pid, syscall.SIGKILL)
			<-c.exited
		}
	})
	return c
}

func startLodestar(t *testing.T, arguments ...string) *child {
	t.Helper()
	return startChild(t, append([]string{executable}, arguments...)...)
}

func runLodestar(t *testing.T, arguments ...string) string {
	t.Helper()
	command := startLodestar(t, arguments...)
	command.expectExit("")
	return strings.TrimSpace(command.stdout.String())
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

func (c *child) waitForOutput(text string) {
	c.t.Helper()
	waitUntil(c.t, "the output contains "+text, func() bool { return c.hasExited() || strings.Contains(c.stdout.String(), text) })
	if c.hasExited() {
		c.t.Fatalf("process exited (%v), expected it to run:\n%s%s", c.command.ProcessState, &c.stdout, &c.stderr)
	}
}

// expectExit waits for the exit, and checks that no descendant remains. An empty
// expectedError means that the exit code is 0.
func (c *child) expectExit(expectedError string) {
	c.t.Helper()
	waitUntil(c.t, "the process exits", c.hasExited)
	if c.command.ProcessState.Success() != (expectedError == "") || !strings.Contains(c.stderr.String(), expectedError) {
		c.t.Fatalf("%v: %v, expected error %q:\n%s%s", c.command.Args[1:], c.command.ProcessState, expectedError, &c.stdout, &c.stderr)
	}
	if err := syscall.Kill(-c.command.Process.Pid, 0); err == nil {
		_ = syscall.Kill(-c.command.Process.Pid, syscall.SIGKILL)
		c.t.Fatalf("%v left a process running", c.command.Args[1:])
	}
}

func (c *child) stopWithSignal(signal syscall.Signal, expectedError string) {
	c.t.Helper()
	if err := c.command.Process.Signal(signal); err != nil {
		c.t.Fatal(err)
	}
	c.expectExit(expectedError)
}
