package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

const testTimeout = 30 * time.Second

type handlerFuncs struct {
	onMessage func(rpc.Conn, wire.Message)
	closes    chan error
}

func (h handlerFuncs) HandleMessage(conn rpc.Conn, message wire.Message) { h.onMessage(conn, message) }
func (h handlerFuncs) HandleClose(_ rpc.Conn, cause error)               { h.closes <- cause }

func startLoop(t testing.TB) (*rpc.Loop, net.Listener) {
	t.Helper()
	loop := rpc.NewLoop(func(ctx context.Context, _, hostPort string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", hostPort)
	}, slog.New(slog.DiscardHandler))
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = listener.Close()
		loop.Close()
	})
	return loop, listener
}

func receive[T any](t *testing.T, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("nothing received within %v", testTimeout)
		panic("unreachable")
	}
}

func TestMessagesOfMixedSizesArriveInOrder(t *testing.T) {
	loop, listener := startLoop(t)
	echo := handlerFuncs{onMessage: func(conn rpc.Conn, message wire.Message) { conn.Send(message) }, closes: make(chan error, 1)}
	go func() { _ = loop.Serve(listener, echo) }()
	const messageCount = 2000
	makeValue := func(id uint64) []byte {
		if id%500 == 250 {
			return bytes.Repeat([]byte{byte(id)}, 1<<20)
		}
		return bytes.Repeat([]byte{byte(id)}, int(id*7%5000))
	}
	replies := make(chan wire.Write, messageCount)
	loop.Do(func() {
		conn := loop.Dial(rpc.Address{HostPort: listener.Addr().String()}, handlerFuncs{closes: make(chan error, 1), onMessage: func(_ rpc.Conn, message wire.Message) {
			write, _ := message.(*wire.Write)
			replies <- wire.Write{ID: write.ID, Value: bytes.Clone(write.Value)}
		}})
		for id := range uint64(messageCount) {
			conn.Send(&wire.Write{ID: id, Value: makeValue(id)})
		}
	})
	for id := range uint64(messageCount) {
		if reply := receive(t, replies); reply.ID != id || !bytes.Equal(reply.Value, makeValue(id)) {
			t.Fatalf("reply has ID %d and %d bytes, expected ID %d and its value", reply.ID, len(reply.Value), id)
		}
	}
}

func TestMalformedInputClosesConnection(t *testing.T) {
	for _, input := range []string{"GET / HTTP/1.1\r\n", "LODESTAR\x02", wire.Preamble + "\xff\xff\xff\xff", wire.Preamble + "\x01\x00\x00\x00\xff"} {
		loop, listener := startLoop(t)
		handler := handlerFuncs{closes: make(chan error, 1)}
		go func() { _ = loop.Serve(listener, handler) }()
		stream, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if _, err := stream.Write([]byte(input)); err != nil {
			t.Fatal(err)
		}
		if cause := receive(t, handler.closes); !errors.Is(cause, wire.ErrMalformed) {
			t.Errorf("input %q: cause = %v, expected ErrMalformed", input, cause)
		}
		_ = stream.Close()
	}
}

func TestUnreadOutputFailsConnection(t *testing.T) {
	loop, listener := startLoop(t) // nothing accepts, so nothing reads
	handler := handlerFuncs{closes: make(chan error, 1)}
	loop.Do(func() {
		conn := loop.Dial(rpc.Address{HostPort: listener.Addr().String()}, handler)
		for range 2 * rpc.DefaultMaxBufferedBytes >> 20 {
			conn.Send(&wire.Write{Value: make([]byte, 1<<20)})
		}
	})
	if cause := receive(t, handler.closes); !strings.Contains(cause.Error(), "exceeds the limit") {
		t.Fatalf("cause = %v, expected the buffer limit", cause)
	}
}

