// Package daemon holds what the process of every role has: an event loop, an RPC
// listener, an HTTP server with health and metrics endpoints, and a logger.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/daemon/logging"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/traffic"
)

// Options are the flags that every role takes. They describe this process; the config file describes the fleet.
type Options struct {
	config.FileFlags `embed:""`
	DataDir          string `env:"LODESTAR_DATA_DIR" placeholder:"DIR" help:"Directory for this process's state. The default is data/NAME beside the config file."`
	ListenHost       string `env:"LODESTAR_LISTEN_HOST" placeholder:"HOST" help:"Address to listen on. The default is every interface or, if the process's host is a loopback address, that address."`
	logging.Options  `embed:""`

	// ClientBufferLimit, if not nil, sets the limit on the TLS handshakes of clients.
	ClientBufferLimit *frontend.BufferLimit `kong:"-"`
}

// Process is the plumbing of one running role.
type Process struct {
	// Fleet is the view of the process's shard or, in a gateway, the whole fleet.
	Fleet         *config.Fleet
	Self          config.Process
	DataDirectory string

	Loop     *rpc.Loop
	Logger   *slog.Logger
	Registry *prometheus.Registry
	// Authenticator checks the credentials of clients.
	Authenticator *auth.Authenticator
	// Traffic is nil unless the role serves keys.
	Traffic *traffic.Recorder
	// Mux serves /healthz, /readyz and /metrics. Roles add their own routes with Handle.
	Mux *http.ServeMux
	// HTTPServer and HTTPListener may be adjusted or wrapped before Serve.
	HTTPServer   *http.Server
	HTTPListener net.Listener

	options          Options
	credentials      *Credentials
	peers            peerConnections
	targetsByAddress sync.Map // host:port to pki.Target
	drainOnce        sync.Once
	isDraining       atomic.Bool
	rpcListener      net.Listener
	network          *netem.Network
	dropCounts       *prometheus.CounterVec
	// Roles and clients do not wait for each other's handshakes.
	rpcHandshaker, clientHandshaker *transport.Handshaker
	// DescriptorLimit is shared by the HTTP and RESP ports.
	DescriptorLimit *transport.DescriptorLimit
}

// StartServer is Start for the process of role that the config file lists as name.
func StartServer(options Options, role pki.Role, name string) (*Process, error) {
	fleet, err := options.LoadFleet()
	if err != nil {
		return nil, err
	}
	self, err := fleet.FindServer(role, name)
	if err != nil {
		return nil, err
	}
	return Start(options, fleet.ListShards()[self.Shard.GetIndex()], self)
}

// Start loads the credentials of self's role and binds the listeners. The caller
// builds its state machine in a turn of Loop and then calls Serve.
func Start(options Options, fleet *config.Fleet, self config.Process) (p *Process, err error) {
	p = &Process{
		Fleet: fleet, Self: self, DataDirectory: cmp.Or(options.DataDir, filepath.Join(fleet.GetDataRoot(), self.Name)),
		Registry: prometheus.NewRegistry(), Mux: http.NewServeMux(), options: options,
		peers:         peerConnections{accepted: map[connectionID]*peerConnection{}, dialed: map[connectionID]*peerConnection{}},
		rpcHandshaker: transport.NewHandshaker(), clientHandshaker: transport.NewHandshaker(), DescriptorLimit: transport.ReadDescriptorLimit(),
	}
	p.Logger = logging.NewServerLogger(options.Options, p.Registry).With("process", self.Name)
	if p.credentials, err = LoadCredentials(fleet, self.Role, self.Host, p.Logger); err != nil {
		return nil, err
	}
	p.Authenticator = p.credentials.Authenticator
	p.credentials.registerMetrics(p.Registry)
	p.dropCounts = promauto.With(p.Registry).NewCounterVec(prometheus.CounterOpts{
		Name: "lodestar_listener_connections_dropped_total", Help: "Connections that a listener closed, by port and reason.",
	}, []string{"port", "reason"})
	p.recordTargets(fleet)
	if p.HTTPListener, err = p.listenHTTP(); err != nil {
		return nil, err
	}
	if p.rpcListener, err = p.listenRPC(); err != nil {
		return nil, errors.Join(err, p.HTTPListener.Close())
	}
	p.network = netem.NewNetwork(self.Region, fleet.Emulation.RegionRTT.Duration, fleet.ResolvePath(fleet.Emulation.NetworkFaults))
	p.Loop = rpc.NewLoop(p.dialRole, p.Logger)
	p.HTTPServer = NewHTTPServer(p.Logger)
	p.HTTPServer.Handler = p.Mux
	p.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	if self.Role.ServesKeys() {
		p.Traffic = traffic.NewRecorder(fleet.ListFamilyNames())
		p.Registry.MustRegister(p.Traffic)
	}
	p.Handle(auth.AccessMonitor, "GET /metrics", promhttp.HandlerFor(p.Registry, promhttp.HandlerOpts{DisableCompression: true}))
	p.Handle(auth.AccessNone, "GET /healthz", NewCheckHandler(func() error { return nil }))
	if fleet.Profiling {
		p.Handle(auth.AccessAdmin, "/debug/pprof/", http.HandlerFunc(pprof.Index))
		p.Handle(auth.AccessAdmin, "/debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	} else {
		runtime.MemProfileRate = 0
	}
	return p, nil
}

// NewHTTPServer returns a server with the limits of every process, and no handler.
func NewHTTPServer(logger *slog.Logger) *http.Server {
	return &http.Server{
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn), MaxHeaderBytes: 16 << 10,
		ReadTimeout: 10 * time.Second, WriteTimeout: 45 * time.Second, IdleTimeout: 2 * time.Minute,
	}
}

