package postgres

import (
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin/cdc"
)

const keepaliveQuery = "SELECT 'keepalive'"

var errConnectionClosed = errors.New("an idle connection of the session was closed")

// sendKeepalive keeps an idle timeout from closing conn, which the caller has for itself.
func (s *session) sendKeepalive(conn *pgconn.PgConn) {
	if _, err := queryText(s.ctx, conn, keepaliveQuery); err != nil && conn.IsClosed() {
		s.handleClosedConnection(err)
	}
}

// handleClosedConnection ends the session, provided that the next one could log in.
// The loss of an idle connection would otherwise show only at its next use, when logins may be rejected.
func (s *session) handleClosedConnection(cause error) {
	if _, err := s.attemptLogin(); err == nil {
		s.fail(errors.Join(errConnectionClosed, cause))
	}
}

// sendKeepalives covers the connections that have no goroutine, until the session ends. A locked one is in use.
func (s *session) sendKeepalives() {
	for clock.Sleep(s.ctx, cdc.KeepaliveInterval) == nil {
		if s.cancelProbe.mutex.TryLock() {
			s.sendKeepalive(s.cancelProbe.conn)
			s.cancelProbe.mutex.Unlock()
		}
		if s.writer.mutex.TryLock() {
			s.sendKeepalive(s.writer.conn)
			s.writer.mutex.Unlock()
		}
	}
}
