package connect

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"

	"github.com/redis/go-redis/v9"
)

// NewGoRedis returns a go-redis client.
func NewGoRedis(s Settings) redis.UniversalClient {
	if !s.IsCluster {
		return redis.NewClient(&redis.Options{
			Addr: s.Addresses[0], Protocol: s.Protocol, Username: s.Username, Password: s.Password, TLSConfig: s.TLS,
			MaxRetries: -1, ReadTimeout: timeout, DialTimeout: timeout, DialerRetries: 1, Dialer: s.dialForGoRedis,
		})
	}
	return redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: s.Addresses, Protocol: s.Protocol, Username: s.Username, Password: s.Password, TLSConfig: s.TLS,
		MaxRetries: -1, MaxRedirects: -1, ReadTimeout: timeout, DialTimeout: timeout, DialerRetries: 1,
		ClusterStateReloadInterval: refreshInterval, Dialer: s.dialForGoRedis,
	})
}

// tlsConnWithSocket lets go-redis see that the node has closed an idle TLS connection.
// Otherwise each pooled connection fails one command after a restart of the node.
type tlsConnWithSocket struct {
	net.Conn
	socket syscall.Conn
}

// SyscallConn implements syscall.Conn.
func (c tlsConnWithSocket) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }

func (s Settings) dialForGoRedis(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: timeout}
	if s.TLS == nil {
		return dialer.DialContext(ctx, network, address)
	}
	conn, err := (&tls.Dialer{NetDialer: dialer, Config: s.TLS}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return tlsConnWithSocket{conn, conn.(*tls.Conn).NetConn().(syscall.Conn)}, nil
}
