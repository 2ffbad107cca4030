package connect

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"time"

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
	client := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: s.Addresses, Protocol: s.Protocol, Username: s.Username, Password: s.Password, TLSConfig: s.TLS,
		MaxRetries: -1, MaxRedirects: -1, ReadTimeout: timeout, DialTimeout: timeout, DialerRetries: 1,
		Dialer: s.dialForGoRedis,
	})
	ctx, stopRefreshing := context.WithCancel(context.Background())
	go refreshSlotMap(ctx, client)
	return refreshingClient{client, stopRefreshing}
}

// refreshSlotMap replaces ClusterStateReloadInterval, which only a command checks. With that
// option, a client that was idle while a node drained sends its next command to the stopped node.
func refreshSlotMap(ctx context.Context, client *redis.ClusterClient) {
	for ticks := time.Tick(refreshInterval); ; {
		select {
		case <-ticks:
			client.ReloadState(ctx)
		case <-ctx.Done():
			return
		}
	}
}

type refreshingClient struct {
	*redis.ClusterClient
	stopRefreshing context.CancelFunc
}

// Close implements redis.UniversalClient.
func (c refreshingClient) Close() error {
	c.stopRefreshing()
	return c.ClusterClient.Close()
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
