package changelog

import (
	"errors"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/knownissue"
)

// The restart follows a power loss. TestLogSurvivesCleanRestartsWhileOneReplicaIsDown has the clean one.
func TestLogSurvivesRestartWhileOneReplicaIsDown(t *testing.T) {
	c := startCluster(t, nil)
	c.publishRecords(10)
	c.killReplica(2)
	c.restartReplica(1, nil)
	c.origin.writeRecords(1)
	var symptom error
	if !c.RunUntil(30*time.Second, func() bool { return c.origin.committed == c.origin.written }) {
		symptom = errors.New("2 of 3 replicas run with intact disks, and committed nothing in 30 s")
	}
	knownissue.ExpectFailure(t, symptom)
}

// checkCommitWithout returns an error if a write is not committed while deadRank is down. It requires the commit once that has returned.
func (c *testCluster) checkCommitWithout(deadRank int) (symptom error) {
	c.t.Helper()
	c.origin.writeRecords(1)
	isCommitted := func() bool { return c.origin.committed == c.origin.written }
	if !c.RunUntil(30*time.Second, isCommitted) {
		symptom = errors.New("3 of 4 replicas run with intact disks, and committed nothing in 30 s")
	}
	c.startReplica(deadRank)
	c.waitUntil("the write is committed", 30*time.Second, isCommitted)
	return symptom
}

func TestLogResumesWhenOneOfTwoCrashedReplicasReturnsBesideASpare(t *testing.T) {
	for _, ranks := range [][2]int{{1, 2}, {2, 1}} {
		c := startClusterWithSpare(t, nil)
		c.killReplica(2)
		c.Run(time.Second)
		c.killReplica(1)
		c.Run(time.Second)
		c.startReplica(ranks[0])
		knownissue.ExpectFailure(t, c.checkCommitWithout(ranks[1]))
	}
}

func TestRegularReplicasElectALeaderWithoutTheSpareThatVoted(t *testing.T) {
	c := startClusterWithSpare(t, nil)
	c.replaceWithSpare(2)
	c.publishRecords(10)
	c.killReplica(spareRank)
	c.restartReplica(1, nil)
	c.startReplica(2)
	knownissue.ExpectFailure(t, c.checkCommitWithout(spareRank))
}
