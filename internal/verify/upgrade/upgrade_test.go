//go:build upgrade

package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/localcluster"
)

const currentSource = "../../.."

var releasedSource = flag.String("released-source", "", "absolute path of a checkout of the release to upgrade from")

// process is an entry of cluster.json.
type process struct {
	Name, Role string
	PID        int
	Argv       []string
	RESPAddr   string `json:"resp_addr"`
	HTTPAddr   string `json:"http_addr"`
}

// TestRollingUpgrade replaces each process in turn, under a released and a current Go client. One of the fleets then gains origin replicas.
func TestRollingUpgrade(t *testing.T) {
	if *releasedSource == "" {
		t.Fatal("-released-source is empty, expected a directory")
	}
	applicationSource, err := filepath.Abs("testdata/application.go")
	requireNoError(t, err)
	current := buildProgram(t, currentSource, "./cmd/lodestar")
	applications := map[string]string{"released": buildProgram(t, *releasedSource, applicationSource), "current": buildProgram(t, currentSource, applicationSource)}
	released := buildProgram(t, *releasedSource, "./cmd/lodestar")
	for _, roleOrder := range []string{"gateway,cache,log,admission,origin", "origin,admission,log,cache,gateway"} {
		t.Run(roleOrder, func(t *testing.T) { upgradeFleet(t, startFleet(t, released), current, applications, roleOrder) })
	}
}

func upgradeFleet(t *testing.T, processes []process, current string, applications map[string]string, roleOrder string) {
	seed := processes[slices.IndexFunc(processes, func(p process) bool { return p.Role == "cache" })].RESPAddr
	slices.SortStableFunc(processes, func(a, b process) int { return strings.Index(roleOrder, a.Role) - strings.Index(roleOrder, b.Role) })
	for name, executable := range applications {
		defer startApplication(t, name, executable, seed)()
		defer startApplication(t, name+" direct", executable, "-bypass-gateways", seed)()
	}
	time.Sleep(3 * time.Second)
	for index := range processes {
		restartProcess(t, &processes[index], current)
	}
	if strings.HasSuffix(roleOrder, "origin") {
		addOriginReplicas(t, processes, current)
	}
}

func restartProcess(t *testing.T, replaced *process, executable string) {
	t.Log(time.Now().Format(time.TimeOnly), "restarting", replaced.Name)
	stopProcess(t, replaced)
	replaced.PID = startProcess(t, executable, replaced.Argv[1:]...)
	waitUntil(t, func() error { return checkReady(replaced.HTTPAddr) })
	time.Sleep(2 * time.Second)
}

func stopProcess(t *testing.T, stopped *process) {
	requireNoError(t, syscall.Kill(stopped.PID, syscall.SIGTERM))
	waitUntil(t, func() error {
		if syscall.Kill(stopped.PID, 0) == nil {
			return errors.New("the process is running")
		}
		return nil
	})
}

func buildProgram(t *testing.T, moduleDirectory, source string) string {
	executable := filepath.Join(t.TempDir(), "program")
	if output, err := exec.Command("go", "build", "-C", moduleDirectory, "-buildvcs=false", "-o", executable, source).CombinedOutput(); err != nil {
		t.Fatalf("build %s in %s: %v\n%s", source, moduleDirectory, err, output)
	}
	return executable
}

func startFleet(t *testing.T, executable string) []process {
	directory := t.TempDir()
	startProcess(t, executable, "up", "--dir", directory, "--base-port", "0", "--region-rtt", "30ms", "--gateways-per-region", "2")
	var manifest struct{ Processes []process }
	waitUntil(t, func() error {
		data, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		return errors.Join(err, json.Unmarshal(data, &manifest))
	})
	return manifest.Processes
}

func startProcess(t *testing.T, executable string, arguments ...string) (pid int) {
	command, output := exec.Command(executable, arguments...), new(strings.Builder)
	command.Stdout, command.Stderr = output, output
	requireNoError(t, command.Start())
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		if err := <-exited; err != nil {
			t.Errorf("%v: %v\n%s", arguments, err, output)
		}
	})
	return command.Process.Pid
}

func startApplication(t *testing.T, name, executable string, arguments ...string) (stop func()) {
	command, output := exec.Command(executable, arguments...), new(strings.Builder)
	command.Stdout, command.Stderr = output, output
	input, err := command.StdinPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	return func() {
		if err := errors.Join(input.Close(), command.Wait()); err != nil {
			t.Errorf("%s client: %v", name, err)
		}
		t.Logf("%s client: %s", name, output)
	}
}

func checkReady(httpAddr string) error {
	response, err := http.Get("http://" + httpAddr + "/readyz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status of /readyz is %s", response.Status)
	}
	return nil
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireNoError(t, localcluster.Poll(ctx, check, func() error { return nil }))
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
