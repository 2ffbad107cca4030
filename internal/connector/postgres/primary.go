package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/origin/cdc"
)

const (
	// dialInterval is the least time between the starts of two dials. Each costs the server a process.
	dialInterval = cdc.MarkerInterval
	// maxRunningDials keeps a slow server from getting a queue of attempts. One that hangs delays no other.
	maxRunningDials = 2
	// loginRetryInterval is how long dials use only the cancelProbe after the server has rejected a login.
	loginRetryInterval = time.Second
	// maxDialOutage is how long attempts may fail before the session ends, so that the next one tries each address in full.
	maxDialOutage = 3 * time.Second
)

// readOnlyCondition is true on a standby, and on a primary that was made read-only for a switchover.
const readOnlyCondition = "pg_catalog.current_setting('transaction_read_only')::boolean"

// unsuitableServerError is the reason for which the origin has closed a connection whose login had succeeded.
type unsuitableServerError string

func (e unsuitableServerError) Error() string { return string(e) }

var (
	errReadOnly    error = unsuitableServerError("the server is a standby or has default_transaction_read_only on, expected the primary that takes writes")
	errOtherServer       = errors.New("the connection leads to another server or database than the one that the origin follows")
)

// requirePrimary makes a connection attempt skip each host that takes no writes.
func requirePrimary(options *pgconn.Config) {
	validateAttributes := options.ValidateConnect
	options.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if validateAttributes != nil {
			if err := validateAttributes(ctx, conn); err != nil {
				// Wrapping would let prefer-standby fall back to a host without validation.
				return unsuitableServerError("target_session_attrs: " + err.Error())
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
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// dialHistory shares dials among callers.
type dialHistory struct {
	mutex sync.Mutex // guards the fields below
	// queued, unless nil, starts once dialInterval has passed and a running one has ended.
	queued       *dial
	runningCount int
	// isPaused is set for dialInterval after a start.
	isPaused bool
	// failure is that of the last dial to end. Dials have failed since failingSince.
	failure      error
	failingSince time.Time
}

// requestDial returns a dial that starts after the call.
func (s *session) requestDial() *dial {
	return s.dials.shareDial(func() error {
		var others errgroup.Group
		s.dialOtherAddresses(&others)
		err := errors.Join(s.dialPrimary(), others.Wait())
		// While logins are rejected, no other session could start. A failed dial refuses its requests either way.
		if s.dials.recordResult(err) > maxDialOutage && s.lastRejection.Load() == nil || errors.Is(err, errOtherServer) {
			s.fail(err)
		}
		return err
	})
}

// shareDial queues a call of attempt, unless one is queued.
func (h *dialHistory) shareDial(attempt func() error) *dial {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.queued == nil {
		h.queued = &dial{done: make(chan struct{})}
	}
	shared := h.queued
	h.startQueuedLocked(attempt)
	return shared
}

func (h *dialHistory) startQueuedLocked(attempt func() error) {
	if h.queued == nil || h.isPaused || h.runningCount == maxRunningDials {
		return
	}
	started := h.queued
	h.queued, h.isPaused = nil, true
	h.runningCount++
	time.AfterFunc(dialInterval, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.isPaused = false
		h.startQueuedLocked(attempt)
	})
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
	isRejected, err := s.attemptLogin()
	if isRejected {
		if probeErr := s.cancelProbe.checkAddress(s.ctx); probeErr != nil {
			err = errors.Join(err, probeErr)
		} else {
			err = nil
		}
	}
	if err != nil {
		return fmt.Errorf("check by a new connection that url still leads to the primary: %w", err)
	}
	return nil
}

// loginRejection is a reply, or an unreadable password file, that says nothing about the identity of the server at the session's address.
type loginRejection struct {
	err        error
	receivedAt time.Time
}

// isLoginRejected takes the joined errors of all attempts. Under sslmode=prefer, one without TLS follows even a successful login.
func isLoginRejected(err error) bool {
	if _, hasLoggedIn := errors.AsType[unsuitableServerError](err); hasLoggedIn {
		return false
	}
	return hasCode(err, codeTooManyConnections, classInvalidAuthorization) || errors.Is(err, errPasswordFile)
}

// attemptLogin checks that a new connection reaches the session's server. isRejected is set if err is that of a loginRejection.
func (s *session) attemptLogin() (isRejected bool, _ error) {
	ctx, cancel := context.WithTimeout(s.ctx, cdc.EvidenceTimeout)
	defer cancel()
	last, isSameAddress := s.lastRejection.Load(), new(atomic.Bool) // pgconn also dials in the background, to cancel.
	isSuspended := last != nil && time.Since(last.receivedAt) < loginRetryInterval
	conn, err := s.connectToServer(ctx, probeApplicationName, querySettings, func(options *pgconn.Config) {
		options.AfterConnect = nil // It would add a round trip to each request.
		// The host's name is resolved even while logins are suspended.
		dialAddress := options.DialFunc
		options.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			if isSameAddress.Store(address == s.server.endpoint.String()); isSameAddress.Load() && isSuspended {
				return nil, last.err
			}
			return dialAddress(ctx, network, address)
		}
	})
	if err == nil {
		defer closeConnection(conn)
		s.lastRejection.Store(nil)
		return false, s.checkSameServer(ctx, conn)
	}
	isRejected = isSameAddress.Load() && isLoginRejected(err)
	if isRejected && !isSuspended && s.lastRejection.Swap(&loginRejection{err, time.Now()}) == nil {
		s.logger.Warn("PostgreSQL rejects new connections; the origin continues on its open ones, but could not reconnect", "error", err)
	}
	return isRejected, err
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
