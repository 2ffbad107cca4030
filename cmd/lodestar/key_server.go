package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/daemon/codepages"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/httpapi"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
)

// codeMappingBytes is the argument of codepages.Release.
const codeMappingBytes = 128 << 10

// keyServerFlags are those of a role that serves keys: a cache node or a gateway.
type keyServerFlags struct {
	daemon.Options `embed:""`
	scaleDownFlags `embed:""`
	Region         string        `required:"" env:"LODESTAR_REGION" help:"Region of this process, one of the config file's regions."`
	Host           string        `env:"LODESTAR_HOST" default:"${hostname}" help:"Host name or IP address by which other processes and clients reach this one."`
	Name           string        `env:"LODESTAR_NAME" default:"${hostname}" help:"Name of this process, unique in the fleet and the same at each start."`
	RESPPort       uint16        `env:"LODESTAR_RESP_PORT" name:"resp-port" default:"7400" help:"Port for RESP and the Go client."`
	HTTPPort       uint16        `env:"LODESTAR_HTTP_PORT" name:"http-port" default:"7401" help:"Port for HTTP."`
	RPCPort        uint16        `env:"LODESTAR_RPC_PORT" name:"rpc-port" default:"7402" help:"Port for other roles."`
	DrainDelay     time.Duration `env:"LODESTAR_DRAIN_DELAY" default:"3s" help:"Time to keep serving after a drain, in which load balancers notice /readyz and cluster clients refresh their slot maps."`
}

func (c *keyServerFlags) buildMember(fleet *config.Fleet) (member wire.Member, err error) {
	switch {
	case !slices.Contains(fleet.Regions, c.Region):
		return member, fmt.Errorf("--region is %q, expected one of the config file's regions %q", c.Region, fleet.Regions)
	case !config.IsValidName(c.Name):
		return member, fmt.Errorf("--name is %q, expected %s", c.Name, config.ExpectedName)
	case slices.ContainsFunc(fleet.ListServers(), func(server config.Process) bool { return server.Name == c.Name }):
		return member, fmt.Errorf("--name is %q, which is the name of another role's process", c.Name)
	case !config.IsValidHost(c.Host):
		return member, fmt.Errorf("--host is %q, expected %s", c.Host, config.ExpectedHost)
	case config.IsLoopback(c.Host) != config.IsLoopback(fleet.GetOrigin().Host):
		return member, fmt.Errorf("--host is %q and origin.server.host is %q, expected both or neither to be a loopback address", c.Host, fleet.GetOrigin().Host)
	case min(c.RESPPort, c.HTTPPort, c.RPCPort) == 0:
		return member, fmt.Errorf("--resp-port, --http-port and --rpc-port are %d, %d and %d, expected each above 0", c.RESPPort, c.HTTPPort, c.RPCPort)
	}
	return wire.Member{
		Name: c.Name, Region: c.Region, RESPAddr: config.JoinHostPort(c.Host, int(c.RESPPort)),
		HTTPAddr: config.JoinHostPort(c.Host, int(c.HTTPPort)), RPCAddr: config.JoinHostPort(c.Host, int(c.RPCPort)),
	}, nil
}

// startProcess starts a process whose client connections share clientBytes of buffers.
func (c *keyServerFlags) startProcess(fleet *config.Fleet, role pki.Role, member wire.Member, clientBytes int64) (*daemon.Process, error) {
	// The heap is small, so its limit paces the collector.
	debug.SetGCPercent(400)
	c.ClientBufferLimit = frontend.NewBufferLimit(clientBytes)
	return daemon.Start(c.Options, fleet, config.Process{
		Name: c.Name, Role: role, Region: c.Region, Host: c.Host, HTTPAddr: member.HTTPAddr, RPCAddr: member.RPCAddr, Shard: fleet.GetShard(),
	})
}

// lockInstance returns the same ID at each start in one network namespace, until the machine reboots. An equal address
// does not show that the former process has ended, but the lock does. A process without the lock gets an ID of its own.
func lockInstance(ctx context.Context, member wire.Member) (_ wire.InstanceID, unlock func()) {
	lockID, unlock := lockAddress(ctx, member.RPCAddr)
	return wire.InstanceID(cmp.Or(lockID, rand.Uint64()|1)), unlock
}

func logResources(process *daemon.Process, memoryBytes int64) {
	process.Logger.Info("resource limits", "memory_bytes", memoryBytes, "core_count", runtime.GOMAXPROCS(0))
}

