package admission

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// localRoundTrip bounds an exchange with a server of the same region that
// includes one origin read of 1 ms.
const localRoundTrip = 2 * time.Millisecond

func (f *testFleet) setLatency(latency time.Duration) {
	f.getLatency = func() time.Duration { return latency }
}

func TestServerWaitsOneWindowAfterGrant(t *testing.T) {
	f := newTestFleet(t, originMock, 1, 1200)
	client := f.startClient("r0")
	urgent := client.sendFetch(wire.Fetch{Key: []byte("a"), Timeout: 250 * time.Millisecond})
	delayed := client.sendFetch(wire.Fetch{Key: []byte("b"), Timeout: 2 * time.Second})
	f.world.Run(window - f.world.GetElapsed())
	f.checkRefusal(urgent, refusalNoPermits, localRoundTrip)
	f.checkReadCount(0)
	if f.servers[0].CheckReady() == nil {
		t.Fatal("server is ready before its first window has passed")
	}
	f.world.Run(10 * time.Millisecond)
	f.checkHit(delayed, window)
	if err := f.servers[0].CheckReady(); err != nil {
		t.Fatal(err)
	}
}

func TestIdleFleetAnswersAtOnce(t *testing.T) {
	for _, test := range []struct {
		budget, keyCount int
		maxLatency       time.Duration
	}{{100, 1, localRoundTrip}, {40000, 100, localRoundTrip}, {1200, 24, localRoundTrip}, {1200, 600, 600 * time.Millisecond}} {
		f := startTestFleet(t, test.budget)
		client := f.startClient("r0")
		var requests []*request
		for item := range test.keyCount {
			requests = append(requests, client.fetchKey(fmt.Sprintf("%s:{%d}", []string{"price", "stock", "catalog"}[item%3], item)))
		}
		f.world.Run(2 * time.Second)
		for _, answered := range requests {
			f.checkHit(answered, test.maxLatency)
		}
		f.checkIdle()
	}
}

func TestRegionsShareOneRead(t *testing.T) {
	f := startTestFleet(t, 1200)
	clients := []*testClient{f.startClient("r0"), f.startClient("r1"), f.startClient("r2")}
	var requests []*request
	for range 1000 {
		for _, client := range clients {
			requests = append(requests, client.fetchKey("price:{1}"))
		}
	}
	f.world.Run(resultRetention)
	for _, answered := range requests {
		f.checkHit(answered, 60*time.Millisecond+localRoundTrip)
	}
	f.checkReadCount(1)
	f.world.Run(10 * time.Millisecond)
	clients[0].fetchKey("price:{1}")
	f.world.Run(localRoundTrip)
	f.checkReadCount(2)
}

func TestDeadRequesterBlocksNobody(t *testing.T) {
	f := startTestFleet(t, 1200)
	f.setLatency(100 * time.Millisecond)
	first, second := f.startClient("r0"), f.startClient("r0")
	first.fetchKey("a")
	f.world.Run(10 * time.Millisecond)
	joined := second.fetchKey("a")
	first.process.Kill()
	f.world.Run(time.Second)
	f.checkHit(joined, 100*time.Millisecond)
	f.checkReadCount(1)
}

func TestLaterOffsetWaitsForNextRead(t *testing.T) {
	f := startTestFleet(t, 1200)
	f.setLatency(100 * time.Millisecond)
	client := f.startClient("r0")
	fetchAtNextIndex := func() *request {
		f.head++
		return client.sendFetch(wire.Fetch{Key: []byte("a"), Required: keyspace.Offset{Index: f.head}})
	}
	first := fetchAtNextIndex()
	f.world.Run(50 * time.Millisecond)
	second, third := fetchAtNextIndex(), fetchAtNextIndex() // the read in flight is too old
	f.world.Run(200 * time.Millisecond)
	f.checkReadCount(2)
	fourth := fetchAtNextIndex() // the kept result is too old
	f.world.Run(time.Second)
	f.checkHit(first, 101*time.Millisecond)
	f.checkHit(second, 151*time.Millisecond)
	f.checkHit(third, 151*time.Millisecond)
	f.checkHit(fourth, 101*time.Millisecond)
	f.checkReadCount(3)
}

