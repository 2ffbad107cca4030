package resp

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

var largestValue = strings.Repeat("v", keyspace.MaxValueBytes)

func getLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc + statistics.StackInuse)
}

func TestOversizedInputIsDiscarded(t *testing.T) {
	client := startFixture(t, smallestLimitBytes).connect()
	longKey := strings.Repeat("k", keyspace.MaxKeyBytes+1)
	for _, test := range []struct{ input, expected string }{
		{encodeCommand("GET", longKey), "key size in bytes is 1025, which exceeds the limit of 1024"},
		{encodeCommand("MGET", "a", largestValue, "b"), "key size in bytes is 1048576, ... 1024"},
		{encodeCommand("SET", longKey, largestValue), "key size in bytes is 1025, ... 1024"},
		{encodeCommand("SET", "k", largestValue+"v"), "value size in bytes is 1048577, which exceeds the limit of 1048576"},
		{encodeCommand("SET", "k", strings.Repeat(largestValue, 20)), "value size in bytes is 20971520, ... 1048576"},
		{encodeCommand(append([]string{"DEL"}, makeKeys(4097)...)...), "key count is 4097, which exceeds the limit of 4096"},
		{"MGET " + strings.Join(makeKeys(4097), " ") + "\r\n", "key count is 4097, ... 4096"},
		{"SET k " + largestValue + "\r\n", "inline command size in bytes is 1048584, which exceeds the limit of 65536..."},
		{encodeCommand(largestValue, "k"), "unknown command with a name of 1048576 bytes"},
		{encodeCommand("MSET", "a", largestValue, "b", largestValue), "unknown command 'MSET'..."},
		{encodeCommand(append([]string{"MGET"}, slices.Repeat([]string{longKey[1:]}, 4096)...)...), "command needs more than the 3145728 bytes ..."},
	} {
		client.sendRaw(test.input + encodeCommand("GET", "k"))
		client.expect("-ERR "+test.expected, "nil")
	}
}

func TestInputAtTheLimitsIsAccepted(t *testing.T) {
	longKey := strings.Repeat("k", keyspace.MaxKeyBytes)
	client := startFixture(t, smallestLimitBytes).connect()
	client.sendRaw(encodeCommand("SET", longKey, largestValue) + encodeCommand("GET", longKey) + encodeCommand("ECHO", largestValue))
	client.expect("+OK", largestValue, largestValue)
	client.sendRaw(encodeCommand(append([]string{"EXISTS", longKey}, makeKeys(4095)...)...))
	client.expect(":1")

	client = startFixture(t, defaultLimitBytes).connect()
	client.sendRaw(encodeCommand(append([]string{"DEL"}, slices.Repeat([]string{longKey}, 4096)...)...))
	client.expect(":0")
}

// The reply would be 4 GiB. The client reads part of it and disconnects.
func TestLargestReplyIsStreamed(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFixture(t, smallestLimitBytes)
	f.node.SetHolding(true)
	client := f.connect()
	baselineBytes := getLiveBytes()
	client.sendRaw(encodeCommand(append([]string{"MGET"}, makeKeys(4096)...)...))
	requests := f.node.TakeHeld(t, 4096)
	sharedResult := makeResult(1, largestValue)
	// A collection counts what is allocated during it as live, so the server's reads wait for each measurement.
	var measuring sync.Mutex
	var peakGrowthBytes int64
	measurePeakGrowth := func() int64 {
		measuring.Lock()
		defer measuring.Unlock()
		peakGrowthBytes = max(peakGrowthBytes, getLiveBytes()-baselineBytes)
		return peakGrowthBytes
	}
	f.node.SetInterceptor(func(*frontend.Request) (frontend.Result, bool) {
		measuring.Lock()
		defer measuring.Unlock()
		return sharedResult, true
	})
	f.node.SetHolding(false)
	for index, request := range slices.Backward(requests) {
		if index > len(requests)-32 {
			request.Done(makeResult(1, largestValue))
		} else {
			request.Done(sharedResult)
		}
	}
	if header := client.readLine(); header != "*4096" {
		t.Fatalf("header = %q, expected *4096", header)
	}
	for range 24 {
		measurePeakGrowth()
		client.expect(largestValue)
	}
	if growthBytes := measurePeakGrowth(); growthBytes > smallestLimitBytes+keyspace.MaxValueBytes {
		t.Errorf("memory growth = %d bytes, expected at most the buffer limit and the node's value", growthBytes)
	}
	bystander := f.connect()
	bystander.send("STRLEN k")
	bystander.expect(":1048576")
}

