package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

func makeResult(version keyspace.Version, value string) frontend.Result {
	return frontend.Result{Status: frontend.StatusOK, Source: frontend.SourcePeer, Exists: value != "", Version: version, Value: []byte(value)}
}

func startHoldingFixture(t *testing.T, adjustments ...func(*Options)) (*fixture, *testClient) {
	f := startFixture(t, defaultLimitBytes, adjustments...)
	f.node.SetHolding(true)
	return f, f.connect()
}

func describeRequests(requests []*frontend.Request) string {
	var descriptions []string
	for _, request := range requests {
		descriptions = append(descriptions, []string{"read ", "set ", "delete "}[request.Operation]+string(request.Key))
	}
	return strings.Join(descriptions, ", ")
}

// takeExpected takes the next held requests, which must match the description.
func (f *fixture) takeExpected(expected string) []*frontend.Request {
	f.t.Helper()
	requests := f.node.TakeHeld(f.t, strings.Count(expected, ",")+1)
	if actual := describeRequests(requests); actual != expected {
		f.t.Fatalf("submitted requests = %q, expected %q", actual, expected)
	}
	return requests
}

func TestPipelinedMissesWaitConcurrently(t *testing.T) {
	f, client := startHoldingFixture(t)
	keys := makeKeys(100)
	for _, key := range keys {
		client.send("GET " + key)
	}
	for _, request := range slices.Backward(f.node.TakeHeld(t, len(keys))) {
		request.Done(makeResult(1, string(request.Key)))
	}
	client.expect(keys...)
}

func TestBatchCostsOneLookupAndOneSubmit(t *testing.T) {
	f := startFixture(t, defaultLimitBytes)
	client := f.connect()
	client.send("GET a", "MGET b c", "EXISTS d", "LS.GET e")
	client.expect("nil", "[nil nil]", ":0", "[nil :0 fresh origin]")
	expected := frontendtest.Counts{ReadLocalCalls: 1, SubmitCalls: 1, SubmittedRequests: 5}
	if counts := f.node.GetCounts(); counts != expected {
		t.Fatalf("counts = %+v, expected %+v", counts, expected)
	}
}

func TestReceivedAtFollowsTheSend(t *testing.T) {
	f, client := startHoldingFixture(t)
	// A read behind another command is not executed with the loop's group.
	for index, splitIndex := range []int{0, 0, 5, 5, 0} {
		command := encodeCommand("GET", "k")
		if index == 4 {
			command = "\r\n" + command
		}
		if splitIndex > 0 {
			client.sendRaw(encodeCommand("PING") + command[:splitIndex])
			client.expect("+PONG")
		}
		sentAt := clock.Now()
		client.sendRaw(command[splitIndex:])
		request := f.takeExpected("read k")[0]
		if request.ReceivedAt < sentAt || request.Session == nil {
			t.Errorf("ReceivedAt = %d and Session = %v, expected at least %d and a session", request.ReceivedAt, request.Session, sentAt)
		}
		f.node.Complete(request)
		client.expect("nil")
	}
}

// The reads of "marker" show that the server has executed everything before them.
func TestOperationsOnOneKeyWaitForEachOther(t *testing.T) {
	f, client := startHoldingFixture(t)
	client.send("GET k", "SET k a", "SET k b", "GET k", "STRLEN k", "DEL k", "GET marker")
	f.node.Complete(f.takeExpected("read k, read marker")...)
	writes := f.takeExpected("set k, set k")
	firstResult := f.node.Execute(writes[0])
	f.node.Complete(writes[1])
	client.send("GET marker")
	f.node.Complete(f.takeExpected("read marker")...)
	writes[0].Done(firstResult)
	f.node.Complete(f.takeExpected("read k, read k")...)
	f.node.Complete(f.takeExpected("delete k")...)
	client.expect("nil", "+OK", "+OK", "b", ":1", ":1", "nil", "nil")
}

func TestHitWaitsForEarlierWrite(t *testing.T) {
	f, client := startHoldingFixture(t)
	f.node.Put("k", "old")
	client.send("SET k new", "GET k")
	f.node.Complete(f.takeExpected("set k")...)
	f.node.Complete(f.takeExpected("read k")...)
	client.expect("+OK", "new")
}

