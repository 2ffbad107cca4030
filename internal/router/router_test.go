package router

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/placement"
)

// mockSocket records a connection's output.
type mockSocket struct {
	connection          *Connection
	output              []byte
	isLagging, isClosed bool
}

func (s *mockSocket) Write(data []byte) { s.output = append(s.output, data...) }
func (*mockSocket) GetUnsentBytes() int { return 0 }
func (s *mockSocket) IsLagging() bool   { return s.isLagging }
func (s *mockSocket) Close()            { s.isClosed = true }

// fixture is a router in r0 with two nodes: one in r0 and one in r1.
type fixture struct {
	*Router
	// Dispatcher is the first one.
	*Dispatcher
	// woken has the dispatchers that the router has asked to run.
	woken    dispatcherSet
	sockets  []*mockSocket
	outcomes []Outcome
}

func (f *fixture) Dial(_, _ string, connection *Connection) Socket {
	f.sockets = append(f.sockets, &mockSocket{connection: connection})
	return f.sockets[len(f.sockets)-1]
}

func (f *fixture) WakeDispatcher(index int) { f.woken |= 1 << index }

func (f *fixture) startRouter(now clock.Instant, config Config) {
	f.Router = New(now, config, f)
	f.Dispatcher = f.dispatchers[0]
}

func (f *fixture) HandleOutcome(outcome *Outcome) {
	kept := *outcome
	kept.Value = bytes.Clone(outcome.Value)
	f.outcomes = append(f.outcomes, kept)
}

func newFixture(config Config) *fixture {
	f := new(fixture)
	config.Region = "r0"
	f.startRouter(clock.Instant(time.Hour), config)
	placementMap := &placement.Map{Epoch: 1, PartitionCount: 1}
	for index, region := range []string{"r0", "r1"} {
		placementMap.Nodes = append(placementMap.Nodes, placement.Node{Member: wire.Member{Name: region, Region: region}})
		placementMap.Regions = append(placementMap.Regions, placement.Region{Name: region, Owners: []placement.NodeIndex{placement.NodeIndex(index)}})
	}
	f.SetPlacement(f.now, placementMap)
	for index, node := range placementMap.Nodes {
		f.deliver(index, native.AppendFrame([]byte(native.UpgradeReply), native.TypeHello, &native.Hello{Member: node.Member, Status: native.Status{IsReady: true}}))
	}
	return f
}

// deliver passes data to the router one byte at a time.
func (f *fixture) deliver(socketIndex int, data []byte) {
	for index := range data {
		f.sockets[socketIndex].connection.HandleInput(f.now, data[index:index+1])
	}
	f.Advance(f.now)
}

func (f *fixture) deliverResult(socketIndex int, result frontend.Result) {
	f.deliver(socketIndex, native.AppendReply(nil, &native.Reply{Result: result}))
}

// runFor advances the time, while the listed sockets answer pings.
func (f *fixture) runFor(duration time.Duration, responsive ...int) {
	for range duration / TickInterval {
		f.Advance(f.now.Add(TickInterval))
		for _, index := range responsive {
			f.deliver(index, native.AppendFrame(nil, native.TypePong, nil))
		}
	}
}

func (f *fixture) start(operation Operation) {
	operation.Handler = f
	f.Submit(f.now, &operation)
	f.Advance(f.now)
}

func TestWriteWithAConnectionTakesNoOtherRoute(t *testing.T) {
	f := newFixture(Config{})
	write := Operation{Kind: frontend.OperationDelete, Key: []byte("written"), Connection: f.sockets[1].connection}
	f.start(write)
	f.deliverResult(1, frontend.Result{Status: frontend.StatusRefused, Reason: frontend.ReasonNoOrigin})
	write.Connection.HandleClose(f.now, io.EOF)
	f.start(write)
	if len(f.outcomes) != 2 || f.outcomes[0].Connection != write.Connection || f.outcomes[1].Code != frontend.RefusalNoRoute {
		t.Errorf("outcomes = %+v, expected the node's refusal and then the router's", f.outcomes)
	}
	if strings.Contains(string(f.sockets[0].output), "written") {
		t.Errorf("output to the other node = %q, expected no write", f.sockets[0].output)
	}
}

func TestWriteOnALostConnectionIsUnknownAndNeverResent(t *testing.T) {
	f := newFixture(Config{})
	f.start(Operation{Kind: frontend.OperationDelete, Key: []byte("written")})
	f.sockets[0].connection.HandleClose(f.now, io.EOF)
	f.Advance(f.now)
	if len(f.outcomes) != 1 || f.outcomes[0].Status != frontend.StatusUnknown || strings.Contains(string(f.sockets[1].output), "written") {
		t.Errorf("outcomes = %+v and the other node received %q, expected an unknown result and no write", f.outcomes, f.sockets[1].output)
	}
}

