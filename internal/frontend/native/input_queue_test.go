package native

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

func TestWriteBehindUnreadRepliesHasItsQueuesStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeNode()
		node.Put("large", strings.Repeat("v", keyspace.MaxValueBytes))
		node.SetHolding(true)
		server, startedAt := newTestServer(node, defaultLimitBytes), time.Now()
		server.ReadClock = func() clock.Instant { return clock.Instant(time.Hour + time.Since(startedAt)) }
		client := connectPipe(t, server)
		// The second round shows that the first queue has ended.
		for range 2 {
			client.send(encodeRequests(newRead(1, "large")))
			time.Sleep(time.Second)
			sentAt := server.ReadClock()
			client.send(encodeRequests(Request{ID: 2, Operation: frontend.OperationSet, Key: []byte("k")}))
			time.Sleep(3 * time.Second)
			client.readResults()
			write := node.TakeHeld(t, 1)[0]
			if write.QueueStartedAt != sentAt || write.ReceivedAt == sentAt {
				t.Errorf("QueueStartedAt = %v and ReceivedAt = %v, expected %v and a later time", write.QueueStartedAt, write.ReceivedAt, sentAt)
			}
			node.Complete(write)
			client.readResults()
		}
	})
}
