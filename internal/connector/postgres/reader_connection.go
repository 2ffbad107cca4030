package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/origin/cdc"
)

// A reader replaces its lost connection within the session. The next session's stream would first read all WAL since the start of the oldest open transaction.

// backendQuery takes the process ID from the server, because a proxy may announce one of its own.
const backendQuery = "SELECT pg_backend_pid() AS processID, current_setting('lc_monetary') AS monetaryLocale"

var errLoginsRejected = errors.New("a read connection cannot be replaced while logins are rejected")

// readBackend describes the backend of a read connection.
type readBackend struct {
	ProcessID      int
	MonetaryLocale string
}

// newReader takes a connection that has readSettings.
func (s *session) newReader(conn *pgconn.PgConn) (r reader, err error) {
	r.session = s
	if r.catalog, err = newCatalogReader(s.ctx, conn, s.searchPath, s.config.GetSlot()); err != nil {
		return r, err
	}
	return r, queryObject(s.ctx, conn, &r.backend, backendQuery)
}

// recoverConnection is deferred by each call of the core. If the connection was lost and can be replaced, *result becomes the failure of one statement.
func (r *reader) recoverConnection(result *error) {
	if *result == nil || !r.catalog.conn.IsClosed() {
		return
	}
	if err := r.replaceConnection(); err != nil {
		*result = errors.Join(*result, err)
		return
	}
	*result = &cdc.QueryError{Err: fmt.Errorf("a read connection was lost: %w", *result)}
}

// replaceConnection returns nil once r has a new connection to the session's server, and no query of the lost one can still run (I6).
func (r *reader) replaceConnection() error {
	s := r.session
	if s.areLoginsRejected() {
		return errLoginsRejected
	}
	conn, err := s.connectToServer(s.ctx, s.getApplicationName(), readSettings)
	if err != nil {
		return fmt.Errorf("replace a read connection: %w", err)
	}
	next, err := r.prepareReplacement(conn)
	if err != nil {
		closeConnection(conn)
		return fmt.Errorf("replace a read connection: %w", err)
	}
	s.logger.Warn("replaced a lost read connection", "process_id", r.backend.ProcessID)
	s.registerConnection(conn, r.catalog.conn)
	*r = next
	return nil
}

func (r *reader) prepareReplacement(conn *pgconn.PgConn) (next reader, err error) {
	s := r.session
	if err := cmp.Or(s.checkSameServer(s.ctx, conn), s.labelConnection(s.ctx, conn)); err != nil {
		return next, err
	}
	if next, err = s.newReader(conn); err != nil {
		return next, err
	}
	if locale, expected := next.backend.MonetaryLocale, r.backend.MonetaryLocale; locale != expected {
		return next, fmt.Errorf("lc_monetary of a new connection is %q, expected %q", locale, expected)
	}
	ctx, cancel := context.WithTimeout(s.ctx, cdc.EvidenceTimeout)
	defer cancel()
	if err := s.core.ConfirmEpoch(ctx); err != nil {
		return next, err // A successor may have missed the connection.
	}
	// A backend of a successor may have reused the process ID.
	condition := fmt.Sprintf("application_name = $1 AND pid = %d AND %s", r.backend.ProcessID, s.label.buildCondition(s.label.epoch+1))
	return next, s.terminateBackends(conn, condition, s.getApplicationName())
}
