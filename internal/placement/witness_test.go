package placement

import (
	"testing"
	"time"
)

func TestCrashedHolderLosesItsLongLeaseOnlyOnceEveryWitnessKnows(t *testing.T) {
	stopNodes := func(f *testFleet, nodes ...*testNode) {
		for _, node := range nodes {
			node.isStopped = true
		}
		f.run(3 * time.Second)
	}
	for name, test := range map[string]struct {
		// prepare precedes the crash of node 0.
		prepare       func(f *testFleet)
		expectedToEnd bool
	}{
		"every witness is alive": {func(*testFleet) {}, true},
		"a witness died earlier": {func(f *testFleet) { stopNodes(f, f.nodes[1]) }, true},
		"the leader changed earlier": {func(f *testFleet) {
			f.changeLeader()
			f.run(time.Second)
		}, true},
		"a witness is lost with it":        {func(f *testFleet) { f.nodes[1].isStopped = true }, false},
		"it was the region's last node":    {func(f *testFleet) { stopNodes(f, f.nodes[1], f.nodes[2]) }, false},
		"a witness is of the last release": {func(f *testFleet) { f.nodes[1].reportsAliveEpoch = false }, false},
		"it is of the last release": {func(f *testFleet) {
			f.nodes[0].reportsAliveEpoch = false
			f.run(time.Second)
		}, false},
		"a witness that was lost with it has moved": {func(f *testFleet) {
			stopNodes(f, f.nodes[0], f.nodes[1])
			f.nodes[1].RPCAddr, f.nodes[1].isStopped = "moved:1", false
			f.run(time.Second)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 256, 1)
			f.addNodes("r0", 3)
			f.addNodes("r1", 1)
			for _, node := range f.nodes {
				node.RPCAddr, node.reportsAliveEpoch = node.Name, true
			}
			f.run(5 * time.Second)
			test.prepare(f)
			moved := f.nodes[0]
			stopNodes(f, moved)
			moved.RPCAddr, moved.isStopped = "moved:0", false
			f.run(NameLease + FormerHolderMargin)
			if f.current.FindHandover(moved.Member) == 0 {
				t.Fatal("the handover ended before the last confirmation could expire")
			}
			f.run(3 * time.Second)
			if hasEnded := f.current.FindHandover(moved.Member) == 0; hasEnded != test.expectedToEnd {
				t.Fatalf("hasEnded = %v, expected %v", hasEnded, test.expectedToEnd)
			}
		})
	}
}
