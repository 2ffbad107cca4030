package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	testTickInterval = 50 * time.Millisecond
	testGrace        = 10 * time.Second
	testMaxStale     = 10 * time.Minute
)

type testNode struct {
	wire.Member
	isStopped, isLeaving, isCold bool
	reportsAliveEpoch            bool
	lock                         wire.DirectoryLock
}

// testFleet drives a controller with nodes that warm within one heartbeat.
type testFleet struct {
	tb         testing.TB
	options    ControllerOptions
	controller *Controller
	now        clock.Instant
	nodes      []*testNode
	current    *Map
	// moveCount counts the changes of owner.
	moveCount int
}

func newTestFleet(tb testing.TB, partitionCount keyspace.PartitionCount, initialNodes int) *testFleet {
	f := &testFleet{tb: tb, options: ControllerOptions{PartitionCount: partitionCount, InitialNodes: initialNodes, FailureGrace: testGrace, MaxStale: testMaxStale}}
	f.changeLeader()
	return f
}

func startTestFleet(tb testing.TB, nodeCount int) *testFleet {
	f := newTestFleet(tb, 256, nodeCount)
	f.addNodes("r0", nodeCount)
	f.run(2 * time.Second)
	return f
}

func (f *testFleet) changeLeader() { f.controller = NewController(f.options, f.current, f.now) }

func (f *testFleet) addNodes(region string, count int) *testNode {
	for range count {
		f.nodes = append(f.nodes, &testNode{Member: wire.Member{Name: fmt.Sprintf("node-%d", len(f.nodes)), Region: region}})
	}
	return f.nodes[len(f.nodes)-1]
}

func (f *testFleet) run(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(testTickInterval) {
		if time.Duration(f.now)%(250*time.Millisecond) == 0 {
			f.sendHeartbeats()
		}
		if f.current != nil {
			f.controller.HandleCommit(f.now, f.current.Epoch)
		}
		if next := f.controller.Tick(f.now); next != nil {
			f.commitMap(next)
		}
	}
}

func (f *testFleet) sendHeartbeats() {
	for _, node := range f.nodes {
		heartbeat := &wire.Heartbeat{Member: node.Member, IsLeaving: node.isLeaving, Lock: node.lock}
		if node.reportsAliveEpoch && f.current != nil && f.current.IsAlive(node.Member) {
			heartbeat.AliveEpoch = f.current.Epoch
		}
		if !node.isCold {
			heartbeat.WarmPartitions = f.listIncoming(node)
		}
		if !node.isStopped {
			f.controller.HandleHeartbeat(f.now, heartbeat)
		}
	}
}

func (f *testFleet) commitMap(next *Map) {
	decoded := new(Map)
	if err := wire.Decode(wire.Append(nil, next), decoded); err != nil {
		f.tb.Fatalf("map %d does not decode: %v", next.Epoch, err)
	}
	if f.current != nil {
		if next.Epoch != f.current.Epoch+1 {
			f.tb.Fatalf("epoch = %d, expected %d", next.Epoch, f.current.Epoch+1)
		}
		for _, previous := range f.current.Regions {
			region := next.FindRegion(previous.Name)
			for partition, owner := range previous.Owners {
				if region != nil && owner != NoNode && f.current.Nodes[owner].Name != next.Nodes[region.Owners[partition]].Name {
					f.moveCount++
				}
			}
		}
	}
	f.current = decoded
}

func (f *testFleet) listOwned(node *testNode) []keyspace.Partition {
	return f.listPartitions(node, func(region *Region) []NodeIndex { return region.Owners })
}

func (f *testFleet) listIncoming(node *testNode) []keyspace.Partition {
	return f.listPartitions(node, func(region *Region) []NodeIndex { return region.Successors })
}

func (f *testFleet) listPartitions(node *testNode, getAssignment func(*Region) []NodeIndex) (partitions []keyspace.Partition) {
	if f.current == nil {
		return nil
	}
	region, index := f.current.FindRegion(node.Region), f.current.FindNode(node.Name)
	if region == nil || index == NoNode {
		return nil
	}
	for partition, assigned := range getAssignment(region) {
		if assigned == index {
			partitions = append(partitions, keyspace.Partition(partition))
		}
	}
	return partitions
}

// checkBalance checks that the running nodes of region own all partitions,
// equally to within one, and that no move is in progress.
func (f *testFleet) checkBalance(region string) {
	f.tb.Helper()
	var counts []int
	total := 0
	for _, node := range f.nodes {
		if node.Region == region && !node.isStopped && !node.isLeaving {
			counts = append(counts, len(f.listOwned(node)))
			total += counts[len(counts)-1]
		}
		if incoming := f.listIncoming(node); len(incoming) > 0 {
			f.tb.Fatalf("%s is the successor for %v, expected no move", node.Name, incoming)
		}
	}
	if total != int(f.options.PartitionCount) || slices.Max(counts)-slices.Min(counts) > 1 {
		f.tb.Fatalf("partition counts = %v, expected %d in all and a difference of at most 1", counts, f.options.PartitionCount)
	}
}

