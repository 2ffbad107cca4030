package resp

import (
	"bufio"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/verify/testsize"
)

const pageKeyCount = 24

// remoteNode has no key in memory, as a gateway has few. It does not allocate.
type remoteNode struct {
	frontend.Node
	held        []*frontend.Request
	submitCount int
}

func (*remoteNode) NewLocalReader() frontend.LocalReader { return new(constantReader) }

func (n *remoteNode) Submit(requests ...*frontend.Request) {
	n.submitCount++
	n.held = append(n.held, requests...)
}

// startRemotePages returns a function that sends a page, completes it, and sends its reply.
func startRemotePages() (readPage func(), node *remoteNode, stream *memoryStream) {
	node = new(remoteNode)
	c, stream := connectRepeating(node, makePipeline("MGET", 1, pageKeyCount))
	result := makeResult(7, strings.Repeat("v", 100))
	return func() {
		stream.readBytes = len(stream.input)
		c.ServeStream()
		for _, request := range node.held {
			request.Done(result)
		}
		node.held, stream.readBytes = node.held[:0], 0
		c.ServeStream()
	}, node, stream
}

func TestRemotePageCostsOneSubmitOneWakeAndNoAllocation(t *testing.T) {
	readPage, node, stream := startRemotePages()
	// Under the race detector, sync.Pool discards a quarter of its items.
	const runCount = 100
	allocationCount := math.Inf(1)
	for range runCount / 2 {
		allocationCount = min(allocationCount, testing.AllocsPerRun(1, readPage))
	}
	if allocationCount != 0 || node.submitCount != runCount || stream.wakeCount != runCount || stream.writeCount != runCount {
		t.Errorf("%v allocations per page, %d submits, %d wakes and %d writes, expected 0 and %d of each",
			allocationCount, node.submitCount, stream.wakeCount, stream.writeCount, runCount)
	}
	client := &testClient{t: t, reader: bufio.NewReader(&stream.output)}
	client.expect("[" + strings.Join(slices.Repeat([]string{strings.Repeat("v", 100)}, pageKeyCount), " ") + "]")
}

func TestPageOfSeveralCommandsSharesOneWrite(t *testing.T) {
	node := frontendtest.NewNode(wire.Member{})
	node.Put("hit", "h")
	node.SetHolding(true)
	c, stream := connectRepeating(node, "GET hit\nGET a\nGET b\n")
	c.(soleConnection).loop.maxReplyDelay = time.Hour
	c.ServeStream()
	stream.readBytes = 0
	for _, request := range node.TakeHeld(t, 2) {
		request.Done(makeResult(1, string(request.Key)))
		c.ServeStream()
	}
	if replies := stream.output.String(); replies != string(appendBulks(nil, "h", "a", "b")) || stream.writeCount != 1 {
		t.Errorf("write %d = %q, expected all three replies in write 1", stream.writeCount, replies)
	}
}

func TestReplyDoesNotWaitForASlowLaterCommand(t *testing.T) {
	f, client := startHoldingFixture(t)
	f.node.Put("hit", "h")
	client.send("GET hit", "GET slow")
	client.expect("h")
	f.node.Complete(f.takeExpected("read slow")...)
	client.expect("nil")
}

// The reply's storage holds only the first value.
func TestDoneCopiesSmallValues(t *testing.T) {
	f, client := startHoldingFixture(t)
	client.send("MGET a b c")
	value := strings.Repeat("v", 500)
	for _, request := range f.node.TakeHeld(t, 3) {
		result := makeResult(1, value)
		request.Done(result)
		clear(result.Value)
	}
	client.expect("[" + value + " " + value + " " + value + "]")
}