func TestLowerVersionIsReplaced(t *testing.T) {
	refusal, stale := frontendtest.Refuse(time.Second, "busy"), makeResult(9, "nine")
	stale.IsStale = true
	tests := map[string]struct {
		commands []string
		results  []frontend.Result
		expected []string
	}{
		"across commands": {[]string{"GET k", "LS.GET k"}, []frontend.Result{makeResult(8, "new"), makeResult(7, "old")}, []string{"new", "[new :8 fresh peer]"}},
		"within MGET":     {[]string{"MGET k k k"}, []frontend.Result{makeResult(8, "b"), makeResult(7, "a"), makeResult(9, "c")}, []string{"[b b c]"}},
		"by a delete":     {[]string{"GET k", "EXISTS k"}, []frontend.Result{makeResult(8, ""), makeResult(7, "old")}, []string{"nil", ":0"}},
		"past a refusal": {
			[]string{"GET k", "GET k", "STRLEN k"}, []frontend.Result{makeResult(8, "newer"), refusal, makeResult(7, "old")},
			[]string{"newer", "-RETRYAFTER 1000 busy", ":5"},
		},
		// The earlier proof does not cover the time of the later command.
		"a marked reply":    {[]string{"GET k", "LS.GET k"}, []frontend.Result{makeResult(10, "ten"), stale}, []string{"ten", "[ten :10 stale peer]"}},
		"by a marked reply": {[]string{"LS.MGET k k"}, []frontend.Result{stale, makeResult(7, "old")}, []string{"[[nine :9 stale peer] [nine :9 fresh peer]]"}},
	}
	for name, test := range tests {
		for _, isReversed := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/reversed=%v", name, isReversed), func(t *testing.T) {
				f, client := startHoldingFixture(t)
				client.send(test.commands...)
				requests := f.node.TakeHeld(t, len(test.results))
				for index := range requests {
					if isReversed {
						index = len(requests) - 1 - index
					}
					requests[index].Done(test.results[index])
				}
				client.expect(test.expected...)
			})
		}
	}
}

func TestHitBehindMissIsReplaced(t *testing.T) {
	f, client := startHoldingFixture(t)
	client.send("GET k")
	first := f.takeExpected("read k")[0]
	f.node.Put("k", "old")
	client.send("GET k", "GET marker")
	f.node.Complete(f.takeExpected("read marker")...)
	first.Done(makeResult(8, "new"))
	client.expect("new", "new", "nil")
}

func TestValueIsReadAgainBeforeLaterWrite(t *testing.T) {
	f, client := startHoldingFixture(t)
	client.send("EXISTS k", "GET k", "SET k mine")
	requests := f.takeExpected("read k, read k")
	requests[1].Done(makeResult(7, "old"))
	requests[0].Done(makeResult(8, "new"))
	f.takeExpected("read k")[0].Done(makeResult(8, "new"))
	f.node.Complete(f.takeExpected("set k")...)
	client.expect(":1", "new", "+OK")
}

// descendingReader answers each call with descending versions, as concurrent lookups may.
type descendingReader struct{}

func (descendingReader) ReadLocal(_ clock.Instant, keys [][]byte, results []frontend.Result) int {
	for index := range keys {
		results[index] = makeResult(keyspace.Version(9-index), strconv.Itoa(9-index))
	}
	return len(keys)
}

type readerNode struct {
	frontend.Node
	reader frontend.LocalReader
}

func (n readerNode) NewLocalReader() frontend.LocalReader { return n.reader }

func TestDuplicateHitsInOneLookupNeverDescend(t *testing.T) {
	client := startFixture(t, defaultLimitBytes, func(options *Options) { options.Node = readerNode{options.Node, descendingReader{}} }).connect()
	client.send("MGET a b a c", "GET b")
	client.expect("[9 8 9 6]", "8")
}

