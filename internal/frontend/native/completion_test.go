package native

import (
	"net"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/frontend"
)

func TestCompletionsShareSocketWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, spacing = 200, 100 * time.Microsecond
		node := newFakeNode()
		node.SetHolding(true)
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		go newTestServer(node, defaultLimitBytes).serveConn(t.Context(), serverEnd, Version2)
		frames := &ReplyReader{FrameReader: NewFrameReader(clientEnd, clientBufferBytes, maxRequestBytes)}
		requireNoError(t, frames.ReadMessage(TypeHello, new(Hello)))
		var requests []Request
		for id := range requestCount {
			requests = append(requests, newRead(uint64(id), strconv.Itoa(id)))
		}
		_, err := clientEnd.Write(encodeRequests(requests...))
		requireNoError(t, err)
		held, startedAt := node.TakeHeld(t, requestCount), time.Now()
		go func() {
			for _, request := range held {
				time.Sleep(spacing)
				node.Complete(request)
			}
		}()

		arrivals := map[time.Duration]bool{}
		for id := range requestCount {
			requireNoError(t, frames.ReadReply(new(Reply)))
			arrivals[time.Since(startedAt)] = true
			delay := time.Since(startedAt) - time.Duration(id+1)*spacing
			if delay > completionInterval || id == requestCount-1 && delay > 0 {
				t.Fatalf("reply %d waited %v, expected at most %v, and no wait for the last", id, delay, completionInterval)
			}
		}
		if limit := int(requestCount*spacing/completionInterval) + 2; len(arrivals) > limit {
			t.Errorf("socket write count = %d, expected at most %d", len(arrivals), limit)
		}
	})
}

func TestReplyToSlowWriteWaitsForHits(t *testing.T) {
	const hitAt, slowWrite = 30 * time.Millisecond, 32 * time.Millisecond
	for name, test := range map[string]struct {
		operation                       frontend.Operation
		startAt, completeAt, expectedAt time.Duration
	}{
		"slow write":           {frontend.OperationDelete, 0, slowWrite, hitAt + hitsInterval},
		"write after old hits": {frontend.OperationDelete, 0, 2 * hitAt, 2 * hitAt},
		"fast write":           {frontend.OperationDelete, hitAt - time.Millisecond, slowWrite, slowWrite},
		"slow read":            {frontend.OperationRead, 0, slowWrite, slowWrite},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := newFakeNode()
				node.Put("hit", "1")
				node.SetHolding(true)
				clientEnd, serverEnd := net.Pipe()
				defer clientEnd.Close()
				go newTestServer(node, defaultLimitBytes).serveConn(t.Context(), serverEnd, Version2)
				frames := &ReplyReader{FrameReader: NewFrameReader(clientEnd, clientBufferBytes, maxRequestBytes)}
				requireNoError(t, frames.ReadMessage(TypeHello, new(Hello)))
				startedAt := time.Now()
				sendAt := func(offset time.Duration, request Request) {
					time.Sleep(time.Until(startedAt.Add(offset)))
					_, err := clientEnd.Write(encodeRequests(request))
					requireNoError(t, err)
				}
				sendAt(test.startAt, Request{ID: 1, Operation: test.operation, Key: []byte("held")})
				sendAt(hitAt, newRead(2, "hit"))
				requireNoError(t, frames.ReadReply(new(Reply)))
				time.Sleep(test.completeAt - hitAt)
				node.Complete(node.TakeHeld(t, 1)...)
				requireNoError(t, frames.ReadReply(new(Reply)))
				if elapsed := time.Since(startedAt); elapsed != test.expectedAt {
					t.Errorf("reply arrived at %v, expected %v", elapsed, test.expectedAt)
				}
			})
		})
	}
}
