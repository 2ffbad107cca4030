package loadgen

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

// startRESPNode returns a generator whose only node answers each command with
// reply(arguments). An empty reply closes the connection.
func startRESPNode(t *testing.T, reply func(arguments []string) string) *Generator {
	options := testOptions
	options.Timeout = time.Minute
	options.Nodes = []history.Node{{Name: "node", Region: "r0", Addr: listenForCommands(t, reply)}}
	return startGenerator(t, options, &fakeFleet{})
}

func listenForCommands(t *testing.T, reply func(arguments []string) string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var server sync.WaitGroup
	server.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			server.Go(func() { serveCommands(conn, reply) })
		}
	})
	t.Cleanup(func() {
		_ = listener.Close()
		server.Wait()
	})
	return listener.Addr().String()
}

func serveCommands(conn net.Conn, reply func([]string) string) {
	defer conn.Close()
	commands := blockingReader{source: conn}
	readElement := func() (next element, err error) {
		err = commands.readWhole(func(reader *replyReader) (err error) {
			next, err = reader.readElement()
			return err
		})
		return next, err
	}
	for header, err := readElement(); err == nil; header, err = readElement() {
		count, _ := strconv.Atoi(string(header.text))
		var arguments []string
		for range count {
			argument, err := readElement()
			if err != nil {
				return
			}
			arguments = append(arguments, string(argument.text))
		}
		text := reply(arguments)
		if text == "" {
			// Closing with unread commands would reset the connection, which discards replies in transit.
			_ = conn.(*net.TCPConn).CloseWrite()
			_, _ = io.Copy(io.Discard, conn)
			return
		}
		if _, err := io.WriteString(conn, text); err != nil {
			return
		}
	}
}

func openSession(t *testing.T, g *Generator) *Session {
	t.Helper()
	session, err := g.OpenSession(t.Context(), "node")
	if err != nil {
		t.Fatal(err)
	}
	return session
}

func waitForPipeline(t *testing.T, pipeline *Pipeline) []history.Operation {
	t.Helper()
	operations, err := pipeline.Wait(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return operations
}

func TestSessionRecordsEachKindOfReply(t *testing.T) {
	tests := []struct {
		request        Request
		command, reply string
		expected       history.Operation
	}{
		{
			Request{}, "LS.GET price:{0}", "*4\r\n$3\r\na\r\n\r\n:7\r\n+stale\r\n+peer\r\n",
			history.Operation{Outcome: history.OutcomeStale, Version: 7, Source: history.SourcePeer, Digest: history.DigestValue([]byte("a\r\n"))},
		},
		{
			Request{Kind: history.KindStrictGet, MinVersion: 3}, "LS.GET price:{0} MINVERSION 3 STRICT", "*4\r\n$-1\r\n:3\r\n$5\r\nfresh\r\n$5\r\nlocal\r\n",
			history.Operation{Outcome: history.OutcomeOK, Version: 3, Source: history.SourceLocal},
		},
		{Request{Kind: history.KindDelete, Key: 1}, "LS.DEL stock:{0}", ":9\r\n", history.Operation{Outcome: history.OutcomeOK, Version: 9}},
		{Request{Kind: history.KindDelete, Key: 2}, "LS.DEL catalog:{0}", "-UNKNOWN timeout\r\n", history.Operation{Outcome: history.OutcomeUnknown}},
		{Request{Key: 1}, "LS.GET stock:{0}", "-RETRYAFTER 5 busy\r\n", history.Operation{Outcome: history.OutcomeRefused}},
		{Request{MinVersion: 99}, "LS.GET price:{0} MINVERSION 99", "-ERR no such version\r\n", history.Operation{Outcome: history.OutcomeInvalid}},
		{Request{Kind: history.KindDelete}, "LS.DEL price:{0}", "", history.Operation{Outcome: history.OutcomeUnknown}},
	}
	replies := make(map[string]string)
	var requests []Request
	for _, test := range tests {
		replies[test.command], requests = test.reply, append(requests, test.request)
	}
	g := startRESPNode(t, func(arguments []string) string { return replies[strings.Join(arguments, " ")] })
	session := openSession(t, g)
	for index, actual := range waitForPipeline(t, session.Send(requests...)) {
		expected := tests[index].expected
		if actual.Outcome != expected.Outcome || actual.Version != expected.Version || actual.Source != expected.Source ||
			actual.Digest != expected.Digest || actual.Node != 1 || actual.Connection == 0 || actual.Position != uint32(index) {
			t.Errorf("%s is recorded as %+v, expected %+v at position %d", tests[index].command, actual, expected, index)
		}
	}
	if outcome := waitForPipeline(t, session.Send(Request{}))[0].Outcome; outcome != history.OutcomeUnsent {
		t.Errorf("outcome on a lost connection is %v, expected unsent", outcome)
	}
	if counts := getCounts(g, history.ClassProbe); counts[history.Reads] != 5 || counts[history.Writes] != 3 {
		t.Errorf("recorded counts are %v, expected 5 reads and 3 writes", counts)
	}
	if err := g.Close(); err != nil {
		t.Errorf("Close = %v, expected nil after a lost connection", err)
	}
}

func TestMalformedReplyFailsClose(t *testing.T) {
	for _, reply := range []string{"\n", "+OK\r\n", "-MOVED 1 x\r\n", "$9999999\r\n", "$1\r\nabc", "*4\r\n$-1\r\n:1\r\n+new\r\n+local\r\n", "*4\r\n$-1\r\n+1\r\n+fresh\r\n+local\r\n"} {
		g := startRESPNode(t, func([]string) string { return reply })
		outcome := waitForPipeline(t, openSession(t, g).Send(Request{}))[0].Outcome
		if err := g.Close(); !errors.Is(err, errMalformedReply) || outcome != history.OutcomeUnknown {
			t.Errorf("reply %q gives outcome %v and error %v, expected unknown and errMalformedReply", reply, outcome, err)
		}
	}
}

func TestCloseRecordsUnansweredWrite(t *testing.T) {
	received, resume := make(chan string, 1), make(chan struct{})
	defer close(resume)
	g := startRESPNode(t, func(arguments []string) string {
		received <- arguments[2]
		<-resume
		return ""
	})
	pipeline := openSession(t, g).Send(Request{Kind: history.KindSet, ValueBytes: 5000})
	value := <-received
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := pipeline.Wait(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("Wait = %v, expected context.Canceled", err)
	}
	if err := g.Close(); err != nil {
		t.Fatal(err)
	}
	write := waitForPipeline(t, pipeline)[0]
	if len(value) != 5000 || write.Digest != history.DigestValue([]byte(value)) || getCounts(g, history.ClassProbe)[history.UnknownWrites] != 1 {
		t.Errorf("write of %d bytes is recorded as %+v, expected one unknown write of 5000 bytes with their digest", len(value), write)
	}
}

func TestRESPTrafficExposesNodeThatIgnoresWrites(t *testing.T) {
	lastVersion := 1
	g := startRESPNode(t, func(arguments []string) string {
		if arguments[0] == "LS.SET" {
			lastVersion++
			return fmt.Sprintf(":%d\r\n", lastVersion)
		}
		value, _ := testOptions.Dataset.AppendValue(nil, []byte(arguments[1]))
		return fmt.Sprintf("*4\r\n$%d\r\n%s\r\n:1\r\n+fresh\r\n+local\r\n", len(value), value)
	})
	offerLoad(t, g, Mix{RESPRate: 4000}, 0)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		report := checkHistory(g)
		if !report.Verdicts[checker.MonotonicPerNode].Holds() && !report.Verdicts[checker.Strict].Holds() && !report.Verdicts[checker.MinVersion].Holds() {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("expected violations of monotonicity, STRICT and MINVERSION:\n%v", report)
		}
	}
}

