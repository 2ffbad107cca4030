package client

import (
	"bytes"
	"fmt"
	"net"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

// startSocketFleet returns one region of nodes on loopback TCP, and its client.
func startSocketFleet(t testing.TB, nodeCount int) ([]*testNode, *Client) {
	var nodes []*testNode
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	for index := range nodeCount {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		node := newTestNode(wire.Member{Name: fmt.Sprint("r0-", index), Region: "r0", RESPAddr: listener.Addr().String()})
		nodes = append(nodes, node)
		goroutines.Go(func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				goroutines.Go(func() { node.serveConn(conn) })
			}
		})
	}
	for _, node := range nodes {
		node.SetPlacement(newPlacement(1, nodes))
	}
	client, err := New(t.Context(), Options{Addrs: []string{nodes[0].GetMember().RESPAddr}, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return nodes, client
}

func TestOperations(t *testing.T) {
	_, client := startSocketFleet(t, 1)
	ctx := t.Context()
	requireResult := func(actual any, err error) func(expected any) {
		return func(expected any) {
			t.Helper()
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("result = %+v, %v, expected %+v", actual, err, expected)
			}
		}
	}
	requireResult(client.Get(ctx, "a"))(Result{Node: "r0-0", Source: SourceOrigin})
	requireResult(client.Set(ctx, "a", []byte("1")))(WriteResult{Node: "r0-0", Version: 1})
	requireResult(client.Get(ctx, "a", MinVersion(1)))(Result{Node: "r0-0", Version: 1, Exists: true, Value: []byte("1")})
	requireResult(client.Get(ctx, "a", Strict()))(Result{Node: "r0-0", Version: 1, Exists: true, Value: []byte("1"), Source: SourceOrigin})
	requireResult(client.Set(ctx, "a", nil))(WriteResult{Node: "r0-0", Version: 2})
	requireResult(client.Get(ctx, "a"))(Result{Node: "r0-0", Version: 2, Exists: true, Value: []byte{}})
	requireResult(client.Delete(ctx, "a"))(WriteResult{Node: "r0-0", Version: 3, Existed: true})
	requireResult(client.Get(ctx, "a"))(Result{Node: "r0-0", Version: 3})
	requireResult(client.MGet(ctx, nil))([]KeyResult{})

	_, err := client.Get(ctx, "a", MinVersion(4))
	if invalid := requireErrorType[*InvalidError](t, err); invalid.Node != "r0-0" {
		t.Errorf("error = %+v, expected it to name r0-0", invalid)
	}
}

func TestNodeReportsUnknownWrite(t *testing.T) {
	nodes, client := startSocketFleet(t, 1)
	nodes[0].SetInterceptor(func(*frontend.Request) (frontend.Result, bool) {
		return frontend.Result{Status: frontend.StatusUnknown, Reason: "origin connection lost"}, true
	})
	_, err := client.Set(t.Context(), "a", nil)
	expected := UnknownWriteError{Node: "r0-0", Reason: "origin connection lost"}
	if unknown := requireErrorType[*UnknownWriteError](t, err); *unknown != expected {
		t.Errorf("error = %+v, expected %+v", *unknown, expected)
	}
}

func TestLimits(t *testing.T) {
	_, client := startSocketFleet(t, 1)
	ctx := t.Context()
	value := bytes.Repeat([]byte("01234567"), keyspace.MaxValueBytes/8)
	// Together the values exceed the node's buffer limit.
	keys := make([]string, 24)
	for index := range keys {
		keys[index] = fmt.Sprintf("%0*d", keyspace.MaxKeyBytes, index)
		if _, err := client.Set(ctx, keys[index], value); err != nil {
			t.Fatal(err)
		}
	}
	results, err := client.MGet(ctx, append(keys, strings.Repeat("k", keyspace.MaxKeyBytes+1)))
	for index := range keys {
		if result := results[index]; result.Err != nil || !bytes.Equal(result.Value, value) {
			t.Errorf("key %d has %d bytes and error %v, expected the value", index, len(result.Value), result.Err)
		}
	}
	_, valueErr := client.Set(ctx, "a", append(value, 0))
	_, countErr := client.MGet(ctx, make([]string, keyspace.MaxKeysPerCommand+1))
	for _, err := range []error{err, valueErr, countErr} {
		if limit := requireErrorType[*LimitError](t, err); limit.Size != limit.Limit+1 {
			t.Errorf("error = %v, expected a size of one above the limit", limit)
		}
	}
}

func TestSimultaneousCallers(t *testing.T) {
	testsize.SkipIfShort(t)
	for name, threadCount := range map[string]int{"all threads": runtime.GOMAXPROCS(0), "one thread": 1} {
		t.Run(name, func(t *testing.T) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threadCount))
			checkSimultaneousCallers(t)
		})
	}
}

func checkSimultaneousCallers(t *testing.T) {
	// The nodes share the callers' threads, and are dead after router.DeadTimeout of silence.
	// Under the race detector, a caller takes six times the CPU.
	callerCount := 50_000
	if testsize.IsRaceEnabled {
		callerCount /= 6
	}
	nodes, client := startSocketFleet(t, 2)
	for _, node := range nodes {
		node.Put("a", "1")
	}
	start := make(chan struct{})
	var callers sync.WaitGroup
	var firstFailure sync.Once
	for range callerCount {
		callers.Go(func() {
			<-start
			if result, err := client.Get(t.Context(), "a"); err != nil || string(result.Value) != "1" {
				firstFailure.Do(func() { t.Errorf("Get = %+v, %v, expected value 1", result, err) })
			}
		})
	}
	close(start)
	callers.Wait()
}
