package fleet

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestar/internal/verify/knownissue"
)

// loseLogAndLastWrite leaves the origin stopped on a store that lacks a write, and the only node stopped too.
// If isSnapshot is set, the store's files are the original ones, as after the restore of a volume's snapshot.
func loseLogAndLastWrite(t *testing.T, isSnapshot bool) (f *emptyFleet, origin *machine) {
	acquireFleetSlot(t)
	f, backup := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 1}), filepath.Join(t.TempDir(), "backup")
	f.launchMachines(f.machines...)
	f.runCommand("bootstrap")
	f.waitUntilReady()
	f.writeValue("b", "10")
	origin = f.selectMachines("origin")[0]
	f.killMachines(origin)
	if isSnapshot {
		requireSuccess(t, errors.Join(os.Rename(origin.directory, backup), os.CopyFS(origin.directory, os.DirFS(backup))))
	} else {
		requireSuccess(t, os.CopyFS(backup, os.DirFS(origin.directory)))
	}
	f.launchMachines(origin)
	f.writeValue("b", "20")
	f.selectMachines("node")[0].child.stopWithSignal(syscall.SIGTERM, "")
	f.killMachines(origin)
	f.loseVolumes(f.selectMachines("log")...)
	if isSnapshot {
		requireSuccess(t, errors.Join(os.RemoveAll(origin.directory), os.Rename(backup, origin.directory)))
	} else {
		restoreDirectory(t, origin.directory, backup)
	}
	return f, origin
}

func TestCreateLogRefusesAStoreThatAStoppedNodeHasPassed(t *testing.T) {
	f, origin := loseLogAndLastWrite(t, false)
	f.startCommand("create-log", "--budget=900", "--origin-dir", origin.directory, "--output", t.TempDir()).expectExit("its files have been copied")
	f.launchMachines(origin)
	f.startCommand("create-log", "--budget=900").expectExit("its files have been copied")
	f.runCommand("create-log", "--budget=900", "--restore-backup")
	f.launchMachines(f.selectMachines("node")...)
	f.expectValue("b", "10")
}

func TestCreateLogWaitsForANodeThatHasFollowedTheLog(t *testing.T) {
	f, origin := loseLogAndLastWrite(t, true)
	node := f.selectMachines("node")[0]
	f.replaceVolume(node)
	f.launchMachines(origin, node)
	const reason = "nothing shows that the store of origin is current"
	command := f.startCommand("create-log", "--budget=900")
	waitUntil(t, "the command waits or exits", func() bool { return command.hasExited() || strings.Contains(command.stderr.String(), reason) })
	if command.hasExited() {
		t.Fatalf("create-log exited with %q, expected it to wait because %s", &command.stderr, reason)
	}
	command.stopWithSignal(syscall.SIGINT, reason)
	f.runCommand("create-log", "--budget=900", "--restore-backup")
	f.expectValue("b", "10")
}

func TestCreateLogOnAStoppedFleetRefusesASnapshotOfTheVolume(t *testing.T) {
	f, origin := loseLogAndLastWrite(t, true)
	command := f.startCommand("create-log", "--budget=900", "--origin-dir", origin.directory, "--output", t.TempDir())
	<-command.exited
	var symptom error
	if command.command.ProcessState.Success() {
		symptom = errors.New("create-log accepted an outdated store, expected a refusal")
	}
	knownissue.ExpectFailure(t, symptom)
}
