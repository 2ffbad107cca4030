package gateway

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/router"
)

const (
	testLogID           keyspace.LogID = 7
	startHead           keyspace.Index = 100
	testDispatcherCount                = 3
	testKey                            = "price:{1}"
)

// fixture is a gateway on virtual time. It plays the router, the log and the origin.
type fixture struct {
	*testing.T
	world   *rpctest.World
	process *rpctest.Process
	backend *rpctest.Process
	// gateway is nil in the fixture of a sidecar.
	gateway *Gateway
	proxy   *proxy
	shedder flow.Shedder

	head keyspace.Offset
	// dispatcherIndex selects the dispatcher of the next reads.
	dispatcherIndex int
	// operations are those that the gateway has submitted, and the test has not yet answered.
	operations           []sentOperation
	peers                []native.Gateway
	announced            native.Gateway
	isAccused, mayAccuse bool
	accusedPeers         []wire.Member
	shedCount            int
	pathDelay            time.Duration
	nodeState            nodeState
	batchingMode         router.BatchingMode
	// stalledConnection, unless nil, refuses the writes that are pinned to it.
	stalledConnection *router.Connection
	// editWriteReply, unless nil, changes the origin's acknowledgements.
	editWriteReply func(*wire.WriteReply)
}

type nodeState int

const (
	nodesReady nodeState = iota
	nodesNotReady
	nodesUnreachable
)

type sentOperation struct {
	*router.Operation
	sentAt clock.Instant
}

func newFixture(t *testing.T, otherShards ...ShardAddresses) *fixture {
	f := &fixture{T: t, world: rpctest.NewWorld(1), head: keyspace.Offset{LogID: testLogID, Index: startHead}}
	backend := rpc.Address{Region: "r0", HostPort: "backend"}
	f.backend = f.world.Start(backend)
	f.backend.Listen(f)
	f.process = f.world.Start(rpc.Address{Region: "r0", HostPort: "gateway"})
	options := f.makeProxyOptions()
	options.MaxStaleByFamily = map[string]time.Duration{"catalog": testMaxStale}
	f.process.Do(func() {
		f.gateway = New(f.process, Options{
			Shards:       append([]ShardAddresses{{Origins: []rpc.Address{backend}, Logs: []rpc.Address{backend}}}, otherShards...),
			ProxyOptions: options, Router: f, Shedder: &f.shedder,
			IsAccused:   func() bool { return f.isAccused },
			ShedClients: func(_ float64, maxCount int) { f.shedCount += maxCount }, Logger: slog.New(slog.DiscardHandler),
		})
	})
	f.proxy = f.gateway.proxy
	return f
}

func (f *fixture) makeProxyOptions() ProxyOptions {
	return ProxyOptions{
		Member: wire.Member{Name: "gateway", Region: "r0", RESPAddr: "own"}, Memory: PlanMemory(1<<30, 1), RequestTimeout: time.Second,
		Dispatchers: slices.Repeat([]Dispatcher{f}, testDispatcherCount), SelectDispatcher: func() int { return f.dispatcherIndex },
	}
}

func startFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.world.Run(time.Second)
	return f
}

func (f *fixture) Submit(now clock.Instant, operations ...*router.Operation) {
	for _, operation := range operations {
		if operation.Connection != nil && operation.Connection == f.stalledConnection {
			operation.Handler.HandleOutcome(&router.Outcome{Result: frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalNoRoute}})
			continue
		}
		f.operations = append(f.operations, sentOperation{operation, now})
	}
}

func (f *fixture) Do(turn func(clock.Instant))                      { turn(f.GetNow()) }
func (f *fixture) SetPlacement(clock.Instant, *placement.Map)       {}
func (f *fixture) SetBatchingMode(batchingMode router.BatchingMode) { f.batchingMode = batchingMode }
func (f *fixture) GetPathDelay(clock.Instant) time.Duration         { return f.pathDelay }
func (f *fixture) Announce(own native.Gateway)                      { f.announced = own }
func (f *fixture) GetGateways() []native.Gateway                    { return f.peers }
func (f *fixture) GetNow() clock.Instant                            { return f.process.Now() }
func (f *fixture) IsReady(int) bool                                 { return f.nodeState == nodesReady }
func (f *fixture) ReachesMostNodes(int) bool                        { return f.nodeState != nodesUnreachable }
func (f *fixture) HandleClose(rpc.Conn, error)                      {}

// HandleMessage gives each write its index as its version.
func (f *fixture) HandleMessage(conn rpc.Conn, message wire.Message) {
	switch message := message.(type) {
	case *wire.HeadQuery:
		conn.Send(&wire.HeadReply{ID: message.ID, Head: f.head})
	case *wire.Write:
		f.head.Index++
		reply := &wire.WriteReply{ID: message.ID, Status: wire.WriteSequenced, Version: keyspace.Version(f.head.Index), WrittenAt: f.head}
		if f.editWriteReply != nil {
			f.editWriteReply(reply)
		}
		conn.Send(reply)
	}
}

// submit returns a result that is pending until request completes. A plain read tries the hit path first.
func (f *fixture) submit(request frontend.Request) *frontend.Result {
	results := make([]frontend.Result, 1)
	if request.Key == nil {
		request.Key = []byte(testKey)
	}
	request.ReceivedAt, request.Done = f.GetNow(), func(result frontend.Result) { results[0] = result }
	if request.Operation == frontend.OperationRead && !request.IsStrict && request.MinVersion == 0 && request.Floor.LogID == 0 {
		f.proxy.NewLocalReader().ReadLocal(request.ReceivedAt, [][]byte{request.Key}, results)
	}
	if results[0].Status == frontend.StatusPending {
		f.proxy.Submit(&request)
	}
	return &results[0]
}

func (f *fixture) read() *frontend.Result { return f.submit(frontend.Request{}) }

func (f *fixture) write(key string) *frontend.Result {
	result := f.submit(frontend.Request{Operation: frontend.OperationSet, Key: []byte(key), Value: []byte("written")})
	f.world.RunUntil(time.Second, func() bool { return result.Status != frontend.StatusPending })
	return result
}

// makeAnswer returns the answer of a node that has applied the log through index, where the key was written.
func makeAnswer(index keyspace.Index, age time.Duration) frontend.Result {
	return frontend.Result{
		Status: frontend.StatusOK, Exists: true, Version: keyspace.Version(index),
		Evidence: frontend.Evidence{LogID: testLogID, WrittenAt: index, AsOf: index, Age: age},
	}
}

// answerOperation answers the oldest operation.
func (f *fixture) answerOperation(result frontend.Result) {
	f.Helper()
	if len(f.operations) == 0 {
		f.Fatal("no operation is pending")
	}
	sent := f.operations[0]
	f.operations = f.operations[1:]
	sent.Handler.HandleOutcome(&router.Outcome{Result: result, Node: &wire.Member{Region: "r0"}, SentAt: sent.sentAt, ReceivedAt: f.GetNow()})
}

// startHotFill leaves one operation pending, whose answer the gateway may keep.
func (f *fixture) startHotFill() {
	for range nearcache.ProxyHotReadCount {
		f.read()
	}
}

func (f *fixture) expectStatus(result *frontend.Result, expected frontend.Status) {
	f.Helper()
	if result.Status != expected {
		f.Fatalf("result = %+v, expected status %d", *result, expected)
	}
}

func (f *fixture) JudgePeers(_, hasCapacity bool) []wire.Member {
	f.mayAccuse = hasCapacity
	return f.accusedPeers
}