func TestDoneCopiesALargeValueThatIsLent(t *testing.T) {
	f, client := startHoldingFixture(t)
	client.send("MGET a b")
	value := strings.Repeat("v", 2*frontend.MaxCopiedValueBytes)
	for _, request := range f.node.TakeHeld(t, 2) {
		result := makeResult(1, value)
		result.IsValueLent = true
		request.Done(result)
		clear(result.Value)
	}
	client.expect("[" + value + " " + value + "]")
}

// A woken connection takes input from its queue, and can have its turn to read in the same round.
func TestSecondTurnInOneRoundRepeatsNoCommand(t *testing.T) {
	node := frontendtest.NewNode(wire.Member{})
	node.Put("a", "1")
	node.Put("b", "2")
	stream := &memoryStream{input: []byte("GET a\nPING\r\nGET b\n"), readBytes: len("GET a\n")}
	c := NewServer(Options{Node: node, BufferLimit: frontend.NewBufferLimit(defaultLimitBytes)}).NewHandler(stream).(soleConnection)
	c.connection.ServeStream()
	c.connection.ServeStream()
	if len(c.loop.group) != 1 || stream.writeCount > 0 {
		t.Fatalf("%d turns wait in the group after %d writes, expected 1 and 0", len(c.loop.group), stream.writeCount)
	}
	for !stream.isClosed {
		c.ServeStream()
	}
	if replies, expected := stream.output.String(), "$1\r\n1\r\n+PONG\r\n$1\r\n2\r\n"; replies != expected {
		t.Errorf("replies = %q, expected %q", replies, expected)
	}
}

// The client reads late, so the server builds a queue, and the misses wake it while it works that off.
func TestQueueOfHitsAndMissesIsAnsweredInOrder(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFixture(t, 4*defaultLimitBytes)
	keys := makeKeys(1000)
	var pipeline string
	var values []string
	for index, key := range keys {
		key += strings.Repeat("k", 100)
		pipeline, values = pipeline+encodeCommand("GET", key), append(values, key+key)
		f.node.Put(key, values[index])
		if index%7 == 0 {
			f.node.Evict(key)
		}
	}
	const repeatCount = 120
	client := f.connect()
	client.sendRaw(strings.Repeat(pipeline, repeatCount))
	client.expect(slices.Repeat(values, repeatCount)...)
}

// The first reply's storage is reused while the second still needs its value.
func TestEarlierValueOutlivesItsReply(t *testing.T) {
	node := frontendtest.NewNode(wire.Member{})
	node.SetHolding(true)
	c, stream := connectRepeating(node, "GET k\n")
	c.ServeStream()
	c.ServeStream()
	requests := node.TakeHeld(t, 2)
	storage := c.(soleConnection).pipeline.replies.head.storage
	stream.readBytes = 0
	requests[0].Done(makeResult(8, "new"))
	c.ServeStream()
	clear(storage[:cap(storage)])
	requests[1].Done(makeResult(7, "old"))
	c.ServeStream()
	if reply := stream.output.String(); reply != "$3\r\nnew\r\n" || stream.writeCount != 2 {
		t.Errorf("reply %d = %q, expected that reply 2 is the earlier value", stream.writeCount, reply)
	}
}

func TestLateInputIsRefusedUnexecuted(t *testing.T) {
	shedder, now := new(flow.Shedder), clock.Now().Add(time.Hour)
	for ; shedder.GetLoad(now) != flow.LoadOverloaded; now = now.Add(time.Millisecond) {
		shedder.ShouldShed(now, time.Second)
	}
	input := encodeCommand("GET", "k") + encodeCommand("PING") + encodeCommand("SET", "k", "v") + encodeCommand("MGET", "a", "b")
	node := frontendtest.NewNode(wire.Member{})
	serve := func(queueDelay time.Duration) *testClient {
		stream := &memoryStream{input: []byte(input), readBytes: 30, queueDelay: queueDelay}
		serveToEnd(t, Options{Node: node, BufferLimit: frontend.NewBufferLimit(defaultLimitBytes), Shedder: shedder}, stream)
		return &testClient{t: t, reader: bufio.NewReader(&stream.output)}
	}
	const refusal = "-RETRYAFTER ... overloaded"
	serve(time.Second).expect(refusal, "+PONG", refusal, refusal)
	if counts := node.GetCounts(); counts != (frontendtest.Counts{}) {
		t.Errorf("counts = %+v, expected that no request reaches the node", counts)
	}
	serve(0).expect("nil", "+PONG", "+OK", "[nil nil]")
}

