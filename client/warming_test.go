package client

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/frontend"
)

func TestWarmingNodeIsNoSubstitute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := startFleet(t, 2, 2)
		key := fleet.putKey("price", fleet.nodes[0], "1")
		client := fleet.connectClient(Options{})
		fleet.nodes[0].crash()
		time.Sleep(settleTime)
		requireAnswerFrom(t, client, key, "r0-1")
		fleet.nodes[1].SetWarmingPartitions(frontend.NewPartitionSet(0))
		time.Sleep(settleTime)
		requireAnswerFrom(t, client, key, fleet.getOwnerName("r1", key))
	})
}