func TestRepliesLargerThanTheLimit(t *testing.T) {
	f := startFixture(t, smallestLimitBytes)
	keys := makeKeys(12)
	var values, lines []string
	for index, key := range keys {
		values, lines = append(values, key+largestValue[:100+index%4*340_000]), append(lines, "GET "+key)
		f.node.Put(key, values[index])
	}
	f.node.Evict(keys[2], keys[5], keys[7])
	client, array := f.connect(), "["+strings.Join(values, " ")+"]"
	client.send(slices.Concat(lines, []string{"MGET " + strings.Join(keys, " "), "MULTI"}, lines, []string{"EXEC"})...)
	client.expect(slices.Concat(values, []string{array, "+OK"}, slices.Repeat([]string{"+QUEUED"}, len(keys)), []string{array})...)
}

func TestRefusalAfterStreamingStartsClosesTheConnection(t *testing.T) {
	f := startFixture(t, smallestLimitBytes)
	keys, readCounts := makeKeys(8), map[string]int{}
	f.node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
		if readCounts[string(request.Key)]++; readCounts["key7"] > 1 {
			return frontendtest.Refuse(time.Second, "busy"), true
		}
		return makeResult(1, largestValue), true
	})
	client := f.connect()
	client.send("MGET "+strings.Join(keys, " "), "PING")
	client.expectLines("*8")
	client.expect(slices.Repeat([]string{largestValue}, 7)...)
	client.expectEOF()
}

// The pipeline and its replies both exceed the socket buffers, so the server must keep reading while its writes block.
func TestClientWritesWholePipelineBeforeReading(t *testing.T) {
	f := startFixture(t, 4*defaultLimitBytes)
	key, value := strings.Repeat("k", 1000), strings.Repeat("v", 2000)
	f.node.Put(key, value)
	client := f.connect()
	const commandCount = 24_000
	client.sendRaw(strings.Repeat(encodeCommand("GET", key), commandCount))
	client.expect(slices.Repeat([]string{value}, commandCount)...)
}

func TestClientThatNeverReadsIsBoundedAndDropped(t *testing.T) {
	f := startFixture(t, smallestLimitBytes, func(options *Options) { options.StallTimeout = 300 * time.Millisecond })
	f.node.Put("k", largestValue[:10_000])
	client, pipeline := f.connect(), strings.Repeat(encodeCommand("GET", "k"), 1000)
	var isDropped atomic.Bool
	go func() {
		for err := error(nil); err == nil; {
			_, err = io.WriteString(client.conn, pipeline)
		}
		isDropped.Store(true)
	}()
	bystander := f.connect()
	waitUntil(t, "the client is dropped", func() bool {
		if clientBytes := f.getClientBytes(); clientBytes > smallestLimitBytes*5/8 {
			t.Fatalf("reserved bytes = %d, expected about half of %d at most", clientBytes, smallestLimitBytes)
		}
		bystander.send("GET none")
		bystander.expect("nil")
		return f.server.connectionCount.Load() == 1 && isDropped.Load()
	})
}

func TestIncompleteCommandTimesOut(t *testing.T) {
	f := startFixture(t, smallestLimitBytes, func(options *Options) { options.StallTimeout = 200 * time.Millisecond })
	idleClient, client := f.connect(), f.connect()
	idleClient.send(slices.Repeat([]string{"PING"}, 18)...)
	idleClient.expect(slices.Repeat([]string{"+PONG"}, 18)...)
	client.sendRaw(encodeCommand("SET", "k", largestValue)[:100_000])
	client.expect("-ERR command or transaction is incomplete after the timeout of 200ms")
	client.expectEOF()
	waitUntil(t, "only the idle connection holds memory", func() bool { return f.getClientBytes() == connectionBytes })
	idleClient.send("GET k")
	idleClient.expect("nil")
}

func TestTransactionMemoryIsLimited(t *testing.T) {
	client := startFixture(t, smallestLimitBytes).connect()
	line := "MGET " + strings.Join(makeKeys(2000), " ")
	client.send("MULTI", line, line, "EXEC")
	const limitError = "-ERR transaction memory in bytes is ... the limit of 1048576..."
	client.expect("+OK", "+QUEUED", "+QUEUED", "["+limitError+" "+limitError+"]")
}

