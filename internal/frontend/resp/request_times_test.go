package resp

import (
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
)

func TestWaitForAnEarlierCommandIsNoQueueDelay(t *testing.T) {
	f := startFixture(t, defaultLimitBytes)
	f.node.SetHolding(true)
	client := f.connect()
	client.send("SET k v", "GET k")
	write := f.node.TakeHeld(t, 1)[0]
	time.Sleep(50 * time.Millisecond)
	receivedAt, completedAt := write.ReceivedAt, clock.Now()
	write.Done(frontend.Result{Status: frontend.StatusOK})
	read := f.node.TakeHeld(t, 1)[0]
	if read.ReadyAt <= receivedAt || read.ReceivedAt >= completedAt {
		t.Errorf("ReadyAt = %v and ReceivedAt = %v, expected the former near %v and the latter near %v", read.ReadyAt, read.ReceivedAt, completedAt, receivedAt)
	}
	read.Done(frontend.Result{Status: frontend.StatusOK})
	client.expect("+OK", "nil")
}

func TestWriteBehindReadsHasTheirQueuesStart(t *testing.T) {
	f, keys := startFixture(t, smallestLimitBytes), makeKeys(4000)
	client := f.connect()
	f.node.SetHolding(true)
	client.sendRaw("GET " + strings.Join(keys, "\r\nGET ") + "\r\nSET k v\r\n")
	waitUntil(t, "a read is submitted", func() bool { return f.node.GetHeldCount() > 0 })
	time.Sleep(50 * time.Millisecond)
	releasedAt := clock.Now()
	for range keys {
		f.node.TakeHeld(t, 1)[0].Done(frontend.Result{Status: frontend.StatusOK})
	}
	write := f.node.TakeHeld(t, 1)[0]
	if write.QueueStartedAt == 0 || write.QueueStartedAt >= releasedAt || write.ReceivedAt < releasedAt {
		t.Errorf("QueueStartedAt = %v and ReceivedAt = %v, expected one on each side of %v", write.QueueStartedAt, write.ReceivedAt, releasedAt)
	}
	write.Done(frontend.Result{Status: frontend.StatusOK})
	for range len(keys) + 1 {
		client.readReply()
	}
	waitUntil(t, "a write starts a new input queue", func() bool {
		client.send("SET k v")
		write := f.node.TakeHeld(t, 1)[0]
		isNew := write.QueueStartedAt > releasedAt
		write.Done(frontend.Result{Status: frontend.StatusOK})
		client.expect("+OK")
		return isNew
	})
}
