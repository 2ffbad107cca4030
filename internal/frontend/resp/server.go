// Package resp serves the Redis protocol (RESP2 and RESP3) over a frontend.Node.
//
// It enforces I5 in reply order: on one connection, no reply for a key has a
// lower version than an earlier reply for that key. All its memory is reserved
// in a frontend.BufferLimit.
//
// A connection has no goroutine. A few loops (loop.go) run it in turns (connection.go): it takes
// commands from its input, answers hits straight into its output, and keeps all else in its
// pipeline until the node's results wake it.
package resp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/security/auth"
)

const (
	defaultStallTimeout = 10 * time.Second
	defaultDrainTimeout = 2 * time.Second
	acceptRetryDelay    = 50 * time.Millisecond
)

// Options configure a Server. Node and BufferLimit are required.
type Options struct {
	Node        frontend.Node
	BufferLimit *frontend.BufferLimit
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
	// Authenticator checks credentials. If it is nil, every client may read and write.
	Authenticator *auth.Authenticator
	// AuthenticationTimeout closes a connection that needs a credential and has
	// presented none. It includes the TLS handshake. The default is 10 s.
	AuthenticationTimeout time.Duration
	// AdoptNative returns the handler that takes over a stream after LS.NATIVE, which is an error if it is nil. The
	// handler checks the grant's access, which can change, and closes the stream soon after ctx ends.
	AdoptNative func(ctx context.Context, stream multiplex.Stream, grant *auth.Grant, version int) multiplex.Handler
	// CountRefusals, unless nil, reports reads and writes that were refused without reaching Node. It runs in any goroutine.
	CountRefusals func(code frontend.RefusalCode, readCount, writeCount int)
	// GetStatistics, unless nil, supplies DBSIZE and INFO. It runs in any goroutine.
	GetStatistics func() frontend.Statistics
	// Shedder is shared by the process's servers. If it is nil, the server has its own.
	Shedder *flow.Shedder
	// Connections is shared likewise.
	Connections *quota.ConnectionTable
	// GetEndpoints, if not nil, replaces the node's placement map in the CLUSTER
	// replies. epoch rises when the endpoints change. It must not block.
	GetEndpoints func() (epoch uint64, endpoints []frontend.Endpoint)
	// Shard holds the keys that Node serves. Unless that is all of them, OtherShards is required.
	Shard       keyspace.Shard
	OtherShards OtherShards
	// ShardCount is set if Node serves several shards, whose writes then do not wait for each other.
	ShardCount keyspace.ShardCount
	// MaxPendingReads is set if Node is a proxy, and is the number of pending reads from which it refuses. Pipelines then wait instead.
	MaxPendingReads int
	// StallTimeout closes a connection that holds buffer memory and neither
	// completes a command nor reads its replies. The default is 10 s.
	StallTimeout time.Duration
	// DrainTimeout bounds the wait for pending commands at shutdown. The default is 2 s.
	DrainTimeout time.Duration
	// disconnectDelay is the time from DrainTimeout until the clients are disconnected. Only tests replace its default, lingerTimeout.
	disconnectDelay time.Duration
}

// Server serves RESP connections.
type Server struct {
	options                    Options
	startedAt                  time.Time
	loopCount, loopOutputBytes int
	port                       quota.Port
	connections                sync.WaitGroup
	stage                      atomic.Int32
	missingStates              missingStates
	clients                    clientTable
	slowLog                    slowLog
	// startNative hands a connection's stream over.
	startNative      func(*connection)
	connectionCount  atomic.Int64
	lastConnectionID atomic.Int64
	// pendingReadCount is the sum of the connections' readWindows.
	pendingReadCount atomic.Int64
	// shedCount is the number of connections that ShedConnections has yet to close, of those opened before the clock.Instant shedOpenedBefore.
	shedCount, shedOpenedBefore atomic.Int64

	commandCounter, shedCounter prometheus.Counter
	closeCounters               *prometheus.CounterVec
	authenticationFailures      prometheus.Counter
}

// NewServer returns a server, and reserves its workspaces in options.BufferLimit.
func NewServer(options Options) *Server {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	if options.StallTimeout <= 0 {
		options.StallTimeout = defaultStallTimeout
	}
	if options.DrainTimeout <= 0 {
		options.DrainTimeout = defaultDrainTimeout
	}
	if options.Authenticator == nil {
		options.Authenticator = auth.NewAuthenticator(auth.AccessWrite)
	}
	if options.AuthenticationTimeout <= 0 {
		options.AuthenticationTimeout = defaultAuthenticationTimeout
	}
	if options.CountRefusals == nil {
		options.CountRefusals = func(frontend.RefusalCode, int, int) {}
	}
	if options.GetStatistics == nil {
		options.GetStatistics = func() frontend.Statistics { return frontend.Statistics{} }
	}
	if options.Shedder == nil {
		options.Shedder = new(flow.Shedder)
	}
	if options.Connections == nil {
		options.Connections = quota.NewConnectionTable(options.BufferLimit, math.MaxInt)
	}
	limitBytes := options.BufferLimit.GetLimitBytes()
	loopCount := max(1, min(runtime.GOMAXPROCS(0), int(limitBytes/8/loopBytes)))
	loopOutputBytes := min(max(int(limitBytes)/32/loopCount, maxPooledBytes), maxOutputBytes)
	if fixedBytes := loopCount * (loopBytes + loopOutputBytes); !options.BufferLimit.ForConnections().Reserve(fixedBytes) {
		panic(fmt.Sprintf("resp: buffer limit of %d bytes cannot hold the %d bytes of its loops", limitBytes, fixedBytes))
	}
	factory := promauto.With(options.Registerer)
	s := &Server{
		options: options, startedAt: time.Now(),
		loopCount: loopCount, loopOutputBytes: loopOutputBytes,
		port: quota.Port{Table: options.Connections, MaxBytes: int(options.BufferLimit.GetAvailableConnectionBytes()), MinIdleTime: minEvictionIdleTime},
		commandCounter: factory.NewCounter(prometheus.CounterOpts{
			Name: "lodestar_resp_commands_total", Help: "RESP commands received.",
		}),
		shedCounter: factory.NewCounter(prometheus.CounterOpts{
			Name: "lodestar_resp_commands_shed_total", Help: "RESP commands that were refused unexecuted, for their queue delay.",
		}),
		closeCounters: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lodestar_resp_connections_dropped_total", Help: "RESP connections that the server closed, by reason.",
		}, []string{"reason"}),
		authenticationFailures: factory.NewCounter(prometheus.CounterOpts{
			Name: "lodestar_resp_authentication_failures_total", Help: "Wrong credentials in AUTH or HELLO.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lodestar_resp_connections", Help: "Open RESP connections."},
		func() float64 { return float64(s.connectionCount.Load()) })
	return s
}