func TestFailedTransactionsReplyMayExceedTheLimit(t *testing.T) {
	testsize.SkipIfShort(t)
	const commandCount = 100_000
	f := startFixture(t, smallestLimitBytes)
	client := f.connect()
	client.send("MULTI")
	client.expect("+OK")
	for range commandCount / 1000 {
		client.send(slices.Repeat([]string{"SET k v"}, 1000)...)
		client.expect(slices.Repeat([]string{"+QUEUED"}, 1000)...)
	}
	client.send("EXEC", "PING")
	if header, err := client.reader.ReadString('\n'); header != fmt.Sprintf("*%d\r\n", commandCount) {
		t.Fatalf("header = %q with error %v, expected an array of %d", header, err, commandCount)
	}
	for range commandCount {
		client.expect("-ERR MULTI accepts only reads...")
		if usedBytes := f.bufferLimit.GetUsedBytes(); usedBytes > smallestLimitBytes {
			t.Fatalf("used bytes = %d, expected at most %d", usedBytes, smallestLimitBytes)
		}
	}
	client.expect("+PONG")
}

func TestExhaustedLimitRefusesMissesAndServesHits(t *testing.T) {
	f := startFixture(t, smallestLimitBytes)
	f.node.Put("hit", "h")
	client := f.connect()
	client.send("PING")
	client.expect("+PONG")
	waitUntil(t, "the connection is idle", func() bool { return f.getClientBytes() == connectionBytes })
	freeBytes := int(f.bufferLimit.GetLimitBytes() - f.bufferLimit.GetUsedBytes())
	f.bufferLimit.Reserve(freeBytes)
	client.send("GET hit", "GET miss", "SET k "+largestValue, "MGET hit hit")
	client.expect("h", "-RETRYAFTER 250 ...memory...", "-RETRYAFTER 250 ...memory...", "[h h]")
	f.bufferLimit.Release(freeBytes)
	client.send("GET k")
	client.expect("nil")
}

// Each write either succeeds or is refused without effect, and all clients finish.
func TestConcurrentLargeWrites(t *testing.T) {
	f := startFixture(t, smallestLimitBytes, disableShedding)
	var writers sync.WaitGroup
	for _, key := range makeKeys(12) {
		client := f.connect()
		writers.Go(func() {
			for range 100 {
				client.send("LS.SET " + key + " " + largestValue)
				if reply := client.readReply(); !strings.HasPrefix(reply, "-RETRYAFTER") {
					if reply != ":1" {
						t.Errorf("reply = %q, expected version 1", reply)
					}
					return
				}
			}
			t.Errorf("%s was refused 100 times", key)
		})
	}
	writers.Wait()
}

func TestVanishedClientReleasesMemory(t *testing.T) {
	f, client := startHoldingFixture(t)
	client.send("MGET a b", "SET c v")
	requests := f.node.TakeHeld(t, 3)
	_ = client.socket.SetLinger(0)
	_ = client.socket.Close()
	for _, request := range requests {
		request.Done(makeResult(1, largestValue))
	}
	waitUntil(t, "the memory is released", func() bool { return f.getClientBytes() == 0 })
}

func TestConnectionLimit(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFixture(t, smallestLimitBytes)
	clients := make([]*testClient, f.server.getMaxConnectionCount(nil))
	for index := range clients {
		clients[index] = f.connect()
		clients[index].send("PING")
		clients[index].expect("+PONG")
	}
	f.connect().expect(fmt.Sprintf("-ERR max number of clients reached: ... at most %d", len(clients)))
	clients[0].send("SET k v", "MGET k none")
	clients[0].expect("+OK", "[v nil]")
}

// BenchmarkIdleConnection reports the memory of a connection that has run a miss. It includes the client's socket.
func BenchmarkIdleConnection(b *testing.B) {
	const connectionCount = 1500
	f := startFixture(b, defaultLimitBytes)
	baselineBytes := getLiveBytes()
	for range connectionCount {
		client := f.connect()
		client.send("GET k")
		client.expect("nil")
	}
	for b.Loop() {
		b.ReportMetric(float64(getLiveBytes()-baselineBytes)/connectionCount, "bytes/connection")
	}
}
