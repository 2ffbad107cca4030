package postgres

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
)

// classServerStopped covers a server that is starting, stopping or has hot_standby off, and so takes no writes.
const classServerStopped = "57P0"

// replyDetector tells a server that is down from one that does not admit the origin.
type replyDetector struct {
	hasReply atomic.Bool
	// onReply, unless nil, is called at the first byte. onRead is called at each read that returns any.
	onReply, onRead func()
}

// wrapDialer is an adjustment for connect.
func (d *replyDetector) wrapDialer(options *pgconn.Config) {
	dialAddress := options.DialFunc
	options.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialAddress(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &detectingConn{conn, d}, nil
	}
}

// isServerDown reports whether err, from the connection attempt or a query after it, is that of a stopped or silent server.
func (d *replyDetector) isServerDown(err error) bool {
	return !isLoginRejected(err) && (!d.hasReply.Load() || hasCode(err, classServerStopped))
}

type detectingConn struct {
	net.Conn
	detector *replyDetector
}

// Read implements net.Conn.
func (c *detectingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 && !c.detector.hasReply.Swap(true) && c.detector.onReply != nil {
		c.detector.onReply()
	}
	if size > 0 {
		c.detector.onRead()
	}
	return size, err
}
