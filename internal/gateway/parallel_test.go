package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/redis/go-redis/v9"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/router"
	"example.com/lodestar/internal/verify/testsize"
)

// laggingFleet plays the log, the origin, and nodes that are often as far behind as a read's floor allows.
// A version is the index of its record, and its value is what the client wrote.
type laggingFleet struct {
	mutex    sync.Mutex
	head     keyspace.Index
	versions map[string][]keyspace.Index
	values   map[keyspace.Index]string
}

func (f *laggingFleet) HandleClose(rpc.Conn, error) {}

func (f *laggingFleet) HandleMessage(conn rpc.Conn, message wire.Message) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch message := message.(type) {
	case *wire.HeadQuery:
		conn.Send(&wire.HeadReply{ID: message.ID, Head: keyspace.Offset{LogID: testLogID, Index: f.head}})
	case *wire.Write:
		f.applyWrite(message.Key, message.Value)
		// An invalidation removes the gateway's copy, so that reads reach the nodes.
		conn.Send(&wire.WriteReply{
			ID: message.ID, Status: wire.WriteSequenced, Version: keyspace.Version(f.head),
			WrittenAt: keyspace.Offset{LogID: testLogID, Index: f.head}, IsInvalidation: rand.IntN(4) > 0,
		})
	}
}

func (f *laggingFleet) applyWrite(key, value []byte) {
	f.head++
	f.versions[string(key)], f.values[f.head] = append(f.versions[string(key)], f.head), string(value)
}

// answerRequest also gets the writes that the gateway relays until it has connected to the origin.
func (f *laggingFleet) answerRequest(request *frontend.Request) (frontend.Result, bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	asOf := [...]keyspace.Index{request.Floor.Index, f.head}[rand.IntN(2)]
	if request.Operation == frontend.OperationSet {
		f.applyWrite(request.Key, request.Value)
		evidence := frontend.Evidence{LogID: testLogID, AsOf: f.head, WrittenAt: f.head}
		return frontend.Result{Status: frontend.StatusOK, Version: keyspace.Version(f.head), Evidence: evidence}, true
	}
	result := frontend.Result{Status: frontend.StatusOK, Evidence: frontend.Evidence{LogID: testLogID, AsOf: asOf}}
	versions := f.versions[string(request.Key)]
	if count, _ := slices.BinarySearch(versions, asOf+1); count > 0 {
		version := versions[count-1]
		result.Exists, result.Version, result.Value, result.Evidence.WrittenAt = true, keyspace.Version(version), []byte(f.values[version]), version
	}
	return result, true
}

func (f *laggingFleet) getValue(version int64) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.values[keyspace.Index(version)]
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// serveNode returns the address of a RESP and native server of node.
func serveNode(t *testing.T, node frontend.Node) string {
	listener, bufferLimit, logger := listenOnLoopback(t), frontend.NewBufferLimit(64<<20), slog.New(slog.DiscardHandler)
	server := resp.NewServer(resp.Options{
		Node: node, BufferLimit: bufferLimit, Logger: logger, Registerer: prometheus.NewRegistry(), AdoptNative: native.NewServer(node, bufferLimit, logger).Adopt,
	})
	var running sync.WaitGroup
	running.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(running.Wait)
	return listener.Addr().String()
}

// startParallelGateway returns the address of a gateway on real sockets. Its RESP loops
// either run their own dispatchers, or each of their Submit calls takes a random one.
func startParallelGateway(t *testing.T, fleet *laggingFleet, ownsDispatchers bool) string {
	const dispatcherCount = 6
	member := wire.Member{Name: "node", Region: "r0"}
	node := frontendtest.NewNode(member)
	node.SetInterceptor(fleet.answerRequest)
	member.RESPAddr = serveNode(t, node)
	startLoop := func() *rpc.Loop {
		loop := rpc.NewLoop(func(ctx context.Context, _, hostPort string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", hostPort)
		}, slog.New(slog.DiscardHandler))
		t.Cleanup(loop.Close)
		return loop
	}
	backendLoop, loop := startLoop(), startLoop()
	listener := listenOnLoopback(t)
	go func() { _ = backendLoop.Serve(listener, fleet) }()
	backend := rpc.Address{Region: "r0", HostPort: listener.Addr().String()}
	driver := router.NewDriver(router.Config{Region: "r0", NeedsEvidence: true, BoundsWrites: true, Timeout: time.Minute, DispatcherCount: dispatcherCount}, router.DriverOptions{})
	t.Cleanup(driver.Close)
	driver.Do(func(now clock.Instant) {
		driver.Router.SetPlacement(now, &placement.Map{
			Epoch: 1, PartitionCount: 1, Nodes: []placement.Node{{Member: member}}, Regions: []placement.Region{{Name: "r0", Owners: []placement.NodeIndex{0}}},
		})
	})
	options := Options{
		ProxyOptions: ProxyOptions{Member: wire.Member{Name: "gateway", Region: "r0"}, Memory: PlanMemory(1<<30, 1), RequestTimeout: time.Minute},
		Shards:       []ShardAddresses{{Origins: []rpc.Address{backend}, Logs: []rpc.Address{backend}}},
		Router:       driver.Router, Shedder: new(flow.Shedder), Logger: slog.New(slog.DiscardHandler),
	}
	options.SetDriver(driver)
	options.SelectDispatcher = func() int { return rand.IntN(dispatcherCount) }
	var g *Gateway
	loop.Do(func() { g = New(loop, options) })
	if !ownsDispatchers {
		return serveNode(t, struct{ frontend.Node }{g}) // The wrapper is no frontend.LoopHost.
	}
	// Long turns of the last dispatcher make the driver use the others.
	var busy sync.WaitGroup
	busy.Go(func() {
		for t.Context().Err() == nil {
			driver.Executors[dispatcherCount-1].Do(func(clock.Instant) { time.Sleep(time.Millisecond) })
		}
	})
	t.Cleanup(busy.Wait)
	for driver.CountActiveExecutors() == 1 {
		time.Sleep(time.Millisecond)
	}
	return serveNode(t, g)
}

