package native

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/security/auth"
)

const (
	// connectionBytes covers a connection's input buffer, its batch of reads, two
	// goroutine stacks and unreservedOutputBytes.
	connectionBytes = 32 << 10

	// idleTimeout closes a silent connection. A client pings every second.
	idleTimeout = time.Minute
	// transferTimeout bounds one socket write, and the arrival of one large request.
	transferTimeout = 5 * time.Second
	// drainTimeout bounds a connection's life after shutdown has begun.
	drainTimeout = 2 * time.Second
)

// Server serves the protocol for one cache node.
type Server struct {
	node   frontend.Node
	budget *frontend.BufferBudget
	logger *slog.Logger
	// lookups pools *lookup.
	lookups sync.Pool

	transferTimeout, drainTimeout time.Duration
}

// lookup is the memory for one ReadLocal call.
type lookup struct {
	reader  frontend.LocalReader
	keys    [maxBatchKeys][]byte
	results [maxBatchKeys]frontend.Result
}

// NewServer returns a server whose connections take their memory from budget.
func NewServer(node frontend.Node, budget *frontend.BufferBudget, logger *slog.Logger) *Server {
	server := &Server{node: node, budget: budget, logger: logger, transferTimeout: transferTimeout, drainTimeout: drainTimeout}
	server.lookups.New = func() any { return &lookup{reader: node.NewLocalReader()} }
	return server
}

// ServeConn serves a connection that has received UpgradeReply, and
// closes it. It checks grant after each socket read: it rejects the writes of a
// read-only connection, and ends one whose credential was revoked.
//
// When ctx ends, it tells the client to go elsewhere and keeps answering until
// the client closes the connection, for 2 s at most. The node must therefore
// keep running until this call returns.
func (s *Server) ServeConn(ctx context.Context, conn net.Conn, grant *auth.Grant) {
	defer func() { _ = conn.Close() }()
	memory := &quota.Account{Budget: s.budget}
	output := newOutput(s, conn, memory)
	if !memory.ReserveOptional(connectionBytes) {
		output.writeFailure(quota.Refusal.Reason)
		return
	}
	defer memory.Release(connectionBytes)
	if output.writeHello() != nil {
		return
	}

	stop := make(chan struct{})
	var flusher sync.WaitGroup
	flusher.Go(func() { output.runFlusher(ctx, stop) })
	err := newInput(s, conn, grant, memory, output).serveRequests()
	if errors.Is(err, wire.ErrMalformed) || errors.Is(err, errRevoked) {
		s.logger.Debug("closing a client connection", "remote", conn.RemoteAddr(), "error", err)
		_ = output.flush()
		output.writeFailure(err.Error())
	}
	_ = conn.Close()
	close(stop)
	flusher.Wait()
	output.discard()
}
