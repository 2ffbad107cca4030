package fleet

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestar/internal/admin/provision"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/status"
)

func restoreDirectory(t *testing.T, directory, backup string) {
	t.Helper()
	requireSuccess(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(backup))))
}

// writeValue repeats a write until it is acknowledged, and returns its version.
func (f *emptyFleet) writeValue(key, value string) uint64 {
	f.t.Helper()
	var set *child
	waitUntil(f.t, "a write of "+key+" succeeds", func() bool {
		set = f.startCommand("set", key, value)
		<-set.exited
		return set.command.ProcessState.Success()
	})
	version, err := strconv.ParseUint(strings.Fields(set.stdout.String())[0], 10, 64)
	requireSuccess(f.t, err)
	return version
}

func TestCreateLogRestoresABackupOnlyOnRequestAndReusesNoVersion(t *testing.T) {
	acquireFleetSlot(t)
	f, backup := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 1}), t.TempDir()
	f.launchMachines(f.machines...)
	f.runCommand("bootstrap")
	f.waitUntilReady()
	f.writeValue("a", "10")
	origin := f.selectMachines("origin")[0]
	f.killMachines(origin)
	requireSuccess(t, os.CopyFS(backup, os.DirFS(origin.directory)))
	f.launchMachines(origin)
	operator, err := config.OperatorFlags{FileFlags: config.FileFlags{Config: f.configPath}}.Load()
	requireSuccess(t, err)
	// From the second restore on, the backup is also of an earlier log. At the third, only the node's snapshots show the later state.
	for _, restartsNode := range []bool{false, false, true} {
		lostVersion := f.writeValue("a", "20")
		waitUntil(t, "the node has applied the write", func() bool {
			node := operator.NewStatusClient().FetchProcess(t.Context(), status.Member{HTTPAddr: f.selectMachines("node")[0].HTTPAddr}, false)
			return node.State == status.StateReady && node.Cache.LogHead+1 >= lostVersion && node.Cache.LogLagRecords == 0
		})
		node := f.selectMachines("node")[0]
		if restartsNode {
			node.child.stopWithSignal(syscall.SIGTERM, "") // It saves its snapshots.
		}
		f.killMachines(origin)
		f.loseVolumes(f.selectMachines("log")...)
		if restartsNode {
			f.launchMachines(node)
		}
		restoreDirectory(t, origin.directory, backup)
		f.launchMachines(origin)
		waitUntil(t, "the node has connected to an empty log replica", func() bool {
			return slices.ContainsFunc(f.selectMachines("log"), func(m *machine) bool {
				var state provision.State
				return operator.NewStatusClient().Call(t.Context(), http.MethodGet, m.HTTPAddr, provision.Path, nil, &state) == nil && state.SubscribedIndex > 0
			})
		})
		f.startCommand("create-log", "--budget=900").expectExit("a cache node has seen index")
		f.runCommand("create-log", "--budget=900", "--restore-backup")
		f.waitUntilReady()
		if version := f.writeValue("a", "30"); version <= lostVersion {
			t.Fatalf("the first write after the restore has version %d, expected more than %d", version, lostVersion)
		}
		f.expectValue("a", "30")
	}
}

func TestCreateLogRefusesADirectoryThatALocalNodeHasPassed(t *testing.T) {
	acquireFleetSlot(t)
	f, backup := &operatedFleet{T: t, directory: t.TempDir()}, t.TempDir()
	up, processes := startUp(t, f.directory, "--regions=1", "--nodes-per-region=1", "--partitions=8", "--items=10")
	up.stopWithSignal(syscall.SIGINT, "")
	requireSuccess(t, os.CopyFS(backup, os.DirFS(processes["origin"].DataDir)))
	_, f.processes = startUp(t, f.directory)
	f.waitForOutput(`^\d+`, "set", "a", "20")
	f.waitForOutput(`^20$`, "get", "a")
	arguments := []string{"create-log", "--dir", f.directory, "--budget=9000", "--origin-dir", backup, "--output", t.TempDir()}
	startLodestar(t, arguments...).expectExit("cache-r0-0 has seen index")
	runLodestar(t, append(arguments, "--restore-backup")...)
}
