package simulated

import (
	"testing"
	"time"

	"example.com/lodestar/internal/verify/knownissue"
)

// The active replica still counts the client's connection, on which no packet arrives.
func TestOriginThatIsCutOffFromConnectedClientsHandsOver(t *testing.T) {
	t.Parallel()
	replicas := startReplicas(t, 64)
	startLink(replicas)
	replicas[0].world.Run(time.Second)
	knownissue.ExpectFailure(t, blockActiveReplica(replicas))
}
