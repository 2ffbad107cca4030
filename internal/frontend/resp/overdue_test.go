package resp

import (
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/verify/testsize"
)

// observedConnection publishes, after each turn that leaves commands waiting for memory, how many it has started.
type observedConnection struct {
	soleConnection
	startedCount *atomic.Int64
}

func (c observedConnection) ServeStream() {
	if c.soleConnection.ServeStream(); c.pipeline.backpressureCount > 0 {
		c.startedCount.Store(int64(c.pipeline.replies.count))
	}
}

// connectObserved returns the client of an observedConnection, which has a loop of its own.
func (f *fixture) connectObserved(startedCount *atomic.Int64) *testClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		f.t.Fatal(err)
	}
	defer listener.Close()
	var running sync.WaitGroup
	f.t.Cleanup(running.Wait)
	client := (&fixture{t: f.t, address: listener.Addr().String()}).connect()
	socket, acceptErr := listener.Accept()
	multiplexer, loopErr := multiplex.NewLoop()
	if err := errors.Join(acceptErr, loopErr); err != nil {
		f.t.Fatal(err)
	}
	multiplexer.Attach(frontendtest.WrapSocket(socket), func(stream multiplex.Stream) multiplex.Handler {
		return observedConnection{f.server.NewHandler(stream).(soleConnection), startedCount}
	})
	multiplexer.Stop()
	running.Go(func() { multiplexer.Run(func() bool { return false }) })
	return client
}

func TestCommandsBehindATimeoutGetNoTimeoutOfTheirOwn(t *testing.T) {
	testsize.SkipIfShort(t)
	f, keys := startFixture(t, 4<<20), makeKeys(4000)
	var startedCount atomic.Int64
	client := f.connectObserved(&startedCount)
	f.node.SetHolding(true)
	client.sendRaw("GET " + strings.Join(keys, "\r\nGET ") + "\r\n")
	waitUntil(t, "the connection waits for memory", func() bool { return startedCount.Load() > 0 })
	time.Sleep(2 * flow.LatencyTarget)
	heldCount := int(startedCount.Load())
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
	testsize.SkipIfShort(t)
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
	testsize.SkipIfShort(t)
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
	testsize.SkipIfShort(t)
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

func TestTimeoutRunsWhileEarlierValuesAreReadAgain(t *testing.T) {
	testsize.SkipIfShort(t)
	const firstWait, secondWait = 100 * time.Millisecond, 2 * flow.LatencyTarget
	f, client := startDroppingFixture(t)
	client.send("GET a", "GET b")
	requests := f.takeExpected("read a, read b")
	receivedAt := requests[1].ReceivedAt
	time.Sleep(firstWait)
	requests[1].Done(makeResult(1, largestValue))
	requests[0].Done(makeResult(1, largestValue))
	earlier := f.takeExpected("read a")[0]
	time.Sleep(secondWait)
	earlier.Done(makeResult(1, "a"))
	later := f.takeExpected("read b")[0]
	if usedTime := later.ReadyAt.Sub(later.ReceivedAt); later.Deadline != 0 || usedTime < firstWait+secondWait || later.ReceivedAt < receivedAt {
		t.Errorf("the second read has Deadline %v and has used %v of its timeout, expected 0 and %v to %v",
			later.Deadline, usedTime, firstWait+secondWait, later.ReadyAt.Sub(receivedAt))
	}
	later.Done(makeResult(1, "b"))
	client.expect("a", "b")
}

// Otherwise a slow client could not get a reply that is larger than the memory.
func TestTimeoutPausesWhileTheClientReadsEarlierReplies(t *testing.T) {
	testsize.SkipIfShort(t)
	const firstWait = 100 * time.Millisecond
	node, handler := startScriptedConnection("GET a\r\nGET b\r\n")
	c := handler.(soleConnection)
	stream := &congestedStream{Stream: c.stream}
	c.output.stream = stream
	bufferLimit := c.server.options.BufferLimit
	bufferLimit.Reserve(int(smallestLimitBytes - bufferLimit.GetUsedBytes() - 7*keyspace.MaxValueBytes/4))
	startedAt := clock.Now()
	handler.ServeStream()
	requests := node.TakeHeld(t, 2)
	time.Sleep(firstWait)
	requests[1].Done(makeResult(1, largestValue))
	requests[0].Done(makeResult(1, strings.Repeat("a", 200_000)))
	handler.ServeStream()
	maxWait := clock.Now().Sub(startedAt)
	time.Sleep(2 * flow.LatencyTarget)
	if heldCount := node.GetHeldCount(); heldCount != 0 {
		t.Fatalf("heldCount = %d while the output is blocked, expected 0", heldCount)
	}
	stream.unsentBytes = 0
	handler.ServeStream()
	later := node.TakeHeld(t, 1)[0]
	if usedTime := later.ReadyAt.Sub(later.ReceivedAt); later.Deadline != 0 || usedTime < firstWait || usedTime > maxWait {
		t.Errorf("the second read has Deadline %v and has used %v of its timeout, expected 0 and %v to %v", later.Deadline, usedTime, firstWait, maxWait)
	}
}

// congestedStream sends nothing until the test resets unsentBytes.
type congestedStream struct {
	multiplex.Stream
	unsentBytes int
}

func (s *congestedStream) Write(data []byte) error {
	s.unsentBytes += len(data)
	return nil
}
func (s *congestedStream) GetUnsentBytes() int { return s.unsentBytes }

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
	server := NewServer(Options{Node: node, BufferLimit: frontend.NewBufferLimit(smallestLimitBytes), Logger: slog.New(slog.DiscardHandler), StallTimeout: testTimeout})
	return node, server.NewHandler(scriptedStream{input: strings.NewReader(input)})
}

func TestOverdueWindowOutlastsAStallAndEndsWithFurtherTurns(t *testing.T) {
	testsize.SkipIfShort(t)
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
	f := startFixture(t, smallestLimitBytes)
	f.node.SetHolding(true)
	client := f.connect()
	otherClientsBytes := int(smallestLimitBytes - f.bufferLimit.GetUsedBytes() - 7*keyspace.MaxValueBytes/4)
	f.bufferLimit.Reserve(otherClientsBytes)
	t.Cleanup(func() { f.bufferLimit.Release(otherClientsBytes) })
	return f, client
}