// orderChecker checks the replies of all connections against promise 3, and each connection's writes for their order.
type orderChecker struct {
	t     *testing.T
	fleet *laggingFleet
	mutex sync.Mutex
	// returned holds each key's highest version in the replies that have arrived.
	returned [8]int64
}

// runPipeline sends random reads and writes as one pipeline, and returns how many were answered.
func (c *orderChecker) runPipeline(client *redis.Client) (answeredCount int) {
	c.mutex.Lock()
	floors := c.returned
	c.mutex.Unlock()
	pipeline, keyIndexes := client.Pipeline(), make([]int, 1+rand.IntN(12))
	for index := range keyIndexes {
		keyIndexes[index] = rand.IntN(len(floors))
		if key := fmt.Sprint("price:", keyIndexes[index]); rand.IntN(6) == 0 {
			pipeline.Do(c.t.Context(), "LS.SET", key, strconv.Itoa(rand.Int()))
		} else if rand.IntN(3) == 0 {
			pipeline.Do(c.t.Context(), "LS.GET", key, "STRICT") // It shares no answer with the reads beside it.
		} else {
			pipeline.Do(c.t.Context(), "LS.GET", key)
		}
	}
	commands, _ := pipeline.Exec(c.t.Context()) // Each command has its error.
	var lastWrittenVersion int64
	for index, command := range commands {
		reply, err := command.(*redis.Cmd).Result()
		// The gateway refuses at its start, and on a starved machine.
		if err != nil && (strings.HasPrefix(err.Error(), "RETRYAFTER") || strings.HasPrefix(err.Error(), "UNKNOWN")) {
			continue
		} else if err != nil {
			c.t.Error(err)
			continue
		}
		version, isWrite := reply.(int64)
		var value any
		if isWrite {
			if version <= lastWrittenVersion {
				c.t.Errorf("%v: the preceding write of the connection has version %d", command, lastWrittenVersion)
			}
			value, lastWrittenVersion = command.Args()[2], version
		} else {
			value, version = reply.([]any)[0], reply.([]any)[1].(int64)
		}
		if version < floors[keyIndexes[index]] || version > 0 && value != c.fleet.getValue(version) {
			c.t.Errorf("%v: expected version %d or later, and its value", command, floors[keyIndexes[index]])
		}
		floors[keyIndexes[index]], answeredCount = version, answeredCount+1
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, version := range floors {
		c.returned[index] = max(c.returned[index], version)
	}
	return answeredCount
}

func TestFloorsAndOrdersHoldAcrossParallelDispatchers(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Run("random dispatchers", func(t *testing.T) { checkParallelGateway(t, false) })
	t.Run("a dispatcher per loop", func(t *testing.T) { checkParallelGateway(t, true) })
}

func checkParallelGateway(t *testing.T, ownsDispatchers bool) {
	const connectionCount, commandsPerConnection = 16, 1000
	fleet := &laggingFleet{head: startHead, versions: map[string][]keyspace.Index{}, values: map[keyspace.Index]string{}}
	address, checker := startParallelGateway(t, fleet, ownsDispatchers), &orderChecker{t: t, fleet: fleet}
	var connections sync.WaitGroup
	for range connectionCount {
		connections.Go(func() {
			client := redis.NewClient(&redis.Options{Addr: address, PoolSize: 1, MaxRetries: -1, ReadTimeout: 2 * time.Minute})
			defer client.Close()
			for answeredCount, deadline := 0, time.Now().Add(2*time.Minute); answeredCount < commandsPerConnection && !t.Failed(); {
				if answeredCount += checker.runPipeline(client); time.Now().After(deadline) {
					t.Errorf("answeredCount = %d at the timeout, expected %d", answeredCount, commandsPerConnection)
				}
			}
		})
	}
	connections.Wait()
}