func TestHedgeRefusalDoesNotEndARead(t *testing.T) {
	f := newFixture(Config{Timeout: 10 * time.Second})
	for range 40 {
		f.start(Operation{})
	}
	f.runFor(2*routing.MaxReplyTimeout, 0, 1)
	f.deliverResult(1, frontend.Result{Status: frontend.StatusRefused})
	f.runFor(3*time.Second, 0, 1)
	f.deliverResult(0, frontend.Result{Status: frontend.StatusOK})
	if f.GetStatistics().HedgeCount == 0 || len(f.outcomes) != 1 || f.outcomes[0].Status != frontend.StatusOK {
		t.Errorf("outcomes = %+v after %d hedges, expected the first node's answer", f.outcomes, f.GetStatistics().HedgeCount)
	}
}

func TestOwnDelayIsNoStall(t *testing.T) {
	f := newFixture(Config{})
	f.start(Operation{})
	f.Advance(f.now.Add(time.Second))
	f.sockets[0].isLagging = true
	f.runFor(time.Second, 1)
	if count := f.GetStatistics().StallCount; count != 0 {
		t.Errorf("stall count = %d after a pause and a lag of this process, expected 0", count)
	}
	f.sockets[0].isLagging = false
	f.runFor(time.Second, 1)
	if count := f.GetStatistics().StallCount; count != 1 {
		t.Errorf("stall count = %d after the node's silence, expected 1", count)
	}
}

func TestSocketLagsOnlyByItsOwnDelay(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, dialErr := net.Dial("tcp", listener.Addr().String())
	peer, err := listener.Accept()
	if err := errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	defer peer.Close()
	s, pendingQueue := new(socket), newQueueConn(conn)
	s.stream = &blockingStream{pendingQueue: pendingQueue}
	pendingQueue.isWriterStarting.Store(true)
	if !s.IsLagging() {
		t.Error("IsLagging = false before the writer has run, expected true")
	}
	_, _ = pendingQueue.Write(make([]byte, 32<<20))
	if _, err := peer.Read(make([]byte, 1)); err != nil || s.IsLagging() {
		t.Errorf("IsLagging = true while a write blocks (%v), expected false", err)
	}
	// The second byte arrives with the first, and stays unread.
	_, _ = peer.Write([]byte{1, 2})
	if _, err := conn.Read(make([]byte, 1)); err != nil || !s.IsLagging() {
		t.Errorf("IsLagging = false with unread input (%v), expected true", err)
	}
}

func TestReadDoesNotAllocate(t *testing.T) {
	f := newFixture(Config{})
	socket, page := f.sockets[0], []*Operation{{Key: []byte("price:{1}"), Handler: f}}
	frame := []byte{4, 0, 0, 0, byte(native.TypeResults), 0, 0, 1, 0}
	f.outcomes, socket.output = make([]Outcome, 0, 64), make([]byte, 0, 4096)
	allocationCount := testing.AllocsPerRun(50, func() {
		f.Submit(f.now, page...)
		f.Advance(f.now)
		socket.connection.HandleInput(f.now, frame)
		frame[5] += 2 // the next ID, as a signed varint
	})
	if allocationCount != 0 || len(f.outcomes) != 51 {
		t.Errorf("allocationCount = %v with %d outcomes, expected 0 with 51", allocationCount, len(f.outcomes))
	}
}

func TestOnlyALateFlushIsALag(t *testing.T) {
	conn, _ := net.Pipe()
	s := &socket{driver: &Driver{Router: newFixture(Config{}).Router}}
	s.stream = &blockingStream{pendingQueue: newQueueConn(conn)}
	s.Write([]byte{1})
	for _, expected := range []bool{false, true} {
		if s.IsLagging() != expected {
			t.Errorf("IsLagging = %t at %v after a write, expected %t", !expected, s.driver.Router.monitor.now.Sub(s.flushDueAt), expected)
		}
		s.driver.Router.monitor.now = s.driver.Router.monitor.now.Add(routing.StallMargin)
	}
}

func TestSharedReplyCoversEveryDeadlineToWithinATick(t *testing.T) {
	f := newFixture(Config{})
	for index := range 6 {
		f.Submit(f.now, &Operation{Key: []byte("shared"), Handler: f, Deadline: f.now.Add(time.Second + time.Duration(index)*TickInterval*2/3)})
	}
	f.Advance(f.now)
	if count := strings.Count(string(f.sockets[0].output), "shared"); count != 3 {
		t.Errorf("%d reads were sent, expected one for each of the 3 pairs", count)
	}
}

func TestLongestTimeoutDoesNotExpire(t *testing.T) {
	f := newFixture(Config{Timeout: math.MaxInt64})
	f.start(Operation{Key: []byte("a")})
	if f.runFor(5*time.Second, 0, 1); len(f.outcomes) > 0 {
		t.Errorf("outcomes = %+v, expected none", f.outcomes)
	}
}