func TestIdleConnectionsKeepNoLargeBuffers(t *testing.T) {
	const connectionCount, maxBytesPerConnection = 32, 256 << 10
	loop, listener := startLoop(t)
	echo := handlerFuncs{onMessage: func(conn rpc.Conn, message wire.Message) { conn.Send(message) }, closes: make(chan error, connectionCount)}
	go func() { _ = loop.Serve(listener, echo) }()
	measureLiveBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	initialBytes, replies := measureLiveBytes(), make(chan struct{}, 1)
	for index := range connectionCount {
		loop.Do(func() {
			handler := handlerFuncs{closes: make(chan error, 1), onMessage: func(rpc.Conn, wire.Message) { replies <- struct{}{} }}
			loop.Dial(rpc.Address{HostPort: listener.Addr().String()}, handler).Send(&wire.Write{Value: make([]byte, 256<<10<<(index%3))})
		})
		receive(t, replies)
	}
	for deadline := time.Now().Add(testTimeout); ; {
		keptBytes := (measureLiveBytes() - initialBytes) / connectionCount
		if keptBytes <= maxBytesPerConnection {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("live heap per idle connection = %d bytes, expected at most %d", keptBytes, maxBytesPerConnection)
		}
	}
}

// BenchmarkRoundTrips echoes values on one connection, with a fixed number in flight.
func BenchmarkRoundTrips(b *testing.B) {
	for _, load := range []struct{ valueBytes, depth int }{{32, 1}, {32, 4096}, {256 << 10, 1}, {256 << 10, 8}, {1 << 20, 2}} {
		b.Run(fmt.Sprintf("bytes=%d/depth=%d", load.valueBytes, load.depth), func(b *testing.B) {
			loop, listener := startLoop(b)
			echo := handlerFuncs{onMessage: func(conn rpc.Conn, message wire.Message) { conn.Send(message) }, closes: make(chan error, 1)}
			go func() { _ = loop.Serve(listener, echo) }()
			done, replyCount := make(chan struct{}), 0
			b.ReportAllocs()
			loop.Do(func() {
				conn := loop.Dial(rpc.Address{HostPort: listener.Addr().String()}, handlerFuncs{closes: make(chan error, 1), onMessage: func(conn rpc.Conn, message wire.Message) {
					if replyCount++; replyCount < b.N {
						conn.Send(message)
					} else if replyCount == b.N {
						close(done)
					}
				}})
				for range load.depth {
					conn.Send(&wire.Write{Value: make([]byte, load.valueBytes)})
				}
			})
			<-done
		})
	}
}

func TestDeferBatchFollowsTheTurnsThatWereWaiting(t *testing.T) {
	const waitingCount = 5
	loop, _ := startLoop(t)
	turnCount, results := 0, make(chan int, 2)
	loop.Do(func() {
		for range waitingCount {
			go loop.Do(func() { turnCount++ })
		}
		for loop.CountWaitingTurns() < waitingCount {
			runtime.Gosched()
		}
		loop.DeferBatch(func() {
			results <- turnCount
			loop.DeferBatch(func() { results <- turnCount })
		})
	})
	if first, second := receive(t, results), receive(t, results); first != waitingCount || second != waitingCount {
		t.Fatalf("the callbacks followed %d and %d turns, expected %d", first, second, waitingCount)
	}
}

func TestRunParallelOverlapsItsTasksAndWaitsForAll(t *testing.T) {
	loop, _ := startLoop(t)
	var started sync.WaitGroup
	runCounts := make([]int, 2)
	started.Add(len(runCounts))
	loop.Do(func() {
		loop.RunParallel(len(runCounts), func(index int) {
			started.Done()
			started.Wait()
			runCounts[index]++
		})
	})
	if expected := []int{1, 1}; !slices.Equal(runCounts, expected) {
		t.Fatalf("runCounts = %v, expected %v", runCounts, expected)
	}
}

func TestTurnDurationAdvancesWhileNowDoesNot(t *testing.T) {
	const workDuration = 5 * time.Millisecond
	loop, _ := startLoop(t)
	loop.Do(func() {
		startedAt := loop.Now()
		time.Sleep(workDuration)
		if loop.Now() != startedAt || loop.GetTurnDuration() < workDuration {
			t.Errorf("Now advanced by %v and the turn by %v, expected 0 and at least %v", loop.Now().Sub(startedAt), loop.GetTurnDuration(), workDuration)
		}
	})
}
