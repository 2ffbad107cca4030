package postgres

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// readOnlyDefaultQuery is true if ALTER DATABASE or ALTER ROLE ALL has made new connections read-only.
const readOnlyDefaultQuery = `
SELECT bool_or(split_part(setting, '=', 2)::boolean) FROM pg_db_role_setting, unnest(setconfig) setting
WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
	AND split_part(setting, '=', 1) = 'default_transaction_read_only'`

// errNotCanceled is no proof of another server, because the request may have been late.
var errNotCanceled = errors.New("a cancel request on a new connection did not reach the server that the origin follows")

// cancelProbe identifies the server behind an address without a login. A cancel request travels on a new connection, needs
// neither a password nor a connection slot, and interrupts a statement only on the server that issued its secret key.
type cancelProbe struct {
	mutex sync.Mutex // guards conn
	// conn runs no other statement during a check.
	conn *pgconn.PgConn
}

// queryText is for a query that must succeed while logins are rejected.
func (p *cancelProbe) queryText(ctx context.Context, query string, arguments ...string) (string, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for {
		// A surplus request of the last check can interrupt it.
		if text, err := queryText(ctx, p.conn, query, arguments...); !hasCode(err, codeQueryCanceled) || ctx.Err() != nil {
			return text, err
		}
	}
}

// checkAddress returns nil if a new connection to the address of p.conn reaches the same server, and could write after a login.
func (p *cancelProbe) checkAddress(ctx context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isReadOnly, err := queryText(ctx, p.conn, readOnlyDefaultQuery); err != nil || isReadOnly == "t" {
		return cmp.Or(err, errReadOnly)
	}
	return checkCancelRequest(ctx, p.conn)
}

// checkCancelRequest returns nil if a new connection to the address of conn reaches the same server.
func checkCancelRequest(ctx context.Context, conn *pgconn.PgConn) error {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	statement, results := conn.Exec(ctx, "SELECT pg_sleep(1)"), make(chan error, 1)
	go func() { results <- statement.Close() }()
	// The server ignores a request that arrives before the statement.
	for delay := pollInterval; ; delay *= 2 {
		if err := cmp.Or(conn.CancelRequest(ctx), ctx.Err()); err != nil {
			statementErr := <-results
			// A request that was sent may still arrive, and must not count for a later check.
			if failure, isNetwork := errors.AsType[*net.OpError](err); !isNetwork || failure.Op != "dial" {
				closeConnection(conn)
			}
			return errors.Join(err, statementErr)
		}
		select {
		case err := <-results:
			if hasCode(err, codeQueryCanceled) {
				return nil
			}
			return cmp.Or(err, errNotCanceled)
		case <-time.After(delay):
		}
	}
}
