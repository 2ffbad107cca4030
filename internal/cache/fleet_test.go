package cache

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/testsize"
)

const (
	testPartitionCount keyspace.PartitionCount = 4
	testDataDirectory                          = "data"
	priceKey                                   = "price:{1}"
	catalogKey                                 = "catalog:{1}"
)

var defaultWorkerCount = flag.Int("workers", 2, "worker count of the nodes, unless a test sets it; their store has room for 1 or 2")

var backendAddress = rpc.Address{Region: "r0", HostPort: "backend"}

// testFleet is real cache nodes around a mockBackend, on virtual time. Region rN
// has the nodes rN-0, which owns every partition, and rN-1, which owns none.
type testFleet struct {
	*testing.T
	memoryLimit int64
	workerCount int
	// editPlan, unless nil, changes the memory of the nodes that start.
	editPlan func(*MemoryPlan)
	// editOptions does the same for their options.
	editOptions  func(*Options)
	world        *rpctest.World
	backend      *mockBackend
	nodes        map[string]*testNode
	transferRate int64
	// otherLogs precede the backend in the log replicas of the nodes that start.
	otherLogs []rpc.Address
	// admission, unless zero, replaces the backend as the admission server of the nodes that start.
	admission rpc.Address
}

type testNode struct {
	*Node
	fleet   *testFleet
	process *rpctest.Process
	disk    vfs.FS
}

func startFleet(t *testing.T, regionCount int) *testFleet {
	t.Helper()
	return startFleetWithWorkers(t, regionCount, *defaultWorkerCount)
}

func startFleetWithWorkers(t *testing.T, regionCount, workerCount int) *testFleet {
	t.Helper()
	layout := &placement.Map{Epoch: 1, PartitionCount: testPartitionCount}
	for index := range regionCount {
		region := fmt.Sprintf("r%d", index)
		layout.Regions = append(layout.Regions, placement.Region{
			Name: region, Owners: repeatNode(placement.NodeIndex(2 * index)), Successors: repeatNode(placement.NoNode),
		})
		for _, name := range []string{region + "-0", region + "-1"} {
			layout.Nodes = append(layout.Nodes, placement.Node{Member: wire.Member{Name: name, Region: region, RPCAddr: name}, IsAlive: true})
		}
	}
	return startFleetWithLayout(t, layout, workerCount, 0)
}

func startFleetWithLayout(t *testing.T, layout *placement.Map, workerCount int, memoryLimit int64) *testFleet {
	t.Helper()
	f := &testFleet{T: t, world: rpctest.NewWorld(1), nodes: map[string]*testNode{}, transferRate: 64 << 20, workerCount: workerCount, memoryLimit: memoryLimit}
	process := f.world.Start(backendAddress)
	f.backend = &mockBackend{env: process, logID: 1, rows: map[string]keyspace.Record{}, placement: layout}
	process.Listen(f.backend)
	rpc.Repeat(process, 5*time.Millisecond, f.backend.flush)
	for _, node := range layout.Nodes {
		f.startNode(node.Name, vfs.NewMem())
	}
	f.run(time.Second)
	return f
}

func repeatNode(node placement.NodeIndex) []placement.NodeIndex {
	return slices.Repeat([]placement.NodeIndex{node}, int(testPartitionCount))
}

// startNode starts or restarts a node on disk.
func (f *testFleet) startNode(name string, disk vfs.FS) *testNode {
	member := f.backend.placement.Nodes[f.backend.placement.FindNode(name)].Member
	node := &testNode{fleet: f, disk: disk, process: f.world.Start(rpc.Address{Region: member.Region, HostPort: member.RPCAddr})}
	node.process.UsesGoroutines = testsize.IsRaceEnabled // In a full store, their timing decides which worker gets the last pages.
	plan, err := PlanMemory(max(f.memoryLimit, ExecutableBytes+27<<20))
	if err != nil {
		f.Fatal(err)
	}
	if f.editPlan != nil {
		f.editPlan(&plan)
	}
	node.process.Do(func() {
		options := Options{
			Member: member, PartitionCount: f.backend.placement.PartitionCount,
			Origins: []rpc.Address{backendAddress}, Logs: append(slices.Clone(f.otherLogs), backendAddress), Admissions: []rpc.Address{cmp.Or(f.admission, backendAddress)},
			Memory: plan, WorkerCount: f.workerCount, MinParallelRecords: 2, MaxStaleByFamily: map[string]time.Duration{"catalog": time.Minute}, RequestTimeout: time.Second, TransferRate: f.transferRate,
			FS: disk, DataDirectory: testDataDirectory, Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(),
			OnFatal: func(err error) { f.Fatal(err) },
		}
		if f.editOptions != nil {
			f.editOptions(&options)
		}
		node.Node, err = New(node.process, options)
	})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(node.Close)
	node.process.Listen(node.Node)
	f.nodes[name] = node
	return node
}

func (f *testFleet) run(duration time.Duration) { f.world.Run(duration) }

