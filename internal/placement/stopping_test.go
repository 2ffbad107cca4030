package placement

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
)

func TestStoppingNodeIsDeadAtOnceAndKeepsItsPartitions(t *testing.T) {
	f := startTestFleet(t, 4)
	node := f.nodes[0]
	node.isStopped = true
	f.controller.HandleHeartbeat(f.now, &wire.Heartbeat{Member: node.Member, IsStopping: true})
	f.controller.HandleHeartbeat(f.now, &wire.Heartbeat{Member: wire.Member{Name: "unlisted", Region: "r0"}, IsStopping: true})
	if f.run(250 * time.Millisecond); f.isAlive(node) || len(f.current.Nodes) != 4 {
		t.Fatalf("nodes = %+v, expected the four with the first one dead", f.current.Nodes)
	}
	node.isStopped = false
	if f.run(time.Second); !f.isAlive(node) {
		t.Fatal("the restarted node is not alive")
	}
	f.checkMoveCount(0)
}
