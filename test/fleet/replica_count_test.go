package fleet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"testing"
	"time"

	"example.com/lodestar/internal/security/pki"
)

// startDeploymentWithReplicas returns a running fleet, its log replicas and a token that may write.
func startDeploymentWithReplicas(t *testing.T, spareRegion string, replicaRegions ...string) (d *deployment, replicas []*machine, token string) {
	t.Helper()
	acquireFleetSlot(t)
	d = newDeploymentWithReplicas(t, spareRegion, replicaRegions...)
	token = d.addCredential("app", "write")
	d.distributeSecrets()
	d.startMachines(d.machines...)
	for _, m := range d.machines {
		if m.Role == pki.RoleLog {
			replicas = append(replicas, m)
		}
	}
	return d, replicas, token
}

func (d *deployment) killMachine(m *machine) {
	d.t.Helper()
	requireSuccess(d.t, m.child.command.Process.Kill())
	waitUntil(d.t, m.Name+" exits", m.child.hasExited)
}

// expectReplicatedWrite creates key in one region, after another region has cached its absence.
func (d *deployment) expectReplicatedWrite(key, token string) {
	d.t.Helper()
	nodes := d.listCacheNodes()
	d.waitForStatus(nodes[1], "GET /v1/keys/"+key+"?strict=true", token, http.StatusNotFound)
	d.waitForStatus(nodes[0], "PUT /v1/keys/"+key, token, http.StatusOK)
	d.waitForStatus(nodes[1], "GET /v1/keys/"+key+"?strict=true", token, http.StatusOK)
}

func TestFleetWithFiveLogReplicasSurvivesRestartsWhileOneIsDown(t *testing.T) {
	d, replicas, token := startDeploymentWithReplicas(t, "", "us", "eu", "ap", "us", "eu")
	d.killMachine(replicas[4])
	for index, replica := range replicas[:4] {
		d.killMachine(replica)
		d.startMachines(replica)
		d.expectReplicatedWrite(fmt.Sprintf("reviews:%d", index), token)
	}
}

func TestFleetSurvivesCleanRestartsWhileOneLogReplicaIsDown(t *testing.T) {
	d, replicas, token := startDeploymentWithReplicas(t, "", "us", "eu", "ap")
	d.killMachine(replicas[2])
	for index, replica := range []*machine{replicas[1], replicas[0], replicas[0]} {
		startedAt := time.Now()
		replica.child.stopWithSignal(syscall.SIGTERM, "")
		d.startMachines(replica)
		d.expectReplicatedWrite(fmt.Sprintf("reviews:%d", index), token)
		t.Logf("a write and a strict read ended %v after the SIGTERM to %s", time.Since(startedAt), replica.Name)
	}
}

// The former directory is kept, so that the new one has another inode and so another lock.
func TestWitnessRestartsInANewDirectoryWithoutAWait(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux identifies a lock")
	}
	d, replicas, token := startDeploymentWithReplicas(t, "", "us", "eu", "ap")
	d.killMachine(replicas[2])
	d.expectReplicatedWrite("reviews:0", token)
	replicas[1].child.stopWithSignal(syscall.SIGTERM, "")
	d.killMachine(replicas[0])
	directory := filepath.Join(replicas[0].directory, "data", replicas[0].Name)
	requireSuccess(t, os.Rename(directory, directory+"-former"))
	d.startMachines(replicas...)
	d.expectReplicatedWrite("reviews:1", token)
}

func (d *deployment) waitForStatusLine(pattern string) {
	d.t.Helper()
	expression := regexp.MustCompile(pattern)
	waitUntil(d.t, "lodestar status shows "+pattern, func() bool {
		status := startLodestar(d.t, "status", "--dir", d.directory)
		waitUntil(d.t, "lodestar status exits", status.hasExited)
		return expression.MatchString(status.stdout.String())
	})
}

func TestSpareReplacesADeadLogReplica(t *testing.T) {
	d, replicas, token := startDeploymentWithReplicas(t, "eu", "us", "eu", "ap")
	d.killMachine(replicas[0])
	d.waitForStatusLine(`log-3 .* spare, (follower|leader)`)
	d.expectReplicatedWrite("reviews:0", token)
	d.killMachine(replicas[1])
	d.startMachines(replicas[1])
	d.killMachine(replicas[2])
	d.expectReplicatedWrite("reviews:1", token)
	requireSuccess(t, os.RemoveAll(filepath.Join(replicas[0].directory, "data", replicas[0].Name)))
	d.startMachines(replicas[0], replicas[2])
	d.waitForStatusLine(`log-3 .* spare, learner`)
	d.expectReplicatedWrite("reviews:2", token)
}

func TestReplaceLogNeedsNoSpareThatDoesNotVote(t *testing.T) {
	d, replicas, token := startDeploymentWithReplicas(t, "eu", "us", "eu", "ap")
	d.killMachine(replicas[3])
	d.killMachine(replicas[2])
	requireSuccess(t, os.RemoveAll(filepath.Join(replicas[2].directory, "data", replicas[2].Name)))
	replicas[2].child = startLodestar(t, replicas[2].arguments...)
	d.run("replace-log", replicas[2].Name, "--reply-timeout", "20s")
	d.expectReplicatedWrite("reviews:0", token)
}

func TestReplaceLogRestoresEitherOfTwoLogReplicas(t *testing.T) {
	d, replicas, token := startDeploymentWithReplicas(t, "", "us", "eu")
	for index, replica := range replicas {
		d.killMachine(replica)
		requireSuccess(t, os.RemoveAll(filepath.Join(replica.directory, "data", replica.Name)))
		replica.child = startLodestar(t, replica.arguments...)
		d.run("replace-log", replica.Name, "--reply-timeout", "20s")
		d.expectReplicatedWrite(fmt.Sprintf("reviews:%d", index), token)
	}
}
