package router

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/testsize"
)

// stepDuration is the resolution of a parallelFixture's clock, and the time in which a woken dispatcher runs.
const stepDuration = 20 * time.Microsecond

// parallelFixture runs several dispatchers on virtual time. Its nodes answer each read with its key.
type parallelFixture struct {
	fixture
	t       *testing.T
	time    clock.Instant
	wakeAts []clock.Instant
	// paused has the dispatchers that get no turn.
	paused       dispatcherSet
	isNodeSilent bool
	placement    *placement.Map
}

func startParallelFixture(t *testing.T, nodeCount int, config Config) *parallelFixture {
	f := &parallelFixture{t: t, time: clock.Instant(time.Hour), wakeAts: make([]clock.Instant, config.DispatcherCount)}
	config.Region, config.Random = "r0", rand.New(rand.NewPCG(1, 1))
	f.startRouter(f.time, config)
	f.placement = &placement.Map{Epoch: 1, PartitionCount: 16, Regions: []placement.Region{{Name: "r0"}}}
	for index := range nodeCount {
		f.placement.Nodes = append(f.placement.Nodes, placement.Node{Member: wire.Member{Name: fmt.Sprint(index), Region: "r0"}})
	}
	for partition := range int(f.placement.PartitionCount) {
		f.placement.Regions[0].Owners = append(f.placement.Regions[0].Owners, placement.NodeIndex(partition%nodeCount))
	}
	f.runTurn(0, func(*Dispatcher) { f.SetPlacement(f.time, f.placement) })
	for index, node := range f.placement.Nodes {
		f.sockets[index].output = nil
		f.receive(index, native.AppendFrame([]byte(native.UpgradeReply), native.TypeHello, &native.Hello{Member: node.Member, Status: native.Status{IsReady: true}}))
	}
	f.runSteps(2 * TickInterval)
	return f
}

func (f *parallelFixture) runTurn(index int, callback func(*Dispatcher)) {
	d := f.dispatchers[index]
	f.woken &^= d.self
	d.BeginTurn(f.time)
	callback(d)
	f.wakeAts[index] = d.Advance(f.time)
}

func (f *parallelFixture) receive(socketIndex int, data []byte) {
	f.runTurn(0, func(*Dispatcher) { f.sockets[socketIndex].connection.HandleInput(f.time, data) })
}

// takeReplies returns a node's replies to the output that it has received.
func (f *parallelFixture) takeReplies(socketIndex int) (replies []byte) {
	for socket := f.sockets[socketIndex]; len(socket.output) > 0; {
		frame, rest, err := native.SplitFrame(socket.output, wire.MaxFrameBytes)
		var reads []native.Request
		if socket.output = rest; frame.Type == native.TypeReads {
			reads, err = native.DecodeReads(frame.Body)
		} else if frame.Type == native.TypePing {
			replies = native.AppendFrame(replies, native.TypePong, nil)
		}
		if err != nil {
			f.t.Fatal(err)
		}
		for _, read := range reads {
			replies = native.AppendReply(replies, &native.Reply{ID: read.ID, Result: frontend.Result{Status: frontend.StatusOK, Exists: true, Value: read.Key}})
		}
	}
	return replies
}

func (f *parallelFixture) runSteps(duration time.Duration) {
	for range duration / stepDuration {
		f.time = f.time.Add(stepDuration)
		due := f.woken
		for index, wakeAt := range f.wakeAts {
			if self := f.dispatchers[index].self; f.paused&self == 0 && (due&self != 0 || f.time >= wakeAt) {
				f.runTurn(index, func(*Dispatcher) {})
			}
		}
		for index, socket := range f.sockets {
			if len(socket.output) > 0 && !f.isNodeSilent && socket.connection.peer != nil {
				f.receive(index, f.takeReplies(index))
			}
		}
	}
}

// recordedOperation keeps its outcome.
type recordedOperation struct {
	Operation
	outcome *Outcome
}

func (o *recordedOperation) HandleOutcome(outcome *Outcome) {
	o.outcome = new(*outcome)
	o.outcome.Value = append([]byte(nil), outcome.Value...)
}

func (o *recordedOperation) hasKeyAsValue() bool {
	return o.outcome != nil && string(o.outcome.Value) == string(o.Key)
}

