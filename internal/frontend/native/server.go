package native

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/security/auth"
)

const (
	// idleTimeout closes a silent connection. A client pings at least every 10 s.
	idleTimeout = time.Minute
	// transferTimeout bounds the time without progress in a socket write, or in the arrival of a request.
	transferTimeout = 5 * time.Second
	// drainTimeout bounds a connection's life after shutdown has begun.
	drainTimeout = 2 * time.Second
)

// Server serves the protocol for one cache node or gateway. Its exported fields
// have defaults, and may be replaced before the first connection.
type Server struct {
	// Shedder is the one that all servers of the process share.
	Shedder *flow.Shedder
	// CanAnnounce reports whether a connection is a gateway's. By default none is.
	CanAnnounce func(conn net.Conn, grant *auth.Grant) bool
	// GetGateways returns the directory. By default it lists the connections that have announced themselves.
	GetGateways func() []Gateway
	// GetShardPlacement returns the map of the shard with any index, or nil. By default it has none.
	GetShardPlacement func(shardIndex int) *placement.Map
	// Regions is empty by default.
	Regions Regions
	// CoreCount, unless 0, makes the server ask for a Capacity.BatchSpacing that suits so many cores.
	CoreCount int
	// ReadClock dates requests (I4), and GetTime drives the connections' timers.
	ReadClock func() clock.Instant
	GetTime   func() time.Time

	node        frontend.Node
	bufferLimit *frontend.BufferLimit
	logger      *slog.Logger
	registry    registry
	senders     senderCounter
	// lookups pools *lookup.
	lookups sync.Pool

	transferTimeout, drainTimeout time.Duration
}

// lookup is the memory for one ReadLocal call.
type lookup struct {
	reader  frontend.LocalReader
	keys    [maxBatchKeys][]byte
	results [maxBatchKeys]frontend.Result

	duplicates frontend.DuplicateIndex
}

// releaseResults follows the use of results[:count]. A result would keep a gateway's copy allocated after its eviction.
func (l *lookup) releaseResults(count int) {
	for index := range count {
		l.results[index].Value = nil
	}
}

// NewServer returns a server whose connections take their memory from limit.
func NewServer(node frontend.Node, bufferLimit *frontend.BufferLimit, logger *slog.Logger) *Server {
	s := &Server{
		Shedder: new(flow.Shedder), CanAnnounce: func(net.Conn, *auth.Grant) bool { return false }, ReadClock: clock.Now, GetTime: time.Now,
		node: node, bufferLimit: bufferLimit, logger: logger, transferTimeout: transferTimeout, drainTimeout: drainTimeout,
	}
	s.registry.announcements = make(map[*connection]announcement)
	s.GetGateways = func() []Gateway { return s.registry.listGateways(s.GetTime()) }
	s.GetShardPlacement = func(int) *placement.Map { return nil }
	s.lookups.New = func() any { return &lookup{reader: node.NewLocalReader()} }
	return s
}

// Adopt returns the handler of a stream that has received UpgradeReply for version.
// It checks grant after each socket read: it rejects the writes of a read-only
// connection, and ends one whose credential was revoked.
//
// When ctx ends, it tells the client to go elsewhere and keeps answering until
// the client closes the connection, for 2 s at most.
func (s *Server) Adopt(ctx context.Context, stream multiplex.Stream, grant *auth.Grant, version int) multiplex.Handler {
	c := &connection{server: s, stream: stream, grant: grant, shutdown: ctx, stopWatching: context.AfterFunc(ctx, stream.Wake), progressAt: s.GetTime(), session: new(frontend.Session)}
	c.readMemory.BufferLimit, c.writeMemory.BufferLimit, c.idleMemory.BufferLimit = s.bufferLimit, s.bufferLimit.ForWrites(), s.bufferLimit.ForConnections()
	c.output = output{stream: stream, memory: &c.readMemory, version: Version(version), getTime: s.GetTime, senders: &s.senders}
	return c
}
