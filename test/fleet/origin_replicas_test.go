package fleet

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestCommandsFollowTheActiveOriginReplica(t *testing.T) {
	acquireFleetSlot(t)
	f := &operatedFleet{T: t, directory: t.TempDir()}
	flags := []string{"--nodes-per-region=1", "--partitions=8", "--items=500", "--preload=0", "--origin-replicas=3", "--log-spare"}
	var up *child
	up, f.processes = startUp(t, f.directory, flags...)
	f.expectResult(true, `^origin-2 is the active`, "promote-origin", "origin-2")
	f.expectResult(true, `^budget 9,000 `, "budget", "9000")
	f.expectResult(true, `on the machine of origin-2\.`, "export", "--output", filepath.Join(t.TempDir(), "export"))
	f.waitForOutput(`^\d+`, "set", "price:{1}", "before the failover")

	f.signalProcess("origin-2", syscall.SIGKILL)
	f.expectResult(true, `^budget 9,000 `, "budget")
	f.waitForOutput(`(?s)origin is active in place of origin-2\..*admission-2 +r1 +ready +standby`, "status")
	f.expectResult(false, `nothing was changed, because origin-2 is unreachable`, "promote-origin", "origin-2")
	f.expectResult(true, `Scanned 1,500 rows into 3 cache nodes`, "warm")
	f.waitForOutput(`^\d+`, "set", "price:{2}", "after the failover")

	// The killed replica's directory lacks the last write, so create-log has no default.
	up.stopWithSignal(syscall.SIGINT, "")
	removeDirectories := func(prefix string) {
		for name, process := range f.processes {
			if strings.HasPrefix(name, prefix) {
				requireSuccess(t, os.RemoveAll(process.DataDir))
			}
		}
	}
	removeDirectories("log")
	createLog, killed := []string{"create-log", "--dir", f.directory, "--budget=9000"}, f.processes["origin-2"].DataDir
	startLodestar(t, createLog...).expectExit("--origin-dir is missing")
	startLodestar(t, append(createLog, "--origin-dir", killed)...).expectExit("so it may lack acknowledged writes")
	alone := filepath.Join(t.TempDir(), "origin-2") // as on its own machine
	requireSuccess(t, os.CopyFS(alone, os.DirFS(killed)))
	startLodestar(t, append(createLog, "--origin-dir", alone)...).expectExit("not every other's store can be compared")
	runLodestar(t, append(createLog, "--origin-dir", f.processes["origin"].DataDir)...)
	startLodestar(t, append(createLog, "--origin-dir", killed)...).expectExit("stores of different logs")
	removeDirectories("origin-")
	startUp(t, f.directory, flags...)
	f.waitForOutput(`^before the failover$`, "get", "price:{1}")
	f.waitForOutput(`^after the failover$`, "get", "price:{2}")
}

func TestCreateLogRefusesTheDirectoryOfAStandby(t *testing.T) {
	acquireFleetSlot(t)
	f := &operatedFleet{T: t, directory: t.TempDir()}
	var up *child
	up, f.processes = startUp(t, f.directory, "--regions=2", "--nodes-per-region=1", "--partitions=8", "--items=10", "--origin-replicas=2")
	f.signalProcess("origin-1", syscall.SIGKILL)
	f.waitForOutput(`^\d+`, "set", "price:{1}", "only on the active replica")
	up.stopWithSignal(syscall.SIGINT, "")
	arguments := []string{"create-log", "--dir", f.directory, "--budget=9000", "--origin-dir", f.processes["origin-1"].DataDir, "--output", t.TempDir()}
	startLodestar(t, arguments...).expectExit("was a standby")
	startLodestar(t, append(arguments, "--restore-backup")...).expectExit("was a standby")
	runLodestar(t, append(arguments, "--accept-standby")...)
}