func (f *parallelFixture) submitPage(dispatcherIndex int, operations ...Operation) (page []*recordedOperation) {
	var submitted []*Operation
	for _, operation := range operations {
		recorded := &recordedOperation{Operation: operation}
		recorded.Handler = recorded
		page, submitted = append(page, recorded), append(submitted, &recorded.Operation)
	}
	f.runTurn(dispatcherIndex, func(d *Dispatcher) { d.Submit(f.time, submitted...) })
	return page
}

func (f *parallelFixture) submitRead(dispatcherIndex int, key string) *recordedOperation {
	return f.submitPage(dispatcherIndex, Operation{Key: []byte(key)})[0]
}

// offerPages starts pages of 8 keys at random times with a mean of spacing, on each dispatcher in turn, and returns
// the messages that they took. The schedule would take evenly spaced pages for a fixed pool of callers.
func (f *parallelFixture) offerPages(spacing, duration time.Duration) (messageCount uint64) {
	const keyCount = 8
	var reads []*recordedOperation
	random, startAt := rand.New(rand.NewPCG(2, 2)), f.time
	before := f.GetStatistics().MessageCount
	for index := range int(duration / spacing) {
		var page [keyCount]Operation
		for offset := range page {
			page[offset].Key = fmt.Append(nil, index*keyCount+offset)
		}
		reads = append(reads, f.submitPage(index%len(f.dispatchers), page[:]...)...)
		startAt = startAt.Add(time.Duration(random.ExpFloat64() * float64(spacing)))
		f.runSteps(startAt.Sub(f.time))
	}
	f.runSteps(TickInterval)
	for _, read := range reads {
		if !read.hasKeyAsValue() {
			f.t.Fatalf("outcome of %s = %+v, expected the key as its value", read.Key, read.outcome)
		}
	}
	return f.GetStatistics().MessageCount - before
}

func TestMessageRateDoesNotGrowWithDispatchers(t *testing.T) {
	testsize.SkipIfShort(t)
	const nodeCount, duration = 16, 300 * time.Millisecond
	for _, spacing := range []time.Duration{stepDuration, 200 * time.Microsecond, 5 * time.Millisecond} {
		singleCount := startParallelFixture(t, nodeCount, Config{DispatcherCount: 1}).offerPages(spacing, duration)
		for _, dispatcherCount := range []int{2, 8, 32} {
			count := startParallelFixture(t, nodeCount, Config{DispatcherCount: dispatcherCount}).offerPages(spacing, duration)
			// Forwarded results arrive a step later, which changes a few of the schedule's decisions.
			if t.Logf("a page per %v: %d messages from %d dispatchers, and %d from one", spacing, count, dispatcherCount, singleCount); count > singleCount*102/100 {
				t.Errorf("message count = %d, expected no more than %d", count, singleCount)
			}
		}
	}
}

func TestFixedPoolOfCallersSharesMessagesAcrossDispatchers(t *testing.T) {
	const callerCount = 8
	f := startParallelFixture(t, 1, Config{DispatcherCount: callerCount})
	var reads [callerCount]*recordedOperation
	readCount, before := 0, f.GetStatistics().MessageCount
	for step := range int(200 * time.Millisecond / stepDuration) {
		// Each caller has its own dispatcher, and no two call at once.
		if index := step % callerCount; reads[index] == nil || reads[index].outcome != nil {
			reads[index], readCount = f.submitRead(index, fmt.Sprint(step)), readCount+1
		}
		f.runSteps(stepDuration)
	}
	if messageCount := int(f.GetStatistics().MessageCount - before); readCount < 2000 || readCount < messageCount*callerCount/2 {
		t.Errorf("%d reads took %d messages, expected no wait for a round and most callers in each message", readCount, messageCount)
	}
}

// enterRounds exceeds the message limit, with more pages pending than a fixed pool of callers would have afterwards.
func (f *parallelFixture) enterRounds() {
	for index := range 100 {
		f.submitRead(0, fmt.Sprint("early", index))
	}
	f.runSteps(TickInterval / 2)
	f.submitRead(0, "starts a round")
}

