package native

import (
	"net"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestCompletionsShareSocketWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, spacing = 200, 100 * time.Microsecond
		node := newFakeNode()
		node.SetHolding(true)
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		go newTestServer(node, defaultBudgetBytes).ServeConn(t.Context(), serverEnd, writeGrant)
		frames := NewFrameReader(clientEnd, clientBufferBytes, maxRequestBytes)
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
			requireNoError(t, frames.ReadMessage(TypeReply, new(Reply)))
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
