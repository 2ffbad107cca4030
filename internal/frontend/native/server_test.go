package native

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/security/auth"
)

const (
	defaultLimitBytes = 16 << 20
	testTimeout       = 30 * time.Second
)

var writeGrant = auth.NewAuthenticator(auth.AccessWrite).GetAnonymousGrant()

func TestMain(m *testing.M) { os.Exit(frontendtest.RunWithEachSocketKind(m)) }

func newTestServer(node frontend.Node, bufferLimitBytes int64) *Server {
	server := NewServer(node, frontend.NewBufferLimit(bufferLimitBytes), slog.New(slog.DiscardHandler))
	server.transferTimeout, server.drainTimeout = testTimeout, testTimeout
	return server
}

func newFakeNode() *frontendtest.Node {
	return frontendtest.NewNode(wire.Member{Name: "n0", Region: "r0"})
}

// testClient is the client's end of a loopback connection.
type testClient struct {
	t        testing.TB
	conn     net.Conn
	frames   *ReplyReader
	shutDown context.CancelFunc
	// served is closed when serveConn has returned.
	served chan struct{}
}

func connectClient(t testing.TB, server *Server) *testClient {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	requireNoError(t, err)
	conn = frontendtest.StallLimitedConn{Conn: conn, Timeout: testTimeout}
	serverConn, err := listener.Accept()
	requireNoError(t, err)
	ctx, shutDown := context.WithCancel(context.Background())
	client := &testClient{t, conn, &ReplyReader{FrameReader: NewFrameReader(conn, clientBufferBytes, wire.MaxFrameBytes)}, shutDown, make(chan struct{})}
	loop, err := multiplex.NewLoop()
	requireNoError(t, err)
	loop.Attach(frontendtest.WrapSocket(serverConn), func(stream multiplex.Stream) multiplex.Handler {
		return server.Adopt(ctx, stream, writeGrant, int(Version2))
	})
	loop.Stop()
	go func() {
		defer close(client.served)
		loop.Run(func() bool { return false })
	}()
	t.Cleanup(client.close)
	return client
}

func (c *testClient) close() {
	_ = c.conn.Close()
	<-c.served
	c.shutDown()
}

func encodeRequests(requests ...Request) (data []byte) {
	for index := range requests {
		data = AppendRequest(data, &requests[index])
	}
	return data
}

func (c *testClient) send(data []byte) {
	c.t.Helper()
	_, err := c.conn.Write(data)
	requireNoError(c.t, err)
}

func (c *testClient) requireReply(expectedID uint64, expectedStatus frontend.Status) Reply {
	c.t.Helper()
	var reply Reply
	requireNoError(c.t, c.frames.ReadReply(&reply))
	if reply.ID != expectedID || reply.Status != expectedStatus {
		c.t.Fatalf("reply has ID %d and status %d (%s), expected ID %d and status %d", reply.ID, reply.Status, reply.Reason, expectedID, expectedStatus)
	}
	return reply
}