func (f *testFleet) waitUntil(timeout time.Duration, description string, condition func() bool) {
	f.Helper()
	if !f.world.RunUntil(timeout, condition) {
		f.Fatalf("not within %v: %s", timeout, description)
	}
}

// write commits the next version of key, whose value is "v" and that version.
func (f *testFleet) write(key string) {
	f.backend.commit(key, fmt.Appendf(nil, "v%d", f.backend.rows[key].Version+1))
}

// writeUnseen is write without a record that creates an entry.
func (f *testFleet) writeUnseen(key string) {
	wasPlain := f.backend.isPlain
	f.backend.isPlain = true
	defer func() { f.backend.isPlain = wasPlain }()
	f.write(key)
}

// assign gives every partition of region r0 this owner and successor.
func (f *testFleet) assign(owner, successor placement.NodeIndex) {
	next := *f.backend.placement
	next.Epoch++
	next.Regions = slices.Clone(next.Regions)
	next.Regions[0].Owners, next.Regions[0].Successors = repeatNode(owner), repeatNode(successor)
	f.backend.placement = &next
}

func (f *testFleet) expectOriginReads(expected int) {
	f.Helper()
	if f.backend.originReadCount != expected {
		f.Fatalf("origin reads = %d, expected %d", f.backend.originReadCount, expected)
	}
}

func (f *testFleet) expectCounter(counter prometheus.Counter, expected float64) {
	f.Helper()
	if value := testutil.ToFloat64(counter); value != expected {
		f.Fatalf("counter = %v, expected %v: %v", value, expected, counter.Desc())
	}
}

// call is an operation in progress or complete.
type call struct {
	frontend.Result
	fleet   *testFleet
	key     string
	latency time.Duration
}

// start runs request as a protocol server does: the hit path first, then Submit.
func (n *testNode) start(request frontend.Request) *call {
	c := &call{fleet: n.fleet, key: string(request.Key)}
	request.ReceivedAt = n.process.Now()
	if request.Operation == frontend.OperationRead && !request.IsStrict && request.Floor.LogID == 0 {
		var results [1]frontend.Result
		n.NewLocalReader().ReadLocal(request.ReceivedAt, [][]byte{request.Key}, results[:])
		if results[0].Status == frontend.StatusOK && results[0].Version >= request.MinVersion {
			c.Result = results[0]
			return c
		}
	}
	request.Done = func(result frontend.Result) {
		if c.Status != frontend.StatusPending {
			n.fleet.Fatalf("Done was called twice for %q", request.Key)
		}
		c.Result, c.latency = result, n.process.Now().Sub(request.ReceivedAt)
	}
	n.Submit(&request)
	return c
}

func (n *testNode) get(key string) *call {
	return n.start(frontend.Request{Key: []byte(key), AllowsStale: true})
}

// setPrice writes the next version of priceKey through the node.
func (n *testNode) setPrice() *call {
	value := fmt.Appendf(nil, "v%d", n.fleet.backend.rows[priceKey].Version+1)
	return n.start(frontend.Request{Operation: frontend.OperationSet, Key: []byte(priceKey), Value: value})
}

func (n *testNode) isWarm() bool {
	return n.IsReady() && n.warmer.recipient.CountTransfers() == 0 && n.partitions.countPartitions(coverage.StateVisible) == len(n.partitions.byID)
}

func (c *call) wait() *call {
	c.fleet.Helper()
	c.fleet.waitUntil(time.Second, "a reply", func() bool { return c.Status != frontend.StatusPending })
	return c
}

func (c *call) expectStatus(expected frontend.Status) *call {
	c.fleet.Helper()
	if c.wait().Status != expected {
		c.fleet.Fatalf("result = %+v, expected status %d", c.Result, expected)
	}
	return c
}

func (c *call) expectValue(version keyspace.Version, isStale bool) *call {
	c.fleet.Helper()
	c.expectStatus(frontend.StatusOK)
	if c.Version != version || c.IsStale != isStale || !c.Exists || !bytes.Equal(c.Value, fmt.Appendf(nil, "v%d", version)) {
		c.fleet.Fatalf("result = %+v with value %q, expected version %d and IsStale = %v", c.Result, c.Value, version, isStale)
	}
	return c
}

func (c *call) expectFresh(version keyspace.Version, source frontend.Source) *call {
	c.fleet.Helper()
	if c.expectValue(version, false).Source != source {
		c.fleet.Fatalf("source = %v, expected %v", c.Source, source)
	}
	return c
}

func (c *call) expectAbsent(version keyspace.Version) {
	c.fleet.Helper()
	if c.expectStatus(frontend.StatusOK); c.Exists || c.Version != version {
		c.fleet.Fatalf("result = %+v, expected absent at version %d", c.Result, version)
	}
}

// expectNotReplaced accepts a refusal, or the key's latest version.
func (c *call) expectNotReplaced() {
	c.fleet.Helper()
	if latest := c.fleet.backend.rows[c.key].Version; c.wait().Status == frontend.StatusOK && c.Version < latest {
		c.fleet.Fatalf("version = %d, expected %d or a refusal", c.Version, latest)
	}
}