func TestBurstOpensAllPipelinesBeforeAnyReply(t *testing.T) {
	const readCount, expectedConnectionCount = 1050, 11
	var commandCount atomic.Int64
	allArrived := make(chan struct{})
	g := startRESPNode(t, func([]string) string {
		if commandCount.Add(1) == expectedConnectionCount {
			close(allArrived)
		}
		select {
		case <-allArrived:
		case <-t.Context().Done():
		}
		return "-RETRYAFTER 5 busy\r\n"
	})
	g.Burst(t.Context(), history.NewKey(0, 1), readCount)
	if refusedCount := getCounts(g, history.ClassBurst)[history.Refused]; refusedCount != readCount || commandCount.Load() != readCount {
		t.Errorf("the node received %d reads and %d replies are recorded, expected %d", commandCount.Load(), refusedCount, readCount)
	}
}

func TestBurstRecordsUnreachableNodesInEveryRegion(t *testing.T) {
	g := startGenerator(t, testOptions, &fakeFleet{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	g.Burst(ctx, history.NewKey(0, 1), 900)
	for _, region := range g.History().Regions() {
		counts := g.History().Score(history.Filter{Classes: []history.Class{history.ClassBurst}, Regions: []string{region}}).Counts
		if counts[history.Unsent] != 300 {
			t.Errorf("region %s has %d unsent reads, expected 300", region, counts[history.Unsent])
		}
	}
}

func TestBurstSkipsTheSidecarOfAnotherMachine(t *testing.T) {
	options := newPartOptions(0)
	options.Part.Host = "first"
	options.Nodes = append([]history.Node{{Name: "sidecar", Region: "r0", Addr: "second:7650", IsSidecar: true}}, options.Nodes...)
	g := startGenerator(t, options, &fakeFleet{})
	if nodes := g.listBurstNodes(history.NewKey(0, 1)); len(nodes) != 1 || nodes[0].IsSidecar {
		t.Errorf("nodes = %v, expected only the cache node of r0", nodes)
	}
}
