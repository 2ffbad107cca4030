package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/lodestar/internal/admin/audit"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/daemon/logging"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
)

type auditCommand struct {
	config.OperatorFlags `embed:""`
	KeysPerSecond        int           `default:"100" placeholder:"N" help:"Most keys to compare each second. Each takes two permits of the budget, and those of its misses. The default is ${default}."`
	Duration             time.Duration `help:"Stop after this time. The default is to run until interrupted."`
	CompareRedis         string        `env:"LODESTAR_COMPARE_REDIS" placeholder:"URL" help:"Also judge the Redis or Redis Cluster at redis://[[USER]:PASSWORD@]HOST[:PORT][/DATABASE], or rediss:// for TLS."`
	RedisKeyPrefix       string        `placeholder:"TEXT" help:"What precedes each key in that Redis."`
	Listen               string        `placeholder:"HOST:PORT" help:"Address on which to serve /metrics. The default is none."`
	Role                 pki.Role      `default:"cache" enum:"cache,log,admission,origin" help:"Role whose secrets directory supplies the server certificate and the scrapers' credentials."`
	logging.Options      `embed:""`
}

func (c *auditCommand) checkFlags(fleet *config.Fleet) error {
	switch {
	case fleet.Origin.Postgres == nil:
		return errors.New("the config file has the simulated origin, expected origin.postgres: audit compares replies with SQL; lodestar verify-fleet checks a simulated origin")
	case c.KeysPerSecond < 1 || c.KeysPerSecond > audit.MaxKeysPerSecond:
		return fmt.Errorf("--keys-per-second is %d, expected 1 to %d", c.KeysPerSecond, audit.MaxKeysPerSecond)
	case c.Duration < 0:
		return fmt.Errorf("--duration is %v, expected at least 0", c.Duration)
	case c.RedisKeyPrefix != "" && c.CompareRedis == "":
		return errors.New("--redis-key-prefix needs --compare-redis")
	}
	return nil
}

func (c *auditCommand) Run(ctx context.Context) error {
	operator, err := c.Load()
	if err != nil {
		return err
	}
	if err := c.checkFlags(operator.Fleet); err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	logger := logging.NewServerLogger(c.Options, registry).With("process", "audit")
	options := audit.Options{GetClient: followOperator(operator, c.OperatorFlags, logger), KeysPerSecond: c.KeysPerSecond, Logger: logger, Registerer: registry}
	if c.CompareRedis != "" {
		if options.Redis, err = audit.ConnectRedis(ctx, c.CompareRedis, c.RedisKeyPrefix); err != nil {
			return fmt.Errorf("--compare-redis: %w", err)
		}
		defer options.Redis.Close()
	}
	ctx, cancel := limitWait(ctx, c.Duration)
	defer cancel()
	if c.Listen != "" {
		server, err := c.serveMetrics(ctx, operator.Fleet, registry, logger)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	summary := audit.New(options).Run(ctx)
	return errors.Join(summary.Print(os.Stdout), summary.Check())
}

func (c *auditCommand) serveMetrics(ctx context.Context, fleet *config.Fleet, registry *prometheus.Registry, logger *slog.Logger) (*http.Server, error) {
	listener, err := listenForMonitors(fleet, c.Role, "--listen", c.Listen, logger)
	if err != nil {
		return nil, err
	}
	fmt.Printf("Metrics: %smetrics\n", listener.baseURL)
	server, mux := daemon.NewHTTPServer(logger), http.NewServeMux()
	mux.Handle("GET /metrics", listener.credentials.Authenticator.Require(auth.AccessMonitor, promhttp.HandlerFor(registry, promhttp.HandlerOpts{})))
	server.Handler = mux
	go listener.credentials.Watch(ctx)
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("cannot serve the metrics", "error", err)
		}
	}()
	return server, nil
}
