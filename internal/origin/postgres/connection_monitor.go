package postgres

import (
	"errors"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin/postgres/mapping"
)

// connectionCheckInterval is the period at which a session counts its backends.
const connectionCheckInterval = time.Second

const backendCountQuery = "SELECT count(*) FROM unnest($1::int8[]) id WHERE id IN (SELECT pid FROM pg_stat_get_activity(NULL))"

var errConnectionClosed = errors.New("an idle connection of the session was closed")

// countBackends returns the number of the session's connections that the server still has, as text.
func (s *session) countBackends() (string, error) {
	s.mutex.Lock() // replaceConnections must not close a listed connection during the query.
	defer s.mutex.Unlock()
	var processIDs []uint32
	for _, conn := range s.connections {
		processIDs = append(processIDs, conn.PID())
	}
	return s.cancelProbe.queryText(s.ctx, backendCountQuery, mapping.FormatNumbers(processIDs))
}

// monitorConnections ends the session if it has lost a connection and the next one could log in.
// The loss would otherwise show only at the connection's next use, when logins may be rejected.
func (s *session) monitorConnections(initialCount string) {
	for clock.Sleep(s.ctx, connectionCheckInterval) == nil {
		if count, err := s.countBackends(); count != initialCount {
			if _, loginErr := s.attemptLogin(); loginErr == nil {
				s.fail(errors.Join(errConnectionClosed, err))
			}
		}
	}
}
