package resp

import (
	"net"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/network/transport"
)

const (
	// connectionBytes is the cost of an idle connection: its socket, its stream and the connection struct.
	connectionBytes = 2 << 10
	// nativeGrowthBytes bounds what the native protocol's server reserves for a connection that it adopts.
	nativeGrowthBytes = 8 << 10
	// minEvictionIdleTime is long, because a client must treat a write that crosses the close as unknown.
	minEvictionIdleTime = 30 * time.Second
)

// connectionSlot is a quota.Slot whose eviction wakes its connection, which closes in its own turn.
type connectionSlot struct {
	*quota.Slot
	isEvicted atomic.Bool
	// connection is nil until the first turn.
	connection  atomic.Pointer[connection]
	description atomic.Pointer[clientDescription]
}

func (s *connectionSlot) handleEviction() {
	s.isEvicted.Store(true)
	if c := s.connection.Load(); c != nil {
		c.stream.Wake()
	}
}

// getConnectionBytes returns the reservation of a connection whose TLS takes up to tlsBytes.
func (s *Server) getConnectionBytes(tlsBytes int) int {
	return connectionBytes + s.port.Table.ComputeTLSCharge(tlsBytes)
}

// admitConnection reserves the memory of such a connection, or returns nil.
func (s *Server) admitConnection(tlsBytes int) *connectionSlot {
	slot := new(connectionSlot)
	if slot.Slot = s.port.Admit(s.getConnectionBytes(tlsBytes), slot.handleEviction); slot.Slot == nil {
		return nil
	}
	if !s.options.Authenticator.IsRequired() {
		slot.MarkAuthenticated()
	}
	s.connectionCount.Add(1)
	s.connections.Add(1)
	return slot
}

func (s *Server) removeConnection() {
	s.connectionCount.Add(-1)
	s.connections.Done()
}

// getMaxConnectionCount returns the limit on connections like socket.
func (s *Server) getMaxConnectionCount(socket net.Conn) int {
	return s.port.GetMaxCount(s.getConnectionBytes(transport.GetTLSBytes(socket)))
}

func (s *Server) explainLimit(socket net.Conn) []byte {
	return appendErrorf(nil, "ERR max number of clients reached: %d are connected, and this node's buffer memory, RLIMIT_NOFILE and max_connections allow at most %d",
		s.connectionCount.Load(), s.getMaxConnectionCount(socket))
}

func (s *Server) rejectConnection(socket net.Conn) {
	s.closeCounters.WithLabelValues("limit").Inc()
	_ = socket.SetDeadline(time.Now().Add(acceptRetryDelay))
	_, _ = socket.Write(s.explainLimit(socket))
	_ = socket.Close()
}

// applyEviction starts each turn. An idle client gets no error, which it would take for its next command's reply.
func (c *connection) applyEviction() {
	c.slot.MarkIdle(c.loop.getRoundTime())
	if !c.slot.isEvicted.Load() || c.phase != phaseOpen && c.phase != phaseNative {
		return
	}
	var errorReply []byte
	if !c.isAuthorized() {
		errorReply = c.server.explainLimit(c.stream.GetConn())
	}
	c.closeWithReply("evicted", errorReply)
}

// detachStream returns the stream for the native protocol, which closes idle connections itself.
func (c *connection) detachStream() multiplex.Stream {
	c.slot.MarkBusy()
	c.slot.connection.Store(nil)
	c.server.port.Table.MakeRoom(nativeGrowthBytes)
	return slotStream{c.stream, c.slot.Slot}
}

// slotStream holds a slot until it is closed.
type slotStream struct {
	multiplex.Stream
	slot *quota.Slot
}

func (s slotStream) Close() {
	s.slot.Release()
	s.Stream.Close()
}
