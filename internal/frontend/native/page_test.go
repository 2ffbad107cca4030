package native

import (
	"net"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/auth"
)

func connectPipe(t *testing.T, server *Server) *testClient {
	return connectPipeAtVersion(t, server, Version2)
}

func connectPipeAtVersion(t *testing.T, server *Server, version Version) *testClient {
	clientEnd, serverEnd := net.Pipe()
	t.Cleanup(func() { _ = clientEnd.Close() })
	go server.serveConn(t.Context(), serverEnd, version)
	client := &testClient{t: t, conn: clientEnd, frames: &ReplyReader{FrameReader: NewFrameReader(clientEnd, clientBufferBytes, wire.MaxFrameBytes)}}
	if version >= Version3 {
		requireNoError(t, client.frames.ReadMessage(TypeClock, new(ClockReading)))
	}
	requireNoError(t, client.frames.ReadMessage(TypeHello, new(Hello)))
	return client
}

func encodePage(reads ...Request) (frame []byte) {
	encoder := ReadsEncoder{IsPage: true}
	for index := range reads {
		frame = encoder.AppendRead(frame, &reads[index])
	}
	encoder.FinishFrame(frame)
	return frame
}

// readResults returns the results of the next frame by ID.
func (c *testClient) readResults() map[uint64]frontend.Result {
	frame, err := c.frames.ReadFrame()
	requireNoError(c.t, err)
	results, decoder := map[uint64]frontend.Result{}, NewResultsDecoder(frame.Body)
	var result frontend.Result
	for id, isDecoded := decoder.DecodeResult(&result); isDecoded; id, isDecoded = decoder.DecodeResult(&result) {
		results[id] = result
	}
	requireNoError(c.t, decoder.GetError())
	return results
}

// laggingNode has hits as of index 499 of log 9.
type laggingNode struct {
	frontend.Node
	frontend.LocalReader
}

func (n laggingNode) NewLocalReader() frontend.LocalReader { return n }

func (n laggingNode) ReadLocalWithEvidence(receivedAt clock.Instant, keys [][]byte, results []frontend.Result) int {
	count := n.ReadLocal(receivedAt, keys[:1], results)
	results[0].Evidence = frontend.Evidence{LogID: 9, AsOf: 499}
	return count
}

func TestHitBelowTheFloorIsSubmittedAndItsEvidenceReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeNode()
		node.Put("a", "old")
		node.SetHolding(true)
		client := connectPipe(t, newTestServer(laggingNode{node, node.NewLocalReader()}, defaultLimitBytes))
		read := Request{ID: 7, Key: []byte("a"), Floor: keyspace.Offset{LogID: 9, Index: 500}, IsFailover: true, IsLowPriority: true, Timeout: time.Second}
		client.send(append(AppendFrame(nil, TypeEvidenceRequest, nil), encodePage(read)...))
		held := node.TakeHeld(t, 1)[0]
		if held.Floor != read.Floor || !held.IsFailover || !held.IsLowPriority || held.Deadline.Sub(held.ReceivedAt) != read.Timeout || held.Session != nil {
			t.Errorf("request = %+v, expected the fields of %+v and no session", held, read)
		}
		expected := frontend.Result{Status: frontend.StatusOK, Version: 2, Value: []byte("new"), Evidence: frontend.Evidence{LogID: 9, WrittenAt: 400, AsOf: 600, Age: time.Second}}
		held.Done(expected)
		if result := client.readResults()[read.ID]; !reflect.DeepEqual(result, expected) {
			t.Errorf("result = %+v, expected %+v", result, expected)
		}
	})
}

func TestPageIsAnsweredInOneFrameOrAtHalfItsTimeout(t *testing.T) {
	const timeout = 100 * time.Millisecond
	for missDelay, expectedCount := range map[time.Duration]int{timeout / 4: 2, timeout: 1} {
		synctest.Test(t, func(t *testing.T) {
			node := newFakeNode()
			node.Put("hit", "1")
			node.SetHolding(true)
			client := connectPipe(t, newTestServer(node, defaultLimitBytes))
			startedAt := time.Now()
			defer time.AfterFunc(missDelay, func() { node.Complete(node.TakeHeld(t, 1)...) }).Stop()
			client.send(encodePage(Request{ID: 1, Key: []byte("hit"), Timeout: timeout}, newRead(2, "miss")))
			if count := len(client.readResults()); count != expectedCount || time.Since(startedAt) != min(missDelay, timeout/2) {
				t.Errorf("first frame has %d results after %v with a miss of %v, expected %d", count, time.Since(startedAt), missDelay, expectedCount)
			}
		})
	}
}

func TestOverloadedServerShedsFailoverReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(newFakeNode(), defaultLimitBytes)
		var now clock.Instant
		for range 20 {
			now = now.Add(10 * time.Millisecond)
			server.Shedder.ShouldShed(now, time.Second)
		}
		server.ReadClock = func() clock.Instant { return now }
		client := connectPipe(t, server)
		client.send(encodePage(Request{ID: 1, IsFailover: true}))
		if result := client.readResults()[1]; result.Code != frontend.RefusalOverloaded || result.RetryAfter <= 0 {
			t.Errorf("result = %+v, expected RefusalOverloaded with a retry-after", result)
		}
	})
}

func TestDirectoryListsOnlyLiveAuthorizedGateways(t *testing.T) {
	for expectedCount := range 2 {
		synctest.Test(t, func(t *testing.T) {
			server := newTestServer(newFakeNode(), defaultLimitBytes)
			server.CanAnnounce = func(net.Conn, *auth.Grant) bool { return expectedCount == 1 }
			client := connectPipe(t, server)
			client.send(AppendFrame(nil, TypeAnnouncement, &Gateway{Member: wire.Member{Name: "g"}, Weight: 5}))
			for _, expected := range []int{expectedCount, 0} {
				time.Sleep(announcementLifetime * 2 / 3)
				client.send(AppendFrame(nil, TypeDirectoryQuery, nil))
				var directory Directory
				requireNoError(t, client.frames.ReadMessage(TypeDirectory, &directory))
				if len(directory) != expected {
					t.Errorf("directory = %v, expected %d entries", directory, expected)
				}
			}
		})
	}
}

// FuzzReads checks that the reads of any frame survive a round trip.
func FuzzReads(f *testing.F) {
	body := encodePage(newRead(1, "a"), Request{ID: 300, Floor: keyspace.Offset{LogID: 1, Index: 2}, ReadOptions: ReadOptions{MinVersion: 3, IsStrict: true, AllowsStale: true}})[headerBytes:]
	for size := range len(body) + 1 {
		f.Add(body[:size])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var first, second Request
		for decoder := newReadsDecoder(body); decoder.decodeRead(&first); {
			again := newReadsDecoder(encodePage(first)[headerBytes:])
			if !again.decodeRead(&second) || !reflect.DeepEqual(first, second) {
				t.Fatalf("second decoding = %+v, expected %+v", second, first)
			}
		}
	})
}
