package changelog

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/knownissue"
)

func TestHeadsContinueWithTwoStalledDisks(t *testing.T) {
	c := startCluster(t, nil)
	c.Run(3 * time.Second)
	consumer := c.startConsumer(1).startFollowing()
	c.setDiskLatency(0, 5*time.Second)
	c.setDiskLatency(2, 5*time.Second)
	c.origin.startLoad(1)
	c.Run(20 * time.Second)
	var symptom error
	if age := consumer.getMaxProofAge(); age > 2*time.Second {
		symptom = fmt.Errorf("proof age = %v, expected at most 2s", age)
	}
	knownissue.ExpectFailure(t, symptom)
}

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