// keyServer runs the RESP, native and HTTP servers of a role that serves keys.
type keyServer struct {
	flags   *keyServerFlags
	process *daemon.Process
	native  *native.Server
	resp    *resp.Server

	respListeners chan net.Listener
	clientContext context.Context
	closeClients  context.CancelCauseFunc
}

func newKeyServer(ctx context.Context, process *daemon.Process, flags *keyServerFlags) *keyServer {
	if !process.IsHostInCertificate() {
		process.Logger.Warn(fmt.Sprintf("cluster clients will reject this node's certificate; change --host, or add it to %s.hosts and run lodestar certs renew", process.Self.Role), "host", flags.Host)
	}
	if err := codepages.Release(codeMappingBytes); err != nil {
		process.Logger.Warn("cannot release the unused pages of the executable; they count as resident memory", "error", err)
	}
	s := &keyServer{flags: flags, process: process, respListeners: make(chan net.Listener, 1)}
	s.clientContext, s.closeClients = context.WithCancelCause(context.WithoutCancel(ctx))
	return s
}

func (s *keyServer) handleFatalError(cause error) {
	s.closeClients(fmt.Errorf("%w: %w", daemon.ErrFatal, cause))
}

// openClientPort is called once.
func (s *keyServer) openClientPort() {
	listener, err := s.process.ListenRESP(config.JoinHostPort(s.flags.Host, int(s.flags.RESPPort)))
	if err != nil {
		s.handleFatalError(err)
		return
	}
	s.respListeners <- listener
}

// attachNode creates the servers. tlsBytes is from the role's memory plan, and options has what else is particular to it.
func (s *keyServer) attachNode(node frontend.Node, tlsBytes int64, options resp.Options) {
	p, bufferLimit := s.process, s.flags.ClientBufferLimit
	promauto.With(p.Registry).NewGauge(prometheus.GaugeOpts{
		Name: "lodestar_node_info", Help: "Always 1. The label is the identity in the replies of this cache node or gateway.",
		ConstLabels: prometheus.Labels{"identity": node.GetIdentity()},
	}).Set(1)
	options.Connections = quota.NewConnectionTable(bufferLimit, p.Fleet.GetMaxConnections(p.Self.Role))
	options.Connections.TLSBytes, options.Connections.MaxCount = tlsBytes, p.DescriptorLimit.MaxClientCount
	p.HTTPListener = httpapi.Attach(p.HTTPServer, p.Mux, p.HTTPListener, httpapi.Options{
		Node: node, BufferLimit: bufferLimit, Authenticator: p.Authenticator, Shedder: options.Shedder, Connections: options.Connections,
	})
	s.native = native.NewServer(node, bufferLimit, p.Logger)
	s.native.Shedder, s.native.Regions = options.Shedder, p.Fleet.Regions
	s.native.CanAnnounce = func(_ net.Conn, grant *auth.Grant) bool {
		// A fleet that needs no credentials cannot tell a gateway from an application.
		return grant.GetUser() == secrets.GatewayUser || grant == p.Authenticator.GetAnonymousGrant() && grant.GetAccess() >= auth.AccessWrite
	}
	options.Node, options.BufferLimit, options.AdoptNative = node, bufferLimit, s.native.Adopt
	options.Logger, options.Registerer, options.Authenticator = p.Logger, p.Registry, p.Authenticator
	s.resp = resp.NewServer(options)
}

// serve drains when ctx ends. The role runs until the RESP server has stopped, also
// after a fatal error, to complete the pending requests.
func (s *keyServer) serve(ctx context.Context, role scalableRole, checkReady func() error) error {
	processContext, stopProcess := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stopProcess(nil)
	context.AfterFunc(ctx, func() {
		s.flags.leaveIfScaledDown(s.clientContext, role, s.process.Logger)
		s.process.Drain(role)
		time.Sleep(s.flags.DrainDelay)
		s.closeClients(nil)
	})
	var group errgroup.Group
	group.Go(func() error {
		defer s.closeClients(nil)
		return s.process.Serve(processContext, role, checkReady)
	})
	group.Go(func() error {
		defer func() { stopProcess(context.Cause(s.clientContext)) }()
		select {
		case listener := <-s.respListeners:
			return s.resp.Serve(s.clientContext, listener)
		case <-s.clientContext.Done():
			return nil
		}
	})
	return group.Wait()
}