func TestPausedDispatcherDelaysTheOthersOnlyOnce(t *testing.T) {
	f := startParallelFixture(t, 1, Config{DispatcherCount: 3})
	f.enterRounds()
	delayed, other := f.submitRead(1, "delayed"), f.submitRead(2, "other")
	f.paused = f.dispatchers[1].self
	if f.runSteps(TickInterval / 2); other.outcome != nil {
		t.Fatal("a read was answered, expected its message to wait for the paused dispatcher")
	}
	if f.runSteps(2 * TickInterval); !other.hasKeyAsValue() || delayed.outcome != nil {
		t.Fatalf("outcomes = %+v and %+v, expected an answer for the running dispatcher alone", other.outcome, delayed.outcome)
	}
	f.runSteps(time.Second)
	later := f.submitRead(2, "later")
	if f.runSteps(5 * stepDuration); !later.hasKeyAsValue() || f.GetStatistics().StallCount > 0 {
		t.Errorf("outcome = %+v with statistics %+v, expected an answer at once and no stall", later.outcome, f.GetStatistics())
	}
	f.paused = 0
	if f.runSteps(TickInterval); !delayed.hasKeyAsValue() {
		t.Errorf("outcome = %+v after the pause, expected an answer", delayed.outcome)
	}
}

func TestResultsOfOneFrameReachTheirDispatchers(t *testing.T) {
	f := startParallelFixture(t, 1, Config{DispatcherCount: 3})
	f.isNodeSilent = true
	var reads []*recordedOperation
	var ids []uint64
	var values [][]byte
	nextIDs := map[int]uint64{}
	for index, dispatcherIndex := range []int{1, 1, 0, 2, 1, 0, 0, 2} {
		reads = append(reads, f.submitRead(dispatcherIndex, fmt.Sprint("key", index)))
		ids, values = append(ids, uint64(dispatcherIndex)<<dispatcherIDShift+nextIDs[dispatcherIndex]), append(values, reads[index].Key)
		nextIDs[dispatcherIndex]++
	}
	// No dispatcher has the first ID.
	frame := encodeResultsWithIDs(append([]uint64{7 << dispatcherIDShift}, ids...), answerFields, append([][]byte{nil}, values...))
	f.receive(0, frame)
	clear(frame)
	f.runSteps(stepDuration)
	for _, read := range reads {
		if !read.hasKeyAsValue() {
			t.Errorf("outcome of %s = %+v, expected the key as its value", read.Key, read.outcome)
		}
	}
}

func TestResultThatArrivesDuringATurnHasItsOwnArrivalTime(t *testing.T) {
	f := startParallelFixture(t, 1, Config{DispatcherCount: 2})
	f.isNodeSilent = true
	read := f.submitRead(1, "key")
	f.runSteps(time.Millisecond)
	turnStart := f.time
	f.dispatchers[1].BeginTurn(turnStart)
	f.time = f.time.Add(time.Millisecond)
	f.receive(0, f.takeReplies(0))
	f.dispatchers[1].Advance(turnStart)
	if !read.hasKeyAsValue() || read.outcome.ReceivedAt != f.time {
		t.Fatalf("outcome = %+v, expected an answer with ReceivedAt = %v", read.outcome, f.time)
	}
}

func TestLostConnectionEndsOnlyTheUnansweredOperationsOfEachDispatcher(t *testing.T) {
	f := startParallelFixture(t, 1, Config{DispatcherCount: 2})
	f.isNodeSilent = true
	writes := f.submitPage(1, Operation{Kind: frontend.OperationDelete, Key: []byte("answered")}, Operation{Kind: frontend.OperationDelete, Key: []byte("lost")})
	f.receive(0, native.AppendReply(nil, &native.Reply{ID: 1 << dispatcherIDShift, Result: frontend.Result{Status: frontend.StatusOK}}))
	f.runTurn(0, func(*Dispatcher) { f.sockets[0].connection.HandleClose(f.time, io.EOF) })
	f.runSteps(stepDuration)
	if answered, lost := writes[0].outcome, writes[1].outcome; answered == nil || answered.Status != frontend.StatusOK || lost == nil || lost.Status != frontend.StatusUnknown || !errors.Is(lost.Cause, io.EOF) {
		t.Errorf("outcomes = %+v and %+v, expected the acknowledgement and an unknown result", answered, lost)
	}
}

