package simulated

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/network/rpc"
)

// The only other store is lost, so the standby can copy no rows. It first reaches a log replica that has trimmed its next commit.
func TestStandbyFollowsALogReplicaThatItReachesAfterAGap(t *testing.T) {
	first, restartReplica := newRaftHarness(t)
	standby := addStandbys(first)[1]
	first.startOrigin()
	standby.startOrigin()
	first.waitUntilAvailable()
	standby.waitUntilAvailable()
	standby.stopOrigin()
	value := bytes.Repeat([]byte{7}, 1<<20)
	writer := first.startClient()
	writer.writeKey("price:{1}", value)
	version := writer.writeKey("price:{1}", value).Version
	first.stopOrigin()
	first.logRetentionBytes = 64 << 10
	restartReplica(1, 0)
	first.world.Run(3 * time.Second)

	first.world.IsBlocked = func(from, to rpc.Address) bool { return to == standby.getAddress() && from != first.options.Logs[1] }
	standby.startOrigin()
	standby.waitUntil(5*time.Second, "the standby found the gap", func() bool { return strings.Contains(standby.origin.CheckAvailable().Error(), "must copy") })
	first.healNetwork()
	standby.waitUntilActive(5 * time.Second)
	standby.awaitPermits().expectValue("price:{1}", value, version)
}
