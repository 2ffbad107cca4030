// Package sidecar is the process around a gateway.Sidecar: its flags, secrets, local listeners and
// servers. Unless the operator says so, no other local user and no web page can use its credential.
package sidecar

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/daemon/codepages"
	"example.com/lodestar/internal/daemon/heaplimit"
	"example.com/lodestar/internal/daemon/logging"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/httpapi"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/gateway"
	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/router"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/traffic"
)

const (
	// checkInterval is the period at which the secret files are read, and a change of readiness is logged.
	checkInterval = time.Second
	// codeMappingBytes is small, because the executable would otherwise take half of the default memory.
	codeMappingBytes = 16 << 10
	// httpDrainTimeout is that of the RESP server.
	httpDrainTimeout = 2 * time.Second
)

// process holds the parts of a running sidecar.
type process struct {
	descriptorLimit *transport.DescriptorLimit
	options         *Options
	plan            gateway.MemoryPlan
	logger          *slog.Logger
	registry        *prometheus.Registry
	traffic         *traffic.Recorder
	secrets         *secretFiles
	driver          *router.Driver
	node            *gateway.Sidecar
}

// Run serves until ctx ends, and then answers what is pending. It sets the Go runtime's limits.
func Run(ctx context.Context, options *Options) error {
	p := &process{options: options, registry: prometheus.NewRegistry(), traffic: traffic.NewRecorder(nil), secrets: newSecretFiles(options), descriptorLimit: transport.ReadDescriptorLimit()}
	if err := errors.Join(options.check(), p.secrets.loadFiles()); err != nil {
		return err
	}
	p.logger = logging.NewServerLogger(options.Options, p.registry).With("process", options.Name)
	defer p.limitRuntime()()

	// The locks precede the first request, and outlast the last reply.
	respListener, respLock, err := options.RESPAddress.listen(options.SocketMode)
	if err != nil {
		return fmt.Errorf("--resp-address: %w", err)
	}
	defer func() { _, _ = respListener.Close(), respLock.Close() }()
	httpListener, httpLock, err := options.HTTPAddress.listen(options.SocketMode)
	if err != nil {
		return fmt.Errorf("--http-address: %w", err)
	}
	defer func() { _, _ = httpListener.Close(), httpLock.Close() }()

	loop := rpc.NewLoop(nil, p.logger)
	defer loop.Close()
	network := netem.NewNetwork(options.Region, options.EmulatedRegionRTT, options.EmulatedNetworkFaults)
	defer network.Close()
	p.startNode(loop, network)
	defer p.driver.Close()
	p.registerMetrics()
	return p.serve(ctx, p.wrapListener(respListener), p.wrapListener(httpListener))
}

func (p *process) limitRuntime() (stop func()) {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), int(p.options.Memory/gateway.MinSidecarMemory)))
	runtime.MemProfileRate = 0
	// The heap is small, so its limit paces the collector.
	debug.SetGCPercent(400)
	p.plan = gateway.PlanSidecarMemory(int64(p.options.Memory), runtime.GOMAXPROCS(0))
	return heaplimit.Enforce(func() int64 { return p.plan.HeapBytes }, heaplimit.MaxExcessBytes, nil, func(excessBytes int64) {
		p.logger.Warn("the live heap needs more than its share of --memory", "share_bytes", p.plan.HeapBytes, "excess_bytes", excessBytes)
	})
}

func (p *process) startNode(loop *rpc.Loop, network *netem.Network) {
	o, plan := p.options, p.plan
	p.driver = router.NewDriver(router.Config{
		Seeds: o.Addrs, Region: o.Region, Credentials: p.secrets.credentials, UsesGateways: true, NeedsEvidence: true, BoundsWrites: true, Timeout: o.RequestTimeout,
		MaxPendingKeys: plan.MaxPendingCount, MaxPendingWriteBytes: plan.WriteBytes, MaxIncompleteReplyBytes: plan.ReplyBytes, DispatcherCount: plan.DispatcherCount,
	}, router.DriverOptions{Dial: network.Dial, GetTLSConfig: p.secrets.tlsConfig.Load})
	options := gateway.ProxyOptions{
		Member: wire.Member{Name: o.Name, Region: o.Region, RESPAddr: string(o.RESPAddress), RPCAddr: string(o.RESPAddress)},
		Memory: plan, RequestTimeout: o.RequestTimeout, Registerer: p.registry, Traffic: p.traffic,
	}
	options.SetDriver(p.driver)
	loop.Do(func() { p.node = gateway.NewSidecar(loop, p.driver.Router, options) })
}

