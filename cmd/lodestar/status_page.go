package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"example.com/lodestar/internal/admin/statuspage"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/daemon/logging"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/localcluster"
)

const maxViewerConnectionCount = 512

type statusPageCommand struct {
	config.OperatorFlags `embed:""`
	Listen               string   `default:"127.0.0.1:7441" placeholder:"HOST:PORT" help:"Address to listen on. The default is ${default}."`
	Role                 pki.Role `default:"cache" enum:"cache,log,admission,origin" help:"Role whose secrets directory supplies the server certificate and the viewers' credentials."`
	logging.Options      `embed:""`
}

func (c *statusPageCommand) Run(ctx context.Context) error {
	operator, err := c.Load()
	if err != nil {
		return err
	}
	serve, err := c.listenForViewers(operator, "--listen")
	if err != nil {
		return err
	}
	return serve(ctx)
}

// listenForViewers prints the page's address, and returns the function that serves it until its context ends.
func (c *statusPageCommand) listenForViewers(operator *config.Operator, flagName string) (func(context.Context) error, error) {
	logger := logging.NewServerLogger(c.Options, nil).With("process", "status-page")
	listener, err := listenForMonitors(operator.Fleet, c.Role, flagName, c.Listen, logger)
	if err != nil {
		return nil, err
	}
	fmt.Printf("Status page: %s\n", listener.baseURL)
	return func(ctx context.Context) error {
		go listener.credentials.Watch(ctx)
		return statuspage.Serve(ctx, listener, followOperator(operator, c.OperatorFlags, logger), listener.credentials.Authenticator)
	}, nil
}

// monitorListener is the port of a command that serves viewers or Prometheus with a role's certificate.
type monitorListener struct {
	net.Listener
	baseURL     string
	credentials *daemon.Credentials
}

func listenForMonitors(fleet *config.Fleet, role pki.Role, flagName, address string, logger *slog.Logger) (*monitorListener, error) {
	credentials, err := daemon.LoadCredentials(fleet, role, "", logger)
	if err != nil {
		return nil, err
	}
	tcp, err := credentials.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	scheme, options := "http", transport.Options{
		MaxConnectionCount: maxViewerConnectionCount,
		OnDrop: func(reason string, peer net.Addr, cause error) {
			logger.Debug("rejected a connection", "reason", reason, "peer", peer, "error", cause)
		},
	}
	if fleet.Clients.TLS {
		scheme, options.GetTLSConfig, options.Handshaker = "https", credentials.GetClientTLSConfig, transport.NewHandshaker()
		options.HandshakeTimeout, options.MaxHandshakeCount = 5*time.Second, maxViewerConnectionCount/2
	}
	return &monitorListener{transport.NewListener(tcp, options), fmt.Sprintf("%s://%s/", scheme, tcp.Addr()), credentials}, nil
}

// followOperator returns a function that supplies a status client with the current servers, token and
// authorities. It keeps the HTTP client, with its connections, until the token or the authorities rotate.
func followOperator(current *config.Operator, flags config.OperatorFlags, logger *slog.Logger) func() *status.Client {
	return func() *status.Client {
		if fleet, err := flags.LoadFleet(); err != nil {
			logger.Error("cannot load the config file; the previous one stays in force", "error", err)
		} else {
			current.Fleet = fleet
		}
		next, err := current.Fleet.LoadOperator(flags.TokenFile)
		if err != nil {
			logger.Error("cannot load the token or the authorities; the previous ones stay in force", "error", err)
		} else if next.Token != current.Token || (next.TLS == nil) != (current.TLS == nil) || next.TLS != nil && !next.TLS.RootCAs.Equal(current.TLS.RootCAs) {
			current = next
		}
		return current.NewStatusClient()
	}
}

// statusPageFlags configure the status page of a local fleet.
type statusPageFlags struct {
	StatusPort uint16 `placeholder:"PORT" help:"Loopback port of the status page; 0 picks a free one."`
}

// startStatusPage serves the page of fleet until ctx ends, and prints its address.
func (f statusPageFlags) startStatusPage(ctx context.Context, fleet *localcluster.Fleet) error {
	operator, err := fleet.LoadOperator()
	if err != nil {
		return err
	}
	command := statusPageCommand{Listen: config.JoinHostPort("127.0.0.1", int(f.StatusPort)), Role: pki.RoleCache}
	command.Config = fleet.GetConfigPath()
	serve, err := command.listenForViewers(operator, "--status-port")
	if err != nil {
		return err
	}
	go func() {
		if err := serve(ctx); err != nil {
			fmt.Fprintln(os.Stderr, "The status page has stopped:", err)
		}
	}()
	return nil
}
