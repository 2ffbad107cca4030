package fleet

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/status"
)

// setUpPriceDatabase returns the flags of up for one node in front of a new table of 300 prices.
func setUpPriceDatabase(t *testing.T) []string {
	server := postgrestest.StartForTest(t)
	executeSQL(t, server, "CREATE TABLE products (id bigint PRIMARY KEY, price int); INSERT INTO products SELECT id, id FROM generate_series(1, 300) id")
	path := filepath.Join(t.TempDir(), "shop.toml")
	const format = "[origin.postgres]\nurl = %q\ntables = [{keys = 'price:{*}', table = 'products', key_column = 'id', value_column = 'price'}]\n"
	requireSuccess(t, os.WriteFile(path, fmt.Appendf(nil, format, server.GetURL()), 0o600))
	runLodestar(t, "postgres-setup", "--config", path, "--apply")
	return []string{"--postgres-config", path, "--regions=1", "--nodes-per-region=1", "--partitions=8"}
}

func TestCreateLogNeedsTheBudgetOfALostOrigin(t *testing.T) {
	acquireFleetSlot(t)
	f, flags := &operatedFleet{T: t, directory: t.TempDir()}, setUpPriceDatabase(t)
	up, processes := startUp(t, f.directory, flags...)
	up.stopWithSignal(syscall.SIGINT, "")
	for _, process := range processes {
		requireSuccess(t, os.RemoveAll(process.DataDir))
	}
	startLodestar(t, "create-log", "--dir", f.directory).expectExit("repeat with --budget N")
	startLodestar(t, "create-log", "--dir", f.directory, "--budget=0").expectExit("budget is 0")
	runLodestar(t, "create-log", "--dir", f.directory, "--budget=100", "--adopt-slot")
	startUp(t, f.directory, flags...)
	f.expectResult(true, `^budget 100 `, "budget")
}

func TestInterruptedCreateLogHasSavedTheBudget(t *testing.T) {
	acquireFleetSlot(t)
	directory, output := t.TempDir(), t.TempDir()
	up, _ := startUp(t, directory, "--regions=1", "--nodes-per-region=1", "--partitions=8", "--items=10")
	up.stopWithSignal(syscall.SIGINT, "")
	requireSuccess(t, os.Symlink(filepath.Join(output, "absent", "volume"), filepath.Join(output, "log-2")))
	startLodestar(t, "create-log", "--dir", directory, "--output", output, "--budget=100").expectExit("create the log replica")
	startLodestar(t, "create-log", "--dir", directory).expectExit("holds a budget of 100 ")
}

func TestCreateLogOfASecondFleetChangesNoDirectory(t *testing.T) {
	acquireFleetSlot(t)
	owner, second, flags := t.TempDir(), t.TempDir(), setUpPriceDatabase(t)
	up, _ := startUp(t, owner, flags...)
	startLodestar(t, append([]string{"up", "--dir", second, "--base-port=0"}, flags...)...).expectExit("belongs to another fleet")
	empty := t.TempDir()
	expectRefusal := func(flags ...string) {
		for _, origin := range []string{empty, filepath.Join(second, "data", "origin")} {
			arguments := []string{"create-log", "--dir", second, "--origin-dir", origin, "--output", empty, "--budget=100"}
			startLodestar(t, append(arguments, flags...)...).expectExit("belongs to another fleet")
		}
		if entries, err := os.ReadDir(empty); err != nil || len(entries) > 0 {
			t.Fatalf("create-log left %v (%v), expected no file", entries, err)
		}
	}
	expectRefusal("--adopt-slot")
	up.stopWithSignal(syscall.SIGINT, "")
	expectRefusal()
	startUp(t, owner, flags...)
}

func TestCreateLogAcceptsNewVolumes(t *testing.T) {
	acquireFleetSlot(t)
	directory := t.TempDir()
	up, processes := startUp(t, directory, "--regions=1", "--nodes-per-region=1", "--partitions=8", "--items=10")
	up.stopWithSignal(syscall.SIGINT, "")
	for _, process := range processes {
		if strings.HasPrefix(process.Name, "log") {
			requireSuccess(t, errors.Join(os.RemoveAll(process.DataDir), os.MkdirAll(filepath.Join(process.DataDir, "lost+found"), 0o700)))
		}
	}
	runLodestar(t, "create-log", "--dir", directory, "--budget=40000")
}

