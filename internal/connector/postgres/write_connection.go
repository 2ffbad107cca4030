package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// writeConnectionLifetime bounds the age of what a backend keeps until it exits: the
// settings of its role and database, and PL/pgSQL's plans, which a type change can break.
const writeConnectionLifetime = 5 * time.Second

var errCancelForbidden = errors.New("a cancel request would make a write visible before a synchronous standby has it")

// writeConnection is a connection for writes, with the state of its backend.
type writeConnection struct {
	conn       *pgconn.PgConn
	label      epochLabel
	prepared   map[string]*pgconn.StatementDescription
	templates  map[templateKey]*writeTemplate
	batchRules map[*mapping.Family]*batchRules
	// fixedStatements is keyed by text.
	fixedStatements map[string]*writeStatement
	// currentTimeout is the lock_timeout of conn.
	currentTimeout time.Duration
	// standbyCommitMode is the synchronous_commit of a write while there are synchronous standbys.
	standbyCommitMode string
	monetaryLocale    string
	// warningCount counts the server's notices.
	warningCount int
}

func (s *session) openWriteConnection() (_ *writeConnection, err error) {
	c := &writeConnection{
		prepared: map[string]*pgconn.StatementDescription{}, templates: map[templateKey]*writeTemplate{}, currentTimeout: lockTimeout,
		batchRules: map[*mapping.Family]*batchRules{}, fixedStatements: map[string]*writeStatement{},
	}
	var isEstablished atomic.Bool
	defer isEstablished.Store(true)
	c.conn, err = s.connectToServer(s.ctx, s.getWriterName(), writeSettings, func(options *pgconn.Config) {
		options.OnNotice = func(*pgconn.PgConn, *pgconn.Notice) { c.warningCount++ }
		// pgconn dials again to send a cancel request whenever it abandons a connection, and has no option against that.
		dialAddress := options.DialFunc
		options.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			if isEstablished.Load() {
				return nil, errCancelForbidden
			}
			return dialAddress(ctx, network, address)
		}
	})
	if err != nil {
		return nil, err
	}
	if err := c.configureBackend(s); err != nil {
		closeConnection(c.conn)
		return nil, err
	}
	return c, nil
}

func (c *writeConnection) configureBackend(s *session) (err error) {
	if err := cmp.Or(s.checkSameServer(s.ctx, c.conn), s.labelConnection(s.ctx, c.conn)); err != nil {
		return err
	}
	c.label = s.label
	if c.monetaryLocale, err = queryText(s.ctx, c.conn, "SHOW lc_monetary"); err != nil {
		return err
	}
	if c.standbyCommitMode, err = queryText(s.ctx, c.conn, "SHOW synchronous_commit"); err != nil {
		return err
	}
	if c.standbyCommitMode != "remote_apply" {
		c.standbyCommitMode = "on"
	}
	// The server stops this timeout before a commit's wait for a synchronous standby.
	if hasTransactionTimeout(c.conn) {
		if _, err := queryText(s.ctx, c.conn, fmt.Sprint("SET transaction_timeout = ", groupTimeout.Milliseconds())); err != nil {
			return err
		}
	}
	// Without standbys, the marker that follows flushes a whole group of writes.
	_, err = queryText(s.ctx, c.conn, "SET synchronous_commit = off")
	return err
}

// replaceConnections runs until the session must end. Between two groups no write is in flight, so the order of writes is kept.
func (w *writer) replaceConnections() error {
	for {
		if err := clock.Sleep(w.session.ctx, writeConnectionLifetime); err != nil {
			return err
		}
		if err := w.replaceWhenNeeded(); err != nil {
			return err
		}
	}
}

// replaceWhenNeeded lets a fenced fleet stay idle without a login. Its next write then waits for the replacement.
func (w *writer) replaceWhenNeeded() error {
	if w.session.isFenced() && !w.wasUsed.Swap(false) {
		select {
		case done := <-w.renewals:
			defer close(done)
		case <-w.session.ctx.Done():
			return context.Cause(w.session.ctx)
		}
	}
	return w.replaceConnection()
}

// awaitRenewal waits for the replacement of an expired idle connection, if there is one.
func (w *writer) awaitRenewal() {
	w.wasUsed.Store(true)
	done := make(chan struct{})
	select {
	case w.renewals <- done:
		<-done
	default:
	}
}

func (w *writer) replaceConnection() error {
	// Until isExclusive is set, a write would terminate the next connection too.
	w.mutex.Lock()
	err := w.terminateEarlierWriters(w.session.ctx)
	isExclusive := w.isExclusive
	w.mutex.Unlock()
	if err != nil || !isExclusive {
		return err
	}
	next, err := w.session.openWriteConnection()
	if err != nil {
		return nil //nolint:nilerr // Writes outlast rejected logins, and the dials report any other cause.
	}
	if next.monetaryLocale != w.monetaryLocale {
		closeConnection(next.conn) // It could not parse the values that the session's other connections print.
		return fmt.Errorf("lc_monetary of a new write connection is %q, expected %q", next.monetaryLocale, w.monetaryLocale)
	}
	ctx, cancel := context.WithTimeout(w.session.ctx, cdc.EvidenceTimeout)
	defer cancel()
	if w.session.core.ConfirmEpoch(ctx) != nil {
		closeConnection(next.conn) // A successor may have missed it.
		return nil                 //nolint:nilerr // The session outlasts an outage of the log.
	}
	w.mutex.Lock()
	previous := w.conn
	w.writeConnection = next
	w.mutex.Unlock()
	w.session.registerConnection(next.conn, previous)
	_, err = queryText(w.session.ctx, previous, "SELECT 1") // The connections of a session fail together.
	if closeConnection(previous); err != nil {
		return errors.Join(errConnectionClosed, err)
	}
	return nil
}