func (p *process) registerMetrics() {
	p.registry.MustRegister(p.traffic, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewBuildInfoCollector())
	factory := promauto.With(p.registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lodestar_ready", Help: "1 if /readyz would return 200."}, func() float64 {
		if p.node.IsReady() {
			return 1
		}
		return 0
	})
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "lodestar_sidecar_resends_total", Help: "Operations that were sent again, after a server failed or stalled."},
		func() float64 { return float64(p.driver.Router.GetStatistics().ResendCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "lodestar_sidecar_hedges_total", Help: "Late reads that were also sent to a second server."},
		func() float64 { return float64(p.driver.Router.GetStatistics().HedgeCount) })
}

// wrapListener limits only the descriptors, because the servers apply the limit of their memory.
func (p *process) wrapListener(source net.Listener) net.Listener {
	return transport.NewListener(source, transport.Options{MaxConnectionCount: math.MaxInt, DescriptorLimit: p.descriptorLimit, OnDrop: func(_ string, _ net.Addr, cause error) {
		p.logger.Warn("cannot accept a connection", "address", source.Addr(), "error", cause)
	}})
}

func (p *process) serve(ctx context.Context, respListener, httpListener net.Listener) error {
	bufferLimit, shedder := frontend.NewBufferLimit(p.plan.ClientBytes), new(flow.Shedder)
	connections := quota.NewConnectionTable(bufferLimit, math.MaxInt)
	connections.MaxCount = p.descriptorLimit.MaxClientCount
	httpServer, mux := daemon.NewHTTPServer(p.logger), http.NewServeMux()
	mux.Handle("GET /healthz", daemon.NewCheckHandler(func() error { return nil }))
	mux.Handle("GET /readyz", daemon.NewCheckHandler(p.node.CheckReady))
	mux.Handle("GET /metrics", p.secrets.authenticator.Require(auth.AccessMonitor, promhttp.HandlerFor(p.registry, promhttp.HandlerOpts{DisableCompression: true})))
	httpListener = httpapi.Attach(httpServer, mux, httpListener, httpapi.Options{
		Node: p.node, BufferLimit: bufferLimit, Authenticator: p.secrets.authenticator, Shedder: shedder, Connections: connections,
	})
	if !p.options.HTTPAddress.isPath() {
		httpServer.Handler = rejectBrowsers(httpServer.Handler)
	}
	respServer := resp.NewServer(resp.Options{
		Node: p.node, BufferLimit: bufferLimit, Authenticator: p.secrets.authenticator, Shedder: shedder, Connections: connections, MaxPendingReads: p.plan.MaxPendingCount,
		CountRefusals: p.node.CountRefusals, GetStatistics: p.node.GetStatistics, Logger: p.logger, Registerer: p.registry,
	})
	if err := codepages.Release(uintptr(max(codeMappingBytes, os.Getpagesize()))); err != nil {
		p.logger.Warn("cannot release the unused pages of the executable; they count as resident memory", "error", err)
	}

	drained, endDrain := context.WithCancel(context.WithoutCancel(ctx))
	defer endDrain()
	context.AfterFunc(ctx, func() {
		p.node.BeginDrain()
		time.AfterFunc(p.options.DrainDelay, endDrain)
	})
	group, serving := errgroup.WithContext(drained)
	go p.traffic.Run(serving)
	group.Go(func() error { return respServer.Serve(serving, respListener) })
	group.Go(func() error {
		if err := httpServer.Serve(httpListener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		p.runChecks(serving)
		shutdown, cancel := context.WithTimeout(context.WithoutCancel(serving), httpDrainTimeout)
		defer cancel()
		if err := httpServer.Shutdown(shutdown); err != nil {
			return httpServer.Close()
		}
		return nil
	})
	return group.Wait()
}

// runChecks follows the secret files and logs each change of readiness, until ctx ends.
func (p *process) runChecks(ctx context.Context) {
	p.logger.Info("listening", "identity", p.node.GetIdentity(), "resp", p.options.RESPAddress, "http", p.options.HTTPAddress)
	var loadErrorText, readinessText string
	for clock.Sleep(ctx, checkInterval) == nil {
		previous := p.secrets.credentials
		if err := p.secrets.loadFiles(); updateText(&loadErrorText, err) && err != nil {
			p.logger.Error("cannot load a file; its previous content stays in force", "error", err)
		}
		if next := p.secrets.credentials; next != previous {
			p.driver.Do(func(clock.Instant) { p.driver.Router.SetCredentials(next) })
		}
		switch err := p.node.CheckReady(); {
		case !updateText(&readinessText, err):
		case err == nil:
			p.logger.Info("ready")
		default:
			p.logger.Warn("not ready", "error", err)
		}
	}
}

// updateText stores the text of err, which may be nil, and reports whether that has changed.
func updateText(text *string, err error) bool {
	previous := *text
	*text = fmt.Sprint(err)
	return *text != previous
}