// Serve accepts connections until ctx ends, and closes listener. It then answers
// the commands that it has received, and returns once all connections are closed.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	s.startNative = func(c *connection) {
		c.stream.SetHandler(s.options.AdoptNative(ctx, c.detachStream(), c.authentication.grant, c.nativeVersion))
	}
	var loops []*multiplex.Loop
	var attachers []func(net.Conn, *connectionSlot)
	defer func() {
		cancel()
		s.shutDown(loops)
	}()
	waitingStreams := new(multiplex.WaitingStreams)
	for index := range s.loopCount {
		multiplexer, err := multiplex.NewLoop()
		if err != nil {
			return fmt.Errorf("start a RESP loop: %w", err)
		}
		multiplexer.ShareWaitingStreams(waitingStreams)
		shared := newLoop(s)
		shared.maxReplyDelay = flow.LatencyTarget / 2
		if host, isHost := s.options.Node.(frontend.LoopHost); isHost {
			shared.worker = host.AttachLoop(index, multiplexer.RequestRound)
		}
		loops, attachers = append(loops, multiplexer), append(attachers, func(socket net.Conn, slot *connectionSlot) {
			multiplexer.Attach(socket, func(stream multiplex.Stream) multiplex.Handler { return newConnection(shared, stream, slot) })
		})
		running.Go(func() {
			defer shared.worker.Detach()
			multiplexer.Run(shared.finishRound)
		})
	}
	return s.acceptConnections(ctx, listener, attachers)
}

// acceptConnections passes the connections of listener to each of attachers in turn.
func (s *Server) acceptConnections(ctx context.Context, listener net.Listener, attachers []func(net.Conn, *connectionSlot)) error {
	for index := 0; ; index++ {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			if slot := s.admitConnection(transport.GetTLSBytes(socket)); slot != nil {
				attachers[index%len(attachers)](socket, slot)
			} else {
				s.rejectConnection(socket)
			}
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept RESP connection: %w", err)
		default:
			s.options.Logger.Warn("cannot accept a RESP connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// shutDown raises the stage after each timeout, until all connections have ended.
func (s *Server) shutDown(loops []*multiplex.Loop) {
	raiseStage := func() {
		s.stage.Add(1)
		for _, l := range loops {
			l.Stop()
			l.WakeAll()
		}
	}
	raiseStage()
	defer time.AfterFunc(s.options.DrainTimeout, raiseStage).Stop()
	defer time.AfterFunc(s.options.DrainTimeout+cmp.Or(s.options.disconnectDelay, lingerTimeout), raiseStage).Stop()
	s.connections.Wait()
}

// NewHandler returns one connection whose caller runs its turns, as a simulation does,
// or nil at the connection limit. It shares no loop, and does not offer the native protocol.
func (s *Server) NewHandler(stream multiplex.Stream) multiplex.Handler {
	slot := s.admitConnection(0)
	if slot == nil {
		return nil
	}
	return soleConnection{newConnection(newLoop(s), stream, slot)}
}

// soleConnection makes each turn a round.
type soleConnection struct{ *connection }

func (c soleConnection) ServeStream() {
	c.connection.ServeStream()
	c.loop.finishRound()
}

// GetConnectionCount returns the number of open RESP connections.
func (s *Server) GetConnectionCount() int { return int(s.connectionCount.Load()) }

// ShedConnections closes the next count connections that have had all their commands
// answered, so that their clients reconnect elsewhere. Idle connections cause no load, and
// stay open. So do those younger than minAge, whose clients may have no other address.
// A command that crosses the close is not executed. A call replaces the previous one.
func (s *Server) ShedConnections(count int, minAge time.Duration) {
	s.shedOpenedBefore.Store(int64(clock.Now().Add(-minAge)))
	s.shedCount.Store(int64(count))
}

// takeShedRequest reports whether a connection that was opened at openedAt is one to shed.
func (s *Server) takeShedRequest(openedAt clock.Instant) bool {
	isShed := s.shedCount.Load() > 0 && int64(openedAt) <= s.shedOpenedBefore.Load() && s.shedCount.Add(-1) >= 0
	if isShed {
		s.closeCounters.WithLabelValues("shed").Inc()
	}
	return isShed
}
