package resp

import (
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/multiplex"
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
	if second.Deadline == 0 && second.ReceivedAt > receivedAt {
		t.Errorf("the timeout restarted %v after the command's arrival", second.ReceivedAt.Sub(receivedAt))
	}
	if queuedAfter := second.ReadyAt.Sub(receivedAt); queuedAfter < 2*flow.LatencyTarget {
		t.Errorf("ReadyAt is %v after the command's arrival, expected that the first read is no queue delay", queuedAfter)
	}
	second.Done(makeResult(1, "v"))
	client.expect("v")
}

// Otherwise a reply that is larger than the memory would be refused on a healthy fleet.
func TestTimeoutPausesWhileEarlierValuesAreReadAgain(t *testing.T) {
	const firstWait, secondWait = 100 * time.Millisecond, 2 * flow.LatencyTarget
	f, client := startDroppingFixture(t)
	startedAt := clock.Now()
	client.send("GET a", "GET b")
	requests := f.takeExpected("read a, read b")
	time.Sleep(firstWait)
	requests[1].Done(makeResult(1, largestValue))
	requests[0].Done(makeResult(1, largestValue))
	earlier := f.takeExpected("read a")[0]
	maxWait := clock.Now().Sub(startedAt)
	time.Sleep(secondWait)
	earlier.Done(makeResult(1, "a"))
	later := f.takeExpected("read b")[0]
	if usedTime := later.ReadyAt.Sub(later.ReceivedAt); later.Deadline != 0 || usedTime < firstWait || usedTime > maxWait {
		t.Errorf("the second read has Deadline %v and has used %v of its timeout, expected 0 and %v to %v", later.Deadline, usedTime, firstWait, maxWait)
	}
	later.Done(makeResult(1, "b"))
	client.expect("a", "b")
}

// scriptedStream has all of its input at once, and discards its output. The test runs its turns.
type scriptedStream struct {
	multiplex.Stream
	input *strings.Reader
}

func (s scriptedStream) Read(destination []byte) (int, error) {
	size, _ := s.input.Read(destination) // The stream stays open.
	return size, nil
}
func (s scriptedStream) HasInput() bool             { return s.input.Len() > 0 }
func (scriptedStream) Write([]byte) error           { return nil }
func (scriptedStream) GetUnsentBytes() int          { return 0 }
func (scriptedStream) GetQueueDelay() time.Duration { return 0 }
func (scriptedStream) GetConn() net.Conn            { return nil }
func (scriptedStream) Wake()                        {}
func (scriptedStream) WakeAfter(time.Duration)      {}
func (scriptedStream) Yield()                       {}

func startScriptedConnection(input string) (*frontendtest.Node, multiplex.Handler) {
	node := frontendtest.NewNode(wire.Member{})
	node.SetHolding(true)
	server := NewServer(Options{Node: node, Budget: frontend.NewBufferBudget(smallestBudgetBytes), Logger: slog.New(slog.DiscardHandler), StallTimeout: testTimeout})
	return node, server.NewHandler(scriptedStream{input: strings.NewReader(input)})
}

func TestOverdueWindowOutlastsAStallAndEndsWithFurtherTurns(t *testing.T) {
	node, handler := startScriptedConnection("GET " + strings.Join(makeKeys(100000), "\r\nGET ") + "\r\n")
	for range 100 {
		handler.ServeStream()
	}
	// The first failure comes late. Each turn follows a stall that is longer than the window.
	time.Sleep(2 * flow.LatencyTarget)
	for _, request := range node.TakeHeld(t, node.GetHeldCount()) {
		request.Done(frontendtest.Refuse(time.Second, "timeout"))
	}
	for handler.ServeStream(); node.GetHeldCount() == 0; handler.ServeStream() {
		time.Sleep(flow.LatencyTarget)
	}
	isExpired := true
	for turnCount := 0; isExpired; turnCount++ {
		for _, request := range node.TakeHeld(t, node.GetHeldCount()) {
			if isExpired = request.Deadline == request.ReceivedAt; !isExpired && turnCount == 0 {
				t.Fatal("the first command after the stall has a timeout of its own")
			}
			request.Done(frontend.Result{Status: frontend.StatusOK})
		}
		if turnCount == 50 {
			t.Fatalf("commands have no timeout of their own after %d turns", turnCount)
		}
		time.Sleep(flow.TargetQueueDelay)
		handler.ServeStream()
	}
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