func TestRestoredOriginDirectoryKeepsALoweredBudget(t *testing.T) {
	acquireFleetSlot(t)
	f, flags, backup := &operatedFleet{T: t, directory: t.TempDir()}, setUpPriceDatabase(t), t.TempDir()
	up, _ := startUp(t, f.directory, flags...)
	up.stopWithSignal(syscall.SIGINT, "")
	originDirectory := filepath.Join(f.directory, "data", "origin")
	requireSuccess(t, os.CopyFS(backup, os.DirFS(originDirectory)))
	up, processes := startUp(t, f.directory, flags...)
	runLodestar(t, "budget", "--dir", f.directory, "100")
	up.stopWithSignal(syscall.SIGINT, "")
	requireSuccess(t, errors.Join(os.RemoveAll(originDirectory), os.CopyFS(originDirectory, os.DirFS(backup))))
	// No row has changed since the copy.
	var replicas []*child
	for name, process := range processes {
		if strings.HasPrefix(name, "log") {
			replicas = append(replicas, startChild(t, process.Argv...))
		}
	}
	startChild(t, processes["origin"].Argv...).expectExit("the origin is behind the log")
	for _, replica := range replicas {
		replica.stopWithSignal(syscall.SIGTERM, "")
	}
	for name, process := range processes {
		if name != "origin" {
			requireSuccess(t, os.RemoveAll(process.DataDir))
		}
	}
	startLodestar(t, "create-log", "--dir", f.directory).expectExit("repeat with --budget N")
	runLodestar(t, "create-log", "--dir", f.directory, "--budget=100")
	startUp(t, f.directory, flags...)
	f.expectResult(true, `^budget (100 |.*\(lowering to 100\))`, "budget")
	f.waitForOutput(`^budget 100 `, "budget")
}

func TestLoweredBudgetIsConfirmedOnlyOnceItIsInTheLog(t *testing.T) {
	acquireFleetSlot(t)
	directory := t.TempDir()
	_, processes := startUp(t, directory, "--regions=1", "--nodes-per-region=1", "--partitions=8", "--items=10")
	signalReplicas := func(signal syscall.Signal) {
		for name, process := range processes {
			if strings.HasPrefix(name, "log") {
				requireSuccess(t, syscall.Kill(process.PID, signal))
			}
		}
	}
	signalReplicas(syscall.SIGSTOP)
	defer signalReplicas(syscall.SIGCONT)
	lowering := startLodestar(t, "budget", "--dir", directory, "100")
	waitUntil(t, "the command waits for the log", func() bool {
		return lowering.hasExited() || strings.Contains(lowering.stderr.String(), "until the log has recorded it")
	})
	if lowering.hasExited() {
		t.Fatalf("the command ended while the log was paused: %s", lowering.stdout.String())
	}
	signalReplicas(syscall.SIGCONT)
	lowering.expectExit("")
}

func TestStartingOriginDoesNotConfirmABudget(t *testing.T) {
	acquireFleetSlot(t)
	f := &operatedFleet{T: t, directory: t.TempDir()}
	_, f.processes = startUp(t, f.directory, "--regions=1", "--nodes-per-region=1", "--partitions=8", "--items=10")
	signalReplicas := func(signal syscall.Signal) {
		for _, name := range []string{"log-0", "log-1", "log-2"} {
			f.signalProcess(name, signal)
		}
	}
	signalReplicas(syscall.SIGSTOP)
	defer signalReplicas(syscall.SIGCONT)
	f.signalProcess("origin", syscall.SIGKILL)
	f.waitForExit("origin")
	f.startProcess("origin")
	f.waitForOutput(`^budget `, "budget")

	statusClient := f.newStatusClient(20 * time.Second)
	putBudget := func() error {
		return statusClient.Call(t.Context(), http.MethodPut, f.processes["origin"].HTTPAddr, status.BudgetPath, status.BudgetRequest{Budget: 100}, new(struct{}))
	}
	if err := putBudget(); err == nil || !strings.Contains(err.Error(), "a rollback would undo it") {
		t.Errorf("PUT at a starting origin returned %v, expected an error that names the rollback", err)
	}
	lowering := startLodestar(t, "budget", "--dir", f.directory, "--reply-timeout=20s", "100")
	waitUntil(t, "the command waits for the log", func() bool {
		return lowering.hasExited() || strings.Contains(lowering.stderr.String(), "the budget is saved")
	})
	signalReplicas(syscall.SIGCONT)
	lowering.expectExit("")
	requireSuccess(t, putBudget())
}

func TestInterruptedPreloadIsRepeated(t *testing.T) {
	acquireFleetSlot(t)
	f, flags := &operatedFleet{T: t, directory: t.TempDir()}, append(setUpPriceDatabase(t), "--preload=1")
	first := startLodestar(t, append([]string{"up", "--dir", f.directory, "--base-port=0", "--origin-budget=2"}, flags...)...)
	waitUntil(t, "up names the budget as the preload's limit", func() bool { return strings.Contains(first.stderr.String(), "lodestar budget N") })
	first.stopWithSignal(syscall.SIGINT, "")
	_, f.processes = startUp(t, f.directory, flags...)
	f.expectEntriesPerRegion(300)
}