func TestRetiredLinkClosesAfterTheLastReplyToAnyDispatcher(t *testing.T) {
	f := startParallelFixture(t, 1, Config{DispatcherCount: 2})
	f.isNodeSilent = true
	read := f.submitRead(1, "key")
	next := *f.placement
	next.Epoch, next.Nodes = 2, []placement.Node{{Member: wire.Member{Name: "successor", Region: "r0"}}}
	f.runTurn(0, func(*Dispatcher) { f.SetPlacement(f.time, &next) })
	f.runSteps(3 * TickInterval)
	f.isNodeSilent = false
	if f.runSteps(3 * TickInterval); !read.hasKeyAsValue() || !f.sockets[0].isClosed || len(f.dispatchers[0].channelsByLink) != 1 {
		t.Errorf("outcome = %+v and isClosed = %t, expected the answer and then the link's removal", read.outcome, f.sockets[0].isClosed)
	}
}

func TestLimitsHoldInSum(t *testing.T) {
	const dispatcherCount, keyLimit, valueBytes = 4, 6, 100
	for name, test := range map[string]struct {
		operation     Operation
		expectedCount int
	}{
		"MaxPendingKeys":       {Operation{}, keyLimit},
		"MaxPendingWriteBytes": {Operation{Kind: frontend.OperationSet, Value: make([]byte, valueBytes)}, 3},
	} {
		f := startParallelFixture(t, 1, Config{DispatcherCount: dispatcherCount, MaxPendingKeys: keyLimit, MaxPendingWriteBytes: 3 * valueBytes})
		f.isNodeSilent = true
		for range 2 {
			var admitted []*recordedOperation
			for index := range 2 * keyLimit {
				if o := f.submitPage(index%dispatcherCount, test.operation)[0]; o.outcome == nil {
					admitted = append(admitted, o)
				} else if !strings.Contains(o.outcome.Reason, name) {
					t.Fatalf("outcome = %+v, expected a refusal that names %s", o.outcome, name)
				}
			}
			if len(admitted) != test.expectedCount {
				t.Fatalf("%s admitted %d operations, expected %d", name, len(admitted), test.expectedCount)
			}
			for index, o := range admitted {
				f.runTurn(index%dispatcherCount, func(d *Dispatcher) { d.Cancel(&o.Operation, ErrTimeout) })
			}
		}
	}
}

func TestIdleDispatchersGetNoTurns(t *testing.T) {
	f := startParallelFixture(t, 4, Config{DispatcherCount: 8})
	f.paused = ^f.dispatchers[0].self
	for index := range 100 {
		f.submitRead(0, fmt.Sprint(index))
		f.runSteps(time.Millisecond)
	}
	for index := 1; index < len(f.dispatchers); index++ {
		if f.woken&f.dispatchers[index].self != 0 || f.wakeAts[index] != forever {
			t.Errorf("dispatcher %d was woken or has a timer, expected neither", index)
		}
	}
}

func TestUnchangedFleetKeepsItsTopology(t *testing.T) {
	f := startParallelFixture(t, 4, Config{DispatcherCount: 2})
	before := f.Router.topology.Load()
	if f.offerPages(time.Millisecond, 10*TickInterval); f.Router.topology.Load() != before {
		t.Error("the topology was replaced, expected pongs and ticks to leave it")
	}
}

func TestLargeRoundIsSentWholeFromOneRetainedBuffer(t *testing.T) {
	f := startParallelFixture(t, 16, Config{DispatcherCount: 2})
	page := make([]Operation, 4*maxExchangeAttempts)
	for index := range page {
		page[index].Key = fmt.Appendf(nil, "%050d", index)
	}
	reads := f.submitPage(1, page...)
	f.runSteps(2 * stepDuration)
	if index := slices.IndexFunc(reads, func(read *recordedOperation) bool { return !read.hasKeyAsValue() }); index >= 0 || f.dispatchers[1].frames == nil {
		t.Errorf("first unanswered index = %d and the buffer has %d bytes, expected -1 and a buffer", index, cap(f.dispatchers[1].frames))
	}
}

// A handler may pool its operations.
func TestFinishedOperationKeepsNoFallback(t *testing.T) {
	f := startParallelFixture(t, 1, Config{DispatcherCount: 1})
	read := f.submitRead(0, "a")
	read.fallback = &Outcome{Result: frontend.Result{Status: frontend.StatusOK, IsStale: true, Value: []byte("stale")}}
	if f.runSteps(TickInterval); !read.hasKeyAsValue() || read.fallback != nil {
		t.Errorf("outcome = %+v and fallback = %+v, expected the node's answer and nil", read.outcome, read.fallback)
	}
}
