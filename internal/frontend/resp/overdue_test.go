package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/knownissue"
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

func TestValueThatIsReadAgainBehindATimeoutGetsNoTimeoutOfItsOwn(t *testing.T) {
	f, client := startDroppingFixture(t)
	client.send("GET slow", "GET large", "SET large v")
	requests := f.takeExpected("read slow, read large")
	requests[1].Done(makeResult(1, largestValue))
	time.Sleep(2 * flow.LatencyTarget)
	refusal := frontendtest.Refuse(time.Second, "timeout")
	requests[0].Done(refusal)
	for _, name := range []string{"second read", "write"} {
		request := f.node.TakeHeld(t, 1)[0]
		if request.Deadline != request.ReceivedAt {
			t.Errorf("Deadline of the %s = %v, expected its ReceivedAt %v", name, request.Deadline, request.ReceivedAt)
		}
		request.Done(refusal)
	}
	client.expect("-RETRYAFTER ...", "-RETRYAFTER ...", "-RETRYAFTER ...")
}

// A node sends a marked-stale reply only at its deadline.
func TestDroppedStaleValueGetsNoSecondTimeout(t *testing.T) {
	f, client := startDroppingFixture(t)
	client.send("LS.GET large")
	stale := makeResult(1, largestValue)
	stale.IsStale = true
	first := f.node.TakeHeld(t, 1)[0]
	time.Sleep(2 * flow.LatencyTarget)
	first.Done(stale)
	second := f.node.TakeHeld(t, 1)[0]
	if second.Deadline != second.ReceivedAt {
		t.Errorf("Deadline of the second read = %v, expected its ReceivedAt %v", second.Deadline, second.ReceivedAt)
	}
	second.Done(stale)
	client.readReply()
}

func TestValueThatIsReadAgainAfterASlowAnswerKeepsItsDeadline(t *testing.T) {
	f, client := startDroppingFixture(t)
	client.send("GET large")
	first := f.node.TakeHeld(t, 1)[0]
	receivedAt := first.ReceivedAt
	time.Sleep(2 * flow.LatencyTarget)
	first.Done(makeResult(1, largestValue))
	second := f.node.TakeHeld(t, 1)[0]
	var symptom error
	if second.Deadline == 0 && second.ReceivedAt > receivedAt {
		symptom = fmt.Errorf("the timeout restarted %v after the command's arrival", second.ReceivedAt.Sub(receivedAt))
	}
	second.Done(makeResult(1, "v"))
	client.expect("v")
	knownissue.ExpectFailure(t, symptom)
}

// startDroppingFixture leaves so little memory that the largest value is dropped, and fits when it is read again.
func startDroppingFixture(t *testing.T) (*fixture, *testClient) {
	f := startFixture(t, smallestBudgetBytes)
	f.node.SetHolding(true)
	client := f.connect()
	otherClientsBytes := int(smallestBudgetBytes - f.budget.GetUsedBytes() - 7*keyspace.MaxValueBytes/4)
	f.budget.Reserve(otherClientsBytes)
	t.Cleanup(func() { f.budget.Release(otherClientsBytes) })
	return f, client
}