func TestUnsatisfiableOffsetDoesNotLoop(t *testing.T) {
	for _, test := range []struct {
		required          keyspace.Offset
		expectedReadCount int
	}{{keyspace.Offset{LogID: testLogID, Index: 5}, 2}, {keyspace.Offset{LogID: testLogID + 1}, 1}} {
		f := startTestFleet(t, 1200)
		client := f.startClient("r0")
		for range 2 {
			refused := client.sendFetch(wire.Fetch{Key: []byte("a"), Required: test.required})
			f.world.Run(time.Second)
			f.checkRefusal(refused, refusalOffset, localRoundTrip)
		}
		f.checkReadCount(test.expectedReadCount)
	}
}

func TestSlowReadAnswersAllItsWaiters(t *testing.T) {
	f := startTestFleet(t, 1200)
	f.setLatency(3 * time.Second)
	client := f.startClient("r1")
	first := client.fetchKey("a")
	f.world.Run(1500 * time.Millisecond)
	second := client.fetchKey("a")
	f.world.Run(2 * time.Second)
	for _, answered := range []*request{first, second} {
		if reply := answered.reply; reply.Status != wire.FetchHit || reply.Evidence.Age < 3*time.Second {
			t.Errorf("reply = %+v, expected a hit with an age of at least 3s", reply)
		}
	}
	f.checkReadCount(1)
}

func TestOriginRefusalIsPassedOnAndNotKept(t *testing.T) {
	f := startTestFleet(t, 1200)
	client := f.startClient("r0")
	f.originRefusal = "version is not sequenced"
	refused := client.fetchKey("a")
	f.world.Run(localRoundTrip)
	if !strings.HasSuffix(refused.reply.Reason, f.originRefusal) {
		t.Fatalf("Reason = %q, expected the suffix %q", refused.reply.Reason, f.originRefusal)
	}
	f.originRefusal = ""
	retried := client.fetchKey("a")
	f.world.Run(2 * time.Second)
	f.checkHit(retried, localRoundTrip)
	f.checkIdle()
}

func TestUnavailableOriginIsRefusedAtOnce(t *testing.T) {
	for _, isKilled := range []bool{true, false} {
		f := startTestFleet(t, 1200)
		client := f.startClient("r0")
		if f.origin.Pause(); isKilled {
			f.origin.Kill()
		}
		f.world.Run(600 * time.Millisecond)
		refused := client.fetchKey("a")
		f.world.Run(time.Second)
		f.checkRefusal(refused, refusalOriginUnavailable, localRoundTrip)
		if f.servers[0].CheckReady() == nil {
			t.Fatal("server is ready without an origin")
		}
	}
}

func TestInvalidFetchIsRefused(t *testing.T) {
	f := startTestFleet(t, 1200)
	client := f.startClient("r0")
	wrongMode := client.sendFetch(wire.Fetch{Key: []byte("a"), Mode: wire.FetchLookup})
	longKey := client.sendFetch(wire.Fetch{Key: make([]byte, keyspace.MaxKeyBytes+1)})
	expired := client.sendFetch(wire.Fetch{Key: []byte("a"), Timeout: -1})
	f.world.Run(time.Second)
	f.checkRefusal(wrongMode, refusalInvalid, localRoundTrip)
	f.checkRefusal(longKey, refusalInvalid, localRoundTrip)
	f.checkRefusal(expired, refusalTimeout, localRoundTrip)
	f.checkReadCount(0)
}

