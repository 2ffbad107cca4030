// Package daemon holds what the process of every role has: an event loop, an RPC
// listener, an HTTP server with health and metrics endpoints, and a logger.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/auth"
	"example.com/lodestar/internal/netem"
	"example.com/lodestar/internal/rpc"
	"example.com/lodestar/internal/status"
)

// Options are the flags that every role takes.
type Options struct {
	Name          string        `required:"" help:"Name of this process, unique in the fleet."`
	Region        string        `required:"" help:"Region of this process."`
	DataDir       string        `required:"" help:"Directory for this process's state."`
	RPCAddr       string        `required:"" name:"rpc-addr" help:"host:port to listen on for other roles."`
	HTTPAddr      string        `required:"" name:"http-addr" help:"host:port to listen on for HTTP."`
	AdvertiseHost string        `help:"Host by which other processes and clients reach this one. The default is the host of each listen address."`
	RegionRTT     time.Duration `name:"region-rtt" help:"Round trip to add on connections to other regions."`
	NetworkFaults string        `help:"File that lists the region pairs whose traffic is blocked, for fault tests."`
	Profiling     bool          `help:"Serve Go profiles under /debug/pprof/."`
}

// Process is the plumbing of one running role.
type Process struct {
	Loop     *rpc.Loop
	Logger   *slog.Logger
	Registry *prometheus.Registry
	// Authenticator checks the credentials of clients.
	Authenticator *auth.Authenticator
	// Mux serves /healthz, /readyz and /metrics. Roles add their own routes with Handle.
	Mux *http.ServeMux
	// HTTPServer and HTTPListener may be adjusted or wrapped before Serve.
	HTTPServer   *http.Server
	HTTPListener net.Listener

	options     Options
	rpcListener net.Listener
	network     *netem.Network
}

// Start binds the listeners. The caller builds its state machine in a turn of
// Loop and then calls Serve.
func Start(options Options) (*Process, error) {
	if options.RegionRTT < 0 {
		return nil, fmt.Errorf("--region-rtt is %v, expected at least 0", options.RegionRTT)
	}
	rpcListener, err := Listen("--rpc-addr", options.RPCAddr)
	if err != nil {
		return nil, err
	}
	httpListener, err := Listen("--http-addr", options.HTTPAddr)
	if err != nil {
		return nil, errors.Join(err, rpcListener.Close())
	}
	p := &Process{
		Logger:        slog.New(slog.NewTextHandler(os.Stderr, nil)).With("process", options.Name),
		Registry:      prometheus.NewRegistry(),
		Authenticator: auth.NewAuthenticator(auth.AccessAdmin),
		Mux:           http.NewServeMux(),
		HTTPListener:  httpListener,
		rpcListener:   rpcListener,
		network:       netem.NewNetwork(options.Region, options.RegionRTT, options.NetworkFaults),
	}
	p.Loop = rpc.NewLoop(p.network.Dial, p.Logger)
	p.HTTPServer = &http.Server{
		Handler: p.Mux, ErrorLog: slog.NewLogLogger(p.Logger.Handler(), slog.LevelWarn), MaxHeaderBytes: 16 << 10,
		ReadTimeout: 10 * time.Second, WriteTimeout: 45 * time.Second, IdleTimeout: 2 * time.Minute,
	}
	p.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	p.Mux.Handle("GET /metrics", promhttp.HandlerFor(p.Registry, promhttp.HandlerOpts{DisableCompression: true}))
	p.Mux.Handle("GET /healthz", newCheckHandler(func() error { return nil }))
	if options.Profiling {
		p.Mux.HandleFunc("/debug/pprof/", pprof.Index)
		p.Mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	} else {
		runtime.MemProfileRate = 0
	}
	return p, nil
}

// Handle serves pattern to the clients that have at least access.
func (p *Process) Handle(access auth.Access, pattern string, handler http.Handler) {
	p.Mux.Handle(pattern, p.Authenticator.Require(access, handler))
}

// Listen listens on address, and names flagName in its error.
func Listen(flagName, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	return listener, nil
}

// Role is the state machine of a process.
type Role interface {
	rpc.Handler
	status.Reporter
}

// Serve runs until ctx ends or a server fails, and then stops the loop.
// checkReady runs in a turn; its error is the body of a failed /readyz. If ctx
// is cancelled with a cause that wraps ErrFatal, Serve returns that cause.
func (p *Process) Serve(ctx context.Context, handler Role, checkReady func() error) error {
	p.Mux.Handle("GET "+status.Path, status.NewHandler(p.options.Name, p.options.Region, p.Loop, handler))
	p.Mux.Handle("GET /readyz", newCheckHandler(func() error {
		err := errors.New("process is stopping")
		p.Loop.Do(func() { err = checkReady() })
		return err
	}))
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return p.Loop.Serve(p.rpcListener, handler) })
	group.Go(func() error {
		if err := p.HTTPServer.Serve(p.HTTPListener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		<-groupContext.Done()
		shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
		defer cancel()
		if err := p.HTTPServer.Shutdown(shutdownContext); err != nil {
			p.Logger.Warn("HTTP connections were still open at shutdown", "error", err)
		}
		defer p.network.Close()
		defer p.Loop.Close()
		return p.rpcListener.Close()
	})
	err := group.Wait()
	if cause := context.Cause(ctx); errors.Is(cause, ErrFatal) {
		return cause
	}
	return err
}

// ErrFatal marks an error after which a role must not continue.
var ErrFatal = errors.New("fatal")

func newCheckHandler(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(writer, "ok")
	}
}
