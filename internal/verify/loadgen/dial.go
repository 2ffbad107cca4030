package loadgen

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"regexp"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/network/rawsocket"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/history"
)

var nodeNamePattern = regexp.MustCompile(`\nnode:([^@\r]+)`)

// dialNode opens a RESP connection with the generator's TLS settings and token, which a sidecar does not need.
func (r *region) dialNode(ctx context.Context, node history.Node) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(node.Addr)
	if node.IsSidecar && !config.IsLoopback(host) {
		node.Addr = net.JoinHostPort("127.0.0.1", port)
	}
	conn, err := r.network.Dial(ctx, node.Region, node.Addr)
	if socket, isRaw := conn.(*rawsocket.Conn); isRaw {
		conn = multiplex.NewConn(socket.Socket)
	}
	if err != nil || node.IsSidecar {
		return conn, err
	}
	if r.options.TLS != nil {
		// With host, another pod at a reused address refuses the connection.
		secured := tls.Client(conn, pki.CloneForHost(r.options.TLS, host))
		handshakeContext, cancel := context.WithTimeout(ctx, r.options.Timeout)
		defer cancel()
		conn, err = secured, secured.HandshakeContext(handshakeContext)
	}
	if err == nil && r.options.Token != "" {
		err = runSetupCommand(conn, r.options.Timeout, "AUTH", r.options.Token)
	}
	if err == nil && net.ParseIP(host) == nil {
		err = r.checkNodeName(conn, node)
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

// checkNodeName fails if conn leads to another node than the first connection to node did, as after a stale DNS record.
// The history would attribute that node's versions to this one.
func (r *region) checkNodeName(conn net.Conn, node history.Node) error {
	return exchangeCommand(conn, r.options.Timeout, []string{"INFO", "lodestar"}, func(reader *replyReader) error {
		reply, err := reader.readElement()
		if err != nil {
			return err
		}
		match := nodeNamePattern.FindSubmatch(reply.text)
		if match == nil {
			return fmt.Errorf("the reply to INFO is %.200q, expected the field node", reply.text)
		}
		if first, _ := r.reportedNames.LoadOrStore(node.Name, string(match[1])); first != string(match[1]) {
			return fmt.Errorf("%s leads to node %s, expected %s", node.Addr, match[1], first)
		}
		return nil
	})
}

func runSetupCommand(conn net.Conn, timeout time.Duration, arguments ...string) error {
	return exchangeCommand(conn, timeout, arguments, (*replyReader).readStatus)
}

func exchangeCommand(conn net.Conn, timeout time.Duration, arguments []string, parseReply func(*replyReader) error) error {
	if err := conn.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if _, err := conn.Write(appendArguments(nil, arguments...)); err != nil {
		return err
	}
	// The node sends nothing after this reply, so the reader buffers no more than it.
	if err := (&blockingReader{source: conn}).readWhole(parseReply); err != nil {
		return err
	}
	return conn.SetDeadline(time.Time{})
}
