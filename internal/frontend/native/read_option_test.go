package native

import (
	"testing"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
)

func TestResidentKeyDoesNotAnswerStrictOrLaterVersion(t *testing.T) {
	node := newFakeNode()
	node.Put("a", "old")
	node.SetInterceptor(func(*frontend.Request) (frontend.Result, bool) {
		return frontend.Result{Status: frontend.StatusOK, Version: 2}, true
	})
	client := connectClient(t, newTestServer(node, defaultLimitBytes))
	for _, options := range []ReadOptions{{IsStrict: true}, {MinVersion: 2}} {
		client.send(encodeRequests(Request{ID: 1, Key: []byte("a"), ReadOptions: options}))
		if reply := client.requireReply(1, frontend.StatusOK); reply.Version != 2 {
			t.Errorf("version = %d with options %+v, expected 2", reply.Version, options)
		}
	}
}

func TestReceivedAtFollowsTheSend(t *testing.T) {
	node := newFakeNode()
	node.SetHolding(true)
	client := connectClient(t, newTestServer(node, defaultLimitBytes))
	for range 3 {
		sentAt := clock.Now()
		client.send(encodeRequests(newRead(1, "a")))
		request := node.TakeHeld(t, 1)[0]
		if request.ReceivedAt < sentAt {
			t.Errorf("ReceivedAt is %v before the send, expected after it", sentAt.Sub(request.ReceivedAt))
		}
		node.Complete(request)
		client.requireReply(1, frontend.StatusOK)
	}
}
