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
