package simulated

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/knownissue"
)

// The second run follows a holder at its own address, so it does not wait for the first origin.
func TestRestartedSuccessorGrantsNoShareWhileItsPredecessorReads(t *testing.T) {
	first := startRaftHarness(t)
	reader := first.startClient().joinShares(0, 2)
	second := first.copyOrigin()
	first.cutFromLog()
	first.replicaProcesses[0].ResetConnectionsTo(first.getAddress())
	second.takeOver()
	second.crashOrigin()
	second.takeOver()
	holder := second.startClient().joinShares(1, 2)
	second.waitUntil(3*time.Second, "the successor granted shares", func() bool { return holder.countPermits() > 0 })
	var symptom error
	if reader.readKey("price:{1}").Kind != 0 {
		symptom = fmt.Errorf("the first origin answered a read after its successor had granted %d permits", holder.countPermits())
	}
	knownissue.ExpectFailure(t, symptom)
}