func (f *testFleet) checkMoveCount(expected int) {
	f.tb.Helper()
	if f.moveCount != expected {
		f.tb.Fatalf("moveCount = %d, expected %d", f.moveCount, expected)
	}
}

func (f *testFleet) isAlive(node *testNode) bool {
	return f.current.Nodes[f.current.FindNode(node.Name)].IsAlive
}

func TestFirstAssignment(t *testing.T) {
	for _, test := range []struct {
		initialNodes  int
		expectedDelay time.Duration
	}{{3, 0}, {0, joinTimeout}, {4, missingNodeTimeout}} {
		f := newTestFleet(t, 256, test.initialNodes)
		f.addNodes("r0", 2)
		f.run(time.Second)
		f.addNodes("r0", 1)
		f.run(test.expectedDelay)
		if f.current != nil {
			t.Fatalf("InitialNodes %d: a map exists before %v", test.initialNodes, test.expectedDelay)
		}
		f.run(testTickInterval)
		f.checkBalance("r0")
	}
}

func TestRegionsAreShuffledDifferently(t *testing.T) {
	f := newTestFleet(t, 4096, 100)
	f.addNodes("r0", 100)
	f.addNodes("r1", 100)
	f.run(testTickInterval)
	for _, node := range f.nodes[:100] {
		donors := map[NodeIndex]bool{}
		for _, partition := range f.listOwned(node) {
			donors[f.current.FindRegion("r1").Owners[partition]] = true
		}
		if len(donors) < 25 {
			t.Fatalf("%s has %d donors for its 41 partitions, expected at least 25", node.Name, len(donors))
		}
	}
}

func TestJoinOrderDoesNotAffectMap(t *testing.T) {
	expected := startTestFleet(t, 5)
	f := newTestFleet(t, 256, 5)
	f.addNodes("r0", 5)
	slices.Reverse(f.nodes)
	f.run(2 * time.Second)
	if !reflect.DeepEqual(f.current, expected.current) {
		t.Fatalf("map = %v, expected %v", f.current, expected.current)
	}
}

func TestRestartKeepsPartitionsAndUpdatesAddress(t *testing.T) {
	f := startTestFleet(t, 4)
	node := f.nodes[1]
	node.isStopped = true
	if f.run(time.Second); !f.isAlive(node) {
		t.Fatal("node is dead after 1 s without heartbeats")
	}
	if f.run(time.Second); f.isAlive(node) {
		t.Fatal("node is alive after 2 s without heartbeats")
	}
	f.run(testGrace - time.Second)
	node.isStopped, node.RPCAddr = false, "127.0.0.1:1"
	f.run(time.Minute)
	if actual := f.current.Nodes[f.current.FindNode(node.Name)]; actual != (Node{Member: node.Member, IsAlive: true}) {
		t.Fatalf("node = %+v, expected it alive as %+v", actual, node.Member)
	}
	f.checkMoveCount(0)
}

func TestDeadNodeIsReplacedAfterGrace(t *testing.T) {
	f := startTestFleet(t, 4)
	f.nodes[1].isStopped = true
	f.run(testGrace + 2*time.Second)
	f.checkBalance("r0")
	f.checkMoveCount(64)
	if len(f.current.Nodes) != 4 || f.current.Nodes[1].IsAlive {
		t.Fatalf("nodes = %v, expected 4 of which the second is dead", f.current.Nodes)
	}
}

func TestMassFailureDoesNotReshuffle(t *testing.T) {
	f := startTestFleet(t, 8)
	for _, node := range f.nodes[:3] {
		node.isStopped = true
	}
	f.run(10 * testGrace)
	for _, node := range f.nodes[:3] {
		node.isStopped = false
		f.run(testGrace / 4)
	}
	f.checkBalance("r0")
	f.checkMoveCount(0)
}

func TestNewNamesReplaceFailedRegion(t *testing.T) {
	f := startTestFleet(t, 4)
	for _, node := range f.nodes {
		node.isStopped = true
	}
	f.run(2 * time.Second)
	f.addNodes("r0", 4)
	f.run(3 * testGrace)
	f.checkBalance("r0")
	f.checkMoveCount(256)
}

