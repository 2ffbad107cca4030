package compatibility

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/verify/knownissue"
	"example.com/lodestar/internal/verify/testsize"
)

const (
	faultyValue = "faulty-value"
	// A reply that contains delayedValue is sent after replyDelay.
	delayedValue = "delayed-value"
	replyDelay   = 3 * time.Second
)

// faultyServer is the RESP server over a fake node. It applies the first write of
// faultyValue, and then closes that connection or sends nothing more on it.
type faultyServer struct {
	net.Listener
	node               *frontendtest.Node
	endpoint           endpoint
	isHanging          bool
	writeCount         atomic.Int64
	hasFired, hasRESP3 atomic.Bool
	delayStarted       chan struct{}
}

func startFaultyServer(t *testing.T, isHanging bool) *faultyServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	address := listener.Addr().String()
	s := &faultyServer{
		Listener: listener, delayStarted: make(chan struct{}, 1), isHanging: isHanging, endpoint: endpoint{Addresses: []string{address}},
		node: frontendtest.NewNode(wire.Member{Name: "node", Region: "r0", RESPAddr: address}),
	}
	s.node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
		if string(request.Value) == faultyValue {
			s.writeCount.Add(1)
		}
		return frontend.Result{}, false
	})
	server := resp.NewServer(resp.Options{Node: s.node, BufferLimit: frontend.NewBufferLimit(4 << 20), Logger: slog.New(slog.DiscardHandler)})
	ctx, stop := context.WithCancel(context.WithoutCancel(t.Context()))
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(ctx, s) })
	t.Cleanup(func() {
		stop()
		serving.Wait()
	})
	return s
}

func (s *faultyServer) Accept() (net.Conn, error) {
	socket, err := s.Listener.Accept()
	return &faultyConn{Conn: socket, server: s}, err
}

type faultyConn struct {
	net.Conn
	server   *faultyServer
	isFaulty atomic.Bool
}

func (c *faultyConn) Write(data []byte) (int, error) {
	if c.server.writeCount.Load() > 0 && bytes.Contains(data, []byte("+OK")) && !c.server.hasFired.Swap(true) {
		c.isFaulty.Store(true)
	}
	if bytes.Contains(data, []byte(delayedValue)) {
		c.server.delayStarted <- struct{}{}
		time.Sleep(replyDelay)
	}
	if bytes.Contains(data, []byte("proto\r\n:3")) {
		c.server.hasRESP3.Store(true)
	}
	switch {
	case !c.isFaulty.Load():
		return c.Conn.Write(data)
	case c.server.isHanging:
		return len(data), nil
	}
	return len(data), c.Close()
}

// countWrites returns how often a write whose reply is lost was applied, and the error that its caller got.
func countWrites(t *testing.T, v variant, isHanging, isPipelined bool) (int64, error) {
	server := startFaultyServer(t, isHanging)
	client := startDriver(t, v, server.endpoint)
	client.expectReply(t, "OK", "set", "key", "first")
	if hasRESP3 := server.hasRESP3.Load(); hasRESP3 != (v.Protocol == 3) {
		t.Errorf("RESP3 was negotiated = %v, expected protocol %d", hasRESP3, v.Protocol)
	}
	operation, arguments := "set", []string{faultyValue, faultyValue}
	if isPipelined {
		operation, arguments = "pipeline", []string{faultyValue, "{" + faultyValue + "}other"}
	}
	_, err := client(operation, arguments...)
	// A client may resend when it reconnects, so the count follows two more operations.
	client.expectReply(t, faultyValue, "get", faultyValue)
	client.expectReply(t, "OK", "set", "key", "last")
	return server.writeCount.Load(), err
}

func TestDocumentedSettingsNeverResendAWrite(t *testing.T) {
	testsize.SkipIfShort(t)
	for name, isHanging := range map[string]bool{"disconnect": false, "hang": true} {
		t.Run(name, func(t *testing.T) {
			runConcurrently(t, listVariants(allClients, profileDocumented), func(t *testing.T, v variant) {
				if writeCount, err := countWrites(t, v, isHanging, false); writeCount != 1 || err == nil {
					t.Errorf("write count = %d with error %v, expected 1 with an error", writeCount, err)
				}
			})
		})
	}
}

func TestDocumentedSettingsNeverResendAPipeline(t *testing.T) {
	testsize.SkipIfShort(t)
	for name, isHanging := range map[string]bool{"disconnect": false, "hang": true} {
		t.Run(name, func(t *testing.T) {
			runConcurrently(t, listVariants(libraries, profileDocumented), func(t *testing.T, v variant) {
				if writeCount, err := countWrites(t, v, isHanging, true); writeCount != 1 || err == nil {
					t.Errorf("write count = %d with error %v, expected 1 with an error", writeCount, err)
				}
			})
		})
	}
}

// TestDefaultSettingsResendAWrite pins an assumption of docs/concepts/guarantees.md. The server receives
// the same input as from a caller that repeats its write, so it must apply both.
func TestDefaultSettingsResendAWrite(t *testing.T) {
	runConcurrently(t, listVariants([]string{"go-redis", "redis-py", "ioredis"}, profileDefault), func(t *testing.T, v variant) {
		writeCount, err := countWrites(t, v, false, false)
		var symptom error
		switch writeCount {
		case 1:
		case 2:
			symptom = errors.New("the write was applied twice")
		default:
			t.Fatalf("write count = %d with error %v, expected 1 or 2", writeCount, err)
		}
		knownissue.ExpectFailure(t, symptom)
	})
}

// Without resends, only the pipeline's own refresh of the slot map leads to another node.
func TestRedisPyPipelinesLeaveAHungNode(t *testing.T) {
	t.Parallel()
	f := startFleet(t, false)
	client := startDriver(t, variant{client: "redis-py", IsCluster: true, Protocol: 3, Profile: profileDocumented}, f.writer)
	var keys []string
	for index := range trafficKeyCount {
		keys = append(keys, fmt.Sprint("pipelined:", index))
	}
	client.expectReply(t, keys, "pipeline", keys...)
	requireNoError(t, f.nodes[0].Pause())
	defer func() { requireNoError(t, f.nodes[0].Resume()) }()
	client.expectReply(t, keys, "pipeline", keys...)
}
