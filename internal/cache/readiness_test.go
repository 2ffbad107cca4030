package cache

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/keyspace"
)

func TestClientPortOpensBeforeTheNodeIsListed(t *testing.T) {
	for _, hasLog := range []bool{true, false} {
		f := startFleetWithProduct(t, 2)
		if !hasLog {
			f.blockInput(backendAddress.HostPort)
		}
		node, startedAt := f.startNode("r1-0", vfs.NewMem()), f.world.GetElapsed()
		var delays []time.Duration
		node.options.OpenClientPort = func() {
			delays = append(delays, f.world.GetElapsed()-startedAt)
			// A replica sends its map in reply to the first heartbeat.
			if node.GetPlacement() != nil || node.IsReady() {
				t.Errorf("the map is %v and IsReady = %v, expected nil and false", node.GetPlacement(), node.IsReady())
			}
		}
		f.run(2 * maxAcceptDelay)
		if len(delays) != 1 || (delays[0] < maxAcceptDelay) != hasLog || node.IsReady() != hasLog {
			t.Errorf("hasLog = %v: the port opened after %v, expected once, and before %v only with a log", hasLog, delays, maxAcceptDelay)
		}
	}
}

func TestNodeKeepsServingStaleWhileItsDatabaseIsSilent(t *testing.T) {
	f := startFleet(t, 1)
	f.backend.logID = keyspace.NewLogID(2, true)
	node := f.startNode("r0-0", vfs.NewMem())
	f.waitUntil(time.Second, "readiness", node.IsReady)
	f.backend.withoutHeads = []string{"r0-0"}
	f.run(20 * time.Second)
	if !errors.Is(node.CheckReady(), errNoProgress) || node.CheckServing() != nil {
		t.Errorf("CheckReady = %v and CheckServing = %v, expected %v and nil", node.CheckReady(), node.CheckServing(), errNoProgress)
	}
	f.run(node.options.MaxStaleByFamily["catalog"])
	if node.CheckServing() == nil {
		t.Error("CheckServing = nil past max_stale, expected an error")
	}
}