func TestLeaderChangeAndPauseProduceNoMap(t *testing.T) {
	f := startTestFleet(t, 4)
	expectedEpoch := f.current.Epoch
	for _, interrupt := range []func(){f.changeLeader, func() { f.now = f.now.Add(time.Minute) }} {
		f.now = f.now.Add(testTickInterval) // the next tick precedes the next heartbeats
		interrupt()
		f.run(5 * time.Second)
	}
	if f.current.Epoch != expectedEpoch {
		t.Fatalf("epoch = %d, expected %d", f.current.Epoch, expectedEpoch)
	}
}

func TestJoiningNodeWarmsBeforeOwning(t *testing.T) {
	f := startTestFleet(t, 4)
	node := f.addNodes("r0", 1)
	node.isCold = true
	f.run(time.Minute)
	if incomingCount := len(f.listIncoming(node)); incomingCount != minMoveLimit {
		t.Fatalf("incomingCount = %d, expected %d", incomingCount, minMoveLimit)
	}
	f.checkMoveCount(0)
	node.isCold = false
	f.run(5 * time.Second)
	f.checkBalance("r0")
	f.checkMoveCount(256 / 5)
}

func TestDeadSuccessorIsCancelled(t *testing.T) {
	f := startTestFleet(t, 4)
	node := f.addNodes("r0", 1)
	node.isCold = true
	f.run(time.Second)
	node.isStopped = true
	f.run(2 * time.Second)
	f.checkBalance("r0")
	f.checkMoveCount(0)
	if f.current.Nodes[f.current.FindNode(node.Name)].IsAlive {
		t.Fatal("the dead successor is listed as alive")
	}
}

func TestLeavingNodeIsDrainedAcrossLeaderChange(t *testing.T) {
	f := startTestFleet(t, 4)
	node := f.nodes[2]
	node.isLeaving = true
	f.run(250 * time.Millisecond)
	f.checkMoveCount(0)
	f.changeLeader()
	f.run(5 * time.Second)
	f.checkBalance("r0")
	f.checkMoveCount(64)
	node.isStopped = true
	if f.run(2 * time.Second); f.current.FindNode(node.Name) != NoNode {
		t.Fatal("the node that left is still in the map")
	}
}

func TestNodeChangesRegion(t *testing.T) {
	f := startTestFleet(t, 4)
	f.addNodes("r1", 4)
	f.run(time.Second)
	f.nodes[0].Region = "r1"
	f.run(5 * time.Second)
	f.checkBalance("r0")
	f.checkBalance("r1")
}

func TestInvalidWarmPartitionsAreIgnored(t *testing.T) {
	f := startTestFleet(t, 4)
	partitions := append(f.listOwned(f.nodes[1]), 256, 65535)
	f.controller.HandleHeartbeat(f.now, &wire.Heartbeat{Member: f.nodes[0].Member, WarmPartitions: partitions})
	f.run(time.Second)
	f.checkMoveCount(0)
}

func TestRandomMembershipConverges(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			f := startTestFleet(t, 3+random.IntN(6))
			for range 40 {
				switch node := f.nodes[1+random.IntN(len(f.nodes)-1)]; random.IntN(5) {
				case 0:
					node.isStopped = !node.isStopped
				case 1:
					node.isLeaving = !node.isLeaving
				case 2:
					node.isCold = !node.isCold
				case 3:
					f.addNodes("r0", 1)
				default:
					f.changeLeader()
				}
				f.run(time.Duration(random.IntN(60)) * testTickInterval)
			}
			for _, node := range f.nodes {
				node.isStopped, node.isCold = false, false
			}
			f.run(20 * time.Second)
			f.checkBalance("r0")
		})
	}
}

func startLargeFleet(b *testing.B) *testFleet {
	f := newTestFleet(b, 4096, 333)
	for _, region := range []string{"r0", "r1", "r2"} {
		f.addNodes(region, 333)
	}
	f.run(2 * time.Second)
	return f
}

// BenchmarkSteadySecond measures one second of heartbeats and ticks at 999 nodes.
func BenchmarkSteadySecond(b *testing.B) {
	f := startLargeFleet(b)
	for _, node := range f.nodes {
		node.isCold = true // skips the harness's scan of the map
	}
	for b.Loop() {
		f.run(time.Second)
	}
}

// BenchmarkRebalance measures planning all regions and building a map at 999 nodes.
func BenchmarkRebalance(b *testing.B) {
	f := startLargeFleet(b)
	for _, region := range f.controller.regions {
		for _, m := range region.members[:100] {
			m.isLeaving = true
		}
	}
	for b.Loop() {
		for _, region := range f.controller.regions {
			clear(region.successors)
			region.rebalance()
		}
		f.controller.buildMap()
	}
	b.ReportMetric(float64(len(wire.Append(nil, f.current))), "map-bytes")
}
