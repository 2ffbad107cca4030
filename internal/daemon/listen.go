package daemon

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"net"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/security/pki"
)

const (
	handshakeTimeout  = 5 * time.Second
	maxHandshakeCount = 1024
	// bufferBytesPerHandshake scales that count to a cache node's memory. A handshake holds about 16 KiB.
	bufferBytesPerHandshake = 64 << 10
	// maxRPCConnectionCount leaves room for 1,000 peers that each redial several times.
	maxRPCConnectionCount = 8192
	// rpcIdleTimeout far exceeds the period of a link's pings, so only a dead peer reaches it.
	rpcIdleTimeout = 2 * time.Minute
	// maxAdminConnectionCount bounds the HTTP port of a role that serves no keys.
	maxAdminConnectionCount = 2048

	// dropRole is the reason for closing the connection of a role that has no business with this one.
	dropRole = "role"
	// dropTarget is the reason for closing a connection that was meant for another process.
	dropTarget = "target"

	respPlaintextReply = "-ERR this port requires TLS\r\n"
	httpPlaintextReply = "HTTP/1.1 400 Bad Request\r\nContent-Length: 25\r\nConnection: close\r\n\r\nthis port requires HTTPS\n"
)

// Listen binds address for clients. It fails if other machines could reach that
// address and use it without credentials.
func (c *Credentials) Listen(address string) (*net.TCPListener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !c.Authenticator.IsRequired() && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("listen address is %s, expected a loopback address, because clients.require_credentials is false", address)
	}
	return listenTCP(resolved.String())
}

func listenTCP(address string) (*net.TCPListener, error) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// getListenAddress returns the address to bind for an advertised one. Unless the
// host is a loopback address, the default is every interface: a machine's own
// name often resolves to an address that others cannot reach.
func (p *Process) getListenAddress(advertisedAddress string) string {
	host, port, _ := net.SplitHostPort(advertisedAddress)
	if p.options.ListenHost != "" || !config.IsLoopback(host) {
		host = p.options.ListenHost
	}
	return net.JoinHostPort(host, port)
}

func (p *Process) listenRPC() (net.Listener, error) {
	tcp, err := listenTCP(p.getListenAddress(p.Self.RPCAddr))
	if err != nil {
		return nil, fmt.Errorf("RPC port: %w", err)
	}
	return p.newListener("rpc", tcp, transport.Options{
		MaxConnectionCount: maxRPCConnectionCount, IdleTimeout: rpcIdleTimeout,
		GetTLSConfig: func() *tls.Config { return p.credentials.identity.Load().RPCServer }, Handshaker: p.rpcHandshaker,
	}), nil
}

// getMaxClientSocketCount exceeds max_connections, which the protocols' servers apply, by the sockets that they are refusing or evicting.
func (p *Process) getMaxClientSocketCount() int {
	return min(p.Fleet.GetMaxConnections(p.Self.Role), math.MaxInt32) + 4*maxHandshakeCount
}

// listenHTTP sets no idle timeout, because the HTTP server has its own.
func (p *Process) listenHTTP() (net.Listener, error) {
	options := transport.Options{MaxConnectionCount: maxAdminConnectionCount, PlaintextReply: httpPlaintextReply}
	if p.Self.Role.ServesKeys() {
		options.MaxConnectionCount = p.getMaxClientSocketCount()
	}
	return p.listenForClients("http", p.Self.HTTPAddr, options)
}

// ListenRESP returns the listener of the RESP port that is advertised as address.
func (p *Process) ListenRESP(address string) (net.Listener, error) {
	return p.listenForClients("resp", address, transport.Options{
		MaxConnectionCount: p.getMaxClientSocketCount(), IdleTimeout: p.Fleet.Clients.IdleTimeout.Duration, PlaintextReply: respPlaintextReply,
	})
}