func TestInvalidOptionsAreRejected(t *testing.T) {
	for expected, options := range map[string]Options{
		"server index is 2":          {Origins: make([]rpc.Address, 1), ServerIndex: 2, Servers: make([]rpc.Address, 2)},
		`weight of family "a" is 0,`: {Origins: make([]rpc.Address, 1), Servers: make([]rpc.Address, 1), FamilyWeights: map[string]int{"a": 0}},
	} {
		if _, err := NewServer(nil, options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

// countingConn is a connection whose peer reads nothing.
type countingConn struct {
	bufferedBytes int
	isClosed      bool
}

func (c *countingConn) Send(message wire.Message) {
	if reply, isReply := message.(*wire.FetchReply); isReply && !c.isClosed {
		c.bufferedBytes += len(reply.Value) + len(reply.Reason)
	}
}

func (*countingConn) GetVersion() wire.Version { return wire.LatestVersion }
func (c *countingConn) GetBufferedBytes() int  { return c.bufferedBytes }
func (c *countingConn) Close()                 { c.isClosed = true }

func newFetch(key string) *wire.Fetch {
	return &wire.Fetch{Mode: wire.FetchOrigin, Key: []byte(key), Required: keyspace.Offset{LogID: testLogID}, Timeout: testTimeout, Region: "r0"}
}

func TestUnsentRepliesAndKeptResultsAreBounded(t *testing.T) {
	f := startTestFleet(t, 40000)
	value := make([]byte, keyspace.MaxValueBytes)
	f.getValue = func(string) []byte { return value }
	server, conn := f.servers[0], new(countingConn)
	for item := range 80 {
		server.HandleMessage(conn, newFetch(fmt.Sprint(item)))
	}
	f.world.Run(10 * time.Millisecond)
	f.checkReadCount(80)
	if conn.bufferedBytes > maxUnsentValueBytes+2*len(value) || server.results.sizeBytes > maxResultBytes {
		t.Fatalf("bufferedBytes = %d and result bytes = %d, expected about %d and %d", conn.bufferedBytes, server.results.sizeBytes, maxUnsentValueBytes, maxResultBytes)
	}
	for fetch := newFetch("other"); !conn.isClosed; {
		if server.HandleMessage(conn, fetch); conn.bufferedBytes > maxUnsentBytes+100 {
			t.Fatalf("connection is open with %d bytes unsent", conn.bufferedBytes)
		}
	}
	f.world.Run(10 * time.Millisecond)
	f.checkReadCount(80)
}

func TestPendingMemoryIsBounded(t *testing.T) {
	f := startTestFleet(t, 40000)
	server, conn := f.servers[0], new(countingConn)
	for item := range 70000 {
		fetch := newFetch(fmt.Sprintf("%01000d", item))
		fetch.Timeout = time.Hour
		server.HandleMessage(conn, fetch)
	}
	if size := server.leases.sizeBytes; size < maxPendingBytes || size > maxPendingBytes+2*keyspace.MaxKeyBytes {
		t.Fatalf("sizeBytes = %d, expected about %d", size, maxPendingBytes)
	}
}

// startFullServer returns a server that refuses every further key of demand 1.
func startFullServer(tb testing.TB) *Server {
	server := startTestFleet(tb, 1200).servers[0]
	for item := range 1000 {
		fetch := newFetch(fmt.Sprint("price:queued:", item))
		fetch.WaiterCount = 1 << 20
		server.HandleMessage(new(countingConn), fetch)
	}
	return server
}

func TestRefusalDoesNotAllocate(t *testing.T) {
	server, conn, fetch := startFullServer(t), new(countingConn), newFetch("price:{1}")
	if allocationCount := testing.AllocsPerRun(1000, func() { server.HandleMessage(conn, fetch) }); allocationCount != 0 || conn.bufferedBytes == 0 {
		t.Fatalf("allocationCount = %v with %d reply bytes, expected refusals without allocation", allocationCount, conn.bufferedBytes)
	}
}

func BenchmarkRefusal(b *testing.B) {
	server, conn, fetch := startFullServer(b), new(countingConn), newFetch("price:{00000000}")
	for count := 0; b.Loop(); count++ {
		fetch.Key[7], fetch.Key[8], fetch.Key[9], conn.bufferedBytes = byte(count), byte(count>>8), byte(count>>16), 0
		server.HandleMessage(conn, fetch)
	}
}