// TestRandomSchedules pipelines reads and writes of a few keys. The node executes
// writes in order and reads at any time, delivers results in any order, and takes
// writes from another client. Large values force drops on the smallest limit.
func TestRandomSchedules(t *testing.T) {
	const seedCount = 24
	for seed := uint64(0); seed < seedCount; seed += seedCount / testsize.ChooseCount(seedCount, 2) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, smallestLimitBytes, func(options *Options) {
				// The stall timer wakes a blocked connection, which would hide a lost wake-up.
				options.DrainTimeout, options.StallTimeout = time.Millisecond, 2*stallChecksPerTimeout*testTimeout
			})
			f.node.SetHolding(true)
			f.node.SetReturnsState(seed >= 12)
			random, keys := rand.New(rand.NewPCG(seed, 0)), makeKeys(3)
			lines := make([]string, 400)
			for index := range lines {
				key := keys[random.IntN(len(keys))]
				lines[index] = []string{"LS.GET " + key, "LS.MGET " + key + " " + key, "STRLEN " + key, "LS.SET " + key + " own" + strconv.Itoa(index)}[min(random.IntN(7)/2, 3)]
			}
			client := f.connect()
			client.send(lines...)
			stop, stopped := make(chan struct{}), make(chan struct{})
			go func() {
				defer close(stopped)
				runRandomNode(f, random, keys, "foreign"+strings.Repeat("x", int(seed%2)*300_000), stop)
			}()
			defer func() {
				f.node.SetHolding(false)
				close(stop)
				<-stopped
			}()
			checkReplyOrder(client, lines)
		})
	}
}

func runRandomNode(f *fixture, random *rand.Rand, keys []string, foreignValue string, stop <-chan struct{}) {
	var steps []func()
	for {
		for _, request := range f.node.TakeHeld(f.t, f.node.GetHeldCount()) {
			execute := func() {
				result := f.node.Execute(request)
				steps = append(steps, func() { request.Done(result) })
			}
			if request.Operation == frontend.OperationRead {
				steps = append(steps, execute)
			} else {
				execute()
			}
		}
		if len(steps) == 0 {
			select {
			case <-stop:
				return
			case <-time.After(50 * time.Microsecond):
				continue
			}
		}
		index := random.IntN(len(steps))
		step := steps[index]
		steps = slices.Delete(steps, index, index+1)
		step()
		if key := keys[random.IntN(len(keys))]; random.IntN(2) == 0 {
			f.node.Put(key, foreignValue)
		} else {
			f.node.Evict(key)
		}
	}
}

// checkReplyOrder requires that versions never fall, and that each write's version exceeds all earlier replies.
func checkReplyOrder(client *testClient, lines []string) {
	versions, values := map[string]int{}, map[string]string{}
	for index, line := range lines {
		words, reply := strings.Fields(line), client.readReply()
		key, fields := words[1], strings.Split(reply, " ")
		switch words[0] {
		case "STRLEN":
			continue
		case "LS.SET":
			fields = []string{words[2], reply, "", ""}
			versions[key]++
			delete(values, key)
		}
		for element := range slices.Chunk(fields, 4) {
			element[0] = strings.TrimLeft(element[0], "[")
			version, err := strconv.Atoi(strings.TrimPrefix(element[1], ":"))
			if value, isKnown := values[key]; err != nil || version < versions[key] || version == versions[key] && isKnown && value != element[0] {
				client.t.Fatalf("reply %d to %q = %.60q at version %d, expected at least version %d (%.20q)", index, line, reply, version, versions[key], value)
			}
			versions[key], values[key] = version, element[0]
		}
	}
}

func TestHalfClosedClientGetsReplies(t *testing.T) {
	f, client := startHoldingFixture(t)
	client.send("SET k v", "GET k")
	if err := client.socket.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	f.node.Complete(f.takeExpected("set k")...)
	f.node.Complete(f.takeExpected("read k")...)
	client.expect("+OK", "v")
	client.expectEOF()
}

func TestShutdownAnswersPendingCommands(t *testing.T) {
	f, client := startHoldingFixture(t)
	idleClient := f.connect()
	idleClient.send("PING")
	idleClient.expect("+PONG")
	client.send("SET k v", "GET k")
	write := f.takeExpected("set k")
	f.cancel()
	idleClient.expectEOF()
	f.node.Complete(write...)
	f.node.Complete(f.takeExpected("read k")...)
	client.expect("+OK", "v")
	client.expectEOF()
}

func TestDrainTimeoutFailsPendingCommands(t *testing.T) {
	f, client := startHoldingFixture(t, abortAtShutdown)
	client.send("SET a v", "GET b", "SET b v", "PING")
	requests := f.takeExpected("set a, read b")
	f.cancel()
	client.expect("-UNKNOWN the node is shutting down", "-RETRYAFTER ...", "-RETRYAFTER ...", "+PONG")
	client.expectEOF()
	f.node.Complete(requests...)
}