func (p *Process) listenForClients(portName, address string, options transport.Options) (net.Listener, error) {
	tcp, err := p.credentials.Listen(p.getListenAddress(address))
	if err != nil {
		return nil, fmt.Errorf("%s port: %w", portName, err)
	}
	options.DescriptorLimit = p.DescriptorLimit
	if p.Fleet.Clients.TLS {
		options.GetTLSConfig, options.Handshaker, options.HasBufferLimit = p.credentials.GetClientTLSConfig, p.clientHandshaker, p.options.ClientBufferLimit != nil
	}
	return p.newListener(portName, tcp, options), nil
}

func (p *Process) newListener(portName string, tcp *net.TCPListener, options transport.Options) net.Listener {
	options.HandshakeTimeout, options.MaxHandshakeCount = handshakeTimeout, maxHandshakeCount
	if limit := p.options.ClientBufferLimit; limit != nil {
		options.MaxHandshakeCount = min(maxHandshakeCount, int(limit.GetLimitBytes()/bufferBytesPerHandshake))
	}
	if limit := options.DescriptorLimit; limit != nil {
		options.MaxHandshakeCount = min(options.MaxHandshakeCount, limit.MaxHandshakeCount)
	}
	options.OnDrop = func(reason string, peer net.Addr, cause error) { p.reportDrop(portName, reason, peer, cause) }
	return transport.NewListener(tcp, options)
}

func (p *Process) reportDrop(portName, reason string, peer net.Addr, cause error) {
	p.dropCounts.WithLabelValues(portName, reason).Inc()
	if reason != transport.DropIdle {
		p.Logger.Warn("rejected a connection", "port", portName, "reason", reason, "peer", peer, "error", cause)
	}
}

// connectTimeout is short, so that a dial does not wait out TCP's backoff after a partition.
const connectTimeout = time.Second

// getTarget returns what a dialer knows about process.
func getTarget(process config.Process) pki.Target {
	target := pki.Target{Role: process.Role, Address: process.RPCAddr}
	if !process.Role.ServesKeys() {
		target.Name = process.Name
	}
	return target
}

// dialRole implements rpc.DialFunc. The peer must be the process that the config
// file gives its address or, if the file does not list it, the cache node that advertises it.
func (p *Process) dialRole(ctx context.Context, region, hostPort string) (net.Conn, error) {
	target := pki.Target{Role: pki.RoleCache, Address: hostPort}
	if listed, isListed := p.targetsByAddress.Load(hostPort); isListed {
		target, _ = listed.(pki.Target)
	}
	identity := p.credentials.identity.Load()
	conn, authority, err := p.dialTLS(ctx, identity, region, target)
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		p.Logger.Warn("rejected the certificate of a peer", "address", hostPort, "expected_role", target.Role, "error", err)
	}
	if err != nil {
		return nil, err
	}
	p.peers.trackConnection(p.peers.dialed, &peerConnection{conn: conn, peerAuthority: authority, region: region, target: target, ownAuthority: identity.RoleAuthority})
	return conn, nil
}

// dialTLS also returns the authority of the peer's certificate. protocols are for ALPN.
func (p *Process) dialTLS(ctx context.Context, identity *pki.Identity, region string, target pki.Target, protocols ...string) (_ *transport.TLSConn, authority *x509.Certificate, _ error) {
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	stream, err := p.network.Dial(connectContext, region, target.Address)
	if err != nil {
		return nil, nil, err
	}
	tlsConfig := identity.NewRPCClient(target, func(verified *x509.Certificate) { authority = verified })
	tlsConfig.NextProtos = protocols
	conn, err := p.rpcHandshaker.SecureClient(ctx, stream, tlsConfig)
	return conn, authority, err
}

// DialStream opens a byte stream without TLS to hostPort in region, through the emulated network if there is one.
func (p *Process) DialStream(ctx context.Context, region, hostPort string) (net.Conn, error) {
	return p.network.Dial(ctx, region, hostPort)
}

// GetClientPortTLSConfig returns the configuration for dialing a node's client port, or nil if clients.tls is false.
func (p *Process) GetClientPortTLSConfig() *tls.Config {
	if !p.Fleet.Clients.TLS {
		return nil
	}
	return &tls.Config{
		RootCAs: p.credentials.identity.Load().RPCServer.RootCAs, ServerName: pki.ServerName,
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true,
	}
}
