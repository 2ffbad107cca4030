package placement

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
)

func stopNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.isStopped = true
	}
}

func (f *testFleet) checkNodeCount(expected int) {
	f.tb.Helper()
	if len(f.current.Nodes) != expected {
		f.tb.Fatalf("nodes = %v, expected %d", f.current.Nodes, expected)
	}
}

func TestRegionUnderNewNamesTakesOverWithoutGrace(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second, 4 * time.Second, 3 * testGrace} {
		for _, interval := range []time.Duration{0, time.Second} {
			t.Run(fmt.Sprintf("after %v, every %v", delay, interval), func(t *testing.T) {
				f := startTestFleet(t, 4)
				stopNodes(f.nodes...)
				f.run(delay)
				for range 4 {
					f.addNodes("r0", 1)
					f.run(interval)
				}
				f.run(heartbeatTimeout + time.Second)
				f.checkNodeCount(4)
				f.run(2 * time.Second)
				f.checkBalance("r0")
			})
		}
	}
}

func TestNodesAddedBeforeFailureTakeOverAfterGrace(t *testing.T) {
	for _, overlap := range []time.Duration{time.Second, time.Minute} {
		f := startTestFleet(t, 2)
		f.addNodes("r0", 2)
		f.run(overlap)
		stopNodes(f.nodes[:2]...)
		if overlap < testGrace {
			f.changeLeader()
		}
		f.run(testGrace / 2)
		if len(f.listOwned(f.nodes[0])) == 0 {
			t.Fatalf("after an overlap of %v, a dead node owns nothing within the grace", overlap)
		}
		f.run(testGrace)
		f.checkBalance("r0")
	}
}

func TestEarlierGrowthDoesNotOffsetMassFailure(t *testing.T) {
	f := startTestFleet(t, 2)
	f.addNodes("r0", 2)
	f.run(replacementWindow)
	stopNodes(f.nodes[:2]...)
	f.moveCount = 0
	f.run(3 * testGrace)
	if f.moveCount != 0 {
		t.Fatalf("moveCount = %d, expected 0", f.moveCount)
	}
}

func TestDeadNodeStaysListedUntilRemoved(t *testing.T) {
	f := startTestFleet(t, 4)
	dead, alive := f.nodes[0], f.nodes[1]
	stopNodes(dead)
	f.run(2 * testGrace)
	f.changeLeader()
	f.run(2 * testGrace)
	f.checkBalance("r0")
	if err := f.controller.RemoveNodes([]string{dead.Name, alive.Name}); err == nil {
		t.Fatal("RemoveNodes accepted a live node")
	}
	f.run(time.Second)
	f.checkNodeCount(4)
	if err := f.controller.RemoveNodes([]string{dead.Name}); err != nil {
		t.Fatal(err)
	}
	f.run(time.Second)
	f.checkNodeCount(3)
	if f.current.FindHandover(wire.Member{Name: dead.Name, RPCAddr: "other"}) == 0 {
		t.Fatal("the removed node is not a former holder of its name")
	}
}

func TestRemovalEndsMassFailureAndRegion(t *testing.T) {
	f := startTestFleet(t, 2)
	f.addNodes("r1", 2)
	f.run(time.Second)
	stopNodes(f.nodes[1:]...)
	f.run(2 * time.Second)
	if err := f.controller.RemoveNodes([]string{f.nodes[1].Name, f.nodes[2].Name, f.nodes[3].Name}); err != nil {
		t.Fatal(err)
	}
	f.run(time.Second)
	f.checkBalance("r0")
	if len(f.current.Regions) != 1 {
		t.Fatalf("region count = %d, expected 1", len(f.current.Regions))
	}
}

func TestOnlyLaterHolderOfSameLockSkipsHandover(t *testing.T) {
	type lock = wire.DirectoryLock
	for name, test := range map[string]struct {
		earlier          []lock
		next             lock
		expectedHandover bool
	}{
		"same lock":                  {[]lock{{ID: 7, AcquiredAt: 1}}, lock{ID: 7, AcquiredAt: 2}, false},
		"other lock":                 {[]lock{{ID: 7, AcquiredAt: 1}}, lock{ID: 8, AcquiredAt: 2}, true},
		"no lock":                    {[]lock{{}}, lock{AcquiredAt: 2}, true},
		"delayed heartbeats":         {[]lock{{ID: 7, AcquiredAt: 3}, {ID: 7, AcquiredAt: 1}}, lock{ID: 7, AcquiredAt: 2}, true},
		"two locks at first address": {[]lock{{ID: 8, AcquiredAt: 2}, {ID: 7, AcquiredAt: 1}}, lock{ID: 7, AcquiredAt: 3}, true},
	} {
		f := newTestFleet(t, 16, 1)
		node := f.addNodes("r0", 1)
		for _, node.lock = range test.earlier {
			f.run(2 * time.Second)
		}
		node.RPCAddr, node.lock = "moved", test.next
		f.run(time.Second)
		if hasMoved := f.current.Nodes[0].Member == node.Member; hasMoved == test.expectedHandover {
			t.Errorf("%s: hasMoved = %t within the heartbeat timeout", name, hasMoved)
		}
		f.run(2 * time.Second)
		if hasHandover := f.current.FindHandover(node.Member) != 0; hasHandover != test.expectedHandover {
			t.Errorf("%s: hasHandover = %t", name, hasHandover)
		}
	}
}

func TestNodesAddedUnderAnEarlierLeaderOffsetMassFailure(t *testing.T) {
	for growthAge, expectedToMove := range map[time.Duration]bool{time.Minute: true, replacementWindow + time.Second: false} {
		f := startTestFleet(t, 2)
		f.addNodes("r0", 2)
		f.run(growthAge)
		f.checkBalance("r0")
		f.changeLeader()
		f.run(2 * time.Second)
		stopNodes(f.nodes[:2]...)
		f.run(2 * testGrace)
		if hasMoved := len(f.listOwned(f.nodes[0])) == 0; hasMoved != expectedToMove {
			t.Errorf("hasMoved = %t %v after the growth, expected %t", hasMoved, growthAge, expectedToMove)
		}
	}
}

func TestNodeLeavesBesideADeadNode(t *testing.T) {
	for _, nodeCount := range []int{4, 6, 9} {
		f := startTestFleet(t, nodeCount)
		dead, leaving := f.nodes[0], f.nodes[1]
		expectedCount := len(f.listOwned(dead))
		stopNodes(dead)
		f.run(2 * time.Second)
		leaving.isLeaving = true
		f.run(testGrace / 2)
		if leavingCount, deadCount := len(f.listOwned(leaving)), len(f.listOwned(dead)); leavingCount != 0 || deadCount != expectedCount {
			t.Errorf("of %d nodes, the leaving one owns %d partitions and the dead one %d, expected 0 and %d", nodeCount, leavingCount, deadCount, expectedCount)
		}
	}
}

func TestReplacementSurvivesAChangeOfLeader(t *testing.T) {
	f := startTestFleet(t, 2)
	stopNodes(f.nodes[1])
	f.addNodes("r0", 1)
	f.run(900 * time.Millisecond)
	f.changeLeader()
	f.run(heartbeatTimeout + time.Second)
	f.checkNodeCount(2)
}
