package placement

import (
	"testing"
	"time"
)

func TestSecondProcessWaitsForTheName(t *testing.T) {
	for _, region := range []string{"r0", "r1"} {
		f := startTestFleet(t, 4)
		first, epoch := f.nodes[1], f.current.Epoch
		second := f.addNodes(region, 1)
		second.Name, second.RPCAddr = first.Name, "127.0.0.1:1"
		f.run(5 * time.Second)
		f.changeLeader()
		if f.run(5 * time.Second); f.current.Epoch != epoch {
			t.Fatalf("epoch = %d with a second process in %s, expected %d", f.current.Epoch, region, epoch)
		}
		first.isStopped = true
		f.run(5 * time.Second)
		if actual := f.current.Nodes[f.current.FindNode(first.Name)]; actual != (Node{Member: second.Member, IsAlive: true}) {
			t.Fatalf("node = %+v after the first process died, expected it alive as %+v", actual, second.Member)
		}
	}
}
