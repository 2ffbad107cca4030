// Package resp serves the Redis protocol (RESP2 and RESP3) over a frontend.Node.
//
// It enforces I5 in reply order: on one connection, no reply for a key has a
// lower version than an earlier reply for that key. All its memory is reserved
// in a frontend.BufferBudget.
//
// One goroutine owns each connection, and alternates between executing buffered
// commands (execute.go), sending finished replies (reply.go) and waiting for
// input or results (input.go). While it waits only for a new command, a loop that
// many connections share answers its hits (hit_loop.go).
package resp

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/security/auth"
)

const (
	defaultStallTimeout = 10 * time.Second
	defaultDrainTimeout = 2 * time.Second
	// lingerTimeout bounds the wait for a client to read its last replies.
	lingerTimeout    = 500 * time.Millisecond
	acceptRetryDelay = 50 * time.Millisecond

	// connectionBytes is the cost of an idle connection: its goroutine stack, its
	// socket and the connection struct.
	connectionBytes = 7 << 10
)

// Options configure a Server. Node and Budget are required.
type Options struct {
	Node       frontend.Node
	Budget     *frontend.BufferBudget
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Authenticator checks credentials. If it is nil, every client may read and write.
	Authenticator *auth.Authenticator
	// AuthenticationTimeout closes a connection that needs a credential and has
	// presented none. It includes the TLS handshake. The default is 10 s.
	AuthenticationTimeout time.Duration
	// ServeNative takes over a connection after LS.NATIVE 1, and blocks until it
	// ends. If it is nil, that command is an error. It must check the grant's
	// access, which can change, for each batch of requests.
	ServeNative func(context.Context, net.Conn, *auth.Grant)
	// GetEndpoints, if not nil, replaces the node's placement map in the CLUSTER
	// replies. epoch rises when the endpoints change. It must not block.
	GetEndpoints func() (epoch uint64, endpoints []frontend.Endpoint)
	// StallTimeout closes a connection that holds buffer memory and neither
	// completes a command nor reads its replies. The default is 10 s.
	StallTimeout time.Duration
	// DrainTimeout bounds the wait for pending commands at shutdown. The default is 2 s.
	DrainTimeout time.Duration
}

// Server serves RESP connections.
type Server struct {
	options   Options
	startedAt time.Time
	// workspaces is a bounded pool. No goroutine blocks while it holds one.
	workspaces chan *workspace
	// loops is empty where the system has none.
	loops                      []*hitLoop
	loopCount, loopOutputBytes int
	maxConnectionCount         int64
	connectionCount            atomic.Int64
	lastConnectionID           atomic.Int64
	// shedCount is the number of connections that ShedConnections has yet to close.
	shedCount atomic.Int64

	commandCounter         prometheus.Counter
	closeCounters          *prometheus.CounterVec
	authenticationFailures prometheus.Counter
}

// NewServer returns a server, and reserves its workspaces in options.Budget.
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
	limitBytes := options.Budget.GetLimitBytes()
	workspaceCount := max(1, min(runtime.GOMAXPROCS(0), int(limitBytes/8/workspaceBytes)))
	loopCount := max(1, min(runtime.GOMAXPROCS(0), int(limitBytes/16/loopBytes)))
	loopOutputBytes := min(max(int(limitBytes)/32/loopCount, maxPooledBytes), maxOutputBytes)
	if fixedBytes := workspaceCount*workspaceBytes + loopCount*(loopBytes+loopOutputBytes); !options.Budget.ForConnections().Reserve(fixedBytes) {
		panic(fmt.Sprintf("resp: Budget of %d bytes cannot hold the %d bytes of its workspaces and loops", limitBytes, fixedBytes))
	}
	factory := promauto.With(options.Registerer)
	s := &Server{
		options: options, startedAt: time.Now(), workspaces: make(chan *workspace, workspaceCount),
		loopCount: loopCount, loopOutputBytes: loopOutputBytes,
		maxConnectionCount: options.Budget.ForConnections().GetAvailableBytes() / connectionBytes,
		commandCounter: factory.NewCounter(prometheus.CounterOpts{
			Name: "lodestar_resp_commands_total", Help: "RESP commands received.",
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
	for range workspaceCount {
		s.workspaces <- newWorkspace(options.Node.NewLocalReader())
	}
	return s
}

// Serve accepts connections until ctx ends, and closes listener. It then answers
// the commands that it has received, and returns once all connections are closed.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	stopLoops, err := s.startLoops()
	defer stopLoops()
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		if tcp, isTCP := socket.(*net.TCPConn); isTCP {
			socket = multiplex.NewConn(tcp)
		}
		switch {
		case err == nil && s.admitConnection(socket):
			connections.Go(func() { s.serveConnection(ctx, socket) })
		case err == nil:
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

// startLoops starts the hit loops. The caller calls stop after the last connection has ended.
func (s *Server) startLoops() (stop func(), err error) {
	var running sync.WaitGroup
	stop = func() {
		for _, loop := range s.loops {
			_ = loop.Close()
		}
		running.Wait()
	}
	for range s.loopCount {
		multiplexer, err := multiplex.NewLoop()
		if errors.Is(err, errors.ErrUnsupported) {
			break
		} else if err != nil {
			return stop, fmt.Errorf("start a RESP loop: %w", err)
		}
		loop := newHitLoop(s, multiplexer)
		s.loops = append(s.loops, loop)
		running.Go(func() { loop.Run(loop.serveConnections) })
	}
	return stop, nil
}

// admitConnection reserves a connection's memory, or answers with an error and closes socket.
func (s *Server) admitConnection(socket net.Conn) bool {
	openCount := s.connectionCount.Load()
	if openCount < s.maxConnectionCount && s.options.Budget.ForConnections().Reserve(connectionBytes) {
		s.connectionCount.Add(1)
		return true
	}
	s.closeCounters.WithLabelValues("limit").Inc()
	// A write to a TLS socket first reads the handshake.
	_ = socket.SetDeadline(time.Now().Add(acceptRetryDelay))
	_, _ = socket.Write(appendErrorf(nil, "ERR max number of clients reached: %d are connected, and this node's buffer memory allows at most %d",
		openCount, s.maxConnectionCount))
	_ = socket.Close()
	return false
}

func (s *Server) serveConnection(ctx context.Context, socket net.Conn) {
	c := newConnection(s, socket)
	isNative := c.serve(ctx)
	s.connectionCount.Add(-1)
	s.options.Budget.ForConnections().Release(connectionBytes)
	if isNative {
		s.options.ServeNative(ctx, socket, c.authentication.grant)
	}
	_ = socket.Close()
}

// GetConnectionCount returns the number of open RESP connections.
func (s *Server) GetConnectionCount() int { return int(s.connectionCount.Load()) }

// ShedConnections closes the next count connections that have had all their commands
// answered, so that their clients reconnect elsewhere. Idle connections cause no load, and
// stay open. A command that crosses the close is not executed. A call replaces the previous count.
func (s *Server) ShedConnections(count int) { s.shedCount.Store(int64(count)) }

// takeShedRequest reports whether the caller's connection is one to shed.
func (s *Server) takeShedRequest() bool {
	isShed := s.shedCount.Load() > 0 && s.shedCount.Add(-1) >= 0
	if isShed {
		s.closeCounters.WithLabelValues("shed").Inc()
	}
	return isShed
}
