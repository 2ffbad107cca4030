package resp

import (
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
)

func TestCommandsBehindATimeoutGetNoTimeoutOfTheirOwn(t *testing.T) {
	f, keys := startFixture(t, 4<<20), makeKeys(4000)
	client := f.connect()
	f.node.SetHolding(true)
	client.sendRaw("GET " + strings.Join(keys, "\r\nGET ") + "\r\n")
	heldCount := 0
	waitUntil(t, "the connection waits for memory", func() bool {
		heldCount = f.node.GetHeldCount()
		time.Sleep(2 * flow.LatencyTarget)
		return heldCount > 0 && heldCount == f.node.GetHeldCount()
	})
	if heldCount == len(keys) {
		t.Fatalf("heldCount = %d, expected that some commands wait for memory", heldCount)
	}
	refusal := frontendtest.Refuse(time.Second, "timeout")
	for index := range keys {
		request := f.node.TakeHeld(t, 1)[0]
		if isExpired := request.Deadline == request.ReceivedAt; index <= heldCount && isExpired != (index == heldCount) {
			t.Errorf("request %d has isExpired = %v, expected true from request %d", index, isExpired, heldCount)
		}
		request.Done(refusal)
	}
	for range keys {
		client.readReply()
	}
	client.send("GET next")
	request := f.node.TakeHeld(t, 1)[0]
	if request.Deadline != 0 {
		t.Errorf("Deadline = %d after the last reply, expected 0", request.Deadline)
	}
	request.Done(frontend.Result{Status: frontend.StatusOK})
}
