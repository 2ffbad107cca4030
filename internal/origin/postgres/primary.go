package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
)

const (
	// maxDialAge is how long a connection attempt shows where the URL leads. A cache node's evidence expires so much before the staleness bound.
	maxDialAge = 100 * time.Millisecond
	// maxRunningDials keeps a slow server from getting a backlog of attempts. One that hangs delays no other.
	maxRunningDials = 2
	// otherHostTimeout bounds an attempt's wait for each reply of an address that precedes the session's.
	otherHostTimeout = 250 * time.Millisecond
	// maxDialOutage is how long attempts may fail before the session ends, so that the next one tries each address in full.
	maxDialOutage = 3 * time.Second
)

// readOnlyCondition is true on a standby, and on a primary that was made read-only for a switchover.
const readOnlyCondition = "pg_catalog.current_setting('transaction_read_only')::boolean"

var (
	errReadOnly    = errors.New("the server is a standby or has default_transaction_read_only on, expected the primary that takes writes")
	errOtherServer = errors.New("the connection leads to another server or database than the one that the origin follows")
)

// requirePrimary makes a connection attempt skip each host that takes no writes.
func requirePrimary(options *pgconn.Config) {
	validateAttributes := options.ValidateConnect
	options.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if validateAttributes != nil {
			if err := validateAttributes(ctx, conn); err != nil {
				// Wrapping would let prefer-standby fall back to a host without validation.
				return errors.New("target_session_attrs: " + err.Error())
			}
		}
		isReadOnly, err := querySimpleText(ctx, conn, "SELECT "+readOnlyCondition)
		if err == nil && isReadOnly != "f" {
			return errReadOnly
		}
		return err
	}
}

// checkSameServer returns an error unless conn sees the advisory lock of the session's marker
// connection. No restart, standby or copy of the server has that lock.
func (s *session) checkSameServer(ctx context.Context, conn *pgconn.PgConn) error {
	isFree, err := queryText(ctx, conn, "SELECT pg_catalog.pg_try_advisory_xact_lock_shared($1)", s.lockKey)
	if err == nil && isFree != "f" {
		return errOtherServer
	}
	return err
}

// dial is one attempt to reach the session's server by a new connection to the URL.
type dial struct {
	startedAt clock.Instant
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// dialHistory shares dials among callers.
type dialHistory struct {
	mutex sync.Mutex // guards the fields below
	// latest is the last dial to start. queued, unless nil, starts once a running one ends.
	latest, queued *dial
	runningCount   int
	// failure is that of the last dial to end. Dials have failed since failingSince.
	failure      error
	failingSince time.Time
}

// requestDial returns a dial that started at most maxDialAge ago, or starts later.
func (s *session) requestDial() *dial {
	return s.dials.shareDial(func() error {
		err := s.dialPrimary()
		if s.dials.recordResult(err) > maxDialOutage || errors.Is(err, errOtherServer) {
			s.fail(err)
		}
		return err
	})
}

// shareDial queues a call of attempt, unless the latest dial is queued or recent.
func (h *dialHistory) shareDial(attempt func() error) *dial {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.queued == nil && h.latest != nil && clock.Now().Sub(h.latest.startedAt) < maxDialAge {
		return h.latest
	}
	if h.queued == nil {
		h.queued = &dial{done: make(chan struct{})}
	}
	shared := h.queued
	h.startQueuedLocked(attempt)
	return shared
}

func (h *dialHistory) startQueuedLocked(attempt func() error) {
	if h.queued == nil || h.runningCount == maxRunningDials {
		return
	}
	started := h.queued
	started.startedAt = clock.Now()
	h.latest, h.queued = started, nil
	h.runningCount++
	go func() {
		started.err = attempt()
		close(started.done)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.runningCount--
		h.startQueuedLocked(attempt)
	}()
}

func (s *session) dialPrimary() error {
	ctx, cancel := context.WithTimeout(s.ctx, evidenceTimeout)
	defer cancel()
	conn, err := connect(ctx, s.config, s.config.URL, "lodestar-probe", querySettings, requirePrimary, s.limitOtherHosts)
	if err == nil {
		err = s.checkSameServer(ctx, conn)
		closeConnection(conn)
	}
	if err != nil {
		return fmt.Errorf("check by a new connection that url still leads to the primary: %w", err)
	}
	return nil
}

// recordAddress sets serverAddress to the last address that a connection attempt tries.
func (s *session) recordAddress(options *pgconn.Config) {
	dialAddress := options.DialFunc
	options.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		s.serverAddress.Store(address)
		return dialAddress(ctx, network, address)
	}
}

// limitOtherHosts keeps an unreachable former primary in the URL from delaying each dial by its whole timeout.
func (s *session) limitOtherHosts(options *pgconn.Config) {
	dialAddress := options.DialFunc
	options.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == s.serverAddress.Load() {
			return dialAddress(ctx, network, address)
		}
		ctx, cancel := context.WithTimeout(ctx, otherHostTimeout)
		defer cancel()
		conn, err := dialAddress(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &idleTimeoutConn{conn, time.AfterFunc(otherHostTimeout, func() { _ = conn.Close() })}, nil
	}
}

// idleTimeoutConn is closed after otherHostTimeout without a reply. A host that keeps replying may be the new primary, however long its handshake takes.
type idleTimeoutConn struct {
	net.Conn
	closeTimer *time.Timer
}

func (c *idleTimeoutConn) Read(buffer []byte) (int, error) {
	defer c.closeTimer.Reset(otherHostTimeout)
	return c.Conn.Read(buffer)
}

// recordResult returns for how long dials have failed.
func (h *dialHistory) recordResult(err error) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil || h.failure == nil {
		h.failingSince = time.Now()
	}
	h.failure = err
	return time.Since(h.failingSince)
}

func (h *dialHistory) getFailure() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.failure
}