func (c *testClient) requireFailure(expectedReason string) {
	c.t.Helper()
	err := c.frames.ReadMessage(TypeMap, nil)
	if failure, isFailure := errors.AsType[*FailureError](err); !isFailure || !strings.Contains(failure.Reason, expectedReason) {
		c.t.Fatalf("error = %v, expected a failure that contains %q", err, expectedReason)
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEmptyLimit(t testing.TB, server *Server) {
	t.Helper()
	if usedBytes := server.bufferLimit.GetUsedBytes(); usedBytes != 0 {
		t.Fatalf("used bytes = %d, expected 0", usedBytes)
	}
}

func newRead(id uint64, key string) Request { return Request{ID: id, Key: []byte(key)} }

func TestMapForClientsOmitsFormerHolders(t *testing.T) {
	node := newFakeNode()
	node.SetPlacement(&placement.Map{Epoch: 7, PartitionCount: 1, LongestLease: time.Minute, FormerHolders: []placement.FormerHolder{{Name: "n1", RPCAddr: "host:1", Epoch: 7}}})
	client := connectClient(t, newTestServer(node, defaultLimitBytes))
	client.send(AppendFrame(nil, TypeMapQuery, nil))
	var received placement.Map
	requireNoError(t, client.frames.ReadMessage(TypeMap, &received))
	if received.Epoch != 7 || received.FormerHolders != nil || received.LongestLease != 0 || len(node.GetPlacement().FormerHolders) != 1 {
		t.Fatalf("received %+v of the node's %+v, expected former holders only on the node", received, node.GetPlacement())
	}
}

func TestRepliesFollowCompletionOrder(t *testing.T) {
	node := newFakeNode()
	node.Put("hit", "1")
	node.SetHolding(true)
	client := connectClient(t, newTestServer(node, defaultLimitBytes))
	client.send(encodeRequests(newRead(1, "first miss"), newRead(2, "second miss"), newRead(3, "hit")))
	client.requireReply(3, frontend.StatusOK)
	held := node.TakeHeld(t, 2)
	node.Complete(held[1], held[0])
	client.requireReply(2, frontend.StatusOK)
	client.requireReply(1, frontend.StatusOK)
	if counts, expected := node.GetCounts(), (frontendtest.Counts{ReadLocalCalls: 1, SubmitCalls: 1, SubmittedRequests: 2}); counts != expected {
		t.Errorf("counts = %+v, expected %+v", counts, expected)
	}
}

// interruptedNode calls afterLookup at the end of each ReadLocal.
type interruptedNode struct {
	*frontendtest.Node
	frontend.LocalReader
	afterLookup func()
}

func (n *interruptedNode) NewLocalReader() frontend.LocalReader { return n }

func (n *interruptedNode) ReadLocal(receivedAt clock.Instant, keys [][]byte, results []frontend.Result) int {
	defer n.afterLookup()
	return n.LocalReader.ReadLocal(receivedAt, keys, results)
}

func TestHitDoesNotFollowHigherVersion(t *testing.T) {
	fake := newFakeNode()
	fake.Put("a", "old")
	fake.SetHolding(true)
	writes := make(chan *frontend.Request, 1)
	node := &interruptedNode{Node: fake, LocalReader: fake.NewLocalReader(), afterLookup: func() { fake.Complete(<-writes) }}
	client := connectClient(t, newTestServer(node, defaultLimitBytes))
	client.send(encodeRequests(Request{ID: 1, Operation: frontend.OperationSet, Key: []byte("a"), Value: []byte("new")}))
	writes <- fake.TakeHeld(t, 1)[0]
	fake.SetHolding(false)
	client.send(encodeRequests(newRead(2, "a")))
	client.requireReply(1, frontend.StatusOK)
	if reply := client.requireReply(2, frontend.StatusOK); reply.Version != 2 {
		t.Errorf("version = %d after the acknowledgement of version 2", reply.Version)
	}
}

func TestDefaultLimitHoldsPendingRequests(t *testing.T) {
	const missCount, writeCount = 5000, 12_000 * 130 / 1000
	node := newFakeNode()
	node.SetHolding(true)
	server := newTestServer(node, defaultLimitBytes)
	client := connectClient(t, server)
	var requests []Request
	for id := range uint64(missCount + writeCount) {
		request := newRead(id, fmt.Sprintf("catalog:{%d}", 1e9+id))
		if id >= missCount {
			request.Operation, request.Value = frontend.OperationSet, make([]byte, 256)
		} else {
			node.Put(string(request.Key), strings.Repeat("v", 256))
			node.Evict(string(request.Key))
		}
		requests = append(requests, request)
	}
	client.send(encodeRequests(requests...))
	held := node.TakeHeld(t, len(requests))
	slices.SortFunc(held, func(a, b *frontend.Request) int { return bytes.Compare(a.Key, b.Key) }) // in ID order
	node.Complete(held...)
	for _, request := range requests {
		client.requireReply(request.ID, frontend.StatusOK)
	}
	client.close()
	requireEmptyLimit(t, server)
}

func TestExhaustedLimitRefusesMissesAndServesHits(t *testing.T) {
	node := newFakeNode()
	node.Put("hit", "1")
	node.Put("large", strings.Repeat("v", 64<<10))
	node.SetHolding(true)
	server := newTestServer(node, 1<<20)
	client := connectClient(t, server)
	client.send(encodeRequests(newRead(1, "pending"), newRead(2, "hit")))
	client.requireReply(2, frontend.StatusOK)
	const foreignBytes = 1<<20 - connectionBytes - 1024
	if !server.bufferLimit.Reserve(foreignBytes) {
		t.Fatalf("cannot reserve %d bytes", foreignBytes)
	}

	for _, request := range []Request{
		newRead(3, "miss"), newRead(4, "large"),
		{ID: 5, Operation: frontend.OperationSet, Key: []byte("a"), Value: make([]byte, 100<<10)},
	} {
		client.send(encodeRequests(request))
		if reply := client.requireReply(request.ID, frontend.StatusRefused); reply.RetryAfter <= 0 {
			t.Errorf("RetryAfter = %v, expected > 0", reply.RetryAfter)
		}
	}
	client.send(encodeRequests(newRead(6, "hit")))
	client.requireReply(6, frontend.StatusOK)
	second := connectClient(t, server)
	second.send(encodeRequests(newRead(7, "hit")))
	second.requireReply(7, frontend.StatusOK)
	second.close()
	otherConnections := quota.Account{BufferLimit: server.bufferLimit.ForConnections()}
	otherConnections.Overdraw(int(server.bufferLimit.GetAvailableConnectionBytes()))
	connectClient(t, server).requireFailure(quota.Refusal.Reason)
	otherConnections.ReleaseAll()

	client.close()
	server.bufferLimit.Release(foreignBytes)
	if server.bufferLimit.GetUsedBytes() == 0 {
		t.Error("used bytes = 0 while the node holds a request")
	}
	node.Complete(node.TakeHeld(t, 1)...)
	requireEmptyLimit(t, server)
}

func TestClientThatDoesNotReadIsBoundedAndClosed(t *testing.T) {
	node := newFakeNode()
	node.Put("large", strings.Repeat("v", keyspace.MaxValueBytes))
	server := newTestServer(node, defaultLimitBytes)
	server.transferTimeout = 200 * time.Millisecond
	client := connectClient(t, server)
	client.send(bytes.Repeat(encodeRequests(newRead(1, "large")), 500))
	for isServed := false; !isServed; {
		if usedBytes := server.bufferLimit.GetUsedBytes(); usedBytes > keyspace.MaxValueBytes+2*(connectionBytes+inputBytes) {
			t.Fatalf("used bytes = %d, expected one value at most", usedBytes)
		}
		select {
		case <-client.served:
			isServed = true
		case <-time.After(time.Millisecond):
		}
	}
	requireEmptyLimit(t, server)
}

func TestIncompleteLargeRequestTimesOut(t *testing.T) {
	server := newTestServer(newFakeNode(), defaultLimitBytes)
	server.transferTimeout = 100 * time.Millisecond
	client := connectClient(t, server)
	client.send(encodeRequests(Request{Operation: frontend.OperationSet, Value: make([]byte, 1<<20)})[:inputBufferBytes])
	_, err := io.Copy(io.Discard, client.conn)
	requireNoError(t, err)
	<-client.served
	requireEmptyLimit(t, server)
}

func TestMalformedInputNamesItsCause(t *testing.T) {
	for expectedReason, data := range map[string][]byte{
		"frame size is 4294967295": {255, 255, 255, 255, byte(TypeWrite)},
		"type 99":                  {0, 0, 0, 0, 99},
		"operation 7 is unknown":   {3, 0, 0, 0, byte(TypeWrite), 1, 7, 0},
		"length is 9":              {3, 0, 0, 0, byte(TypeWrite), 1, 1, 9},
	} {
		client := connectClient(t, newTestServer(newFakeNode(), defaultLimitBytes))
		client.send(data)
		client.requireFailure(expectedReason)
	}
}

func TestOversizedKeyIsInvalid(t *testing.T) {
	client := connectClient(t, newTestServer(newFakeNode(), defaultLimitBytes))
	client.send(encodeRequests(newRead(1, strings.Repeat("k", keyspace.MaxKeyBytes+1)), newRead(2, "a")))
	if reply := client.requireReply(1, frontend.StatusInvalid); !strings.Contains(reply.Reason, "1025") {
		t.Errorf("reason = %q, expected the key size", reply.Reason)
	}
	client.requireReply(2, frontend.StatusOK)
}

func TestShutdownDrainsThenCloses(t *testing.T) {
	node := newFakeNode()
	node.SetHolding(true)
	client := connectClient(t, newTestServer(node, defaultLimitBytes))
	client.send(encodeRequests(newRead(1, "a")))
	held := node.TakeHeld(t, 1)
	client.shutDown()
	var status Status
	if err := client.frames.ReadMessage(TypeStatus, &status); err != nil || !status.IsDraining {
		t.Fatalf("status = %+v, %v, expected IsDraining", status, err)
	}
	node.Complete(held...)
	client.requireReply(1, frontend.StatusOK)

	server := newTestServer(node, defaultLimitBytes)
	server.drainTimeout = time.Millisecond
	lingering := connectClient(t, server)
	lingering.shutDown()
	_, err := io.Copy(io.Discard, lingering.conn)
	requireNoError(t, err)
}

func TestUpgradeReportsRESPError(t *testing.T) {
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	go func() {
		_, _ = io.CopyN(io.Discard, serverEnd, int64(len(FormatUpgradeCommand(Version2))))
		_, _ = io.WriteString(serverEnd, "-ERR unknown command\r\n")
	}()
	if _, _, err := Upgrade(t.Context(), clientEnd, Credentials{}); err == nil || !strings.Contains(err.Error(), "ERR unknown command") {
		t.Errorf("error = %v, expected the server's error", err)
	}
}

// BenchmarkHits measures pipelined hits, per key, with the fake node's lookup and the client's parsing.
func BenchmarkHits(b *testing.B) {
	node := newFakeNode()
	requests := make([]Request, 256)
	for index := range requests {
		requests[index] = newRead(uint64(index), fmt.Sprintf("price:{%d}", index))
		node.Put(string(requests[index].Key), strings.Repeat("v", 100))
	}
	client, data := connectClient(b, newTestServer(node, defaultLimitBytes)), encodeRequests(requests...)
	requireNoError(b, client.frames.ReadMessage(TypeHello, new(Hello)))
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if index%len(requests) == 0 {
			client.send(data)
		}
		if _, err := client.frames.ReadFrame(); err != nil {
			b.Fatal(err)
		}
	}
}

func (s *Server) serveConn(ctx context.Context, conn net.Conn, version Version) {
	multiplex.Serve(conn, func(stream multiplex.Stream) multiplex.Handler { return s.Adopt(ctx, stream, writeGrant, int(version)) })
}
