package router

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/verify/testsize"
)

// slowLink answers the requests of a fixture's first socket in order, repliesPerTick at a time.
type slowLink struct {
	*fixture
	value          []byte
	repliesPerTick int
	readCount      int
	// frameReads holds the unanswered reads of the current frame.
	frameReads []native.Request
	// socketIndex is that of the node's latest connection.
	socketIndex int
	// hasFailover makes the other region answer while that connection is being replaced.
	hasFailover bool
}

// acceptRedial answers the handshake of a connection that has replaced the node's. The requests of that one are lost.
func (s *slowLink) acceptRedial() {
	if latest := len(s.sockets) - 1; s.sockets[s.socketIndex].isClosed && s.sockets[latest].connection.link == s.sockets[0].connection.link && !s.sockets[latest].isClosed {
		s.socketIndex, s.frameReads, s.sockets[latest].output = latest, nil, nil
		hello := native.Hello{Member: s.sockets[0].connection.link.member, Status: native.Status{IsReady: true}}
		s.deliver(latest, native.AppendFrame([]byte(native.UpgradeReply), native.TypeHello, &hello))
	}
}

func (s *slowLink) serveRequests(t *testing.T) {
	if s.hasFailover && s.sockets[0].connection.link.duty == dutyRotating {
		remote := slowLink{fixture: s.fixture, repliesPerTick: s.repliesPerTick}
		remote.serveSocket(t, s.sockets[1])
	}
	s.sockets[1].output = nil
	s.acceptRedial()
	s.serveSocket(t, s.sockets[s.socketIndex])
}

func (s *slowLink) serveSocket(t *testing.T, socket *mockSocket) {
	for replyCount := 0; replyCount < s.repliesPerTick && len(s.frameReads)+len(socket.output) > 0; {
		if len(s.frameReads) > 0 {
			reply := native.Reply{ID: s.frameReads[0].ID, Result: frontend.Result{Status: frontend.StatusOK, Exists: true, Value: s.value}}
			s.frameReads, replyCount = s.frameReads[1:], replyCount+1
			socket.connection.HandleInput(s.now, native.AppendReply(nil, &reply))
			continue
		}
		frame, rest, err := native.SplitFrame(socket.output, wire.MaxFrameBytes)
		socket.output = rest
		switch frame.Type {
		case native.TypePing:
			socket.connection.HandleInput(s.now, native.AppendFrame(nil, native.TypePong, nil))
		case native.TypeReads:
			s.frameReads, err = native.DecodeReads(frame.Body)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

// offerReads returns the numbers of reads that were answered and that failed during duration.
func (s *slowLink) offerReads(t *testing.T, readsPerTick int, duration time.Duration) (answeredCount, failedCount int) {
	s.outcomes = nil
	for range duration / TickInterval {
		for range readsPerTick {
			s.readCount++
			s.start(Operation{Key: fmt.Append(nil, s.readCount)})
		}
		s.serveRequests(t)
		s.runFor(TickInterval, 1)
	}
	for _, outcome := range s.outcomes {
		if outcome.Status == frontend.StatusOK {
			answeredCount++
		}
	}
	return answeredCount, len(s.outcomes) - answeredCount
}

func newSlowLink(valueBytes, repliesPerTick int) *slowLink {
	s := &slowLink{fixture: newFixture(Config{}), value: make([]byte, valueBytes), repliesPerTick: repliesPerTick}
	s.sockets[0].output = nil
	return s
}

func TestRepliesToExpiredReadsDoNotOutlastASpike(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	const repliesPerSecond = 1000
	for _, valueBytes := range []int{100, 4 << 10, 64 << 10} {
		for _, readsPerTick := range []int{20, 50, 100} {
			s := newSlowLink(valueBytes, repliesPerSecond/int(time.Second/TickInterval))
			s.offerReads(t, 5, time.Second)
			s.offerReads(t, readsPerTick, 3*time.Second)
			if answeredCount, _ := s.offerReads(t, readsPerTick, 3*time.Second); answeredCount < 3*repliesPerSecond*9/10 {
				t.Errorf("%d bytes, %d reads per tick: %d reads were answered in 3 s of the spike, expected 90%% of the link's capacity", valueBytes, readsPerTick, answeredCount)
			}
			s.offerReads(t, 5, 2*time.Second)
			if _, failedCount := s.offerReads(t, 5, 3*time.Second); failedCount > 0 {
				t.Errorf("%d bytes, %d reads per tick: %d reads failed from 2 s after the spike, expected 0", valueBytes, readsPerTick, failedCount)
			}
		}
	}
}

// The link carries 200 replies a second, and the base load needs half of that.
func TestRepliesToOneLargeBurstDoNotOutlastIt(t *testing.T) {
	s := newSlowLink(32, 2)
	if _, failedCount := s.offerReads(t, 1, time.Second); failedCount > 0 {
		t.Fatalf("%d reads failed before the burst, expected 0", failedCount)
	}
	s.value, s.hasFailover = make([]byte, 64<<10), true
	s.offerReads(t, 2000, TickInterval)
	s.offerReads(t, 1, 4*time.Second)
	s.hasFailover = false
	if answeredCount, failedCount := s.offerReads(t, 1, 3*time.Second); failedCount > 0 {
		t.Errorf("from 4s after the burst, %d reads failed and %d were answered, expected no failure", failedCount, answeredCount)
	}
}

func TestNodeThatResumesKeepsItsConnection(t *testing.T) {
	s := newSlowLink(4<<10, 1000)
	s.offerReads(t, 1, time.Second)
	s.repliesPerTick = 0
	s.offerReads(t, 2000, TickInterval)
	s.offerReads(t, 0, DefaultTimeout+time.Second)
	s.repliesPerTick = 1000
	if s.offerReads(t, 1, time.Second); s.sockets[0].isClosed {
		t.Error("the connection is closed, expected a short backlog of expired replies to leave it open")
	}
}

func TestWindowRefusesNoBurstThatTheLinkCarriesInTime(t *testing.T) {
	s := newSlowLink(64<<10, 20)
	s.offerReads(t, 1, time.Second)
	s.offerReads(t, 1000, TickInterval)
	if _, failedCount := s.offerReads(t, 1, 2*time.Second); failedCount > 0 {
		t.Errorf("%d reads failed after a burst that takes half of the timeout, expected 0", failedCount)
	}
}

func TestLargeReplyDoesNotDelayLaterMisses(t *testing.T) {
	for idleDuration, maxDelay := range map[time.Duration]time.Duration{0: 5 * TickInterval, 500 * time.Millisecond: 0} {
		s := newSlowLink(1<<20, 1)
		s.offerReads(t, 1, TickInterval)
		s.runFor(idleDuration, 0, 1)
		for index := range 2000 {
			s.start(Operation{Key: fmt.Append(nil, index)})
		}
		if s.runFor(maxDelay, 0, 1); s.channels[0].isWindowFull() {
			t.Errorf("%v after the reply, %d reads wait for over %v, expected 0", idleDuration, s.channels[0].attempts.countUnsent(), maxDelay)
		}
	}
}
