package loadgen

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"example.com/lodestar/internal/verify/history"
)

// dialNode opens a RESP connection with the generator's TLS settings and token.
func (r *region) dialNode(ctx context.Context, node history.Node) (net.Conn, error) {
	conn, err := r.network.Dial(ctx, node.Region, node.Addr)
	if err != nil {
		return nil, err
	}
	if r.options.TLS != nil {
		conn = tls.Client(conn, r.options.TLS)
	}
	if r.options.Token != "" {
		err = runSetupCommand(conn, r.options.Timeout, "AUTH", r.options.Token)
	}
	if err == nil && node.Region != r.name {
		err = runSetupCommand(conn, r.options.Timeout, "CLIENT", "SETNAME", "lodestar-region="+r.name)
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("set up the connection: %w", err)
	}
	return conn, nil
}

func runSetupCommand(conn net.Conn, timeout time.Duration, arguments ...string) error {
	if err := conn.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if _, err := conn.Write(appendArguments(nil, arguments...)); err != nil {
		return err
	}
	// The node sends nothing after this reply, so the reader buffers no more than it.
	if err := (&replyReader{Reader: bufio.NewReaderSize(conn, 512)}).readStatus(); err != nil {
		return err
	}
	return conn.SetDeadline(time.Time{})
}