func TestBusyServerRefusesOnlyClientsOfOtherRegions(t *testing.T) {
	shedder, now := new(flow.Shedder), clock.Now().Add(time.Hour)
	for ; shedder.GetLoad(now) != flow.LoadBusy; now = now.Add(time.Millisecond) {
		shedder.ShouldShed(now, flow.MaxQueueDelay)
	}
	for name, expected := range map[string]string{"region=r1": "nil", "lodestar-region=r0,pod=3": "nil", "checkout,lodestar-region=r1": "-RETRYAFTER ... overloaded"} {
		naming := encodeCommand("CLIENT", "SETNAME", name)
		stream := &memoryStream{input: []byte(naming + encodeCommand("GET", "k")), readBytes: len(naming), queueDelay: flow.MaxQueueDelay}
		serveToEnd(t, Options{Node: frontendtest.NewNode(wire.Member{Region: "r0"}), BufferLimit: frontend.NewBufferLimit(defaultLimitBytes), Shedder: shedder}, stream)
		(&testClient{t: t, reader: bufio.NewReader(&stream.output)}).expect("+OK", expected)
	}
}

func TestPendingWritesLeaveMemoryForReads(t *testing.T) {
	f := startFixture(t, smallestLimitBytes, disableShedding, func(options *Options) { options.DrainTimeout = time.Millisecond })
	f.node.SetHolding(true)
	reader, writers := f.connect(), connectMany(f, 400)
	writers[len(writers)-1].send("PING")
	writers[len(writers)-1].expect("+PONG")
	for _, writer := range writers {
		writer.send("SET k " + largestValue[:12_000])
	}
	waitUntil(t, "each write is held or refused", func() bool { return int(testutil.ToFloat64(f.server.commandCounter)) > len(writers) })
	f.node.SetHolding(false)
	reader.send("EXISTS " + strings.Join(makeKeys(500), " "))
	reader.expect(":0")
}

// BenchmarkRemotePage measures a page of which every key waits for the node, without the kernel.
func BenchmarkRemotePage(b *testing.B) {
	readPage, _, _ := startRemotePages()
	b.ReportAllocs()
	for b.Loop() {
		readPage()
	}
}

func TestConnectionClosesWhileTheGroupHoldsTheLoopsInput(t *testing.T) {
	node := frontendtest.NewNode(wire.Member{})
	node.Put("a", "1")
	value := strings.Repeat("v", loopReadBytes*2/3)
	closing := &memoryStream{input: []byte("GET a\nQUIT\nECHO " + value + "\n"), readBytes: loopReadBytes}
	other := &memoryStream{input: []byte("GET a\nECHO " + value + "\n"), readBytes: loopReadBytes}
	first := NewServer(Options{Node: node, BufferLimit: frontend.NewBufferLimit(defaultLimitBytes)}).NewHandler(closing).(soleConnection)
	first.connection.ServeStream()
	newConnection(first.loop, other, first.server.admitConnection(0)).ServeStream()
	if replies, expected := closing.output.String(), "$1\r\n1\r\n+OK\r\n"; replies != expected || !closing.isClosed {
		t.Errorf("replies = %q and isClosed = %v, expected %q and true", replies, closing.isClosed, expected)
	}
	if replies := other.output.String(); !strings.HasSuffix(replies, "\r\n"+value+"\r\n") {
		t.Errorf("the other connection's replies = %.40q, expected them to end with its value", replies)
	}
}
