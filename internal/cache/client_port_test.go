package cache

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestClientPortOpensOnceTheNodeCanServe(t *testing.T) {
	for _, hasLog := range []bool{true, false} {
		f := startFleetWithProduct(t, 2)
		if !hasLog {
			f.blockInput(backendAddress.HostPort)
		}
		node, startedAt := f.startNode("r1-0", vfs.NewMem()), f.world.GetElapsed()
		var delays []time.Duration
		node.options.OpenClientPort = func() {
			delays = append(delays, f.world.GetElapsed()-startedAt)
			if node.isStarted != hasLog || node.IsReady() {
				t.Errorf("isStarted = %v and IsReady = %v, expected %v and false", node.isStarted, node.IsReady(), hasLog)
			}
		}
		f.run(2 * maxAcceptDelay)
		if len(delays) != 1 || (delays[0] < maxAcceptDelay) != hasLog || node.IsReady() != hasLog {
			t.Errorf("hasLog = %v: the port opened after %v, expected once, and before %v only with a log", hasLog, delays, maxAcceptDelay)
		}
	}
}
