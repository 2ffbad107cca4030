package sim

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/security/auth"
)

const nativeBufferBytes = 64 << 20

// serve makes node the server's, and runs the production native server on it.
func (n *server) serve(node frontend.Node, shedder *flow.Shedder) *native.Server {
	node = observedNode{Node: node, fills: n.fills}
	n.Node, n.reader = node, node.NewLocalReader()
	protocol := native.NewServer(node, frontend.NewBufferLimit(nativeBufferBytes), n.newLogger(n.process.machine))
	protocol.Shedder, protocol.ReadClock = shedder, n.process.Now
	for index := range n.Regions {
		protocol.Regions = append(protocol.Regions, fmt.Sprint("r", index))
	}
	protocol.GetTime = func() time.Time { return wallEpoch.Add(time.Duration(n.process.Now())) }
	n.process.ListenForStreams(func(socket rpctest.Stream) rpctest.StreamHandler {
		return &nativeStream{server: n, protocol: protocol, socket: socket}
	})
	return protocol
}

// nativeStream is a server's end of a router's connection. It implements multiplex.Stream.
type nativeStream struct {
	// The embedded interface is nil: the server calls only the methods below.
	multiplex.Stream

	server   *server
	protocol *native.Server
	socket   rpctest.Stream
	// handler is nil before the upgrade and after Close.
	handler    multiplex.Handler
	input      []byte
	err        error
	isWoken    bool
	timerDueAt clock.Instant
	// queueDelay is how long the oldest unread input waited for the core. A ping that
	// reported 0 would count as a punctual request, and hide a standing queue from the shedder.
	queueDelay time.Duration
}

func (s *nativeStream) HandleInput(data []byte) {
	s.server.writeTrace("%v receives on a native connection: %.400q", s.server.process.machine, data)
	if len(s.input) == 0 {
		s.queueDelay = s.server.process.CPU.GetQueueDelay()
	}
	s.input = append(s.input, data...)
	for version := native.Version2; version <= native.LatestVersion && s.handler == nil; version++ {
		if rest, isUpgrade := bytes.CutPrefix(s.input, []byte(native.FormatUpgradeCommand(version))); isUpgrade {
			s.input = rest
			s.socket.Write([]byte(native.UpgradeReply))
			s.handler = s.protocol.Adopt(context.Background(), s, auth.NewAuthenticator(auth.AccessWrite).GetAnonymousGrant(), int(version))
		}
	}
	s.Wake()
}

func (s *nativeStream) HandleClose(cause error) {
	s.err = cause
	s.Wake()
}

// Wake runs the handler outside the turns, as a step that may be descheduled.
func (s *nativeStream) Wake() {
	if s.isWoken {
		return
	}
	s.isWoken = true
	s.server.world.Schedule(0, func() {
		s.server.runStepWithDelayShare(s.server.StepDelayShare/10, func() { s.server.runAfterPause(s.runHandler) })
	})
}

func (s *nativeStream) runHandler() {
	s.isWoken = false
	if s.handler != nil {
		s.handler.ServeStream()
	}
}

func (s *nativeStream) WakeAfter(delay time.Duration) {
	now := s.server.process.Now()
	if s.timerDueAt <= now || now.Add(delay) < s.timerDueAt {
		s.timerDueAt = now.Add(delay)
		s.server.process.After(delay, s.Wake)
	}
}

func (s *nativeStream) Yield() { s.Wake() }

func (s *nativeStream) Read(destination []byte) (int, error) {
	if len(s.input) == 0 {
		return 0, s.err
	}
	size := copy(destination, s.input)
	s.input = s.input[size:]
	if len(s.input) > 0 || s.err != nil {
		s.Wake()
	}
	return size, nil
}

func (s *nativeStream) HasInput() bool { return len(s.input) > 0 }

func (s *nativeStream) Write(data []byte) error {
	s.socket.Write(data)
	return nil
}

func (s *nativeStream) Close() {
	s.handler = nil
	s.socket.Close()
}

func (*nativeStream) GetUnsentBytes() int { return 0 }

func (s *nativeStream) GetQueueDelay() time.Duration { return s.queueDelay }

func (*nativeStream) GetConn() net.Conn { return nil }
