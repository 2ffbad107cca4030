package fleet

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"example.com/lodestar/internal/verify/knownissue"
)

func TestCreateLogRefusesAStoreThatAStoppedNodeHasPassed(t *testing.T) {
	acquireFleetSlot(t)
	f, backup := newEmptyFleet(t, emptyFleetOptions{shardCount: 1, originCount: 1}), t.TempDir()
	f.launchMachines(f.machines...)
	f.runCommand("bootstrap")
	f.waitUntilReady()
	origin, node := f.selectMachines("origin")[0], f.selectMachines("node")[0]
	f.killMachines(origin)
	requireSuccess(t, os.CopyFS(backup, os.DirFS(origin.directory)))
	f.launchMachines(origin)
	f.writeValue("b", "20")
	f.expectValue("b", "20")
	node.child.stopWithSignal(syscall.SIGTERM, "")
	f.killMachines(origin)
	f.loseVolumes(f.selectMachines("log")...)
	restoreDirectory(t, origin.directory, backup)
	f.launchMachines(origin)
	command := f.startCommand("create-log", "--budget=900")
	<-command.exited
	var symptom error
	if command.command.ProcessState.Success() {
		symptom = errors.New("create-log accepted an outdated store, expected a refusal")
	}
	knownissue.ExpectFailure(t, symptom)
}