// IsHostInCertificate reports whether a client that checks this process's host
// accepts its certificate. It is true if clients use no TLS.
func (p *Process) IsHostInCertificate() bool {
	tlsConfig := p.credentials.GetClientTLSConfig()
	return tlsConfig == nil || tlsConfig.Certificates[0].Leaf.VerifyHostname(p.Self.Host) == nil
}

// Handle serves pattern to the clients that have at least access.
func (p *Process) Handle(access auth.Access, pattern string, handler http.Handler) {
	p.Mux.Handle(pattern, p.Authenticator.Require(access, handler))
}

// Role is the state machine of a process.
type Role interface {
	rpc.Handler
	status.Reporter
	// BeginDrain starts a shutdown, and IsDrained reports when the process may exit.
	BeginDrain()
	IsDrained() bool
}

// Serve runs until ctx ends or a server fails, drains, and then stops the loop.
// checkReady runs in a turn; its error is the body of a failed /readyz. If ctx
// is cancelled with a cause that wraps ErrFatal, Serve returns that cause.
func (p *Process) Serve(ctx context.Context, handler Role, checkReady func() error) error {
	p.registerMetrics(checkReady)
	p.Handle(auth.AccessMonitor, "GET "+status.Path, status.NewHandler(p.Self.GetStatusMember(), p.Loop, handler, p.completeStatus))
	p.Handle(auth.AccessNone, "GET /readyz", NewCheckHandler(func() error {
		err := errStopping
		if !p.isDraining.Load() {
			p.Loop.Do(func() { err = checkReady() })
		}
		return err
	}))
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return p.serveRPC(handler) })
	if p.Traffic != nil {
		go p.Traffic.Run(groupContext)
	}
	group.Go(func() error {
		p.credentials.Watch(groupContext)
		return nil
	})
	group.Go(func() error {
		p.watchPeerAuthorities(groupContext)
		return nil
	})
	group.Go(func() error {
		if err := p.HTTPServer.Serve(p.HTTPListener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		<-groupContext.Done()
		if !errors.Is(context.Cause(ctx), ErrFatal) {
			p.Drain(handler)
		}
		p.stopHTTPServer()
		defer p.network.Close()
		defer p.Loop.Close()
		if err := p.rpcListener.Close(); !errors.Is(err, net.ErrClosed) {
			return err
		}
		return nil
	})
	err := group.Wait()
	if cause := context.Cause(ctx); errors.Is(cause, ErrFatal) {
		return cause
	}
	return err
}

func (p *Process) completeStatus(process *status.Process, request *http.Request) {
	if process.Authorities = p.getAuthorityStatus(); p.Traffic == nil {
		return
	}
	process.Families = p.Traffic.CountByFamily()
	if request.URL.Query().Get("hot_keys") != "true" {
		return
	}
	if process.HidesHotKeys = p.Authenticator.GetRequestGrant(request).GetAccess() < auth.AccessRead; !process.HidesHotKeys {
		process.HotKeys = p.Traffic.GetHotKeys()
	}
}

// stopHTTPServer lets a cache node or a gateway answer its clients. Another role has none, and
// an idle connection must not delay its restart.
func (p *Process) stopHTTPServer() {
	timeout := 20 * time.Millisecond
	if p.Self.Role.ServesKeys() {
		timeout = 2 * time.Second
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if err := p.HTTPServer.Shutdown(ctx); err != nil {
		p.Logger.Info("closing the HTTP connections that are still open", "error", errors.Join(err, p.HTTPServer.Close()))
	}
}

// ErrFatal marks an error after which a role must not continue.
var ErrFatal = errors.New("fatal")

// NewCheckHandler answers 503 with the error of check, if it returns one.
func NewCheckHandler(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(writer, "ok")
	}
}
